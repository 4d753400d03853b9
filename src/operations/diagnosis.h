// The health that commands and the exporter report: that of the volumes and disks, and the problems
// of the deployment itself.
#pragma once

#include "controller/cluster_health.h"
#include "metadata/etcd_store.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {

// Whether `etcd` is configured as for a cluster of several hosts.
bool has_remote_endpoint(const EtcdOptions& etcd);

// Like get_cluster_health() and probe_links(), and also probes each member of `etcd`.
Task<Result<ClusterHealth>> diagnose_cluster(UringRuntime& runtime, EtcdOptions etcd,
                                             MetadataStore& default_store, RpcClient& rpc,
                                             Duration probe_timeout);

}  // namespace firn
