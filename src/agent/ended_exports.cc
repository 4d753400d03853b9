#include "agent/ended_exports.h"

#include "agent/ownership.h"

namespace firn {
namespace {

constexpr Duration kPollInterval = 250ms;

bool has_attachment(const VolumeRecord& record, AttachmentId id) {
  return has_live_attachment(record, id) || has_incoming_attachment(record, id) ||
         std::ranges::count(record.snapshot_attachments, id, &SnapshotAttachmentRecord::id) != 0;
}

}  // namespace

Task<> close_ended_exports(Clock& clock, MetadataStore& metadata, KeptExports& exports) {
  while (true) {
    co_await clock.sleep_for(kPollInterval);
    const std::map<uint64_t, std::string> unclaimed = co_await exports.wait_for_unclaimed_exports();
    for (const auto& [id, volume_name] : unclaimed) {
      const Result<VolumeRecord> record = co_await get_volume(metadata, volume_name);
      if (record ? !has_attachment(*record, id) : record.error().code == ErrorCode::NotFound) {
        exports.close_unclaimed_export(id);
      }
    }
  }
}

}  // namespace firn
