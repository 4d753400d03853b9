#include "operations/hidden_volumes.h"

#include <algorithm>
#include <set>

#include "client/history_confirmation.h"
#include "controller/silent_domains.h"
#include "metadata/record_store.h"
#include "rpc/admin_messages.h"
#include "rpc/storage_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr size_t kProbeConcurrency = 256;

// Adds the volumes that have a label with `name` on `disk`, as far as that responds.
Task<> collect_labeled_volumes(ClusterClient& client, const DiskRecord& disk,
                               const std::string& name, std::set<VolumeId>& volume_ids) {
  const std::string quoted_name = fmt::format("\"{}\"", name);
  for (std::optional<ColumnId> next_id = ColumnId(); next_id;) {
    const ListLabelsRequest request{disk.id, *next_id};
    const auto page = co_await run_with_timeout(*client.runtime, kProbeTimeout,
                                                client.rpc->call(disk.address, request));
    if (!page) {
      co_return;
    }
    for (const ColumnLabel& entry : page->labels) {
      if (entry.label.record.contains(quoted_name) &&
          decode_record<VolumeRecord>(entry.label.record).value_or(VolumeRecord()).name == name) {
        volume_ids.insert(entry.column_id.volume_id);
      }
    }
    next_id = page->next_column_id > next_id ? page->next_column_id : std::nullopt;
  }
}

Task<Result<void>> check_labels(ClusterClient& client, std::vector<DiskRecord> disks,
                                std::string name) {
  std::set<VolumeId> volume_ids;
  const auto list_labels = [&](size_t index) -> Task<Result<void>> {
    co_await collect_labeled_volumes(client, disks[index], name, volume_ids);
    co_return Result<void>();
  };
  co_await run_in_parallel(disks.size(), kProbeConcurrency, list_labels);
  for (const VolumeId volume_id : volume_ids) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_volume_known(*client.metadata, name, volume_id));
  }
  co_return Result<void>();
}

}  // namespace

Task<Result<void>> check_no_hidden_volume(ClusterClient& client, std::string name) {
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
  FIRN_CO_RETURN_IF_ERROR(
      co_await check_silent_domains(*client.metadata, disks->records, silent_disks));
  std::vector<DiskRecord> running_disks = disks->records;
  std::erase_if(running_disks, [&](const DiskRecord& disk) {
    return disk.state == DiskState::Lost ||
           std::ranges::count(silent_disks, disk.server_name, &DiskRecord::server_name) != 0;
  });
  co_return co_await check_labels(client, std::move(running_disks), std::move(name));
}

}  // namespace firn
