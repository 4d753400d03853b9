#include "storage/disk_opener.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/concurrency.h"
#include "storage/disk_claim.h"

namespace firn::storage {
namespace {

constexpr Duration kProgressCheckInterval = 500ms;
constexpr Duration kPollInterval = 5ms;
// No disk has this id. Its lock serializes the formatting on a host.
constexpr DiskId kFormatLockId = 0;

struct Candidate {
  const StorageDiskOptions* options = nullptr;
  std::unique_ptr<MonitoredFile> file;
  const MonitoredFile* monitored_file = nullptr;  // Null until the file is open.
  ClaimedFile* claimed_file = nullptr;            // The base of `file`.
  Superblock superblock;  // `format_complete` is false for a disk that is to be formatted.
  std::unique_ptr<Disk> disk;
  Result<void> status;
  OpenObstacle obstacle = OpenObstacle::None;
};

DiskHost get_own_host(const StorageServerOptions& options) {
  return {options.server_name, options.host_id};
}

Task<Result<void>> inspect_candidate(Runtime& runtime, const StorageServerOptions& options,
                                     Candidate& candidate) {
  auto opening = runtime.open_disk_async(candidate.options->path, candidate.options->create_size);
  if (!options.waits_for_file_system) {
    opening = run_with_timeout(runtime, kStallTimeout, std::move(opening));
  }
  auto file = co_await opening;
  if (has_error_code(file, ErrorCode::Timeout)) {
    candidate.obstacle = OpenObstacle::Stalled;
  }
  if (has_error_code(file, ErrorCode::Conflict)) {
    candidate.obstacle = OpenObstacle::InUse;
  }
  FIRN_CO_RETURN_IF_ERROR(file);
  auto claimed_file = std::make_unique<ClaimedFile>(std::move(*file));
  candidate.claimed_file = claimed_file.get();
  candidate.file = std::make_unique<MonitoredFile>(runtime, std::move(claimed_file));
  candidate.monitored_file = candidate.file.get();
  const auto superblock = co_await inspect_disk(*candidate.file, options.credentials.cluster_id);
  FIRN_CO_RETURN_IF_ERROR(superblock);
  if (*superblock) {
    candidate.superblock = **superblock;
    co_return Result<void>();
  }
  FIRN_CO_RETURN_IF_ERROR(options.check_formattable(candidate.options->path));
  const auto layout = plan_disk_layout(candidate.file->get_size(), options.extent_blocks);
  FIRN_CO_RETURN_IF_ERROR(layout);
  candidate.superblock = *layout;
  candidate.superblock.cluster_id = options.credentials.cluster_id;
  candidate.superblock.disk_id = std::max<DiskId>(runtime.generate_random(), 1);
  candidate.superblock.host = get_own_host(options);
  co_return Result<void>();
}

Result<void> lock_candidate(const StorageServerOptions& options, Candidate& candidate) {
  Result<std::shared_ptr<void>> lock = options.lock_disk_id(candidate.superblock.disk_id);
  FIRN_RETURN_IF_ERROR(lock);
  candidate.file->hold_lock(std::move(*lock));
  return {};
}

// Marks `candidate` for another attempt if `result` is ErrorCode::Unavailable.
Result<void> record_obstacle(Candidate& candidate, Result<void> result) {
  if (has_error_code(result, ErrorCode::Unavailable)) {
    candidate.obstacle = OpenObstacle::OtherHost;
  }
  return result;
}

Task<Result<void>> check_formatted_candidate(const StorageServerOptions& options,
                                             const DiskIdCheck& check_id, Candidate& candidate) {
  const Superblock& superblock = candidate.superblock;
  const DiskHost own_host = get_own_host(options);
  const LastHost last_host = !superblock.host              ? LastHost::Unknown
                             : superblock.host == own_host ? LastHost::Own
                                                           : LastHost::Other;
  const Result<void> checked = co_await check_id(*candidate.options, superblock.disk_id, last_host);
  // Of two obstacles, the one that may need the operator is reported.
  if (last_host == LastHost::Other && has_error_code(checked, ErrorCode::Unavailable)) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await check_claimable(*candidate.file, superblock, own_host, candidate.options->path));
  }
  FIRN_CO_RETURN_IF_ERROR(checked);
  co_return lock_candidate(options, candidate);
}

