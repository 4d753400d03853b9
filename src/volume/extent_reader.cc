#include "volume/extent_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "format/block.h"

namespace firn {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMembershipRefreshInterval = 2s;
constexpr Duration kRepairRefreshInterval = 100ms;
// A larger batch would leave the other members idle, and delay the parts that are read first.
constexpr uint64_t kBatchBytesMax = 256 * kKiB;
// A request that follows another this soon shares its send and its wake-up of the server, which is
// worth this much imbalance between members.
constexpr Duration kSharedSendInterval = 50us;
constexpr uint64_t kSharedSendBytes = 192 * kKiB;
// Among equally loaded members, one that was used this recently wins: its server's core and caches
// are still warm. A member that answers more slowly than this loses the preference.
constexpr Duration kRecentUseInterval = 1ms;

uint32_t get_end_block(const StoredRange& range) {
  return get_record_block_count(uint64_t{range.offset} + range.size);
}

}  // namespace

ExtentReader::Attempt* ExtentReader::Read::find_attempt(DiskId disk_id) {
  auto* const attempt = std::ranges::find(attempts, disk_id, &Attempt::disk_id);
  return attempt == attempts.end() ? nullptr : attempt;
}

Task<Result<void>> ExtentReader::read(StoredRange range, std::span<uint8_t> output) {
  return is_inherited(range) ? inherited_read_({{range, output}})
                             : execute_read(range, output, nullptr, 0);
}

Task<Result<void>> ExtentReader::read_parts(std::span<const ReadPart> parts) {
  FIRN_CHECK(parts.size() <= kReadBatchCountMax);
  if (parts.size() == 1) {
    co_return co_await read(parts[0].range, parts[0].output);
  }
  PartList remaining_parts;
  for (const ReadPart& part : parts) {
    remaining_parts.push_back(&part);
  }
  Result<void> first_failure;
  const auto record_failure = [&](Task<Result<void>> batch) -> Task<> {
    Result<void> result = co_await batch;
    if (!result && first_failure) {
      first_failure = std::move(result);
    }
  };
  TaskScope batches;
  while (!remaining_parts.empty()) {
    batches.spawn(record_failure(start_batch(remaining_parts)));
  }
  co_await batches.join();
  co_return first_failure;
}

Task<Result<void>> ExtentReader::start_batch(PartList& parts) {
  const ReadPart& first = *parts.front();
  if (is_inherited(first.range)) {
    std::vector<ReadPart> inherited_parts;
    for (const ReadPart* part : parts) {
      if (is_inherited(part->range)) {
        inherited_parts.push_back(*part);
      }
    }
    std::erase_if(parts, [this](const ReadPart* part) { return is_inherited(part->range); });
    return inherited_read_(std::move(inherited_parts));
  }
  Read first_read{first.range};
  const DiskId disk_id = parts.size() == 1 ? 0 : select_member(first_read).value_or(0);
  PartList batch_parts;
  PartList other_parts;
  uint64_t batch_bytes = 0;
  for (const ReadPart* part : parts) {
    const ColumnMember* member =
        is_inherited(part->range)
            ? nullptr
            : columns_.get_membership(part->range.column_index).find_member(disk_id);
    if (part == &first || (member != nullptr && member->state == MemberState::Active &&
                           batch_bytes + part->range.size <= kBatchBytesMax)) {
      batch_parts.push_back(part);
      batch_bytes += part->range.size;
    } else {
      other_parts.push_back(part);
    }
  }
  parts = std::move(other_parts);
  return batch_parts.size() == 1 ? read(first.range, first.output)
                                 : read_batch(disk_id, std::move(batch_parts));
}

Task<Result<void>> ExtentReader::read_batch(DiskId disk_id, PartList parts) {
  ReadBatchRequest request{disk_id};
  absl::InlinedVector<size_t, 8> offsets;
  size_t reply_bytes = 0;
  for (const ReadPart* part : parts) {
    offsets.push_back(reply_bytes);
    request.reads.push_back(make_request(disk_id, part->range));
    reply_bytes += size_t{request.reads.back().block_count} * kBlockBytes;
  }
  Batch batch{disk_id};
  TaskScope call;
  call.spawn(store_result(environment_.disks.call_with_payload(std::move(request), {}), batch.reply,
                          batch.answered));
  const auto read_part = [&](size_t index) {
    return execute_read(parts[index]->range, parts[index]->output, &batch, offsets[index]);
  };
  co_return co_await run_in_parallel(parts.size(), parts.size(), read_part);
}

