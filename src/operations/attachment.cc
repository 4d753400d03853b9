#include "operations/attachment.h"

#include <algorithm>

#include "agent/ownership.h"
#include "client/record_confirmation.h"
#include "operations/reports.h"
#include "operations/snapshots.h"
#include "support/guest_config.h"

namespace firn {
namespace {

// How long a sync or wait is repeated after the first transient error of an outage.
constexpr Duration kAgentRestartTimeout = 30s;
// How long a detach is repeated while it waits for the flushes of another volume.
constexpr Duration kBusyAgentTimeout = 30s;
// How often a pending sync or wait checks that its attachment still exists.
constexpr Duration kAttachmentCheckInterval = 1s;

Task<Result<VolumeLocation>> locate_in_metadata(ClusterClient& client, std::string name) {
  const auto record = co_await get_volume(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(record);
  VolumeLocation location{*record, record->attachment};
  if (record->is_attached()) {
    const auto address = co_await find_agent_address(client, record->attachment->agent_name, name);
    FIRN_CO_RETURN_IF_ERROR(address);
    location.address = *address;
  }
  co_return location;
}

Task<Result<VolumeLocation>> locate_on_local_agent(ClusterClient& client, std::string name) {
  const std::optional<AgentRecord> agent = find_local_agent(client.config);
  if (!agent) {
    co_return make_error(ErrorCode::NotFound, "this host has no agent");
  }
  VolumeLocation location;
  location.address = agent->shard_addresses[get_shard_index(name, agent->shard_addresses.size())];
  const auto status = co_await get_volume_status(client, location.address, name);
  FIRN_CO_RETURN_IF_ERROR(status);
  location.attachment = AttachmentRecord{.id = status->attachment_id, .agent_name = agent->name};
  co_return location;
}

Result<void> check_attachment(const std::string& name, const VolumeLocation& location,
                              std::optional<AttachmentId> expected_id) {
  const std::optional<AttachmentRecord>& current = location.attachment;
  if (expected_id && (!current || current->id != *expected_id)) {
    return make_error(
        ErrorCode::Conflict,
        "attachment {} of volume '{}' has ended or never existed (current attachment: {}), and the "
        "requested writes are not known to be saved; after an unclean end, the next attach "
        "reports recovered_epoch",
        format_id(*expected_id), name, current ? format_id(current->id) : "none");
  }
  if (!current) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' is not attached; run `firn volume attach {}`", name,
                      quote_shell_word(name));
  }
  if (current->lost) {
    return make_error(ErrorCode::Conflict,
                      "attachment {} of volume '{}' was lost with its undurable writes; `firn "
                      "volume attach {}` recovers the volume and reports recovered_epoch",
                      format_id(current->id), name, quote_shell_word(name));
  }
  return {};
}

// Returns a reply if the volume's record proves that `epoch` of `attachment_id` is saved.
std::optional<DurableEpochReply> find_recorded_reply(const VolumeLocation& location,
                                                     std::optional<AttachmentId> attachment_id,
                                                     std::optional<uint64_t> epoch) {
  if (!location.record || !attachment_id || !epoch) {
    return std::nullopt;
  }
  const std::optional<AttachmentRecord>& current = location.attachment;
  std::optional<uint64_t> saved_epoch = location.record->find_saved_epoch(*attachment_id);
  if (!saved_epoch && current && current->id == *attachment_id) {
    saved_epoch = current->stopped_epoch;
  }
  return saved_epoch >= epoch ? std::optional(DurableEpochReply{*attachment_id, *saved_epoch})
                              : std::nullopt;
}

// Sends one request. Abandons it when another attachment replaces this one, because an agent that
// cannot reach the disks neither completes the request nor learns that it is fenced.
Task<Result<DurableEpochReply>> request_durability(ClusterClient& client, std::string address,
                                                   std::string name, AttachmentId attachment_id,
                                                   std::optional<uint64_t> epoch,
                                                   uint64_t sync_id) {
  std::optional<Result<DurableEpochReply>> reply;
  Condition replied;
  TaskScope scope;
  scope.spawn(store_result(
      epoch ? client.rpc->call(address, WaitForEpochRequest{name, attachment_id, *epoch})
            : client.rpc->call(address, SyncVolumeRequest{name, attachment_id, sync_id}),
      reply, replied));
  while (!reply) {
    co_await client.runtime->wait_for(replied, kAttachmentCheckInterval);
    if (!reply) {
      const auto location = co_await locate_volume(client, name);
      if (location && !reply) {
        FIRN_CO_RETURN_IF_ERROR(check_attachment(name, *location, attachment_id));
      }
    }
  }
  co_return *reply;
}

// An agent that is stopping or starting does not have the volume; its record tells whether it will.
bool may_be_restarting(const Error& error) {
  return is_transient(error) || error.code == ErrorCode::NotFound ||
         error.code == ErrorCode::Closed;
}

// The volume's record then tells what the attachment saved.
bool has_attachment_ended(const Error& error) {
  return error.code == ErrorCode::Conflict || error.code == ErrorCode::Fenced;
}

// For an attachment that has ended although its agent did not confirm the detach.
Result<void> check_clean_end(const VolumeRecord& record, const AttachmentRecord& attachment) {
  if (!has_saved_all_writes(record, attachment.id)) {
    return make_error(ErrorCode::Conflict,
                      "agent '{}' did not confirm the detach, and attachment {} of volume '{}' has "
                      "ended meanwhile; its undurable writes may be lost: see recovered_epoch of "
                      "the attach or evacuation that replaces it",
                      attachment.agent_name, format_id(attachment.id), record.name);
  }
  return {};
}

Task<Result<void>> clear_lost_attachment(ClusterClient& client, std::string name,
                                         AttachmentId attachment_id) {
  const auto clear = [&](VolumeRecord& record) -> Result<void> {
    if (record.attachment && record.attachment->id != attachment_id) {
      return make_error(ErrorCode::Conflict,
                        "volume '{}' was attached to agent '{}' during the detach; repeat the "
                        "command to end that attachment",
                        name, record.attachment->agent_name);
    }
    record.attachment.reset();
    return {};
  };
  const auto updated = co_await update_volume(*client.metadata, name, clear);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return Result<void>();
}

Task<Result<void>> detach_incoming(ClusterClient& client, std::string name, bool force,
                                   AttachmentRecord incoming) {
  const DetachVolumeRequest request{name, force, incoming.id};
  const auto reply = co_await call_agent(client, incoming.agent_name, name, request);
  if (reply) {
    co_return Result<void>();
  }
  if (!may_be_restarting(reply.error())) {
    co_return forward_error(reply);
  }
  // An incoming attachment has no writes to save, so it can end without its agent.
  if (force) {
    const Result<void> cancelled = co_await cancel_incoming(*client.metadata, name, incoming.id);
    FIRN_CO_RETURN_IF_ERROR(cancelled);
  }
  const auto record = co_await get_volume(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (has_incoming_attachment(*record, incoming.id) || has_live_attachment(*record, incoming.id)) {
    co_return make_error(
        reply.error().code,
        "{}; repeat the command when the agent responds, or with --force if its guest has ended",
        reply.error().message);
  }
  // It may have owned the volume in the meantime.
  co_return record->find_saved_epoch(incoming.id) ? check_clean_end(*record, incoming)
                                                  : Result<void>();
}

// Also follows a detach that has changed nothing, because it may repeat one that failed here.
Task<Result<std::optional<AttachmentRecord>>> publish_detachment(
    ClusterClient& client, std::string name, std::optional<AttachmentRecord> ended) {
  Result<void> published = co_await publish_volume_label(client, name);
  if (!published && ended && ended->lost) {
    published.error().message +=
        fmt::format("; attachment {} was lost with its undurable writes", format_id(ended->id));
  }
  FIRN_CO_RETURN_IF_ERROR(published);
  co_return ended;
}

}  // namespace

bool is_owned_by(const VolumeRecord& volume, const std::string& agent_name) {
  return volume.attachment && volume.attachment->agent_name == agent_name;
}

bool is_used_by(const VolumeRecord& volume, const std::string& agent_name) {
  return is_owned_by(volume, agent_name) ||
         (volume.incoming && volume.incoming->agent_name == agent_name) ||
         std::ranges::count(volume.snapshot_attachments, agent_name,
                            &SnapshotAttachmentRecord::agent_name) != 0;
}

Result<void> check_not_attached(const VolumeRecord& record) {
  if (record.is_attached()) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' is attached to agent '{}'; run `firn volume detach {}` first",
                      record.name, record.attachment->agent_name, quote_shell_word(record.name));
  }
  return {};
}

