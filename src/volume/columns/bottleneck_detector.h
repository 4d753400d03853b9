// Finds a server that answers, but limits a volume to a fraction of what the other members of its
// columns could store. journal/bugs/N420-slow-link-of-three-servers.md has the reasons.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "volume/columns/column_set.h"

namespace firn {

class BottleneckDetector {
 public:
  explicit BottleneckDetector(const ColumnSet& columns) : columns_(columns) {}

  // Call it about once per second, or more often. Returns the members on a server that has been the
  // bottleneck of all `usable_columns` throughout a measurement, and otherwise nothing.
  std::vector<SilentMembers> find_slow_members(const std::vector<uint32_t>& usable_columns,
                                               TimePoint now);

 private:
  struct Measurement {
    const LaneRecords* server = nullptr;
    TimePoint start_time;
    std::map<DiskId, Duration> initial_busy_times;  // Of the disks' servers.
  };

  // Returns null unless every column has exactly one very slow member, all on the same server.
  const LaneRecords* find_suspected_server(const std::vector<uint32_t>& column_indexes,
                                           TimePoint now) const;
  // Returns nothing unless every column waits for a joining member, or all wait for one server.
  std::vector<SilentMembers> find_slow_joining_members(const std::vector<uint32_t>& column_indexes,
                                                       TimePoint now) const;
  bool has_confirmed_suspicion(const std::vector<uint32_t>& column_indexes, TimePoint now) const;

  const ColumnSet& columns_;
  std::optional<Measurement> measurement_;
};

}  // namespace firn
