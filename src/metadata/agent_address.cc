#include "metadata/agent_address.h"

#include "metadata/record_store.h"

namespace firn {

Task<Result<std::string>> find_agent_address(MetadataStore& metadata, std::string agent_name,
                                             std::string volume_name) {
  const auto agent = co_await find_record<AgentRecord>(metadata, agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent);
  if (!*agent || (*agent)->shard_addresses.empty()) {
    co_return make_error(ErrorCode::NotFound,
                         "no agent named '{}' is registered; start `firn agent`, or pass --agent "
                         "with one that `firn agent list` shows",
                         agent_name);
  }
  const std::vector<std::string>& addresses = (*agent)->shard_addresses;
  co_return addresses[get_shard_index(volume_name, addresses.size())];
}

}  // namespace firn
