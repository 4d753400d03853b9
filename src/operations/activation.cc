#include "operations/activation.h"

#include "rpc/migration_messages.h"

namespace firn {
namespace {

Task<Result<AttachVolumeRequest::Reply>> open_incoming(ClusterClient& client,
                                                       std::string agent_name,
                                                       VolumeRecord record) {
  const OpenIncomingRequest request{.name = record.name,
                                    .source_id = record.attachment->id,
                                    .max_connections = record.attachment->max_connections};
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
    if (own == record->incoming) {
      co_return co_await open_incoming(client, agent_name, *record);
    }
    request.max_connections = own->max_connections;
    request.export_alias = own->export_alias;
    request.guest_id = own->guest_id;
  }
  co_return co_await attach_volume(client, agent_name, request);
}

Task<Result<AttachVolumeRequest::Reply>> activate_volume(ClusterClient& client,
                                                         std::string agent_name,
                                                         AttachVolumeRequest request) {
  const auto record = co_await get_volume(*client.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (record->is_attached() && !find_agent_attachment(*record, agent_name)) {
    const AttachmentRecord& owner = *record->attachment;
    FIRN_CO_RETURN_IF_ERROR(check_guest(*record, request.guest_id));
    if (record->incoming) {
      co_return make_error(
          ErrorCode::Conflict,
          "volume '{0}' is migrating from agent '{1}' to '{2}'; if that has failed, "
          "run `firn volume detach {0} --force --attachment {3}`",
          record->name, owner.agent_name, record->incoming->agent_name,
          format_id(record->incoming->id));
    }
    const auto address = co_await find_agent_address(client, owner.agent_name, record->name);
    FIRN_CO_RETURN_IF_ERROR(address);
    const auto status = co_await get_volume_status(client, *address, record->name);
    bool has_client = status && status->connection_count != 0;
    if (status && !has_client) {
      // The owner refuses this while a running client may reconnect.
      const auto ended = co_await detach_volume(client, record->name, /*force=*/false, owner.id);
      has_client = has_error_code(ended, ErrorCode::Conflict);
      if (!ended && !has_client) {
        co_return forward_error(ended);
      }
    }
    if (has_client) {
      co_return co_await open_incoming(client, agent_name, *record);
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
    co_return std::nullopt;
  }
  co_return co_await detach_volume(client, name, /*force=*/false, own->id);
}

}  // namespace firn
