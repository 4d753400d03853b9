// The snapshots of a mirror's volumes.
#pragma once

#include <functional>

#include "mirror/mirror_context.h"

namespace firn {

// The upper half of the id in the name of a mirror snapshot whose writes a demotion has set aside.
inline constexpr uint64_t kDivergedSnapshotTag = 0x44495647;

struct MirrorCatalog {
  // Reads the disks.
  static Task<Result<MirrorCatalog>> load(MirrorContext& context,
                                          std::vector<VolumeRecord> volumes);

  // Returns null for a missing snapshot.
  const SnapshotInfo* find_snapshot(size_t volume_index, std::string_view name) const;
  bool is_complete(std::string_view name) const;  // Whether every volume has it.
  // The complete mirror snapshots, oldest first, without partial ones.
  std::vector<std::string> list_complete_names() const;
  // Returns the last of those, or an empty string.
  std::string get_newest_complete_name() const;
  // Also considers incomplete ones.
  std::string get_newest_name() const;

  using Deleter = std::function<Task<Result<void>>(size_t volume_index, SnapshotChange)>;
  // Passes the selected snapshots to `deleter`, and forgets those for which it succeeds.
  Task<Result<void>> delete_snapshots(std::function<bool(const std::string&)> is_selected,
                                      Deleter deleter);
  // The same for one volume.
  Task<Result<void>> delete_volume_snapshots(size_t volume_index,
                                             std::function<bool(const std::string&)> is_selected,
                                             Deleter deleter);

  std::vector<std::vector<SnapshotInfo>> snapshots;  // By volume.
};

}  // namespace firn
