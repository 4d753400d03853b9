// Unix sockets and memory files as descriptors, for protocols that pass descriptors.
#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "runtime/uring/posix.h"

namespace firn {

using SharedDescriptor = std::shared_ptr<FileDescriptor>;

// Returns the inode number of the socket file at `path`, or nothing if there is none.
std::optional<ino_t> find_socket_file(const std::string& path);
// 0660 in a setgid directory, which is how an operator shares the sockets. Otherwise 0600.
mode_t get_socket_mode(const std::string& path);
// Returns a non-blocking socket of `type`. Creates missing directories, and replaces a socket file
// that has no listener. Fails with ErrorCode::Conflict if `path` is in use.
Result<FileDescriptor> listen_on_path(const std::string& path, int type, mode_t mode);
// Returns a non-blocking socket of `type`.
Result<FileDescriptor> connect_to_path(const std::string& path, int type);
// Returns an epoll instance that is readable while `listener` is. An io_uring operation on the
// listener itself would keep its address bound until the kernel has torn down the ring.
Result<SharedDescriptor> watch_listener(const FileDescriptor& listener);

// Whether `descriptor` has one of the poll(2) `events`, POLLHUP or POLLERR now.
bool has_poll_event(const FileDescriptor& descriptor, int16_t events);
// The result is closed after a failure.
FileDescriptor duplicate_descriptor(int descriptor);

// Sends all of `bytes`, and `descriptor` unless it is negative. Waits up to `timeout_ms` for space.
Result<void> send_with_descriptor(int socket, ByteSpan bytes, int descriptor, int timeout_ms = 0);

struct ReceivedBytes {
  size_t size = 0;  // 0 if no byte is available.
  std::vector<FileDescriptor> descriptors;
  bool has_lost_descriptors = false;  // Beyond kReceivedDescriptorsMax or RLIMIT_NOFILE.
};
inline constexpr size_t kReceivedDescriptorsMax = 8;
// Does not block. Fails with ErrorCode::Closed at the end of the stream.
Result<ReceivedBytes> receive_with_descriptors(int socket, std::span<uint8_t> destination,
                                               int flags = 0);

// The file has `content`, followed by zeros if `size` is larger.
Result<SharedDescriptor> create_memory_file(ByteSpan content, size_t size = 0);
// Returns 0 after a failure.
uint64_t get_file_size(const FileDescriptor& file);
Result<Buffer> read_memory_file(const FileDescriptor& file);

}  // namespace firn
