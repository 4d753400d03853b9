#include "agent/snapshot_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "agent/client_connections.h"
#include "base/threshold.h"
#include "frontend/kept_exports.h"
#include "metadata/mirror_records.h"
#include "metadata/volume_identity.h"

namespace firn {
namespace {

constexpr size_t kAttachmentCountMax = 128;
constexpr Threshold kChangedRangeCountMax(256 * 1024, 4);
constexpr uint64_t kComparedBytesPerSlice = 512 * kMiB;
// Reads wait for unreachable disks, and a handler outlives its client.
constexpr Duration kScanTimeout = 10min;
constexpr Duration kRetryInterval = 1s;

Task<Result<void>> check_snapshots_exist(VolumeEnvironment environment, VolumeRecord volume,
                                         SnapshotAttachmentRecord attachment) {
  SnapshotReader reader(environment, volume);
  FIRN_CO_RETURN_IF_ERROR(co_await reader.open());
  const std::vector<SnapshotInfo> snapshots = reader.list_snapshots();
  const std::array ids{attachment.snapshot_id, attachment.base_snapshot_id};
  for (const SnapshotId id : ids) {
    if (id != 0 && std::ranges::count(snapshots, id, &SnapshotInfo::id) == 0) {
      co_return make_error(ErrorCode::NotFound, "snapshot {}@{} or its base was deleted",
                           volume.name, attachment.snapshot_name);
    }
  }
  co_return Result<void>();
}

// A creation can outlast its mirror, whose disabling deletes only the snapshots that exist by then.
// Records the deletion of the new mirror snapshot `snapshot_id` if the volume has no mirror.
Task<> delete_snapshot_if_unmirrored(VolumeEnvironment environment, std::string volume_name,
                                     VolumeId volume_id, SnapshotId snapshot_id) {
  const std::vector<std::string> names{volume_name};
  const auto record_deletion = [&](MirrorState& state) -> Result<void> {
    VolumeRecord& volume = state.volumes.front();
    if (!state.mirror && volume.id == volume_id &&
        std::ranges::count(volume.deleting_snapshot_ids, snapshot_id) == 0) {
      volume.deleting_snapshot_ids.push_back(snapshot_id);
      ++volume.reclaim_request_count;
    }
    return {};
  };
  while (true) {
    const auto mirror = co_await find_mirror(environment.metadata, volume_name);
    if (mirror && *mirror && (*mirror)->role != MirrorRole::Disabling) {
      co_return;
    }
    if (mirror && !*mirror) {
      const auto state = co_await update_mirror_state(environment.metadata, names, record_deletion);
      if (state) {
        co_return;
      }
    }
    co_await environment.runtime.sleep_for(kRetryInterval);
  }
}

}  // namespace

void SnapshotService::add_handlers(RpcServer& server) {
  const auto handler = [this](auto request) { return handle_request(std::move(request)); };
  server.add_handler<ChangeSnapshotsRequest>(handler);
  server.add_handler<ListSnapshotsRequest>(handler);
  server.add_handler<ListChangedRangesRequest>(handler);
  server.add_handler<AttachSnapshotRequest>(handler);
  server.add_handler<DetachSnapshotRequest>(handler);
}

Task<Result<SnapshotState>> SnapshotService::handle_request(ChangeSnapshotsRequest request) {
  const auto attachment = attachments_.find_attachment(request.volume_name, std::nullopt);
  if (!attachment) {
    co_return make_error(ErrorCode::Unavailable, "{}", attachment.error().message);
  }
  Volume& volume = (*attachment)->get_volume();
  if (volume.get_id() != request.volume_id ||
      volume.get_status().generation < request.generation_min) {
    co_return make_error(ErrorCode::Unavailable, "the attachment of volume {} is being replaced",
                         request.volume_name);
  }
  const bool creates_mirror_snapshot = request.change.action == SnapshotAction::Create &&
                                       is_mirror_snapshot_name(request.change.snapshot_name);
  Result<SnapshotState> state = co_await volume.change_snapshots(std::move(request.change));
  if (creates_mirror_snapshot && state && state->snapshot) {
    tasks_.spawn(delete_snapshot_if_unmirrored(environment_, request.volume_name, request.volume_id,
                                               state->snapshot->id));
  }
  co_return state;
}

Task<Result<VolumeRecord>> SnapshotService::get_ready_volume(std::string name) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", name));
  Result<VolumeRecord> record = co_await attachments_.get_recoverable_volume(name);
  if (record && record->lifecycle != VolumeLifecycle::Ready) {
    co_return make_error(ErrorCode::Conflict, "volume {} is being created or deleted", name);
  }
  co_return record;
}

