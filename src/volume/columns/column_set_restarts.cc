// The checks that the members of a column still hold what they have acknowledged, and that they are
// still its members after a restart.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "volume/columns/column_set.h"

namespace firn {
namespace {

// Between the reads of one volume. All volumes of a cluster may wait at once.
constexpr Duration kConfirmationIntervalMin = 1s;
constexpr Duration kConfirmationIntervalMax = 10s;

}  // namespace

Task<Result<void>> ColumnSet::check_incarnations(uint32_t index, MemberIncarnations incarnations) {
  const auto check_member = [&](size_t position) -> Task<Result<void>> {
    const DiskId disk_id = incarnations[position].first;
    const HeartbeatRequest request;
    const BufferChain payload;
    const Result<ReplicaReply> reply = co_await call_member(index, disk_id, request, payload);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->status.incarnation != incarnations[position].second) {
      co_return make_error(ErrorCode::Conflict,
                           "disk {} has restarted since it acknowledged a request",
                           environment_.disks.describe_disk(disk_id));
    }
    co_return Result<void>();
  };
  co_return co_await run_in_parallel(incarnations.size(), incarnations.size(), check_member);
}

bool ColumnSet::may_be_obsolete(uint32_t index) const {
  const RestartTracker& restarts = columns_[index].restarts;
  const auto has_restarted = [&](const Replica& replica) {
    return restarts.has_restarted(replica.disk_id);
  };
  const auto was_unavailable = [&](const Replica& replica) {
    return has_restarted(replica) || replica.health->unreachable_time > restarts.get_round_time();
  };
  return std::ranges::any_of(get_write_set(index), has_restarted) &&
         std::ranges::all_of(get_write_set(index), was_unavailable);
}

// Lets one read of the record cover the restarts in all columns.
Task<> ColumnSet::probe_incarnations() {
  const auto probe_member = [&](uint32_t index, DiskId disk_id) -> Task<> {
    const HeartbeatRequest request;
    const BufferChain payload;
    co_await run_with_timeout(environment_.runtime, get_deadline(),
                              call_member(index, disk_id, request, payload));
  };
  TaskScope probes;
  for (uint32_t index = 0; index < size(); ++index) {
    for (const Replica& replica : std::vector(get_write_set(index))) {
      probes.spawn(probe_member(index, replica.disk_id));
    }
  }
  co_await probes.join();
}

Task<Result<void>> ColumnSet::confirm_write_set(uint32_t index, uint32_t version) {
  Runtime& runtime = environment_.runtime;
  Semaphore::Permit permit;
  if (may_be_obsolete(index)) {
    permit = co_await confirmation_mutex_.acquire();
  }
  for (Duration interval{}; health_ && may_be_obsolete(index);) {
    co_await runtime.sleep_until(std::max(next_confirmation_time_, runtime.get_time()));
    const bool is_first_attempt = interval == 0ns;
    if (is_first_attempt) {
      co_await probe_incarnations();
    }
    std::vector<uint64_t> restart_counts;
    restart_counts.reserve(size());
    for (const Column& column : columns_) {
      restart_counts.push_back(column.restarts.get_restart_count());
    }
    const TimePoint read_time = runtime.get_time();
    const Result<void> refreshed = co_await refresh_memberships();
    for (uint32_t column_index = 0; refreshed && column_index < size(); ++column_index) {
      if (RestartTracker& restarts = columns_[column_index].restarts;
          restarts.get_restart_count() == restart_counts[column_index]) {
        restarts.accept_restarts();
      }
    }
    if (!refreshed && health_ && is_first_attempt) {
      spdlog::warn("volume {} waits for etcd, because no member of column {} has stayed up: {}",
                   volume_name_, index, refreshed.error().message);
    }
    interval = increase_backoff(interval, kConfirmationIntervalMin, kConfirmationIntervalMax);
    next_confirmation_time_ = read_time + (refreshed ? kConfirmationIntervalMin : interval);
  }
  FIRN_CO_RETURN_IF_ERROR(health_);
  if (get_membership(index).version != version) {
    co_return make_error(ErrorCode::Conflict, "column {} has the newer version {}", index,
                         get_membership(index).version);
  }
  co_return Result<void>();
}

}  // namespace firn
