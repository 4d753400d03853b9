#include "operations/hidden_volumes.h"

#include "client/history_confirmation.h"
#include "controller/silent_domains.h"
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
  std::vector<DiskRecord> silent_disks;
  const auto probe_server = [&](size_t index) -> Task<Result<void>> {
    const DiskRecord& disk = probed_disks[index];
    const ProbeDiskRequest request{disk.id};
    const auto status = co_await run_with_timeout(*client.runtime, kProbeTimeout,
                                                  client.rpc->call(disk.address, request));
    if (!status) {
      silent_disks.push_back(disk);
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(probed_disks.size(), kProbeConcurrency, probe_server);
  co_return co_await check_silent_domains(*client.metadata, disks->records,
                                          std::move(silent_disks));
}

}  // namespace firn
