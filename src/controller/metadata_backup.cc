#include "controller/metadata_backup.h"

#include "format/envelope.h"

namespace firn {
namespace {

struct BackupEntry {
  std::string key;
  std::string value;
  Revision revision = 0;
  FIRN_FIELDS(key, value, revision)
};

struct BackupFile {
  static constexpr FormatType kFormat{"FMBK", 1, "metadata backup"};

  uint64_t cluster_id = 0;
  Revision revision = 0;
  std::vector<BackupEntry> entries;
  FIRN_FIELDS(cluster_id, revision, entries)
};

}  // namespace

Task<Result<MetadataBackup>> create_metadata_backup(MetadataStore& metadata, uint64_t cluster_id) {
  Result<KeyValueList> content = co_await metadata.list("");
  FIRN_CO_RETURN_IF_ERROR(content);
  MetadataBackup backup{cluster_id, std::move(*content)};
  co_return backup;
}

std::string encode_metadata_backup(const MetadataBackup& backup) {
  BackupFile file{backup.cluster_id, backup.content.revision};
  for (const KeyValue& entry : backup.content.entries) {
    file.entries.push_back({entry.key, entry.value.value_or(""), entry.revision});
  }
  return std::string(as_string_view(encode_envelope(file).get_span()));
}

Result<MetadataBackup> decode_metadata_backup(std::string_view bytes) {
  Result<BackupFile> file = decode_envelope<BackupFile>(as_byte_span(bytes));
  FIRN_RETURN_IF_ERROR(file);
  MetadataBackup backup{file->cluster_id, {{}, file->revision}};
  for (BackupEntry& entry : file->entries) {
    backup.content.entries.push_back(
        {std::move(entry.key), std::move(entry.value), entry.revision});
  }
  return backup;
}

}  // namespace firn
