#include "cli/config_flags.h"

#include <CLI/CLI.hpp>

namespace firn {

ConfigFlags::ConfigFlags(CLI::App& command) : command_(command) {
  command.add_option("--set", assignments_, "Set a configuration key; repeatable")
      ->type_name("SECTION.KEY=VALUE")
      ->allow_extra_args(false);
}

CLI::Option* ConfigFlags::add_flag(const std::string& flag, const std::string& key,
                                   const std::string& description) {
  return command_.add_option_function<std::string>(
      flag, [this, key](const std::string& value) { values_by_key_[key] = {value}; },
      fmt::format("{} ({})", description, key));
}

void ConfigFlags::add_list_flag(const std::string& flag, const std::string& key,
                                const std::string& description) {
  command_
      .add_option(flag, values_by_key_[key], fmt::format("{}; repeatable ({})", description, key))
      ->allow_extra_args(false);
}

Result<std::vector<ConfigOverride>> ConfigFlags::get_overrides() const {
  std::vector<ConfigOverride> overrides;
  for (const std::string& assignment : assignments_) {
    const auto parsed = parse_override(assignment);
    FIRN_RETURN_IF_ERROR(parsed);
    overrides.push_back(*parsed);
  }
  for (const auto& [key, values] : values_by_key_) {
    if (!values.empty()) {
      overrides.push_back({key, values});
    }
  }
  return overrides;
}

}  // namespace firn
