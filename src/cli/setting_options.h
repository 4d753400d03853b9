// The options that set the flush mode, rate limits, project and labels of a volume.
#pragma once

#include <CLI/App.hpp>

#include "operations/volume_change.h"

namespace firn {

struct SettingOptions {
  VolumeChange change;  // Without the following.
  std::optional<std::string> flush_mode;
  std::vector<std::string> labels;
  std::vector<std::string> removed_label_keys;
};

// Adds the flush mode and the rate limits.
void add_io_options(CLI::App& command, SettingOptions& options);
// Also adds the project and the labels.
void add_setting_options(CLI::App& command, SettingOptions& options);

Result<VolumeChange> parse_setting_options(const SettingOptions& options);

}  // namespace firn
