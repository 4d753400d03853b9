#include "agent/ownership.h"

#include <numeric>

#include "metadata/mirror_records.h"
#include "metadata/outdated_record.h"
#include "metadata/recorded_garbage.h"
#include "metadata/unverified_import.h"
#include "metadata/volume_identity.h"

namespace firn {
namespace {

Task<Result<void>> update_if_attached(MetadataStore& store, std::string name,
                                      AttachmentId attachment_id,
                                      std::function<void(VolumeRecord&)> mutate) {
  const auto mutate_if_attached = [&](VolumeRecord& record) -> Result<void> {
    if (has_live_attachment(record, attachment_id)) {
      mutate(record);
    }
    return {};
  };
  const Result<VolumeRecord> record = co_await update_volume(store, name, mutate_if_attached);
  if (!record && record.error().code != ErrorCode::NotFound) {
    co_return forward_error(record);
  }
  co_return Result<void>{};
}

bool has_written(const VolumeStatus& status) {
  return status.written_bytes != 0 || status.zeroed_bytes != 0;
}

// Each resume starts a generation, and records the writes of the earlier ones as a change.
bool is_stopped_without_writes(const VolumeRecord& record) {
  return record.unwritten_generation != 0 && record.unwritten_generation == record.generation;
}

void record_saved_state(VolumeRecord& record, const VolumeStatus& status) {
  record.attachment->stopped_epoch = status.durable_epoch;
  record.attachment->last_write_unix_us = status.last_write_unix_us;
  record.live_bytes = status.live_bytes;
  record.stored_bytes = status.stored_bytes;
  record.snapshot_bytes = status.snapshot_bytes;
  record.mirror_snapshot_bytes = status.mirror_snapshot_bytes;
  record.used_bytes = status.used_bytes ? status.used_bytes : record.used_bytes;
  record.garbage_bytes =
      std::reduce(status.column_garbage_bytes.begin(), status.column_garbage_bytes.end());
}

void record_attachment_end(VolumeRecord& record, bool is_abandoned = false) {
  const AttachmentRecord& attachment = *record.attachment;
  EndedAttachment& ended =
      record.add_ended_attachment(attachment.id, attachment.stopped_epoch.value_or(0));
  ended.has_saved_writes = is_abandoned || attachment.stopped_epoch.has_value();
  // An attachment serves only after its lease wait.
  if (is_abandoned || attachment.transfer_id != 0 ||
      (record.lease_wait_pending && !attachment.lost)) {
    ended.had_no_client = true;
  }
  // Its guest remembers every write that the ending attachment acknowledged.
  record.incoming.reset();
}

// For the attachment of `record`, after record_attachment_end().
void record_restorable_end(VolumeRecord& record) {
  EndedAttachment& ended = record.add_ended_attachment(record.attachment->id, 0);
  ended.has_current_content = true;
  ended.last_write_unix_us = record.attachment->last_write_unix_us;
}

// For an attachment that has saved everything and answers no request, so no lease wait is due.
void record_clean_end(VolumeRecord& record, bool has_changed_content = true) {
  std::optional<AttachmentRecord> successor = record.incoming;
  if (record.has_provisional_incoming()) {
    successor.reset();
  }
  record_attachment_end(record);
  for (EndedAttachment& ended : record.ended_attachments) {
    ended.has_current_content &= !has_changed_content;
  }
  record_restorable_end(record);
  record.attachment = std::move(successor);
  record.generation += record.attachment ? 1 : 0;
}

// Only abandon_claim() leaves such an attachment, and the abandoned claim has served no client.
bool has_restorable_lost_attachment(const VolumeRecord& record) {
  return record.attachment && record.attachment->lost && record.attachment->stopped_epoch &&
         std::ranges::any_of(record.ended_attachments, [&](const EndedAttachment& ended) {
           return ended.id == record.attachment->id && ended.has_current_content;
         });
}

// For a writer of `generation` that has ended without changing the content.
void record_unchanged_generation(VolumeRecord& record, Generation generation) {
  if (record.import && record.import->writer_generation == generation) {
    record.import->writer_generation.reset();
  }
}

}  // namespace

bool has_live_attachment(const VolumeRecord& record, AttachmentId attachment_id) {
  return record.is_attached() && record.attachment->id == attachment_id;
}

bool has_incoming_attachment(const VolumeRecord& record, AttachmentId attachment_id) {
  return record.is_attached() && record.incoming && record.incoming->id == attachment_id;
}

Result<void> check_attachable(const VolumeRecord& record, bool force, uint64_t transfer_id) {
  FIRN_RETURN_IF_ERROR(check_record_current(record));
  FIRN_RETURN_IF_ERROR(check_not_retired(record));
  if (record.lifecycle != VolumeLifecycle::Ready) {
    return make_error(ErrorCode::Conflict, "volume {} is being {}", record.name,
                      record.lifecycle == VolumeLifecycle::Creating ? "created" : "deleted");
  }
  if (record.is_importing() && (transfer_id == 0 || transfer_id != record.import->transfer_id)) {
    FIRN_RETURN_IF_ERROR(check_not_standby(record));
    if (is_unverified(record)) {
      return make_error(ErrorCode::Conflict,
                        "volume {0} was imported from an rbd diff, and is unverified; run `firn "
                        "volume verify {0}` with --sha256 or --waive",
                        record.name);
    }
    return make_error(ErrorCode::Conflict,
                      "volume {} has an incomplete import or salvage; wait for that command, or "
                      "repeat it if it was interrupted; `firn snapshot rollback` returns to the "
                      "content before an import with --replace",
                      record.name);
  }
  if (record.is_attached() && !force) {
    return make_error(
        ErrorCode::Conflict,
        "volume {} is attached to agent {}; detach it, or attach with --force if that "
        "agent is down, which discards its undurable writes",
        record.name, record.attachment->agent_name);
  }
  return {};
}

Task<Result<Claim>> claim_volume(MetadataStore& store, VolumeRecord expected,
                                 AttachmentRecord attachment, bool force) {
  Claim claim;
  const auto take_ownership = [&](VolumeRecord& record) -> Result<void> {
    if (record.id != expected.id) {
      return make_error(ErrorCode::Conflict, "volume {} was deleted during the attach",
                        record.name);
    }
    if (has_live_attachment(record, attachment.id)) {
      return {};
    }
    // The request was authorized for the project of `expected`.
    if (record.get_project() != expected.get_project()) {
      return make_error(ErrorCode::Unavailable, "volume {} changed its project during the attach",
                        record.name);
    }
    if (expected.is_importing() && !record.is_importing()) {
      return make_error(ErrorCode::Conflict, "the import of volume {} ended during the attach",
                        record.name);
    }
    FIRN_RETURN_IF_ERROR(check_attachable(record, force, attachment.transfer_id));
    // Only the expected attachment was asked for a clean detach.
    if (record.is_attached() &&
        (!expected.attachment || expected.attachment->id != record.attachment->id)) {
      return make_error(ErrorCode::Conflict,
                        "volume {} was attached to agent {} during the attach; retry", record.name,
                        record.attachment->agent_name);
    }
    // The clean detach gives a stopped owner no time.
    if (record.is_attached() && expected.attachment->stopped_epoch &&
        !record.attachment->stopped_epoch) {
      return make_error(ErrorCode::Unavailable, "agent {} has resumed volume {} during the attach",
                        record.attachment->agent_name, record.name);
    }
    // The guest of a pending migration may have continued on its destination.
    const bool is_replaced_restorable = record.is_attached() && record.attachment->stopped_epoch &&
                                        !record.incoming && !record.lease_wait_pending;
    const bool is_content_kept = is_replaced_restorable ? is_stopped_without_writes(record)
                                                        : has_restorable_lost_attachment(record);
    if (record.attachment) {
      record_attachment_end(record);
      record.lease_wait_pending = true;
    }
    if (record.lease_wait_pending && !is_content_kept) {
      record.record_content_change();
    }
    if (is_replaced_restorable) {
      record_restorable_end(record);
    }
    claim.replaced_attachment = std::exchange(record.attachment, attachment);
    ++record.generation;
    if (record.import && !record.import->writer_generation && attachment.transfer_id == 0) {
      record.import->writer_generation = record.generation;
    }
    return {};
  };
  Result<VolumeRecord> record = co_await update_volume(store, expected.name, take_ownership);
  FIRN_CO_RETURN_IF_ERROR(record);
  claim.record = std::move(*record);
  co_return claim;
}

Task<Result<VolumeRecord>> reclaim_volume(MetadataStore& store, std::string name,
                                          AttachmentId attachment_id, std::string buffer_location,
                                          bool may_have_written) {
  return update_volume(store, std::move(name), [=](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_record_current(record));
    if (!has_live_attachment(record, attachment_id)) {
      return make_error(ErrorCode::Fenced, "attachment {} of volume {} has ended",
                        format_id(attachment_id), record.name);
    }
    record.attachment->buffer_location = buffer_location;
    if (!std::exchange(record.attachment->stopped_epoch, std::nullopt)) {
      record.attachment->last_write_unix_us = 0;
    }
    if (may_have_written) {
      record.record_content_change();  // The counters of written bytes restart.
    }
    ++record.generation;
    return {};
  });
}