Task<Result<void>> claim_candidate(const StorageServerOptions& options, Candidate& candidate) {
  const DiskHost own_host = get_own_host(options);
  const Result<void> claimed =
      co_await claim_disk(*candidate.file, candidate.superblock, own_host, candidate.options->path);
  // A device that refuses writes is opened as a failed disk, whose data can still be read.
  if (candidate.superblock.format_complete &&
      candidate.superblock.host.value_or(own_host) == own_host &&
      (has_error_code(claimed, ErrorCode::Io) || has_error_code(claimed, ErrorCode::NoSpace))) {
    candidate.claimed_file->refuse_writes({ErrorCode::Io, claimed.error().message});
    co_return Result<void>();
  }
  co_return record_obstacle(candidate, claimed);
}

// Two paths to one empty device get different ids, so only the first may format it.
Task<Result<void>> format_candidate(Runtime& runtime, const StorageServerOptions& options,
                                    Candidate& candidate) {
  Result<std::shared_ptr<void>> format_lock = options.lock_disk_id(kFormatLockId);
  while (has_error_code(format_lock, ErrorCode::Conflict) ||
         has_error_code(format_lock, ErrorCode::AlreadyExists)) {
    co_await runtime.sleep_for(kPollInterval);
    format_lock = options.lock_disk_id(kFormatLockId);
  }
  FIRN_CO_RETURN_IF_ERROR(format_lock);
  FIRN_CO_RETURN_IF_ERROR(co_await claim_candidate(options, candidate));
  const auto found = co_await inspect_disk(*candidate.file, options.credentials.cluster_id);
  FIRN_CO_RETURN_IF_ERROR(found);
  if (*found) {
    co_return make_error(ErrorCode::Conflict,
                         "it has just been formatted as disk {} through another path",
                         format_id((*found)->disk_id));
  }
  FIRN_CO_RETURN_IF_ERROR(lock_candidate(options, candidate));
  FIRN_CO_RETURN_IF_ERROR(co_await format_disk(*candidate.file, candidate.superblock));
  candidate.superblock.format_complete = true;
  spdlog::info("formatted {} as disk {}", candidate.options->path,
               format_id(candidate.superblock.disk_id));
  co_return Result<void>();
}

// The current journal stays intact until both copies of the superblock name the new one.
Task<Result<void>> grow_candidate(Candidate& candidate) {
  DiskFile& file = *candidate.file;
  const std::optional<Superblock> grown = plan_disk_growth(candidate.superblock, file.get_size());
  if (!grown) {
    co_return Result<void>();
  }
  const Result<JournalContent> content = co_await read_journal(file, candidate.superblock);
  FIRN_CO_RETURN_IF_ERROR(content);
  Result<void> created = co_await erase_journal(file, *grown);
  if (created) {
    created = co_await create_journal(file, *grown, *content);
  }
  if (!created) {
    spdlog::warn("{} keeps its capacity, although its device has grown: {}",
                 candidate.options->path, created.error().message);
    co_return Result<void>();
  }
  FIRN_CO_RETURN_IF_ERROR(co_await store_superblock(file, *grown));
  spdlog::info("{} has grown from capacity_bytes={} to {}", candidate.options->path,
               candidate.superblock.get_capacity_bytes(), grown->get_capacity_bytes());
  candidate.superblock = *grown;
  co_return Result<void>();
}

Task<Result<void>> open_candidate(Runtime& runtime, const StorageServerOptions& options,
                                  AlignedBufferPool& buffers, Candidate& candidate) {
  if (!candidate.superblock.format_complete) {
    FIRN_CO_RETURN_IF_ERROR(co_await format_candidate(runtime, options, candidate));
  } else {
    FIRN_CO_RETURN_IF_ERROR(co_await claim_candidate(options, candidate));
    // Another host may have used the disk while this one waited for etcd or its other disks.
    FIRN_CO_RETURN_IF_ERROR(co_await verify_superblock(*candidate.file, candidate.superblock));
  }
  candidate.superblock.host = get_own_host(options);  // Disk::open() stores it.
  FIRN_CO_RETURN_IF_ERROR(co_await grow_candidate(candidate));
  auto disk = std::make_unique<Disk>(runtime, std::move(candidate.file), candidate.superblock,
                                     buffers, options);
  FIRN_CO_RETURN_IF_ERROR(co_await disk->open());
  candidate.disk = std::move(disk);
  co_return Result<void>();
}

Task<Result<void>> run_until_stalled(Clock& clock, Candidate& candidate, Task<Result<void>> step) {
  std::optional<Result<void>> result;
  Condition finished;
  TaskScope scope;
  scope.spawn(store_result(std::move(step), result, finished));
  while (!result) {
    const MonitoredFile* file = candidate.monitored_file;
    if (const Result<void> progress = file != nullptr ? file->check_progress() : Result<void>();
        !progress) {
      candidate.obstacle = OpenObstacle::Stalled;
      co_return progress;
    }
    co_await clock.wait_for(finished, kProgressCheckInterval);
  }
  co_return *result;
}

