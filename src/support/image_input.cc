#include "support/image_input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <utility>

#include "base/checksum.h"
#include "support/image_format.h"
#include "support/interruption.h"

namespace firn {

Result<ImageInput> ImageInput::open(const Path& path) {
  Result<FileDescriptor> file = path == "-"
                                    ? FileDescriptor(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0))
                                    : open_file(path, O_RDONLY);
  FIRN_RETURN_IF_ERROR(file);
  return open(path, std::move(*file));
}

Result<ImageInput> ImageInput::open(const Path& path, FileDescriptor file) {
  struct stat status{};
  if (::fstat(file.get(), &status) != 0) {
    return make_file_error("inspect", path, errno);
  }
  if (::isatty(file.get()) == 1) {
    return make_error(ErrorCode::InvalidArgument, "'{}' is a terminal; name or redirect a file",
                      path.string());
  }
  ImageInput input(path, std::move(file));
  if (S_ISREG(status.st_mode) || S_ISBLK(status.st_mode)) {
    // The caller may have consumed a part of stdin.
    const off_t start_offset = std::max<off_t>(::lseek(input.file_.get(), 0, SEEK_CUR), 0);
    input.start_offset_ = start_offset;
    input.size_ = std::max<off_t>(::lseek(input.file_.get(), 0, SEEK_END) - start_offset, 0);
    input.is_block_device_ = S_ISBLK(status.st_mode);
  }
  if (input.size_ >= kSectorBytes) {
    input.offset_ = *input.size_ - kSectorBytes;
    FIRN_RETURN_IF_ERROR(input.read_sector(input.suffix_));
  }
  FIRN_RETURN_IF_ERROR(input.read_sector(input.prefix_));
  return input;
}

Result<void> ImageInput::read_sector(std::string& content) {
  std::array<uint8_t, kSectorBytes> sector{};
  const Result<size_t> size = read(sector);
  FIRN_RETURN_IF_ERROR(size);
  content = as_string_view(std::span(sector).first(*size));
  offset_ = 0;
  return {};
}

Result<void> ImageInput::spool_pipe() {
  const char* variable = std::getenv("TMPDIR");
  const Path directory = variable != nullptr ? variable : "/var/tmp";
  Result<FileDescriptor> file = open_file(directory, O_RDWR | O_TMPFILE, 0600);
  FIRN_RETURN_IF_ERROR(file);
  const uint64_t first_offset = offset_;
  const Buffer piece = Buffer::allocate(kMiB);
  for (size_t size = piece.size(); size == piece.size();) {
    const uint64_t offset = offset_;
    const Result<size_t> filled_size = read(piece.get_span());
    FIRN_RETURN_IF_ERROR(filled_size);
    size = *filled_size;
    errno = ENOSPC;  // A short write sets none.
    if (std::cmp_not_equal(::pwrite(file->get(), piece.data(), size, static_cast<off_t>(offset)),
                           size)) {
      return make_file_error("write a temporary copy of the input in", directory, errno);
    }
  }
  file_ = std::move(*file);
  size_ = std::exchange(offset_, first_offset);
  return {};
}

Result<void> ImageInput::check_raw_format() const {
  return check_raw_signature(path_.string(), prefix_, suffix_);
}

Result<size_t> ImageInput::read(std::span<uint8_t> destination) {
  size_t filled_size = 0;
  while (filled_size < destination.size() && offset_ < prefix_.size()) {
    destination[filled_size++] = prefix_[offset_++];
  }
  while (filled_size < destination.size()) {
    FIRN_RETURN_IF_ERROR(check_not_interrupted());
    const std::span<uint8_t> rest = destination.subspan(filled_size);
    const ssize_t size = size_ ? ::pread(file_.get(), rest.data(), rest.size(),
                                         static_cast<off_t>(start_offset_ + offset_))
                               : ::read(file_.get(), rest.data(), rest.size());
    if (size < 0) {
      return make_file_error("read", path_, errno);
    }
    if (size == 0) {
      break;
    }
    filled_size += size;
    offset_ += size;
  }
  return filled_size;
}

Result<void> ImageInput::skip_hole() {
  const off_t data_offset =
      ::lseek(file_.get(), static_cast<off_t>(start_offset_ + offset_), SEEK_DATA);
  if (data_offset >= 0) {
    offset_ = std::max(offset_, (data_offset - start_offset_) / kZeroBlockBytes * kZeroBlockBytes);
  } else if (errno == ENXIO) {
    // The read that follows finds the end, and so detects a file that has become shorter.
    offset_ = std::max(
        offset_, (*size_ - std::min(*size_, uint64_t{1})) / kZeroBlockBytes * kZeroBlockBytes);
  } else if (errno != EINVAL) {  // A block device has no holes.
    return make_file_error("read", path_, errno);
  }
  return {};
}

Result<Chunk> ImageInput::read_raw_chunk(uint64_t image_bytes) {
  Chunk chunk{.offset = offset_};
  const uint64_t input_bytes = size_.value_or(image_bytes);
  if (size_) {
    FIRN_RETURN_IF_ERROR(skip_hole());
  }
  const uint64_t data_offset = offset_ = std::min(offset_, input_bytes);
  const uint64_t expected_size = std::min(kChunkDataBytesMax, input_bytes - offset_);
  chunk.data = Buffer::allocate(round_up(expected_size, kSectorBytes));
  std::ranges::fill(chunk.data.get_span().subspan(expected_size), 0);
  const Result<size_t> filled_size = read(chunk.data.get_span().first(expected_size));
  FIRN_RETURN_IF_ERROR(filled_size);
  if (*filled_size < expected_size) {
    return make_error(ErrorCode::InvalidArgument, "'{}' ends after {} of {} bytes", path_.string(),
                      offset_, input_bytes);
  }
  chunk.end_offset = offset_;
  if (offset_ == input_bytes) {
    std::array<uint8_t, 1> byte{};
    const Result<size_t> excess_size = read(byte);
    FIRN_RETURN_IF_ERROR(excess_size);
    if (*excess_size != 0) {
      return make_error(ErrorCode::InvalidArgument, "'{}' has more than {} bytes", path_.string(),
                        input_bytes);
    }
    chunk.end_offset = image_bytes;
    if (!size_) {
      suffix_ = as_string_view(chunk.data.get_span().last(kSectorBytes));
    }
  }
  remove_zero_blocks(chunk, data_offset);
  chunk.data_checksum = compute_checksum(chunk.data.get_span());
  return chunk;
}

}  // namespace firn
