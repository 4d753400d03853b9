#include "controller/election.h"

#include <set>

#include "controller/disk_monitor.h"

namespace firn {

Election::Election(ClusterContext& context, std::string address)
    : context_(context),
      key_(get_record_key<ControllerRecord>(ControllerRecord::kLeaderName)),
      record_{context.options.name, std::move(address), context.runtime.generate_random()} {}

bool Election::may_take_over(const KeyValue& entry, Duration unchanged_duration) const {
  if (!entry.value || unchanged_duration >= context_.options.takeover_timeout) {
    return true;
  }
  // This process listens on the address, so a predecessor with that address has ended.
  const Result<ControllerRecord> leader = decode_record<ControllerRecord>(*entry.value);
  return leader && leader->name == record_.name && leader->address == record_.address;
}

Task<Result<void>> Election::write_record(Revision expected_revision) {
  ++record_.renewal_count;
  const std::optional<std::string> value = encode_record(record_);
  const Result<Revision> revision =
      co_await context_.metadata.compare_and_swap(key_, expected_revision, value);
  FIRN_CO_RETURN_IF_ERROR(revision);
  revision_ = *revision;
  co_return {};
}

// In an outage of the servers these probes fail too, so the leader stays.
Task<bool> Election::check_leader_isolated() {
  std::set<std::string> server_names;
  std::set<std::string> recorded_names;  // Of the servers that the leader reaches.
  for (const auto& [key, disk] : context_.disks.get_records()) {
    if (disk.state != DiskState::Lost) {
      server_names.insert(disk.server_name);
      if (disk.state != DiskState::Missing) {
        recorded_names.insert(disk.server_name);
      }
    }
  }
  if (!is_server_minority(recorded_names.size(), server_names.size())) {
    co_return false;
  }
  const std::vector<DiskRecord> disks = context_.list_disks();
  std::set<std::string> responding_names;
  const std::function<Task<Result<void>>(size_t)> probe = [&](size_t index) -> Task<Result<void>> {
    const DiskRecord& disk = disks[index];
    if (disk.state != DiskState::Lost) {
      const ProbeDiskRequest request{disk.id};
      const Result<DiskStatus> status =
          co_await context_.call_disk(disk.id, request, context_.options.missing_timeout / 2);
      if (status) {
        responding_names.insert(disk.server_name);
      }
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(disks.size(), disks.size(), probe);
  co_return !is_server_minority(responding_names.size(), server_names.size());
}

Task<> Election::run_isolation_checks(Duration& isolation_duration) {
  Runtime& runtime = context_.runtime;
  std::optional<TimePoint> start_time;
  while (true) {
    co_await runtime.sleep_for(context_.options.renewal_interval);
    const bool is_isolated = co_await check_leader_isolated();
    const TimePoint now = runtime.get_time();
    start_time = is_isolated ? std::optional(start_time.value_or(now)) : std::nullopt;
    isolation_duration = now - start_time.value_or(now);
  }
}

Task<> Election::acquire_leadership() {
  Runtime& runtime = context_.runtime;
  Duration isolation_duration{};
  TaskScope isolation_checks;
  isolation_checks.spawn(run_isolation_checks(isolation_duration));
  std::optional<Revision> observed_revision;
  TimePoint change_time;
  while (true) {
    const Result<KeyValue> entry = co_await context_.metadata.get(key_);
    // The leader cannot renew while the store is down, so the timeout restarts afterwards.
    if (!entry || entry->revision != observed_revision) {
      observed_revision = entry ? std::optional(entry->revision) : std::nullopt;
      change_time = runtime.get_time();
    }
    if (entry && (may_take_over(*entry, runtime.get_time() - change_time) ||
                  isolation_duration >= context_.options.takeover_timeout)) {
      const Result<void> written = co_await write_record(entry->revision);
      if (written) {
        co_return;
      }
    }
    co_await runtime.sleep_for(context_.options.renewal_interval);
  }
}

Task<> Election::hold_leadership() {
  Runtime& runtime = context_.runtime;
  TimePoint renewal_time = runtime.get_time();
  while (runtime.get_time() - renewal_time < context_.options.takeover_timeout) {
    co_await runtime.sleep_for(context_.options.renewal_interval);
    const Result<void> written = co_await write_record(revision_);
    if (written) {
      renewal_time = runtime.get_time();
    } else if (written.error().code == ErrorCode::Conflict) {
      // The conflicting write may be an earlier renewal whose outcome was unknown.
      const Result<KeyValue> entry = co_await context_.metadata.get(key_);
      if (entry && !may_take_over(*entry, 0s)) {
        co_return;
      }
      revision_ = entry ? entry->revision : revision_;
    }
  }
}

}  // namespace firn
