#include "volume/extent_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "format/block.h"

namespace firn {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMembershipRefreshInterval = 2s;

uint32_t get_end_block(const StoredRange& range) {
  return get_record_block_count(uint64_t{range.offset} + range.size);
}

}  // namespace

ExtentReader::Attempt* ExtentReader::Read::find_attempt(DiskId disk_id) {
  auto* const attempt = std::ranges::find(attempts, disk_id, &Attempt::disk_id);
  return attempt == attempts.end() ? nullptr : attempt;
}

Task<Result<void>> ExtentReader::read(StoredRange range, std::span<uint8_t> output) {
  if (range.column_index >= columns_.size()) {
    co_return co_await inherited_read_(range, output);
  }
  Runtime& runtime = environment_.runtime;
  Read read{range, output};
  TaskScope member_reads;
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
      repair_requests_.spawn(request_repair(attempt.disk_id, range));
    }
  }
  co_return Result<void>{};
}

std::optional<DiskId> ExtentReader::select_member(Read& read) {
  const TimePoint now = environment_.runtime.get_time();
  const std::vector<ColumnMember>& members =
      columns_.get_membership(read.range.column_index).members;
  std::optional<DiskId> best_disk_id;
  std::tuple<bool, bool, uint32_t> best_cost;
  ++rotation_;
  for (size_t step = 0; step < members.size(); ++step) {
    const ColumnMember& member = members[(rotation_ + step) % members.size()];
    const Attempt* attempt = read.find_attempt(member.disk_id);
    if (attempt != nullptr &&
        (attempt->state != AttemptState::Retryable || attempt->retry_time > now)) {
      continue;
    }
    const DiskHealth& health = environment_.disks.get_health(member.disk_id);
    const std::tuple cost(!health.reachable || columns_.is_slow(health, now),
                          member.state != MemberState::Active, health.outstanding_request_count);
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

Task<> ExtentReader::read_member(Read& read, DiskId disk_id) {
  if (read.find_attempt(disk_id) == nullptr) {
    read.attempts.push_back({disk_id});
  }
  read.find_attempt(disk_id)->state = AttemptState::InFlight;
  const StoredRange& range = read.range;
  const uint32_t first_block = range.offset / kBlockDataBytes;
  const ReadBlocksRequest request{disk_id, columns_.get_column_id(range.column_index),
                                  range.extent_id, first_block, get_end_block(range) - first_block};
  const BufferChain payload;
  const auto reply = co_await environment_.disks.call_with_payload(request, payload);
  if (read.succeeded) {
    co_return;
  }
  const Result<void> result =
      reply ? extract_data(reply->payload.get_span(), range.nonce, first_block,
                           range.offset % kBlockDataBytes, read.output)
            : forward_error(reply);
  Attempt& attempt = *read.find_attempt(disk_id);
  attempt.state = AttemptState::Retryable;
  if (result) {
    read.succeeded = true;
  } else if (is_final_error(disk_id, result.error().code)) {
    attempt.state = AttemptState::NoValidCopy;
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

Task<> ExtentReader::request_repair(DiskId disk_id, StoredRange range) {
  const ColumnMember* member = columns_.get_membership(range.column_index).find_member(disk_id);
  if (member == nullptr || member->state != MemberState::Active) {
    co_return;
  }
  const Semaphore::Permit permit = co_await repair_permits_.acquire();
  spdlog::warn("disk {} has no valid copy of column {} extent {}.{} offset {}; requesting repair",
               environment_.disks.describe_disk(disk_id), range.column_index,
               range.extent_id.generation, range.extent_id.counter, range.offset);
  const RepairExtentRequest request{
      disk_id,
      columns_.get_column_id(range.column_index),
      {range.extent_id, range.nonce, range.kind, get_end_block(range)}};
  co_await run_with_timeout(environment_.runtime, 5s, environment_.disks.call(request));
}

}  // namespace firn
