// Command-line flags that override configuration keys.
#pragma once

#include <CLI/App.hpp>
#include <map>
#include <string>
#include <vector>

#include "config/config.h"

namespace firn {

// Must outlive parsing.
class ConfigFlags {
 public:
  // Adds --set.
  explicit ConfigFlags(CLI::App& command);
  // Adds `flag` as another way to set `key`.
  CLI::Option* add_flag(const std::string& flag, const std::string& key,
                        const std::string& description);
  // Like add_flag. Each occurrence of `flag` adds one element to the list.
  void add_list_flag(const std::string& flag, const std::string& key,
                     const std::string& description);
  Result<std::vector<ConfigOverride>> get_overrides() const;

 private:
  CLI::App& command_;
  std::vector<std::string> assignments_;
  std::map<std::string, std::vector<std::string>> values_by_key_;
};

}  // namespace firn
