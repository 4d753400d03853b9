// The version of QEMU for which arguments are printed.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace firn {

// Defaults to the oldest supported version.
struct QemuVersion {
  uint32_t major_number = 7;
  uint32_t minor_number = 2;
  auto operator<=>(const QemuVersion&) const = default;
};

// Accepts MAJOR.MINOR, and ignores further components.
Result<QemuVersion> parse_qemu_version(std::string_view text);

// Runs the QEMU of this host's architecture. Returns the default if PATH has none.
QemuVersion get_installed_qemu_version();

}  // namespace firn
