// The options of `volume create` and `volume set` that change rate limits.
#pragma once

#include <CLI/App.hpp>
#include <optional>
#include <string>

#include "base/rate_limits.h"

namespace firn {

struct RateLimitOptions {
  std::optional<std::string> iops_limit;
  std::optional<std::string> iops_burst;
  std::optional<std::string> bandwidth_limit;
  std::optional<std::string> bandwidth_burst;
  std::optional<uint32_t> burst_seconds;
  bool operator==(const RateLimitOptions&) const = default;
};

void add_rate_limit_options(CLI::App& command, RateLimitOptions& options);

// Returns `limits` with the given options applied. Removing a limit also removes its burst.
Result<RateLimits> apply_rate_limit_options(const RateLimitOptions& options, RateLimits limits);

}  // namespace firn
