#include "controller/backup_keys.h"

#include <algorithm>
#include <map>

#include "base/threshold.h"
#include "controller/mirror_cancellation.h"
#include "controller/tombstone_archive.h"
#include "metadata/key_creation.h"
#include "metadata/lost_keys.h"
#include "metadata/project_records.h"
#include "metadata/rebuild_state.h"
#include "metadata/record_store.h"
#include "metadata/snapshot_group_record.h"
#include "rpc/storage_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Threshold kKeyConcurrency(16);
constexpr std::string_view kRestoredBackupPrefix = "rebuild/restored_backup/";

bool has_later_column(const KeyValueList& backup, const std::vector<ColumnSummary>& columns) {
  std::map<VolumeId, std::vector<ColumnMembership>> memberships;
  for (const KeyValue& entry : backup.entries) {
    if (entry.key.starts_with(VolumeRecord::kPrefix)) {
      const auto record = decode_record<VolumeRecord>(*entry.value).value_or(VolumeRecord());
      memberships[record.id] = record.columns;
    }
  }
  const std::set<VolumeId> archived_ids = decode_archived_ids(backup.entries);
  return std::ranges::any_of(columns, [&](const ColumnSummary& column) {
    const ColumnId& id = column.column_id;
    const std::vector<ColumnMembership>& saved = memberships[id.volume_id];
    return !has_tombstone(backup, id.volume_id) && !archived_ids.contains(id.volume_id) &&
           (id.index >= saved.size() || column.state.membership.version > saved[id.index].version);
  });
}

StoreVersion get_backup_version(const KeyValueList& backup) {
  const auto entry = std::ranges::find(backup.entries, kStoreIdKey, &KeyValue::key);
  return {entry == backup.entries.end() ? 0 : parse_id(*entry->value).value_or(0), backup.revision};
}

class BackupKeyRestorer {
 public:
  BackupKeyRestorer(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
                    const BackupKeySource& source)
      : runtime_(runtime),
        metadata_(metadata),
        rpc_(rpc),
        options_(source.options),
        inventory_(source.inventory),
        has_volume_records_(source.has_volume_records) {}

  // Volume records are written last, so a store with one has had its other keys restored, or was
  // never empty, unless a rebuild without a backup has written them.
  Task<Result<void>> restore_keys() {
    const Result<KeyValue> mark = co_await metadata_.get(kLacksBackupKey);
    FIRN_CO_RETURN_IF_ERROR(mark);
    if (has_volume_records_ && !mark->value) {
      co_return {};
    }
    const StoreVersion backup_version = get_backup_version(options_.backup->content);
    is_inventory_later_ = (!inventory_.disks.empty() && inventory_.version > backup_version) ||
                          parse_store_version(mark->value.value_or("")) > backup_version;
    const std::vector<KeyValue> entries =
        cancel_saved_mirror_commands(runtime_, options_.backup->content.entries);
    const std::function<Task<Result<void>>(size_t)> restore = [&](size_t index) {
      return restore_key(entries[index]);
    };
    FIRN_CO_RETURN_IF_ERROR(
        co_await run_in_parallel(entries.size(), kKeyConcurrency.get(), restore));
    const std::string restored_key = get_restored_backup_key(*options_.backup);
    FIRN_CO_RETURN_IF_ERROR(co_await create_key(metadata_, restored_key, "1"));
    if (mark->value) {
      const std::optional<std::string> no_value;
      FIRN_CO_RETURN_IF_ERROR(
          co_await metadata_.compare_and_swap(mark->key, mark->revision, no_value));
    }
    co_return {};
  }

