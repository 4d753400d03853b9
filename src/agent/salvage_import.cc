#include "agent/salvage_import.h"

#include <algorithm>

#include "metadata/volume_identity.h"

namespace firn {

uint64_t generate_transfer_id(Runtime& runtime) {
  return std::max<uint64_t>(runtime.generate_random(), 1);
}

Task<Result<VolumeRecord>> begin_salvage_import(MetadataStore& metadata,
                                                const SalvageVolumeRequest& request,
                                                uint64_t size_bytes, uint64_t transfer_id) {
  const auto begin_import = [=](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_id(record, request.destination_id.value_or(record.id)));
    if (record.generation != 0 || record.origin || record.size_bytes < size_bytes) {
      return make_error(ErrorCode::Conflict,
                        "destination {} must be a new volume of at least {} bytes", record.name,
                        size_bytes);
    }
    record.import = {.transfer_id = transfer_id};
    return {};
  };
  return update_volume(metadata, request.destination_name, begin_import);
}

Task<Result<VolumeRecord>> complete_salvage_import(MetadataStore& metadata,
                                                   const VolumeRecord& destination,
                                                   uint64_t transfer_id) {
  const auto complete_import = [transfer_id,
                                volume_id = destination.id](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_id(record, volume_id));
    if (!record.import || record.import->transfer_id != transfer_id) {
      return make_error(ErrorCode::Conflict,
                        "another command has replaced the salvage to volume {}", record.name);
    }
    record.import->complete = true;
    return {};
  };
  return update_volume(metadata, destination.name, complete_import);
}

}  // namespace firn
