#include "metadata/deletion_marks.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"

namespace firn {
namespace {

// All processes of a cluster must agree on this number and on the checksum.
constexpr uint32_t kDeletionMarkCount = 256;

std::pair<std::string, std::string> make_deletion_mark(const std::string& key) {
  const uint32_t checksum = compute_checksum(as_byte_span(key));
  return {fmt::format("deletion_marks/{:02x}", checksum % kDeletionMarkCount),
          fmt::format("{:08x}", checksum)};
}

}  // namespace

DeletionMarks get_deletion_marks(const std::vector<KeyValue>& writes) {
  const bool are_all_absent =
      std::ranges::all_of(writes, [](const KeyValue& write) { return write.revision == 0; });
  DeletionMarks marks;
  for (const KeyValue& write : writes) {
    if (write.value && are_all_absent) {
      marks.compared.insert(make_deletion_mark(write.key));
    } else if (!write.value && write.revision != 0) {
      marks.written.insert(make_deletion_mark(write.key));
    }
  }
  return marks;
}

}  // namespace firn
