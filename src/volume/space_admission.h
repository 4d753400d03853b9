// Decides whether the disks have space for an operation, from their grants.
#pragma once

#include <optional>

#include "rpc/backpressure_reason.h"
#include "volume/columns/space_requester.h"
#include "volume/columns/space_reserver.h"
#include "volume/log/log_writer.h"

namespace firn {

class SpaceAdmission {
 public:
  SpaceAdmission(ColumnSet& columns, const ExtentTable& extents, BlockMap& map,
                 const LogWriter& log)
      : columns_(columns), extents_(extents), map_(map), log_(log) {}

  // Returns ClusterFull or ReserveLimit if `operation` must wait.
  std::optional<BackpressureReason> check_space(const OperationPiece& operation);
  // For the `operation` that is being admitted: whether the grants cover it and the undurable ones.
  bool has_reserved_space(const OperationPiece& operation);
  // Tells the disks that `operation` waits for space.
  void request_space(const OperationPiece& operation, TimePoint now);

 private:
  uint64_t get_reserved_bytes(const OperationPiece& operation);
  // Whether the write turns as much stored data into garbage as it adds.
  bool is_overwrite(const OperationPiece& operation);

  ColumnSet& columns_;
  const ExtentTable& extents_;
  BlockMap& map_;
  const LogWriter& log_;
  SpaceRequester requester_{columns_};
  SpaceReserver& reserver_ = columns_.get_reserver();
};

}  // namespace firn
