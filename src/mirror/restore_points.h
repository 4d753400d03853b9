// The schedule by which a standby keeps snapshots that its primary cannot change or delete.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace firn {

// Keeps the first restore point of each of the latest `count` periods that have one. So neither
// many transfers nor none can shorten the time that the restore points cover.
struct RestoreRule {
  uint64_t period_seconds = 0;
  uint32_t count = 0;
  bool operator==(const RestoreRule&) const = default;
};

inline constexpr std::string_view kRestoreScheduleDefault = "1h:24,1d:14";

// Accepts "none", or PERIOD:COUNT separated by commas.
Result<std::vector<RestoreRule>> parse_restore_schedule(std::string_view text);

// Returns a snapshot name such as "restore-20270110T041700Z".
std::string make_timed_snapshot_name(std::string_view kind, uint64_t unix_seconds);
std::string make_restore_point_name(uint64_t unix_seconds);
// Returns no value for the name of another snapshot.
std::optional<uint64_t> parse_restore_point_name(const std::string& name);

// `times` are those of the existing restore points, in seconds since 1970.
bool is_restore_point_due(const std::vector<RestoreRule>& rules, const std::set<uint64_t>& times,
                          uint64_t unix_seconds);
// Times after `unix_seconds` are kept and not counted: either they or the clock may be wrong.
std::set<uint64_t> select_kept_restore_points(const std::vector<RestoreRule>& rules,
                                              const std::set<uint64_t>& times,
                                              uint64_t unix_seconds);

}  // namespace firn
