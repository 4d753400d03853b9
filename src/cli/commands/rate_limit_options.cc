#include "cli/commands/rate_limit_options.h"

#include <CLI/CLI.hpp>

#include "base/quantities.h"

namespace firn {
namespace {

constexpr uint64_t kRequestRateMax = 1'000'000'000;

Result<uint64_t> parse_request_rate(std::string_view text) {
  return parse_integer(text, 0, kRequestRateMax);
}

Result<void> apply_rates(const std::optional<std::string>& sustained_text,
                         const std::optional<std::string>& burst_text,
                         Result<uint64_t> (*parse_rate)(std::string_view), RateLimit& limit) {
  if (sustained_text) {
    const Result<uint64_t> rate = parse_rate(*sustained_text);
    FIRN_RETURN_IF_ERROR(rate);
    limit = {*rate, *rate == 0 ? 0 : limit.burst_rate};
  }
  if (burst_text) {
    const Result<uint64_t> rate = parse_rate(*burst_text);
    FIRN_RETURN_IF_ERROR(rate);
    limit.burst_rate = *rate;
  }
  return {};
}

}  // namespace

void add_rate_limit_options(CLI::App& command, RateLimitOptions& options) {
  command.add_option("--iops-limit", options.iops_limit, "Requests per second; 0: no limit");
  command.add_option("--iops-burst", options.iops_burst, "The same during a burst; 0: no burst");
  command.add_option("--bandwidth-limit", options.bandwidth_limit,
                     "Bytes per second, such as 200MB; 0: no limit");
  command.add_option("--bandwidth-burst", options.bandwidth_burst,
                     "The same during a burst; 0: no burst");
  command.add_option("--burst-seconds", options.burst_seconds,
                     "How long a volume that was idle may burst (default: 10)");
}

Result<RateLimits> apply_rate_limit_options(const RateLimitOptions& options, RateLimits limits) {
  FIRN_RETURN_IF_ERROR(
      apply_rates(options.iops_limit, options.iops_burst, parse_request_rate, limits.requests));
  FIRN_RETURN_IF_ERROR(
      apply_rates(options.bandwidth_limit, options.bandwidth_burst, parse_size, limits.bytes));
  limits.burst_seconds = options.burst_seconds.value_or(limits.burst_seconds);
  FIRN_RETURN_IF_ERROR(validate_rate_limits(limits));
  return limits;
}

}  // namespace firn
