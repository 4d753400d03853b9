// Reads a snapshot of a Ceph image by running `rbd`. All calls block.
//
// A diff states only the names of its snapshots. Here an id is derived from those that Ceph has
// given to the image and the snapshot, so no other image or later snapshot of that name has it.
#pragma once

#include "support/child_process.h"
#include "support/image_input.h"
#include "transfer/rbd_diff.h"

namespace firn {

class RbdExport {
 public:
  struct Snapshot {
    SnapshotId id = 0;
    uint64_t sequence = 0;  // Ceph's id, which is higher for a later snapshot.
    std::string name;
  };

  // `specification` is [POOL/[NAMESPACE/]]IMAGE@SNAPSHOT.
  Result<void> find_snapshot(const std::string& specification);
  // These two require find_snapshot().
  const Snapshot& get_snapshot() const { return snapshot_; }
  const std::vector<Snapshot>& get_earlier_snapshots() const { return earlier_snapshots_; }

  // Starts the diff from `base`, one of get_earlier_snapshots(), or of the whole image.
  Result<void> start(std::optional<Snapshot> base, bool copies_whole_objects);
  // The rest requires start().
  const ImageDescription& get_image() const { return image_; }
  ImageInput& get_input() { return *input_; }
  // The source returns its last chunk only if `rbd` has succeeded, and both names still have their
  // ids. A copy has its own position.
  ChunkSource make_source();

 private:
  Result<std::vector<Snapshot>> list_snapshots() const;
  Result<size_t> read_output(std::span<uint8_t> destination);
  Result<void> check_ids() const;

  std::string image_name_;
  Snapshot snapshot_;
  std::vector<Snapshot> earlier_snapshots_;
  ImageDescription image_;
  std::optional<ImageInput> input_;
  std::optional<RbdDiffReader> reader_;
  ChildProcess process_;
};

}  // namespace firn
