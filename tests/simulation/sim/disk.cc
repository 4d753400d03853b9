#include "simulation/sim/disk.h"

#include <algorithm>
#include <cstring>

#include "simulation/sim/process.h"
#include "storage/superblock.h"

namespace firn::sim {
namespace {

enum class OperationType : uint8_t { Read, Write, Sync };

// Replaces a block by a private copy, which may be modified.
Buffer copy_block(Disk::Image& image, uint64_t block_index) {
  Buffer& block = image[block_index];
  block = block.empty() ? Buffer::allocate_zeroed(Disk::kBlockBytes)
                        : Buffer::copy_from(block.get_span());
  return block;
}

}  // namespace

struct Disk::Operation : Signal {
  OperationType type = OperationType::Read;
  Process* process = nullptr;
  Write write;                     // For a read, only `offset` is set.
  std::span<uint8_t> destination;  // Empty after the read was cancelled.
  uint64_t covered_sequence = 0;
  Duration submit_time{};
  Duration transfer_end{};
  bool durable = false;
  bool has_failed = false;
};

class Disk::File : public DiskFile {
 public:
  File(Disk& disk, Process& process) : disk_(disk), process_(process) {}
  ~File() override { disk_.close(); }

  uint64_t get_size() const override { return disk_.size_; }

  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    check_alignment(offset, destination);
    auto operation = std::make_shared<Operation>();
    operation->write.offset = offset;
    operation->destination = destination.get_span();
    return run_operation(std::move(operation), std::move(destination));
  }

  Task<Result<void>> write(uint64_t offset, Buffer source) override {
    return run_write(offset, source, false);
  }

  Task<Result<void>> write_durably(uint64_t offset, Buffer source) override {
    return run_write(offset, source, true);
  }

  Task<Result<void>> sync() override {
    auto operation = std::make_shared<Operation>();
    operation->type = OperationType::Sync;
    return run_operation(std::move(operation), {});
  }

  Task<Result<void>> discard(uint64_t offset, uint64_t size) override {
    check_range(offset, size);
    auto operation = std::make_shared<Operation>();
    operation->type = OperationType::Write;
    // Half of all discards on a device leave the content unchanged.
    const bool is_applied = disk_.file_system_ != nullptr || disk_.scheduler_.draw_boolean(0.5);
    operation->write = {offset, is_applied ? size : 0, {}};
    co_return co_await run_operation(std::move(operation), {});
  }

  std::optional<BackingSpace> get_backing_space() const override {
    if (disk_.file_system_ == nullptr) {
      return std::nullopt;
    }
    return BackingSpace{disk_.file_system_->capacity_bytes, disk_.file_system_->get_free_bytes(),
                        disk_.get_allocated_bytes()};
  }

 private:
  bool has_backing_space(uint64_t offset, uint64_t size) const {
    if (disk_.file_system_ == nullptr) {
      return true;
    }
    uint64_t added_bytes = 0;
    for (uint64_t index = offset / kBlockBytes; index < (offset + size) / kBlockBytes; ++index) {
      added_bytes += disk_.visible_image_.contains(index) ? 0 : kBlockBytes;
    }
    return added_bytes <= disk_.file_system_->get_free_bytes();
  }

  static Task<Result<void>> fail_without_space() {
    co_return make_error(ErrorCode::NoSpace, "the simulated file system is full");
  }

  struct DestinationGuard {
    Operation& operation;
    ~DestinationGuard() { operation.destination = {}; }
  };

  void check_range(uint64_t offset, uint64_t size) const {
    FIRN_CHECK(offset % kBlockBytes == 0 && size % kBlockBytes == 0);
    FIRN_CHECK(offset <= disk_.size_ && size <= disk_.size_ - offset);
  }

  void check_alignment(uint64_t offset, const Buffer& buffer) const {
    check_range(offset, buffer.size());
    FIRN_CHECK(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockBytes == 0);
  }

  Task<Result<void>> run_write(uint64_t offset, const Buffer& source, bool durable) {
    check_alignment(offset, source);
    if (!has_backing_space(offset, source.size())) {
      return fail_without_space();
    }
    auto operation = std::make_shared<Operation>();
    operation->type = OperationType::Write;
    operation->write = {offset, source.size(), Buffer::copy_from(source.get_span())};
    operation->durable = durable;
    return run_operation(std::move(operation), {});
  }

  Task<Result<void>> run_operation(std::shared_ptr<Operation> operation,
                                   [[maybe_unused]] Buffer destination) {
    const DestinationGuard guard{*operation};
    operation->process = &process_;
    disk_.submit_operation(operation);
    co_await operation->condition.wait();
    if (operation->has_failed) {
      co_return make_error(ErrorCode::Io, "simulated I/O error: offset={}",
                           operation->write.offset);
    }
    co_return Result<void>();
  }

  Disk& disk_;
  Process& process_;
};

