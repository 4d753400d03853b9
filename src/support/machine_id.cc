#include "support/machine_id.h"

#include <fmt/format.h>

#include <set>

#include "base/checksum.h"

namespace firn {

std::string read_machine_id(const Path& root) {
  constexpr const char* kPermanentAddressType = "0\n";  // NET_ADDR_PERM.
  std::set<std::string> addresses;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(root / "sys/class/net", error)) {
    const Path& adapter = entry.path();
    // Bridges, taps and virtual functions are created and removed with guests.
    if (!path_exists(adapter / "device") || path_exists(adapter / "device/physfn")) {
      continue;
    }
    if (const auto bonded_address = read_file(adapter / "bonding_slave/perm_hwaddr")) {
      addresses.insert(*bonded_address);
    } else if (read_file(adapter / "addr_assign_type").value_or("") == kPermanentAddressType) {
      addresses.insert(read_file(adapter / "address").value_or(""));
    }
  }
  const std::string text = fmt::format("{}{}", read_file(root / "etc/machine-id").value_or(""),
                                       fmt::join(addresses, ""));
  return fmt::format("{:08x}", compute_checksum(as_byte_span(text)));
}

}  // namespace firn
