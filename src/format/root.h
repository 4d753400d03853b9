// The root of a checkpoint: where the block map is, and where log replay starts.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "format/envelope.h"

namespace firn {

// Leaves room for the storage server's own header in a 4 KiB root slot.
inline constexpr size_t kRootBytesMax = 3584;
inline constexpr uint32_t kColumnCountMax = 342;
inline constexpr uint64_t kVolumeBytesMax = uint64_t{8} << 40;

// Everything needed to read a byte range of an extent without an extent table.
struct StoredRange {
  ExtentId extent_id;
  uint64_t nonce = 0;
  uint32_t column_index = 0;
  uint32_t offset = 0;  // In data bytes: block trailers are not counted.
  uint32_t size = 0;
  ExtentKind kind = ExtentKind::Map;
  FIRN_FIELDS(extent_id, nonce, column_index, offset, size, kind)
  bool operator==(const StoredRange&) const = default;
};

// A volume whose extents a clone reads.
struct Ancestor {
  VolumeId volume_id = 0;
  std::string name;  // At the time of cloning.
  uint32_t column_count = 0;
  FIRN_FIELDS(volume_id, name, column_count)
};

// The last epoch that recovery found of an attachment that ended uncleanly.
struct RecoveredEpoch {
  AttachmentId attachment_id = 0;
  uint64_t epoch = 0;
  FIRN_FIELDS(attachment_id, epoch)
};

// A position in the write history of one attachment.
struct Watermark {
  uint64_t sequence = 0;  // The last included operation.
  uint64_t epoch = 0;     // The last epoch that an included operation closed.
  FIRN_FIELDS(sequence, epoch)
};

// An import that has not saved all of its data. The snapshot ids are those of ImportRecord.
struct IncompleteImport {
  uint64_t base_snapshot_id = 0;
  uint64_t snapshot_id = 0;
  FIRN_FIELDS(base_snapshot_id, snapshot_id)
};

// The settings that give a checkpoint's content its meaning. Labels follow the volume's record
// asynchronously, so a rebuild of the metadata takes these from the root.
struct RootSettings {
  uint64_t size_bytes = 0;  // No log entry or map page after this root exceeds it.
  std::optional<IncompleteImport> import;
  bool has_clones = false;
  bool is_retired = false;  // The volume was deleted, and its map is empty.
  FIRN_FIELDS(size_bytes, import, has_clones, is_retired)
};

// The root of a new volume that is no clone is value-initialized except for `volume_id`. A
// column that is added later starts with a placeholder, whose `volume_id` is 0 too.
struct Root {
  static constexpr FormatType kFormat{"FROT", 1, "checkpoint root"};

  VolumeId volume_id = 0;
  GenerationStamp stamp;
  AttachmentId attachment_id = 0;
  std::optional<RecoveredEpoch> predecessor;  // What the attach of `attachment_id` reports.
  Watermark start;                            // S: the map contains every operation up to it.
  uint64_t end_sequence = 0;                  // E: the map contains no operation after it.
  uint64_t first_entry_index = 0;
  // Per column, the counter of the first log extent that may hold entries after S, or 0 if omitted.
  // Its size is the directory's number of own columns; empty means the volume's initial number.
  std::vector<uint32_t> tail_extent_counters;
  // The directory is the concatenation of its chunks, listed by `directory_depth` levels of index.
  std::optional<StoredRange> directory;
  uint8_t directory_depth = 0;
  // Set in the first root of a clone. The directory is then the parent's, with its column indexes.
  std::optional<Ancestor> parent;
  RootSettings settings;
  // When the last write or zeroing up to S was acknowledged, and likewise the last one that the
  // recovery of `predecessor` found. 0 if unknown.
  uint64_t write_unix_us = 0;
  uint64_t predecessor_write_unix_us = 0;
  // The stored blocks of the directory's extents hold no log entry of this generation from this
  // index on. They may hold entries after E. 0 if unknown.
  uint64_t entry_end_index = 0;
  FIRN_FIELDS(volume_id, stamp, attachment_id, predecessor, start, end_sequence, first_entry_index,
              tail_extent_counters, directory, directory_depth, parent, settings)
  FIRN_ADDED_FIELDS(write_unix_us, predecessor_write_unix_us, entry_end_index)
};

}  // namespace firn