Task<Result<ListSnapshotsRequest::Reply>> SnapshotService::handle_request(
    ListSnapshotsRequest request) {
  const Result<VolumeRecord> record = co_await get_ready_volume(request.volume_name);
  FIRN_CO_RETURN_IF_ERROR(record);
  // The list tells an operator whether an interrupted change has taken effect.
  SnapshotReader reader(environment_, *record, SnapshotReader::RootPolicy::Replicated);
  const Result<void> opened = co_await reader.open();
  FIRN_CO_RETURN_IF_ERROR(opened);
  if (request.measure_usage) {
    co_return co_await run_with_timeout(environment_.runtime, kScanTimeout, reader.measure_usage());
  }
  co_return ListSnapshotsRequest::Reply{reader.list_snapshots()};
}

Task<Result<ListChangedRangesRequest::Reply>> SnapshotService::handle_request(
    ListChangedRangesRequest request) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("snapshot", request.base_snapshot_name));
  const Result<VolumeRecord> record = co_await get_ready_volume(request.volume_name);
  FIRN_CO_RETURN_IF_ERROR(record);
  const auto opened = co_await SnapshotDevice::open(environment_, *record, request.snapshot_name,
                                                    request.base_snapshot_name);
  FIRN_CO_RETURN_IF_ERROR(opened);
  SnapshotDevice& device = **opened;
  ListChangedRangesRequest::Reply reply{device.get_snapshot(), *device.get_base()};
  for (uint64_t offset = request.offset; offset < device.get_size() && !reply.next_offset;) {
    const uint64_t size = std::min(kComparedBytesPerSlice, device.get_size() - offset);
    const auto ranges = co_await run_with_timeout(environment_.runtime, kScanTimeout,
                                                  device.list_changed_ranges(offset, size));
    FIRN_CO_RETURN_IF_ERROR(ranges);
    for (const ChangedRange& range : *ranges) {
      append_changed_range(reply.ranges, range);
    }
    if (reply.ranges.size() > kChangedRangeCountMax.get()) {
      reply.next_offset = reply.ranges[kChangedRangeCountMax.get()].offset;
      reply.ranges.resize(kChangedRangeCountMax.get());
    }
    offset += size;
  }
  co_return reply;
}

