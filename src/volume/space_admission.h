// Decides whether the disks have space for an operation, from their grants and its net growth.
#pragma once

#include <optional>

#include "volume/columns/space_requester.h"
#include "volume/columns/space_reserver.h"
#include "volume/growth_meter.h"

namespace firn {

class SpaceAdmission {
 public:
  SpaceAdmission(ColumnSet& columns, const ExtentTable& extents, GrowthMeter& meter,
                 const LogWriter& log)
      : columns_(columns), extents_(extents), meter_(meter), log_(log) {}

  // Returns ClusterFull or ReserveLimit if `operation` must wait.
  std::optional<BackpressureReason> check_space(WaitingOperation& operation);
  // For the `operation` that is being admitted: whether the grants cover it and the undurable ones.
  bool has_reserved_space(WaitingOperation& operation);
  // Tells the disks that `operation` waits for space.
  void request_space(const OperationPiece& operation, TimePoint now);

 private:
  // Returns the bytes that the grants have for `operation`, if those of the columns with free space
  // are below `required_bytes`. Otherwise returns the latter grants.
  uint64_t get_reserved_bytes(WaitingOperation& operation, uint64_t required_bytes);
  uint64_t get_growth_bytes(WaitingOperation& operation) {
    return operation.is_prepaid ? 0 : meter_.measure_growth(operation);
  }

  ColumnSet& columns_;
  const ExtentTable& extents_;
  GrowthMeter& meter_;
  const LogWriter& log_;
  SpaceRequester requester_{columns_};
  SpaceReserver& reserver_ = columns_.get_reserver();
};

}  // namespace firn