// Runs `step` concurrently for the candidates that have not failed.
Task<> run_step(Clock& clock, std::vector<Candidate>& candidates,
                const std::function<Task<Result<void>>(Candidate&)>& step) {
  const auto run_for_candidate = [&](Candidate& candidate) -> Task<> {
    const Result<void> result = co_await run_until_stalled(clock, candidate, step(candidate));
    if (!result) {
      candidate.status =
          make_error(result.error().code, "cannot open disk '{}' at {}: {}",
                     candidate.options->name, candidate.options->path, result.error().message);
    }
  };
  TaskScope tasks;
  for (Candidate& candidate : candidates) {
    if (candidate.status) {
      tasks.spawn(run_for_candidate(candidate));
    }
  }
  co_await tasks.join();
}

// Returns whether the server has run before. A missing or unrecognizable device may then be a
// broken one.
Task<bool> find_formatted_disk(Clock& clock, const StorageServerOptions& options,
                               const std::vector<Candidate>& candidates) {
  const bool is_found = std::ranges::any_of(candidates, [](const Candidate& candidate) {
    return candidate.superblock.format_complete || candidate.obstacle != OpenObstacle::None;
  });
  std::optional<bool> has_run_before = options.report_formatted_disk(is_found);
  while (!has_run_before) {
    co_await clock.sleep_for(kPollInterval);
    has_run_before = options.report_formatted_disk(is_found);
  }
  co_return *has_run_before;
}

Result<void> check_configuration_errors(const std::vector<Candidate>& candidates,
                                        bool has_run_before) {
  std::map<DiskId, const Candidate*> candidate_by_id;
  for (const Candidate& candidate : candidates) {
    if (candidate.status) {
      const auto [entry, inserted] =
          candidate_by_id.emplace(candidate.superblock.disk_id, &candidate);
      if (!inserted) {
        return make_error(ErrorCode::Conflict, "{} and {} both hold disk {}; configure only one",
                          entry->second->options->path, candidate.options->path,
                          format_id(entry->first));
      }
      continue;
    }
    if (candidate.obstacle != OpenObstacle::None) {
      continue;
    }
    const ErrorCode code = candidate.status.error().code;
    const bool is_damage = code == ErrorCode::Io || code == ErrorCode::Corrupt;
    if (code == ErrorCode::Conflict || code == ErrorCode::UnsupportedVersion ||
        (!is_damage && !has_run_before)) {
      return candidate.status;
    }
  }
  return {};
}

}  // namespace

Task<Result<std::vector<OpenedDisk>>> open_disks(Runtime& runtime,
                                                 const StorageServerOptions& options,
                                                 AlignedBufferPool& buffers, DiskIdCheck check_id,
                                                 FormatCheck check_format) {
  std::vector<Candidate> candidates(options.disks.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    candidates[index].options = &options.disks[index];
  }
  std::function<Task<Result<void>>(Candidate&)> step = [&](Candidate& candidate) {
    return inspect_candidate(runtime, options, candidate);
  };
  co_await run_step(runtime, candidates, step);
  const bool has_run_before = co_await find_formatted_disk(runtime, options, candidates);
  FIRN_CO_RETURN_IF_ERROR(check_configuration_errors(candidates, has_run_before));
  const auto check_candidate = [&](Candidate& candidate) -> Task<Result<void>> {
    if (!candidate.superblock.format_complete) {
      co_return co_await check_format();
    }
    const Result<void> checked = co_await check_formatted_candidate(options, check_id, candidate);
    co_return record_obstacle(candidate, checked);
  };
  step = check_candidate;
  co_await run_step(runtime, candidates, step);
  FIRN_CO_RETURN_IF_ERROR(check_configuration_errors(candidates, has_run_before));
  step = [&](Candidate& candidate) { return open_candidate(runtime, options, buffers, candidate); };
  co_await run_step(runtime, candidates, step);
  std::vector<OpenedDisk> disks(candidates.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    Candidate& candidate = candidates[index];
    disks[index] =
        candidate.status
            ? OpenedDisk{.disk = std::move(candidate.disk), .claimed_file = candidate.claimed_file}
            : OpenedDisk{forward_error(candidate.status), candidate.obstacle};
  }
  co_return disks;
}

}  // namespace firn::storage
