#include "agent/guest_guards.h"

#include <algorithm>

#include "agent/ownership.h"

namespace firn {
namespace {

Result<void> check_not_ended(const VolumeRecord& record, AttachmentId attachment_id) {
  if (!has_live_attachment(record, attachment_id) &&
      !has_incoming_attachment(record, attachment_id)) {
    return make_error(ErrorCode::Conflict, "attachment {} of volume {} has ended or never existed",
                      format_id(attachment_id), record.name);
  }
  return {};
}

Task<Result<void>> update_if_exists(MetadataStore& store, std::string name,
                                    std::function<Result<void>(VolumeRecord&)> mutate) {
  const Result<VolumeRecord> record = co_await update_volume(store, name, mutate);
  if (!record && record.error().code != ErrorCode::NotFound) {
    co_return forward_error(record);
  }
  co_return Result<void>{};
}

}  // namespace

Task<Result<void>> confirm_incoming(MetadataStore& store, std::string name,
                                    AttachmentId incoming_id) {
  const auto confirm = [&](VolumeRecord& record) -> Result<void> {
    if (record.provisional_incoming_id == incoming_id) {
      record.provisional_incoming_id = 0;
    }
    return check_not_ended(record, incoming_id);
  };
  const Result<VolumeRecord> record = co_await update_volume(store, name, confirm);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return Result<void>{};
}

Task<Result<void>> block_migration(MetadataStore& store, std::string name,
                                   AttachmentId attachment_id) {
  const auto block = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_not_ended(record, attachment_id));
    if (record.incoming && record.incoming->id != attachment_id) {
      return make_error(ErrorCode::Conflict,
                        "volume {0} is migrating to agent {1}; if that migration has failed, run "
                        "`firn volume detach {0} --attachment {2}`",
                        record.name, record.incoming->agent_name, format_id(record.incoming->id));
    }
    record.migration_blocked_id = attachment_id;
    return {};
  };
  const Result<VolumeRecord> record = co_await update_volume(store, name, block);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return Result<void>{};
}

Task<Result<void>> unblock_migration(MetadataStore& store, std::string name,
                                     AttachmentId attachment_id) {
  return update_if_exists(store, std::move(name), [=](VolumeRecord& record) -> Result<void> {
    if (record.migration_blocked_id == attachment_id) {
      record.migration_blocked_id = 0;
    }
    return {};
  });
}

Task<Result<void>> record_memory_save(MetadataStore& store, std::string name, MemorySave save) {
  return update_if_exists(store, std::move(name), [=](VolumeRecord& record) -> Result<void> {
    std::vector<MemorySave>& saves = record.memory_saves;
    if (std::ranges::find(saves, save) == saves.end()) {
      saves.push_back(save);
    }
    if (saves.size() > kEndedAttachmentCountMax) {
      saves.erase(saves.begin());
    }
    return {};
  });
}

}  // namespace firn
