// Keeps a volume with a backlog out of the queues that the other volumes of its thread use.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <optional>

#include "base/ids.h"
#include "rpc/rpc_client.h"

namespace firn {

struct VolumeTraffic {
  RpcLane get_lane(TimePoint now) const {
    return now < bulk_end_time ? RpcLane::Bulk : RpcLane::Normal;
  }
  uint64_t outstanding_bytes = 0;
  TimePoint bulk_end_time = TimePoint::min();
};

// What decides the lane of a request.
struct RequestOrigin {
  VolumeId volume_id = 0;  // 0 for a request that belongs to no volume.
  uint64_t load_bytes = 0;
  std::optional<uint64_t> appended_nonce;  // Identifies the extent of an append.
};

// While several volumes use the thread, the appends and reads of one with `backlog_bytes_min`
// outstanding take RpcLane::Bulk. The outstanding appends to one extent share a lane, which keeps
// them in order.
class LaneSelector {
 public:
  explicit LaneSelector(uint64_t backlog_bytes_min) : backlog_bytes_min_(backlog_bytes_min) {}

  // Call end_request() when the request is answered.
  RpcLane begin_request(const RequestOrigin& origin, TimePoint now);
  void end_request(const RequestOrigin& origin);
  // The reference stays valid for the lifetime of the selector.
  const VolumeTraffic& get_traffic(VolumeId volume_id) { return volumes_[volume_id]; }
  // Of the volumes with outstanding bytes, and at least 1.
  uint32_t get_busy_volume_count() const { return std::max(busy_volume_count_, 1U); }

 private:
  struct ExtentLane {
    RpcLane lane = RpcLane::Normal;
    uint32_t request_count = 0;
  };

  uint64_t backlog_bytes_min_;
  absl::node_hash_map<VolumeId, VolumeTraffic> volumes_;
  absl::flat_hash_map<uint64_t, ExtentLane> extents_;
  uint32_t busy_volume_count_ = 0;
  VolumeId last_volume_id_ = 0;
  TimePoint sharing_end_time_ = TimePoint::min();
};

}  // namespace firn
