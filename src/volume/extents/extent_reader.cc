#include "volume/extents/extent_reader.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/threshold.h"
#include "format/block.h"

namespace firn {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMembershipRefreshInterval = 2s;
constexpr Duration kFollowerRefreshInterval = 30s;
// A search sends a request to every disk of the cluster.
constexpr Duration kMembershipSearchInterval = 30s;
// Longer than the restart of a server.
constexpr Duration kSkippedMemberTimeout = 30s;
constexpr Duration kRepairRefreshInterval = 100ms;
// A larger batch would leave the other members idle, and delay the parts that are read first.
constexpr Threshold kBatchBytesMax(256 * kKiB, kBlockBytes);
constexpr uint64_t kLightLoadBytesMax = 256 * kKiB;
constexpr int kHeavyHedgeDelayFactor = 2;
// The many reads that wait for one paused server each raise the estimate of the tail.
constexpr int kHeavyHedgeMedianFactorMax = 8;
constexpr Duration kHedgeDelayMax = 250ms;
// A request that follows another this soon shares its send and its wake-up of the server, which is
// worth this much imbalance between members.
constexpr Duration kSharedSendInterval = 50us;
constexpr uint64_t kSharedSendBytes = 192 * kKiB;
// Among equally loaded members, one that was used this recently wins: its server's core and caches
// are still warm. A member that answers more slowly than this loses the preference.
constexpr Duration kRecentUseInterval = 1ms;
// The client of a lone read that starts this soon after the previous one does little but wait.
constexpr Duration kSerialReadGapMax = 250us;

uint32_t get_end_block(const StoredRange& range) {
  return get_record_block_count(uint64_t{range.offset} + range.size);
}

}  // namespace

ExtentReader::ExtentReader(VolumeEnvironment environment, ColumnSet& columns)
    : environment_(environment), columns_(columns) {
  if (columns_.get_role() == ColumnRole::Follower) {
    background_tasks_.spawn(refresh_periodically());
  }
}

ExtentReader::Attempt* ExtentReader::Read::find_attempt(DiskId disk_id) {
  auto* const attempt = std::ranges::find(attempts, disk_id, &Attempt::disk_id);
  return attempt == attempts.end() ? nullptr : attempt;
}

bool ExtentReader::Read::may_combine_members() const {
  const auto has_damaged_block = [](const Attempt& attempt) {
    return attempt.state == AttemptState::NoValidCopy &&
           (attempt.error_code == ErrorCode::Corrupt || attempt.error_code == ErrorCode::Io);
  };
  return get_end_block(range) - (range.offset / kBlockDataBytes) > 1 &&
         std::ranges::count_if(attempts, has_damaged_block) > 1;
}

Task<Result<void>> ExtentReader::read(StoredRange range, ScatterList output) {
  if (is_inherited(range)) {
    return inherited_read_({{range, output}});
  }
  // The cleaner reads hundreds of megabytes of data per second, and the map is small.
  return range.kind == ExtentKind::Map ? execute_read(range, output, std::nullopt)
                                       : read_as_batch({range, output});
}

// Only a batch can run on a read worker. This one is hedged at the deadline, and stays out of the
// statistics of the clients' reads.
Task<Result<void>> ExtentReader::read_as_batch(ReadPart part) {
  FIRN_CO_RETURN_IF_ERROR(columns_.check_health());
  PartList parts{&part};
  const Batch batch = take_batch(parts);
  BlockRead& read = *batch.read;
  const absl::Cleanup end_batch = [&read] { read.revoke_outputs(); };
  const TimePoint start_time = environment_.runtime.get_time();
  const Duration hedge_delay = columns_.get_deadline();
  environment_.disks.start_read(batch.read);
  if (!read.is_finished) {
    co_await environment_.runtime.wait_until(read.finished, start_time + hedge_delay);
  }
  if (read.revoke_outputs()) {
    co_return Result<void>{};
  }
  const std::span<const Batch> batches(&batch, 1);
  co_return co_await finish_batches(batches, start_time, hedge_delay);
}

Task<Result<void>> ExtentReader::read_parts(std::span<const ReadPart> parts) {
  FIRN_CHECK(parts.size() <= kReadBatchCountMax);
  const bool has_inherited_part =
      std::ranges::any_of(parts, [this](const ReadPart& part) { return is_inherited(part.range); });
  return has_inherited_part ? read_mixed_parts(parts) : read_own_parts(parts);
}

