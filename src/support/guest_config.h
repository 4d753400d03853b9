// The QEMU and libvirt settings of a disk. A guest with them waits for an agent that restarts, and
// pauses instead of receiving an I/O error.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/frontend_protocol.h"
#include "support/qemu_version.h"

namespace firn {

struct GuestDisk {
  std::string export_name;
  std::string socket_path;
  bool read_only = false;
  FrontendProtocol protocol = FrontendProtocol::Nbd;
  std::string volume_name;  // Tells the libvirt hook what a writable vhost-user-blk disk is.
};

// Returns the endpoint that the libvirt hook provides while the domain runs.
GuestDisk get_hook_disk(const std::string& volume_name, FrontendProtocol protocol);

// Returns NBD for any name but that of another protocol. Callers have validated `name`.
FrontendProtocol find_protocol(std::string_view name);

std::string format_disk_uri(const GuestDisk& disk);
std::vector<std::string> format_qemu_arguments(const GuestDisk& disk, std::string_view node_name,
                                               QemuVersion qemu_version);
// Returns a <disk> element. `target` is a device name such as "vda".
std::string format_libvirt_disk(const GuestDisk& disk, std::string_view target);

// Returns `words` as part of a POSIX shell command.
std::string format_shell_words(const std::vector<std::string>& words);

}  // namespace firn
