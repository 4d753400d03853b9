// The copy of a write's payload into the write buffer, which another thread may perform.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/units.h"
#include "base/write_payload.h"

namespace firn {

// Thread-safe. Owns neither its source nor its destination, which must stay valid until
// is_finished().
class PayloadFill {
 public:
  PayloadFill(const WritePayload& source, uint64_t volume_offset, std::span<uint8_t> destination)
      : source_(source.get_view()), volume_offset_(volume_offset), destination_(destination) {}

  // Returns false if the fill has already started or is cancelled. Otherwise run() must follow.
  bool try_start();
  void run();
  // Both of these together.
  bool try_run();
  // Finishes the fill, unless it has started.
  void try_cancel();
  bool is_finished() const { return state_.load(std::memory_order_acquire) == State::Finished; }
  // Requires is_finished(). Empty if nothing was copied: the fill is cancelled, or the source has a
  // zero block, which must not be stored.
  std::optional<uint32_t> get_checksum() const { return checksum_; }

 private:
  enum class State : uint8_t { Queued, Running, Finished };

  std::atomic<State> state_ = State::Queued;
  WritePayload source_;
  uint64_t volume_offset_;
  std::span<uint8_t> destination_;
  std::optional<uint32_t> checksum_;
};

// Runs fills for the volumes of all threads of an agent. It may delay a fill indefinitely, because
// a volume's thread then copies the payload itself.
class FillPool {
 public:
  virtual ~FillPool() = default;
  // Whether to stage a write of `payload_bytes`.
  virtual bool accepts_write(size_t payload_bytes, bool has_backlog) = 0;
  virtual void submit_fill(std::shared_ptr<PayloadFill> fill) = 0;
  // Blocks until `fill`, which has started, is finished.
  virtual void wait_for_fill(PayloadFill& fill) = 0;
  // How long a volume's thread does other work before it checks its fills again.
  virtual Duration get_poll_interval() = 0;
};

}  // namespace firn
