#include "agent/agent_probe.h"

#include "rpc/control_messages.h"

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

}  // namespace firn