Task<Result<void>> ExtentReader::read_mixed_parts(std::span<const ReadPart> parts) {
  std::vector<ReadPart> inherited_parts;
  std::vector<ReadPart> own_parts;
  for (const ReadPart& part : parts) {
    (is_inherited(part.range) ? inherited_parts : own_parts).push_back(part);
  }
  const auto read_kind = [&](size_t index) {
    return index == 0 ? inherited_read_(std::move(inherited_parts)) : read_own_parts(own_parts);
  };
  co_return co_await run_in_parallel(own_parts.empty() ? 1 : 2, 2, read_kind);
}

// While every reply is valid and in time, a part needs no coroutine or timer of its own.
Task<Result<void>> ExtentReader::read_own_parts(std::span<const ReadPart> parts) {
  if (parts.empty()) {
    co_return Result<void>{};  // Its latency would make the hedge delay too short.
  }
  FIRN_CO_RETURN_IF_ERROR(columns_.check_health());
  PartList remaining_parts;
  uint64_t part_bytes = 0;
  for (const ReadPart& part : parts) {
    remaining_parts.push_back(&part);
    part_bytes += part.range.size;
  }
  absl::InlinedVector<Batch, 2> batches;
  outstanding_part_bytes_ += part_bytes;
  const absl::Cleanup end_batches = [&] {
    outstanding_part_bytes_ -= part_bytes;
    for (const Batch& batch : batches) {
      batch.read->revoke_outputs();
    }
  };
  while (!remaining_parts.empty()) {
    environment_.disks.start_read(batches.emplace_back(take_batch(remaining_parts)).read);
  }
  // Under a heavy load, a slow read may wait in the volume's own queues, which a hedge lengthens.
  const bool is_light_load = outstanding_part_bytes_ <= kLightLoadBytesMax;
  HedgePolicy& policy = is_light_load ? light_hedge_policy_ : heavy_hedge_policy_;
  const Duration heavy_delay = std::min(kHeavyHedgeDelayFactor * policy.get_delay(),
                                        kHeavyHedgeMedianFactorMax * policy.get_median());
  Duration hedge_delay = std::min(is_light_load ? policy.get_delay() : heavy_delay, kHedgeDelayMax);
  hedge_budget_.record_read(part_bytes);
  const TimePoint start_time = environment_.runtime.get_time();
  if (outstanding_part_bytes_ == part_bytes && start_time < read_end_time_ + kSerialReadGapMax) {
    environment_.runtime.expect_completion(policy.get_median());
  }
  for (const Batch& batch : batches) {
    BlockRead& read = *batch.read;
    if (!read.is_finished) {
      co_await environment_.runtime.wait_until(read.finished, start_time + hedge_delay);
    }
    if (!read.is_finished && !is_light_load && hedge_delay < columns_.get_deadline() &&
        !hedge_budget_.try_hedge(part_bytes)) {
      hedge_delay = columns_.get_deadline();
      co_await environment_.runtime.wait_until(read.finished, start_time + hedge_delay);
    }
    if (!read.is_finished || !read.has_filled_outputs) {
      FIRN_CO_RETURN_IF_ERROR(co_await finish_batches(batches, start_time, hedge_delay));
      break;
    }
  }
  read_end_time_ = environment_.runtime.get_time();
  policy.record_latency(read_end_time_ - start_time);
  co_return Result<void>{};
}

ExtentReader::Batch ExtentReader::take_batch(PartList& parts) {
  const ReadPart* first = parts.front();
  Read first_read{first->range};
  const DiskId disk_id = select_member(first_read).value_or(0);
  Batch batch{std::make_shared<BlockRead>(disk_id)};
  const auto fits_batch = [&](const StoredRange& range) {
    const ColumnMember* member = columns_.get_membership(range.column_index).find_member(disk_id);
    return member != nullptr && member->state == MemberState::Active &&
           batch.read->get_reply_bytes() + range.size <= kBatchBytesMax.get();
  };
  size_t remaining_count = 0;
  for (const ReadPart* part : parts) {
    const StoredRange& range = part->range;
    if (part == first || fits_batch(range)) {
      batch.parts.push_back({part, columns_.get_membership(range.column_index).version});
      batch.read->add_part(make_request(disk_id, range), range.nonce,
                           range.offset % kBlockDataBytes, part->output);
    } else {
      parts[remaining_count++] = part;
    }
  }
  parts.resize(remaining_count);
  return batch;
}

