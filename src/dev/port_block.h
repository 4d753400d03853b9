// Reserves ports for a development cluster. The cluster's runtime directory, which is named after
// its first port, is the reservation, so a killed process keeps its ports.
#pragma once

#include "dev/dev_layout.h"

namespace firn {

inline constexpr uint32_t kPortBlockSize = 256;

// Returns true if a process can listen on each of these loopback ports.
bool are_ports_free(uint32_t first_port, uint32_t port_count);

bool owns_port_block(const DevLayout& layout);
// Returns true if another cluster holds the layout's ports. The pid files then refer to no process
// of this cluster: the directory may be a copy of the other cluster's.
bool is_port_block_taken(const DevLayout& layout);

// Reserves the layout's ports, or other ones if they have been taken, creates the runtime directory
// and saves `layout`.
Result<void> acquire_port_block(DevLayout& layout);

// Removes the runtime directory with its content.
Result<void> release_port_block(const DevLayout& layout);

}  // namespace firn
