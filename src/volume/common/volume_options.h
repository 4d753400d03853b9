// Limits and timing of a volume's writer. The defaults are the production values; the simulator
// varies them so that short runs reach every limit.
#pragma once

#include <limits>
#include <memory>

#include "base/units.h"
#include "runtime/memory_budget.h"

namespace firn {

class FillPool;

// All agents of a cluster must agree on these two, so they are not options.
inline constexpr Duration kLeaseDuration = 2s;
// Covers a clock rate difference of up to 10% between two hosts.
inline constexpr Duration kLeaseMargin = 200ms;

// The default and the maximum of VolumeOptions::undurable_age_max.
inline constexpr Duration kUndurableAgeMax = 2s;

// A writer whose extent or checkpoint counter has this value stores nothing more in its generation.
// The values above it are a margin for appends that had already selected their column.
inline constexpr uint32_t kStampCounterMax = std::numeric_limits<uint32_t>::max() - 255;

// Who copies the live data of a sparse extent. journal/cleaning.md compares the modes.
enum class CleaningMode : uint8_t {
  Auto,  // Server, unless the volume is too small for an open cold extent in every column.
  // Reads one replica instead of three and keeps 4 extents open, but sends each byte over the
  // agent's link four times. For clusters that are limited by disk reads.
  Agent,
  Server,  // Falls back to Agent for a column that is impaired or cannot read a source.
};

enum class CleaningPolicy : uint8_t {
  // Also weighs an extent's age, and separates data that was cleaned more than once.
  CostBenefit,
  // The emptiest extent first. Keeps half as many cold extents open, but copies more under skewed
  // writes (journal/cleaning.md). For uniform writes.
  Greedy,
};

// How a record reaches its write set. journal/relay-replication.md compares the modes.
enum class ReplicationMode : uint8_t {
  // The agent sends every copy. Saves a network hop, but limits writes to a third of the agent's
  // link. For agents with fast links, where it also saves server CPU.
  FanOut,
  // The agent sends one copy, which a member forwards. Saves the agent's link even for small
  // records, but adds a hop to every durable flush. For a link that many volumes share.
  Relay,
  // Relays while the volume's bytes in flight, including the new record, reach a threshold.
  // Fans out to a column on loopback, where there is no link to save.
  Auto,
};

struct VolumeOptions {
  // Bounds on acknowledged, undurable data. `undurable_bytes_max` is at least the largest write.
  uint64_t undurable_bytes_max = 256'000'000;
  Duration undurable_age_max = kUndurableAgeMax;
  uint64_t undurable_operations_max = 131'072;
  // The write buffer's allocation unit: a multiple of 4096, at least 8192.
  uint64_t buffer_segment_bytes = 1 * kMiB;

  // Payload limit of a record: a multiple of 512, at most 256 KiB. Reduced to fit small extents.
  uint64_t record_payload_bytes_max = 256 * kKiB;
  // Payload limit of a log entry, which may exceed that of other records. Reduced likewise.
  uint64_t entry_bytes_max = 1 * kMiB;
  // How long a log entry stays open for further writes; see compute_entry_deadline().
  Duration entry_delay = 16ms;
  ReplicationMode replication = ReplicationMode::Auto;
  uint64_t relay_backlog_bytes_min = 128 * kKiB;
  uint64_t durable_relay_backlog_bytes_min = 1 * kMiB;  // For volumes whose flushes wait.
  // Beside other volumes of its thread, one with this many bytes outstanding at disks uses
  // connections of its own.
  uint64_t bulk_backlog_bytes_min = 2 * kMiB;
  // Lower bound of the adaptive deadline for redirects and hedged reads.
  Duration redirect_deadline_min = 20ms;
  // How long no column may be whole before silent members are marked absent.
  Duration absent_delay = 100ms;

  // Bounds on the log after the last committed checkpoint, and thus on recovery time.
  uint64_t tail_bytes_max = 8 * kGiB;
  uint64_t tail_entries_max = 131'072;
  // A busy volume writes a checkpoint only after this many new or reclaimable bytes.
  uint64_t checkpoint_bytes_min = 128 * kMiB;
  // The most manifest rows in one request. A row has 21 bytes.
  uint32_t manifest_page_row_count = 32'768;
  // A volume without writes for this long is idle: it writes a checkpoint and shrinks.
  Duration idle_delay = 5s;

  // The cleaner keeps stored bytes below ratio * live bytes, plus `space_slack_bytes` while busy.
  double busy_space_ratio = 2.0;
  double idle_space_ratio = 1.2;  // Also used while disks are low on space.
  uint64_t space_slack_bytes = 256 * kMiB;
  // An idle volume may keep one slot of garbage, because a copy takes a slot too. Otherwise the
  // padding of each lone write to a nearly empty volume is cleaned. Off for tests of such copies.
  bool keeps_idle_garbage_slot = true;
  CleaningMode cleaning = CleaningMode::Auto;
  CleaningPolicy cleaning_policy = CleaningPolicy::CostBenefit;
  // The estimated time for which background work runs in one event loop iteration.
  Duration work_slice = 25us;
  // For the simulator, in which computation takes no time: each round of the WorkScheduler waits
  // this multiple of the work since the previous one.
  double simulated_time_factor = 0;

  // Shared by all volumes of an agent.
  std::shared_ptr<MemoryBudget> memory_budget = MemoryBudget::create_unlimited();
  // Likewise: the part of it that the write buffers of idle volumes keep for their next burst.
  std::shared_ptr<MemoryBudget> idle_buffer_budget = std::make_shared<MemoryBudget>(0);
  // Likewise. May be null. See WriteStager.
  std::shared_ptr<FillPool> fill_pool;
  // Bounds the changes to the block map that no checkpoint has stored, at 8 bytes each.
  uint64_t map_change_bytes_max = 16 * kMiB;
  // Recovery loads a block map of up to this size. A larger one is loaded while the volume serves.
  uint64_t eager_map_bytes_max = 4 * kMiB;

  // The first value of the extent counter and of the checkpoint counter in each generation.
  uint32_t first_stamp_counter = 1;
  // When either counter has this value, the agent renews the attachment's generation.
  uint32_t renewal_stamp_counter = 1U << 31;

  // How long recovery waits for the last members of a column before marking them absent.
  Duration recovery_grace_period = 500ms;
  // How long recovery may wait for required disks before the attach fails.
  Duration recovery_timeout = 60s;
};

}  // namespace firn