Task<Result<void>> ExtentReader::finish_batches(std::span<const Batch> batches,
                                                TimePoint start_time, Duration hedge_delay) {
  std::vector<std::pair<const ReadPart*, FirstAttempt>> unread_parts;
  for (const Batch& batch : batches) {
    if (batch.read->revoke_outputs()) {
      continue;
    }
    FirstAttempt attempt{batch.read.get(), 0, start_time, hedge_delay};
    for (size_t index = 0; index < batch.parts.size(); ++index) {
      attempt.membership_version = batch.parts[index].membership_version;
      unread_parts.emplace_back(batch.parts[index].part, attempt);
      attempt.reply_offset +=
          size_t{batch.read->get_request().reads[index].block_count} * kBlockBytes;
    }
  }
  const auto read_part = [&](size_t index) {
    const auto& [part, attempt] = unread_parts[index];
    return execute_read(part->range, part->output, attempt);
  };
  co_return co_await run_in_parallel(unread_parts.size(), unread_parts.size(), read_part);
}

Task<Result<void>> ExtentReader::execute_read(StoredRange range, ScatterList output,
                                              std::optional<FirstAttempt> first_attempt) {
  Runtime& runtime = environment_.runtime;
  Read read{range, output};
  const uint32_t version = first_attempt ? first_attempt->membership_version
                                         : columns_.get_membership(range.column_index).version;
  TaskScope member_reads;
  if (first_attempt) {
    member_reads.spawn(wait_for_batch(read, *first_attempt));
    if (!member_reads.empty()) {
      co_await runtime.wait_until(read.attempt_finished,
                                  first_attempt->start_time + first_attempt->hedge_delay);
    }
  }
  Duration hedge_delay = first_attempt ? first_attempt->hedge_delay : columns_.get_deadline();
  const TimePoint start_time = runtime.get_time();
  while (!read.succeeded) {
    FIRN_CO_RETURN_IF_ERROR(columns_.check_health());
    if (const std::optional<DiskId> disk_id = select_member(read)) {
      hedged_read_count_ += member_reads.empty() ? 0 : 1;
      member_reads.spawn(read_member(read, *disk_id));
      if (read.find_attempt(*disk_id)->state != AttemptState::InFlight) {
        continue;
      }
    } else if (read.may_combine_members()) {
      FIRN_CO_RETURN_IF_ERROR(co_await read_halves(range, output));
      read.succeeded = true;
    } else if (is_exhausted(read)) {
      // The column may have moved to disks that this writer does not know.
      const Result<void> refreshed = co_await refresh_exhausted_members(read);
      if (refreshed && !read.succeeded && is_exhausted(read)) {
        co_return make_error(ErrorCode::DataLoss,
                             "no member has a valid copy: column={} extent={}.{} offset={} size={}",
                             range.column_index, range.extent_id.generation,
                             range.extent_id.counter, range.offset, range.size);
      }
    } else if (runtime.get_time() >=
                   std::max(start_time, refresh_start_time_) + kMembershipRefreshInterval &&
               !refresh_mutex_.is_held()) {
      // The read does not wait for it: a member may answer while the metadata store does not.
      background_tasks_.spawn(refresh_in_background());
    }
    if (!read.succeeded) {
      co_await runtime.wait_for(read.attempt_finished, hedge_delay);
      hedge_delay = columns_.get_deadline();
    }
  }
  for (const Attempt& attempt : read.attempts) {
    if (attempt.state == AttemptState::NoValidCopy && !repair_permits_.has_waiters()) {
      background_tasks_.spawn(request_repair(attempt, range, version));
    }
  }
  co_return Result<void>{};
}

// An attempt for all of `range` may still fill `output`, so no read worker may write to it.
Task<Result<void>> ExtentReader::read_halves(StoredRange range, ScatterList output) {
  const uint32_t middle_block = ((range.offset / kBlockDataBytes) + get_end_block(range)) / 2;
  StoredRange first_half = range;
  first_half.size = (middle_block * kBlockDataBytes) - range.offset;
  StoredRange second_half = range;
  second_half.offset += first_half.size;
  second_half.size -= first_half.size;
  const ScatterList first_output = output.take_prefix(first_half.size);
  FIRN_CO_RETURN_IF_ERROR(co_await execute_read(first_half, first_output, std::nullopt));
  co_return co_await execute_read(second_half, output, std::nullopt);
}

