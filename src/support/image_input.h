// The file, block device or pipe that an import reads. All calls block.
#pragma once

#include <optional>
#include <span>

#include "support/files.h"
#include "transfer/chunk.h"

namespace firn {

class ImageInput {
 public:
  // The path "-" means stdin.
  static Result<ImageInput> open(const Path& path);
  // `path` serves only for messages.
  static Result<ImageInput> open(const Path& path, FileDescriptor file);

  // Empty for a pipe.
  std::optional<uint64_t> get_size() const { return size_; }
  bool is_block_device() const { return is_block_device_; }
  // Copies the rest of a pipe to an unnamed temporary file, from which later calls read.
  Result<void> spool_pipe();
  // Fails if the input has the signature of another format. A signature at the end of a pipe is
  // found only after the last read_raw_chunk().
  Result<void> check_raw_format() const;
  // The first bytes of the input.
  std::string_view get_prefix() const { return prefix_; }
  // Fills `destination` and returns the size filled, which is smaller only at the end.
  Result<size_t> read(std::span<uint8_t> destination);
  uint64_t get_offset() const { return offset_; }
  // Requires get_size().
  void set_offset(uint64_t offset) { offset_ = offset; }

  // A ChunkSource for a raw image of `image_bytes`, which leaves out holes and blocks of zeros. A
  // shorter file is padded with zeros, and a pipe must deliver exactly that size.
  Result<Chunk> read_raw_chunk(uint64_t image_bytes);

 private:
  ImageInput(Path path, FileDescriptor file) : path_(std::move(path)), file_(std::move(file)) {}
  Result<void> skip_hole();
  // Reads up to one sector, and returns to offset 0.
  Result<void> read_sector(std::string& content);

  Path path_;
  FileDescriptor file_;
  std::optional<uint64_t> size_;
  uint64_t start_offset_ = 0;  // In the file. All other offsets are relative to it.
  bool is_block_device_ = false;
  std::string prefix_;
  std::string suffix_;
  uint64_t offset_ = 0;
};

}  // namespace firn
