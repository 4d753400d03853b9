#include "operations/activation.h"

#include <algorithm>

#include "agent/agent_probe.h"
#include "client/record_confirmation.h"
#include "rpc/migration_messages.h"

namespace firn {
namespace {

Task<Result<AttachVolumeRequest::Reply>> open_incoming(ClusterClient& client,
                                                       std::string agent_name, VolumeRecord record,
                                                       uint32_t max_connections) {
  const OpenIncomingRequest request{
      .name = record.name, .source_id = record.attachment->id, .max_connections = max_connections};
  co_return co_await attach_volume(client, agent_name, request);
}

Result<void> check_guest(const VolumeRecord& record, const std::string& guest_id) {
  if (record.attachment->guest_id != guest_id) {
    return make_error(
        ErrorCode::Conflict, "volume '{}' is attached to agent '{}' for guest '{}', not for '{}'",
        record.name, record.attachment->agent_name, record.attachment->guest_id, guest_id);
  }
  return {};
}

Result<void> check_migration_allowed(const VolumeRecord& record, MigrationPolicy policy) {
  if (policy == MigrationPolicy::Refuse) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' is in use by guest '{}' on agent '{}', and this activation is "
                      "not a live migration of that guest",
                      record.name, record.attachment->guest_id, record.attachment->agent_name);
  }
  return {};
}

enum class OwnerState : uint8_t { Ended, HasClient, Unresponsive };

// Ends the live attachment of `record` if it has no client. That completes a pending migration.
Task<Result<OwnerState>> end_unused_attachment(ClusterClient& client, VolumeRecord record) {
  const AttachmentRecord& owner = *record.attachment;
  const auto address = co_await find_agent_address(client, owner.agent_name, record.name);
  FIRN_CO_RETURN_IF_ERROR(address);
  // An agent gives no status while it recovers a volume that it has just received.
  const auto attempt = [&] { return get_volume_status(client, *address, record.name); };
  const auto status = co_await retry_for(*client.runtime, kAgentStartTimeout, attempt);
  if (!status) {
    co_return OwnerState::Unresponsive;
  }
  if (status->connection_count != 0) {
    co_return OwnerState::HasClient;
  }
  // The owner refuses this while a running client may reconnect.
  const auto ended = co_await detach_volume(client, record.name, /*force=*/false, owner.id);
  if (has_error_code(ended, ErrorCode::Conflict)) {
    co_return OwnerState::HasClient;
  }
  FIRN_CO_RETURN_IF_ERROR(ended);
  co_return OwnerState::Ended;
}

// Returns whether the destination of the pending migration of `record` replies to a request.
Task<Result<bool>> probe_destination(ClusterClient& client, VolumeRecord record) {
  const auto address =
      co_await find_agent_address(client, record.incoming->agent_name, record.name);
  FIRN_CO_RETURN_IF_ERROR(address);
  const auto attempt = [&] {
    return run_with_timeout(*client.runtime, kProbeTimeout,
                            probe_agent(*client.rpc, *address, record.incoming->agent_name));
  };
  const Result<void> probed = co_await retry_for(*client.runtime, kAgentStartTimeout, attempt);
  co_return probed.has_value();
}

// Completes or cancels the pending migration of `record`, unless the guest still needs the
// attachment that `agent_name` has in it.
Task<Result<void>> resolve_pending_migration(ClusterClient& client, std::string agent_name,
                                             VolumeRecord record, MigrationPolicy policy) {
  const bool is_source = is_owned_by(record, agent_name);
  if (is_source) {
    // A destination that does not answer could not return the volume after the handover.
    const Result<bool> is_responsive = co_await probe_destination(client, record);
    FIRN_CO_RETURN_IF_ERROR(is_responsive);
    if (!*is_responsive) {
      co_return Result<void>();
    }
  }
  const Result<OwnerState> source_state = co_await end_unused_attachment(client, record);
  FIRN_CO_RETURN_IF_ERROR(source_state);
  const bool is_destination = record.incoming->agent_name == agent_name;
  if (*source_state == OwnerState::Ended) {
    co_return Result<void>();
  }
  if (*source_state == OwnerState::HasClient) {
    if (is_source) {
      co_return Result<void>();
    }
    FIRN_CO_RETURN_IF_ERROR(check_migration_allowed(record, policy));
    if (is_destination) {
      co_return Result<void>();
    }
  } else if (is_source) {
    co_return make_error(ErrorCode::Unavailable,
                         "agent '{}' does not answer whether volume '{}' has a client or has "
                         "migrated to agent '{}'; repeat the command",
                         agent_name, record.name, record.incoming->agent_name);
  }
  // The destination refuses this while it has a client.
  const auto cancelled =
      co_await detach_volume(client, record.name, /*force=*/false, record.incoming->id);
  if (!cancelled && !(is_destination && cancelled.error().code == ErrorCode::Conflict)) {
    co_return make_error(ErrorCode::Conflict,
                         "volume '{0}' is migrating from agent '{1}' to '{2}'; if that has failed, "
                         "run `firn volume detach {0} --force --attachment {3}`",
                         record.name, record.attachment->agent_name, record.incoming->agent_name,
                         format_id(record.incoming->id));
  }
  co_return Result<void>();
}

}  // namespace

