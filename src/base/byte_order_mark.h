// Text files as Windows editors save them.
#pragma once

#include <string>

namespace firn {

inline std::string remove_byte_order_mark(std::string text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return text.starts_with(kMark) ? text.substr(kMark.size()) : text;
}

}  // namespace firn
