// The snapshots of a volume, what its clones need of it, and what it needs of its ancestors.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clone_origin.h"
#include "format/map_page.h"
#include "format/root.h"

namespace firn {

inline constexpr size_t kSnapshotCountMax = 1024;
inline constexpr size_t kDeletedSnapshotCountMax = 16;
inline constexpr size_t kCloneCountMax = 65536;
// The columns of a volume and of all its ancestors share one 16-bit index.
inline constexpr size_t kAncestorCountMax = 128;

struct ChunkLocation {
  Location location;
  uint32_t size = 0;
  FIRN_FIELDS(location, size)
  bool operator==(const ChunkLocation&) const = default;
};

// An envelope that is stored like the directory of a root.
struct StoredBlob {
  StoredRange top;
  uint8_t depth = 0;
  std::vector<ChunkLocation> records;  // Of all levels.
  FIRN_FIELDS(top, depth, records)
};

// The upper half of the `request_id` of a snapshot that a project's token has created.
inline constexpr uint64_t kTenantRequestTag = 0x544E4E54;
constexpr uint64_t make_tenant_request_id(uint64_t request_id) {
  return (kTenantRequestTag << 32) | (request_id & UINT32_MAX);
}

struct SnapshotEntry {
  SnapshotId id = 0;
  uint64_t request_id = 0;
  std::string name;
  uint64_t size_bytes = 0;
  uint64_t created_unix_seconds = 0;
  StoredBlob directory;  // Lists only chunks. They refer to the volume's current extent table.
  FIRN_FIELDS(id, request_id, name, size_bytes, created_unix_seconds, directory)

  bool is_created_by_tenant() const { return request_id >> 32 == kTenantRequestTag; }
};

// Tells a snapshot of a group that was deleted from one that was never created.
struct DeletedSnapshot {
  uint64_t request_id = 0;
  uint64_t created_unix_seconds = 0;
  FIRN_FIELDS(request_id, created_unix_seconds)
};

// The state of a snapshot from which clones start. The extents that it refers to are never moved.
// It outlives the snapshot.
struct CloneBase {
  SnapshotId snapshot_id = 0;
  uint64_t size_bytes = 0;
  StoredBlob directory;  // Complete: it is the directory of each clone's first root.
  std::vector<VolumeId> clone_ids;
  FIRN_FIELDS(snapshot_id, size_bytes, directory, clone_ids)
};

struct SnapshotCatalog {
  std::vector<SnapshotEntry> snapshots;  // Oldest first.
  std::vector<CloneBase> clone_bases;
  // Parent first. Their columns follow the volume's own in the extent table's column index.
  std::vector<Ancestor> ancestors;
  std::optional<StoredBlob> moves;  // A MoveList that not every map reflects yet.
  bool sweep_due = false;
  bool flatten_requested = false;
  // The kDeletedSnapshotCountMax that were created last, in that order. Encoded by the Directory,
  // because this struct cannot gain fields.
  std::vector<DeletedSnapshot> deleted_snapshots;
  FIRN_FIELDS(snapshots, clone_bases, ancestors, moves, sweep_due, flatten_requested)

  std::vector<VolumeId> list_clone_ids() const {
    std::vector<VolumeId> ids;
    for (const CloneBase& base : clone_bases) {
      ids.insert(ids.end(), base.clone_ids.begin(), base.clone_ids.end());
    }
    return ids;
  }
};

// Sectors that have been copied. Both copies exist until no map refers to the source.
struct Move {
  Location source;
  Location destination;
  uint32_t sector_count = 0;
  FIRN_FIELDS(source, destination, sector_count)
};

struct MoveList {
  static constexpr FormatType kFormat{"FMOV", 1, "move list"};

  std::vector<Move> moves;               // By ascending, disjoint source.
  std::vector<uint32_t> victim_indexes;  // The extents that are being emptied.
  FIRN_FIELDS(moves, victim_indexes)
};

}  // namespace firn
