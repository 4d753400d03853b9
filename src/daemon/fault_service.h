// The request by which `firn dev fault` controls a daemon of a development cluster.
#pragma once

#include <map>
#include <string>

#include "rpc/rpc_server.h"
#include "runtime/fault/fault_control.h"

namespace firn {

enum class FaultKind : uint8_t { Stall, Slow, Throttle, Fail, Jitter, Partition, Heal };
constexpr FaultKind get_last_enumerator(FaultKind /*tag*/) {
  return FaultKind::Heal;
}

struct InjectFaultRequest {
  static constexpr RpcMethod kMethod = RpcMethod::InjectFault;
  using Reply = EmptyReply;
  FaultKind kind = FaultKind::Heal;
  std::string disk_name;              // For the kinds up to Fail; without the server's name.
  uint64_t duration_nanoseconds = 0;  // For Stall, Slow, Jitter and, per megabyte, Throttle.
  FIRN_FIELDS(kind, disk_name, duration_nanoseconds)
};

// `disk_paths` is indexed by disk name. `clock` and `control` must outlive `server`.
void add_fault_handler(RpcServer& server, const Clock& clock, FaultControl& control,
                       std::map<std::string, std::string> disk_paths);

}  // namespace firn
