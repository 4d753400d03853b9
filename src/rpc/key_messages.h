// The request that every RpcServer answers itself.
#pragma once

#include <string>
#include <vector>

#include "rpc/message.h"

namespace firn {

struct ListKeysRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListKeys;
  struct Reply {
    std::vector<std::string> key_ids;  // Oldest first.
    bool requires_tls = false;
    FIRN_FIELDS(key_ids, requires_tls)
  };
  FIRN_FIELDS()
};

}  // namespace firn
