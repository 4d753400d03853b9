// A requested change of a volume's settings, as a command or the API states it.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "metadata/records.h"

namespace firn {

struct RateLimitOptions {
  std::optional<std::string> iops_limit;
  std::optional<std::string> iops_burst;
  std::optional<std::string> bandwidth_limit;
  std::optional<std::string> bandwidth_burst;
  std::optional<uint32_t> burst_seconds;
  bool operator==(const RateLimitOptions&) const = default;
};

// A setting without a value remains.
struct VolumeChange {
  std::optional<FlushMode> flush_mode;
  RateLimitOptions rate_limits;
  uint32_t stripe_width = 0;
  std::optional<std::string> project;  // Empty for none.
  std::optional<bool> is_shared;
  std::map<std::string, std::optional<std::string>> labels;  // No value removes the label.
  bool operator==(const VolumeChange&) const = default;
};

// Returns `limits` with the given options applied. Removing a limit also removes its burst.
Result<RateLimits> apply_rate_limit_options(const RateLimitOptions& options, RateLimits limits);
// After a failure, `record` may be partly changed.
Result<void> apply_volume_change(const VolumeChange& change, VolumeRecord& record);
// Whether `record` has the project, if any, and the labels that `selector` would set.
bool has_project_and_labels(const VolumeRecord& record, const VolumeChange& selector);

// Accepts KEY=VALUE.
Result<UserLabel> parse_label(std::string_view text);

}  // namespace firn
