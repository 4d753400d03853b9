#include "cli/setting_options.h"

#include <CLI/CLI.hpp>

namespace firn {

void add_io_options(CLI::App& command, SettingOptions& options) {
  command
      .add_option("--flush-mode", options.flush_mode,
                  "fast: a flush orders writes (default); durable: it also waits for the disks")
      ->check(CLI::IsMember({"fast", "durable"}));
  RateLimitOptions& limits = options.change.rate_limits;
  command.add_option("--iops-limit", limits.iops_limit, "Requests per second; 0: no limit");
  command.add_option("--iops-burst", limits.iops_burst, "The same during a burst; 0: no burst");
  command.add_option("--bandwidth-limit", limits.bandwidth_limit,
                     "Bytes per second, such as 200MB; 0: no limit");
  command.add_option("--bandwidth-burst", limits.bandwidth_burst,
                     "The same during a burst; 0: no burst");
  command.add_option("--burst-seconds", limits.burst_seconds,
                     "How long a volume that was idle may burst (default: 10)");
}

void add_setting_options(CLI::App& command, SettingOptions& options) {
  add_io_options(command, options);
  // A bound std::optional would take an empty argument for no value.
  command.add_option_function<std::string>(
      "--project", [&options](const std::string& name) { options.change.project = name; },
      "The project whose quota and tokens apply; '' for none");
  command.add_option("--label", options.labels, "May be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

Result<VolumeChange> parse_setting_options(const SettingOptions& options) {
  VolumeChange change = options.change;
  if (options.flush_mode) {
    change.flush_mode = options.flush_mode == "durable" ? FlushMode::Durable : FlushMode::Fast;
  }
  for (const std::string& key : options.removed_label_keys) {
    change.labels[key] = std::nullopt;
  }
  for (const std::string& text : options.labels) {
    const Result<UserLabel> label = parse_label(text);
    FIRN_RETURN_IF_ERROR(label);
    change.labels[label->key] = label->value;
  }
  return change;
}

}  // namespace firn
