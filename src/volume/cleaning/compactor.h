// Has the members of a column copy live fragments to a cold extent of the same column.
#pragma once

#include <deque>

#include "rpc/compaction_messages.h"
#include "volume/cleaning/live_ranges.h"

namespace firn {

// Below this mean free fraction, cleaning does not turn two copies into three.
inline constexpr double kScarceFreeFraction = 0.25;

class Compactor {
 public:
  struct Access {
    Access(auto& store)
        : environment(store.environment),
          name(store.name),
          columns(store.columns),
          extents(store.extents),
          map(store.map),
          writer(store.writer) {}

    VolumeEnvironment environment;
    const std::string& name;
    ColumnSet& columns;
    ExtentTable& extents;
    BlockMap& map;
    RecordWriter& writer;
  };

  Compactor(Access store, WorkQueue& work)
      : store_(store), work_(work), columns_(store.columns.size()) {}

  // Copies and remaps the ranges of `source`, which ascend by location. A copy counts when the
  // whole write set has synced it and reported one checksum. Returns in bounded time, and leaves in
  // `source.ranges` what the caller must copy by other means.
  Task<> compact_extent(SourceExtent& source, ColdTier tier);

  // Whether the members can compact now.
  bool is_column_suitable(uint32_t column_index) const;
  // Whether the column has two members, and the disks lack the space to give its data a third copy.
  bool must_keep_two_copies(uint32_t column_index) const;
  // The victims that wait for a request slot of the column.
  size_t get_queued_victim_count(uint32_t column_index) const {
    return columns_[column_index].queued_victim_count;
  }
  uint64_t get_compacted_bytes() const { return compacted_bytes_; }

 private:
  // More requests would only lengthen the queue that log appends share with them.
  static constexpr size_t kRequestsPerColumnMax = 2;

  struct ColumnProgress {
    Semaphore permits{kRequestsPerColumnMax};
    size_t queued_victim_count = 0;
    TimePoint retry_time = TimePoint::min();
  };

  Duration get_timeout() const;
  Task<Result<void>> compact_ranges(std::span<const MappedRange> ranges, ColdTier tier);

  Access store_;
  WorkQueue& work_;
  std::deque<ColumnProgress> columns_;
  uint64_t compacted_bytes_ = 0;
};

}  // namespace firn
