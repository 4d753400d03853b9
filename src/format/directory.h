// The directory of a checkpoint: the extent table, and the location of every map page.
#pragma once

#include <vector>

#include "base/ids.h"
#include "format/envelope.h"
#include "format/map_page.h"
#include "format/root.h"
#include "format/snapshot_catalog.h"

namespace firn {

struct DirectoryExtent {
  uint32_t extent_index = 0;
  ExtentId extent_id;
  uint64_t nonce = 0;
  uint16_t column_index = 0;
  uint16_t stored_blocks = 0;
  ExtentKind kind = ExtentKind::Log;
  uint32_t retained_bytes = 0;  // See Extent.
  FIRN_FIELDS(extent_index, extent_id, nonce, column_index, stored_blocks, kind, retained_bytes)
};

struct DirectoryChunk {
  uint32_t page_index = 0;
  ChunkLocation chunk;
  FIRN_FIELDS(page_index, chunk)
};

struct Directory {
  static constexpr FormatType kFormat{"FDIR", 1, "checkpoint directory"};

  std::vector<DirectoryExtent> extents;  // By ascending index.
  std::vector<DirectoryChunk> chunks;    // By ascending page, and in order within a page.
  uint64_t live_bytes = 0;               // An estimate of the mapped bytes.
  SnapshotCatalog catalog;
  FIRN_FIELDS(extents, chunks, live_bytes, catalog)
  FIRN_ADDED_FIELDS(catalog.deleted_snapshots)
};

// Lists the parts of a directory, or of a lower index, that does not fit in one record.
struct DirectoryIndex {
  static constexpr FormatType kFormat{"FIDX", 1, "checkpoint directory index"};

  std::vector<StoredRange> parts;
  FIRN_FIELDS(parts)
};

}  // namespace firn