std::optional<DiskId> ExtentReader::select_member(Read& read) {
  const TimePoint now = environment_.runtime.get_time();
  const std::vector<ColumnMember>& members =
      columns_.get_membership(read.range.column_index).members;
  std::optional<DiskId> best_disk_id;
  std::tuple<bool, bool, bool, uint64_t, bool> best_cost;
  ++rotation_;
  for (size_t step = 0; step < members.size(); ++step) {
    const ColumnMember& member = members[(rotation_ + step) % members.size()];
    const Attempt* attempt = read.find_attempt(member.disk_id);
    if (attempt != nullptr &&
        (attempt->state != AttemptState::Retryable || attempt->retry_time > now)) {
      continue;
    }
    const DiskHealth& health = environment_.disks.get_health(member.disk_id);
    const bool shares_send = now < health.newest_request_time + kSharedSendInterval;
    const std::tuple cost(!health.reachable || columns_.is_stalled(health, now),
                          member.state != MemberState::Active, columns_.is_slow(health, now),
                          health.outstanding_bytes + (shares_send ? 0 : kSharedSendBytes),
                          now >= health.newest_request_time + kRecentUseInterval);
    if (!best_disk_id || cost < best_cost) {
      best_disk_id = member.disk_id;
      best_cost = cost;
    }
  }
  return best_disk_id;
}

bool ExtentReader::is_exhausted(Read& read) const {
  return std::ranges::all_of(
      columns_.get_membership(read.range.column_index).members, [&](const ColumnMember& member) {
        const Attempt* attempt = read.find_attempt(member.disk_id);
        return attempt != nullptr && attempt->state == AttemptState::NoValidCopy;
      });
}

ReadBlocksRequest ExtentReader::make_request(DiskId disk_id, const StoredRange& range) const {
  const uint32_t first_block = range.offset / kBlockDataBytes;
  return {disk_id, columns_.get_column_id(range.column_index), range.extent_id, first_block,
          get_end_block(range) - first_block};
}

Task<> ExtentReader::read_member(Read& read, DiskId disk_id) {
  if (read.find_attempt(disk_id) == nullptr) {
    read.attempts.push_back({disk_id});
  }
  read.find_attempt(disk_id)->state = AttemptState::InFlight;
  const ReadBlocksRequest request = make_request(disk_id, read.range);
  const BufferChain payload;
  const auto reply = co_await environment_.disks.call_with_payload(request, payload);
  finish_attempt(read, disk_id, reply ? Result<Buffer>(reply->payload) : forward_error(reply));
}

Task<> ExtentReader::wait_for_batch(Read& read, FirstAttempt attempt) {
  BlockRead& batch = *attempt.batch;
  const DiskId disk_id = batch.get_request().disk_id;
  read.attempts.push_back({disk_id});
  while (!batch.is_finished) {
    co_await batch.finished.wait();
  }
  const size_t size = size_t{make_request(disk_id, read.range).block_count} * kBlockBytes;
  if (batch.get_request().reads.size() == 1) {
    finish_attempt(read, disk_id, batch.blocks);
  } else if (batch.blocks && attempt.reply_offset + size <= batch.blocks->size()) {
    finish_attempt(read, disk_id, batch.blocks->slice(attempt.reply_offset, size));
  } else if (!read.succeeded) {
    // The error may be that of another part, and a damaged replica must be found to be repaired.
    co_await read_member(read, disk_id);
  }
}

void ExtentReader::finish_attempt(Read& read, DiskId disk_id, const Result<Buffer>& blocks) {
  if (read.succeeded) {
    return;
  }
  const StoredRange& range = read.range;
  const Result<void> result =
      blocks ? extract_data(blocks->get_span(), range.nonce, range.offset / kBlockDataBytes,
                            range.offset % kBlockDataBytes, read.output)
             : forward_error(blocks);
  Attempt& attempt = *read.find_attempt(disk_id);
  attempt.state = AttemptState::Retryable;
  if (result) {
    read.succeeded = true;
  } else if (is_final_error(disk_id, result.error().code)) {
    attempt.state = AttemptState::NoValidCopy;
    attempt.error_code = result.error().code;
  } else {
    attempt.retry_time = environment_.runtime.get_time() + kRetryInterval;
  }
  read.attempt_finished.notify_all();
}

bool ExtentReader::is_final_error(DiskId disk_id, ErrorCode code) {
  if (code == ErrorCode::Busy) {
    return false;
  }
  if (code != ErrorCode::Unavailable && code != ErrorCode::Timeout) {
    return code != ErrorCode::Unauthenticated && code != ErrorCode::UnsupportedVersion;
  }
  const auto& records = environment_.disks.get_disk_records().get_records();
  const auto record = records.find(format_id(disk_id));
  const DiskHealth& health = environment_.disks.get_health(disk_id);
  const bool is_gone = !health.reachable && environment_.runtime.get_time() >=
                                                health.unreachable_time + kSkippedMemberTimeout;
  return (skip_unreachable_members_ && is_gone) ||
         (record != records.end() && record->second.state == DiskState::Lost);
}