Task<Result<VolumeRecord>> claim_generation(MetadataStore& store, std::string name,
                                            std::optional<VolumeId> volume_id) {
  return update_volume(store, std::move(name), [=](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_id(record, volume_id.value_or(record.id)));
    FIRN_RETURN_IF_ERROR(check_attachable(record, false));
    record.salvage_generation = ++record.generation;
    record.salvage_rename_count = 0;
    return {};
  });
}

Task<> record_salvage_state(MetadataStore& store, VolumeRecord claimed, bool is_running,
                            bool is_intact) {
  const auto record_state = [&](VolumeRecord& record) -> Result<void> {
    if (record.id == claimed.id &&
        record.salvage_generation == claimed.generation + record.salvage_rename_count) {
      record.salvage_generation = is_running ? record.salvage_generation : 0;
      record.salvage_rename_count = is_running ? record.salvage_rename_count : 0;
      record.salvage_heartbeat_count = is_running ? record.salvage_heartbeat_count + 1 : 0;
      if (is_intact && !record.is_attached()) {
        request_reclaim_of_garbage(record);
      }
    }
    return {};
  };
  // The volume may be renamed at any time.
  for (std::string name = claimed.name;;) {
    const Result<VolumeRecord> updated = co_await update_volume(store, name, record_state);
    if (updated && updated->id == claimed.id) {
      co_return;
    }
    const Result<VolumeRecord> current = co_await get_volume_by_id(store, name, claimed.id);
    if (!current || std::exchange(name, current->name) == current->name) {
      co_return;
    }
  }
}