Task<Result<VolumeStatus>> get_volume_status(ClusterClient& client, std::string address,
                                             std::string name) {
  return run_with_timeout(
      *client.runtime, kProbeTimeout,
      client.rpc->call(std::move(address), GetVolumeStatusRequest{std::move(name)}));
}

Task<Result<VolumeLocation>> locate_volume(ClusterClient& client, std::string name,
                                           Duration grace_period) {
  std::optional<Result<VolumeLocation>> local;
  std::optional<Result<VolumeLocation>> recorded;
  Condition answered;
  TaskScope scope;
  scope.spawn(store_result(locate_on_local_agent(client, name), local, answered));
  scope.spawn(store_result(locate_in_metadata(client, name), recorded, answered));
  const auto is_decided = [&] {
    return recorded && (*recorded || !is_transient(recorded->error()));
  };
  while (!is_decided() && !(local && (*local || recorded))) {
    co_await answered.wait();
  }
  if (!recorded) {
    co_await client.runtime->wait_for(answered, grace_period);
  }
  co_return is_decided() || !*local ? *recorded : *local;
}

Task<Result<DurableEpochReply>> wait_until_durable(ClusterClient& client, std::string name,
                                                   std::optional<AttachmentId> attachment_id,
                                                   std::optional<uint64_t> epoch) {
  Clock& clock = *client.runtime;
  const uint64_t sync_id = client.runtime->generate_random();
  std::optional<TimePoint> deadline;
  while (true) {
    const auto location = co_await locate_volume(client, name);
    if (!location && !is_transient(location.error())) {
      co_return forward_error(location);
    }
    Error error = location ? Error() : location.error();
    if (location) {
      if (const auto recorded = find_recorded_reply(*location, attachment_id, epoch)) {
        co_return *recorded;
      }
      FIRN_CO_RETURN_IF_ERROR(check_attachment(name, *location, attachment_id));
      attachment_id = location->attachment->id;
      bool has_returned = false;
      if (deadline) {
        const auto status = co_await get_volume_status(client, location->address, name);
        has_returned = status.has_value();
      }
      const TimePoint start_time = clock.get_time();
      auto reply = co_await request_durability(client, location->address, name, *attachment_id,
                                               epoch, sync_id);
      if (reply || !(may_be_restarting(reply.error()) || has_attachment_ended(reply.error()))) {
        co_return reply;
      }
      // The agent has served this request for a while, so its failure begins another outage.
      if (has_returned && clock.get_time() > start_time + kAttachmentCheckInterval) {
        deadline.reset();
      }
      error.message =
          fmt::format("agent '{}': {}", location->attachment->agent_name, reply.error().message);
    }
    deadline = deadline.value_or(clock.get_time() + kAgentRestartTimeout);
    if (clock.get_time() >= *deadline) {
      co_return make_error(ErrorCode::Unavailable,
                           "{}; durability is unknown: restart that process and repeat the command",
                           error.message);
    }
    co_await clock.sleep_for(kRetryInterval);
  }
}

