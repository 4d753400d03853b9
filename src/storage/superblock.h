// The identity and layout of a disk. docs/internals/disk-format.md has the byte layout.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/ids.h"
#include "format/block.h"
#include "format/envelope.h"
#include "runtime/runtime.h"

namespace firn::storage {

inline constexpr std::array<uint64_t, 2> kSuperblockOffsets{0, 32 * kKiB};
inline constexpr uint64_t kDeviceCheckOffset = 16 * kKiB;
inline constexpr uint64_t kDeviceCheckBytes = 16 * kKiB;
inline constexpr uint64_t kJournalOffset = 64 * kKiB;
inline constexpr uint32_t kJournalAreaCount = 2;
inline constexpr uint32_t kJournalMirrorCount = 2;

// The server that may write to a disk without consulting the metadata store. A device can have a
// path on several hosts, which no lock excludes.
struct DiskHost {
  static constexpr FormatType kFormat{"FHST", 1, "disk host"};

  std::string server_name;
  uint32_t host_id = 0;  // See StorageServerOptions::host_id.
  // This server waits until the previous one has stopped writing, and has not opened the disk yet.
  bool is_taking_over = false;
  FIRN_FIELDS(server_name, host_id, is_taking_over)
  bool operator==(const DiskHost&) const = default;
};

// Fits in one sector, so that a power loss cannot tear it.
struct Superblock {
  static constexpr FormatType kFormat{"FDSK", 1, "disk superblock"};

  uint64_t cluster_id = 0;
  DiskId disk_id = 0;
  bool format_complete = false;
  uint32_t extent_blocks = 0;
  uint32_t slot_count = 0;
  uint32_t journal_area_blocks = 0;
  uint32_t column_count_max = 0;
  FIRN_FIELDS(cluster_id, disk_id, format_complete, extent_blocks, slot_count, journal_area_blocks,
              column_count_max)
  // Set if the disk has grown, since version 2. Its journal then follows its slots.
  std::optional<uint64_t> first_slot_offset;
  // In an envelope of its own. Empty if a release up to commit 77667fd has last opened the disk.
  std::optional<DiskHost> host;
  bool operator==(const Superblock&) const = default;

  uint64_t get_journal_area_bytes() const { return uint64_t{journal_area_blocks} * kBlockBytes; }
  uint64_t get_journal_bytes() const {
    return get_journal_area_bytes() * kJournalAreaCount * kJournalMirrorCount;
  }
  uint64_t get_journal_offset(uint32_t area, uint32_t mirror) const {
    return (first_slot_offset ? *first_slot_offset + get_capacity_bytes() : kJournalOffset) +
           (mirror * kJournalAreaCount + area) * get_journal_area_bytes();
  }
  uint64_t get_slot_bytes() const { return uint64_t{extent_blocks} * kBlockBytes; }
  uint64_t get_slot_offset(uint32_t slot) const {
    return first_slot_offset.value_or(kJournalOffset + get_journal_bytes()) +
           slot * get_slot_bytes();
  }
  uint64_t get_data_offset(uint64_t block_index) const {
    return get_slot_offset(0) + (block_index * kBlockBytes);
  }
  uint64_t get_end_offset() const {
    return get_slot_offset(slot_count) + (first_slot_offset ? get_journal_bytes() : 0);
  }
  uint64_t get_capacity_bytes() const { return slot_count * get_slot_bytes(); }
  // The size of the labels of all columns for which the journal has space.
  uint64_t get_label_bytes_max() const { return uint64_t{column_count_max} * kKiB; }
  // These two bound the memory of a server, for all columns together.
  uint64_t get_extent_count_max() const {
    return (uint64_t{slot_count} * 2) + (uint64_t{column_count_max} * 3);
  }
  uint64_t get_manifest_extent_count_max() const {
    return uint64_t{slot_count} * 4 + uint64_t{column_count_max} * 3;
  }
};

// Returns the layout for a device of `device_bytes`, without ids.
Result<Superblock> plan_disk_layout(uint64_t device_bytes, uint32_t extent_blocks);

// Returns the layout with which `current` uses a device of `device_bytes`, or nothing if that adds
// too little. Existing slots keep their offsets, and the new journal lies beyond the current
// layout.
std::optional<Superblock> plan_disk_growth(const Superblock& current, uint64_t device_bytes);

// Accepts arbitrary input. Verifies that the layout fits in `device_bytes`.
Result<Superblock> decode_superblock(ByteSpan bytes, uint64_t device_bytes);

// Writes nothing. Returns no superblock if the device is empty or its formatting was interrupted.
// Fails with ErrorCode::AlreadyExists if it holds other data, and with ErrorCode::Conflict if it
// belongs to another cluster.
Task<Result<std::optional<Superblock>>> inspect_disk(DiskFile& file, uint64_t cluster_id);

// Fails unless the device still has the size and a copy of the superblock of `expected`.
Task<Result<void>> verify_superblock(DiskFile& file, Superblock expected);

// Writes both copies, then syncs the device.
Task<Result<void>> store_superblock(DiskFile& file, Superblock superblock);

}  // namespace firn::storage
