#include "controller/placeholder_disk.h"

#include <set>

namespace firn {

size_t count_servers(std::span<const DiskRecord> disks) {
  std::set<std::string> server_names;
  for (const DiskRecord& disk : disks) {
    server_names.insert(disk.server_name == kPlaceholderServerName ? format_id(disk.id)
                                                                   : disk.server_name);
  }
  return server_names.size();
}

Task<Result<void>> register_placeholder_disk(MetadataStore& metadata, DiskId disk_id) {
  const RecordMutation<DiskRecord> create = [disk_id](std::optional<DiskRecord>& record) {
    if (!record) {
      record = {.id = disk_id,
                .name = fmt::format("{}/{}", kPlaceholderServerName, format_id(disk_id)),
                .server_name = std::string(kPlaceholderServerName),
                .state = DiskState::Missing};
    }
    return Result<void>();
  };
  const auto record = co_await update_record(metadata, format_id(disk_id), create);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return {};
}

}  // namespace firn
