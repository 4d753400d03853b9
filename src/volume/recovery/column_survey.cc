#include "volume/recovery/column_survey.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "client/history_confirmation.h"
#include "volume/recovery/recovery_deadline.h"

namespace firn {
namespace {

constexpr Duration kRetryInterval = 25ms;
constexpr Duration kIncompleteRetryInterval = 250ms;
constexpr Duration kRepairInterval = 1s;
// Repairs that make no progress for this fraction of `recovery_timeout` are given up.
constexpr int kRepairTimeoutDivisor = 4;
constexpr int kFailedMergeCountMax = 4;
constexpr size_t kRepairConcurrency = 64;
constexpr Duration kGracePeriodMax = 3s;
constexpr Duration kSalvageTimeout = 10s;

template <typename Answer>
struct ColumnAnswers {
  ColumnMembership membership;  // Under which the answers were given.
  std::map<DiskId, Answer> answers;

  bool is_active(DiskId disk_id) const {
    return membership.find_member(disk_id)->state == MemberState::Active;
  }

  bool has_two_complete_answers() const {
    return std::ranges::count_if(answers, [&](const auto& entry) {
             return is_active(entry.first) && !entry.second.status.is_incomplete;
           }) >= 2;
  }

  // An incomplete member and an old image may both lack a stored record.
  bool has_quorum() const {
    const size_t answered_count =
        std::ranges::count_if(answers, [&](const auto& entry) { return is_active(entry.first); });
    return has_two_complete_answers() ||
           answered_count >= std::max<size_t>(membership.count_members(MemberState::Active), 1);
  }

  // Whether the quorum rests on the answer of `disk_id`. Any other member may lack a saved record.
  bool is_authoritative(DiskId disk_id) const {
    return is_active(disk_id) &&
           (!answers.at(disk_id).status.is_incomplete || !has_two_complete_answers());
  }

