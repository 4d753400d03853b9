#include "runtime/fault/undo_log.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <atomic>

namespace firn {
namespace {

struct TableEntry {
  uint64_t write_sequence = 0;  // 0 unless a record starts at the block.
  uint64_t disk_offset = 0;
  uint64_t block_count = 0;
};

// The file is a table with one entry per block, then the blocks.
constexpr size_t kTableBytes = UndoLog::kBlockCountMax * sizeof(TableEntry);
constexpr size_t kFileBytes = kTableBytes + UndoLog::kBlockCountMax * UndoLog::kBlockBytes;
constexpr uint32_t kAllocationBlockCount = 64;

constexpr size_t get_block_offset(uint32_t index) {
  return kTableBytes + index * UndoLog::kBlockBytes;
}

}  // namespace

struct UndoLog::File {
  TableEntry& get_entry(size_t index) const {
    return reinterpret_cast<TableEntry*>(memory->get_bytes().data())[index];
  }
  TableEntry& get_entry(const Record& record) const {
    const size_t offset = record.old_content.data() - memory->get_bytes().data();
    return get_entry((offset - kTableBytes) / kBlockBytes);
  }

  std::unique_ptr<SharedMemory> memory;
  absl::btree_map<uint32_t, uint32_t> reserved_ranges;  // From the first index to the end index.
  uint32_t allocated_block_count = 0;
};

// The disk reads into these blocks, so a cancelled read keeps them reserved until it completes.
class UndoLog::Reservation final : public BufferOwner {
 public:
  static Buffer create(const std::shared_ptr<File>& file, uint32_t index, uint32_t block_count) {
    file->reserved_ranges.emplace(index, index + block_count);
    return {*new Reservation(file, index),
            file->memory->get_bytes().subspan(get_block_offset(index), block_count * kBlockBytes)};
  }

 private:
  Reservation(std::shared_ptr<File> file, uint32_t index) : file_(std::move(file)), index_(index) {}
  void release() override {
    file_->reserved_ranges.erase(index_);
    delete this;
  }

  std::shared_ptr<File> file_;
  uint32_t index_;
};

Result<UndoLog> UndoLog::open(Runtime& runtime, const std::string& path, bool create) {
  Result<std::unique_ptr<SharedMemory>> memory = runtime.open_shared_memory(path, 0);
  // An interrupted creation leaves a file without records.
  if (has_error_code(memory, ErrorCode::Corrupt) ||
      (memory && (*memory)->get_bytes().size() != kFileBytes)) {
    memory = make_error(ErrorCode::NotFound, "undo log {} has the wrong size", path);
  }
  if (create && has_error_code(memory, ErrorCode::NotFound)) {
    memory = runtime.open_shared_memory(path, kFileBytes);
  }
  FIRN_RETURN_IF_ERROR(memory);
  FIRN_RETURN_IF_ERROR((*memory)->allocate(0, kTableBytes));
  return UndoLog(std::move(*memory));
}

UndoLog::UndoLog(std::unique_ptr<SharedMemory> memory) : file_(std::make_shared<File>()) {
  file_->memory = std::move(memory);
}

std::vector<UndoLog::Record> UndoLog::load_records() {
  std::vector<Record> records;
  for (uint32_t index = 0; index < kBlockCountMax; ++index) {
    const TableEntry& entry = file_->get_entry(index);
    if (entry.write_sequence != 0 && entry.block_count != 0 &&
        entry.block_count <= kBlockCountMax - index) {
      records.push_back({entry.write_sequence, entry.disk_offset,
                         Reservation::create(file_, index, entry.block_count)});
      next_write_sequence_ = std::max(next_write_sequence_, entry.write_sequence + 1);
      index += entry.block_count - 1;
    }
  }
  std::ranges::stable_sort(records, {}, &Record::write_sequence);
  return records;
}

// Takes the lowest free range that is large enough, which keeps few pages dirty, or the largest.
Buffer UndoLog::reserve_blocks(size_t size) {
  const uint32_t requested_count = std::min<size_t>(size / kBlockBytes, kBlockCountMax);
  uint32_t index = 0;
  uint32_t block_count = 0;
  auto next = file_->reserved_ranges.begin();
  for (uint32_t free_begin = 0; block_count < requested_count; free_begin = (next++)->second) {
    const bool is_last = next == file_->reserved_ranges.end();
    const uint32_t free_count = (is_last ? kBlockCountMax : next->first) - free_begin;
    if (free_count > block_count) {
      index = free_begin;
      block_count = std::min(free_count, requested_count);
    }
    if (is_last) {
      break;
    }
  }
  while (file_->allocated_block_count < index + block_count &&
         file_->memory->allocate(get_block_offset(file_->allocated_block_count),
                                 kAllocationBlockCount * kBlockBytes)) {
    file_->allocated_block_count += kAllocationBlockCount;
  }
  const uint32_t end_index = std::min(index + block_count, file_->allocated_block_count);
  return end_index > index ? Reservation::create(file_, index, end_index - index) : Buffer();
}

void UndoLog::add_record(const Record& record) {
  TableEntry& entry = file_->get_entry(record);
  entry.disk_offset = record.disk_offset;
  entry.block_count = record.old_content.size() / kBlockBytes;
  std::atomic_ref(entry.write_sequence).store(record.write_sequence, std::memory_order_release);
}

void UndoLog::remove_record(const Record& record) {
  std::atomic_ref(file_->get_entry(record).write_sequence).store(0, std::memory_order_release);
}

}  // namespace firn
