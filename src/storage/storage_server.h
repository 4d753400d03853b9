// Answers the requests of rpc/storage_messages.h and rpc/peer_messages.h for some disks on one
// port.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/runtime.h"
#include "storage/storage_options.h"

namespace firn {

// One thread owns an instance. `runtime` and `metadata` must outlive it. Destroying it is
// equivalent to a process crash: everything acknowledged is already synced.
class StorageServer {
 public:
  StorageServer(Runtime& runtime, MetadataStore& metadata, StorageServerOptions options);
  ~StorageServer();

  // Opens the disks, formats empty ones and starts serving. Registration in the metadata store
  // continues in the background until it succeeds, or finds that the disk is a copy of a running
  // one.
  //
  // Fails for invalid options, an address in use, and a disk of another cluster or of an unknown
  // version. A disk that is in use, has damaged metadata or I/O errors is logged and skipped,
  // unless no disk is left. A device that is missing, too small or holds other data is skipped if
  // another disk is already formatted, and is an error otherwise. A disk that is stalled or in use
  // is opened in the background when that has ended. An empty device is treated like one that is
  // too small if `extent_blocks` is below that of every registered disk.
  Task<Result<void>> start();

  // Stops serving the disks, and releases each healthy one, so that another host may open it.
  Task<> stop();

  // The advertised address. Valid after start().
  const std::string& get_address() const;
  // In the order of StorageServerOptions::disks; 0 for a skipped disk. Valid after start().
  std::vector<uint64_t> get_disk_ids() const;
  // Returns when no configured disk is left to be opened in the background.
  Task<> wait_for_skipped_disks();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace firn
