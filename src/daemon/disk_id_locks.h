// Keeps two threads or processes of a host from opening one disk through different paths.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/ids.h"
#include "metadata/etcd_store.h"

namespace firn {

// Thread-safe. A lock is an abstract Unix socket, which ends with its process.
class DiskIdLocks {
 public:
  // A restored copy of a whole cluster has the same disk ids, but another etcd.
  explicit DiskIdLocks(const EtcdOptions& etcd);

  // For StorageServerOptions::lock_disk_id.
  Result<std::shared_ptr<void>> lock_disk_id(DiskId disk_id);

 private:
  uint32_t cluster_checksum_;
  std::mutex mutex_;
  std::map<DiskId, std::weak_ptr<void>> locks_;
};

}  // namespace firn
