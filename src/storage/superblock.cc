#include "storage/superblock.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/text.h"
#include "format/chunk.h"
#include "storage/block_io.h"
#include "storage/disk_claim.h"

namespace firn::storage {
namespace {

constexpr uint64_t kInspectedBytes = kMiB;  // At each end of the device.
constexpr uint64_t kJournalBytesPerSlot = 256;
constexpr uint64_t kDeviceBytesPerColumn = kMiB;
constexpr uint64_t kColumnCapacityMin = 48;
constexpr uint64_t kColumnCapacityMax = 16384;
constexpr uint64_t kSlotCountMin = 4;
constexpr size_t kHostOffset = 256;  // In the sector of the superblock.

// Version 3 adds no field. It keeps releases that allocate whole slots from opening the disk.
struct StoredSuperblock {
  static constexpr FormatType kFormat{Superblock::kFormat.magic, 3, Superblock::kFormat.name, 2};

  Superblock superblock;
  uint64_t first_slot_offset = 0;  // 0 unless the disk has grown.
  FIRN_FIELDS(superblock, first_slot_offset)
};

// Returns one block.
Buffer encode_superblock(const Superblock& superblock) {
  const Buffer envelope =
      encode_envelope(StoredSuperblock{superblock, superblock.first_slot_offset.value_or(0)});
  Buffer block = pad_to_blocks(envelope.get_span());
  if (superblock.host) {
    const Buffer host = encode_envelope(*superblock.host);
    FIRN_CHECK(kHostOffset + host.size() <= kSectorBytes);
    std::memcpy(block.data() + kHostOffset, host.data(), host.size());
  }
  return block;
}

Result<Superblock> decode_layout(ByteSpan bytes) {
  Result<Superblock> superblock = decode_envelope<Superblock>(bytes);
  if (!has_error_code(superblock, ErrorCode::UnsupportedVersion)) {
    return superblock;
  }
  Result<StoredSuperblock> stored = decode_envelope<StoredSuperblock>(bytes);
  FIRN_RETURN_IF_ERROR(stored);
  if (stored->first_slot_offset != 0) {
    stored->superblock.first_slot_offset = stored->first_slot_offset;
  }
  return stored->superblock;
}

// A chunk address has 32 bits.
uint32_t get_slot_count_max(uint32_t extent_blocks) {
  return std::numeric_limits<uint32_t>::max() / (extent_blocks / get_chunk_blocks(extent_blocks));
}

// A damaged host counts as none, for which a server consults the metadata store.
Result<Superblock> decode_any_version(ByteSpan bytes) {
  Result<Superblock> superblock = decode_layout(bytes);
  FIRN_RETURN_IF_ERROR(superblock);
  const Result<DiskHost> host =
      decode_envelope<DiskHost>(bytes.subspan(std::min(kHostOffset, bytes.size())));
  if (host) {
    superblock->host = *host;
  } else if (host.error().code == ErrorCode::UnsupportedVersion) {
    return forward_error(host);
  }
  return superblock;
}

// The copies differ after an interrupted formatting or growth, or after damage.
auto get_copy_rank(const Superblock& copy) {
  return std::tuple(copy.format_complete, copy.slot_count, copy.host.has_value());
}

bool is_zero(const Buffer& bytes) {
  return *bytes.data() == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

// Reads a range in which an unreadable block prevents formatting.
Task<Result<void>> check_range_is_empty(DiskFile& file, uint64_t offset, uint64_t size) {
  const Buffer bytes = Buffer::allocate_aligned(size);
  FIRN_CO_RETURN_IF_ERROR(co_await file.read(offset, bytes));
  // A host claims a device before it formats it.
  for (const uint64_t claim_offset : {kClaimOffset, kContenderOffset}) {
    if (offset <= claim_offset && claim_offset < offset + size) {
      const Buffer block = bytes.slice(claim_offset - offset, kBlockBytes);
      if (decode_envelope<DiskClaim>(block.get_span())) {
        std::memset(block.data(), 0, block.size());
      }
    }
  }
  if (!is_zero(bytes)) {
    co_return make_error(ErrorCode::AlreadyExists,
                         "the device holds other data and was not formatted; check the path, or "
                         "write zeros to its first and last MiB to discard that data");
  }
  co_return Result<void>();
}

}  // namespace

Result<Superblock> plan_disk_layout(uint64_t device_bytes, uint32_t extent_blocks) {
  if (extent_blocks == 0 || extent_blocks > kExtentBlocksMax) {
    return make_error(ErrorCode::InvalidArgument, "extent_blocks={} is outside [1, {}]",
                      extent_blocks, kExtentBlocksMax);
  }
  Superblock layout{.extent_blocks = extent_blocks};
  const uint64_t slot_count_max =
      std::min<uint64_t>(device_bytes / layout.get_slot_bytes(), get_slot_count_max(extent_blocks));
  layout.column_count_max =
      std::clamp(device_bytes / kDeviceBytesPerColumn, kColumnCapacityMin, kColumnCapacityMax);
  layout.journal_area_blocks =
      layout.column_count_max +
      divide_rounding_up((slot_count_max * kJournalBytesPerSlot) + layout.get_label_bytes_max(),
                         kBlockBytes);
  if (device_bytes < layout.get_slot_offset(kSlotCountMin)) {
    return make_error(ErrorCode::InvalidArgument,
                      "the device is too small: size={} minimum={} for extent_blocks={}",
                      device_bytes, layout.get_slot_offset(kSlotCountMin), extent_blocks);
  }
  layout.slot_count = std::min(
      slot_count_max, (device_bytes - layout.get_slot_offset(0)) / layout.get_slot_bytes());
  return layout;
}

std::optional<Superblock> plan_disk_growth(const Superblock& current, uint64_t device_bytes) {
  const Result<Superblock> formatted = plan_disk_layout(device_bytes, current.extent_blocks);
  if (!formatted) {
    return std::nullopt;
  }
  Superblock grown = current;
  grown.column_count_max = std::max(current.column_count_max, formatted->column_count_max);
  grown.journal_area_blocks = std::max(current.journal_area_blocks, formatted->journal_area_blocks);
  grown.first_slot_offset = current.get_slot_offset(0);
  const uint64_t metadata_bytes = *grown.first_slot_offset + grown.get_journal_bytes();
  grown.slot_count = std::min<uint64_t>(
      formatted->slot_count,
      (device_bytes - std::min(device_bytes, metadata_bytes)) / grown.get_slot_bytes());
  if (grown.slot_count <= current.slot_count ||
      grown.get_journal_offset(0, 0) < current.get_end_offset()) {
    return std::nullopt;
  }
  return grown;
}

Result<Superblock> decode_superblock(ByteSpan bytes, uint64_t device_bytes) {
  Result<Superblock> superblock = decode_any_version(bytes);
  FIRN_RETURN_IF_ERROR(superblock);
  const uint64_t first_slot_offset = superblock->first_slot_offset.value_or(kJournalOffset);
  if (superblock->disk_id == 0 || superblock->extent_blocks == 0 ||
      superblock->extent_blocks > kExtentBlocksMax || superblock->slot_count == 0 ||
      superblock->slot_count > get_slot_count_max(superblock->extent_blocks) ||
      superblock->journal_area_blocks == 0 || first_slot_offset < kJournalOffset ||
      first_slot_offset > device_bytes || first_slot_offset % kBlockBytes != 0) {
    return make_error(ErrorCode::Corrupt, "disk superblock has an invalid layout");
  }
  if (const uint64_t end = superblock->get_end_offset(); end > device_bytes) {
    return make_error(ErrorCode::Corrupt, "the device is truncated: size={} formatted_size={}",
                      device_bytes, end);
  }
  return superblock;
}

Task<Result<std::optional<Superblock>>> inspect_disk(DiskFile& file, uint64_t cluster_id) {
  const uint64_t device_bytes = file.get_size() / kBlockBytes * kBlockBytes;
  if (device_bytes < kJournalOffset) {
    // A device whose medium was removed has size 0.
    co_return make_error(device_bytes == 0 ? ErrorCode::Io : ErrorCode::InvalidArgument,
                         "the device is too small: size={}", file.get_size());
  }
  std::optional<Superblock> found;
  std::optional<Error> damage;
  for (const uint64_t offset : kSuperblockOffsets) {
    const Buffer block = Buffer::allocate_aligned(kBlockBytes);
    const Result<void> read = co_await file.read(offset, block);
    if (!read) {
      damage = read.error();
      continue;
    }
    const Result<Superblock> copy = decode_superblock(block.get_span(), device_bytes);
    if (has_error_code(copy, ErrorCode::UnsupportedVersion)) {
      co_return forward_error(copy);
    }
    if (copy && (!found || get_copy_rank(*copy) > get_copy_rank(*found))) {
      found = *copy;
    } else if (!copy && as_string_view(block.get_span()).starts_with(Superblock::kFormat.magic)) {
      damage = copy.error();
    }
  }
  if (found && found->cluster_id != cluster_id) {
    co_return make_error(ErrorCode::Conflict,
                         "the disk belongs to cluster {}, not to cluster {}; check the path and "
                         "the configuration file",
                         format_id(found->cluster_id), format_id(cluster_id));
  }
  if (found && found->format_complete) {
    co_return found;
  }
  if (damage) {
    co_return std::unexpected(*damage);
  }
  if (!found) {
    const uint64_t size = std::min(kInspectedBytes, device_bytes);
    FIRN_CO_RETURN_IF_ERROR(co_await check_range_is_empty(file, 0, size));
    FIRN_CO_RETURN_IF_ERROR(co_await check_range_is_empty(file, device_bytes - size, size));
  }
  co_return std::nullopt;
}

Task<Result<void>> verify_superblock(DiskFile& file, Superblock expected) {
  if (const uint64_t size = file.get_size(); size < expected.get_end_offset()) {
    co_return make_error(ErrorCode::Io, "the device was removed or truncated: size={}", size);
  }
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  Result<void> result;
  for (const uint64_t offset : kSuperblockOffsets) {
    result = co_await file.read(offset, block);
    if (result) {
      const Result<Superblock> copy = decode_any_version(block.get_span());
      if (copy && *copy == expected) {
        break;
      }
      result = make_error(ErrorCode::Corrupt, "its superblock was overwritten");
      if (copy && copy->host && copy->host != expected.host) {
        result.error().message += fmt::format(" by server {}, which has another path to the device",
                                              quote_text(copy->host->server_name));
      }
    }
  }
  co_return result;
}

Task<Result<void>> store_superblock(DiskFile& file, Superblock superblock) {
  const Buffer block = encode_superblock(superblock);
  for (const uint64_t offset : kSuperblockOffsets) {
    FIRN_CO_RETURN_IF_ERROR(co_await file.write(offset, block));
  }
  co_return co_await file.sync();
}

}  // namespace firn::storage
