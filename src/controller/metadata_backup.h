// A copy of every key of the metadata store. metadata_rebuild.h restores it.
#pragma once

#include <string>
#include <string_view>

#include "metadata/metadata_store.h"

namespace firn {

struct MetadataBackup {
  uint64_t cluster_id = 0;
  KeyValueList content;  // From one revision.
};

Task<Result<MetadataBackup>> create_metadata_backup(MetadataStore& metadata, uint64_t cluster_id);

// The encoding has a format version and a checksum.
std::string encode_metadata_backup(const MetadataBackup& backup);
// Accepts arbitrary input.
Result<MetadataBackup> decode_metadata_backup(std::string_view bytes);

}  // namespace firn
