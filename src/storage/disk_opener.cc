#include "storage/disk_opener.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "runtime/concurrency.h"
#include "storage/host_guarded_file.h"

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
  HostGuardedFile* guarded_file = nullptr;        // The base of `file`.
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
  auto guarded_file =
      std::make_unique<HostGuardedFile>(runtime, std::move(*file), get_own_host(options));
  candidate.guarded_file = guarded_file.get();
  candidate.file = std::make_unique<MonitoredFile>(runtime, std::move(guarded_file));
  candidate.monitored_file = candidate.file.get();
  const auto superblock = co_await inspect_disk(*candidate.file, options.credentials.cluster_id);
  FIRN_CO_RETURN_IF_ERROR(superblock);
  if (*superblock) {
    candidate.superblock = **superblock;
    co_return Result<void>();
  }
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

// The previous host may still have the device open, and be unreachable. It fails the disk when it
// reads the changed superblock. Until then, its journal must be neither read nor written.
Task<Result<void>> take_over_candidate(Clock& clock, const StorageServerOptions& options,
                                       Candidate& candidate) {
  DiskFile& file = *candidate.file;
  spdlog::info("{} was last opened by server {} on another host; opening it in {:g} s",
               candidate.options->path, quote_text(candidate.superblock.host->server_name),
               to_seconds(kTakeoverDelay));
  candidate.superblock.host = get_own_host(options);
  candidate.superblock.host->is_taking_over = true;
  FIRN_CO_RETURN_IF_ERROR(co_await store_superblock(file, candidate.superblock));
  co_await clock.sleep_for(kTakeoverDelay);
  co_return co_await verify_superblock(file, candidate.superblock);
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
    // Another host may have taken the disk over while this one waited for etcd or its other disks.
    FIRN_CO_RETURN_IF_ERROR(co_await verify_superblock(*candidate.file, candidate.superblock));
  }
  if (candidate.superblock.host && candidate.superblock.host != get_own_host(options)) {
    FIRN_CO_RETURN_IF_ERROR(co_await take_over_candidate(runtime, options, candidate));
  }
  candidate.superblock.host = get_own_host(options);  // Disk::open() stores it.
  candidate.guarded_file->require_lease();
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
  const auto claim_candidate = [&](Candidate& candidate) -> Task<Result<void>> {
    if (!candidate.superblock.format_complete) {
      co_return co_await check_format();
    }
    const bool is_own = candidate.superblock.host == get_own_host(options);
    const Result<void> checked =
        co_await check_id(*candidate.options, candidate.superblock.disk_id, is_own);
    if (has_error_code(checked, ErrorCode::Unavailable)) {
      candidate.obstacle = OpenObstacle::OtherHost;
    }
    FIRN_CO_RETURN_IF_ERROR(checked);
    co_return lock_candidate(options, candidate);
  };
  step = claim_candidate;
  co_await run_step(runtime, candidates, step);
  FIRN_CO_RETURN_IF_ERROR(check_configuration_errors(candidates, has_run_before));
  step = [&](Candidate& candidate) { return open_candidate(runtime, options, buffers, candidate); };
  co_await run_step(runtime, candidates, step);
  std::vector<OpenedDisk> disks(candidates.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    Candidate& candidate = candidates[index];
    disks[index] = candidate.status
                       ? OpenedDisk{std::move(candidate.disk)}
                       : OpenedDisk{forward_error(candidate.status), candidate.obstacle};
  }
  co_return disks;
}

}  // namespace firn::storage
