#include "agent/agent_probe.h"

#include <cerrno>
#include <map>
#include <system_error>

#include "client/probe_timeout.h"
#include "metadata/record_store.h"
#include "rpc/control_messages.h"
#include "rpc/version_message.h"
#include "runtime/concurrency.h"

namespace firn {

Task<Result<void>> probe_agent(RpcClient& rpc, std::string address, std::string name) {
  const GetAgentNameRequest request;
  const auto reply = co_await rpc.call(address, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (reply->name != name) {
    co_return make_error(ErrorCode::NotFound,
                         "agent '{}' does not run: its address {} now belongs to agent '{}'", name,
                         address, reply->name);
  }
  co_return Result<void>();
}

Task<Result<ProbePeerAgentRequest::Reply>> probe_agent_host(MetadataStore& metadata, RpcClient& rpc,
                                                            std::string name) {
  const auto agent = co_await find_record<AgentRecord>(metadata, name);
  FIRN_CO_RETURN_IF_ERROR(agent);
  if (!*agent || (*agent)->shard_addresses.empty()) {
    co_return make_error(ErrorCode::NotFound, "agent '{}' has no registered address", name);
  }
  const Result<void> probed =
      co_await run_with_timeout(rpc.get_runtime(), ProbePeerAgentRequest::kTimeout,
                                probe_agent(rpc, (*agent)->shard_addresses.front(), name));
  const ProbePeerAgentRequest::Reply reply{
      .has_responded = probed.has_value() || probed.error().code == ErrorCode::Unauthenticated,
      .is_connection_refused = !probed && probed.error().message.contains(
                                              std::generic_category().message(ECONNREFUSED))};
  co_return reply;
}

Task<Result<ProbeDiskLinksRequest::Reply>> probe_disk_links(const RecordCache<DiskRecord>& disks,
                                                            RpcClient& rpc,
                                                            std::vector<DiskId> disk_ids) {
  ProbeDiskLinksRequest::Reply reply;
  std::map<std::string, std::vector<DiskId>> ids_by_address;
  for (const DiskId disk_id : disk_ids) {
    const auto disk = disks.get_records().find(format_id(disk_id));
    if (disk == disks.get_records().end()) {
      reply.unreachable_disk_ids.push_back(disk_id);
    } else {
      ids_by_address[disk->second.address].push_back(disk_id);
    }
  }
  const std::vector<std::pair<std::string, std::vector<DiskId>>> servers(ids_by_address.begin(),
                                                                         ids_by_address.end());
  const std::function<Task<Result<void>>(size_t)> probe = [&](size_t index) -> Task<Result<void>> {
    const GetVersionRequest request;
    const auto version = co_await send_probe(rpc.get_runtime(), rpc, servers[index].first, request,
                                             ProbeDiskLinksRequest::kTimeout);
    if (!version) {
      std::ranges::copy(servers[index].second, std::back_inserter(reply.unreachable_disk_ids));
    }
    co_return {};
  };
  co_await run_in_parallel(servers.size(), servers.size(), probe);
  co_return reply;
}

}  // namespace firn
