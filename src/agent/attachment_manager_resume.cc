// Carries attachments over a stop and a restart of the agent.
#include <spdlog/spdlog.h>

#include <set>

#include "agent/attachment_manager.h"
#include "agent/ownership.h"
#include "client/record_confirmation.h"

namespace firn {
namespace {

constexpr Duration kPermanentErrorRetryInterval = 10s;
constexpr Duration kRestorationPollInterval = 2s;

// Afterwards no earlier write of the record can take effect, because its comparison fails.
Task<bool> advance_revision(MetadataStore& store, std::string name) {
  const Result<KeyValue> entry = co_await store.get(get_record_key<VolumeRecord>(name));
  if (!entry || !entry->value) {
    co_return entry.has_value();
  }
  const Result<Revision> revision =
      co_await store.compare_and_swap(entry->key, entry->revision, entry->value);
  co_return revision || revision.error().code == ErrorCode::Conflict;
}

}  // namespace

bool AttachmentManager::is_permanent(const Error& error) {
  return error.code == ErrorCode::DataLoss || error.code == ErrorCode::Corrupt ||
         error.code == ErrorCode::UnsupportedVersion;
}

Task<std::vector<VolumeRecord>> AttachmentManager::begin_resume() {
  Runtime& runtime = environment_.runtime;
  co_await guests_.open_table_at_start();
  auto listing = co_await list_readable_records<VolumeRecord>(environment_.metadata);
  while (!listing) {
    spdlog::warn("cannot list volumes: {}", listing.error().message);
    co_await runtime.sleep_for(kRetryInterval);
    listing = co_await list_readable_records<VolumeRecord>(environment_.metadata);
  }
  auto files = buffers_.list_files();
  while (!files) {
    spdlog::warn("{}", files.error().message);
    co_await runtime.sleep_for(kRetryInterval);
    files = buffers_.list_files();
  }
  std::set<std::string> undecided_names;  // Their records cannot tell who the owner is.
  for (const auto& [name, error] : listing->decoding_errors) {
    undecided_names.insert(name);
  }
  std::set<AttachmentId> owned_ids;
  for (const VolumeRecord& record : listing->records) {
    if ((is_owner(record) || is_destination(record)) && options_.is_in_shard(record.name)) {
      owned_ids.insert(is_owner(record) ? record.attachment->id : record.incoming->id);
      tasks_.spawn(resume_until_settled(record.name));
    } else if (record.is_outdated) {
      undecided_names.insert(record.name);
    }
  }
  for (const BufferDirectory::File& file : *files) {
    if (undecided_names.erase(file.volume_name) != 0) {
      tasks_.spawn(resume_until_settled(file.volume_name));
    }
    if (!owned_ids.contains(file.attachment_id)) {
      tasks_.spawn(buffers_.remove_file_if_ended(file));
      tasks_.spawn(resume_when_restored(file));
    }
  }
  listed_ = true;
  co_return std::move(listing->records);
}

Task<Result<void>> AttachmentManager::stop() {
  stopping_ = true;
  if (!listed_) {
    co_return check_buffers_saved();
  }
  for (auto& [name, slot] : slots_) {
    close_incoming(slot);
  }
  const NamedAttachments attachments = list_attachments();
  for (const auto& [name, attachment] : attachments) {
    attachment->get_order().record_agent_stop();
    attachment->stop_serving();
  }
  Result<void> outcome;
  for (const auto& [name, attachment] : attachments) {
    const Result<void> drained = co_await attachment->get_volume().drain();
    if (!drained) {
      outcome = drained;
    }
  }
  // A buffer that is still to be resumed may hold writes that are not saved.
  const auto is_resuming = [](const auto& entry) { return entry.second.resume_error.has_value(); };
  while (std::ranges::any_of(slots_, is_resuming)) {
    co_await environment_.runtime.sleep_for(kRetryInterval);
  }
  co_return outcome;
}

Result<void> AttachmentManager::check_buffers_saved() const {
  const auto files = buffers_.list_files();
  FIRN_RETURN_IF_ERROR(files);
  for (const BufferDirectory::File& file : *files) {
    if (buffers_.may_hold_undurable_writes(file)) {
      return make_error(ErrorCode::Unavailable,
                        "write buffer {} may hold unsaved writes; start the agent again, with "
                        "etcd reachable, before rebooting this host",
                        buffers_.get_path(file));
    }
  }
  return {};
}

Task<Result<void>> AttachmentManager::mark_stopped_attachments() {
  const auto attachments = list_attachments();
  const auto mark_stopped = [&](size_t index) -> Task<Result<void>> {
    const auto& [name, attachment] = attachments[index];
    const Result<void> drained = co_await attachment->get_volume().drain();
    FIRN_CO_RETURN_IF_ERROR(drained);
    // After a reboot, a stopped attachment would become restorable or pass the volume on.
    const bool is_restorable = co_await attachment->get_order().prepare_reboot();
    if (!is_restorable) {
      co_return Result<void>{};
    }
    co_return co_await mark_attachment_stopped(environment_.metadata, name,
                                               attachment->get_volume().get_status());
  };
  co_return co_await run_in_parallel(attachments.size(), attachments.size(), mark_stopped);
}

AttachmentManager::NamedAttachments AttachmentManager::list_attachments() const {
  NamedAttachments attachments;
  for (const auto& [name, slot] : slots_) {
    if (slot.attachment) {
      attachments.emplace_back(name, slot.attachment);
    }
  }
  return attachments;
}

void AttachmentManager::reconcile_later(const std::string& name, const Slot& slot) {
  if (!slot.resume_error) {
    tasks_.spawn(resume_until_settled(name));
  }
}

Task<> AttachmentManager::settle_failed_claim(std::string name) {
  const SlotReference slot(*this, name);
  for (bool is_settled = false; !stopping_;) {
    if (!is_settled) {
      is_settled = co_await advance_revision(environment_.metadata, name);
    }
    // A resume in progress may have read the record before the claim took effect.
    if (is_settled && !slot->resume_error && !stopping_) {
      reconcile_later(name, *slot);
      co_return;
    }
    co_await environment_.runtime.sleep_for(kRetryInterval);
  }
}

Task<> AttachmentManager::resume_when_restored(BufferDirectory::File file) {
  while (true) {
    co_await environment_.runtime.sleep_for(kRestorationPollInterval);
    const Result<VolumeRecord> record =
        co_await get_volume(environment_.metadata, file.volume_name);
    if (stopping_ || !buffers_.has_file(file) ||
        (record && record->find_saved_epoch(file.attachment_id))) {
      co_return;
    }
    if (record && has_live_attachment(*record, file.attachment_id)) {
      const SlotReference slot(*this, file.volume_name);
      if (!slot->attachment && buffers_.is_own_location(record->attachment->buffer_location)) {
        reconcile_later(file.volume_name, *slot);
      }
      co_return;
    }
  }
}

Task<> AttachmentManager::resume_until_settled(std::string name) {
  const SlotReference slot(*this, name);
  slot->resume_error = Error{ErrorCode::Unavailable, "recovery is in progress"};
  while (true) {
    Semaphore::Permit permit = co_await slot->mutex.acquire();
    const Result<VolumeRecord> record = co_await reconcile_slot(name, *slot);
    if (record || record.error().code == ErrorCode::NotFound) {
      break;
    }
    permit = {};
    spdlog::error("volume {}: cannot resume: {}", name, record.error().message);
    slot->resume_error = record.error();
    const Duration delay =
        is_permanent(record.error()) ? kPermanentErrorRetryInterval : kRetryInterval;
    co_await environment_.runtime.sleep_for(delay);
  }
  if (const std::shared_ptr<Attachment> attachment = slot->attachment; attachment && stopping_) {
    co_await attachment->get_volume().drain();
  }
  slot->resume_error.reset();
}

Task<Result<VolumeRecord>> AttachmentManager::get_recoverable_volume(std::string name) {
  return get_volume_for_recovery(environment_.runtime, environment_.metadata, rpc_,
                                 std::move(name));
}

Task<Result<VolumeRecord>> AttachmentManager::reconcile_slot(std::string name, Slot& slot) {
  const TimePoint read_time = environment_.runtime.get_time();
  Result<VolumeRecord> record = co_await get_recoverable_volume(name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (slot.attachment && !has_live_attachment(*record, slot.attachment->get_record().id)) {
    remove_attachment(name, slot,
                      {ErrorCode::Fenced, fmt::format("volume {} was attached elsewhere", name)});
  }
  const Result<void> reconciled = co_await reconcile_incoming(*record, read_time, slot);
  FIRN_CO_RETURN_IF_ERROR(reconciled);
  if (slot.attachment || !is_owner(*record)) {
    co_return record;
  }
  const Result<void> resumed = co_await resume(std::move(*record), slot);
  FIRN_CO_RETURN_IF_ERROR(resumed);
  co_return co_await get_volume(environment_.metadata, name);
}

// Succeeds if the attachment serves again, has ended for good, or has its buffer elsewhere.
Task<Result<void>> AttachmentManager::resume(VolumeRecord record, Slot& slot) {
  const AttachmentId attachment_id = record.attachment->id;
  const std::string path = buffers_.get_path({record.name, attachment_id});
  // Recovery checks the size. A record that is too small must not end the attachment.
  auto buffer = WriteBuffer::open(environment_.runtime, path, record.id, attachment_id,
                                  kVolumeBytesMax, slot.buffer_mapping);
  if (has_error_code(buffer, ErrorCode::NotFound) &&
      !buffers_.is_own_location(record.attachment->buffer_location)) {
    spdlog::error(
        "volume {}: attachment {} has its write buffer at {}, not at {}; start the agent "
        "there, or give up its undurable writes with `firn volume attach --force`",
        record.name, format_id(attachment_id), record.attachment->buffer_location,
        buffers_.get_location());
    co_return Result<void>{};
  }
  Result<void> result;
  if (has_error_code(buffer, ErrorCode::NotFound) || has_error_code(buffer, ErrorCode::Corrupt)) {
    spdlog::warn("volume {}: attachment {} cannot resume: {}", record.name,
                 format_id(attachment_id), buffer.error().message);
    result = co_await end_unbuffered_attachment(environment_.metadata, record.name, attachment_id);
    FIRN_CO_RETURN_IF_ERROR(result);
  } else {
    FIRN_CO_RETURN_IF_ERROR(buffer);
    Result<VolumeRecord> claimed =
        co_await reclaim_volume(environment_.metadata, record.name, attachment_id,
                                buffers_.get_location(), (*buffer)->may_have_written());
    if (claimed) {
      co_return co_await start_attachment(std::move(*claimed), std::move(*buffer), slot);
    }
    if (claimed.error().code != ErrorCode::Fenced) {
      co_return forward_error(claimed);
    }
  }
  const BufferDirectory::File file{record.name, attachment_id};
  tasks_.spawn(buffers_.remove_file_if_ended(file));
  co_return Result<void>{};
}

}  // namespace firn
