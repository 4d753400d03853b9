#include "operations/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/address.h"
#include "controller/link_probe.h"
#include "controller/topology.h"
#include "metadata/record_store.h"
#include "operations/cluster_summary.h"
#include "operations/daemon_list.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr size_t kListedNameCountMax = 3;
// An etcd member may take this fraction of the timeout, or this multiple of the fastest one's time.
constexpr int kMemberTimeoutDivisor = 4;

// The problem precedes the others of its severity, which it may cause.
void add_problem(ClusterHealth& cluster, std::string code, std::string message) {
  cluster.problems.insert(cluster.problems.begin(),
                          {Health::Degraded, std::move(code), std::move(message)});
  std::ranges::stable_sort(cluster.problems, std::greater{}, &ClusterProblem::severity);
  cluster.health = cluster.problems.front().severity;
}

// Asks each etcd member by itself, if there are several.
class MemberProbes {
 public:
  MemberProbes(UringRuntime& runtime, EtcdOptions etcd, Duration timeout)
      : runtime_(runtime), etcd_(std::move(etcd)) {
    for (size_t index = 0; etcd_.endpoints.size() > 1 && index < etcd_.endpoints.size(); ++index) {
      silent_members_.insert(etcd_.endpoints[index]);
      probes_.spawn(probe_member(index, timeout));
    }
  }

  // Returns a store that starts at the first member that answers, or null without one.
  Task<std::unique_ptr<MetadataStore>> connect_to_responding_member() {
    while (!deadline_ && !probes_.empty()) {
      co_await probe_ended_.wait();
    }
    if (!deadline_) {
      co_return nullptr;
    }
    auto store = EtcdStore::create(runtime_, etcd_);
    co_return store ? std::move(*store) : nullptr;
  }

  Task<std::set<std::string>> list_silent_members() {
    while (!probes_.empty() && deadline_ && runtime_.get_time() < *deadline_) {
      co_await runtime_.wait_until(probe_ended_, *deadline_);
    }
    co_return silent_members_;
  }

 private:
  Task<> probe_member(size_t index, Duration timeout) {
    EtcdOptions options = etcd_;
    options.endpoints.assign(1, etcd_.endpoints[index]);
    options.operation_timeout = timeout;
    const TimePoint start_time = runtime_.get_time();
    if (const auto member = EtcdStore::create(runtime_, options)) {
      const Result<KeyValue> entry =
          co_await (*member)->get(std::string(ControllerRecord::kPrefix));
      if (entry) {
        silent_members_.erase(options.endpoints.front());
      }
      if (entry && !deadline_) {
        etcd_.first_endpoint_index = index;
        deadline_ =
            start_time + std::max(timeout / kMemberTimeoutDivisor,
                                  kMemberTimeoutDivisor * (runtime_.get_time() - start_time));
      }
    }
    probe_ended_.notify_all();
  }

  UringRuntime& runtime_;
  EtcdOptions etcd_;
  std::set<std::string> silent_members_;
  std::optional<TimePoint> deadline_;  // For the others, once a member has answered.
  Condition probe_ended_;
  TaskScope probes_;
};

// A full etcd answers reads, so its only symptom is that no controller can renew its leadership.
Task<> check_metadata_space(MetadataStore& metadata, ClusterHealth& cluster) {
  // No key has this revision, so nothing is written; etcd checks its quota before the condition.
  const std::optional<std::string> value = "";
  const std::string key = "space_check";
  const Result<Revision> revision = co_await metadata.compare_and_swap(key, INT64_MAX, value);
  if (has_error_code(revision, ErrorCode::NoSpace)) {
    std::erase_if(cluster.problems,
                  [](const ClusterProblem& problem) { return problem.code == "no_controller"; });
    add_problem(cluster, "metadata_full",
                fmt::format("no controller can lead and no volume can be attached, because {}",
                            revision.error().message));
  }
}

void check_domain_count(ClusterHealth& cluster) {
  std::vector<DiskRecord> disks;
  std::ranges::transform(cluster.disks, std::back_inserter(disks), &DiskReport::record);
  std::erase_if(disks, [](const DiskRecord& disk) { return disk.state == DiskState::Lost; });
  const Topology topology(disks);
  std::set<uint32_t> domains;
  for (const DiskRecord& disk : disks) {
    domains.insert(topology.describe_disk(disk).domain);
  }
  if (domains.size() < kReplicaCount) {
    add_problem(cluster, "too_few_servers",
                fmt::format("{} servers have disks, and creating or repairing a volume needs {}; "
                            "start `firn server` on further hosts",
                            domains.size(), kReplicaCount));
  }
}

// Reports the daemons that did not answer and have registered a loopback address.
Task<> check_addresses(MetadataStore& metadata, ClusterHealth& cluster) {
  std::set<std::pair<std::string, std::string>> silent;  // Role and name.
  for (const DiskReport& disk : cluster.disks) {
    if (!disk.status && disk.record.state != DiskState::Lost) {
      silent.emplace("server", disk.record.server_name);
    }
  }
  for (const VolumeReport& volume : cluster.volumes) {
    if (!volume.status_error.empty()) {
      silent.emplace("agent", volume.record.attachment->agent_name);
    }
  }
  if (silent.empty() && cluster.controller_name) {
    co_return;
  }
  const auto daemons = co_await list_daemons(metadata);
  std::vector<std::string> names;
  for (const auto& [role, name, address] : daemons.value_or(std::vector<RegisteredDaemon>())) {
    if (is_loopback_address(address) &&
        (role == "controller" ? !cluster.controller_name : silent.contains({role, name}))) {
      names.push_back(fmt::format("{} {}", role, name));
    }
  }
  if (!names.empty()) {
    add_problem(cluster, "loopback_address",
                fmt::format("other hosts cannot reach the loopback address of {}; set `listen` in "
                            "the section of that role, and restart the daemon",
                            format_name_list(names, kListedNameCountMax)));
  }
}

}  // namespace

bool has_remote_endpoint(const EtcdOptions& etcd) {
  return !std::ranges::all_of(etcd.endpoints, is_loopback_url);
}

Task<Result<ClusterHealth>> diagnose_cluster(UringRuntime& runtime, EtcdOptions etcd,
                                             MetadataStore& default_store, RpcClient& rpc,
                                             Duration probe_timeout) {
  MemberProbes members(runtime, etcd, probe_timeout);
  const std::unique_ptr<MetadataStore> member_store =
      co_await members.connect_to_responding_member();
  MetadataStore& metadata = member_store ? *member_store : default_store;
  Result<ClusterHealth> cluster =
      co_await get_cluster_health(runtime, metadata, rpc, probe_timeout);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  FIRN_CO_RETURN_IF_ERROR(co_await probe_links(metadata, rpc, probe_timeout, *cluster));
  const std::set<std::string> silent_members = co_await members.list_silent_members();
  if (!silent_members.empty()) {
    add_problem(
        *cluster, "metadata_member_down",
        fmt::format("{} of {} etcd members do not answer ({}); restart them before a "
                    "majority is lost",
                    silent_members.size(), etcd.endpoints.size(), fmt::join(silent_members, ", ")));
  }
  if (!cluster->controller_name) {
    co_await check_metadata_space(metadata, *cluster);
  }
  check_domain_count(*cluster);
  if (has_remote_endpoint(etcd)) {
    co_await check_addresses(metadata, *cluster);
  }
  co_return cluster;
}

}  // namespace firn
