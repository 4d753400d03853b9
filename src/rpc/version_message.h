// The request that every RpcServer answers.
#pragma once

#include <string>

#include "rpc/message.h"

namespace firn {

struct GetVersionRequest {
  static constexpr RpcMethod kMethod = RpcMethod::GetVersion;
  struct Reply {
    std::string version;  // See get_build_version().
    FIRN_FIELDS(version)
  };
  FIRN_FIELDS()
};

}  // namespace firn
