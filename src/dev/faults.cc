#include "dev/faults.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <future>

#include "base/random.h"
#include "dev/port_block.h"
#include "dev/supervisor.h"
#include "operations/cluster_client.h"
#include "storage/superblock.h"

namespace firn {
namespace {

constexpr Duration kFaultTimeout = 10s;
constexpr size_t kFaultConcurrency = 64;

struct DiskTarget {
  DevProcess server;
  DevDisk disk;
};

Result<DiskTarget> find_disk(const DevLayout& layout, const std::string& name) {
  for (const DevProcess& process : layout.list_processes()) {
    for (const DevDisk& disk : process.disks) {
      if (process.name + "/" + disk.name == name) {
        return DiskTarget{process, disk};
      }
    }
  }
  return make_error(ErrorCode::NotFound,
                    "no disk is named '{}'; expected server0/disk0 to server{}/disk{}", name,
                    layout.parameters.server_count - 1, layout.parameters.disks_per_server - 1);
}

Result<Process> get_running(const DevLayout& layout, const DevProcess& process) {
  if (auto running = find_running(layout, process)) {
    return std::move(*running);
  }
  return make_error(ErrorCode::Conflict, "{0} is not running; run `firn dev fault restart {0}`",
                    process.name);
}

Result<void> check_faults_enabled(const DevLayout& layout) {
  if (!layout.parameters.faults_enabled) {
    return make_error(ErrorCode::Conflict,
                      "this fault needs the fault wrapper, and the cluster runs with --no-faults; "
                      "run `firn dev down`, then `firn dev up --faults`");
  }
  return {};
}

Task<Result<void>> send_fault(ClusterClient& client, DevProcess process,
                              InjectFaultRequest request) {
  const auto reply = co_await run_with_timeout(
      *client.runtime, kFaultTimeout, client.rpc->call(process.get_fault_address(), request));
  if (!reply) {
    co_return make_error(reply.error().code, "{}: {}", process.name, reply.error().message);
  }
  co_return Result<void>();
}

Result<void> send_faults(const DevLayout& layout, const std::vector<DevProcess>& processes,
                         const InjectFaultRequest& request) {
  FIRN_RETURN_IF_ERROR(check_faults_enabled(layout));
  for (const DevProcess& process : processes) {
    if (process.role == Role::Holder) {
      return make_error(ErrorCode::InvalidArgument, "{} uses no network; pause or kill it instead",
                        process.name);
    }
    const auto running = get_running(layout, process);
    FIRN_RETURN_IF_ERROR(running);
    if (running->is_paused()) {
      return make_error(ErrorCode::Conflict, "{0} is paused; run `firn dev fault resume {0}` first",
                        process.name);
    }
  }
  auto client = ClusterClient::create(layout.get_config_path());
  FIRN_RETURN_IF_ERROR(client);
  return client->runtime->run(run_in_parallel(
      processes.size(), kFaultConcurrency,
      [&](size_t index) { return send_fault(*client, processes[index], request); }));
}

// Returns the processes that can take a fault command now.
std::vector<DevProcess> list_responsive_daemons(const DevLayout& layout) {
  std::vector<DevProcess> processes = layout.list_processes();
  std::erase_if(processes, [&](const DevProcess& process) {
    const auto running = find_running(layout, process);
    return !process.accepts_fault_commands() || !running || running->is_paused();
  });
  return processes;
}

Result<PowerLossSummary> revert_unsynced_writes(const DevProcess& server, uint64_t seed) {
  const auto runtime = UringRuntime::create();
  FIRN_RETURN_IF_ERROR(runtime);
  SeededRandom random(seed);
  PowerLossSummary total;
  for (const DevDisk& disk : server.disks) {
    const auto summary = (*runtime)->run(apply_power_loss(**runtime, disk.path, random.generate()));
    FIRN_RETURN_IF_ERROR(summary);
    total.kept_block_count += summary->kept_block_count;
    total.dropped_block_count += summary->dropped_block_count;
    total.torn_block_count += summary->torn_block_count;
  }
  return total;
}

// Changes one byte in every `block_interval`-th block of the range that holds data.
Result<uint64_t> corrupt_range(const FileDescriptor& file, const Path& path, off_t offset,
                               off_t end_offset, uint32_t block_interval) {
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  uint64_t corrupted_count = 0;
  while ((offset = ::lseek(file.get(), offset, SEEK_DATA)) >= 0 && offset < end_offset &&
         ::pread(file.get(), block.data(), kBlockBytes, offset) == kBlockBytes) {
    if (std::ranges::count(block.get_span(), 0) == kBlockBytes) {
      offset += kBlockBytes;
      continue;
    }
    // Unlike an inversion, a second application does not restore the byte.
    ++block.data()[(corrupted_count * 509) % kBlockDataBytes];
    if (::pwrite(file.get(), block.data(), kBlockBytes, offset) != kBlockBytes) {
      return make_file_error("write", path, errno);
    }
    ++corrupted_count;
    offset += off_t{block_interval} * kBlockBytes;
  }
  return corrupted_count;
}

}  // namespace

Result<void> pause_process(const DevLayout& layout, const std::string& name) {
  const auto process = layout.find_process(name);
  FIRN_RETURN_IF_ERROR(process);
  const auto running = get_running(layout, *process);
  FIRN_RETURN_IF_ERROR(running);
  running->send_signal(SIGSTOP);
  for (Duration waited = 0s; !running->is_paused(); waited += 1ms) {
    if (waited >= kFaultTimeout || running->wait_for_exit(1ms)) {
      return make_error(ErrorCode::Timeout, "{} did not stop after SIGSTOP", name);
    }
  }
  return {};
}

Result<void> resume_process(const DevLayout& layout, const std::string& name) {
  const auto process = layout.find_process(name);
  FIRN_RETURN_IF_ERROR(process);
  const auto running = get_running(layout, *process);
  FIRN_RETURN_IF_ERROR(running);
  running->send_signal(SIGCONT);
  if (process->role != Role::Etcd && path_exists(layout.get_marker_path(*process))) {
    FIRN_RETURN_IF_ERROR(send_faults(layout, {*process}, {.kind = FaultKind::Heal}));
  }
  return remove_path(layout.get_marker_path(*process));
}

Result<void> resume_all_processes(const DevLayout& layout) {
  for (const DevProcess& process : layout.list_processes()) {
    if (const auto running = find_running(layout, process); running && running->is_paused()) {
      FIRN_RETURN_IF_ERROR(resume_process(layout, process.name));
    }
  }
  return {};
}

Result<PowerLossSummary> cut_power(const DevLayout& layout, const std::string& name,
                                   uint64_t seed) {
  const auto process = layout.find_process(name);
  FIRN_RETURN_IF_ERROR(process);
  if (process->role == Role::Server) {
    FIRN_RETURN_IF_ERROR(check_faults_enabled(layout));
  }
  FIRN_RETURN_IF_ERROR(kill_process(layout, *process));
  if (process->role == Role::Agent) {
    const DevProcess holder = layout.get_partner(*process);
    FIRN_RETURN_IF_ERROR(kill_process(layout, holder));
    FIRN_RETURN_IF_ERROR(remove_path(layout.get_pid_path(holder)));
  }
  FIRN_RETURN_IF_ERROR(remove_path(layout.get_saved_buffer_directory(*process)));
  if (owns_port_block(layout)) {
    FIRN_RETURN_IF_ERROR(remove_path(layout.get_buffer_directory(*process)));
  }
  return revert_unsynced_writes(*process, seed);
}

Result<void> wipe_disks(const DevLayout& layout, const std::string& target) {
  std::vector<DevDisk> disks = layout.find_process(target).value_or(DevProcess()).disks;
  if (disks.empty()) {
    const auto found = find_disk(layout, target);
    FIRN_RETURN_IF_ERROR(found);
    disks.push_back(found->disk);
  }
  for (const DevDisk& disk : disks) {
    FIRN_RETURN_IF_ERROR(remove_path(get_undo_log_path(disk.path)));
    FIRN_RETURN_IF_ERROR(remove_path(disk.path));
  }
  return {};
}

Result<uint64_t> corrupt_disk(const DevLayout& layout, const std::string& disk_name,
                              uint32_t block_interval) {
  const auto target = find_disk(layout, disk_name);
  FIRN_RETURN_IF_ERROR(target);
  const Path& path = target->disk.path;
  // Cached pages that overlap the server's direct writes would make its syncs fail.
  const auto file = open_file(path, O_RDWR | O_DIRECT);
  FIRN_RETURN_IF_ERROR(file);
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  if (::pread(file->get(), block.data(), kBlockBytes, 0) != kBlockBytes) {
    return make_file_error("read", path, errno);
  }
  const auto superblock =
      storage::decode_superblock(block.get_span(), ::lseek(file->get(), 0, SEEK_END));
  FIRN_RETURN_IF_ERROR(superblock);

  // Each block costs two synchronous transfers, so one thread takes minutes on a busy device.
  constexpr uint32_t kThreadCount = 32;
  const auto corrupt_slots = [&](uint32_t first_slot) -> Result<uint64_t> {
    uint64_t count = 0;
    for (uint32_t slot = first_slot; slot < superblock->slot_count; slot += kThreadCount) {
      const auto offset = static_cast<off_t>(superblock->get_slot_offset(slot));
      const auto range_count =
          corrupt_range(*file, path, offset,
                        offset + static_cast<off_t>(superblock->get_slot_bytes()), block_interval);
      FIRN_RETURN_IF_ERROR(range_count);
      count += *range_count;
    }
    return count;
  };
  std::vector<std::future<Result<uint64_t>>> counts(kThreadCount);
  for (uint32_t index = 0; index < kThreadCount; ++index) {
    counts[index] = std::async(std::launch::async, corrupt_slots, index);
  }
  uint64_t corrupted_count = 0;
  for (auto& future : counts) {
    const Result<uint64_t> count = future.get();
    FIRN_RETURN_IF_ERROR(count);
    corrupted_count += *count;
  }
  return corrupted_count;
}

Result<void> inject_disk_fault(const DevLayout& layout, const std::string& disk_name,
                               FaultKind kind, Duration duration) {
  const auto target = find_disk(layout, disk_name);
  FIRN_RETURN_IF_ERROR(target);
  return send_faults(layout, {target->server},
                     {kind, target->disk.name, static_cast<uint64_t>(duration.count())});
}

Result<void> inject_jitter(const DevLayout& layout, const std::string& target, Duration delay_max) {
  const InjectFaultRequest request{FaultKind::Jitter, "", static_cast<uint64_t>(delay_max.count())};
  if (target == "all") {
    return send_faults(layout, list_responsive_daemons(layout), request);
  }
  const auto process = layout.find_process(target);
  FIRN_RETURN_IF_ERROR(process);
  if (process->role == Role::Etcd) {
    return make_error(ErrorCode::InvalidArgument, "jitter applies to Firn's daemons, not to etcd");
  }
  return send_faults(layout, {*process}, request);
}

Result<void> partition_process(const DevLayout& layout, const std::string& name) {
  const auto process = layout.find_process(name);
  FIRN_RETURN_IF_ERROR(process);
  if (process->role != Role::Etcd) {
    return send_faults(layout, {*process}, {.kind = FaultKind::Partition});
  }
  FIRN_RETURN_IF_ERROR(pause_process(layout, name));
  return write_file(layout.get_marker_path(*process), "", 0644, SyncMode::Unsynced);
}

Result<void> heal_faults(const DevLayout& layout) {
  for (const DevProcess& process : layout.list_processes()) {
    const auto running = find_running(layout, process);
    if (!running || !running->is_paused()) {
      continue;
    }
    const Path marker_path = layout.get_marker_path(process);
    if (process.role == Role::Etcd && path_exists(marker_path)) {
      FIRN_RETURN_IF_ERROR(resume_process(layout, process.name));
    } else if (process.accepts_fault_commands() && layout.parameters.faults_enabled) {
      FIRN_RETURN_IF_ERROR(write_file(marker_path, "", 0644, SyncMode::Unsynced));
    }
  }
  if (!layout.parameters.faults_enabled) {
    return {};
  }
  return send_faults(layout, list_responsive_daemons(layout), {.kind = FaultKind::Heal});
}

}  // namespace firn
