// Measures the net growth of an operation: the bytes that it stores, less those that it turns into
// garbage (journal/net-growth.md).
#pragma once

#include "volume/log/log_writer.h"
#include "volume/snapshot/snapshot_sharing.h"
#include "volume/waiting_operation.h"

namespace firn {

class GrowthMeter {
 public:
  GrowthMeter(ReadAccess store, const SnapshotCatalog& catalog, LogWriter& log)
      : store_(store), log_(log), sharing_(store, catalog) {}

  // Returns an upper bound, or 0 for an operation that frees more than it stores. The bound is
  // exact after load_references(), unless a client can still change the payload of a write that
  // grows. A write that relies on its zero blocks gets a private copy of such a payload.
  uint64_t measure_growth(WaitingOperation& operation);
  // The data in the range, after the undurable operations, that only the current map refers to.
  // A lower bound, which is 0 unless the pages are resident.
  uint64_t count_replaced_bytes(uint64_t sector, uint64_t sector_count);
  // Makes the pages of the range resident, unless that times out.
  Task<Result<MapPager::PagePins>> load_pages(uint64_t sector, uint64_t sector_count);
  // Starts to load what the snapshots refer to, if the resident range has data in their extents.
  // Returns false while that is missing.
  bool load_references(uint64_t sector, uint64_t sector_count);

 private:
  // Whether a sweep can free the garbage of a retained extent.
  bool is_sweepable(const Extent& extent) const;

  ReadAccess store_;
  LogWriter& log_;
  SnapshotSharing sharing_;
};

}  // namespace firn