Task<> run_salvage_heartbeat(Clock& clock, MetadataStore& store, VolumeRecord claimed) {
  constexpr Duration kHeartbeatInterval = 1min;
  while (true) {
    co_await clock.sleep_for(kHeartbeatInterval);
    co_await record_salvage_state(store, claimed, /*is_running=*/true);
  }
}

Task<Result<void>> clear_lease_wait(MetadataStore& store, VolumeRecord owned,
                                    EndedAttachment recovered) {
  const auto clear_flag = [&](VolumeRecord& record) -> Result<void> {
    if (record.id != owned.id || record.generation != owned.generation) {
      return make_error(ErrorCode::Fenced, "volume {} was attached elsewhere during recovery",
                        record.name);
    }
    record.lease_wait_pending = false;
    if (recovered.id != 0 && !has_live_attachment(record, recovered.id)) {
      record.add_ended_attachment(recovered.id, recovered.saved_epoch);
    }
    return {};
  };
  const Result<VolumeRecord> record = co_await update_volume(store, owned.name, clear_flag);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return Result<void>{};
}

Task<Result<void>> abandon_claim(MetadataStore& store, Claim claim) {
  if (claim.replaced_attachment) {
    claim.replaced_attachment->lost = true;
  }
  return update_if_attached(store, claim.record.name, claim.record.attachment->id,
                            [replaced = claim.replaced_attachment,
                             generation = claim.record.generation](VolumeRecord& record) {
                              record_unchanged_generation(record, generation);
                              record_attachment_end(record, /*is_abandoned=*/true);
                              record.attachment = replaced;
                            });
}

Task<Result<void>> end_unbuffered_attachment(MetadataStore& store, std::string name,
                                             AttachmentId attachment_id) {
  return update_if_attached(store, std::move(name), attachment_id, [](VolumeRecord& record) {
    // A resumed writer clears `stopped_epoch` before it serves.
    if (record.attachment->stopped_epoch) {
      record_clean_end(record, !is_stopped_without_writes(record));
    } else {
      record_attachment_end(record);
      record.attachment->lost = true;
      record.lease_wait_pending = true;
    }
  });
}

