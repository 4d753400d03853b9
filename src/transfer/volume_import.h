// Writes a full image to a new volume, or an incremental image to a volume that holds its base.
#pragma once

#include "transfer/transfer.h"

namespace firn {

struct ImportOptions {
  std::string volume_name;
  ImageDescription image;
  // Skips the check that the volume holds the base of an incremental image.
  bool assume_base = false;
  // Sends the request to the controller. May add the stripe width and the settings.
  std::function<Task<Result<EmptyReply>>(CreateVolumeRequest)> create_volume;
  // If set, the import fails unless this is still the volume, and it has not been attached since.
  std::optional<VolumeRecord> confirmed_volume;
  // If set, is applied to the record in the change that begins the import.
  std::function<void(VolumeRecord&)> change_settings;
  // Lets a full image replace the content of an existing volume. A volume that is larger than the
  // image keeps its size, and reads as zeros after it.
  bool replaces_content = false;
  // The image has no checksums, so the import ends with is_unverified().
  bool needs_verification = false;
  // VOLUME@NAME of the snapshot whose rollback undoes the import, if any. Only errors name it.
  std::string previous_snapshot_name;
};

// Returns true if `volume` is unchanged since it received the whole snapshot `snapshot_id`.
bool holds_snapshot(const VolumeRecord& volume, SnapshotId snapshot_id);

// Fails if the state of the existing `volume` forbids the import.
Result<void> check_importable(const VolumeRecord& volume, const ImportOptions& options);

// On success the image is saved and the volume is detached. From before the first write until then,
// the volume has VolumeRecord::is_importing(), also after a failure or a crash. Another call with
// the same image completes the import, and makes a call that still runs fail.
Task<Result<TransferProgress>> import_volume(TransferEnvironment environment, ImportOptions options,
                                             ChunkSource source);

}  // namespace firn
