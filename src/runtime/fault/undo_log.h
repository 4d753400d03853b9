// The previous content of disk blocks that have unsynced writes, in a file that outlives the
// process. The file is consistent at every instant. A missing record is always safe: it only means
// that the write survives a power loss.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace firn {

class UndoLog {
 public:
  static constexpr size_t kBlockBytes = 4096;
  static constexpr uint32_t kBlockCountMax = 16384;

  // `old_content` is consecutive blocks of the log file, which stay reserved while a Buffer refers
  // to them. Keep it from add_record to remove_record. It may outlive the log.
  struct Record {
    uint64_t write_sequence = 0;  // Shared by the records of one write.
    uint64_t disk_offset = 0;
    Buffer old_content;
  };

  // Without `create`, a missing log fails with ErrorCode::NotFound.
  static Result<UndoLog> open(Runtime& runtime, const std::string& path, bool create);

  // Returns the records that the file had when it was opened, oldest write first. Call it once,
  // before any other method.
  std::vector<Record> load_records();

  uint64_t allocate_write_sequence() { return next_write_sequence_++; }
  // Returns aligned space for up to `size` bytes of old content; empty if the log is full.
  Buffer reserve_blocks(size_t size);
  // `record.old_content` is a result of reserve_blocks that the caller has filled.
  void add_record(const Record& record);
  void remove_record(const Record& record);

 private:
  struct File;
  class Reservation;
  explicit UndoLog(std::unique_ptr<SharedMemory> memory);

  std::shared_ptr<File> file_;
  uint64_t next_write_sequence_ = 1;
};

}  // namespace firn
