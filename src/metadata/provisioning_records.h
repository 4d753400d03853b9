// Projects and the defaults of new volumes. See metadata/lost_keys.h for their copies.
#pragma once

#include "metadata/records.h"

namespace firn {

// Half of what a volume can have, so that the operator's snapshots find room.
inline constexpr uint32_t kSnapshotLimitMax = 512;

struct ProjectRecord {
  static constexpr std::string_view kPrefix = "projects/";
  std::string name;
  uint64_t id = 0;  // Random, so that a token does not pass to a later project of this name.
  uint64_t quota_bytes = 0;      // 0 means no quota.
  uint32_t snapshot_limit = 16;  // How many snapshots of each volume its tokens may keep.
  std::string unknown_fields;
  bool operator==(const ProjectRecord&) const = default;
};

// Stored under the name kVolumeName.
struct DefaultsRecord {
  static constexpr std::string_view kPrefix = "defaults/";
  static constexpr const char* kVolumeName = "volume";
  FlushMode flush_mode = FlushMode::Fast;
  RateLimits rate_limits;
  std::string unknown_fields;
  bool operator==(const DefaultsRecord&) const = default;
};

}  // namespace firn
