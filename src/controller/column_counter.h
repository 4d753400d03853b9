// Counts the columns that the volumes have on each disk, including those that it has yet to create.
#pragma once

#include <map>

#include "controller/cluster_context.h"

namespace firn {

// Returns the disks that are in more of `columns` than `count_free_columns` allows.
std::set<DiskId> find_overcommitted_disks(const std::vector<ColumnMembership>& columns,
                                          const std::function<size_t(DiskId)>& count_free_columns);

class ColumnCounter {
 public:
  explicit ColumnCounter(RecordCache<VolumeRecord>& volumes);

  size_t get_column_count(DiskId disk_id) const;
  // Counts `volume` until the cache has its record, or remove_pending_volume() is called.
  void add_pending_volume(const VolumeRecord& volume);
  // Does nothing unless the volume is pending.
  void remove_pending_volume(VolumeId volume_id);

 private:
  void add_columns(const std::vector<ColumnMembership>& columns, int64_t increment);
  void apply_change(const VolumeRecord* previous, const VolumeRecord* current);

  absl::flat_hash_map<DiskId, int64_t> column_counts_;  // Never iterated.
  std::map<VolumeId, std::vector<ColumnMembership>> pending_columns_;
  RecordCache<VolumeRecord>::Subscription subscription_;
};

}  // namespace firn
