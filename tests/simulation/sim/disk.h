// A sparse in-memory disk with a volatile write cache and injectable faults.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "runtime/runtime.h"
#include "simulation/sim/scheduler.h"

namespace firn::sim {

class Process;

// A failed write may be partly applied. A failed sync never makes its writes durable, even if a
// later sync succeeds.
struct DiskConditions {
  DelayRange latency{20us, 200us};
  uint64_t write_bytes_per_second = 0;  // Writes queue in order. 0 is unlimited.
  Duration serial_operation_time{};     // Each read and write occupies the device for this long.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double sync_error_probability = 0;
};

struct DiskCounters {
  uint64_t read_count = 0;
  uint64_t data_read_count = 0;  // Without the reads of the first block, which has the superblock.
  uint64_t failed_read_count = 0;  // By DiskConditions::read_error_probability.
  uint64_t write_count = 0;
  uint64_t sync_count = 0;
  uint64_t written_bytes = 0;
  uint64_t data_written_bytes = 0;  // Without the block that only the device checks write.
};

// What a power loss does to each write that no completed sync covers.
enum class UnsyncedWrites : uint8_t { Randomize, Drop, Keep };

class Disk;

// Makes disks sparse files whose writes fail with ErrorCode::NoSpace when it is full.
struct FileSystem {
  uint64_t capacity_bytes = 0;
  uint64_t foreign_bytes = 0;  // Used by other files.
  std::vector<const Disk*> disks;

  uint64_t get_free_bytes() const;
};

class Disk {
 public:
  static constexpr uint64_t kBlockBytes = 4096;
  // Immutable blocks by index. A missing block reads as zeros.
  using Image = absl::flat_hash_map<uint64_t, Buffer>;

  Disk(Scheduler& scheduler, uint64_t size) : scheduler_(scheduler), size_(size) {}

  uint64_t get_size() const { return size_; }
  void add_capacity(uint64_t added_bytes) { size_ += added_bytes; }
  // Operations on the file abort on unaligned or out-of-range arguments.
  Result<std::unique_ptr<DiskFile>> open(Process& process);

  // `file_system` must outlive all operations.
  void set_file_system(FileSystem& file_system);
  uint64_t get_allocated_bytes() const { return visible_image_.size() * kBlockBytes; }

  DiskConditions& get_conditions() { return conditions_; }
  const DiskCounters& get_counters() const { return counters_; }
  // No operation completes within `duration` from now. 0 ends a stall.
  void stall(Duration duration);
  // The age of the oldest operation in flight.
  Duration get_longest_wait() const;
  // Operations in flight fail.
  void lose_power(UnsyncedWrites unsynced_writes = UnsyncedWrites::Randomize);

  // Returns the synced content.
  Image take_snapshot() const { return durable_image_; }
  void restore_snapshot(const Image& image);
  void wipe() { restore_snapshot({}); }
  // Inverts one bit of the byte at `offset`, durably.
  void corrupt_byte(uint64_t offset);
  // Returns the sorted offsets of the blocks that were written and not discarded.
  std::vector<uint64_t> list_written_offsets() const;
  // Immediate access for tests, with any alignment. The write is durable.
  Buffer read_bytes(uint64_t offset, size_t size) const;
  void write_bytes(uint64_t offset, ByteSpan bytes);

 private:
  class File;
  struct Operation;
  // A write, or a discard if `bytes` is empty.
  struct Write {
    uint64_t offset = 0;
    uint64_t size = 0;
    Buffer bytes;
    uint64_t completion_sequence = 0;
  };

  static void apply_write(const Write& write, Image& image);
  void apply_random_part(const Write& write, Image& image);
  void copy_bytes(uint64_t offset, std::span<uint8_t> destination) const;
  void submit_operation(const std::shared_ptr<Operation>& operation);
  void schedule_completion(uint64_t operation_id);
  void complete_operation(Operation& operation);
  void complete_write(Write write, bool has_failed);
  void persist_last_write();
  void complete_sync(uint64_t covered_sequence, bool has_failed);
  void fail_pending_operations();
  void close();

  Scheduler& scheduler_;
  uint64_t size_;
  FileSystem* file_system_ = nullptr;
  bool is_open_ = false;
  DiskConditions conditions_;
  DiskCounters counters_;
  Duration stall_end_{};
  Duration transfer_end_{};  // Of the last operation that occupies the device.
  Image visible_image_;
  Image durable_image_;
  std::deque<Write> unsynced_writes_;
  uint64_t last_completion_sequence_ = 0;
  std::map<uint64_t, std::shared_ptr<Operation>> pending_operations_;
  uint64_t next_operation_id_ = 0;
};

}  // namespace firn::sim
