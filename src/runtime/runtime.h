// The environment of protocol code: clock, network, disks, shared memory and random source.
// Production binds it to io_uring and the simulator to seeded fakes. One thread owns a Runtime and
// every object obtained from it. Cancelling an operation never frees memory that the kernel uses.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/poll_source.h"
#include "runtime/task.h"

namespace firn {

class HostIpc;
class SendEncoder;

// Ends the id of a process that maps one volume as a block device or file, such as nbd-client.
inline constexpr std::string_view kMapperProcessSuffix = ".mapper";

// A reliable byte stream. Destroying it closes it and discards bytes that are still queued.
class Stream {
 public:
  virtual ~Stream() = default;
  // Fills a prefix of `destination` and returns its size, at least 1. Returns ErrorCode::Closed at
  // the end of the stream. One receive at a time; after cancelling one, destroy the stream.
  virtual Task<Result<size_t>> receive(Buffer destination) = 0;
  // Like receive(), while the peer is known to be sending at least `pending_size` more bytes. It
  // may wait a short time for all of them, which saves a wake-up per packet.
  virtual Task<Result<size_t>> receive_batch(Buffer destination, size_t /*pending_size*/) {
    return receive(std::move(destination));
  }
  // Queues `bytes`, which must not change afterwards. Bytes queued in one event loop iteration are
  // sent together. After a send error the queue is discarded and receive() fails. The kernel gets
  // a copy, because it may deliver the bytes after this process has ended.
  void send(Buffer bytes) { send_encoded(std::move(bytes), nullptr); }
  // Like send(), but passes the bytes through `encoder`, unless that is null. A stream is only ever
  // given one encoder.
  virtual void send_encoded(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder) = 0;
  virtual size_t get_queued_bytes() const = 0;
  // Returns when get_queued_bytes() is at most `queued_bytes_max`, or fails after a send error.
  virtual Task<Result<void>> wait_until_sent(size_t queued_bytes_max) = 0;
  // Makes receive() fail once it has returned the bytes that have already left the socket, so that
  // another process can receive the others. Sending continues.
  virtual void suspend_receiving() {}
  // Returns the socket, or -1 if there is none. The destructor then closes only that descriptor,
  // and the connection lasts while a copy exists.
  virtual int keep_socket_open() { return -1; }
  // For a Unix socket, a file name that is equal for all connections of the peer's process.
  // Processes that cannot be distinguished have the same one. Empty after a failure.
  virtual std::string get_peer_process_id() const { return "unknown"; }
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual Task<Result<std::unique_ptr<Stream>>> accept() = 0;
  // Like accept(), for a socket that another process has accepted. Duplicates the descriptor.
  virtual Result<std::unique_ptr<Stream>> adopt_connection(int /*socket*/) {
    return make_error(ErrorCode::InvalidArgument, "the listener has no descriptors");
  }
  // The bound address, with the assigned port if port 0 was requested.
  virtual std::string get_address() const = 0;
};

// The file system under a sparse disk file.
struct BackingSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t allocated_bytes = 0;  // By this file.
  uint64_t file_system_id = 0;   // Unique on its host. 0 if unknown.
  bool is_remote = false;        // Other hosts may mount it, and it has the same id there.
};

// An exclusively opened file or block device. Offsets, sizes and memory addresses are multiples of
// 4096. Concurrent operations are unordered. A power loss may drop, reorder or tear (at 512 bytes)
// every write that no completed sync covers.
class DiskFile {
 public:
  virtual ~DiskFile() = default;
  virtual uint64_t get_size() const = 0;
  virtual Task<Result<void>> read(uint64_t offset, Buffer destination) = 0;
  virtual Task<Result<void>> write(uint64_t offset, Buffer source) = 0;
  // Returns when this write is durable, and makes no promise about other writes.
  virtual Task<Result<void>> write_durably(uint64_t offset, Buffer source) {
    const Result<void> written = co_await write(offset, std::move(source));
    FIRN_CO_RETURN_IF_ERROR(written);
    co_return co_await sync();
  }
  // Covers the writes that completed before the call, and no write that is still in flight.
  virtual Task<Result<void>> sync() = 0;
  // Lets the device reclaim the range. Its content is unspecified afterwards. Also fails if the
  // device does not support it.
  virtual Task<Result<void>> discard(uint64_t offset, uint64_t size) = 0;
  // Empty for a block device.
  virtual std::optional<BackingSpace> get_backing_space() const { return std::nullopt; }
};