bool has_saved_all_writes(const VolumeRecord& record, AttachmentId attachment_id) {
  return record.find_saved_epoch(attachment_id) && !record.has_ended_uncleanly(attachment_id);
}

Task<Result<std::optional<AttachmentRecord>>> detach_volume(
    ClusterClient& client, std::string name, bool force,
    std::optional<AttachmentId> attachment_id) {
  const auto location = co_await locate_in_metadata(client, name);
  FIRN_CO_RETURN_IF_ERROR(location);
  std::optional<AttachmentRecord> attachment = location->attachment;
  // No agent is asked in these cases, so only the disks can show an attachment that etcd has lost.
  if (!location->record->is_attached() ||
      attachment->id != attachment_id.value_or(attachment->id)) {
    const auto confirmed = co_await get_confirmed_volume(
        *client.runtime, *client.metadata, *client.rpc, name, SilentDiskPolicy::Ignore);
    FIRN_CO_RETURN_IF_ERROR(confirmed);
  }
  if (const std::optional<AttachmentRecord>& incoming = location->record->incoming) {
    if (!attachment_id) {
      co_return make_error(
          ErrorCode::Conflict,
          "volume '{}' is migrating from agent '{}' to agent '{}'; add `--attachment {}` to "
          "complete the migration, or `--attachment {}` to cancel it",
          name, attachment->agent_name, incoming->agent_name, format_id(attachment->id),
          format_id(incoming->id));
    }
    if (attachment_id == incoming->id) {
      const Result<void> detached = co_await detach_incoming(client, name, force, *incoming);
      FIRN_CO_RETURN_IF_ERROR(detached);
      co_return incoming;
    }
  }
  if (attachment_id && (!attachment || attachment->id != *attachment_id)) {
    attachment = !has_saved_all_writes(*location->record, *attachment_id)
                     ? std::optional(AttachmentRecord{.id = *attachment_id, .lost = true})
                     : std::nullopt;
    co_return co_await publish_detachment(client, name, attachment);
  }
  if (attachment && !attachment->lost) {
    const DetachVolumeRequest request{name, force, attachment->id};
    const auto attempt = [&] { return client.rpc->call(location->address, request); };
    auto reply = co_await retry_for(*client.runtime, kProbeTimeout, attempt);
    for (const TimePoint deadline = client.runtime->get_time() + kBusyAgentTimeout;
         has_error_code(reply, ErrorCode::Busy);) {
      if (client.runtime->get_time() >= deadline) {
        co_return make_error(ErrorCode::Busy, "{}; repeat the command", reply.error().message);
      }
      reply = co_await retry_for(*client.runtime, kProbeTimeout, attempt);
    }
    if (reply) {
      co_return co_await publish_detachment(client, name, attachment);
    }
    if (!may_be_restarting(reply.error())) {
      co_return forward_error(reply);
    }
    // The agent may have ended the attachment, or found it lost, in the meantime.
    const auto record = co_await get_volume(*client.metadata, name);
    FIRN_CO_RETURN_IF_ERROR(record);
    if (!record->attachment || record->attachment->id != attachment->id) {
      FIRN_CO_RETURN_IF_ERROR(check_clean_end(*record, *attachment));
    }
    if (attachment_id && record->attachment && record->attachment->id != *attachment_id) {
      co_return co_await publish_detachment(client, name, attachment);
    }
    if (record->is_attached()) {
      co_return make_error(
          reply.error().code,
          "agent '{}' did not detach volume '{}': {}; restart the agent and repeat the command, "
          "or, if its host is gone, give up its undurable writes with `firn volume attach {} "
          "--force` on another agent",
          attachment->agent_name, name, reply.error().message, quote_shell_word(name));
    }
    attachment = record->attachment;
  }
  if (attachment) {
    const auto cleared = co_await clear_lost_attachment(client, name, attachment->id);
    FIRN_CO_RETURN_IF_ERROR(cleared);
  }
  co_return co_await publish_detachment(client, name, attachment);
}

