// An import without checksums stays incomplete after its last write, until it is verified.
#pragma once

#include "metadata/records.h"

namespace firn {

// Implies `record.is_importing()`. All data is saved, but it may differ from the source.
inline bool is_unverified(const VolumeRecord& record) {
  return record.is_importing() && record.import->image_checksum;
}

}  // namespace firn