Task<Result<void>> ExtentReader::execute_read(StoredRange range, std::span<uint8_t> output,
                                              Batch* batch, size_t batch_offset) {
  Runtime& runtime = environment_.runtime;
  Read read{range, output, batch, batch_offset};
  const uint32_t version = columns_.get_membership(range.column_index).version;
  TaskScope member_reads;
  if (batch != nullptr) {
    FIRN_CO_RETURN_IF_ERROR(columns_.get_failure());
    member_reads.spawn(wait_for_batch(read));
    if (!member_reads.empty()) {
      co_await runtime.wait_for(read.attempt_finished, columns_.get_deadline());
    }
  }
  TimePoint refresh_time = runtime.get_time() + kMembershipRefreshInterval;
  while (!read.succeeded) {
    FIRN_CO_RETURN_IF_ERROR(columns_.get_failure());
    if (const std::optional<DiskId> disk_id = select_member(read)) {
      hedged_read_count_ += member_reads.empty() ? 0 : 1;
      member_reads.spawn(read_member(read, *disk_id));
      if (read.find_attempt(*disk_id)->state != AttemptState::InFlight) {
        continue;
      }
    } else if (is_exhausted(read) || runtime.get_time() >= refresh_time) {
      // The column may have moved to disks that this writer does not know.
      const Result<void> refreshed = co_await columns_.refresh_memberships();
      refresh_time = runtime.get_time() + kMembershipRefreshInterval;
      if (refreshed && !read.succeeded && is_exhausted(read)) {
        co_return make_error(ErrorCode::DataLoss,
                             "no member has a valid copy: column={} extent={}.{} offset={} size={}",
                             range.column_index, range.extent_id.generation,
                             range.extent_id.counter, range.offset, range.size);
      }
    }
    if (!read.succeeded) {
      co_await runtime.wait_for(read.attempt_finished, columns_.get_deadline());
    }
  }
  for (const Attempt& attempt : read.attempts) {
    if (attempt.state == AttemptState::NoValidCopy && !repair_permits_.has_waiters()) {
      repair_requests_.spawn(request_repair(attempt, range, version));
    }
  }
  co_return Result<void>{};
}

std::optional<DiskId> ExtentReader::select_member(Read& read) {
  const TimePoint now = environment_.runtime.get_time();
  const std::vector<ColumnMember>& members =
      columns_.get_membership(read.range.column_index).members;
  std::optional<DiskId> best_disk_id;
  std::tuple<bool, bool, uint64_t, bool> best_cost;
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
    const std::tuple cost(!health.reachable || columns_.is_slow(health, now),
                          member.state != MemberState::Active,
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

Task<> ExtentReader::wait_for_batch(Read& read) {
  Batch& batch = *read.batch;
  read.attempts.push_back({batch.disk_id});
  while (!batch.reply) {
    co_await batch.answered.wait();
  }
  const size_t size = size_t{make_request(batch.disk_id, read.range).block_count} * kBlockBytes;
  if (*batch.reply && read.batch_offset + size <= (*batch.reply)->payload.size()) {
    finish_attempt(read, batch.disk_id, (*batch.reply)->payload.slice(read.batch_offset, size));
  } else if (!read.succeeded) {
    // The error may be that of another part, and a damaged replica must be found to be repaired.
    co_await read_member(read, batch.disk_id);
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
  return skip_unreachable_members_ ||
         (record != records.end() && record->second.state == DiskState::Lost);
}

Task<> ExtentReader::request_repair(Attempt attempt, StoredRange range, uint32_t version) {
  const DiskId disk_id = attempt.disk_id;
  const auto was_active = [&] {
    const ColumnMembership& membership = columns_.get_membership(range.column_index);
    const ColumnMember* member = membership.find_member(disk_id);
    return membership.version == version && member != nullptr &&
           member->state == MemberState::Active;
  };
  if (!was_active()) {
    co_return;
  }
  const uint64_t earlier_refresh_count = refresh_count_;
  const Semaphore::Permit permit = co_await repair_permits_.acquire();
  // No reply to a read says that the column has moved off this disk, or is being copied back to it.
  Semaphore::Permit lock = co_await refresh_mutex_.acquire();
  if (refresh_count_ == earlier_refresh_count) {
    co_await environment_.runtime.sleep_until(next_refresh_time_);
    ++refresh_count_;
    co_await columns_.refresh_memberships();
    next_refresh_time_ = environment_.runtime.get_time() + kRepairRefreshInterval;
  }
  lock = {};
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
