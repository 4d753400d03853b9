// Adds the disk faults that the simulator does not have: a full backing file system and bad blocks.
#pragma once

#include <set>
#include <vector>

#include "simulation/sim/process.h"
#include "storage/superblock.h"

namespace firn::storage {

struct DiskFaults {
  uint64_t no_space_from_offset = UINT64_MAX;  // Writes that end beyond it fail with NoSpace.
  std::set<uint64_t> unreadable_offsets;       // A write makes a block readable again.
  std::vector<uint64_t>
      discarded_offsets;  // Recorded, because a simulated discard may have no effect.
  bool refuses_discards = false;
  bool fails_only_writes = false;
};

class FaultyDiskFile final : public DiskFile {
 public:
  FaultyDiskFile(std::unique_ptr<DiskFile> file, DiskFaults& faults)
      : file_(std::move(file)), faults_(faults) {}

  uint64_t get_size() const override { return file_->get_size(); }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    const auto entry = faults_.unreadable_offsets.lower_bound(offset);
    if (entry != faults_.unreadable_offsets.end() && *entry < offset + destination.size()) {
      co_return make_error(ErrorCode::Io, "injected read error");
    }
    co_return co_await file_->read(offset, destination);
  }
  Task<Result<void>> write(uint64_t offset, Buffer source) override {
    if (offset + source.size() > faults_.no_space_from_offset) {
      co_return make_error(ErrorCode::NoSpace, "injected ENOSPC");
    }
    if (faults_.fails_only_writes) {
      co_return make_error(ErrorCode::Io, "injected write error");
    }
    faults_.unreadable_offsets.erase(
        faults_.unreadable_offsets.lower_bound(offset),
        faults_.unreadable_offsets.lower_bound(offset + source.size()));
    co_return co_await file_->write(offset, source);
  }
  Task<Result<void>> sync() override { return file_->sync(); }
  Task<Result<void>> discard(uint64_t offset, uint64_t size) override {
    if (offset != kDeviceCheckOffset) {
      faults_.discarded_offsets.push_back(offset);
    }
    if (faults_.refuses_discards) {
      co_return make_error(ErrorCode::Io, "discards are not supported");
    }
    co_return co_await file_->discard(offset, size);
  }

 private:
  std::unique_ptr<DiskFile> file_;
  DiskFaults& faults_;
};

class FaultyRuntime final : public Runtime {
 public:
  FaultyRuntime(sim::Process& process, DiskFaults& faults) : process_(process), faults_(faults) {
    tasks_.spawn(run_timers());
  }

  Result<std::unique_ptr<DiskFile>> open_disk(const std::string& path,
                                              uint64_t create_size) override {
    auto file = process_.open_disk(path, create_size);
    FIRN_RETURN_IF_ERROR(file);
    return std::make_unique<FaultyDiskFile>(std::move(*file), faults_);
  }

  TimePoint get_time() const override { return process_.get_time(); }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return process_.listen(address);
  }
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    return process_.connect(std::move(address));
  }
  Result<std::unique_ptr<SharedMemory>> open_shared_memory(const std::string& path,
                                                           uint64_t create_size) override {
    return process_.open_shared_memory(path, create_size);
  }
  void remove_shared_memory(const std::string& path) override {
    process_.remove_shared_memory(path);
  }
  Result<std::vector<std::string>> list_shared_memory(const std::string& directory) override {
    return process_.list_shared_memory(directory);
  }
  HostIpc& get_host_ipc() override { return process_.get_host_ipc(); }
  uint64_t get_boot_id() const override { return process_.get_boot_id(); }
  Duration get_unix_time() const override { return process_.get_unix_time(); }
  uint64_t generate_random() override { return process_.generate_random(); }

 private:
  void handle_new_timer(TimePoint /*deadline*/) override { timer_added_.notify_all(); }
  Task<> run_timers() {
    while (true) {
      const TimePoint deadline = get_next_deadline().value_or(get_time() + 1h);
      co_await process_.wait_until(timer_added_, deadline);
      schedule_expired_timers();
    }
  }

  sim::Process& process_;
  DiskFaults& faults_;
  Condition timer_added_;
  TaskScope tasks_;
};

}  // namespace firn::storage