  std::vector<DiskId> get_silent_disks() const {
    std::vector<DiskId> disk_ids;
    for (const ColumnMember& member : membership.members) {
      if (member.is_in_write_set() && !answers.contains(member.disk_id)) {
        disk_ids.push_back(member.disk_id);
      }
    }
    return disk_ids;
  }
};

template <typename Answer>
using MemberQuery = std::function<Task<Result<Answer>>(uint32_t column_index, DiskId disk_id)>;

// Removes the answers of members that are to be marked absent, although they have answered.
template <typename Answer>
using AnswerFilter = std::function<void(ColumnAnswers<Answer>& column)>;

// Returns false if the membership changed before enough members answered.
template <typename Answer>
Task<bool> collect_answers(VolumeStore& store, RecoveryMode mode, Duration salvage_timeout,
                           uint32_t index, const MemberQuery<Answer>& query,
                           ColumnAnswers<Answer>& column) {
  Runtime& runtime = store.environment.runtime;
  column = {store.columns.get_membership(index)};
  Condition answered;
  const auto query_until_answered = [&](DiskId disk_id) -> Task<> {
    while (true) {
      Result<Answer> answer = co_await query(index, disk_id);
      if (answer) {
        const bool is_incomplete = answer->status.is_incomplete;
        column.answers.insert_or_assign(disk_id, std::move(*answer));
        answered.notify_all();
        if (!is_incomplete || column.has_quorum()) {
          co_return;
        }
      }
      co_await runtime.sleep_for(column.answers.contains(disk_id) ? kIncompleteRetryInterval
                                                                  : kRetryInterval);
    }
  };
  TaskScope queries;
  for (const DiskId disk_id : column.get_silent_disks()) {
    queries.spawn(query_until_answered(disk_id));
  }
  // An absent member has an earlier state of the column, which is better than none.
  const auto query_as_last_resort = [&](DiskId disk_id) -> Task<> {
    co_await runtime.sleep_for(salvage_timeout / 2);
    if (column.answers.empty()) {
      co_await query_until_answered(disk_id);
    }
  };
  TaskScope absent_queries;
  for (const ColumnMember& member : column.membership.members) {
    if (mode == RecoveryMode::Salvage && !member.is_in_write_set()) {
      absent_queries.spawn(query_as_last_resort(member.disk_id));
    }
  }
  const TimePoint start_time = runtime.get_time();
  RecoveryDeadline salvage_deadline(store, salvage_timeout);
  TimePoint deadline = TimePoint::max();
  while (store.columns.get_membership(index).version == column.membership.version) {
    const TimePoint now = runtime.get_time();
    if (column.has_quorum()) {
      // If the first members were slow to answer, the last one may only be equally slow.
      const Duration grace_period = std::max(store.environment.options.recovery_grace_period,
                                             std::min<Duration>(now - start_time, kGracePeriodMax));
      deadline = std::min(deadline, now + grace_period);
    }
    if (now >= deadline || (mode == RecoveryMode::Salvage && salvage_deadline.has_expired()) ||
        ((column.get_silent_disks().empty() || mode == RecoveryMode::Follow) &&
         column.has_quorum())) {
      co_return true;
    }
    co_await runtime.wait_for(answered, kRetryInterval);
  }
  co_return false;
}

// The controller or the operator may replace the disks that recovery waits for.
Task<> refresh_memberships_periodically(VolumeStore& store) {
  while (true) {
    co_await store.environment.runtime.sleep_for(1s);
    if (store.columns.get_role() == ColumnRole::Follower) {
      co_await store.reader.refresh_in_background();
    } else {
      co_await store.columns.refresh_memberships();
    }
  }
}

// Only a silent member may know that the metadata store is older than the column. Succeeds if there
// is none, or if the servers of the other members rule that out.
template <typename Answer>
Task<Result<void>> check_silent_members_dispensable(
    VolumeStore& store, const std::vector<ColumnAnswers<Answer>>& columns) {
  DiskClient& disks = store.environment.disks;
  const auto find_disk = [&](DiskId disk_id) {
    const auto& records = disks.get_disk_records().get_records();
    const auto entry = records.find(format_id(disk_id));
    return entry != records.end() ? entry->second : DiskRecord();
  };
  const auto is_lost = [&](DiskId disk_id) { return find_disk(disk_id).state == DiskState::Lost; };
  std::vector<DiskRecord> responding_disks;
  for (const ColumnAnswers<Answer>& column : columns) {
    if (!std::ranges::all_of(column.get_silent_disks(), is_lost)) {
      for (const auto& [disk_id, answer] : column.answers) {
        responding_disks.push_back(find_disk(disk_id));
      }
    }
  }
  if (responding_disks.empty()) {
    co_return Result<void>();
  }
  const HistoryQuery query = [&](const DiskRecord& /*disk*/, ConfirmHistoryRequest request) {
    return disks.call(std::move(request));
  };
  MetadataStore& metadata = store.environment.metadata;
  FIRN_CO_RETURN_IF_ERROR(
      co_await check_store_current(store.environment.runtime, metadata, query, responding_disks));
  if (store.columns.get_role() != ColumnRole::Follower) {
    co_return Result<void>();  // A writer reads its record when it marks the members absent.
  }
  const Generation generation = store.columns.get_generation();
  FIRN_CO_RETURN_IF_ERROR(co_await store.columns.refresh_memberships());
  if (store.columns.get_generation() != generation) {
    co_return make_error(ErrorCode::Unavailable, "the generation has changed meanwhile");
  }
  co_return Result<void>();
}

template <typename Answer>
Task<Result<std::vector<ColumnAnswers<Answer>>>> survey_columns(
    VolumeStore& store, RecoveryMode mode, Duration salvage_timeout, MemberQuery<Answer> query,
    HistoryPolicy history_policy, AnswerFilter<Answer> filter_answers = {}) {
  std::vector<ColumnAnswers<Answer>> columns(store.columns.size());
  std::vector<uint32_t> remaining_columns(columns.size());
  std::iota(remaining_columns.begin(), remaining_columns.end(), 0);
  TaskScope refresher;
  refresher.spawn(refresh_memberships_periodically(store));
  std::string history_error;
  while (!remaining_columns.empty()) {
    // Without a confirmation, a follower needs all members too.
    const RecoveryMode collection_mode = history_error.empty() ? mode : RecoveryMode::Exact;
    std::vector<SilentMembers> silent_members;
    const auto survey_column = [&](size_t position) -> Task<Result<void>> {
      const uint32_t index = remaining_columns[position];
      for (bool complete = false; !complete;) {
        complete = co_await collect_answers(store, collection_mode, salvage_timeout, index, query,
                                            columns[index]);
      }
      if (filter_answers && mode == RecoveryMode::Exact) {
        filter_answers(columns[index]);
      }
      SilentMembers silent{index, columns[index].membership.version,
                           columns[index].get_silent_disks()};
      if (!silent.disk_ids.empty()) {
        silent_members.push_back(std::move(silent));
      }
      co_return Result<void>{};
    };
    co_await run_in_parallel(remaining_columns.size(), remaining_columns.size(), survey_column);
    // A membership that only the disks know may be neither the latest one nor the only one.
    while (store.columns.needs_record_check() && store.columns.check_health()) {
      const Result<void> refreshed = co_await store.columns.refresh_memberships();
      if (!refreshed && mode == RecoveryMode::Salvage) {
        co_return forward_error(refreshed);
      }
      if (!refreshed) {
        co_await store.environment.runtime.sleep_for(kRetryInterval);
      }
    }
    FIRN_CO_RETURN_IF_ERROR(store.columns.check_health());
    if (history_policy == HistoryPolicy::Confirm) {
      if (const auto checked = co_await check_silent_members_dispensable(store, columns);
          !checked) {
        if (mode == RecoveryMode::Salvage) {
          co_return make_error(ErrorCode::Unavailable,
                               "the responding disks of volume {} may be outdated: {}; repeat the "
                               "salvage later, or declare the silent disks lost",
                               store.name, checked.error().message);
        }
        if (std::exchange(history_error, checked.error().message) != checked.error().message) {
          spdlog::warn("volume {} waits for its silent members: {}", store.name, history_error);
        }
        co_await store.environment.runtime.sleep_for(kIncompleteRetryInterval);
        continue;
      }
    }
    if (silent_members.empty() || mode != RecoveryMode::Exact) {
      break;
    }
    auto conflicting_columns = co_await store.columns.mark_absent(std::move(silent_members));
    FIRN_CO_RETURN_IF_ERROR(store.columns.check_health());
    if (conflicting_columns) {
      remaining_columns = std::move(*conflicting_columns);
    }
  }
  co_return columns;
}

using Listing = ListTailRequest::Reply;

// Returns the bytes of the listed records that recovery rewrites if `ignored_id` leaves the write
// set: in each extent, those from the first one that a remaining member lacks.
uint64_t count_rewritten_bytes(const ColumnAnswers<Listing>& column,
                               std::optional<DiskId> ignored_id) {
  struct Record {
    uint32_t size = 0;
    size_t member_count = 0;
  };
  std::map<ExtentId, std::map<uint32_t, Record>> extents;  // The records by first block.
  for (const auto& [disk_id, listing] : column.answers) {
    for (const ListedExtent& extent : listing.extents) {
      for (const ListedRecord& listed : extent.records) {
        Record& record = extents[extent.extent_id][listed.first_block];
        record = {listed.record_bytes, record.member_count + (disk_id == ignored_id ? 0 : 1)};
      }
    }
  }
  const size_t member_count = column.answers.size() - (ignored_id ? 1 : 0);
  uint64_t size = 0;
  for (const auto& [extent_id, records] : extents) {
    bool is_rewritten = false;
    for (const auto& [first_block, record] : records) {
      is_rewritten |= record.member_count < member_count;
      size += is_rewritten ? record.size : 0;
    }
  }
  return size;
}

// A joining member or a damaged one may lack the whole log tail, and a copy of that may not fit on
// the disks. Such a member leaves the write set if two intact ones remain, and joins again later.
void remove_lagging_members(ColumnAnswers<Listing>& column, uint64_t rewritten_bytes_max) {
  const auto is_intact = [&](const auto& entry) {
    return column.membership.find_member(entry.first)->state == MemberState::Active &&
           !entry.second.status.is_incomplete &&
           std::ranges::none_of(entry.second.extents, &ListedExtent::corrupt);
  };
  while (column.answers.size() > 2) {
    uint64_t least_bytes = count_rewritten_bytes(column, std::nullopt);
    if (least_bytes <= rewritten_bytes_max) {
      return;
    }
    least_bytes -= rewritten_bytes_max / 2;
    const auto intact_count = std::ranges::count_if(column.answers, is_intact);
    std::optional<DiskId> lagging_id;
    for (const auto& entry : column.answers) {
      const uint64_t size = count_rewritten_bytes(column, entry.first);
      if (size < least_bytes && intact_count - (is_intact(entry) ? 1 : 0) >= 2) {
        least_bytes = size;
        lagging_id = entry.first;
      }
    }
    if (!lagging_id) {
      return;
    }
    column.answers.erase(*lagging_id);
  }
}

uint64_t get_rewritten_bytes_max(const VolumeStore& store) {
  return std::max(store.columns.get_space_offer().get_headroom_bytes() / 2 / store.columns.size(),
                  store.extents.get_slot_bytes());
}

// Returns a request for each damaged copy of an extent, up to the first record that nobody lists.
std::vector<RepairExtentRequest> list_repairs(ColumnId column_id,
                                              const ColumnAnswers<Listing>& column) {
  std::map<ExtentId, std::map<uint32_t, uint32_t>> block_counts;  // By first block.
  std::vector<RepairExtentRequest> requests;
  for (const auto& [disk_id, listing] : column.answers) {
    for (const ListedExtent& extent : listing.extents) {
      for (const ListedRecord& record : extent.records) {
        block_counts[extent.extent_id][record.first_block] =
            get_record_block_count(record.record_bytes);
      }
      if (extent.corrupt) {
        requests.push_back({disk_id, column_id, {extent.extent_id, extent.nonce, ExtentKind::Log}});
      }
    }
  }
  for (RepairExtentRequest& request : requests) {
    for (const auto& [first_block, block_count] : block_counts[request.extent.extent_id]) {
      request.extent.block_count += first_block == request.extent.block_count ? block_count : 0;
    }
  }
  return requests;
}

// Per disk and extent, the number of repairs that requests have started.
using RepairCounts = std::map<std::pair<DiskId, ExtentId>, int>;

// Returns whether the first repair of one of the extents is still running.
Task<bool> send_repair_requests(VolumeStore& store, std::span<const RepairExtentRequest> requests,
                                RepairCounts& repair_counts) {
  bool is_repairing = false;
  const auto send_request = [&](size_t request_index) -> Task<Result<void>> {
    const RepairExtentRequest& request = requests[request_index];
    auto call = store.environment.disks.call(request);
    const auto reply =
        co_await run_with_timeout(store.environment.runtime, kRepairInterval, std::move(call));
    if (reply) {
      int& repair_count = repair_counts[{request.disk_id, request.extent.extent_id}];
      repair_count += reply->was_running ? 0 : 1;
      is_repairing |= repair_count <= 1;
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(requests.size(), kRepairConcurrency, send_request);
  co_return is_repairing;
}

// A record with a damaged block in every copy is in no listing, although each of its blocks may be
// valid somewhere. Returns a request for each damaged copy of the extents that are damaged on every
// authoritative member.
std::vector<RepairExtentRequest> list_block_merges(
    const VolumeStore& store, std::span<const ColumnAnswers<Listing>> columns) {
  std::vector<RepairExtentRequest> requests;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    std::map<ExtentId, std::vector<RepairExtentRequest>> extent_requests;
    for (RepairExtentRequest& request :
         list_repairs(store.columns.get_column_id(index), columns[index])) {
      request.covers_stored_blocks = true;
      extent_requests[request.extent.extent_id].push_back(request);
    }
    for (const auto& [extent_id, copies] : extent_requests) {
      const auto is_intact = [&](const auto& entry) {
        return columns[index].is_authoritative(entry.first) &&
               std::ranges::count(copies, entry.first, &RepairExtentRequest::disk_id) == 0;
      };
      if (columns[index].answers.size() >= 2 &&
          std::ranges::none_of(columns[index].answers, is_intact)) {
        std::ranges::copy(copies, std::back_inserter(requests));
      }
    }
  }
  return requests;
}

// Where no member can leave the write set, the damaged ones fetch the records from each other,
// which takes no space. Returns the bytes that recovery would rewrite in those columns.
Task<uint64_t> request_repairs(VolumeStore& store,
                               std::span<const ColumnAnswers<Listing>> columns) {
  uint64_t total_bytes = 0;
  RepairCounts repair_counts;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    const uint64_t size = count_rewritten_bytes(columns[index], std::nullopt);
    if (size <= get_rewritten_bytes_max(store)) {
      continue;
    }
    const std::vector<RepairExtentRequest> requests =
        list_repairs(store.columns.get_column_id(index), columns[index]);
    total_bytes += requests.empty() ? 0 : size;
    co_await send_repair_requests(store, requests, repair_counts);
  }
  co_return total_bytes;
}

}  // namespace

Task<Result<SurveyedRoot>> fence_columns(VolumeStore& store, RecoveryMode mode,
                                         HistoryPolicy history_policy) {
  FIRN_CO_RETURN_IF_ERROR(store.columns.check_health());
  FenceTiming fence{.writer_silence = Duration::max()};
  const MemberQuery<FenceRequest::Reply> send_fence =
      [&](uint32_t index, DiskId disk_id) -> Task<Result<FenceRequest::Reply>> {
    Result<FenceRequest::Reply> reply = co_await store.columns.fence_member(index, disk_id);
    if (reply) {
      const Duration silence = std::chrono::milliseconds(reply->writer_silence_ms);
      fence = {store.environment.runtime.get_time(), std::min(fence.writer_silence, silence)};
    }
    co_return reply;
  };
  const auto columns =
      co_await survey_columns(store, mode, kSalvageTimeout, send_fence, history_policy);
  FIRN_CO_RETURN_IF_ERROR(columns);
  const StampedRoot* highest = nullptr;
  for (const auto& column : *columns) {
    for (const auto& [disk_id, answer] : column.answers) {
      if (answer.root && (highest == nullptr || answer.root->stamp > highest->stamp)) {
        highest = &*answer.root;
      }
    }
  }
  Result<Root> root =
      highest != nullptr ? decode_envelope<Root>(highest->bytes.get_span()) : Root();
  FIRN_CO_RETURN_IF_ERROR(root);
  // A placeholder has the lowest stamp, and follows the initial columns in the search.
  if (highest == nullptr || root->volume_id == 0) {
    co_return make_error(ErrorCode::DataLoss, "no disk has a checkpoint root of volume {}",
                         store.name);
  }
  if (root->volume_id != store.id || root->stamp != highest->stamp) {
    co_return make_error(ErrorCode::Corrupt, "checkpoint root {}.{} does not belong to volume {}",
                         highest->stamp.generation, highest->stamp.counter, store.name);
  }
  if (root->tail_extent_counters.size() > columns->size()) {
    co_return make_error(ErrorCode::Unavailable,
                         "the record of volume {} has {} columns, but its disks have {}; if etcd "
                         "was rolled back, run `firn metadata rebuild`",
                         store.name, columns->size(), root->tail_extent_counters.size());
  }
  if (mode != RecoveryMode::Follow && root->settings.size_bytes > store.size_bytes) {
    const Result<void> checked =
        co_await store.columns.mark_outdated_if_smaller(root->settings.size_bytes);
    FIRN_CO_RETURN_IF_ERROR(checked);
    co_return make_error(ErrorCode::Unavailable,
                         "volume {} has grown from size_bytes={} to {} during its recovery",
                         store.name, store.size_bytes, root->settings.size_bytes);
  }
  const Result<void> required =
      co_await store.columns.require_lease_wait_if_unknown(root->attachment_id);
  FIRN_CO_RETURN_IF_ERROR(required);
  SurveyedRoot surveyed{
      std::move(*root),
      std::ranges::all_of(*columns, &ColumnAnswers<FenceRequest::Reply>::has_quorum), fence};
  co_return surveyed;
}

Task<Result<std::vector<ColumnTail>>> list_tails(VolumeStore& store, RecoveryMode mode,
                                                 const SurveyedRoot& root) {
  std::map<std::pair<uint32_t, DiskId>, ExtentId> listed_end_ids;  // By column and member.
  RepairCounts repair_counts;
  std::map<DiskId, uint64_t> incarnations;
  const MemberQuery<Listing> list_tail = [&](uint32_t index,
                                             DiskId disk_id) -> Task<Result<Listing>> {
    const uint32_t counter =
        index < root.tail_extent_counters.size() ? root.tail_extent_counters[index] : 0;
    ListTailRequest request{.first_extent_id = {root.stamp.generation, counter}};
    const BufferChain payload;
    Listing listing;
    while (true) {
      auto page = co_await store.columns.call_member(index, disk_id, request, payload);
      FIRN_CO_RETURN_IF_ERROR(page);
      // A restart ends the disk's repairs without a result.
      if (const uint64_t incarnation = page->status.incarnation;
          std::exchange(incarnations[disk_id], incarnation) != incarnation) {
        std::erase_if(repair_counts,
                      [&](const auto& entry) { return entry.first.first == disk_id; });
      }
      listing.status.is_incomplete |= page->status.is_incomplete;
      for (size_t position = 0;
           position < std::min(page->extents.size(), page->corrupt_end_blocks.size()); ++position) {
        page->extents[position].corrupt_end_block = page->corrupt_end_blocks[position];
      }
      std::ranges::move(page->extents, std::back_inserter(listing.extents));
      request.first_extent_id =
          page->next_extent_id.value_or(ExtentId{root.stamp.generation, UINT32_MAX});
      if (ExtentId& end_id = listed_end_ids[{index, disk_id}]; end_id < request.first_extent_id) {
        end_id = request.first_extent_id;
        ++store.recovery_progress;
      }
      if (!page->next_extent_id) {
        co_return listing;
      }
    }
  };
  const AnswerFilter<Listing> filter_listings = [&](ColumnAnswers<Listing>& column) {
    remove_lagging_members(column, get_rewritten_bytes_max(store));
  };
  // Members that have just answered the fence may only be slow to read their extents.
  const Duration salvage_timeout =
      root.has_quorum ? std::max(kSalvageTimeout, store.environment.options.recovery_timeout / 2)
                      : kSalvageTimeout;
  auto columns = co_await survey_columns(store, mode, salvage_timeout, list_tail,
                                         HistoryPolicy::Assume, filter_listings);
  Runtime& runtime = store.environment.runtime;
  size_t least_merge_count = SIZE_MAX;
  for (int failed_count = 0; columns && mode != RecoveryMode::Follow;) {
    const std::vector<RepairExtentRequest> merges = list_block_merges(store, *columns);
    failed_count = merges.size() < least_merge_count ? 0 : failed_count + 1;
    least_merge_count = std::min(least_merge_count, merges.size());
    if (merges.empty() || failed_count == kFailedMergeCountMax) {
      break;
    }
    const bool is_repairing = co_await send_repair_requests(store, merges, repair_counts);
    // An attach fails instead, and is repeated. A salvage would drop the rest of the log.
    if (mode == RecoveryMode::Salvage) {
      failed_count = is_repairing ? 0 : failed_count;
      ++store.recovery_progress;
    }
    co_await runtime.sleep_for(kRepairInterval);
    columns = co_await survey_columns(store, mode, salvage_timeout, list_tail,
                                      HistoryPolicy::Assume, filter_listings);
  }
  TimePoint progress_deadline;
  for (uint64_t least_bytes = UINT64_MAX; columns && mode == RecoveryMode::Exact;) {
    const uint64_t damaged_bytes = co_await request_repairs(store, *columns);
    if (damaged_bytes < least_bytes) {
      least_bytes = damaged_bytes;
      progress_deadline =
          runtime.get_time() + (store.environment.options.recovery_timeout / kRepairTimeoutDivisor);
    }
    if (damaged_bytes == 0 || runtime.get_time() >= progress_deadline) {
      break;
    }
    co_await runtime.sleep_for(kRepairInterval);
    columns = co_await survey_columns(store, mode, salvage_timeout, list_tail,
                                      HistoryPolicy::Assume, filter_listings);
  }
  FIRN_CO_RETURN_IF_ERROR(columns);
  std::vector<ColumnTail> tails;
  for (ColumnAnswers<Listing>& column : *columns) {
    ColumnTail& tail = tails.emplace_back();
    tail.has_quorum = root.has_quorum && column.has_quorum();
    for (auto& [disk_id, listing] : column.answers) {
      tail.listings.push_back({std::move(listing.extents), column.is_authoritative(disk_id)});
    }
    tail.covers_write_set = std::ranges::all_of(column.get_silent_disks(), [&](DiskId disk_id) {
      return column.membership.mark_absent(disk_id);
    });
  }
  co_return tails;
}

}  // namespace firn
