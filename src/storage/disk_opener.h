// Opens, and where necessary formats, the configured disks of a server.
#pragma once

#include <memory>
#include <vector>

#include "storage/claimed_file.h"
#include "storage/disk.h"
#include "storage/storage_options.h"

namespace firn::storage {

// Why a disk could not be opened, if that may end by itself.
enum class OpenObstacle : uint8_t {
  None,
  Stalled,
  InUse,      // Also by the operations that an earlier process left on a stalled device.
  OtherHost,  // Another host may be using it.
};

struct OpenedDisk {
  Result<std::unique_ptr<Disk>> disk;
  OpenObstacle obstacle = OpenObstacle::None;
  ClaimedFile* claimed_file = nullptr;  // Owned by `disk`.
};

// The host that the superblock of a disk names.
enum class LastHost : uint8_t { Own, Other, Unknown };

// Fails if a formatted disk must not be opened, with ErrorCode::Unavailable if that may change.
using DiskIdCheck = std::function<Task<Result<void>>(const StorageDiskOptions& disk, DiskId disk_id,
                                                     LastHost last_host)>;

// Fails if no empty disk may be formatted.
using FormatCheck = std::function<Task<Result<void>>()>;

// Returns one element per configured disk. StorageServer::start documents which errors are fatal.
// Formats nothing if inspecting any disk finds a fatal error. Writes to a disk only after
// `check_id` has accepted it, its id is locked and this host has claimed it, because a device can
// have several paths.
Task<Result<std::vector<OpenedDisk>>> open_disks(Runtime& runtime,
                                                 const StorageServerOptions& options,
                                                 AlignedBufferPool& buffers, DiskIdCheck check_id,
                                                 FormatCheck check_format);

}  // namespace firn::storage
