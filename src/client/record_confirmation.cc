#include "client/record_confirmation.h"

#include <algorithm>

#include "base/threshold.h"
#include "client/history_confirmation.h"
#include "format/envelope.h"
#include "metadata/outdated_record.h"
#include "metadata/restore_detection.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Threshold kColumnConcurrency(128);
constexpr GenerationStamp kLastStamp{UINT32_MAX, UINT32_MAX};
constexpr Duration kRequestTimeout = 2s;
// A survey is repeated if it overlaps a change of the generation or a membership, or if disks that
// it requires are slow.
constexpr int kAttemptCountMax = 4;

struct ReplicaCollector {
  Task<Result<void>> query_column(uint32_t index) {
    const ColumnMembership& membership = volume.columns[index];
    size_t lacking_count = 0;
    size_t silent_count = 0;
    std::set<DiskId> holder_ids;
    const auto query_member = [&](size_t position) -> Task<Result<void>> {
      const ColumnMember& member = membership.members[position];
      if (member.state != MemberState::Active) {
        co_return {};
      }
      const ListReplicaRequest request{
          {member.disk_id, {volume.id, index}, {volume.generation, membership}},
          kLastStamp,
          kLastStamp};
      const auto reply = co_await query(request);
      if (has_error_code(reply, ErrorCode::DataLoss)) {
        co_return {};
      }
      if (!reply) {
        ++(reply.error().code == ErrorCode::UnknownColumn ? lacking_count : silent_count);
      } else if (reply->status.newer_state) {
        newer_states.emplace_back(index, *reply->status.newer_state);
      } else if (reply->root) {
        if (const Result<Root> root = decode_envelope<Root>(reply->root->bytes.get_span())) {
          if (!survey.root || root->stamp > survey.root->stamp) {
            survey.root = *root;
          }
          holder_ids.insert(member.disk_id);
        }
      }
      co_return {};
    };
    co_await run_in_parallel(membership.members.size(), membership.members.size(), query_member);
    const size_t root_count = holder_ids.size();
    if (silent_count != 0) {
      survey.unconfirmed_ids.merge(holder_ids);
    }
    // A root is committed on one column, and one of its members may be an old image.
    survey.awaits_disks |= root_count < 2 && silent_count != 0;
    survey.has_silent_member |= silent_count != 0;
    survey.has_lost_column |= root_count == 0;
    survey.has_confirmed_column |= root_count >= 2;
    if (lacking_count >= 2 && volume.lifecycle == VolumeLifecycle::Ready) {
      dropped_index = index;
    }
    co_return {};
  }

  bool is_behind_disks(const VolumeRecord& record) const {
    if (dropped_index && *dropped_index < record.columns.size() &&
        record.columns[*dropped_index] == volume.columns[*dropped_index]) {
      return true;
    }
    return std::ranges::any_of(newer_states, [&](const auto& entry) {
      return is_record_behind(record, entry.first, entry.second.generation,
                              entry.second.membership);
    });
  }

  const VolumeRecord& volume;
  const ReplicaQuery& query;
  ReplicaSurvey survey{};
  std::vector<std::pair<uint32_t, ColumnState>> newer_states{};  // With the column index.
  std::optional<uint32_t> dropped_index{};  // Of a column that has moved, or was deleted.
};

// One listing serves a volume of any width. Only the records of its disks are decoded.
Result<DiskRecord> find_listed_disk(const KeyValueList& disks, DiskId disk_id) {
  const std::string key = get_record_key<DiskRecord>(format_id(disk_id));
  const auto entry = std::ranges::lower_bound(disks.entries, key, {}, &KeyValue::key);
  if (entry == disks.entries.end() || entry->key != key) {
    return make_error(ErrorCode::Unavailable, "disk {} is not registered", format_id(disk_id));
  }
  return decode_record<DiskRecord>(*entry->value);
}

Task<Result<ListReplicaRequest::Reply>> query_registered_disk(Clock& clock,
                                                              const KeyValueList& disks,
                                                              RpcClient& rpc,
                                                              ListReplicaRequest request) {
  const Result<DiskRecord> disk = find_listed_disk(disks, request.target.disk_id);
  FIRN_CO_RETURN_IF_ERROR(disk);
  if (disk->state == DiskState::Lost) {
    co_return make_error(ErrorCode::DataLoss, "disk {} is lost", format_id(disk->id));
  }
  co_return co_await run_with_timeout(clock, kRequestTimeout, rpc.call(disk->address, request));
}

