// The faults of `firn dev fault`. A process is named like "server0" and a disk like
// "server0/disk1".
#pragma once

#include <string>

#include "daemon/fault_service.h"
#include "dev/dev_layout.h"
#include "runtime/fault/power_loss.h"

namespace firn {

// Returns when the process has stopped.
Result<void> pause_process(const DevLayout& layout, const std::string& name);
Result<void> resume_process(const DevLayout& layout, const std::string& name);
Result<void> resume_all_processes(const DevLayout& layout);

// Kills the process. A server loses or tears unsynced writes, as `seed` selects; an agent loses its
// write buffers.
Result<PowerLossSummary> cut_power(const DevLayout& layout, const std::string& name, uint64_t seed);

// `target` is a server or a disk. A running server keeps the old content until it ends.
Result<void> wipe_disks(const DevLayout& layout, const std::string& target);

// Flips one byte in every `block_interval`-th written extent block. Returns the number of blocks.
Result<uint64_t> corrupt_disk(const DevLayout& layout, const std::string& disk_name,
                              uint32_t block_interval);

// `kind` is Stall, Slow, Throttle or Fail.
Result<void> inject_disk_fault(const DevLayout& layout, const std::string& disk_name,
                               FaultKind kind, Duration duration);
// `target` is a process or "all".
Result<void> inject_jitter(const DevLayout& layout, const std::string& target, Duration delay_max);
// etcd has no fault wrapper, so it is paused until heal_faults().
Result<void> partition_process(const DevLayout& layout, const std::string& name);
// Ends stalls, slowness, I/O errors, jitter and partitions. A paused process heals when it resumes.
Result<void> heal_faults(const DevLayout& layout);

}  // namespace firn
