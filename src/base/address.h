// Network addresses as text.
#pragma once

#include <string_view>

namespace firn {

// `address` is HOST:PORT.
inline bool is_loopback_address(std::string_view address) {
  return address.starts_with("127.") || address.starts_with("localhost:") ||
         address.starts_with("[::1]");
}

// `url` is SCHEME://HOST:PORT.
inline bool is_loopback_url(std::string_view url) {
  return is_loopback_address(url.substr(url.find("://") + 3));
}

}  // namespace firn
