#include "support/qemu_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/utsname.h>

#include "support/child_process.h"

namespace firn {

Result<QemuVersion> parse_qemu_version(std::string_view text) {
  const std::vector<std::string> numbers = absl::StrSplit(std::string(text), '.');
  QemuVersion version;
  if (numbers.size() < 2 || !absl::SimpleAtoi(numbers[0], &version.major_number) ||
      !absl::SimpleAtoi(numbers[1], &version.minor_number)) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid QEMU version '{}': expected MAJOR.MINOR, such as 10.2", text);
  }
  return version;
}

QemuVersion get_installed_qemu_version() {
  utsname host{};
  ::uname(&host);
  // The output begins with "QEMU emulator version 7.2.0".
  const std::string output =
      capture_output({std::string("qemu-system-") + host.machine, "--version"}).value_or("");
  const size_t offset = std::min(output.find_first_of("0123456789"), output.size());
  return parse_qemu_version(output.substr(offset)).value_or(QemuVersion());
}

}  // namespace firn
