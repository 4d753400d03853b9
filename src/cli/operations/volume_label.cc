#include "cli/operations/volume_label.h"

#include <algorithm>
#include <set>

#include "controller/label_publisher.h"

namespace firn {

namespace {

constexpr int kAttemptCountMax = 8;

enum class AwaitedReplies : uint8_t { All, Quorum };

Task<Result<void>> send_label(ClusterClient& client, VolumeRecord volume, Revision revision,
                              AwaitedReplies awaited) {
  const std::string& name = volume.name;
  const VolumeLabel label = make_volume_label(volume, revision);
  std::vector<PutLabelRequest> requests;
  for (uint32_t index = 0; index < std::min(kLabeledColumnCount, volume.columns.size()); ++index) {
    for (const ColumnMember& member : volume.columns[index].members) {
      if (member.is_in_write_set()) {
        requests.push_back({member.disk_id, {volume.id, index}, label});
      }
    }
  }
  std::set<DiskId> labeled_ids;
  bool is_superseded = false;
  Condition replied;
  const std::function<Task<Result<void>>(size_t)> send = [&](size_t index) -> Task<Result<void>> {
    const PutLabelRequest& request = requests[index];
    const auto disk =
        co_await find_record<DiskRecord>(*client.metadata, format_id(request.disk_id));
    if (disk && *disk) {
      const auto reply = co_await run_with_timeout(*client.runtime, kProbeTimeout,
                                                   client.rpc->call((*disk)->address, request));
      is_superseded |= has_error_code(reply, ErrorCode::Fenced);
      if (reply) {
        labeled_ids.insert(request.disk_id);
        replied.notify_all();
      }
    }
    co_return {};
  };
  std::optional<Result<void>> sent;
  TaskScope scope;
  scope.spawn(store_result(run_in_parallel(requests.size(), requests.size(), send), sent, replied));
  while (!sent && (awaited == AwaitedReplies::All || labeled_ids.size() < 2)) {
    co_await replied.wait();
  }
  if (is_superseded) {
    co_return make_error(ErrorCode::Fenced,
                         "the disks have later settings of volume '{}' than etcd had; check `firn "
                         "volume status`, and repeat the command",
                         name);
  }
  if (labeled_ids.size() < 2) {
    co_return make_error(ErrorCode::Unavailable,
                         "the settings of volume '{}' are in effect, but only {} disks have stored "
                         "them, so a loss of etcd could revert them; repeat the command when "
                         "`firn status` shows the disks",
                         name, labeled_ids.size());
  }
  co_return {};
}

Task<Result<void>> send_current_label(ClusterClient& client, VolumeRecord volume,
                                      AwaitedReplies awaited) {
  Result<void> stored;
  for (int attempt_index = 0; attempt_index < kAttemptCountMax; ++attempt_index) {
    const auto found = co_await find_volume_by_id(*client.metadata, volume.name, volume.id);
    if (has_error_code(found, ErrorCode::NotFound) || (found && !*found)) {
      co_return {};
    }
    FIRN_CO_RETURN_IF_ERROR(found);
    // A disk may also have later settings because of a concurrent change, which etcd shows now.
    if (!stored && !volume.get_settings_stamp().lacks_change_of((*found)->get_settings_stamp())) {
      co_return stored;
    }
    const Result<KeyValue> entry =
        co_await client.metadata->get(get_record_key<VolumeRecord>((*found)->name));
    FIRN_CO_RETURN_IF_ERROR(entry);
    const auto record = decode_optional_record<VolumeRecord>(*entry);
    FIRN_CO_RETURN_IF_ERROR(record);
    if (!*record || (*record)->id != volume.id) {
      continue;
    }
    if ((*record)->lifecycle != VolumeLifecycle::Ready) {
      co_return {};
    }
    volume = **record;
    stored = co_await send_label(client, volume, entry->revision, awaited);
    if (!has_error_code(stored, ErrorCode::Fenced)) {
      co_return stored;
    }
  }
  co_return make_error(ErrorCode::Unavailable,
                       "other commands keep changing the settings of volume '{}', so its disks "
                       "have not confirmed them; repeat the command",
                       volume.name);
}

}  // namespace

Task<Result<void>> store_volume_label(ClusterClient& client, VolumeRecord volume) {
  return send_current_label(client, std::move(volume), AwaitedReplies::All);
}

Task<> publish_volume_label(ClusterClient& client, std::string name) {
  const auto publish = [&]() -> Task<Result<void>> {
    const Result<VolumeRecord> volume = co_await get_volume(*client.metadata, name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    co_return co_await send_current_label(client, *volume, AwaitedReplies::Quorum);
  };
  co_await run_with_timeout(*client.runtime, kProbeTimeout, publish());
}

}  // namespace firn
