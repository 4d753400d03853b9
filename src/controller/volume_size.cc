#include "controller/volume_size.h"

#include "format/root.h"
#include "metadata/mirror_records.h"
#include "metadata/volume_identity.h"

namespace firn {

Result<void> validate_volume_size(uint64_t size_bytes) {
  if (size_bytes == 0 || size_bytes % kSectorBytes != 0 || size_bytes > kVolumeBytesMax) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid volume size {} bytes: choose a positive multiple of {} up to {} TiB",
                      size_bytes, kSectorBytes, kVolumeBytesMax / kTiB);
  }
  return {};
}

Task<Result<VolumeRecord>> resize_volume(MetadataStore& metadata, std::string name,
                                         uint64_t size_bytes, std::optional<VolumeId> volume_id,
                                         std::optional<ProjectIdentity> required_project) {
  FIRN_CO_RETURN_IF_ERROR(validate_volume_size(size_bytes));
  const auto set_size = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_id(record, volume_id.value_or(record.id)));
    FIRN_RETURN_IF_ERROR(check_volume_project(record, required_project));
    FIRN_RETURN_IF_ERROR(check_not_retired(record));
    if (record.lifecycle != VolumeLifecycle::Ready) {
      return make_error(ErrorCode::Conflict,
                        "volume '{}' is being created or deleted; see `firn volume list`",
                        record.name);
    }
    FIRN_RETURN_IF_ERROR(check_not_standby(record));
    if (record.is_importing()) {
      return make_error(ErrorCode::Conflict,
                        "volume '{}' has an incomplete import; complete it first", record.name);
    }
    // The destination has opened the disk, and would give the guest the old size.
    if (record.incoming && size_bytes > record.size_bytes) {
      return make_error(ErrorCode::Conflict,
                        "volume '{}' is migrating to agent '{}'; resize it when that has ended",
                        record.name, record.incoming->agent_name);
    }
    if (size_bytes < record.size_bytes) {
      return make_error(ErrorCode::InvalidArgument,
                        "cannot shrink volume '{}' from {} to {} bytes: a volume can only grow; "
                        "trim it to free space, or copy it to a smaller volume",
                        record.name, record.size_bytes, size_bytes);
    }
    record.size_bytes = size_bytes;
    return {};
  };
  co_return co_await update_volume(metadata, name, set_size);
}

}  // namespace firn