void ExtentReader::allow_missing_copies(ExtentId extent_id, uint32_t offset) {
  uint32_t& first_offset = in_flight_offsets_.try_emplace(extent_id, offset).first->second;
  first_offset = std::min(first_offset, offset);
}

Task<Result<void>> ExtentReader::refresh_memberships(uint64_t earlier_refresh_count) {
  const Semaphore::Permit lock = co_await refresh_mutex_.acquire();
  if (finished_refresh_number_ <= earlier_refresh_count) {
    ++started_refresh_count_;
    refresh_start_time_ = environment_.runtime.get_time();
    refresh_result_ = co_await columns_.refresh_memberships();
    finished_refresh_number_ = started_refresh_count_;
  }
  co_return refresh_result_;
}

Task<> ExtentReader::refresh_in_background() {
  const Result<void> refreshed = co_await refresh_memberships(started_refresh_count_);
  if (!refreshed) {
    start_membership_search();
  }
}

Task<Result<void>> ExtentReader::refresh_exhausted_members(Read& read) {
  if (columns_.get_role() != ColumnRole::Follower) {
    co_return co_await refresh_memberships(started_refresh_count_);
  }
  Runtime& runtime = environment_.runtime;
  const TimePoint search_time = runtime.get_time() + kMembershipRefreshInterval;
  std::optional<Result<void>> refreshed;
  Condition finished;
  TaskScope scope;
  scope.spawn(store_result(refresh_memberships(started_refresh_count_), refreshed, finished));
  while (!refreshed) {
    if (!is_exhausted(read)) {
      co_return make_error(ErrorCode::Conflict, "column {} has moved", read.range.column_index);
    }
    if (runtime.get_time() >= search_time) {
      start_membership_search();
    }
    co_await runtime.wait_for(finished, kRetryInterval);
  }
  if (!*refreshed) {
    start_membership_search();
  }
  co_return *refreshed;
}

void ExtentReader::start_membership_search() {
  if (columns_.get_role() == ColumnRole::Follower && columns_.check_health() &&
      search_task_.empty()) {
    search_task_.spawn(run_membership_search());
  }
}

Task<> ExtentReader::run_membership_search() {
  co_await columns_.search_memberships();
  co_await environment_.runtime.sleep_for(kMembershipSearchInterval);
}

// No disk tells an idle follower that a column has moved, and the metadata store may be down at its
// next read.
Task<> ExtentReader::refresh_periodically() {
  while (columns_.check_health()) {
    co_await environment_.runtime.sleep_for(kFollowerRefreshInterval);
    co_await refresh_memberships(started_refresh_count_);
  }
}

Task<> ExtentReader::request_repair(Attempt attempt, StoredRange range, uint32_t version) {
  const DiskId disk_id = attempt.disk_id;
  const auto was_active = [&] {
    const ColumnMembership& membership = columns_.get_membership(range.column_index);
    const ColumnMember* member = membership.find_member(disk_id);
    return membership.version == version && member != nullptr &&
           member->state == MemberState::Active;
  };
  const auto in_flight = in_flight_offsets_.find(range.extent_id);
  if (!was_active() ||
      (in_flight != in_flight_offsets_.end() && range.offset >= in_flight->second)) {
    co_return;
  }
  const uint64_t earlier_refresh_count = started_refresh_count_;
  const Semaphore::Permit permit = co_await repair_permits_.acquire();
  // No reply to a read says that the column has moved off this disk, or is being copied back to it.
  if (started_refresh_count_ == earlier_refresh_count) {
    co_await environment_.runtime.sleep_until(refresh_start_time_ + kRepairRefreshInterval);
  }
  co_await refresh_memberships(earlier_refresh_count);
  // If a current member lacks the whole column, the controller replaces it.
  if (!was_active() || attempt.error_code == ErrorCode::UnknownColumn) {
    co_return;
  }
  // The writer may be deleting a follower's extent, on one member after the other.
  const bool may_be_deleted =
      columns_.get_role() == ColumnRole::Follower && attempt.error_code == ErrorCode::NotFound;
  spdlog::log(may_be_deleted ? spdlog::level::debug : spdlog::level::warn,
              "disk {} has no valid copy of column {} extent {}.{} offset {}; requesting repair",
              environment_.disks.describe_disk(disk_id), range.column_index,
              range.extent_id.generation, range.extent_id.counter, range.offset);
  const RepairExtentRequest request{
      disk_id,
      columns_.get_column_id(range.column_index),
      {range.extent_id, range.nonce, range.kind, get_end_block(range)}};
  co_await run_with_timeout(environment_.runtime, 5s, environment_.disks.call(request));
}

}  // namespace firn
