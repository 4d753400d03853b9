// Lets a job receive from a client's socket while the event loop is behind that client. The
// kernel's part of a receive takes a third of the loop's time per write; see
// journal/thread-roles.md.
#pragma once

#include <memory>

#include "runtime/uring/posix.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {

// While it is active, only its receive() may read from the socket.
class ReadAhead {
 public:
  static constexpr size_t kCapacityBytes = 2 * kMiB;

  // `socket` does not block.
  ReadAhead(UringRuntime& runtime, std::shared_ptr<FileDescriptor> socket)
      : runtime_(runtime), socket_(std::move(socket)) {}
  ~ReadAhead() { stop(); }

  // Call it after every receive from the socket or this object. Large ones start or prolong the
  // job.
  void record_receive(size_t size);
  bool is_active() const { return queue_ != nullptr; }
  // Requires is_active(). Fills a prefix of `destination`, and returns its size. After 0, the
  // object is inactive, and the socket has the next bytes, or its end.
  Task<size_t> receive(Buffer destination);
  // The job ends within a millisecond, and no other one starts.
  void stop();

 private:
  struct Queue;

  Task<> run_job();

  UringRuntime& runtime_;
  std::shared_ptr<FileDescriptor> socket_;
  std::shared_ptr<Queue> queue_;
  TimePoint large_receive_time_;
  bool is_stopped_ = false;
  TaskScope job_;
};

}  // namespace firn
