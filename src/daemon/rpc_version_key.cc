#include "daemon/rpc_version_key.h"

#include "metadata/key_creation.h"
#include "rpc/handshake.h"

namespace firn {
namespace {

constexpr const char* kRpcVersionKey = "rpc/version_min";
constexpr Duration kRetryInterval = 1s;
constexpr Duration kCheckInterval = 30s;

}  // namespace

Task<> maintain_rpc_version_key(Clock& clock, MetadataStore& metadata) {
  const std::string version = std::to_string(kRpcProtocolVersion);
  while (true) {
    const Result<KeyValue> entry = co_await metadata.get(kRpcVersionKey);
    bool exists = entry && entry->value;
    if (entry && !exists) {
      exists = (co_await create_key(metadata, kRpcVersionKey, version)).has_value();
    }
    co_await clock.sleep_for(exists ? kCheckInterval : kRetryInterval);
  }
}

}  // namespace firn