// An exclusively locked, sparse, mapped file that outlives the process but not the host.
class SharedMemory {
 public:
  virtual ~SharedMemory() = default;
  virtual std::span<uint8_t> get_bytes() = 0;
  // Backs a range with memory. Access only ranges that this or an earlier process allocated.
  // Returns ErrorCode::NoSpace if the file system is full. Ranges are multiples of 4096.
  virtual Result<void> allocate(uint64_t offset, uint64_t size) = 0;
  // Does the slow part of a later allocate() of the range on another thread, as far as it can.
  virtual Task<> prefault(uint64_t offset, uint64_t size) = 0;
  // Returns the memory of a range to the host.
  virtual void deallocate(uint64_t offset, uint64_t size) = 0;
  // What all files of the file system can still allocate together.
  virtual uint64_t get_available_bytes() const = 0;
};

class Runtime : public Clock {
 public:
  // An address is "host:port" for TCP or an absolute path for a Unix socket. Listening on a path
  // replaces a stale socket file, and destroying the listener removes the file.
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address) = 0;
  // May wait indefinitely for an unreachable host.
  virtual Task<Result<std::unique_ptr<Stream>>> connect(std::string address) = 0;

  // Runs `job`, which must not block, on another thread if the process has threads for jobs, and
  // otherwise at once. That hand-off costs about as much as 20 µs of work. Cancelling the task does
  // not cancel the job, which is destroyed on this thread.
  virtual Task<> run_job(std::move_only_function<void()> job) {
    job();
    co_return;
  }

  // Creates a sparse file of `create_size` bytes if `path` is missing and `create_size` is nonzero.
  // Returns ErrorCode::Conflict if the disk is in use.
  virtual Result<std::unique_ptr<DiskFile>> open_disk(const std::string& path,
                                                      uint64_t create_size) = 0;
  // Like open_disk(), but a hung file system does not block the event loop. After a cancellation,
  // the disk may still be created, and stays locked until the file system responds.
  virtual Task<Result<std::unique_ptr<DiskFile>>> open_disk_async(std::string path,
                                                                  uint64_t create_size) {
    co_return open_disk(path, create_size);
  }

  // Opens the existing file if `create_size` is 0 (ErrorCode::NotFound if it is missing); otherwise
  // creates a new one. Returns ErrorCode::Conflict if another process holds the lock.
  virtual Result<std::unique_ptr<SharedMemory>> open_shared_memory(const std::string& path,
                                                                   uint64_t create_size) = 0;
  // Existing mappings stay valid. Also removes an empty directory. Does nothing if `path` is
  // missing.
  virtual void remove_shared_memory(const std::string& path) = 0;
  // Returns the sorted paths of the files in `directory`, which may be missing.
  virtual Result<std::vector<std::string>> list_shared_memory(const std::string& directory) = 0;
  virtual HostIpc& get_host_ipc() = 0;
  // `process_id` is a result of Stream::get_peer_process_id(). Returns false after a failure.
  virtual bool has_process_ended(const std::string& /*process_id*/) { return false; }
  // Changes when the host restarts.
  virtual uint64_t get_boot_id() const = 0;
  // The wall clock, for comparisons with the times of files. No protocol may depend on it.
  virtual Duration get_unix_time() const = 0;

  // Advisory: a client is blocked on an operation that usually takes `latency`, so the event loop
  // may poll for it instead of sleeping.
  virtual void expect_completion(Duration /*latency*/) {}

  // These two serve descriptors and memory of other processes, so a runtime whose streams have no
  // descriptor never needs them. `owner` keeps `descriptor` open.
  virtual Task<> wait_until_readable(std::shared_ptr<void> /*owner*/, int /*descriptor*/) {
    co_await std::suspend_always();
  }
  // The event loop polls `source` in each iteration, until it removes it in order to sleep.
  virtual void add_poll_source(PollSource& /*source*/) {}

  // Cryptographically secure in production.
  virtual uint64_t generate_random() = 0;
};

}  // namespace firn
