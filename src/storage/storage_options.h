// Configuration of one storage server thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "rpc/history_messages.h"
#include "runtime/task.h"
#include "storage/state_file_access.h"

namespace firn {

struct StorageDiskOptions {
  std::string name;  // Registered as "<server_name>/<name>".
  std::string path;
  uint64_t create_size = 0;  // If nonzero, a missing `path` is created as a sparse file.
};

// Per disk. Requests beyond a limit fail with ErrorCode::Busy. One request is always admitted.
struct StorageQueueLimits {
  uint32_t append_count_max = 4096;
  uint64_t append_bytes_max = 64 * kMiB;
  uint32_t read_count_max = 4096;
  uint64_t read_bytes_max = 64 * kMiB;
  uint32_t control_request_count_max = 8192;  // All other requests that may wait for the disk.
};

struct StorageServerOptions {
  std::string server_name;
  // Differs between hosts, even if their servers have one name. After a change, only released
  // disks open; see claim_disk().
  uint32_t host_id = 0;
  std::string rack;  // Empty if unlabelled.
  RpcCredentials credentials;
  std::string listen_address;
  std::string advertised_address;  // Empty selects the bound address.
  std::vector<StorageDiskOptions> disks;
  // Makes later starts open a disk of an AddDiskRequest. That request fails if this is empty.
  std::function<Result<void>(const StorageDiskOptions&)> record_added_disk;
  // Called by a thread that starts without a usable disk. Returns whether another thread of the
  // server has one, or may still find one.
  std::function<bool()> report_no_disk = [] { return false; };
  // Reports whether this thread starts with a formatted disk, and may be repeated. Returns whether
  // any thread of the server does, once that is known.
  std::function<std::optional<bool>(bool)> report_formatted_disk = [](bool found) { return found; };
  // Excludes every other thread and process of the host from a disk id while the result exists.
  // Fails with ErrorCode::Conflict if this process has the lock, and with AlreadyExists if another
  // has.
  std::function<Result<std::shared_ptr<void>>(DiskId)> lock_disk_id = [](DiskId) {
    return std::shared_ptr<void>();
  };
  // Fails if the empty device at the given path must not become a disk.
  std::function<Result<void>(const std::string&)> check_formattable = [](const std::string&) {
    return Result<void>();
  };
  // Called when a request brings a new column, or a newer state of one, from the metadata store.
  std::function<void()> report_metadata_change = [] {};
  // If empty, the server has seen no history, and confirms any.
  std::function<Task<Result<ConfirmHistoryRequest::Reply>>(ConfirmHistoryRequest)> confirm_history;
  // For how long the server has not reached the metadata store, at the given time.
  std::function<Duration(TimePoint)> get_metadata_outage_duration = [](TimePoint) { return 0ns; };
  StateFileAccess state_files;
  // Whether open_disks() waits for a hung file system. Otherwise its disk counts as stalled.
  bool waits_for_file_system = false;
  uint32_t extent_blocks = 2048;  // Applies when a disk is formatted.
  // Per disk. 0 means unlimited.
  uint64_t repair_bytes_per_second = 200 * kMiB;
  uint64_t scrub_bytes_per_second = 50 * kMiB;
  StorageQueueLimits queue_limits;
  // Bytes in flight on a disk that several volumes use. 0 disables fair queuing.
  uint64_t disk_window_bytes = 512 * kKiB;
  uint32_t listing_page_row_count = 32'768;  // Extents, or manifest rows, per reply of a peer.
  Duration peer_timeout = 10s;               // For one request to another storage server.
  Duration discard_delay = 30s;  // How long an extent slot stays free before it is discarded.
  // For the simulator: aborts if the invariants of a disk's SpaceLedger fail at an allocation.
  bool checks_space_ledger = false;
};

}  // namespace firn
