// Keeps a disk's damaged ranges across restarts. docs/internals/disk-format.md has the byte layout.
//
// The list is outside the journal, so it cannot fill that, and earlier releases ignore it.
#pragma once

#include <vector>

#include "runtime/concurrency.h"
#include "storage/journal_replay.h"

namespace firn::storage {

class DamageList {
 public:
  DamageList(DiskFile& file, const Superblock& superblock, const ColumnMap& columns)
      : file_(file), superblock_(superblock), columns_(columns) {}

  // Adds the stored ranges to Column::damaged_blocks. Fails only for an unknown format version.
  Task<Result<void>> load_ranges();
  // Performs no I/O if the device has the current list.
  Task<Result<void>> store_ranges();

 private:
  struct StoredDamageList;

  StoredDamageList select_ranges() const;

  DiskFile& file_;
  const Superblock& superblock_;
  const ColumnMap& columns_;
  Buffer stored_envelope_;  // Empty after a failed write.
  Semaphore store_lock_{1};
};

}  // namespace firn::storage
