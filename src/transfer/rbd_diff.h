// The stream that Ceph's `rbd export-diff` writes: the banner, the names of up to two snapshots,
// the image size, written and zeroed ranges, and an end tag. It has no checksums.
#pragma once

#include <map>

#include "transfer/chunk.h"

namespace firn {

inline constexpr std::string_view kRbdDiffBanner = "rbd diff v1\n";

// Returns the nonzero id for the name of a snapshot, or for another text that identifies it.
SnapshotId hash_rbd_identity(std::string_view identity);

// Accepts arbitrary input. The id of a snapshot is a hash of its name, because the stream states
// nothing else about it.
class RbdDiffReader {
 public:
  // The format does not order its ranges, so they are sorted within this window.
  struct Window {
    uint64_t data_bytes = 128 * kMiB;
    size_t record_count = 131072;
  };

  // Reads the records that precede the first range.
  static Result<RbdDiffReader> open(ReadFunction read_input, Window window);
  // Its size is rounded up to whole sectors.
  const ImageDescription& get_image() const { return image_; }
  // A ChunkSource. Returns the last chunk only if the input ends with the end tag.
  Result<Chunk> read_chunk();

 private:
  RbdDiffReader(ReadFunction read_input, Window window)
      : read_input_(std::move(read_input)), window_(window) {}
  Result<void> read_bytes(std::span<uint8_t> destination);
  template <typename Integer>
  Result<Integer> read_integer();
  Result<void> read_snapshot(SnapshotId& id, std::string& name);
  Result<void> read_header();
  // Reads a range, the next part of a written one, or the end.
  Result<void> read_record();
  Result<void> read_range();
  Result<void> add_part(Chunk part);

  ReadFunction read_input_;
  Window window_;
  ImageDescription image_;
  uint64_t stated_size_bytes_ = 0;
  uint64_t input_offset_ = 0;
  std::optional<char> next_tag_;
  ByteRange unread_range_;  // The remainder of the current record.
  bool has_input_ended_ = false;
  std::map<uint64_t, Chunk> parts_;  // Read, but not returned yet. By offset.
  uint64_t part_data_bytes_ = 0;
  uint64_t image_offset_ = 0;  // The end of the last returned chunk.
};

}  // namespace firn
