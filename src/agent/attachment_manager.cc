#include "agent/attachment_manager.h"

#include <spdlog/spdlog.h>

#include "agent/clean_detach.h"
#include "agent/client_connections.h"
#include "agent/ownership.h"
#include "agent/takeover.h"
#include "metadata/mirror_records.h"
#include "metadata/volume_identity.h"
#include "rpc/transient_error.h"

namespace firn {
namespace {

constexpr Duration kFinalCheckpointTimeout = 10s;
// How long an attach waits for the agent to start. Covers the check of its name after a reboot.
constexpr Duration kStartTimeout = 5s;
constexpr Duration kStartPollInterval = 20ms;
// How long a detach waits until other attachments have saved its clients' flushes.
constexpr Duration kOtherVolumeTimeout = 2s;
// The same for a forced detach, for which request_clean_detach() may wait only 1 s.
constexpr Duration kForcedOtherVolumeTimeout = 500ms;

// A repeated attach must have the options of the first.
Result<void> check_same_options(const AttachmentRecord& current,
                                const AttachVolumeRequest& request) {
  if (current.transfer_id != request.transfer_id) {
    return make_error(ErrorCode::Conflict,
                      "volume {} is already attached{}; `firn volume detach` ends that attachment",
                      request.name, current.transfer_id != 0 ? " for an import or export" : "");
  }
  if (current.max_connections != request.max_connections ||
      current.export_alias != request.export_alias || current.protocol != request.protocol) {
    return make_error(ErrorCode::Conflict,
                      "volume {} is already attached with protocol={}, max_connections={} and "
                      "export_alias='{}'; detach it to change that",
                      request.name, get_protocol_name(current.protocol), current.max_connections,
                      current.export_alias);
  }
  return {};
}

}  // namespace

bool AttachmentManager::is_owner(const VolumeRecord& record) const {
  return record.is_attached() && record.attachment->agent_name == options_.name;
}

bool AttachmentManager::is_destination(const VolumeRecord& record) const {
  return record.is_attached() && record.incoming && record.incoming->agent_name == options_.name;
}

Task<> AttachmentManager::wait_until_listed() const {
  const TimePoint deadline = environment_.runtime.get_time() + kStartTimeout;
  while (!listed_ && environment_.runtime.get_time() < deadline) {
    co_await environment_.runtime.sleep_for(kStartPollInterval);
  }
}

Result<void> AttachmentManager::check_running() const {
  if (!listed_ || stopping_) {
    return make_error(ErrorCode::Unavailable, "agent {} is {}", options_.name,
                      stopping_ ? "stopping" : "starting");
  }
  return {};
}

AttachmentRecord AttachmentManager::make_attachment_record(uint32_t max_connections) const {
  return {.id = std::max<uint64_t>(environment_.runtime.generate_random(), 1),
          .agent_name = options_.name,
          .max_connections = max_connections,
          .buffer_location = buffers_.get_location()};
}

Result<std::unique_ptr<WriteBuffer>> AttachmentManager::create_buffer(const VolumeRecord& record,
                                                                      AttachmentId attachment_id) {
  const BufferDirectory::File file{record.name, attachment_id};
  auto buffer = WriteBuffer::create(environment_.runtime, buffers_.get_path(file), record.id,
                                    attachment_id, environment_.options);
  if (!buffer) {
    buffers_.remove_file(file);
  }
  return buffer;
}

std::unique_ptr<Endpoint> AttachmentManager::make_endpoint(const VolumeRecord& record,
                                                           const AttachmentRecord& attachment) {
  auto endpoint =
      std::make_unique<Endpoint>(environment_.runtime, environment_.scheduler, record, attachment,
                                 options_, guests_.open_order(record, attachment));
  endpoint->apply_settings(record);
  return endpoint;
}

Task<Result<AttachVolumeRequest::Reply>> AttachmentManager::attach(AttachVolumeRequest request) {
  FIRN_CO_RETURN_IF_ERROR(validate_max_connections(request.max_connections));
  if (!request.export_alias.empty()) {
    FIRN_CO_RETURN_IF_ERROR(validate_name("export", request.export_alias));
  }
  FIRN_CO_RETURN_IF_ERROR(validate_guest_id(request.guest_id));
  co_await wait_until_listed();
  const bool replaces_own = request.force && request.replaces_own_attachment;
  if (replaces_own) {
    const Result<void> detached = co_await detach_replaced_attachment(request);
    FIRN_CO_RETURN_IF_ERROR(detached);
  }
  const SlotReference slot(*this, request.name);
  const Semaphore::Permit permit = co_await slot->mutex.acquire();
  FIRN_CO_RETURN_IF_ERROR(check_running());
  Result<VolumeRecord> record = co_await reconcile_slot(request.name, *slot);
  if (request.force && !record && is_permanent(record.error())) {
    record = co_await get_volume(environment_.metadata, request.name);
  }
  if (request.volume_id) {
    FIRN_CO_RETURN_IF_ERROR(record);
    FIRN_CO_RETURN_IF_ERROR(check_volume_id(*record, *request.volume_id));
    FIRN_CO_RETURN_IF_ERROR(check_volume_project(*record, request.required_project));
  }
  if (!slot->attachment ||
      (replaces_own && slot->attachment->get_record().id == request.replaced_attachment_id)) {
    FIRN_CO_RETURN_IF_ERROR(record);
    const Result<void> started = co_await claim_and_start(request, std::move(*record), *slot);
    FIRN_CO_RETURN_IF_ERROR(started);
  } else if (record && request.transfer_id == 0) {
    FIRN_CO_RETURN_IF_ERROR(check_not_standby(*record));
  }
  if (!slot->attachment || !slot->attachment->is_serving()) {
    co_return make_error(ErrorCode::Unavailable,
                         "volume {} has stopped serving on agent {}: a detach or salvage is in "
                         "progress, or it was fenced",
                         request.name, options_.name);
  }
  FIRN_CO_RETURN_IF_ERROR(check_same_options(slot->attachment->get_record(), request));
  const std::shared_ptr<Attachment> attachment = slot->attachment;
  const Result<void> declared = co_await attachment->declare_guest(request.guest_id);
  FIRN_CO_RETURN_IF_ERROR(declared);
  co_return attachment->get_attach_reply();
}

Task<Result<void>> AttachmentManager::detach(DetachVolumeRequest request) {
  Runtime& runtime = environment_.runtime;
  const SlotReference slot(*this, request.name);
  Semaphore::Permit permit = co_await slot->mutex.acquire();
  if (!slot->attachment && listed_) {
    Result<VolumeRecord> record = co_await reconcile_slot(request.name, *slot);
    FIRN_CO_RETURN_IF_ERROR(record);
    if (slot->incoming && request.attachment_id == slot->incoming->record.id) {
      const Result<void> disconnected = co_await wait_for_clients(*slot, request);
      FIRN_CO_RETURN_IF_ERROR(disconnected);
      const Result<void> cancelled =
          co_await cancel_incoming(environment_.metadata, request.name, *request.attachment_id);
      FIRN_CO_RETURN_IF_ERROR(cancelled);
      // It may have become the owner first.
      record = co_await reconcile_slot(request.name, *slot);
      FIRN_CO_RETURN_IF_ERROR(record);
      if (!slot->attachment) {
        co_return Result<void>{};
      }
    }
  }
  const auto found = find_attachment(request.name, request.attachment_id);
  FIRN_CO_RETURN_IF_ERROR(found);
  Attachment& attachment = **found;
  const Result<void> disconnected = co_await wait_for_clients(*slot, request);
  FIRN_CO_RETURN_IF_ERROR(disconnected);
  const Result<void> prepared = co_await prepare_transfer(*slot, attachment, request);
  FIRN_CO_RETURN_IF_ERROR(prepared);

  attachment.stop_serving();
  Volume& volume = attachment.get_volume();
  // The disks may never answer, and other requests for the volume must not wait for them.
  permit = {};
  const Result<void> drained = co_await volume.drain();
  FIRN_CO_RETURN_IF_ERROR(drained);
  // A restored guest has a new process and a new attachment, whose writes wait for nothing.
  GuestOrder& order = attachment.get_order();
  bool is_restorable = !order.has_running_guest();
  if (is_restorable) {
    const Duration timeout = request.force ? kForcedOtherVolumeTimeout : kOtherVolumeTimeout;
    const FlushState state = co_await order.save_other_volumes(timeout);
    is_restorable = state == FlushState::Saved;
  }
  permit = co_await slot->mutex.acquire();
  if (slot->attachment != *found) {
    co_return Result<void>{};
  }
  co_await volume.write_final_checkpoint(kFinalCheckpointTimeout);
  while (true) {
    const Result<void> released = co_await release_volume(environment_.metadata, request.name,
                                                          volume.get_status(), is_restorable);
    if (released) {
      break;
    }
    spdlog::warn("volume {}: cannot record the detach: {}", request.name, released.error().message);
    co_await runtime.sleep_for(kRetryInterval);
  }
  spdlog::info("volume {}: detached", request.name);
  buffers_.remove_file({request.name, attachment.get_record().id});
  remove_attachment(request.name, *slot,
                    {ErrorCode::Closed, fmt::format("volume {} was detached", request.name)});
  co_return Result<void>{};
}

Result<PauseVolumeRequest::Reply> AttachmentManager::pause_volume(
    const PauseVolumeRequest& request) const {
  const auto attachment = find_attachment(request.name, request.attachment_id);
  if (has_error_code(attachment, ErrorCode::Unavailable)) {
    const auto entry = slots_.find(request.name);
    if (entry == slots_.end()) {
      return PauseVolumeRequest::Reply{};
    }
    const Slot& slot = entry->second;
    if (!slot.resume_error || !is_permanent(*slot.resume_error)) {
      // A new attachment that is still recovering has acknowledged nothing.
      return PauseVolumeRequest::Reply{.is_saved = listed_ && !slot.resume_error && !slot.incoming};
    }
  }
  FIRN_RETURN_IF_ERROR(attachment);
  return (*attachment)->get_volume().pause_temporarily();
}

Task<Result<void>> AttachmentManager::wait_for_clients(const Slot& slot,
                                                       DetachVolumeRequest request) const {
  const std::function<uint32_t()> count_connections = [&]() -> uint32_t {
    if (slot.incoming) {
      return slot.incoming->endpoint->count_clients();
    }
    return slot.attachment ? slot.attachment->count_clients() : 0;
  };
  if (request.force) {
    co_return Result<void>{};
  }
  const std::string export_description = "volume " + request.name;
  co_return co_await wait_for_disconnect(environment_.runtime, export_description,
                                         count_connections);
}

Task<Result<void>> AttachmentManager::prepare_transfer(const Slot& slot, Attachment& attachment,
                                                       DetachVolumeRequest request) const {
  GuestOrder& order = attachment.get_order();
  const FlushState initial_state = co_await order.save_other_volumes(0s);
  if (initial_state == FlushState::Saved ||
      (request.force && initial_state == FlushState::Unsaved)) {
    co_return Result<void>{};
  }
  const Result<VolumeRecord> record = co_await get_volume(environment_.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (record->incoming && has_live_attachment(*record, attachment.get_record().id)) {
    const FlushState state = co_await order.save_other_volumes(kForcedOtherVolumeTimeout);
    if (state == FlushState::Unsaved && !request.force) {
      co_return order.make_order_error(state, "migrate");
    }
    if (state == FlushState::Lost) {
      spdlog::error(
          "volume {}: cancelling incoming attachment {}, because its guest has lost a flush of "
          "another volume and must be restarted",
          request.name, format_id(record->incoming->id));
      const Result<void> cancelled =
          co_await cancel_incoming(environment_.metadata, request.name, record->incoming->id);
      FIRN_CO_RETURN_IF_ERROR(cancelled);
    }
  }
  // A client may have connected meanwhile.
  co_return co_await wait_for_clients(slot, request);
}

Result<std::shared_ptr<Attachment>> AttachmentManager::find_attachment(
    const std::string& name, std::optional<AttachmentId> attachment_id) const {
  const auto entry = slots_.find(name);
  if (entry != slots_.end() && entry->second.attachment) {
    const AttachmentId current_id = entry->second.attachment->get_record().id;
    if (attachment_id && *attachment_id != current_id) {
      return make_error(ErrorCode::Conflict, "volume {} has attachment {}, not {}", name,
                        format_id(current_id), format_id(*attachment_id));
    }
    return entry->second.attachment;
  }
  if (entry != slots_.end() && entry->second.resume_error) {
    return make_error(ErrorCode::Unavailable, "agent {} is resuming volume {}: {}", options_.name,
                      name, entry->second.resume_error->message);
  }
  if (!listed_ || (entry != slots_.end() && (entry->second.starting || entry->second.incoming))) {
    return make_error(ErrorCode::Unavailable, "agent {} is recovering volume {}", options_.name,
                      name);
  }
  return make_error(ErrorCode::NotFound, "volume {} is not attached to agent {}", name,
                    options_.name);
}

Task<Result<void>> AttachmentManager::start_attachment(VolumeRecord record,
                                                       std::unique_ptr<WriteBuffer> buffer,
                                                       Slot& slot) {
  slot.buffer_mapping = buffer->get_mapping();
  const auto attachment = std::make_shared<Attachment>(environment_, record, std::move(buffer));
  if (slot.renewal.attachment_id == record.attachment->id) {
    // A later resume must not use the state again, because it is outdated by then.
    attachment->get_volume().get_sweep_state() = std::exchange(slot.renewal.sweep_state, {});
  }
  slot.starting = true;
  RecoveryHints hints;
  if (slot.incoming) {
    slot.incoming->preparation.cancel();
    hints = slot.incoming->hints;
  }
  const Result<void> recovered = co_await attachment->recover(std::move(hints));
  slot.starting = false;
  FIRN_CO_RETURN_IF_ERROR(recovered);
  std::unique_ptr<Endpoint> endpoint;
  if (slot.incoming && slot.incoming->record.id == record.attachment->id) {
    endpoint = std::move(slot.incoming->endpoint);
  } else if (slot.renewal.endpoint && slot.renewal.attachment_id == record.attachment->id) {
    endpoint = std::move(slot.renewal.endpoint);
  } else {
    endpoint = make_endpoint(record, *record.attachment);
    FIRN_CO_RETURN_IF_ERROR(endpoint->listen());
  }
  close_incoming(slot);
  attachment->serve(std::move(endpoint));
  if (stopping_) {
    attachment->get_order().record_agent_stop();
    attachment->stop_serving();
  }
  slot.attachment = attachment;
  tasks_.spawn(remove_after_failure(record.name, attachment));
  tasks_.spawn(renew_when_due(record.name, attachment));
  co_return Result<void>{};
}

Task<Result<void>> AttachmentManager::claim_and_start(AttachVolumeRequest request,
                                                      VolumeRecord record, Slot& slot) {
  Runtime& runtime = environment_.runtime;
  if (request.requires_import && !record.is_importing()) {
    co_return make_error(ErrorCode::Conflict, "volume {} has no import with transfer_id={}",
                         record.name, format_id(request.transfer_id));
  }
  if (request.replaced_attachment_id) {
    request.force &= has_live_attachment(record, *request.replaced_attachment_id);
  }
  const Duration takeover_after = request.takeover_after_ms
                                      ? std::chrono::milliseconds(*request.takeover_after_ms)
                                      : options_.takeover_after;
  // The claim fails if `record` has another attachment by then, so only one takeover succeeds.
  if (!request.force && takeover_after > 0s && request.transfer_id == 0 && record.is_attached() &&
      !is_owner(record)) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await check_takeover(environment_.metadata, rpc_, record, takeover_after));
    request.force = true;
  }
  FIRN_CO_RETURN_IF_ERROR(check_attachable(record, request.force, request.transfer_id));
  // The buffer comes first, so that an attachment in the metadata store always has one.
  AttachmentRecord attachment = make_attachment_record(request.max_connections);
  attachment.export_alias = request.export_alias;
  attachment.protocol = request.protocol;
  attachment.guest_id = request.guest_id;
  attachment.transfer_id = request.transfer_id;
  auto buffer = create_buffer(record, attachment.id);
  FIRN_CO_RETURN_IF_ERROR(buffer);
  if (record.is_attached() && !is_owner(record)) {
    const Result<void> requested = co_await request_clean_detach(runtime, environment_.metadata,
                                                                 rpc_, environment_.disks, record);
    if (!requested) {
      buffers_.remove_file({record.name, attachment.id});
      co_return requested;
    }
  }
  const Result<Claim> claim =
      co_await claim_volume(environment_.metadata, record, attachment, request.force);
  Result<void> result;
  if (claim) {
    remove_attachment(
        record.name, slot,
        {ErrorCode::Fenced, fmt::format("volume {} was attached again", record.name)});
    if (slot.incoming) {
      slot.incoming->endpoint->get_order()->apply_incoming_record(claim->record, /*read_time=*/{});
      buffers_.remove_file({record.name, slot.incoming->record.id});
      close_incoming(slot);
    }
    if (const std::optional<AttachmentRecord>& replaced = claim->replaced_attachment;
        replaced &&
        (replaced->agent_name == options_.name || buffers_.has_file({record.name, replaced->id}))) {
      buffers_.remove_file({record.name, replaced->id});
    }
    result = co_await start_attachment(claim->record, std::move(*buffer), slot);
    if (result) {
      co_return result;
    }
    co_await abandon_claim(environment_.metadata, *claim);
  } else {
    result = forward_error(claim);
    if (is_transient(claim.error())) {
      tasks_.spawn(settle_failed_claim(record.name));
    }
  }
  // If the metadata store still names this attachment, it is marked lost for lack of a buffer.
  buffers_.remove_file({record.name, attachment.id});
  reconcile_later(record.name, slot);
  co_return result;
}

