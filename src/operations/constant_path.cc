#include "operations/constant_path.h"

#include <filesystem>

namespace firn {
namespace {

std::filesystem::path get_constant_path(const ClusterClient& client,
                                        const std::string& volume_name) {
  return std::filesystem::absolute(client.config.socket_directory) /
         fmt::format("volume-{}.sock", volume_name);
}

// Succeeds if `path` does not exist, or links to the socket of this agent's live attachment.
Result<void> check_link_target(const std::filesystem::path& path, const VolumeRecord& record,
                               const std::string& agent_name) {
  std::error_code error;
  const std::string linked_id = std::filesystem::read_symlink(path, error).stem().string();
  if (error == std::errc::no_such_file_or_directory) {
    return {};
  }
  if (error) {
    return make_system_error(error.value(), "read the link", path.string());
  }
  const std::optional<AttachmentRecord> own = find_agent_attachment(record, agent_name);
  if (!own || own->lost || format_id(own->id) != linked_id) {
    return make_error(ErrorCode::Conflict,
                      "{} links to attachment {}, which has ended, and its guest may remember "
                      "writes that the volume lacks; end that guest's process, run `firn volume "
                      "deactivate {}`, and repeat the command",
                      path.string(), linked_id, record.name);
  }
  return {};
}

}  // namespace

Task<Result<AttachVolumeRequest::Reply>> activate_with_constant_path(ClusterClient& client,
                                                                     std::string agent_name,
                                                                     AttachVolumeRequest request,
                                                                     MigrationPolicy policy) {
  const std::filesystem::path path = get_constant_path(client, request.name);
  // A refusal must not take the volume from its owner first.
  const auto record_before = co_await get_volume(*client.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record_before);
  FIRN_CO_RETURN_IF_ERROR(check_link_target(path, *record_before, agent_name));

  request.export_alias = request.name;
  auto reply = co_await activate_volume(client, agent_name, request, policy);
  FIRN_CO_RETURN_IF_ERROR(reply);
  const auto record = co_await get_volume(*client.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  // A reused or incoming attachment keeps the alias that it or its source was created with.
  const std::optional<AttachmentRecord> own = find_agent_attachment(*record, agent_name);
  if (!own || own->id != reply->attachment_id) {
    co_return make_error(ErrorCode::Conflict, "attachment {} of volume '{}' has ended meanwhile",
                         format_id(reply->attachment_id), request.name);
  }
  if (own->export_alias != request.name) {
    co_return make_error(ErrorCode::Conflict,
                         "volume '{0}' is active with export_alias='{1}', because its guest was "
                         "started without a constant path; run `firn volume deactivate {0}`",
                         request.name, own->export_alias);
  }
  std::error_code error;
  std::filesystem::create_symlink(reply->socket_path, path, error);
  if (error && error != std::errc::file_exists) {
    co_return make_system_error(error.value(), "create the link", path.string());
  }
  FIRN_CO_RETURN_IF_ERROR(check_link_target(path, *record, agent_name));
  reply->socket_path = path.string();
  reply->export_name = request.name;
  co_return reply;
}

std::optional<AttachmentId> find_linked_attachment(const ClusterClient& client,
                                                   const std::string& volume_name) {
  std::error_code error;
  const Result<uint64_t> id = parse_id(
      std::filesystem::read_symlink(get_constant_path(client, volume_name), error).stem().string());
  return id ? std::optional(*id) : std::nullopt;
}

Result<void> remove_constant_path(const ClusterClient& client, const std::string& volume_name) {
  const std::filesystem::path path = get_constant_path(client, volume_name);
  std::error_code error;
  std::filesystem::remove(path, error);
  if (error) {
    return make_system_error(error.value(), "remove the link", path.string());
  }
  return {};
}

}  // namespace firn