Task<Result<void>> check_silent_members_dispensable(Clock& clock, MetadataStore& metadata,
                                                    RpcClient& rpc, VolumeRecord volume,
                                                    const KeyValueList& disks,
                                                    std::set<DiskId> responding_ids) {
  std::vector<DiskRecord> responding_disks;
  for (const DiskId disk_id : responding_ids) {
    Result<DiskRecord> disk = find_listed_disk(disks, disk_id);
    FIRN_CO_RETURN_IF_ERROR(disk);
    responding_disks.push_back(std::move(*disk));
  }
  const HistoryQuery query = make_history_query(rpc);
  FIRN_CO_RETURN_IF_ERROR(co_await check_store_current(clock, metadata, query, responding_disks));
  FIRN_CO_RETURN_IF_ERROR(co_await get_volume(metadata, volume.name));
  co_return {};
}

}  // namespace

Task<Result<ReplicaSurvey>> survey_replicas(MetadataStore& metadata, VolumeRecord volume,
                                            uint32_t column_count, ReplicaQuery query) {
  ReplicaCollector collector{volume, query};
  const auto query_column = [&](size_t index) { return collector.query_column(index); };
  co_await run_in_parallel(column_count, kColumnConcurrency.get(), query_column);
  if (collector.newer_states.empty() && !collector.dropped_index) {
    co_return collector.survey;
  }
  const auto is_behind = [&](const VolumeRecord& record) {
    return collector.is_behind_disks(record);
  };
  FIRN_CO_RETURN_IF_ERROR(co_await mark_outdated_if(metadata, volume, is_behind));
  co_return make_error(ErrorCode::Unavailable, "volume '{}' has changed meanwhile; try again",
                       volume.name);
}

Task<Result<VolumeRecord>> get_confirmed_volume(Clock& clock, MetadataStore& metadata,
                                                RpcClient& rpc, std::string name,
                                                SilentDiskPolicy policy) {
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<bool> is_restored = co_await is_store_restored(metadata);
    FIRN_CO_RETURN_IF_ERROR(is_restored);
    const Result<VolumeRecord> volume = co_await get_volume(metadata, name);
    if (!volume || volume->lifecycle != VolumeLifecycle::Ready) {
      co_return volume;
    }
    const Result<KeyValueList> disks = co_await metadata.list(std::string(DiskRecord::kPrefix));
    FIRN_CO_RETURN_IF_ERROR(disks);
    const ReplicaQuery query = [&](ListReplicaRequest request) {
      return query_registered_disk(clock, *disks, rpc, std::move(request));
    };
    const Result<ReplicaSurvey> survey =
        co_await survey_replicas(metadata, *volume, volume->get_usable_column_count(), query);
    if (!survey && attempt_count < kAttemptCountMax) {
      continue;
    }
    FIRN_CO_RETURN_IF_ERROR(survey);
    if ((*is_restored ? survey->has_silent_member : survey->awaits_disks) &&
        policy == SilentDiskPolicy::Refuse) {
      if (attempt_count < kAttemptCountMax) {
        continue;
      }
      co_return make_error(ErrorCode::Unavailable,
                           "too few disks of volume '{}' respond to confirm its record; `firn "
                           "status` names the others",
                           name);
    }
    if (survey->has_silent_member && policy == SilentDiskPolicy::Refuse) {
      FIRN_CO_RETURN_IF_ERROR(co_await check_silent_members_dispensable(
          clock, metadata, rpc, *volume, *disks, survey->unconfirmed_ids));
    }
    // Attaches that reach no disk can raise the generation of an old record beyond the disks'.
    const AttachmentId root_attachment_id = survey->root.value_or(Root()).attachment_id;
    const auto is_behind = [&](const VolumeRecord& record) {
      return lacks_attachment(record, root_attachment_id);
    };
    if (!survey->awaits_disks && is_behind(*volume)) {
      FIRN_CO_RETURN_IF_ERROR(co_await mark_outdated_if(metadata, *volume, is_behind));
    }
    co_return volume;
  }
}

Task<Result<VolumeRecord>> get_volume_for_recovery(Clock& clock, MetadataStore& metadata,
                                                   RpcClient& rpc, std::string name) {
  const Result<bool> is_restored = co_await is_store_restored(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_restored);
  Task<Result<VolumeRecord>> read =
      *is_restored ? get_confirmed_volume(clock, metadata, rpc, name) : get_volume(metadata, name);
  co_return co_await read;
}

}  // namespace firn
