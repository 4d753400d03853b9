#include "agent/owner_drain.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/drain_messages.h"
#include "rpc/transient_error.h"
#include "runtime/concurrency.h"
#include "volume/common/volume_options.h"

namespace firn {
namespace {

constexpr Duration kPollInterval = 50ms;
// No recovery succeeds without a member of each column, but that failure is not reported here.
constexpr Duration kColumnAnswerTimeout = 2s;

struct DrainProgress {
  std::vector<bool> has_column_answered;
  // By column and disk: until when its latest reply shows that the owner may have a lease. A
  // renewal takes all members of a column, so one answer per column suffices.
  std::map<std::pair<uint32_t, DiskId>, TimePoint> active_members;
  std::optional<uint64_t> durable_sequence;
  TimePoint progress_time;
  bool is_saved = false;
  Condition changed;
};

// A server of an earlier release fails the request, and so shows no sign of the owner.
Task<> poll_member(Clock& clock, DiskClient& disks, DrainWriterRequest request,
                   uint32_t column_index, DrainProgress& progress) {
  while (true) {
    const Result<DrainWriterRequest::Reply> reply = co_await disks.call(request);
    if (reply) {
      const Duration silence = std::chrono::milliseconds(reply->writer_silence_ms);
      progress.active_members[{column_index, request.disk_id}] =
          silence < kLeaseDuration ? clock.get_time() + kLeaseDuration : TimePoint::min();
    }
    if (reply && reply->report) {
      progress.is_saved |= reply->report->is_saved;
      if (reply->report->durable_sequence > progress.durable_sequence) {
        progress.durable_sequence = reply->report->durable_sequence;
        progress.progress_time = clock.get_time();
      }
    }
    if (reply || !is_transient(reply.error())) {
      progress.has_column_answered[column_index] = true;
    }
    progress.changed.notify_all();
    co_await clock.sleep_for(kPollInterval);
  }
}

}  // namespace

Task<> drain_owner_through_disks(Clock& clock, DiskClient& disks, VolumeRecord record,
                                 Duration progress_timeout) {
  const TimePoint start_time = clock.get_time();
  DrainProgress progress{.has_column_answered = std::vector<bool>(record.get_usable_column_count()),
                         .progress_time = start_time};
  TaskScope polls;
  for (uint32_t index = 0; index < record.get_usable_column_count(); ++index) {
    for (const ColumnMember& member : record.columns[index].members) {
      if (member.is_in_write_set()) {
        const DrainWriterRequest request{member.disk_id, {record.id, index}, record.attachment->id};
        polls.spawn(poll_member(clock, disks, request, index, progress));
      }
    }
  }
  while (!progress.is_saved) {
    const TimePoint now = clock.get_time();
    const bool has_answers = std::ranges::count(progress.has_column_answered, false) == 0 ||
                             now - start_time >= kColumnAnswerTimeout;
    const auto is_active = [now](const auto& entry) { return now < entry.second; };
    if (has_answers && std::ranges::none_of(progress.active_members, is_active)) {
      co_return;
    }
    if (now - progress.progress_time >= progress_timeout) {
      spdlog::warn(
          "volume {}: agent {} reaches the disks, but has reported no saved write for {:g} s",
          record.name, record.attachment->agent_name, to_seconds(progress_timeout));
      co_return;
    }
    co_await clock.wait_for(progress.changed, kPollInterval);
  }
}

}  // namespace firn