Task<Result<AttachVolumeRequest::Reply>> SnapshotService::handle_request(
    AttachSnapshotRequest request) {
  FIRN_CO_RETURN_IF_ERROR(options_.check_shard(request.volume_name));
  FIRN_CO_RETURN_IF_ERROR(validate_max_connections(request.max_connections));
  const TimePoint start_time = environment_.runtime.get_time();
  const Result<VolumeRecord> volume = co_await get_ready_volume(request.volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  FIRN_CO_RETURN_IF_ERROR(check_volume_id(*volume, request.volume_id.value_or(volume->id)));
  auto device = co_await SnapshotDevice::open(environment_, *volume, request.snapshot_name,
                                              request.base_snapshot_name);
  FIRN_CO_RETURN_IF_ERROR(device);
  const std::optional<SnapshotInfo>& base = (*device)->get_base();
  const SnapshotAttachmentRecord requested{
      std::max<uint64_t>(environment_.runtime.generate_random(), 1),
      options_.name,
      (*device)->get_snapshot().id,
      request.snapshot_name,
      base ? base->id : 0,
      request.max_connections,
      request.protocol};
  SnapshotAttachmentRecord attachment;
  const auto add_attachment = [&](VolumeRecord& record) -> Result<void> {
    if (record.id != volume->id || record.lifecycle != VolumeLifecycle::Ready) {
      return make_error(ErrorCode::Conflict, "volume {} was deleted meanwhile", record.name);
    }
    if (std::ranges::count(record.deleting_snapshot_ids, requested.snapshot_id) != 0 ||
        std::ranges::count(record.deleting_snapshot_ids, requested.base_snapshot_id) != 0) {
      return make_error(ErrorCode::Conflict, "snapshot {}@{} or its base is being deleted",
                        record.name, requested.snapshot_name);
    }
    std::vector<SnapshotAttachmentRecord>& attachments = record.snapshot_attachments;
    const auto existing = std::ranges::find_if(attachments, [&](const auto& other) {
      return other.agent_name == requested.agent_name &&
             other.snapshot_id == requested.snapshot_id &&
             other.base_snapshot_id == requested.base_snapshot_id;
    });
    if (existing == attachments.end() && attachments.size() >= kAttachmentCountMax) {
      return make_error(ErrorCode::Conflict,
                        "volume {} has {} read-only attachments, which is the limit; detach one, "
                        "or use clones",
                        record.name, attachments.size());
    }
    attachment = existing == attachments.end() ? attachments.emplace_back(requested) : *existing;
    return {};
  };
  const Semaphore::Permit permit = co_await export_mutex_.acquire();
  const auto updated = co_await update_volume(environment_.metadata, volume->name, add_attachment);
  FIRN_CO_RETURN_IF_ERROR(updated);
  // The record excludes a later deletion, but an earlier one may have ended since the opening.
  if (!exports_.contains(attachment.id)) {
    const Result<void> exists = co_await check_snapshots_exist(environment_, *updated, attachment);
    if (!exists) {
      FIRN_CO_RETURN_IF_ERROR(
          co_await remove_snapshot_attachment(environment_.metadata, volume->name, attachment.id));
      co_return forward_error(exists);
    }
  }
  if (attachment.max_connections != request.max_connections ||
      attachment.protocol != request.protocol) {
    co_return make_error(ErrorCode::Conflict,
                         "snapshot {}@{} is already attached with protocol={} and "
                         "max_connections={}; detach it to change that",
                         volume->name, request.snapshot_name,
                         get_protocol_name(attachment.protocol), attachment.max_connections);
  }
  auto reply = serve_snapshot(*volume, attachment, std::move(*device));
  FIRN_CO_RETURN_IF_ERROR(reply);
  reply->generation = updated->generation;
  reply->recovery_seconds = to_seconds(environment_.runtime.get_time() - start_time);
  co_return reply;
}

Result<std::unique_ptr<ClientTracker>> SnapshotService::restore_clients(
    AttachmentId attachment_id) const {
  GuestHost& guests = attachments_.get_guest_host();
  FIRN_RETURN_IF_ERROR(guests.open_table());
  GuestTable& table = guests.get_table();
  const std::optional<GuestSlot> existing = table.find_slot(attachment_id);
  const Result<GuestSlot> slot =
      existing ? *existing : table.add_slot({attachment_id}, slot_flags::kReadOnly);
  FIRN_RETURN_IF_ERROR(slot);
  const auto remove_member = [slot = *slot](const SlotMember& member, bool /*has_connected*/) {
    slot.remove_member(member);
  };
  return std::make_unique<ClientTracker>(environment_.runtime, table, *slot, remove_member);
}

// Keeps the existing export, if there is one.
Result<AttachVolumeRequest::Reply> SnapshotService::serve_snapshot(
    const VolumeRecord& volume, const SnapshotAttachmentRecord& attachment,
    std::unique_ptr<SnapshotDevice> device) {
  const std::string id = format_id(attachment.id);
  AttachVolumeRequest::Reply reply{
      .socket_path = fmt::format("{}/{}.sock", options_.socket_directory, id),
      .export_name = fmt::format("{}-{}-{}", volume.name, attachment.snapshot_name, id),
      .attachment_id = attachment.id,
      .protocol = attachment.protocol};
  if (!exports_.contains(attachment.id)) {
    auto clients = restore_clients(attachment.id);
    FIRN_RETURN_IF_ERROR(clients);
    const auto add_connection = [tracker = clients->get(), limit = attachment.max_connections](
                                    const std::string& client_id) -> Result<void> {
      FIRN_RETURN_IF_ERROR(tracker->check_free_connection(client_id, limit));
      FIRN_RETURN_IF_ERROR(tracker->add_client(client_id));
      tracker->add_connection(client_id);
      return {};
    };
    device->set_connection_observer(
        {add_connection, std::bind_front(&ClientTracker::remove_connection, clients->get()),
         std::bind_front(&ClientTracker::expect_reconnection, clients->get())});
    auto server = options_.exports->create_server(
        *device, {attachment.id, attachment.protocol, volume.name, format_id(volume.id)},
        NbdExportOptions{reply.socket_path, reply.export_name, attachment.max_connections, "",
                         environment_.options.memory_budget});
    FIRN_RETURN_IF_ERROR(server->listen());
    exports_.emplace(attachment.id,
                     Export{std::move(*clients), std::move(device), std::move(server)});
    spdlog::info("volume {}: serving snapshot {} as attachment {}", volume.name,
                 attachment.snapshot_name, id);
  }
  return reply;
}

Task<Result<EmptyReply>> SnapshotService::handle_request(DetachSnapshotRequest request) {
  FIRN_CO_RETURN_IF_ERROR(options_.check_shard(request.volume_name));
  const Semaphore::Permit permit = co_await export_mutex_.acquire();
  const auto served = exports_.find(request.attachment_id);
  if (!request.force && served != exports_.end()) {
    const std::function<uint32_t()> count_connections = [&] {
      return served->second.server->get_connection_count() +
             served->second.clients->count_absent_clients();
    };
    const std::string export_description = "the snapshot";
    const Result<void> disconnected =
        co_await wait_for_disconnect(environment_.runtime, export_description, count_connections);
    FIRN_CO_RETURN_IF_ERROR(disconnected);
  } else if (!request.force) {
    const auto clients = restore_clients(request.attachment_id);
    FIRN_CO_RETURN_IF_ERROR(clients);
    if ((*clients)->count_absent_clients() > 0) {
      co_return make_error(ErrorCode::Conflict,
                           "the snapshot is not served again yet, but its client still runs; end "
                           "that process, or use --force");
    }
  }
  exports_.erase(request.attachment_id);
  const Result<void> removed = co_await remove_snapshot_attachment(
      environment_.metadata, request.volume_name, request.attachment_id);
  FIRN_CO_RETURN_IF_ERROR(removed);
  attachments_.get_guest_host().release_slot(request.attachment_id);
  co_return EmptyReply{};
}

void SnapshotService::resume_attachments(const VolumeRecord& record) {
  for (const SnapshotAttachmentRecord& attachment : record.snapshot_attachments) {
    if (attachment.agent_name == options_.name && options_.is_in_shard(record.name)) {
      tasks_.spawn(resume_attachment(record.name, attachment.id));
    }
  }
}

Task<> SnapshotService::resume_attachment(std::string volume_name, AttachmentId attachment_id) {
  std::unique_ptr<SnapshotDevice> device;
  // Returns true when nothing remains to be done.
  const auto advance = [&]() -> Task<Result<bool>> {
    Semaphore::Permit permit = co_await export_mutex_.acquire();
    const Result<VolumeRecord> record = co_await get_volume(environment_.metadata, volume_name);
    FIRN_CO_RETURN_IF_ERROR(record);
    const auto attachment = std::ranges::find(record->snapshot_attachments, attachment_id,
                                              &SnapshotAttachmentRecord::id);
    if (attachment == record->snapshot_attachments.end()) {
      co_return true;
    }
    if (device) {
      FIRN_CO_RETURN_IF_ERROR(serve_snapshot(*record, *attachment, std::move(device)));
      co_return true;
    }
    // Opening may wait for disks, and the attachment may be detached meanwhile.
    permit = {};
    const SnapshotSelection selection{attachment->snapshot_id, attachment->base_snapshot_id};
    auto opened = co_await SnapshotDevice::open(environment_, *record, selection);
    FIRN_CO_RETURN_IF_ERROR(opened);
    device = std::move(*opened);
    co_return false;
  };
  for (Result<bool> finished = false; !finished.value_or(false);) {
    finished = co_await advance();
    if (!finished) {
      spdlog::warn("volume {}: cannot resume read-only attachment {}: {}", volume_name,
                   format_id(attachment_id), finished.error().message);
      if (finished.error().code == ErrorCode::NotFound) {
        co_return;
      }
      co_await environment_.runtime.sleep_for(kRetryInterval);
    }
  }
}

}  // namespace firn
