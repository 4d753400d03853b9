#include "agent/buffer_directory.h"

#include <spdlog/spdlog.h>

#include "agent/ownership.h"
#include "client/record_confirmation.h"
#include "format/buffer_file.h"
#include "format/root.h"
#include "metadata/outdated_record.h"

namespace firn {
namespace {

constexpr Duration kRetryInterval = 1s;

std::string format_location(const AgentOptions& options, std::string_view machine_id) {
  return fmt::format("{}:{}{}{}", options.shard_addresses.front(), options.buffer_directory,
                     machine_id.empty() ? "" : " on machine ", machine_id);
}

}  // namespace

std::string BufferDirectory::get_path(const File& file) const {
  return fmt::format("{}/{}.{}", options_.buffer_directory, file.volume_name,
                     format_id(file.attachment_id));
}

std::string BufferDirectory::get_location() const {
  return format_location(options_, options_.machine_id);
}

bool BufferDirectory::is_own_location(std::string_view location) const {
  return location == get_location() || location == format_location(options_, "");
}

Result<std::vector<BufferDirectory::File>> BufferDirectory::list_files() const {
  const auto paths = runtime_.list_shared_memory(options_.buffer_directory);
  FIRN_RETURN_IF_ERROR(paths);
  std::vector<File> files;
  for (const std::string& path : *paths) {
    const std::string file_name = path.substr(path.rfind('/') + 1);
    const std::string volume_name = file_name.substr(0, file_name.rfind('.'));
    const Result<AttachmentId> id = parse_id(file_name.substr(file_name.rfind('.') + 1));
    if (id && options_.is_in_shard(volume_name)) {
      files.push_back({volume_name, *id});
    }
  }
  return files;
}

bool BufferDirectory::has_file(const File& file) const {
  const auto paths = runtime_.list_shared_memory(options_.buffer_directory);
  return !paths || std::ranges::count(*paths, get_path(file)) != 0;
}

void BufferDirectory::remove_file(const File& file) {
  guests_.release_slot(file.attachment_id);
  runtime_.remove_shared_memory(get_path(file));
}

Task<> BufferDirectory::remove_file_if_ended(File file) {
  Result<bool> has_ended = co_await has_attachment_ended(file);
  while (!has_ended) {
    co_await runtime_.sleep_for(kRetryInterval);
    has_ended = co_await has_attachment_ended(file);
  }
  if (*has_ended) {
    remove_file(file);
  } else {
    spdlog::warn(
        "keeping write buffer {}: the metadata store does not record the end of its attachment; "
        "check the agent's name and etcd settings, or delete the file to give up its writes",
        get_path(file));
  }
}

bool BufferDirectory::may_hold_undurable_writes(const File& file) const {
  const Result<Summary> summary = read_summary(file);
  return !summary || summary->has_undurable_writes;
}

Result<BufferDirectory::Summary> BufferDirectory::read_summary(const File& file) const {
  const auto memory = runtime_.open_shared_memory(get_path(file), 0);
  FIRN_RETURN_IF_ERROR(memory);
  const auto content = decode_buffer_file((*memory)->get_bytes(), kVolumeBytesMax);
  FIRN_RETURN_IF_ERROR(content);
  return Summary{content->header.volume_id, !content->undurable_records.empty()};
}

Task<Result<bool>> BufferDirectory::has_attachment_ended(File file) {
  const auto found = co_await find_record<VolumeRecord>(metadata_, file.volume_name);
  FIRN_CO_RETURN_IF_ERROR(found);
  const std::optional<VolumeRecord>& record = *found;
  if (record) {
    FIRN_CO_RETURN_IF_ERROR(check_record_current(*record));
  }
  if (record && record->find_saved_epoch(file.attachment_id)) {
    co_return true;
  }
  const Result<Summary> summary = read_summary(file);
  if (!summary) {
    co_return summary.error().code == ErrorCode::NotFound;
  }
  if (record && record->id == summary->volume_id) {
    const auto is_listed = [&](const VolumeRecord& volume) {
      return has_live_attachment(volume, file.attachment_id) ||
             has_incoming_attachment(volume, file.attachment_id);
    };
    if (summary->has_undurable_writes || is_listed(*record)) {
      co_return false;
    }
    // The claim never took effect, the record no longer lists the attachment, or it is older.
    const auto confirmed =
        co_await get_confirmed_volume(runtime_, metadata_, rpc_, file.volume_name);
    FIRN_CO_RETURN_IF_ERROR(confirmed);
    co_return confirmed->id == record->id && !is_listed(*confirmed);
  }
  const Result<KeyValue> tombstone = co_await metadata_.get(get_tombstone_key(summary->volume_id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  co_return tombstone->value.has_value();
}

}  // namespace firn