 private:
  Task<Result<void>> restore_key(const KeyValue& entry) {
    if (entry.key == kRebuildStateKey || entry.key == kReservedNamesKey ||
        entry.key == kLogOffsetKey || entry.key == kLacksBackupKey || entry.key == kStoreIdKey ||
        entry.key == kControllerRebuildKey || entry.key.starts_with(kLostKeyPrefix) ||
        entry.key.starts_with(kRestoredBackupPrefix) ||
        entry.key.starts_with(kUnprovenProjectPrefix)) {
      co_return {};
    }
    // Agents and controllers write their own records when they start. A snapshot group has long
    // been resolved, and its record would delete what a user has kept of it.
    for (const std::string_view prefix :
         {VolumeRecord::kPrefix, AgentRecord::kPrefix, ControllerRecord::kPrefix,
          SnapshotGroupRecord::kPrefix}) {
      if (entry.key.starts_with(prefix)) {
        co_return {};
      }
    }
    if (entry.key.starts_with(ProjectRecord::kPrefix)) {
      if (const Result<ProjectRecord> project = decode_record<ProjectRecord>(*entry.value)) {
        co_return co_await restore_saved_project(metadata_, *project);
      }
    }
    // The servers may have later defaults. The rebuild selects the latest copy.
    if (entry.key.starts_with(DefaultsRecord::kPrefix)) {
      const KeyCopy copy{get_backup_version(options_.backup->content), entry.key, *entry.value};
      FIRN_CO_RETURN_IF_ERROR(co_await report_lost_key(metadata_, copy));
      co_return {};
    }
    if (!entry.key.starts_with(DiskRecord::kPrefix)) {
      co_return co_await create_key(metadata_, entry.key, *entry.value);
    }
    Result<DiskRecord> saved = decode_record<DiskRecord>(*entry.value);
    FIRN_CO_RETURN_IF_ERROR(saved);
    const auto latest = inventory_.disks.find(saved->id);
    if (is_inventory_later_) {
      saved->draining &= latest != inventory_.disks.end() && latest->second.draining;
      saved->in_maintenance &= latest != inventory_.disks.end() && latest->second.in_maintenance;
      saved->is_exempt &= latest != inventory_.disks.end() && latest->second.is_exempt;
    }
    bool may_be_in_use = has_volume_records_ || (latest != inventory_.disks.end() &&
                                                 latest->second.state != DiskState::Lost);
    if (saved->state == DiskState::Lost && !may_be_in_use) {
      const Result<bool> has_joined = co_await has_joined_since_backup(saved->id);
      FIRN_CO_RETURN_IF_ERROR(has_joined);
      may_be_in_use = *has_joined;
    }
    const RecordMutation<DiskRecord> merge = [&](std::optional<DiskRecord>& record) {
      // A rebuild without the backup has let the disk register again, and receive columns.
      if (saved->state == DiskState::Lost && may_be_in_use && record) {
        record->draining |= record->state != DiskState::Lost;
        return Result<void>();
      }
      if (!record) {
        record = *saved;
        record->state = DiskState::Missing;
      }
      record->state = saved->state == DiskState::Lost ? DiskState::Lost : record->state;
      add_disk_marks(*record, *saved);
      return Result<void>();
    };
    const auto record = co_await update_record(metadata_, format_id(saved->id), merge);
    FIRN_CO_RETURN_IF_ERROR(record);
    co_return {};
  }

  // Whether the disk responds, and has a column that is later than the backup.
  Task<Result<bool>> has_joined_since_backup(DiskId disk_id) {
    const auto disk = co_await find_record<DiskRecord>(metadata_, format_id(disk_id));
    FIRN_CO_RETURN_IF_ERROR(disk);
    if (!*disk || (*disk)->state == DiskState::Lost) {
      co_return false;
    }
    const ListColumnsRequest request{disk_id};
    const auto reply = co_await run_with_timeout(runtime_, options_.request_timeout,
                                                 rpc_.call((*disk)->address, request));
    if (!reply) {
      co_return false;
    }
    co_return has_later_column(options_.backup->content, reply->columns);
  }

  Runtime& runtime_;
  MetadataStore& metadata_;
  RpcClient& rpc_;
  const RebuildOptions& options_;
  const DiskInventory& inventory_;
  const bool has_volume_records_;
  bool is_inventory_later_ = false;  // Than the backup.
};

}  // namespace

std::string get_restored_backup_key(const MetadataBackup& backup) {
  return fmt::format("{}{}", kRestoredBackupPrefix, backup.content.revision);
}

Task<Result<void>> restore_backup_keys(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
                                       BackupKeySource source) {
  BackupKeyRestorer restorer(runtime, metadata, rpc, source);
  co_return co_await restorer.restore_keys();
}

}  // namespace firn
