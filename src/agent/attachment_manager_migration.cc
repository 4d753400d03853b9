// The two sides of a live migration. docs/internals/migration.md describes the protocol.
#include <spdlog/spdlog.h>

#include "agent/attachment_manager.h"
#include "agent/client_connections.h"
#include "agent/ownership.h"
#include "client/record_confirmation.h"
#include "metadata/volume_identity.h"
#include "volume/recovery/map_preloader.h"

namespace firn {
namespace {

// How soon an incoming attachment without a waiting write notices that its source has ended.
constexpr Duration kIncomingPollInterval = 200ms;
constexpr Duration kHandOverRetryInterval = 20ms;
constexpr Duration kHandOverTimeout = 5s;
// After this time the source serves again, in case the migration was cancelled.
constexpr Duration kDrainTimeout = 1s;
// Without the checkpoint, the destination replays the log.
constexpr Duration kCheckpointTimeout = 2s;
constexpr Duration kRetiredPollInterval = 50ms;
constexpr Duration kPreloadInterval = 2s;
constexpr Duration kProbeInterval = 1s;
// The destination repeats its request.
constexpr Duration kOtherVolumeTimeout = 2s;
constexpr Duration kGuardTimeout = 1s;
constexpr uint8_t kGuardApproval = 'y';

// Keeps `endpoint` open until its clients have disconnected.
Task<> retire_endpoint(Clock& clock, std::shared_ptr<Attachment> attachment,
                       std::unique_ptr<Endpoint> owned_endpoint) {
  // A local variable is destroyed before the parameter whose volume its requests use.
  const std::unique_ptr<Endpoint> endpoint = std::move(owned_endpoint);
  endpoint->serve_flushes();
  do {
    co_await clock.sleep_for(kRetiredPollInterval);
    if (attachment && !attachment->get_volume().has_requests()) {
      attachment.reset();
    }
  } while (endpoint->get_connection_count() > 0);
}

// Whether `attachment` has replaced the source of `request` in a migration, and either was opened
// by that request or still has the content that the source's guest last saw. After a write, that
// guest is outdated and must not migrate again.
bool is_repetition(const OpenIncomingRequest& request, const VolumeRecord& record,
                   const Attachment& attachment) {
  if (!has_live_attachment(record, attachment.get_record().id) || !attachment.is_serving() ||
      record.attachment->source_id != request.source_id) {
    return false;
  }
  if (request.request_id != 0 && request.request_id == record.attachment->request_id) {
    return true;
  }
  const auto source =
      std::ranges::find(record.ended_attachments, request.source_id, &EndedAttachment::id);
  const VolumeStatus status = attachment.get_status();
  return !record.incoming && source != record.ended_attachments.end() &&
         source->has_current_content && !record.lease_wait_pending && status.written_bytes == 0 &&
         status.zeroed_bytes == 0;
}

Task<Result<void>> check_migration_pending(MetadataStore& metadata, HandOverRequest request) {
  const Result<VolumeRecord> record = co_await get_volume(metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!has_incoming_attachment(*record, request.incoming_id)) {
    co_return make_error(ErrorCode::Conflict, "volume {} has no incoming attachment {}",
                         request.name, format_id(request.incoming_id));
  }
  if (record->has_provisional_incoming()) {
    co_return make_error(ErrorCode::Conflict, "incoming attachment {} of volume {} is provisional",
                         format_id(request.incoming_id), request.name);
  }
  co_return Result<void>{};
}

// If `socket_directory` has the marker of a handover guard for `source_id`, fails unless that guard
// replies that the source's guest is stopped for its migration.
Task<Result<void>> query_handover_guard(Runtime& runtime, std::string socket_directory,
                                        AttachmentId source_id) {
  const std::string socket_path =
      fmt::format("{}/{}.guard", socket_directory, format_id(source_id));
  const std::string marker_path = socket_path + "ed";
  if (has_error_code(runtime.open_shared_memory(marker_path, 0), ErrorCode::NotFound)) {
    co_return Result<void>{};
  }
  const auto stream = co_await runtime.connect(socket_path);
  if (!stream) {
    co_return make_error(ErrorCode::Unavailable,
                         "{}; start firn-libvirt-resume, or remove {} if libvirt does not run the "
                         "guest",
                         stream.error().message, marker_path);
  }
  Buffer reply = Buffer::allocate(1);
  const Result<size_t> received = co_await (*stream)->receive(reply);
  FIRN_CO_RETURN_IF_ERROR(received);
  if (reply.get_span()[0] != kGuardApproval) {
    co_return make_error(ErrorCode::Conflict, "its guest is not stopped for a migration");
  }
  co_return Result<void>{};
}

}  // namespace

Task<Result<AttachVolumeRequest::Reply>> AttachmentManager::open_incoming(
    OpenIncomingRequest request) {
  FIRN_CO_RETURN_IF_ERROR(validate_max_connections(request.max_connections));
  FIRN_CO_RETURN_IF_ERROR(validate_guest_id(request.guest_id));
  co_await wait_until_listed();
  const SlotReference slot(*this, request.name);
  const Semaphore::Permit permit = co_await slot->mutex.acquire();
  FIRN_CO_RETURN_IF_ERROR(check_running());
  Result<VolumeRecord> record = co_await reconcile_slot(request.name, *slot);
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(check_volume_project(*record, request.required_project));
  if (slot->attachment && is_repetition(request, *record, *slot->attachment) &&
      record->attachment->max_connections == request.max_connections) {
    FIRN_CO_RETURN_IF_ERROR(check_same_guest(*record->attachment, request.name, request.guest_id));
    co_return slot->attachment->get_attach_reply();
  }
  FIRN_CO_RETURN_IF_ERROR(check_migratable(*record, request.source_id, options_.name));
  // After a rollback of the metadata store, only the disks know that the source has a successor.
  const Result<VolumeRecord> confirmed = co_await get_confirmed_volume(
      environment_.runtime, environment_.metadata, rpc_, request.name);
  FIRN_CO_RETURN_IF_ERROR(confirmed);
  if (!record->incoming) {
    AttachmentRecord incoming = make_attachment_record(request.max_connections);
    const AttachmentRecord source = record->attachment.value_or(AttachmentRecord());
    incoming.export_alias = source.export_alias;
    incoming.protocol = source.protocol;
    incoming.guest_id = request.guest_id.empty() ? source.guest_id : request.guest_id;
    incoming.source_id = request.source_id;
    incoming.request_id = request.request_id;
    if (const auto buffer = create_buffer(*record, incoming.id)) {
      (*buffer)->set_content_origin(request.source_id);
    } else {
      co_return forward_error(buffer);
    }
    const Result<void> added =
        co_await add_incoming(environment_.metadata, request.name, request.source_id, incoming,
                              request.required_project, request.is_provisional);
    if (!added) {
      // If the metadata store names this attachment, it is cancelled for lack of a buffer.
      buffers_.remove_file({request.name, incoming.id});
      reconcile_later(request.name, *slot);
      co_return forward_error(added);
    }
    record = co_await reconcile_slot(request.name, *slot);
    if (!record) {
      reconcile_later(request.name, *slot);
      co_return forward_error(record);
    }
    FIRN_CO_RETURN_IF_ERROR(check_migratable(*record, request.source_id, options_.name));
  }
  if (!slot->incoming || slot->incoming->record.max_connections != request.max_connections ||
      record->has_provisional_incoming() != request.is_provisional) {
    co_return make_error(ErrorCode::Conflict,
                         "volume {} has an incoming attachment with other options, or it was "
                         "cancelled; see `firn volume status`",
                         request.name);
  }
  FIRN_CO_RETURN_IF_ERROR(check_same_guest(slot->incoming->record, request.name, request.guest_id));
  const Endpoint& endpoint = *slot->incoming->endpoint;
  co_return AttachVolumeRequest::Reply{.socket_path = endpoint.get_socket_path(),
                                       .export_name = endpoint.get_export_name(),
                                       .attachment_id = slot->incoming->record.id,
                                       .generation = record->generation,
                                       .protocol = slot->incoming->record.protocol,
                                       .guest_id = slot->incoming->record.guest_id};
}

Task<Result<void>> AttachmentManager::reconcile_incoming(VolumeRecord record, TimePoint read_time,
                                                         Slot& slot) {
  if (slot.incoming) {
    slot.incoming->endpoint->get_order()->apply_incoming_record(record, read_time);
  }
  if (slot.incoming && !has_incoming_attachment(record, slot.incoming->record.id) &&
      !has_live_attachment(record, slot.incoming->record.id)) {
    spdlog::info("volume {}: incoming attachment {} has ended", record.name,
                 format_id(slot.incoming->record.id));
    tasks_.spawn(buffers_.remove_file_if_ended({record.name, slot.incoming->record.id}));
    close_incoming(slot);
  }
  if (slot.incoming) {
    slot.incoming->volume = record;
    slot.incoming->endpoint->apply_settings(record);
  }
  if (slot.incoming || stopping_ || !is_destination(record)) {
    co_return Result<void>{};
  }
  if (!buffers_.has_file({record.name, record.incoming->id})) {
    if (!buffers_.is_own_location(record.incoming->buffer_location)) {
      co_return Result<void>{};
    }
    co_return co_await cancel_incoming(environment_.metadata, record.name, record.incoming->id);
  }
  const auto incoming = std::make_shared<Incoming>();
  incoming->record = *record.incoming;
  incoming->volume = record;
  incoming->hints.preloaded_map = std::make_shared<ChunkCache>(*environment_.options.memory_budget);
  incoming->source = std::make_shared<OwnerClient>(environment_.metadata, rpc_, record);
  incoming->endpoint = make_endpoint(record, incoming->record);
  incoming->endpoint->serve_incoming(incoming->source, incoming->changed);
  FIRN_CO_RETURN_IF_ERROR(incoming->endpoint->listen());
  spdlog::info("volume {}: incoming attachment {} continues attachment {}", record.name,
               format_id(incoming->record.id), format_id(record.attachment->id));
  slot.incoming = incoming;
  incoming->preparation.spawn(preload_periodically(*incoming));
  incoming->preparation.spawn(probe_periodically(*incoming));
  tasks_.spawn(follow_source(record.name, incoming));
  co_return Result<void>{};
}

void AttachmentManager::close_incoming(Slot& slot) {
  if (const std::shared_ptr<Incoming> incoming = std::exchange(slot.incoming, nullptr)) {
    incoming->preparation.cancel();
    incoming->hints = {};
    incoming->endpoint.reset();
    incoming->changed.notify_all();
  }
}

// A failure only leaves more for the recovery to read.
Task<> AttachmentManager::preload_periodically(Incoming& incoming) {
  const GetCheckpointRootRequest request{incoming.volume.name,
                                         incoming.source->get_attachment_id()};
  GenerationStamp loaded_stamp;
  while (true) {
    const auto reply = co_await incoming.source->call(request);
    const Result<Root> root =
        reply ? decode_envelope<Root>(reply->fields.root.get_span()) : forward_error(reply);
    if (root && root->stamp != loaded_stamp) {
      const Result<void> loaded =
          co_await preload_map(environment_, incoming.volume, *root, *incoming.hints.preloaded_map);
      if (loaded) {
        spdlog::log(loaded_stamp == GenerationStamp() ? spdlog::level::info : spdlog::level::debug,
                    "volume {}: preloaded the map of checkpoint {}.{}", request.name,
                    root->stamp.generation, root->stamp.counter);
        loaded_stamp = root->stamp;
      }
    }
    co_await environment_.runtime.sleep_for(kPreloadInterval);
  }
}

Task<> AttachmentManager::probe_periodically(Incoming& incoming) {
  while (true) {
    const bool have_all_responded = co_await probe_disks(environment_, incoming.volume);
    incoming.hints.has_silent_disks = !have_all_responded;
    co_await environment_.runtime.sleep_for(kProbeInterval);
  }
}

// Runs until the incoming attachment owns the volume or has ended.
Task<> AttachmentManager::follow_source(std::string name, std::shared_ptr<Incoming> incoming) {
  Runtime& runtime = environment_.runtime;
  const SlotReference slot(*this, name);
  const HandOverRequest request{name, incoming->source->get_attachment_id(), incoming->record.id};
  const auto needs_ownership = [&] {
    // A source of an earlier release would hand over to a provisional attachment.
    return slot->incoming == incoming && incoming->endpoint->needs_ownership() &&
           !incoming->volume.has_provisional_incoming();
  };
  std::string logged_message;
  const auto log_error = [&](const Error& error) {
    if (std::exchange(logged_message, error.message) != error.message) {
      spdlog::warn("volume {}: the migration waits: {}", name, error.message);
    }
  };
  while (slot->incoming == incoming) {
    if (!needs_ownership()) {
      co_await runtime.wait_for(incoming->changed, kIncomingPollInterval);
    }
    const bool requests_ownership = needs_ownership();
    if (requests_ownership) {
      const auto reply =
          co_await run_with_timeout(runtime, kHandOverTimeout, incoming->source->call(request));
      if (!reply) {
        log_error(reply.error());
      }
    }
    Semaphore::Permit permit = co_await slot->mutex.acquire();
    if (slot->incoming != incoming) {
      break;
    }
    const Result<VolumeRecord> record = co_await reconcile_slot(name, *slot);
    permit = {};
    if (has_error_code(record, ErrorCode::NotFound) && slot->incoming == incoming) {
      tasks_.spawn(buffers_.remove_file_if_ended({name, incoming->record.id}));
      close_incoming(*slot);
    } else if (!record) {
      log_error(record.error());
    }
    if (requests_ownership) {
      co_await runtime.sleep_for(record ? kHandOverRetryInterval : kIncomingPollInterval);
    }
  }
}

Task<Result<Buffer>> AttachmentManager::read_for_destination(ForwardReadRequest request) const {
  const auto [offset, size] = request.range;
  if (offset % kSectorBytes != 0 || size % kSectorBytes != 0 || size == 0 ||
      size > kForwardedReadBytesMax) {
    co_return make_error(ErrorCode::InvalidArgument, "invalid forwarded read: offset={} size={}",
                         offset, size);
  }
  const auto attachment = find_attachment(request.name, request.source_id);
  FIRN_CO_RETURN_IF_ERROR(attachment);
  Volume& volume = (*attachment)->get_volume();
  if (offset >= volume.get_size()) {
    co_return Buffer();
  }
  co_return co_await volume.read(offset, std::min(size, volume.get_size() - offset));
}

Task<Result<void>> AttachmentManager::flush_for_destination(ForwardFlushRequest request) const {
  const auto attachment = find_attachment(request.name, request.source_id);
  FIRN_CO_RETURN_IF_ERROR(attachment);
  const FlushScope scope = request.must_save ? request.scope : FlushScope::Volume;
  if (scope == FlushScope::Seal) {
    (*attachment)->seal_for_migration();
  }
  if (scope != FlushScope::Volume) {
    const Result<void> saved = co_await (*attachment)->get_order().save_for_destination();
    FIRN_CO_RETURN_IF_ERROR(saved);
  }
  co_return co_await (*attachment)->get_volume().drain();
}

Task<Result<void>> AttachmentManager::hand_over(HandOverRequest request) {
  Runtime& runtime = environment_.runtime;
  const SlotReference slot(*this, request.name);
  const auto make_busy_error = [&] {
    return make_error(ErrorCode::Busy, "attachment {} of volume {} is starting or ending",
                      format_id(request.source_id), request.name);
  };
  // A destination repeats its request, so none needs to queue.
  if (slot->mutex.is_held()) {
    co_return make_busy_error();
  }
  Semaphore::Permit permit = co_await slot->mutex.acquire();
  const auto found = find_attachment(request.name, request.source_id);
  FIRN_CO_RETURN_IF_ERROR(found);
  // A source does not pause for a cancelled migration, nor while the metadata store is down.
  const Result<void> pending = co_await check_migration_pending(environment_.metadata, request);
  FIRN_CO_RETURN_IF_ERROR(pending);
  GuestOrder& order = (*found)->get_order();
  FlushState state = co_await order.save_other_volumes(0s);
  if (state != FlushState::Saved) {
    // A detach must not wait for the other volumes.
    permit = {};
    state = co_await order.save_other_volumes(kOtherVolumeTimeout);
    if (state != FlushState::Saved) {
      co_return order.make_order_error(state, "migrate");
    }
    const Result<void> still_pending =
        co_await check_migration_pending(environment_.metadata, request);
    FIRN_CO_RETURN_IF_ERROR(still_pending);
    if (slot->mutex.is_held() || slot->attachment != *found || !(*found)->is_serving()) {
      co_return make_busy_error();
    }
    permit = co_await slot->mutex.acquire();
  }

  const TimePoint start_time = runtime.get_time();
  Volume& volume = (*found)->get_volume();
  volume.set_paused(true);
  // Only the pause keeps the guard's reply valid: a guest that resumes later completes no request.
  const Result<void> approved = co_await run_with_timeout(
      runtime, kGuardTimeout,
      query_handover_guard(runtime, options_.socket_directory, request.source_id));
  if (!approved) {
    volume.set_paused(false);
    co_return make_error(approved.error().code,
                         "the guard of attachment {} has not approved the handover: {}",
                         format_id(request.source_id), approved.error().message);
  }
  const Result<void> drained = co_await run_with_timeout(runtime, kDrainTimeout, volume.drain());
  if (!drained) {
    volume.set_paused(false);
    co_return make_error(drained.error().code, "attachment {} cannot save its writes: {}",
                         format_id(request.source_id), drained.error().message);
  }
  co_await volume.write_handover_checkpoint(kCheckpointTimeout);
  // After an unknown outcome the destination may already serve, so the volume stays paused.
  const auto transfer = [&] {
    return transfer_volume(environment_.metadata, request.name, volume.get_status(),
                           request.incoming_id);
  };
  Result<bool> has_ended = co_await transfer();
  while (!has_ended) {
    spdlog::warn("volume {}: cannot record the handover: {}", request.name,
                 has_ended.error().message);
    co_await runtime.sleep_for(kIncomingPollInterval);
    has_ended = co_await transfer();
  }
  if (!*has_ended) {
    volume.set_paused(false);
    co_return make_error(ErrorCode::Conflict, "incoming attachment {} of volume {} was cancelled",
                         format_id(request.incoming_id), request.name);
  }
  spdlog::info("volume {}: handed over to attachment {} after {:.3f} s", request.name,
               format_id(request.incoming_id), to_seconds(runtime.get_time() - start_time));
  // The endpoint now refuses writes, so not even a rebuilt record may resume the attachment (P5).
  volume.forbid_resume();
  if (std::unique_ptr<Endpoint> endpoint = (*found)->take_endpoint()) {
    tasks_.spawn(retire_endpoint(runtime, *found, std::move(endpoint)));
  }
  remove_attachment(
      request.name, *slot,
      {ErrorCode::Closed, fmt::format("volume {} has migrated to another agent", request.name)});
  co_return Result<void>{};
}

}  // namespace firn
