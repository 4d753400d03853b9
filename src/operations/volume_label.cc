#include "operations/volume_label.h"

#include <algorithm>
#include <map>
#include <set>

#include "client/history_confirmation.h"
#include "controller/label_publisher.h"
#include "controller/snapshot_metadata.h"
#include "controller/volume_events.h"
#include "metadata/key_creation.h"
#include "metadata/outdated_record.h"
#include "metadata/rebuild_state.h"

namespace firn {

namespace {

constexpr int kAttemptCountMax = 8;

enum class AwaitedReplies : uint8_t { All, Quorum };

Task<Result<EmptyReply>> put_label(ClusterClient& client, PutLabelRequest request) {
  const auto disk = co_await find_record<DiskRecord>(*client.metadata, format_id(request.disk_id));
  FIRN_CO_RETURN_IF_ERROR(disk);
  if (!*disk) {
    co_return make_error(ErrorCode::Unavailable, "disk {} is not registered",
                         format_id(request.disk_id));
  }
  co_return co_await run_with_timeout(*client.runtime, kProbeTimeout,
                                      client.rpc->call((*disk)->address, request));
}

Task<Result<void>> send_label(ClusterClient& client, VolumeRecord volume, Revision revision,
                              AwaitedReplies awaited) {
  const std::string& name = volume.name;
  const std::vector<PutLabelRequest> requests =
      list_label_requests(volume, make_volume_label(volume, revision));
  std::set<DiskId> labeled_ids;
  bool is_superseded = false;
  Condition replied;
  const std::function<Task<Result<void>>(size_t)> send = [&](size_t index) -> Task<Result<void>> {
    const auto reply = co_await put_label(client, requests[index]);
    is_superseded |= has_error_code(reply, ErrorCode::Fenced);
    if (reply) {
      labeled_ids.insert(requests[index].disk_id);
      replied.notify_all();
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
    if (has_error_code(found, ErrorCode::NotFound)) {
      co_return {};
    }
    FIRN_CO_RETURN_IF_ERROR(found);
    if (!*found) {
      co_return co_await check_records_complete(*client.metadata);
    }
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

// A rebuild completes only if at most one server is silent, so it hears from one of two.
Task<Result<void>> save_on_servers(ClusterClient& client, VolumeEvent event) {
  const KeyValue entry = encode_volume_event(event);
  FIRN_CO_RETURN_IF_ERROR(co_await create_key(*client.metadata, entry.key, *entry.value));
  auto disks = co_await list_readable_records<DiskRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const HistoryQuorum quorum{.disks = select_disk_per_server(std::move(disks->records)),
                             .required_count = 2,
                             .requires_saving = true,
                             .key_prefix = std::string(kVolumeEventPrefix)};
  const HistoryQuery query = make_history_query(*client.rpc);
  FIRN_CO_RETURN_IF_ERROR(
      co_await confirm_history(*client.runtime, *client.metadata, query, quorum));
  co_return {};
}

Task<Result<void>> save_current_label(ClusterClient& client, std::string name) {
  const Result<KeyValue> entry = co_await client.metadata->get(get_record_key<VolumeRecord>(name));
  FIRN_CO_RETURN_IF_ERROR(entry);
  const auto record = decode_optional_record<VolumeRecord>(*entry);
  FIRN_CO_RETURN_IF_ERROR(record);
  // A rename or a deletion has followed, and stores its own result, unless etcd was lost.
  if (!*record) {
    co_return co_await check_store_intact(*client.metadata);
  }
  if ((*record)->lifecycle != VolumeLifecycle::Ready) {
    co_return {};
  }
  FIRN_CO_RETURN_IF_ERROR(check_record_current(**record));
  const Result<void> stored = co_await run_with_timeout(
      *client.runtime, kProbeTimeout, send_current_label(client, **record, AwaitedReplies::Quorum));
  // No rebuild may prefer this record to the later settings of the disks.
  if (stored || stored.error().code == ErrorCode::Fenced) {
    co_return stored;
  }
  const VolumeEvent event{(*record)->id, make_volume_label(**record, entry->revision)};
  co_return co_await save_on_servers(client, event);
}

// A rebuild restores no volume of which two active members lack a column.
Task<bool> has_dropped_column(ClusterClient& client, VolumeRecord volume) {
  const std::vector<PutLabelRequest> requests =
      list_label_requests(volume, make_volume_label(volume, 0));
  std::map<uint32_t, size_t> dropped_counts;  // By column index.
  bool is_dropped = false;
  Condition replied;
  const std::function<Task<Result<void>>(size_t)> send = [&](size_t index) -> Task<Result<void>> {
    const PutLabelRequest& request = requests[index];
    const auto reply = co_await put_label(client, request);
    const ColumnMembership& membership = volume.columns[request.column_id.index];
    if (has_error_code(reply, ErrorCode::UnknownColumn) &&
        membership.find_member(request.disk_id)->state == MemberState::Active) {
      is_dropped |= ++dropped_counts[request.column_id.index] >= 2;
      replied.notify_all();
    }
    co_return {};
  };
  std::optional<Result<void>> sent;
  TaskScope scope;
  scope.spawn(store_result(run_in_parallel(requests.size(), requests.size(), send), sent, replied));
  while (!sent && !is_dropped) {
    co_await replied.wait();
  }
  co_return is_dropped;
}

}  // namespace

Task<Result<void>> store_volume_label(ClusterClient& client, VolumeRecord volume) {
  return send_current_label(client, std::move(volume), AwaitedReplies::All);
}

Task<Result<void>> publish_volume_label(ClusterClient& client, std::string name) {
  const Result<void> saved = co_await save_current_label(client, name);
  if (!saved) {
    co_return make_error(ErrorCode::Unavailable,
                         "the change of volume '{}' is in effect, but a loss of etcd could revert "
                         "it: {}; repeat the command when `firn status` shows two servers",
                         name, saved.error().message);
  }
  co_return {};
}

Task<Result<void>> publish_volume_deletion(ClusterClient& client, VolumeRecord volume) {
  const bool is_dropped = co_await has_dropped_column(client, volume);
  if (is_dropped) {
    co_return {};
  }
  const VolumeEvent event{volume.id};
  if (const Result<void> saved = co_await save_on_servers(client, event); !saved) {
    co_return make_error(ErrorCode::Unavailable,
                         "volume '{}' is deleted, but a loss of etcd could bring it back until two "
                         "storage servers run: {}",
                         volume.name, saved.error().message);
  }
  co_return {};
}

}  // namespace firn
