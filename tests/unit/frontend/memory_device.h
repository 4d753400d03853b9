// An in-memory BlockDevice that logs its operations and can hold back or fail them.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "frontend/block_device.h"
#include "runtime/concurrency.h"

namespace firn {

class MemoryDevice : public BlockDevice {
 public:
  explicit MemoryDevice(uint64_t size) : bytes(size), allocated_(size / kSectorBytes) {}

  uint64_t get_size() const override { return bytes.size(); }

  Task<> charge_overhead(RequestOverhead overhead) override {
    overheads.emplace_back(overhead.descriptor_count, overhead.is_answered_by_frontend);
    co_return;
  }

  Task<Result<Buffer>> read(uint64_t offset, uint64_t size) override {
    ++started_read_count;
    while (holds_reads) {
      co_await released_.wait();
    }
    FIRN_CO_RETURN_IF_ERROR(result);
    co_return Buffer::copy_from(std::span(bytes).subspan(offset, size));
  }

  Task<Result<Buffer>> read_in_order(uint64_t offset, uint64_t size, ConnectionId /*connection_id*/,
                                     ScatterList output) override {
    return fills_outputs ? fill_output(offset, output) : read(offset, size);
  }

  Task<Result<void>> write(uint64_t offset, WritePayload payload, bool flush,
                           ConnectionId /*connection_id*/) override {
    co_await admit_operation(describe_operation("write", offset, payload.size(), flush));
    if (result && !(drop_write && drop_write(offset))) {
      set_allocation(offset, payload.size(), true);
      payload.copy_to({&bytes[offset], payload.size()});
    }
    co_return result;
  }

  Task<Result<void>> write_zeroes(uint64_t offset, uint64_t size, bool flush,
                                  ConnectionId /*connection_id*/) override {
    co_await admit_operation(describe_operation("zero", offset, size, flush));
    if (result) {
      std::fill_n(&bytes[offset], size, 0);
      set_allocation(offset, size, false);
    }
    co_return result;
  }

  Task<Result<void>> flush(ConnectionId /*connection_id*/) override {
    co_await admit_operation("flush");
    co_return result;
  }

  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t size,
                                                          size_t /*run_count_max*/) override {
    FIRN_CO_RETURN_IF_ERROR(result);
    std::vector<AllocationRun> runs;
    for (uint64_t position = offset; position < offset + size; position += kSectorBytes) {
      const bool allocated = allocated_[position / kSectorBytes];
      if (runs.empty() || runs.back().allocated != allocated) {
        runs.push_back({.allocated = allocated});
      }
      runs.back().size += kSectorBytes;
    }
    co_return runs;
  }

  void release_operations() {
    holds_writes = false;
    holds_reads = false;
    released_.notify_all();
  }

  std::vector<uint8_t> bytes;
  std::vector<std::pair<size_t, bool>> overheads;
  std::vector<std::string> admitted_operations;  // Such as "write 0+512 fua" and "flush".
  size_t started_write_count = 0;                // Includes zeroings and flushes.
  size_t started_read_count = 0;
  bool holds_writes = false;
  bool holds_reads = false;
  bool fills_outputs = false;
  Result<void> result;                       // Of every operation.
  std::function<bool(uint64_t)> drop_write;  // Takes the offset. The write is still acknowledged.

 private:
  static std::string describe_operation(std::string_view name, uint64_t offset, uint64_t size,
                                        bool flush) {
    return fmt::format("{} {}+{}{}", name, offset, size, flush ? " fua" : "");
  }

  Task<Result<Buffer>> fill_output(uint64_t offset, ScatterList output) {
    output.write_bytes(std::span(bytes).subspan(offset, output.size()));
    FIRN_CO_RETURN_IF_ERROR(result);
    co_return Buffer();
  }

  Task<> admit_operation(std::string description) {
    ++started_write_count;
    const Semaphore::Permit permit = co_await admission_.acquire();
    while (holds_writes) {
      co_await released_.wait();
    }
    admitted_operations.push_back(std::move(description));
  }

  void set_allocation(uint64_t offset, uint64_t size, bool allocated) {
    std::fill_n(allocated_.begin() + offset / kSectorBytes, size / kSectorBytes, allocated);
  }

  std::vector<bool> allocated_;
  Semaphore admission_{1};
  Condition released_;
};

}  // namespace firn
