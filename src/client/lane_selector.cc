#include "client/lane_selector.h"

namespace firn {
namespace {

// Longer than the interval between the heartbeats of an idle volume.
constexpr Duration kSharingDuration = 2s;
// A busy volume's backlog varies, and its lane should not.
constexpr Duration kBulkDuration = 1s;

}  // namespace

RpcLane LaneSelector::begin_request(const RequestOrigin& origin, TimePoint now) {
  if (origin.volume_id == 0) {
    return RpcLane::Normal;
  }
  if (const VolumeId previous_id = std::exchange(last_volume_id_, origin.volume_id);
      previous_id != 0 && previous_id != origin.volume_id) {
    sharing_end_time_ = now + kSharingDuration;
  }
  VolumeTraffic& traffic = volumes_[origin.volume_id];
  if (traffic.outstanding_bytes >= backlog_bytes_min_ && now < sharing_end_time_) {
    traffic.bulk_end_time = now + kBulkDuration;
  }
  busy_volume_count_ += traffic.outstanding_bytes == 0 && origin.load_bytes != 0 ? 1 : 0;
  traffic.outstanding_bytes += origin.load_bytes;
  const RpcLane lane = origin.load_bytes != 0 ? traffic.get_lane(now) : RpcLane::Normal;
  if (!origin.appended_nonce) {
    return lane;
  }
  ExtentLane& extent = extents_.try_emplace(*origin.appended_nonce, ExtentLane{lane}).first->second;
  ++extent.request_count;
  return extent.lane;
}

void LaneSelector::end_request(const RequestOrigin& origin) {
  if (origin.volume_id == 0) {
    return;
  }
  VolumeTraffic& traffic = volumes_[origin.volume_id];
  traffic.outstanding_bytes -= origin.load_bytes;
  busy_volume_count_ -= traffic.outstanding_bytes == 0 && origin.load_bytes != 0 ? 1 : 0;
  if (origin.appended_nonce && --extents_[*origin.appended_nonce].request_count == 0) {
    extents_.erase(*origin.appended_nonce);
  }
}

}  // namespace firn