Result<std::unique_ptr<DiskFile>> Disk::open(Process& process) {
  if (is_open_) {
    return make_error(ErrorCode::Conflict, "the disk is in use");
  }
  is_open_ = true;
  return std::make_unique<File>(*this, process);
}

// The lock is released after the writes in flight have either completed or been cancelled.
void Disk::close() {
  is_open_ = false;
  for (const auto& [id, operation] : pending_operations_) {
    if (operation->type == OperationType::Write && scheduler_.draw_boolean(0.5)) {
      complete_write(operation->write, scheduler_.draw_boolean(0.3));
    }
  }
  fail_pending_operations();
}

void Disk::stall(Duration duration) {
  stall_end_ = scheduler_.get_elapsed_time() + duration;
  for (const auto& [id, operation] : pending_operations_) {
    schedule_completion(id);
  }
}

Duration Disk::get_longest_wait() const {
  return pending_operations_.empty()
             ? 0ns
             : scheduler_.get_elapsed_time() - pending_operations_.begin()->second->submit_time;
}

void Disk::submit_operation(const std::shared_ptr<Operation>& operation) {
  operation->submit_time = scheduler_.get_elapsed_time();
  operation->covered_sequence = last_completion_sequence_;
  const bool has_transfer_time =
      conditions_.write_bytes_per_second != 0 && operation->type == OperationType::Write;
  Duration busy_time =
      operation->type == OperationType::Sync ? 0ns : conditions_.serial_operation_time;
  if (has_transfer_time) {
    busy_time +=
        Duration(operation->write.size * Duration(1s).count() / conditions_.write_bytes_per_second);
  }
  if (has_transfer_time || busy_time > 0ns) {
    operation->transfer_end = transfer_end_ =
        std::max(transfer_end_, operation->submit_time) + busy_time;
  }
  pending_operations_.emplace(next_operation_id_, operation);
  schedule_completion(next_operation_id_++);
}

void Disk::schedule_completion(uint64_t operation_id) {
  const Duration start_time = std::max(stall_end_, pending_operations_[operation_id]->transfer_end);
  const Duration stall_time = std::max(start_time - scheduler_.get_elapsed_time(), 0ns);
  scheduler_.schedule(stall_time + scheduler_.draw_delay(conditions_.latency), [=, this] {
    // stall() has scheduled another completion for each operation that it delays.
    if (scheduler_.get_elapsed_time() < stall_end_) {
      return;
    }
    if (const auto node = pending_operations_.extract(operation_id)) {
      complete_operation(*node.mapped());
      node.mapped()->process->notify(node.mapped());
    }
  });
}

uint64_t FileSystem::get_free_bytes() const {
  uint64_t used_bytes = foreign_bytes;
  for (const Disk* disk : disks) {
    used_bytes += disk->get_allocated_bytes();
  }
  return capacity_bytes - std::min(used_bytes, capacity_bytes);
}

void Disk::set_file_system(FileSystem& file_system) {
  file_system_ = &file_system;
  file_system.disks.push_back(this);
}

void Disk::complete_operation(Operation& operation) {
  switch (operation.type) {
    case OperationType::Read:
      ++counters_.read_count;
      counters_.data_read_count += operation.write.offset == 0 ? 0 : 1;
      operation.has_failed = scheduler_.draw_boolean(conditions_.read_error_probability);
      counters_.failed_read_count += operation.has_failed ? 1 : 0;
      if (!operation.has_failed) {
        copy_bytes(operation.write.offset, operation.destination);
      }
      break;
    case OperationType::Write:
      ++counters_.write_count;
      counters_.written_bytes += operation.write.bytes.size();
      if (operation.write.offset != storage::kDeviceCheckOffset) {
        counters_.data_written_bytes += operation.write.bytes.size();
      }
      operation.has_failed = scheduler_.draw_boolean(conditions_.write_error_probability);
      if (operation.durable) {
        operation.has_failed |= scheduler_.draw_boolean(conditions_.sync_error_probability);
      }
      complete_write(operation.write, operation.has_failed);
      if (operation.durable && !operation.has_failed) {
        persist_last_write();
      }
      break;
    case OperationType::Sync:
      ++counters_.sync_count;
      operation.has_failed = scheduler_.draw_boolean(conditions_.sync_error_probability);
      complete_sync(operation.covered_sequence, operation.has_failed);
      break;
  }
}

void Disk::complete_write(Write write, bool has_failed) {
  if (has_failed) {
    if (write.bytes.empty()) {
      return;
    }
    write.size = scheduler_.draw_integer(0, write.size / kBlockBytes) * kBlockBytes;
  }
  apply_write(write, visible_image_);
  write.completion_sequence = ++last_completion_sequence_;
  unsynced_writes_.push_back(std::move(write));
}

// Other writes stay unsynced, unless one overlaps this write and could revert it.
void Disk::persist_last_write() {
  const Write& last = unsynced_writes_.back();
  const auto overlaps_last = [&](const Write& write) {
    return write.offset < last.offset + last.size && last.offset < write.offset + write.size;
  };
  if (std::ranges::count_if(unsynced_writes_, overlaps_last) > 1) {
    complete_sync(last_completion_sequence_, false);
  } else {
    apply_write(last, durable_image_);
    unsynced_writes_.pop_back();
  }
}

