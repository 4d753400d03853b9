#include "runtime/uring/read_ahead.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>

namespace firn {
namespace {

// More than one write of the usual sizes, so requests have been waiting in the socket.
constexpr size_t kLargeReceiveBytesMin = 72 * kKiB;
// Two large receives within this time start or prolong the job.
constexpr Duration kLargeReceiveIntervalMax = 1ms;
// It ends this long after the last one, or when the socket stays empty for kIdleTimeoutMs.
constexpr Duration kJobDuration = 20ms;
constexpr int kIdleTimeoutMs = 1;
// The loop sees the bytes of a receive only when that has returned.
constexpr size_t kJobReceiveBytesMax = 128 * kKiB;

}  // namespace

// A ring buffer from the job to the event loop, which destroys it.
struct ReadAhead::Queue : std::enable_shared_from_this<Queue> {
  explicit Queue(JobPool::Reservation reserved) : reservation(std::move(reserved)) {}

  size_t get_size() const { return end_offset - begin_offset; }
  // Returns up to `size_max` bytes from `offset` that do not wrap around.
  std::span<uint8_t> get_run(uint64_t offset, size_t size_max) const {
    const std::span<uint8_t> rest = storage.get_span().subspan(offset % kCapacityBytes);
    return rest.first(std::min(rest.size(), size_max));
  }

  // The job. The end of the stream and errors recur in the next receive from the socket.
  void fill_from_socket(UringRuntime& runtime, int socket) {
    while (runtime.get_time() < job_end_time.load() && get_size() < kCapacityBytes) {
      const std::span<uint8_t> space =
          get_run(end_offset, std::min(kCapacityBytes - get_size(), kJobReceiveBytesMax));
      const ssize_t size = ::recv(socket, space.data(), space.size(), 0);
      if (size > 0) {
        end_offset += size;
        if (is_reader_waiting.exchange(false)) {
          runtime.post([self = shared_from_this()] { self->changed.notify_all(); });
        }
      } else if (pollfd entry{.fd = socket, .events = POLLIN, .revents = 0};
                 size == 0 || errno != EAGAIN || ::poll(&entry, 1, kIdleTimeoutMs) <= 0) {
        return;
      }
    }
  }

  JobPool::Reservation reservation;  // Also bounds the number of queues.
  const Buffer storage = Buffer::allocate(kCapacityBytes);
  Condition changed;  // Belongs to the loop.
  alignas(64) std::atomic<uint64_t> begin_offset = 0;
  std::atomic<TimePoint> job_end_time{TimePoint()};
  alignas(64) std::atomic<uint64_t> end_offset = 0;
  std::atomic<bool> is_reader_waiting = false;
};

void ReadAhead::record_receive(size_t size) {
  if (size < kLargeReceiveBytesMin || is_stopped_) {
    return;
  }
  const TimePoint now = runtime_.get_time();
  if (now - std::exchange(large_receive_time_, now) >= kLargeReceiveIntervalMax) {
    return;
  }
  if (!queue_) {
    JobPool::Reservation reservation = runtime_.get_job_pool().try_reserve_thread();
    if (!reservation) {
      return;
    }
    queue_ = std::make_shared<Queue>(std::move(reservation));
  }
  queue_->job_end_time = now + kJobDuration;
  if (job_.empty() && queue_->get_size() <= kCapacityBytes / 2) {
    job_.spawn(run_job());
  }
}

Task<> ReadAhead::run_job() {
  auto job = [queue = queue_, socket = socket_, &runtime = runtime_] {
    queue->fill_from_socket(runtime, socket->get());
  };
  Task<> running = runtime_.run_job(std::move(job));
  co_await running;
  queue_->changed.notify_all();
}

// Suspends even if bytes are queued, so that one client cannot monopolize the event loop.
Task<size_t> ReadAhead::receive(Buffer destination) {
  Queue& queue = *queue_;
  if (queue.get_size() != 0) {
    co_await runtime_.yield();
  }
  while (queue.get_size() == 0 && !job_.empty()) {
    queue.is_reader_waiting = true;
    if (queue.get_size() == 0) {
      co_await queue.changed.wait();
    }
  }
  const ByteSpan bytes =
      queue.get_run(queue.begin_offset, std::min(queue.get_size(), destination.size()));
  copy_bytes(bytes, destination.data());
  queue.begin_offset += bytes.size();
  if (bytes.empty()) {
    queue_.reset();
  }
  co_return bytes.size();
}

void ReadAhead::stop() {
  is_stopped_ = true;
  if (queue_) {
    queue_->job_end_time = TimePoint::min();
  }
}

}  // namespace firn