// Precedes the lock of the slot, which the detach needs.
Task<Result<void>> AttachmentManager::detach_replaced_attachment(AttachVolumeRequest request) {
  FIRN_CO_RETURN_IF_ERROR(check_running());
  const Result<VolumeRecord> record = co_await get_volume(environment_.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(check_volume_id(*record, request.volume_id.value_or(record->id)));
  FIRN_CO_RETURN_IF_ERROR(check_volume_project(*record, request.required_project));
  if (!is_owner(*record) || record->attachment->id != request.replaced_attachment_id) {
    co_return Result<void>{};
  }
  FIRN_CO_RETURN_IF_ERROR(check_attachable(*record, request.force, request.transfer_id));
  co_return co_await request_clean_detach(environment_.runtime, environment_.metadata, rpc_,
                                          environment_.disks, *record);
}

Task<> AttachmentManager::remove_after_failure(std::string name,
                                               std::shared_ptr<Attachment> attachment) {
  co_await attachment->get_volume().wait_for_failure();
  const SlotReference slot(*this, name);
  if (slot->attachment == attachment) {
    const Error failure = attachment->get_volume().check_health().error();
    spdlog::error("{}", failure.message);
    remove_attachment(name, *slot, failure);
    // A rebuild of the metadata fences the writer without ending its attachment.
    const AttachmentId attachment_id = std::exchange(attachment, nullptr)->get_record().id;
    const Result<VolumeRecord> record = co_await get_unchecked_volume(environment_.metadata, name);
    const bool is_still_owner = record && has_live_attachment(*record, attachment_id) &&
                                buffers_.is_own_location(record->attachment->buffer_location);
    if (!stopping_ && (is_still_owner || (record && record->is_outdated))) {
      reconcile_later(name, *slot);
    } else {
      // The rebuild writes the record after the fence.
      tasks_.spawn(resume_when_restored({name, attachment_id}));
    }
  }
}

void AttachmentManager::remove_attachment(const std::string& name, Slot& slot, Error reason) {
  if (const std::shared_ptr<Attachment> attachment = std::exchange(slot.attachment, nullptr)) {
    attachment->stop_serving();
    attachment->get_volume().fail(std::move(reason));
    tasks_.spawn(buffers_.remove_file_if_ended({name, attachment->get_record().id}));
  }
}

}  // namespace firn
