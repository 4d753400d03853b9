#include "agent/agent_probe.h"

#include <cerrno>
#include <system_error>

#include "metadata/record_store.h"
#include "rpc/control_messages.h"
#include "runtime/concurrency.h"

namespace firn {

Task<Result<bool>> probe_agent(RpcClient& rpc, std::string address, std::string name) {
  const GetAgentNameRequest request;
  const auto reply = co_await rpc.call(address, request);
  if (has_error_code(reply, ErrorCode::UnsupportedVersion)) {
    co_return false;
  }
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (reply->name != name) {
    co_return make_error(ErrorCode::NotFound,
                         "agent '{}' does not run: its address {} now belongs to agent '{}'", name,
                         address, reply->name);
  }
  co_return true;
}

Task<Result<ProbePeerAgentRequest::Reply>> probe_agent_host(MetadataStore& metadata, RpcClient& rpc,
                                                            std::string name) {
  const auto agent = co_await find_record<AgentRecord>(metadata, name);
  FIRN_CO_RETURN_IF_ERROR(agent);
  if (!*agent || (*agent)->shard_addresses.empty()) {
    co_return make_error(ErrorCode::NotFound, "agent '{}' has no registered address", name);
  }
  const Result<bool> probed =
      co_await run_with_timeout(rpc.get_runtime(), ProbePeerAgentRequest::kTimeout,
                                probe_agent(rpc, (*agent)->shard_addresses.front(), name));
  const ProbePeerAgentRequest::Reply reply{
      .has_responded = probed.has_value() || probed.error().code == ErrorCode::Unauthenticated,
      .is_connection_refused = !probed && probed.error().message.contains(
                                              std::generic_category().message(ECONNREFUSED))};
  co_return reply;
}

}  // namespace firn
