#include "operations/hidden_volumes.h"

#include "client/history_confirmation.h"
#include "controller/topology.h"
#include "metadata/record_store.h"
#include "rpc/storage_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr size_t kProbeConcurrency = 256;

}  // namespace

Task<Result<void>> check_no_hidden_volume(ClusterClient& client) {
  const auto disks = co_await list_readable_records<DiskRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const std::vector<DiskRecord> probed_disks = select_disk_per_server(disks->records);
  const Topology topology(disks->records);
  const DiskRecord* first_silent = nullptr;
  const auto probe_server = [&](size_t index) -> Task<Result<void>> {
    const DiskRecord& disk = probed_disks[index];
    const ProbeDiskRequest request{disk.id};
    const auto status = co_await run_with_timeout(*client.runtime, kProbeTimeout,
                                                  client.rpc->call(disk.address, request));
    if (!status && first_silent == nullptr) {
      first_silent = &disk;
    } else if (!status && !topology.is_same_domain(first_silent->id, disk.id)) {
      co_return make_error(ErrorCode::Unavailable,
                           "servers {} and {} do not respond, and may hold a volume that etcd does "
                           "not record; start one of them, or declare its disks lost",
                           first_silent->server_name, disk.server_name);
    }
    co_return Result<void>();
  };
  co_return co_await run_in_parallel(probed_disks.size(), kProbeConcurrency, probe_server);
}

}  // namespace firn
