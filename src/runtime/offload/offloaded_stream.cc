#include "runtime/offload/offloaded_stream.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "runtime/offload/stream_host.h"

namespace firn {
namespace {

// A system call costs about as much as this many bytes.
constexpr size_t kMessageWeightBytes = 16 * kKiB;

// Exactly one of `base_` and `host_` is set. The stream moves only between two receives.
class OffloadedStream final : public Stream, StreamOffloader::Member, StreamHost::Listener {
 public:
  OffloadedStream(StreamOffloader& offloader, std::unique_ptr<Stream> base)
      : offloader_(offloader), base_(std::move(base)) {
    offloader.add_member(*this);
    tasks_.spawn(post_batches());
  }

  ~OffloadedStream() override {
    if (host_) {
      host_->close();
    }
  }

  Task<Result<size_t>> receive(Buffer destination) override {
    return stays_local() ? base_->receive(std::move(destination))
                         : receive_from_worker(std::move(destination));
  }

  // Suspends even if bytes are queued, so that one stream cannot monopolize the event loop.
  Task<Buffer> take_received_bytes(size_t size_max) override {
    if (stays_local()) {
      co_return Buffer();
    }
    if (!received_.empty()) {
      co_await offloader_.get_runtime().yield();
    }
    co_await wait_for_worker();
    co_return received_.empty() ? Buffer() : take_bytes(size_max);
  }

  void send(Buffer bytes) override {
    if (base_) {
      base_->send(std::move(bytes));
    } else if (!bytes.empty()) {
      queued_bytes_ += bytes.size();
      batch_.push_back(std::move(bytes));
      batch_started_.notify_all();
    }
  }

  size_t get_queued_bytes() const override {
    return base_ ? base_->get_queued_bytes() : queued_bytes_;
  }

  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    while (host_ && queued_bytes_ > queued_bytes_max) {
      co_await bytes_sent_.wait();
    }
    if (host_) {
      co_return Result<void>{};
    }
    ++local_waiter_count_;
    const absl::Cleanup end_wait = [this] { --local_waiter_count_; };
    co_return co_await base_->wait_until_sent(queued_bytes_max);
  }

  void suspend_receiving() override {
    is_receiving_suspended_ = true;
    if (base_) {
      base_->suspend_receiving();
    } else {
      host_->suspend_receiving();
    }
  }

 private:
  WorkerLoop* get_worker() const override { return worker_; }

  void set_worker(WorkerLoop* worker) override {
    if (std::exchange(worker_, worker) != worker && host_) {
      host_->recall();
    }
  }

  bool stays_local() {
    offloader_.update_assignment(*this);
    return base_ && worker_ == nullptr && received_.empty();
  }

  bool try_move_to_worker() {
    if (worker_ == nullptr || local_waiter_count_ != 0 || !base_->try_detach()) {
      return false;
    }
    host_ = std::make_shared<StreamHost>(*worker_, static_cast<Listener&>(*this));
    host_->start(std::move(base_));
    return true;
  }

  // Returns when there are received bytes or an error, or the next receive must be local.
  Task<> wait_for_worker() {
    while (received_.empty() && !receive_error_) {
      if (base_ && !try_move_to_worker()) {
        // The answers to the previous receive leave at the end of this iteration.
        co_await offloader_.get_runtime().yield();
        if (!try_move_to_worker()) {
          break;
        }
      }
      co_await input_changed_.wait();
    }
  }

  Task<Result<size_t>> receive_from_worker(Buffer destination) {
    if (received_.empty()) {
      co_await wait_for_worker();
    }
    if (received_.empty() && receive_error_) {
      co_return std::unexpected(*receive_error_);
    }
    if (received_.empty()) {
      co_return co_await base_->receive(std::move(destination));
    }
    size_t size = 0;
    while (size < destination.size() && !received_.empty()) {
      const Buffer bytes = take_bytes(destination.size() - size);
      size = copy_bytes(bytes.get_span(), destination.data() + size) - destination.data();
    }
    co_return size;
  }

  Buffer take_bytes(size_t size_max) {
    Buffer& first = received_.front();
    Buffer bytes = first.slice(0, std::min(size_max, first.size()));
    first = first.slice(bytes.size());
    if (first.empty()) {
      received_.pop_front();
    }
    // A stream leaves only with `received_` empty, so these bytes came from `host_`.
    if (host_) {
      host_->record_consumed_bytes(bytes.size());
    }
    return bytes;
  }

  // Runs after the tasks that were ready when the batch started.
  Task<> post_batches() {
    while (true) {
      co_await batch_started_.wait();
      if (!batch_.empty()) {
        host_->send(std::exchange(batch_, {}));
      }
    }
  }

  void handle_received_bytes(Buffer bytes) override {
    weight += static_cast<double>(bytes.size() + kMessageWeightBytes);
    if (received_.empty() || !received_.back().try_extend(bytes)) {
      received_.push_back(std::move(bytes));
    }
    input_changed_.notify_all();
  }

  void handle_receive_error(Error error) override {
    receive_error_ = std::move(error);
    input_changed_.notify_all();
  }

  void handle_sent_bytes(size_t size) override {
    weight += static_cast<double>(size + kMessageWeightBytes);
    queued_bytes_ -= size;
    bytes_sent_.notify_all();
  }

  void handle_return(std::unique_ptr<Stream> stream, std::list<StreamHost::Batch> unsent) override {
    host_.reset();
    base_ = std::move(stream);
    base_->attach(offloader_.get_runtime());
    if (is_receiving_suspended_) {
      base_->suspend_receiving();
    }
    queued_bytes_ = 0;
    unsent.push_back(std::exchange(batch_, {}));
    for (StreamHost::Batch& batch : unsent) {
      for (Buffer& bytes : batch) {
        send(std::move(bytes));
      }
    }
    input_changed_.notify_all();
    bytes_sent_.notify_all();
  }

  StreamOffloader& offloader_;
  WorkerLoop* worker_ = nullptr;
  std::unique_ptr<Stream> base_;
  std::shared_ptr<StreamHost> host_;
  size_t local_waiter_count_ = 0;  // Of `base_->wait_until_sent`.
  bool is_receiving_suspended_ = false;
  std::deque<Buffer> received_;
  std::optional<Error> receive_error_;  // Follows `received_`.
  StreamHost::Batch batch_;
  size_t queued_bytes_ = 0;  // In `batch_` and at `host_`.
  Condition input_changed_;
  Condition batch_started_;
  Condition bytes_sent_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Stream> create_offloaded_stream(StreamOffloader& offloader,
                                                std::unique_ptr<Stream> base) {
  return std::make_unique<OffloadedStream>(offloader, std::move(base));
}

}  // namespace firn
