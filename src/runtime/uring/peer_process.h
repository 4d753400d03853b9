// Identifies the process at the other end of a Unix socket.
#pragma once

#include <string>

namespace firn {

// Implements Stream::get_peer_process_id(). From Linux 6.9 on, the result is unique until the host
// restarts, across all PID namespaces. On older kernels it is the PID in the caller's namespace, so
// a reused PID has the same result, and so do all processes outside of that namespace.
std::string identify_peer_process(int socket);
// Implements Runtime::has_process_ended(). False if /proc hides the processes of other users.
bool has_peer_process_ended(const std::string& suffixed_id);

}  // namespace firn
