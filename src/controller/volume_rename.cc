#include "controller/volume_rename.h"

#include "controller/snapshot_metadata.h"
#include "metadata/recorded_garbage.h"
#include "metadata/volume_identity.h"

namespace firn {
namespace {

constexpr int kAttemptCountMax = 5;

// The name selects the agent's thread and the file of the write buffer.
Result<void> check_renamable(const VolumeRecord& record, VolumeId volume_id) {
  FIRN_RETURN_IF_ERROR(check_identity(record, volume_id));
  if (record.attachment || !record.snapshot_attachments.empty()) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' or a snapshot of it is attached; detach it before the rename",
                      record.name);
  }
  if (record.is_importing()) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' has an incomplete import; complete it first", record.name);
  }
  return {};
}

}  // namespace

Task<Result<VolumeRecord>> rename_volume(MetadataStore& metadata, VolumeRecord volume,
                                         std::string new_name,
                                         std::optional<ProjectIdentity> required_project) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", new_name));
  const std::string key = get_record_key<VolumeRecord>(volume.name);
  const std::string new_key = get_record_key<VolumeRecord>(new_name);
  Result<Revision> moved;
  for (int attempt_index = 0; attempt_index < kAttemptCountMax; ++attempt_index) {
    const Result<KeyValue> entry = co_await metadata.get(key);
    FIRN_CO_RETURN_IF_ERROR(entry);
    // Read second, so that it shows an earlier attempt that has removed `key`.
    const auto existing = co_await find_record<VolumeRecord>(metadata, new_name);
    FIRN_CO_RETURN_IF_ERROR(existing);
    if (*existing && (*existing)->id == volume.id) {
      FIRN_CO_RETURN_IF_ERROR(check_volume_project(**existing, required_project));
      co_return **existing;
    }
    if (*existing) {
      co_return make_error(ErrorCode::AlreadyExists,
                           "the volume name '{}' is in use; choose another name", new_name);
    }
    // `new_name` may be that of a volume whose record is still to be restored.
    FIRN_CO_RETURN_IF_ERROR(co_await check_records_complete(metadata));
    auto decoded = decode_optional_record<VolumeRecord>(*entry);
    FIRN_CO_RETURN_IF_ERROR(decoded);
    if (!*decoded) {
      co_return make_error(ErrorCode::NotFound, "volume '{}' was deleted or renamed", volume.name);
    }
    VolumeRecord& record = **decoded;
    FIRN_CO_RETURN_IF_ERROR(check_volume_project(record, required_project));
    FIRN_CO_RETURN_IF_ERROR(check_renamable(record, volume.id));
    record.name = new_name;
    if (record.is_salvaging()) {
      // The disks do not learn this generation, so the salvage continues.
      ++record.salvage_generation;
      ++record.salvage_rename_count;
    }
    ++record.generation;        // Replaces a writer in the controller, which has the old name.
    ++record.settings_version;  // Lets the disks expose a store that is rolled back to that name.
    request_reclaim_of_garbage(record);
    FIRN_CO_RETURN_IF_ERROR(check_counter_limits(record));
    moved =
        co_await metadata.compare_and_move(key, entry->revision, new_key, encode_record(record));
    if (moved) {
      co_return record;
    }
  }
  co_return forward_error(moved);
}

}  // namespace firn
