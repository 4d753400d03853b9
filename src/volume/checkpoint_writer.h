// Stores the pages and the directory of a checkpoint while the map keeps changing.
#pragma once

#include <vector>

#include "volume/volume_store.h"
#include "volume/work_pacer.h"

namespace firn {

// Stores the pages of BlockMap::take_dirty_pages(), as they were at that call.
Task<> write_map_pages(VolumeStore& store, const PageSet& pages, WorkPacer& pacer);

// Lists all extents except `deleted_extents` (ascending), and the latest image of every page.
Task<Directory> build_directory(VolumeStore& store, const std::vector<uint32_t>& deleted_extents,
                                WorkPacer& pacer);

// Stores `directory` and sets its location in `root`. Returns the records that hold it, which count
// as live until the caller removes their bytes.
Task<std::vector<ChunkLocation>> write_directory(VolumeStore& store, const Directory& directory,
                                                 Root& root, WorkPacer& pacer);

}  // namespace firn
