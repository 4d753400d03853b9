#include "runtime/send_queue.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <vector>

namespace firn {

// The front of the queue. write_items() changes no reference count, so any thread may call it.
class SendQueue::Transfer {
 public:
  void write_items(const Writer& writer) {
    outcome = {};
    if (!unsent_output_.empty()) {
      write_output(writer, std::exchange(unsent_output_, {}));
    }
    while (!outcome.is_blocked && item_index_ < items.size() &&
           consumed_bytes_ < kTransferBytesMax) {
      if (items[item_index_].is_encoded) {
        write_encoded_run(writer);
      } else {
        consume_bytes(write_parts(writer, list_next_run(kTransferBytesMax)));
      }
    }
  }

  // Releases the consumed bytes, and returns by how much the queue has shrunk.
  size_t remove_consumed_bytes() {
    items.erase(items.begin(),
                items.begin() + static_cast<ptrdiff_t>(std::exchange(item_index_, 0)));
    if (item_offset_ != 0) {
      items.front().bytes = items.front().bytes.slice(std::exchange(item_offset_, 0));
    }
    const size_t available_size = std::exchange(consumed_bytes_, 0) + retained_size_;
    retained_size_ = std::min(available_size, unsent_output_.size());
    return available_size - retained_size_;
  }

  std::deque<Item> items;
  std::shared_ptr<SendEncoder> encoder;
  Outcome outcome;

 private:
  // Returns up to `size_max` of the next bytes, which are either all encoded or all not.
  std::span<const ByteSpan> list_next_run(size_t size_max) {
    parts_.clear();
    size_t offset = item_offset_;
    for (size_t index = item_index_;
         index < items.size() && items[index].is_encoded == items[item_index_].is_encoded &&
         size_max != 0 && parts_.size() < IOV_MAX;
         ++index) {
      const ByteSpan bytes = items[index].bytes.get_span().subspan(std::exchange(offset, 0));
      size_max -= parts_.emplace_back(bytes.first(std::min(bytes.size(), size_max))).size();
    }
    return parts_;
  }

  void consume_bytes(size_t size) {
    consumed_bytes_ += size;
    for (item_offset_ += size;
         item_offset_ != 0 && item_offset_ >= items[item_index_].bytes.size();) {
      item_offset_ -= items[item_index_++].bytes.size();
    }
  }

  // The output stays in the cache until the writer has copied it.
  void write_encoded_run(const Writer& writer) {
    alignas(64) std::array<uint8_t, SendEncoder::kOutputBytesMax> storage;  // NOLINT(*-member-init)
    const std::span<const ByteSpan> input = list_next_run(SendEncoder::kInputBytesMax);
    const ByteSpan output(storage.data(), encoder->encode_bytes(input, storage));
    consume_bytes(get_total_size(input));
    write_output(writer, output);
  }

  void write_output(const Writer& writer, ByteSpan output) {
    const ByteSpan rest = output.subspan(write_parts(writer, {&output, 1}));
    unsent_output_.assign(rest.begin(), rest.end());
  }

  // Returns the number of written bytes.
  size_t write_parts(const Writer& writer, std::span<const ByteSpan> parts) {
    const ssize_t result = writer(parts);
    if (result < 0 && result != -EAGAIN && result != -EINTR) {
      outcome.error_number = static_cast<int>(-result);
    }
    outcome.is_blocked = std::cmp_less(result, get_total_size(parts));
    return std::max<ssize_t>(result, 0);
  }

  // The position of the first byte that is neither written nor encoded, and the bytes before it.
  size_t item_index_ = 0;
  size_t item_offset_ = 0;
  size_t consumed_bytes_ = 0;
  std::vector<uint8_t> unsent_output_;  // Of the encoder. It precedes that position.
  size_t retained_size_ = 0;            // What `unsent_output_` adds to the size of the queue.
  std::vector<ByteSpan> parts_;
};

SendQueue::SendQueue() : transfer_(std::make_shared<Transfer>()) {}

void SendQueue::push_bytes(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder) {
  if (encoder != nullptr && encoder != encoder_) {
    FIRN_CHECK(encoder_ == nullptr);
    encoder_ = encoder;
  }
  if (!bytes.empty()) {
    size_ += bytes.size();
    items_.push_back({std::move(bytes), encoder != nullptr});
  }
}

void SendQueue::clear() {
  items_.clear();
  transfer_ = std::make_shared<Transfer>();
  size_ = 0;
}

SendQueue::Outcome SendQueue::transfer_bytes(const Writer& writer) {
  begin_transfer();
  transfer_->write_items(writer);
  return end_transfer();
}

Task<SendQueue::Outcome> SendQueue::transfer_bytes_in_job(JobRunner run_job, Writer writer) {
  begin_transfer();
  auto job = [transfer = transfer_, writer = std::move(writer)] { transfer->write_items(writer); };
  Task<> running = run_job(std::move(job));
  co_await running;
  co_return end_transfer();
}

void SendQueue::begin_transfer() {
  for (; !items_.empty(); items_.pop_front()) {
    transfer_->items.push_back(std::move(items_.front()));
  }
  if (transfer_->encoder != encoder_) {
    transfer_->encoder = encoder_;
  }
}

SendQueue::Outcome SendQueue::end_transfer() {
  size_ -= transfer_->remove_consumed_bytes();
  return transfer_->outcome;
}

}  // namespace firn