Task<Result<void>> mark_attachment_stopped(MetadataStore& store, std::string name,
                                           VolumeStatus status) {
  return update_if_attached(
      store, std::move(name), status.attachment_id, [status](VolumeRecord& record) {
        if (record.generation == status.generation) {
          record_saved_state(record, status);
          record.unwritten_generation = has_written(status) ? 0 : status.generation;
        }
      });
}

Task<Result<void>> release_volume(MetadataStore& store, std::string name, VolumeStatus status,
                                  bool is_restorable) {
  return update_if_attached(
      store, std::move(name), status.attachment_id, [status, is_restorable](VolumeRecord& record) {
        record_saved_state(record, status);
        if (!has_written(status) && !record.incoming) {
          record_unchanged_generation(record, status.generation);
        }
        record_clean_end(record, has_written(status));
        for (EndedAttachment& ended : record.ended_attachments) {
          ended.has_current_content &= is_restorable || ended.id != status.attachment_id;
        }
      });
}

Task<Result<bool>> transfer_volume(MetadataStore& store, std::string name, VolumeStatus status,
                                   AttachmentId incoming_id) {
  const auto transfer = [&](VolumeRecord& record) -> Result<void> {
    if (has_live_attachment(record, status.attachment_id) &&
        has_incoming_attachment(record, incoming_id) && !record.has_provisional_incoming()) {
      record_saved_state(record, status);
      record_clean_end(record);
    }
    return {};
  };
  const Result<VolumeRecord> record = co_await update_volume(store, name, transfer);
  if (!record && record.error().code != ErrorCode::NotFound) {
    co_return forward_error(record);
  }
  co_return !record || !has_live_attachment(*record, status.attachment_id);
}

Result<void> check_migratable(const VolumeRecord& record, AttachmentId source_id,
                              const std::string& agent_name) {
  if (!has_live_attachment(record, source_id)) {
    return make_error(ErrorCode::Conflict,
                      "attachment {} of volume {} has ended or never existed (current attachment: "
                      "{}); a guest of an ended attachment cannot migrate, and must be restarted",
                      format_id(source_id), record.name,
                      record.is_attached() ? format_id(record.attachment->id) : "none");
  }
  if (record.attachment->transfer_id != 0) {
    return make_error(ErrorCode::Conflict,
                      "volume {} is attached for an import or export, which cannot migrate",
                      record.name);
  }
  if (record.migration_blocked_id == source_id) {
    return make_error(ErrorCode::Conflict,
                      "the guest of volume {0} is being resumed on agent {1}; repeat the "
                      "migration. If nothing resumes that guest any more, run `firn volume "
                      "unblock-migration {0} --attachment {2}`",
                      record.name, record.attachment->agent_name, format_id(source_id));
  }
  if (record.attachment->agent_name == agent_name) {
    return make_error(
        ErrorCode::Conflict,
        "volume {} is already attached to agent {}; name the destination with --agent", record.name,
        agent_name);
  }
  if (record.incoming && record.incoming->agent_name != agent_name) {
    return make_error(ErrorCode::Conflict,
                      "volume {0} is migrating to agent {1}; if that migration has failed, run "
                      "`firn volume detach {0} --attachment {2}`",
                      record.name, record.incoming->agent_name, format_id(record.incoming->id));
  }
  return {};
}

Task<Result<void>> add_incoming(MetadataStore& store, std::string name, AttachmentId source_id,
                                AttachmentRecord incoming,
                                std::optional<ProjectIdentity> required_project,
                                bool is_provisional) {
  const auto add = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_project(record, required_project));
    FIRN_RETURN_IF_ERROR(check_migratable(record, source_id, incoming.agent_name));
    if (!record.incoming) {
      record.incoming = incoming;
      record.provisional_incoming_id = is_provisional ? incoming.id : 0;
    }
    return {};
  };
  const Result<VolumeRecord> record = co_await update_volume(store, name, add);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!has_incoming_attachment(*record, incoming.id)) {
    co_return make_error(ErrorCode::Unavailable, "an earlier request opened volume {} on agent {}",
                         name, incoming.agent_name);
  }
  co_return Result<void>{};
}

Task<Result<void>> cancel_incoming(MetadataStore& store, std::string name,
                                   AttachmentId incoming_id) {
  const auto cancel = [&](VolumeRecord& record) -> Result<void> {
    if (has_incoming_attachment(record, incoming_id)) {
      record.incoming.reset();
    }
    return {};
  };
  const Result<VolumeRecord> record = co_await update_volume(store, name, cancel);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return Result<void>{};
}

}  // namespace firn
