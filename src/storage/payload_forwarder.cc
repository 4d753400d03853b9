#include "storage/payload_forwarder.h"

#include <algorithm>

namespace firn::storage {
namespace {

constexpr uint32_t kForwardCountMax = 16384;
constexpr uint64_t kForwardBytesMax = 256 * kMiB;
constexpr uint32_t kForwardCountPerFollowerMax = 1024;
constexpr uint64_t kForwardBytesPerFollowerMax = 16 * kMiB;
// No reply may ever confirm the latest notifications, so they get only a part of each limit.
constexpr uint64_t kNotificationLimitDivisor = 4;
// Each counts as at least this size, which also limits their number.
constexpr uint64_t kNotificationBytesMin = kForwardBytesMax / kForwardCountMax;
static_assert(kForwardBytesPerFollowerMax / kForwardCountPerFollowerMax == kNotificationBytesMin);
// Notifications follow a reply for this long. Only a call detects a failed connection.
constexpr Duration kNotificationDurationMax = 1s;

}  // namespace

PayloadForwarder::Follower::Follower()
    : queue("forward", kForwardCountPerFollowerMax, kForwardBytesPerFollowerMax) {}

PayloadForwarder::PayloadForwarder(Clock& clock, DiskClient& disks)
    : clock_(clock), disks_(disks), queue_("forward", kForwardCountMax, kForwardBytesMax) {}

void PayloadForwarder::forward_payload(const ForwardPayloadRequest& request, Buffer payload) {
  Follower& follower = followers_[request.disk_id];
  const uint64_t bytes = payload.size();
  if (!queue_.check_capacity(bytes) || !follower.queue.check_capacity(bytes)) {
    return;
  }
  follower.reservations.emplace_back(queue_, bytes);
  follower.reservations.emplace_back(follower.queue, bytes);
  BufferChain chain{std::move(payload)};
  const uint64_t counted_bytes = std::max(bytes, kNotificationBytesMin);
  if (clock_.get_time() < follower.notification_deadline &&
      follower.notified_bytes + counted_bytes <=
          kForwardBytesPerFollowerMax / kNotificationLimitDivisor &&
      notified_bytes_ + counted_bytes <= kForwardBytesMax / kNotificationLimitDivisor &&
      disks_.try_notify(request.disk_id, ForwardPayloadRequest::kMethod, encode_value(request),
                        chain)) {
    follower.notified_bytes += counted_bytes;
    notified_bytes_ += counted_bytes;
  } else {
    calls_.spawn(call_follower(follower, request, std::move(chain)));
  }
}

Task<> PayloadForwarder::call_follower(Follower& follower, ForwardPayloadRequest request,
                                       BufferChain payload) {
  const Reservations reservations = std::exchange(follower.reservations, {});
  notified_bytes_ -= std::exchange(follower.notified_bytes, 0);
  auto call = disks_.call_with_payload(request, std::move(payload));
  const Result<Message<EmptyReply>> reply = co_await call;
  follower.notification_deadline =
      reply ? clock_.get_time() + kNotificationDurationMax : TimePoint::min();
}

}  // namespace firn::storage
