// The file, block device or pipe that an export writes. All calls block.
#pragma once

#include "support/files.h"
#include "transfer/chunk.h"

namespace firn {

// Also recognizes other names of the pipe or file that stdout is, such as /dev/stdout.
bool is_standard_output(const Path& path);

// A regular file appears under its name only when it is complete. Until then it is PATH.partial,
// which the destructor removes.
class ImageOutput {
 public:
  explicit ImageOutput(Path path) : path_(std::move(path)) {}
  ImageOutput(const ImageOutput&) = delete;
  ImageOutput& operator=(const ImageOutput&) = delete;
  ~ImageOutput();

  // The path "-" means stdout. A block device must have `device_bytes_min`.
  Result<void> open(uint64_t device_bytes_min);
  Result<void> write(ByteSpan bytes);
  // A ChunkSink for a full raw image. Leaves holes in a regular file.
  Result<void> write_raw_chunk(const Chunk& chunk);
  // On return a file or device is durable.
  Result<void> commit();

 private:
  Result<void> open_partial_file();
  Result<void> start_writeback();
  Result<void> write_zeros(uint64_t end_offset);

  Path path_;
  Path partial_path_;  // Empty unless a regular file is being written.
  FileDescriptor file_;
  uint64_t offset_ = 0;
  uint64_t dirty_bytes_ = 0;  // Written since start_writeback().
};

}  // namespace firn
