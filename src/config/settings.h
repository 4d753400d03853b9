// The keys of the configuration file, with their types and ranges.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "config/config.h"

namespace firn {

struct Setting {
  // Validates and stores a value, or appends one element of a list.
  std::function<Result<void>(const std::string& value)> assign;
  // Set only for a list.
  std::function<void()> clear_list;
  // The value is an identifier, which TOML's number syntax could change, as in 1.10 or 0x1f.
  bool is_identifier = false;
};

// Returns the settings by "section.key". They write to `config`, which must outlive them, and
// resolve relative paths against `base_directory`.
std::map<std::string, Setting> bind_settings(Config& config, const Path& base_directory);

}  // namespace firn
