#include "transfer/rbd_diff.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/text.h"
#include "format/root.h"

namespace firn {
namespace {

constexpr char kBaseSnapshotTag = 'f';
constexpr char kSnapshotTag = 't';
constexpr char kSizeTag = 's';
constexpr char kWriteTag = 'w';
constexpr char kZeroTag = 'z';
constexpr char kEndTag = 'e';
constexpr uint32_t kSnapshotNameBytesMax = 4096;

}  // namespace

SnapshotId hash_rbd_identity(std::string_view identity) {
  const ByteSpan bytes = as_byte_span(identity);
  return std::max<SnapshotId>(::crc64_ecma_refl_base(0, bytes.data(), bytes.size()), 1);
}

Result<void> RbdDiffReader::read_bytes(std::span<uint8_t> destination) {
  const Result<size_t> filled_size = read_input_(destination);
  FIRN_RETURN_IF_ERROR(filled_size);
  input_offset_ += *filled_size;
  if (*filled_size < destination.size()) {
    return make_error(ErrorCode::Corrupt, "the rbd diff is truncated after {} bytes",
                      input_offset_);
  }
  return {};
}

template <typename Integer>
Result<Integer> RbdDiffReader::read_integer() {
  std::array<uint8_t, sizeof(Integer)> bytes{};
  FIRN_RETURN_IF_ERROR(read_bytes(bytes));
  return decode_value<Integer>(bytes);
}

Result<void> RbdDiffReader::read_snapshot(SnapshotId& id, std::string& name) {
  const Result<uint32_t> size = read_integer<uint32_t>();
  FIRN_RETURN_IF_ERROR(size);
  if (*size > kSnapshotNameBytesMax) {
    return make_error(ErrorCode::Corrupt, "a snapshot name has {} bytes, and the limit is {}",
                      *size, kSnapshotNameBytesMax);
  }
  std::vector<uint8_t> bytes(*size);
  FIRN_RETURN_IF_ERROR(read_bytes(bytes));
  id = hash_rbd_identity(as_string_view(bytes));
  name = absl::CHexEscape(std::string(as_string_view(bytes)));
  return {};
}

Result<void> RbdDiffReader::read_header() {
  std::array<uint8_t, kRbdDiffBanner.size()> banner{};
  FIRN_RETURN_IF_ERROR(read_bytes(banner));
  if (as_string_view(banner) != kRbdDiffBanner) {
    return make_error(ErrorCode::Corrupt, "expected the banner {}", quote_text(kRbdDiffBanner));
  }
  // A tag that is repeated ends the header too, and read_record() refuses it.
  while (!next_tag_) {
    const Result<char> tag = read_integer<char>();
    FIRN_RETURN_IF_ERROR(tag);
    if (*tag == kBaseSnapshotTag && image_.base_snapshot_id == 0) {
      FIRN_RETURN_IF_ERROR(read_snapshot(image_.base_snapshot_id, image_.base_snapshot_name));
    } else if (*tag == kSnapshotTag && image_.snapshot_id == 0) {
      FIRN_RETURN_IF_ERROR(read_snapshot(image_.snapshot_id, image_.snapshot_name));
    } else if (*tag == kSizeTag && stated_size_bytes_ == 0) {
      const Result<uint64_t> size_bytes = read_integer<uint64_t>();
      FIRN_RETURN_IF_ERROR(size_bytes);
      stated_size_bytes_ = *size_bytes;
      next_tag_ = *size_bytes == 0 ? std::optional(*tag) : std::nullopt;
    } else {
      next_tag_ = *tag;
    }
  }
  if (stated_size_bytes_ == 0 || stated_size_bytes_ > kVolumeBytesMax) {
    return make_error(ErrorCode::InvalidArgument,
                      "the image has size_bytes={}, but a volume has 1 to {}", stated_size_bytes_,
                      kVolumeBytesMax);
  }
  image_.size_bytes = round_up(stated_size_bytes_, kSectorBytes);
  image_.volume_name = "IMAGE";
  return {};
}

Result<RbdDiffReader> RbdDiffReader::open(ReadFunction read_input, Window window) {
  RbdDiffReader reader(std::move(read_input), window);
  FIRN_RETURN_IF_ERROR(reader.read_header());
  return reader;
}

Result<void> RbdDiffReader::read_range() {
  const Result<uint64_t> offset = read_integer<uint64_t>();
  FIRN_RETURN_IF_ERROR(offset);
  const Result<uint64_t> size = read_integer<uint64_t>();
  FIRN_RETURN_IF_ERROR(size);
  if (*offset > stated_size_bytes_ || *size > stated_size_bytes_ - *offset) {
    return make_error(ErrorCode::Corrupt,
                      "the rbd diff has a range with offset={} size={} in an image of {} bytes",
                      *offset, *size, stated_size_bytes_);
  }
  if (*size != 0 && (*offset % kSectorBytes != 0 ||
                     (*size % kSectorBytes != 0 && *offset + *size != stated_size_bytes_))) {
    return make_error(ErrorCode::InvalidArgument,
                      "the rbd diff has a range with offset={} size={}, which is no run of "
                      "512-byte sectors; repeat the export with --whole-object",
                      *offset, *size);
  }
  unread_range_ = {*offset, *size};
  return {};
}

Result<void> RbdDiffReader::read_record() {
  if (unread_range_.size == 0) {
    const Result<char> tag = next_tag_ ? Result<char>(*next_tag_) : read_integer<char>();
    next_tag_.reset();
    FIRN_RETURN_IF_ERROR(tag);
    if (*tag == kEndTag) {
      std::array<uint8_t, 1> byte{};
      const Result<size_t> excess_size = read_input_(byte);
      FIRN_RETURN_IF_ERROR(excess_size);
      if (*excess_size != 0) {
        return make_error(ErrorCode::Corrupt,
                          "data follows the end of the rbd diff at byte {}; apply one at a time",
                          input_offset_);
      }
      has_input_ended_ = true;
      return {};
    }
    if (*tag != kWriteTag && *tag != kZeroTag) {
      return make_error(ErrorCode::Corrupt, "byte {} of the rbd diff is the unexpected tag {}",
                        input_offset_ - 1, quote_text({&*tag, 1}));
    }
    FIRN_RETURN_IF_ERROR(read_range());
    if (*tag == kZeroTag || unread_range_.size == 0) {
      const ByteRange range = std::exchange(unread_range_, {});
      return add_part({range.offset, range.offset + round_up(range.size, kSectorBytes)});
    }
  }
  const uint64_t size = std::min(unread_range_.size, kChunkDataBytesMax);
  Chunk part{unread_range_.offset, unread_range_.offset + round_up(size, kSectorBytes)};
  part.data = Buffer::allocate(part.end_offset - part.offset);
  std::ranges::fill(part.data.get_span().subspan(size), 0);
  FIRN_RETURN_IF_ERROR(read_bytes(part.data.get_span().first(size)));
  unread_range_ = {unread_range_.offset + size, unread_range_.size - size};
  const size_t allocated_size = part.data.size();
  remove_zero_blocks(part, part.offset);
  // A slice would keep more memory than the window counts.
  if (part.data.size() < allocated_size) {
    part.data = part.data.empty() ? Buffer() : Buffer::copy_from(part.data.get_span());
  }
  return add_part(std::move(part));
}

Result<void> RbdDiffReader::add_part(Chunk part) {
  if (part.offset == part.end_offset) {
    return {};
  }
  const auto next = parts_.lower_bound(part.offset);
  const uint64_t free_offset =
      next == parts_.begin() ? image_offset_ : std::prev(next)->second.end_offset;
  if (part.offset < free_offset || (next != parts_.end() && next->first < part.end_offset)) {
    return make_error(ErrorCode::InvalidArgument,
                      "the range at offset={} of the rbd diff overlaps an earlier one, or is more "
                      "than {} bytes or {} records out of order; use `rbd export` instead",
                      part.offset, window_.data_bytes, window_.record_count);
  }
  if (image_.base_snapshot_id != 0) {
    part.ranges = fill_gaps(part);
  }
  part_data_bytes_ += part.data.size();
  const uint64_t offset = part.offset;
  parts_.emplace_hint(next, offset, std::move(part));
  return {};
}

Result<Chunk> RbdDiffReader::read_chunk() {
  Chunk chunk{.offset = image_offset_};
  BufferChain data;
  for (uint64_t data_bytes = 0;;) {
    // The part that ends the image must wait for the end tag.
    while (!has_input_ended_ &&
           (parts_.empty() || parts_.begin()->second.end_offset == image_.size_bytes ||
            (part_data_bytes_ <= window_.data_bytes && parts_.size() <= window_.record_count))) {
      FIRN_RETURN_IF_ERROR(read_record());
    }
    if (parts_.empty()) {
      image_offset_ = image_.size_bytes;
      break;
    }
    const Chunk& part = parts_.begin()->second;
    data_bytes += part.data.size();
    if (data_bytes > kChunkDataBytesMax ||
        chunk.ranges.size() + part.ranges.size() > kChunkRangeCountMax) {
      break;
    }
    chunk.ranges.insert(chunk.ranges.end(), part.ranges.begin(), part.ranges.end());
    if (!part.data.empty()) {
      data.push_back(part.data);
    }
    image_offset_ = part.end_offset;
    part_data_bytes_ -= part.data.size();
    parts_.erase(parts_.begin());
  }
  chunk.end_offset = image_offset_;
  chunk.data = data.size() == 1 ? data[0] : concatenate_buffers(data);
  chunk.data_checksum = compute_checksum(chunk.data.get_span());
  return chunk;
}

}  // namespace firn
