#include "mirror/restore_points.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/quantities.h"
#include "base/text.h"

namespace firn {
namespace {

// Half of a volume's snapshots.
constexpr uint64_t kRestorePointCountMax = 512;
constexpr const char* kTimeFormat = "%Y%m%dT%H%M%SZ";

}  // namespace

Result<std::vector<RestoreRule>> parse_restore_schedule(std::string_view text) {
  std::vector<RestoreRule> rules;
  if (text == "none") {
    return rules;
  }
  uint64_t total_count = 0;
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ',');
  for (const std::string& part : parts) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(part, absl::MaxSplits(':', 1));
    const Result<Duration> period = parse_duration(fields.first);
    const Result<uint64_t> count = parse_integer(fields.second, 1, kRestorePointCountMax);
    total_count += count.value_or(0);
    if (!period || *period < 1s || !count || total_count > kRestorePointCountMax) {
      return make_error(ErrorCode::InvalidArgument,
                        "invalid schedule {}: expected \"none\" or a list such as \"{}\", with "
                        "periods of at least 1s and at most {} restore points in all",
                        quote_text(text), kRestoreScheduleDefault, kRestorePointCountMax);
    }
    rules.push_back({static_cast<uint64_t>(*period / 1s), static_cast<uint32_t>(*count)});
  }
  return rules;
}

std::string make_timed_snapshot_name(std::string_view kind, uint64_t unix_seconds) {
  const absl::Time time = absl::FromUnixSeconds(static_cast<int64_t>(unix_seconds));
  return fmt::format("{}-{}", kind, absl::FormatTime(kTimeFormat, time, absl::UTCTimeZone()));
}

std::string make_restore_point_name(uint64_t unix_seconds) {
  return make_timed_snapshot_name("restore", unix_seconds);
}

std::optional<uint64_t> parse_restore_point_name(const std::string& name) {
  absl::Time time;
  // %Y would consume all digits of the date.
  if (!absl::ParseTime("restore-%E4Y%m%dT%H%M%SZ", name, &time, nullptr)) {
    return std::nullopt;
  }
  const auto seconds = static_cast<uint64_t>(absl::ToUnixSeconds(time));
  return name == make_restore_point_name(seconds) ? std::optional(seconds) : std::nullopt;
}

bool is_restore_point_due(const std::vector<RestoreRule>& rules, const std::set<uint64_t>& times,
                          uint64_t unix_seconds) {
  return std::ranges::any_of(rules, [&](const RestoreRule& rule) {
    const uint64_t period_start = unix_seconds - (unix_seconds % rule.period_seconds);
    const auto first = times.lower_bound(period_start);
    return first == times.end() || *first >= period_start + rule.period_seconds;
  });
}

std::set<uint64_t> select_kept_restore_points(const std::vector<RestoreRule>& rules,
                                              const std::set<uint64_t>& times,
                                              uint64_t unix_seconds) {
  const auto first_future = times.upper_bound(unix_seconds);
  std::set<uint64_t> kept_times(first_future, times.end());
  for (const RestoreRule& rule : rules) {
    std::map<uint64_t, uint64_t> first_times;  // By period.
    for (const uint64_t time : std::ranges::subrange(times.begin(), first_future)) {
      first_times.try_emplace(time / rule.period_seconds, time);
      if (first_times.size() > rule.count) {
        first_times.erase(first_times.begin());
      }
    }
    for (const auto& [period_index, time] : first_times) {
      kept_times.insert(time);
    }
  }
  return kept_times;
}

}  // namespace firn
