#include "cli/operations/rpc_upgrade.h"

#include <algorithm>

#include "cli/operations/daemon_list.h"
#include "rpc/handshake.h"

namespace firn {
namespace {

constexpr const char* kUpgradedDaemonPrefix = "rpc/upgraded/";
constexpr const char* kRpcVersionMinKey = "rpc/version_min";

}  // namespace

std::string get_upgraded_daemon_key(std::string_view role, std::string_view name) {
  return fmt::format("{}{}/{}", kUpgradedDaemonPrefix, role, name);
}

Task<Result<uint16_t>> get_rpc_version_min(MetadataStore& metadata) {
  const Result<KeyValue> entry = co_await metadata.get(kRpcVersionMinKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  co_return entry->value ? kRpcProtocolVersion : uint16_t{1};
}

Task<Result<std::vector<std::string>>> list_daemons_to_upgrade(MetadataStore& metadata) {
  const auto daemons = co_await list_daemons(metadata);
  FIRN_CO_RETURN_IF_ERROR(daemons);
  const Result<KeyValueList> upgraded = co_await metadata.list(kUpgradedDaemonPrefix);
  FIRN_CO_RETURN_IF_ERROR(upgraded);
  std::vector<std::string> names;
  for (const RegisteredDaemon& daemon : *daemons) {
    if (!std::ranges::binary_search(upgraded->entries,
                                    get_upgraded_daemon_key(daemon.role, daemon.name), {},
                                    &KeyValue::key)) {
      names.push_back(fmt::format("{} {}", daemon.role, daemon.name));
    }
  }
  co_return names;
}

Task<Result<void>> check_upgrade_complete(MetadataStore& metadata, std::string_view feature) {
  // The keys of the daemons are removed once the minimum is raised, so that is read second.
  const auto names = co_await list_daemons_to_upgrade(metadata);
  FIRN_CO_RETURN_IF_ERROR(names);
  const Result<uint16_t> version_min = co_await get_rpc_version_min(metadata);
  FIRN_CO_RETURN_IF_ERROR(version_min);
  if (*version_min < kRpcProtocolVersion && !names->empty()) {
    co_return make_error(ErrorCode::Conflict,
                         "{} requires this release on every daemon; upgrade or start {} first",
                         feature, names->front());
  }
  co_return Result<void>();
}

}  // namespace firn
