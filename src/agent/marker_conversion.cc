#include "agent/marker_conversion.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "runtime/host_ipc.h"

namespace firn {
namespace {

// The markers of one process for one attachment.
struct MarkerSet {
  VolumeId volume_id = 0;
  std::set<std::string> kinds;
  std::vector<std::string> paths;

  bool has_kind(const std::string& kind) const { return kinds.contains(kind); }
};

struct AttachmentMarkers {
  std::map<std::string, MarkerSet> by_process_id;
  std::vector<std::string> index_paths;  // Empty if the attachment has ended.
};

using Markers = std::map<AttachmentId, AttachmentMarkers>;

std::string get_file_name(const std::string& path) {
  return path.substr(path.rfind('/') + 1);
}

Result<Markers> list_markers(Runtime& runtime, const std::string& directory) {
  const auto subdirectories = runtime.get_host_ipc().list_directories(directory);
  FIRN_RETURN_IF_ERROR(subdirectories);
  Markers markers;
  for (const std::string& subdirectory : *subdirectories) {
    const auto paths = runtime.list_shared_memory(subdirectory);
    FIRN_RETURN_IF_ERROR(paths);
    const std::string name = get_file_name(subdirectory);
    if (const Result<AttachmentId> attachment_id = parse_id(name)) {
      markers[*attachment_id].index_paths = *paths;
      continue;
    }
    for (const std::string& path : *paths) {
      const std::vector<std::string> parts = absl::StrSplit(get_file_name(path), '.');
      if (parts.size() == 3 && parse_id(parts[0]) && parse_id(parts[1])) {
        MarkerSet& set = markers[*parse_id(parts[1])].by_process_id[name];
        set.volume_id = *parse_id(parts[0]);
        set.kinds.insert(parts[2]);
        set.paths.push_back(path);
      }
    }
  }
  return markers;
}

// Also removes the parent directory if it is empty.
void remove_files(Runtime& runtime, const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    runtime.remove_shared_memory(path);
    runtime.remove_shared_memory(path.substr(0, path.rfind('/')));
  }
}

// Adds a slot of no volume, with a flush of the process that is lost.
Result<void> add_loss(GuestTable& table, const std::string& process_id) {
  const Result<GuestSlot> slot = table.add_slot({}, 0);
  FIRN_RETURN_IF_ERROR(slot);
  slot->raise_value(SlotField::FlushedEpoch, 1);
  FIRN_RETURN_IF_ERROR(table.join_process(*slot, process_id));
  table.end_slot(*slot);
  slot->set_flags(slot_flags::kReleased, true);
  return {};
}

Result<void> convert_process(GuestTable& table, const GuestSlot& slot,
                             const std::string& process_id, const MarkerSet& set) {
  Result<SlotMember> member = table.join_process(slot, process_id);
  FIRN_RETURN_IF_ERROR(member);
  if (set.has_kind("early_flush")) {
    // The marker has no epoch, so the attachment must save everything once.
    member->final_save_count = slot.increment_value(SlotField::RequestedSaveCount);
  }
  if (!set.has_kind("connection") && !set.has_kind("writer")) {
    member->final_epoch = 0;
  }
  FIRN_RETURN_IF_ERROR(slot.store_member(*member));
  table.announce_change(process_id);
  const bool has_loss = set.has_kind("blocked") || set.has_kind("lost_flush");
  return has_loss ? add_loss(table, process_id) : Result<void>();
}

Result<void> convert_attachment(GuestTable& table, AttachmentId attachment_id,
                                const AttachmentMarkers& markers, uint64_t flags) {
  std::optional<GuestSlot> slot = table.find_slot(attachment_id);
  for (const auto& [process_id, set] : markers.by_process_id) {
    if (!slot) {
      const auto added = table.add_slot({attachment_id, set.volume_id, attachment_id}, flags);
      FIRN_RETURN_IF_ERROR(added);
      slot = *added;
    }
    FIRN_RETURN_IF_ERROR(convert_process(table, *slot, process_id, set));
  }
  if (slot && markers.index_paths.empty()) {
    slot->set_flags(slot_flags::kSourceLost, true);
    table.end_slot(*slot);
    slot->set_flags(slot_flags::kReleased, true);
  }
  return {};
}

}  // namespace

Result<void> convert_markers(Runtime& runtime, GuestTable& table, const AgentOptions& options) {
  const std::string& directory = options.client_directory;
  const auto subdirectories = runtime.get_host_ipc().list_directories(directory);
  FIRN_RETURN_IF_ERROR(subdirectories);
  if (subdirectories->empty()) {
    return {};
  }
  const auto lock = runtime.open_shared_memory(directory + "/conversion.lock", 1);
  FIRN_RETURN_IF_ERROR(lock);
  const auto buffer_paths = runtime.list_shared_memory(options.buffer_directory);
  FIRN_RETURN_IF_ERROR(buffer_paths);
  const std::string snapshot_directory = directory + "/snapshots";
  for (const bool is_read_only : {false, true}) {
    const Result<Markers> found =
        list_markers(runtime, is_read_only ? snapshot_directory : directory);
    FIRN_RETURN_IF_ERROR(found);
    for (const auto& [attachment_id, markers] : *found) {
      FIRN_RETURN_IF_ERROR(convert_attachment(table, attachment_id, markers,
                                              is_read_only ? slot_flags::kReadOnly : 0));
      const auto is_own_buffer = [suffix = format_id(attachment_id)](const std::string& path) {
        return path.ends_with(suffix);
      };
      if (is_read_only || markers.index_paths.empty() ||
          std::ranges::any_of(*buffer_paths, is_own_buffer)) {
        for (const auto& [process_id, set] : markers.by_process_id) {
          remove_files(runtime, set.paths);
        }
        remove_files(runtime, markers.index_paths);
      } else if (const std::optional<GuestSlot> slot = table.find_slot(attachment_id)) {
        slot->set_flags(slot_flags::kUnpublished, true);
      }
    }
  }
  runtime.remove_shared_memory(snapshot_directory);
  return {};
}

}  // namespace firn
