// Keeps a disk's damaged ranges and read errors across restarts. docs/internals/disk-format.md has
// the byte layout.
//
// The list is outside the journal, so it cannot fill that, and earlier releases ignore it.
#pragma once

#include <vector>

#include "runtime/concurrency.h"
#include "storage/journal_replay.h"
#include "storage/monitored_file.h"

namespace firn::storage {

class DamageList {
 public:
  DamageList(const Runtime& runtime, MonitoredFile& file, const Superblock& superblock,
             const ColumnMap& columns)
      : file_(file),
        superblock_(superblock),
        columns_(columns),
        open_time_(runtime.get_time()),
        open_unix_time_(runtime.get_unix_time()) {}

  // Adds the stored ranges to Column::damaged_blocks, and the read errors to those of the file.
  // Fails only for an unknown format version.
  Task<Result<void>> load_ranges();
  // Performs no I/O if the device has the current list.
  Task<Result<void>> store_ranges();

 private:
  struct StoredDamageList;

  StoredDamageList select_ranges() const;

  MonitoredFile& file_;
  const Superblock& superblock_;
  const ColumnMap& columns_;
  // These two convert the times of faults, so that a step of the clock changes no stored value.
  TimePoint open_time_;
  Duration open_unix_time_;
  Buffer stored_envelope_;  // Empty after a failed write.
  Semaphore store_lock_{1};
};

}  // namespace firn::storage