Task<Result<void>> publish_attachment(ClusterClient& client, AttachVolumeRequest request) {
  if (!request.volume_id) {
    const std::string key = get_record_key<VolumeRecord>(request.name);
    const auto entry =
        co_await run_with_timeout(*client.runtime, kProbeTimeout, client.metadata->get(key));
    if (!entry) {
      co_return Result<void>();
    }
  }
  co_return co_await publish_volume_label(client, request.name);
}

Task<Result<AttachVolumeRequest::Reply>> attach_snapshot(ClusterClient& client, std::string name,
                                                         std::string base_name,
                                                         std::string agent_name,
                                                         uint32_t max_connections,
                                                         FrontendProtocol protocol) {
  const Result<SnapshotName> parsed = parse_snapshot_name(name);
  FIRN_CO_RETURN_IF_ERROR(parsed);
  base_name = parsed->remove_volume_prefix(base_name);
  const auto volume = co_await get_volume(*client.metadata, parsed->volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const AttachSnapshotRequest request{
      parsed->volume_name, parsed->snapshot_name, base_name, max_connections, protocol, volume->id};
  const auto attempt = [&] { return call_agent(client, agent_name, request.volume_name, request); };
  co_return co_await retry_for(*client.runtime, kAgentStartTimeout, attempt);
}

Json describe_attachment(const AttachVolumeRequest::Reply& reply, const std::string& agent_name,
                         bool is_read_only, std::string_view disk_target,
                         QemuVersion qemu_version) {
  // The export name of a volume ends with the attachment id.
  const GuestDisk disk{reply.export_name, reply.socket_path, is_read_only, reply.protocol,
                       reply.export_name.substr(0, reply.export_name.rfind('-'))};
  Json document = {{"uri", format_disk_uri(disk)},
                   {"agent", agent_name},
                   {"attachment_id", format_id(reply.attachment_id)},
                   {"generation", reply.generation},
                   {"recovery_seconds", reply.recovery_seconds}};
  if (reply.recovered_epoch) {
    document["recovered_epoch"] = *reply.recovered_epoch;
    document["recovered_attachment_id"] = format_id(reply.recovered_attachment_id);
    document["recovered_write_time"] = describe_time(reply.recovered_write_unix_us);
  }
  document["socket_path"] = reply.socket_path;
  document["export_name"] = reply.export_name;
  document["protocol"] = get_protocol_name(reply.protocol);
  document["qemu_arguments"] =
      format_qemu_arguments(disk, "firn-" + format_id(reply.attachment_id), qemu_version);
  document["libvirt_xml"] = format_libvirt_disk(disk, disk_target);
  return document;
}

Task<Result<size_t>> detach_snapshot(ClusterClient& client, std::string name,
                                     std::string agent_name,
                                     std::optional<AttachmentId> attachment_id, bool force) {
  const Result<SnapshotName> parsed = parse_snapshot_name(name);
  FIRN_CO_RETURN_IF_ERROR(parsed);
  const auto volume = co_await get_volume(*client.metadata, parsed->volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  size_t detached_count = 0;
  for (const SnapshotAttachmentRecord& attachment : volume->snapshot_attachments) {
    if (attachment.snapshot_name != parsed->snapshot_name ||
        attachment_id.value_or(attachment.id) != attachment.id ||
        (!agent_name.empty() && attachment.agent_name != agent_name)) {
      continue;
    }
    const DetachSnapshotRequest request{volume->name, attachment.id, force};
    const auto reply = co_await call_agent(client, attachment.agent_name, volume->name, request);
    if (!reply && !force) {
      co_return make_error(
          reply.error().code, "{}{}", reply.error().message,
          is_transient(reply.error()) ? "; use --force if that agent is gone" : "");
    }
    if (!reply) {
      const Result<void> removed =
          co_await remove_snapshot_attachment(*client.metadata, volume->name, attachment.id);
      FIRN_CO_RETURN_IF_ERROR(removed);
    }
    ++detached_count;
  }
  co_return detached_count;
}

}  // namespace firn
