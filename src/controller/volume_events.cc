#include "controller/volume_events.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "controller/label_publisher.h"
#include "controller/tombstone_archive.h"
#include "metadata/key_creation.h"

namespace firn {
namespace {

constexpr const char* kDeletionName = "deleted";

// Returns whether two disks have the label of `event`, or a later one.
Task<bool> store_label(ClusterContext& context, VolumeEvent event) {
  std::vector<PutLabelRequest> requests;
  for (const auto& [name, volume] : context.volumes.get_records()) {
    if (volume.id == event.volume_id && !volume.is_outdated) {
      requests = list_label_requests(volume, *event.label);
    }
  }
  std::set<DiskId> disk_ids;
  const std::function<Task<Result<void>>(size_t)> send = [&](size_t index) -> Task<Result<void>> {
    const PutLabelRequest& request = requests[index];
    const auto reply =
        co_await context.call_disk(request.disk_id, request, context.options.request_timeout);
    if (reply || reply.error().code == ErrorCode::Fenced) {
      disk_ids.insert(request.disk_id);
    }
    co_return {};
  };
  co_await run_in_parallel(requests.size(), requests.size(), send);
  co_return disk_ids.size() >= 2;
}

Task<Result<bool>> is_obsolete(ClusterContext& context, VolumeEvent event) {
  if (!event.label) {
    // Only the tombstone of a volume that no disk has is archived.
    co_return co_await is_volume_archived(context.metadata, event.volume_id);
  }
  const bool is_stored = co_await store_label(context, event);
  if (is_stored) {
    co_return true;
  }
  co_return co_await is_volume_deleted(context.metadata, event.volume_id);
}

}  // namespace

KeyValue encode_volume_event(const VolumeEvent& event) {
  const std::string prefix = fmt::format("{}{}/", kVolumeEventPrefix, format_id(event.volume_id));
  if (!event.label) {
    return {prefix + kDeletionName, kDeletionName};
  }
  const VolumeLabel& label = *event.label;
  return {fmt::format("{}{}/{}/{}", prefix, label.generation, label.revision, label.column_count),
          label.record};
}

std::optional<VolumeEvent> decode_volume_event(const KeyValue& entry) {
  const std::vector<std::string> parts =
      absl::StrSplit(entry.key.substr(kVolumeEventPrefix.size()), '/');
  const Result<VolumeId> volume_id = parse_id(parts.front());
  if (volume_id && parts.size() == 2 && parts[1] == kDeletionName) {
    return VolumeEvent{*volume_id};
  }
  VolumeLabel label{.record = entry.value.value_or("")};
  if (volume_id && parts.size() == 4 && absl::SimpleAtoi(parts[1], &label.generation) &&
      absl::SimpleAtoi(parts[2], &label.revision) &&
      absl::SimpleAtoi(parts[3], &label.column_count)) {
    return VolumeEvent{*volume_id, std::move(label)};
  }
  return std::nullopt;
}

std::vector<PutLabelRequest> list_label_requests(const VolumeRecord& volume,
                                                 const VolumeLabel& label) {
  std::vector<PutLabelRequest> requests;
  for (uint32_t index = 0; index < std::min(kLabeledColumnCount, volume.columns.size()); ++index) {
    for (const ColumnMember& member : volume.columns[index].members) {
      if (member.is_in_write_set()) {
        requests.push_back({member.disk_id, {volume.id, index}, label});
      }
    }
  }
  return requests;
}

Task<Result<void>> apply_volume_events(MetadataStore& metadata,
                                       std::map<VolumeId, VolumeEvidence>& volumes) {
  const Result<KeyValueList> listing = co_await metadata.list(std::string(kVolumeEventPrefix));
  FIRN_CO_RETURN_IF_ERROR(listing);
  for (const KeyValue& entry : listing->entries) {
    const std::optional<VolumeEvent> event = decode_volume_event(entry);
    if (event && !event->label) {
      const std::string key = get_tombstone_key(event->volume_id);
      FIRN_CO_RETURN_IF_ERROR(co_await create_key(metadata, key, kDeletionName));
    } else if (event && volumes.contains(event->volume_id)) {
      volumes[event->volume_id].add_label(*event->label);
    }
  }
  co_return {};
}

Task<Result<void>> collect_volume_events(ClusterContext& context) {
  const auto listing = co_await context.metadata.list(std::string(kVolumeEventPrefix));
  FIRN_CO_RETURN_IF_ERROR(listing);
  const std::optional<std::string> deletion;
  for (const KeyValue& entry : listing->entries) {
    if (const std::optional<VolumeEvent> event = decode_volume_event(entry)) {
      const Result<bool> obsolete = co_await is_obsolete(context, *event);
      FIRN_CO_RETURN_IF_ERROR(obsolete);
      if (*obsolete) {
        FIRN_CO_RETURN_IF_ERROR(
            co_await context.metadata.compare_and_swap(entry.key, entry.revision, deletion));
      }
    }
  }
  co_return {};
}

}  // namespace firn
