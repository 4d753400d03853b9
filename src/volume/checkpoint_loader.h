// Reads a checkpoint into an empty VolumeStore.
#pragma once

#include "volume/volume_store.h"

namespace firn {

// Reads the directory that `root` refers to. Requires `root.directory`.
Task<Result<Directory>> read_directory(VolumeStore& store, const Root& root);

// Fills the extent table from `root`, and gives the block map its pages without loading them.
Task<Result<void>> load_checkpoint(VolumeStore& store, const Root& root);

}  // namespace firn
