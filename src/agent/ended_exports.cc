#include "agent/ended_exports.h"

#include "agent/ownership.h"
#include "client/record_confirmation.h"
#include "metadata/rebuild_state.h"

namespace firn {
namespace {

constexpr Duration kPollInterval = 250ms;

bool has_attachment(const VolumeRecord& record, AttachmentId id) {
  return has_live_attachment(record, id) || has_incoming_attachment(record, id) ||
         std::ranges::count(record.snapshot_attachments, id, &SnapshotAttachmentRecord::id) != 0;
}

// Returns false while that is unknown.
Task<bool> has_export_ended(Clock& clock, MetadataStore& metadata, RpcClient& rpc,
                            std::string volume_name, AttachmentId id) {
  const Result<VolumeRecord> record = co_await get_volume(metadata, volume_name);
  if (!record || has_attachment(*record, id)) {
    co_return has_error_code(record, ErrorCode::NotFound);
  }
  if (record->find_saved_epoch(id)) {
    co_return true;
  }
  // The record of an older store may precede the attach.
  const Result<void> intact = co_await check_store_intact(metadata);
  if (!intact) {
    co_return false;
  }
  const auto confirmed = co_await get_confirmed_volume(clock, metadata, rpc, volume_name);
  const bool has_ended = confirmed && !has_attachment(*confirmed, id);
  co_return has_ended;
}

}  // namespace

Task<> close_ended_exports(Clock& clock, MetadataStore& metadata, RpcClient& rpc,
                           KeptExports& exports) {
  while (true) {
    co_await clock.sleep_for(kPollInterval);
    const std::map<uint64_t, std::string> unclaimed = co_await exports.wait_for_unclaimed_exports();
    for (const auto& [id, volume_name] : unclaimed) {
      const bool has_ended = co_await has_export_ended(clock, metadata, rpc, volume_name, id);
      if (has_ended) {
        exports.close_unclaimed_export(id);
      }
    }
  }
}

}  // namespace firn
