#include "agent/client_connections.h"

namespace firn {
namespace {

constexpr uint32_t kConnectionCountMax = 64;
constexpr Duration kDisconnectTimeout = 300ms;
constexpr Duration kDisconnectPollInterval = 10ms;

}  // namespace

Result<void> validate_max_connections(uint32_t max_connections) {
  if (max_connections == 0 || max_connections > kConnectionCountMax) {
    return make_error(ErrorCode::InvalidArgument, "max_connections={} is not between 1 and {}",
                      max_connections, kConnectionCountMax);
  }
  return {};
}

Result<void> validate_guest_id(const std::string& guest_id) {
  return guest_id.empty() ? Result<void>() : validate_name("guest", guest_id);
}

Result<void> check_same_guest(const AttachmentRecord& current, const std::string& volume_name,
                              const std::string& guest_id) {
  if (!guest_id.empty() && guest_id != current.guest_id) {
    return make_error(ErrorCode::Conflict,
                      "volume {} is already attached with guest='{}', not '{}'; detach it to "
                      "change that",
                      volume_name, current.guest_id, guest_id);
  }
  return {};
}

Task<Result<void>> wait_for_disconnect(Clock& clock, std::string export_description,
                                       std::function<uint32_t()> count_connections) {
  for (const TimePoint deadline = clock.get_time() + kDisconnectTimeout; count_connections() > 0;) {
    if (clock.get_time() >= deadline) {
      co_return make_error(ErrorCode::Conflict,
                           "{} has {} connected client(s); disconnect them or use --force",
                           export_description, count_connections());
    }
    co_await clock.sleep_for(kDisconnectPollInterval);
  }
  co_return Result<void>{};
}

}  // namespace firn
