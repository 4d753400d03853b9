// Tells a host that is gone from one whose daemon is stopped, restarting or hung.
#pragma once

#include <string>

#include "rpc/rpc_client.h"

namespace firn {

enum class HostResponse : uint8_t {
  DaemonAnswers,
  // It accepts or refuses connections. Also any failure that says nothing about the host.
  HostAnswers,
  Silent,
  // This host has no address for its name, and so could not ask it.
  NameUnresolved,
};

// Probes the daemon at `address`, and then its port. Takes at most 2 s.
Task<HostResponse> probe_host(RpcClient& rpc, std::string address);

}  // namespace firn
