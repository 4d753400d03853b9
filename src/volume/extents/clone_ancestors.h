// Reads the extents that a clone inherits, directly from the columns of the volume that wrote them.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <span>

#include "volume/extents/extent_reader.h"

namespace firn {

class CloneAncestors {
 public:
  // Makes `reader` pass on the ranges whose column index is at least `own_column_count`.
  CloneAncestors(VolumeEnvironment environment, ExtentReader& reader, uint32_t own_column_count);

  // Reads the memberships of the `ancestors` that no earlier call has listed. An ancestor without a
  // record is no error, because the clone may refer to none of its extents. Reads of them wait.
  Task<Result<void>> open(std::vector<Ancestor> ancestors);
  // Makes open() use the memberships that `previous` knows, so that it needs no metadata store.
  void copy_records(const CloneAncestors& previous);
  // Includes the volume's own columns.
  uint32_t get_column_count() const { return column_count_; }
  // See ExtentReader. Call it before open().
  void skip_unreachable_members() { skip_unreachable_members_ = true; }

 private:
  struct Source {
    Source(VolumeEnvironment environment, const VolumeRecord& record)
        : initial_record(record),
          columns(environment, record, ColumnRole::Follower),
          reader(environment, columns) {}

    VolumeRecord initial_record;
    ColumnSet columns;
    ExtentReader reader;
  };
  struct Entry {
    uint32_t first_column_index = 0;
    Ancestor ancestor;
    std::unique_ptr<Source> source;  // Null until the ancestor's record has been found.
    Semaphore mutex{1};              // Held while a read waits for that.
  };

  // Succeeds without a source if the ancestor has no record.
  Task<Result<void>> open_source(Entry& entry);
  Task<Result<void>> wait_for_source(Entry& entry);
  Entry& find_entry(const StoredRange& range);
  Task<Result<void>> read_parts(std::vector<ReadPart> parts);
  Task<Result<void>> read_ancestor(std::span<ReadPart> parts);

  VolumeEnvironment environment_;
  uint32_t column_count_;
  bool skip_unreachable_members_ = false;
  std::deque<Entry> entries_;
  std::map<VolumeId, VolumeRecord> copied_records_;
};

}  // namespace firn