std::optional<AttachmentRecord> find_agent_attachment(const VolumeRecord& record,
                                                      const std::string& agent_name) {
  if (record.incoming && record.incoming->agent_name == agent_name) {
    return record.incoming;
  }
  return is_owned_by(record, agent_name) ? record.attachment : std::nullopt;
}

Task<Result<AttachVolumeRequest::Reply>> reuse_or_attach(ClusterClient& client,
                                                         std::string agent_name,
                                                         AttachVolumeRequest request) {
  const auto record = co_await get_volume(*client.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  request.volume_id = record->id;
  const std::optional<AttachmentRecord> own = find_agent_attachment(*record, agent_name);
  if (own && !own->lost) {
    if (!request.guest_id.empty()) {
      FIRN_CO_RETURN_IF_ERROR(check_guest(*record, request.guest_id));
    }
    if (own == record->incoming && request.guest_id.empty()) {
      co_return make_error(
          ErrorCode::Conflict,
          "volume '{0}' is attached to agent '{1}', and a write on this host would take it away; "
          "to continue the migration of a guest, name it with --guest, or cancel the migration "
          "with `firn volume detach {0} --attachment {2}`",
          record->name, record->attachment->agent_name, format_id(own->id));
    }
    if (own == record->incoming) {
      co_return co_await open_incoming(client, agent_name, *record, own->max_connections);
    }
    request.max_connections = own->max_connections;
    request.export_alias = own->export_alias;
    request.guest_id = own->guest_id;
  }
  co_return co_await attach_volume(client, agent_name, request);
}

Task<Result<AttachVolumeRequest::Reply>> activate_volume(ClusterClient& client,
                                                         std::string agent_name,
                                                         AttachVolumeRequest request,
                                                         MigrationPolicy policy) {
  auto record = co_await get_volume(*client.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (record->is_attached() && record->incoming) {
    FIRN_CO_RETURN_IF_ERROR(check_guest(*record, request.guest_id));
    const auto resolved = co_await resolve_pending_migration(client, agent_name, *record, policy);
    FIRN_CO_RETURN_IF_ERROR(resolved);
    record = co_await get_volume(*client.metadata, request.name);
    FIRN_CO_RETURN_IF_ERROR(record);
  }
  // A constant path may link to an attachment with an alias, and is never redirected.
  if (record->is_attached() && is_owned_by(*record, agent_name) && !record->incoming &&
      record->attachment->export_alias.empty() &&
      record->attachment->max_connections < request.max_connections) {
    FIRN_CO_RETURN_IF_ERROR(check_guest(*record, request.guest_id));
    const Result<OwnerState> owner_state = co_await end_unused_attachment(client, *record);
    FIRN_CO_RETURN_IF_ERROR(owner_state);
  } else if (record->is_attached() && !find_agent_attachment(*record, agent_name)) {
    FIRN_CO_RETURN_IF_ERROR(check_guest(*record, request.guest_id));
    const Result<OwnerState> owner_state = co_await end_unused_attachment(client, *record);
    FIRN_CO_RETURN_IF_ERROR(owner_state);
    if (*owner_state == OwnerState::HasClient) {
      FIRN_CO_RETURN_IF_ERROR(check_migration_allowed(*record, policy));
      const uint32_t max_connections =
          std::max(record->attachment->max_connections, request.max_connections);
      co_return co_await open_incoming(client, agent_name, *record, max_connections);
    }
  }
  co_return co_await reuse_or_attach(client, agent_name, request);
}

Task<Result<std::optional<AttachmentRecord>>> deactivate_volume(ClusterClient& client,
                                                                std::string agent_name,
                                                                std::string name) {
  const auto record = co_await get_volume(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::optional<AttachmentRecord> own = find_agent_attachment(*record, agent_name);
  if (!own) {
    // Only the disks can show an attachment that etcd has lost.
    const auto confirmed = co_await get_confirmed_volume(
        *client.runtime, *client.metadata, *client.rpc, name, SilentDiskPolicy::Ignore);
    FIRN_CO_RETURN_IF_ERROR(confirmed);
    co_return std::nullopt;
  }
  if (record->is_attached() && record->incoming && own != record->incoming) {
    const Result<bool> is_responsive = co_await probe_destination(client, *record);
    FIRN_CO_RETURN_IF_ERROR(is_responsive);
    if (!*is_responsive) {
      co_return make_error(ErrorCode::Unavailable,
                           "volume '{0}' is migrating to agent '{1}', which does not answer; "
                           "repeat the command, after `firn volume detach {0} --force --attachment "
                           "{2}` if that migration has failed",
                           name, record->incoming->agent_name, format_id(record->incoming->id));
    }
  }
  co_return co_await detach_volume(client, name, /*force=*/false, own->id);
}

}  // namespace firn
