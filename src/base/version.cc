#include "base/version.h"

#include <fmt/format.h>
#include <link.h>

#include <span>

#include "base/units.h"

namespace firn {
namespace {

constexpr size_t kShownBuildIdBytes = 4;

// A callback of dl_iterate_phdr, whose first object is the executable.
int append_build_id(dl_phdr_info* object, size_t /*size*/, void* version) {
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    for (size_t offset = 0; segment.p_type == PT_NOTE && offset < segment.p_memsz;) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* bytes = reinterpret_cast<const uint8_t*>(object->dlpi_addr + segment.p_vaddr);
      const auto* note = reinterpret_cast<const ElfW(Nhdr)*>(bytes + offset);
      offset = round_up(offset + sizeof(*note) + note->n_namesz, segment.p_align);
      if (note->n_type == NT_GNU_BUILD_ID && note->n_descsz >= kShownBuildIdBytes) {
        *static_cast<std::string*>(version) +=
            fmt::format("+{:02x}", fmt::join(std::span(bytes + offset, kShownBuildIdBytes), ""));
        return 1;
      }
      offset = round_up(offset + note->n_descsz, segment.p_align);
    }
  }
  return 1;
}

}  // namespace

std::string get_build_version() {
  std::string version = FIRN_VERSION;
  dl_iterate_phdr(append_build_id, &version);
  return version;
}

}  // namespace firn
