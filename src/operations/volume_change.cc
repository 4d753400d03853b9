#include "operations/volume_change.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/quantities.h"
#include "base/text.h"
#include "support/output.h"

namespace firn {
namespace {

constexpr size_t kLabelCountMax = 16;
constexpr size_t kLabelValueBytesMax = 255;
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

// The JSON of a record would replace invalid UTF-8.
bool is_valid_utf8(const std::string& text) {
  return Json::parse(format_json(text)) == text;
}

Result<void> apply_label(const std::string& key, const std::optional<std::string>& value,
                         std::vector<UserLabel>& labels) {
  FIRN_RETURN_IF_ERROR(validate_name("label", key));
  std::erase_if(labels, [&](const UserLabel& label) { return label.key == key; });
  if (!value) {
    return {};
  }
  if (value->size() > kLabelValueBytesMax || std::ranges::any_of(*value, absl::ascii_iscntrl) ||
      has_c1_control(*value) || !is_valid_utf8(*value)) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid value of label '{}': expected at most {} bytes of UTF-8 without "
                      "control characters",
                      key, kLabelValueBytesMax);
  }
  labels.insert(std::ranges::lower_bound(labels, key, {}, &UserLabel::key), {key, *value});
  return {};
}

}  // namespace

Result<RateLimits> apply_rate_limit_options(const RateLimitOptions& options, RateLimits limits) {
  FIRN_RETURN_IF_ERROR(
      apply_rates(options.iops_limit, options.iops_burst, parse_request_rate, limits.requests));
  FIRN_RETURN_IF_ERROR(
      apply_rates(options.bandwidth_limit, options.bandwidth_burst, parse_size, limits.bytes));
  limits.burst_seconds = options.burst_seconds.value_or(limits.burst_seconds);
  FIRN_RETURN_IF_ERROR(validate_rate_limits(limits));
  return limits;
}

Result<void> apply_volume_change(const VolumeChange& change, VolumeRecord& record) {
  const auto rate_limits = apply_rate_limit_options(change.rate_limits, record.rate_limits);
  FIRN_RETURN_IF_ERROR(rate_limits);
  record.rate_limits = *rate_limits;
  if (change.stripe_width != 0) {
    if (change.stripe_width < record.stripe_width) {
      return make_error(ErrorCode::InvalidArgument,
                        "volume '{}' has stripe width {}, which cannot be reduced to {}",
                        record.name, record.stripe_width, change.stripe_width);
    }
    record.stripe_width_max = change.stripe_width;
  }
  record.flush_mode = change.flush_mode.value_or(record.flush_mode);
  record.project = change.project.value_or(record.project);
  record.is_shared = change.is_shared.value_or(record.is_shared);
  for (const auto& [key, value] : change.labels) {
    FIRN_RETURN_IF_ERROR(apply_label(key, value, record.labels));
  }
  if (record.labels.size() > kLabelCountMax) {
    return make_error(ErrorCode::InvalidArgument,
                      "volume '{}' would have {} labels, and the limit is {}", record.name,
                      record.labels.size(), kLabelCountMax);
  }
  return {};
}

bool has_project_and_labels(const VolumeRecord& record, const VolumeChange& selector) {
  return selector.project.value_or(record.project) == record.project &&
         std::ranges::all_of(selector.labels, [&](const auto& entry) {
           const UserLabel label{entry.first, entry.second.value_or("")};
           return std::ranges::count(record.labels, label) != 0;
         });
}

Result<UserLabel> parse_label(std::string_view text) {
  const size_t equals_index = text.find('=');
  if (equals_index == std::string_view::npos) {
    return make_error(ErrorCode::InvalidArgument, "invalid label {}: write it as KEY=VALUE",
                      quote_text(text));
  }
  return UserLabel{std::string(text.substr(0, equals_index)),
                   std::string(text.substr(equals_index + 1))};
}

}  // namespace firn
