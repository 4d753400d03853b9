// Keeps a volume's extents off disks that were formatted for much larger ones.
#pragma once

#include <span>
#include <vector>

#include "controller/copysets.h"

namespace firn {

// Whether extents of `extent_blocks` fit `disk`, and can use most of its capacity. Repairs and
// drains need only the former.
bool can_fill_disk(uint32_t extent_blocks, const PlacementDisk& disk);

// Returns the subset of `disks` with the most free space that one extent size can fill, and that
// spans enough failure domains and `disk_count_min` disks. Returns all `disks` if none exists.
std::vector<PlacementDisk> select_disks_of_similar_extents(std::span<const PlacementDisk> disks,
                                                           size_t disk_count_min);

}  // namespace firn
