// A snapshot as a read-only block device.
#pragma once

#include <functional>
#include <memory>

#include "frontend/block_device.h"
#include "volume/common/overhead_queue.h"
#include "volume/snapshot/snapshot_reader.h"

namespace firn {

// Reads wait while disks are unreachable, and fail once the snapshot's data has been deleted.
class SnapshotDevice final : public BlockDevice, public DirtyBitmap {
 public:
  // Receives the BlockDevice calls of the same names.
  struct ConnectionObserver {
    std::function<Result<void>(const std::string&)> add_connection = [](const std::string&) {
      return Result<void>();
    };
    std::function<void(const std::string&)> remove_connection = [](const std::string&) {};
    std::function<void(const std::string&)> expect_reconnection = [](const std::string&) {};
  };

  // `reader` has selected `snapshot`.
  SnapshotDevice(VolumeEnvironment environment, std::unique_ptr<SnapshotReader> reader,
                 SnapshotInfo snapshot, std::optional<SnapshotInfo> base);

  // `base_name` may be empty.
  static Task<Result<std::unique_ptr<SnapshotDevice>>> open(VolumeEnvironment environment,
                                                            VolumeRecord record, std::string name,
                                                            std::string base_name);
  static Task<Result<std::unique_ptr<SnapshotDevice>>> open(VolumeEnvironment environment,
                                                            VolumeRecord record,
                                                            SnapshotSelection selection);

  const SnapshotInfo& get_snapshot() const { return snapshot_; }
  const std::optional<SnapshotInfo>& get_base() const { return base_; }
  // Returns where the snapshot holds other writes than the base. The work is proportional to the
  // changed pages in the range.
  Task<Result<std::vector<ChangedRange>>> list_changed_ranges(uint64_t offset, uint64_t size) {
    return reader_->list_changed_ranges(offset, size);
  }

  void set_connection_observer(ConnectionObserver observer) { observer_ = std::move(observer); }

  Result<void> add_connection(const std::string& client_id) override {
    return observer_.add_connection(client_id);
  }
  void remove_connection(const std::string& client_id) override {
    observer_.remove_connection(client_id);
  }
  void expect_reconnection(const std::string& client_id) override {
    observer_.expect_reconnection(client_id);
  }
  Task<> charge_overhead(RequestOverhead overhead) override {
    return overhead_queue_.charge_overhead(overhead);
  }
  uint64_t get_size() const override { return snapshot_.size_bytes; }
  bool is_read_only() const override { return true; }
  DirtyBitmap* get_dirty_bitmap() override { return base_ ? this : nullptr; }
  std::string get_bitmap_name() const override { return base_->name; }
  Task<Result<std::vector<AllocationRun>>> get_dirty_runs(uint64_t offset, uint64_t size) override;
  Task<Result<Buffer>> read(uint64_t offset, uint64_t size) override {
    return read_in_order(offset, size, kSoleConnectionId, {});
  }
  Task<Result<Buffer>> read_in_order(uint64_t offset, uint64_t size, ConnectionId connection_id,
                                     ScatterList output) override;
  Task<Result<void>> write(uint64_t offset, WritePayload payload, bool flush,
                           ConnectionId connection_id) override;
  Task<Result<void>> write_zeroes(uint64_t offset, uint64_t size, bool flush,
                                  ConnectionId connection_id) override;
  Task<Result<void>> flush(ConnectionId connection_id) override;
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t size,
                                                          size_t run_count_max) override;

 private:
  void update_map_allowance(ReadAccess store, uint64_t offset, uint64_t size);
  Task<Result<void>> refuse_write() const;

  std::unique_ptr<SnapshotReader> reader_;
  SnapshotInfo snapshot_;
  std::optional<SnapshotInfo> base_;
  MemoryBudget::Account map_account_;
  OverheadQueue overhead_queue_;
  ConnectionObserver observer_;
};

}  // namespace firn
