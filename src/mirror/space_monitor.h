// Detects writes that wait for space, and selects the mirrors that must free theirs.
//
// It probes only the disks that mirrors use, and queries only the volumes on those that are low on
// space.
#pragma once

#include <map>
#include <set>

#include "mirror/mirror_context.h"

namespace firn {

class SpaceMonitor {
 public:
  struct Handlers {
    // False while a release of the mirror is pending, or would free nothing.
    std::function<bool(const MirrorRecord&)> can_release;
    // What a standby has received since its last commit, as far as this process knows.
    std::function<uint64_t(const MirrorRecord&)> get_uncommitted_bytes;
    std::function<void(const MirrorRecord&)> request_release;
  };

  SpaceMonitor(MirrorContext& context, const RecordCache<MirrorRecord>& mirrors, Handlers handlers);

 private:
  using Statuses = std::map<std::string, VolumeStatus>;  // By volume name.
  // The writes that wait for space.
  struct Shortage {
    std::set<DiskId> disk_ids;
    bool blocks_guest = false;  // Otherwise only transfers to standbys wait.
    Duration wait_time{};       // The longest.
  };

  Task<> run_checks();
  Task<std::set<DiskId>> find_low_space_disks();
  Task<Statuses> query_volumes(std::set<DiskId> disk_ids);
  Shortage find_shortage(const Statuses& statuses, const std::set<DiskId>& disk_ids);
  void release_blocked_primaries(const Statuses& statuses);
  void release_largest_mirrors(const Statuses& statuses, const Shortage& shortage);
  // Returns 0 unless the mirror uses one of `disk_ids`.
  uint64_t estimate_freeable_bytes(const MirrorRecord& mirror, const Statuses& statuses,
                                   const std::set<DiskId>& disk_ids);
  void request_release(const MirrorRecord& mirror);

  MirrorContext& context_;
  const RecordCache<MirrorRecord>& mirrors_;
  Handlers handlers_;
  size_t request_count_ = 0;  // Of the current check.
  TimePoint next_release_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace firn
