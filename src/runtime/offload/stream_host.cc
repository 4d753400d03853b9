#include "runtime/offload/stream_host.h"

#include <algorithm>

namespace firn {
namespace {

// A message that spans two blocks is copied, and an idle stream keeps one block. So a block lasts
// about this long at the stream's rate.
constexpr Duration kBlockDuration = 10ms;
constexpr size_t kBlockBytesMin = 16 * kKiB;
constexpr size_t kBlockBytesMax = 512 * kKiB;
// The owner sees the bytes of a receive only after it has returned.
constexpr size_t kReceiveBytesMax = 128 * kKiB;

// Gives one thread references of its own to memory that both threads use.
class CallbackOwner final : public BufferOwner {
 public:
  explicit CallbackOwner(WorkerLoop::Function released) : released_(std::move(released)) {}

 private:
  void release() override {
    released_();
    delete this;
  }

  WorkerLoop::Function released_;
};

Buffer refer_to_block(std::shared_ptr<uint8_t> block, size_t size) {
  const std::span bytes(block.get(), size);
  return {*new CallbackOwner([block = std::move(block)] {}), bytes};
}

}  // namespace

template <typename Function>
void StreamHost::post_to_worker(Function function) {
  loop_.post_to_worker(
      [self = shared_from_this(), function = std::move(function)]() mutable { function(); });
}

template <typename Function>
void StreamHost::post_to_owner(Function function) {
  loop_.post_to_owner(
      [self = shared_from_this(), function = std::move(function)]() mutable { function(); });
}

void StreamHost::start(std::unique_ptr<Stream> stream) {
  post_to_worker([this, stream = std::move(stream)]() mutable {
    stream_ = std::move(stream);
    stream_->attach(loop_.get_runtime());
    tasks_.spawn(receive_until_return());
  });
}

// A batch that arrives after the stream has left stays in `lent_batches_`.
void StreamHost::send(Batch batch) {
  const auto lent_batch = lent_batches_.insert(lent_batches_.end(), std::move(batch));
  post_to_worker([this, lent_batch] {
    if (!stream_) {
      return;
    }
    const auto release_batch = [this, lent_batch] {
      const size_t size = get_total_size(*lent_batch);
      lent_batches_.erase(lent_batch);
      if (listener_ != nullptr) {
        listener_->handle_sent_bytes(size);
      }
    };
    auto* owner = new CallbackOwner([this, release_batch] { post_to_owner(release_batch); });
    const Buffer reference(*owner, {});
    for (const Buffer& bytes : *lent_batch) {
      stream_->send({*owner, bytes.get_span()});
    }
  });
}

void StreamHost::record_consumed_bytes(size_t size) {
  unreported_bytes_ += size;
  if (unreported_bytes_ >= kWindowBytes / 4) {
    post_to_worker([this, size = std::exchange(unreported_bytes_, 0)] {
      unconsumed_bytes_ -= size;
      window_opened_.notify_all();
    });
  }
}

void StreamHost::recall() {
  post_to_worker([this] { is_recalled_ = true; });
}

void StreamHost::suspend_receiving() {
  post_to_worker([this] {
    if (stream_) {
      stream_->suspend_receiving();
    }
  });
}

void StreamHost::close() {
  listener_ = nullptr;
  post_to_worker([this] {
    if (stream_) {
      tasks_.cancel();
      stream_.reset();
      return_stream();
    }
  });
}

Task<> StreamHost::receive_until_return() {
  Buffer free_space;
  do {
    while (unconsumed_bytes_ >= kWindowBytes) {
      co_await window_opened_.wait();
    }
    Block new_block;
    if (free_space.empty()) {
      free_space = allocate_block(new_block);
    }
    Result<size_t> size = co_await stream_->receive(
        free_space.slice(0, std::min(free_space.size(), kReceiveBytesMax)));
    if (!size) {
      post_to_owner([this, error = std::move(size.error())] {
        if (listener_ != nullptr) {
          listener_->handle_receive_error(error);
        }
      });
      co_return;
    }
    free_space = free_space.slice(*size);
    unconsumed_bytes_ += *size;
    post_to_owner([this, new_block = std::move(new_block), block_bytes = block_bytes_,
                   size = *size]() mutable {
      if (new_block) {
        received_block_ = refer_to_block(std::move(new_block), block_bytes);
      }
      Buffer bytes = std::exchange(received_block_, received_block_.slice(size)).slice(0, size);
      if (listener_ != nullptr) {
        listener_->handle_received_bytes(std::move(bytes));
      }
    });
  } while (!is_recalled_ || !stream_->try_detach());
  return_stream();
}

Buffer StreamHost::allocate_block(Block& block) {
  const TimePoint now = loop_.get_runtime().get_time();
  const bool was_too_small = now - std::exchange(block_time_, now) < kBlockDuration;
  block_bytes_ = std::clamp(was_too_small ? 2 * block_bytes_ : block_bytes_ / 2, kBlockBytesMin,
                            kBlockBytesMax);
  block = Block(static_cast<uint8_t*>(::operator new(block_bytes_)),
                [](uint8_t* bytes) { ::operator delete(bytes); });
  return refer_to_block(block, block_bytes_);
}

// The owner releases its Buffers here, because either thread may destroy this object.
void StreamHost::return_stream() {
  post_to_owner([this, stream = std::move(stream_)]() mutable {
    post_to_worker([] {});  // Keeps this object until the worker's task has ended.
    received_block_ = {};
    std::list<Batch> unsent = std::exchange(lent_batches_, {});
    if (listener_ != nullptr) {
      std::exchange(listener_, nullptr)->handle_return(std::move(stream), std::move(unsent));
    }
  });
}

}  // namespace firn
