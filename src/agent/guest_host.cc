#include "agent/guest_host.h"

#include <spdlog/spdlog.h>

#include "agent/guest_order.h"
#include "agent/marker_conversion.h"

namespace firn {

Result<void> GuestHost::open_table() {
  if (!table_) {
    auto table = GuestTable::open(runtime_, options_.client_directory);
    FIRN_RETURN_IF_ERROR(table);
    FIRN_RETURN_IF_ERROR(convert_markers(runtime_, **table, options_));
    table_ = std::move(*table);
  }
  return {};
}

Task<> GuestHost::open_table_at_start() {
  constexpr Duration kLockRetryInterval = 10ms;
  Result<void> opened = open_table();
  while (has_error_code(opened, ErrorCode::Conflict)) {
    co_await runtime_.sleep_for(kLockRetryInterval);
    opened = open_table();
  }
  if (!opened) {
    spdlog::error("connections will be refused: {}", opened.error().message);
  }
}

std::shared_ptr<GuestOrder> GuestHost::open_order(const VolumeRecord& volume,
                                                  const AttachmentRecord& attachment) {
  std::erase_if(orders_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<GuestOrder> order = orders_[attachment.id].lock();
  if (!order) {
    orders_[attachment.id] = order = std::make_shared<GuestOrder>(*this, volume, attachment);
  }
  return order;
}

void GuestHost::release_slot(AttachmentId attachment_id) {
  orders_.erase(attachment_id);
  if (open_table()) {
    table_->release_slot(attachment_id);
  }
}

}  // namespace firn