void Disk::complete_sync(uint64_t covered_sequence, bool has_failed) {
  while (!unsynced_writes_.empty() &&
         unsynced_writes_.front().completion_sequence <= covered_sequence) {
    if (has_failed) {
      apply_random_part(unsynced_writes_.front(), durable_image_);
    } else {
      apply_write(unsynced_writes_.front(), durable_image_);
    }
    unsynced_writes_.pop_front();
  }
}

void Disk::fail_pending_operations() {
  for (const auto& [id, operation] : std::exchange(pending_operations_, {})) {
    operation->has_failed = true;
    operation->process->notify(operation);
  }
}

void Disk::apply_write(const Write& write, Image& image) {
  if (write.bytes.empty() && write.size / kBlockBytes > image.size()) {
    absl::erase_if(image, [&](const auto& block) {
      return block.first * kBlockBytes - write.offset < write.size;
    });
    return;
  }
  for (uint64_t position = 0; position < write.size; position += kBlockBytes) {
    const uint64_t block_index = (write.offset + position) / kBlockBytes;
    if (write.bytes.empty()) {
      image.erase(block_index);
    } else {
      image[block_index] = write.bytes.slice(position, kBlockBytes);
    }
  }
}

// Applies nothing, everything, a prefix of the sectors, or a random subset of them.
void Disk::apply_random_part(const Write& write, Image& image) {
  const uint64_t outcome = scheduler_.draw_integer(0, write.bytes.empty() ? 1 : 3);
  if (outcome == 1) {
    apply_write(write, image);
  }
  if (outcome <= 1) {
    return;
  }
  const uint64_t end = outcome == 2 ? scheduler_.draw_integer(0, write.size) : write.size;
  const double keep_probability = outcome == 2 ? 1 : (scheduler_.draw_boolean(0.5) ? 0.5 : 0.97);
  Buffer block;
  for (uint64_t position = 0; position < end; position += kSectorBytes) {
    if (position % kBlockBytes == 0) {
      block = copy_block(image, (write.offset + position) / kBlockBytes);
    }
    if (scheduler_.draw_boolean(keep_probability)) {
      std::memcpy(block.data() + position % kBlockBytes, write.bytes.data() + position,
                  kSectorBytes);
    }
  }
}

void Disk::lose_power(UnsyncedWrites unsynced_writes) {
  std::vector<Write> writes(unsynced_writes_.begin(), unsynced_writes_.end());
  for (const auto& [id, operation] : pending_operations_) {
    if (operation->type == OperationType::Write) {
      writes.push_back(operation->write);
    }
  }
  if (unsynced_writes == UnsyncedWrites::Randomize) {
    scheduler_.get_random().shuffle(writes);
  }
  for (const Write& write : writes) {
    if (unsynced_writes == UnsyncedWrites::Randomize) {
      apply_random_part(write, durable_image_);
    } else if (unsynced_writes == UnsyncedWrites::Keep) {
      apply_write(write, durable_image_);
    }
  }
  restore_snapshot(durable_image_);
}

void Disk::restore_snapshot(const Image& image) {
  fail_pending_operations();
  unsynced_writes_.clear();
  visible_image_ = image;
  durable_image_ = visible_image_;
}

void Disk::corrupt_byte(uint64_t offset) {
  const Buffer byte = read_bytes(offset, 1);
  *byte.data() ^= 1U << scheduler_.draw_integer(0, 7);
  write_bytes(offset, byte.get_span());
}

std::vector<uint64_t> Disk::list_written_offsets() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(visible_image_.size());
  for (const auto& [block_index, block] : visible_image_) {
    offsets.push_back(block_index * kBlockBytes);
  }
  std::ranges::sort(offsets);
  return offsets;
}

void Disk::copy_bytes(uint64_t offset, std::span<uint8_t> destination) const {
  while (!destination.empty()) {
    const size_t size = std::min(destination.size(), kBlockBytes - offset % kBlockBytes);
    const auto block = visible_image_.find(offset / kBlockBytes);
    if (block == visible_image_.end()) {
      std::memset(destination.data(), 0, size);
    } else {
      std::memcpy(destination.data(), block->second.data() + offset % kBlockBytes, size);
    }
    offset += size;
    destination = destination.subspan(size);
  }
}

Buffer Disk::read_bytes(uint64_t offset, size_t size) const {
  Buffer bytes = Buffer::allocate(size);
  copy_bytes(offset, bytes.get_span());
  return bytes;
}

void Disk::write_bytes(uint64_t offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kBlockBytes - offset % kBlockBytes);
    for (Image* image : {&visible_image_, &durable_image_}) {
      const Buffer block = copy_block(*image, offset / kBlockBytes);
      std::memcpy(block.data() + offset % kBlockBytes, bytes.data(), size);
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
}

}  // namespace firn::sim
