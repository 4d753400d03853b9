// The keys that map each mirrored volume to its mirror.
#pragma once

#include <string>
#include <string_view>

namespace firn {

// The value of that key is the name of the volume's mirror.
inline std::string get_mirror_index_key(std::string_view volume_name) {
  return std::string("mirrored_volumes/").append(volume_name);
}

}  // namespace firn
