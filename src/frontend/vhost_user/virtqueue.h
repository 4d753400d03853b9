// The device's side of a split virtqueue (virtio 1.2, section 2.7).
//
// The queue keeps its whole state in guest memory, so that another agent process, or the
// destination of a migration, can continue it. A request is *pending* from take_request() until
// complete_request(). The used ring has one unpublished element per pending request, and those
// elements name the pending requests. `avail_event` gives their end. docs/internals/format.md has
// the layout.
//
// QEMU 7.2 discards the dirty log of a connection that closes, but still copies the used ring. So
// the ring has a *log tag* while the log may have entries that QEMU has not read. The tag
// identifies the memory, and a copy of the memory that has the tag may lack pages.
#pragma once

#define VIRTIO_RING_NO_LEGACY
#include <absl/container/inlined_vector.h>
#include <linux/virtio_ring.h>

#include <array>
#include <optional>
#include <vector>

#include "frontend/vhost_user/guest_memory.h"

namespace firn::vhost_user {

inline constexpr uint32_t kQueueSizeMax = 1024;

// A full memory barrier towards the other process. g++ refuses std::atomic_thread_fence under
// ThreadSanitizer.
inline void order_stores_before_loads() {
  __sync_synchronize();
}

// The buffers of one request, in guest memory. None is empty.
struct DescriptorChain {
  // A header and 64 KiB in separate pages need no allocation.
  absl::InlinedVector<ByteSpan, 18> readable;
  absl::InlinedVector<std::span<uint8_t>, 18> writable;
  size_t descriptor_count = 0;  // Including empty ones.
};

struct PendingRequest {
  uint16_t head = 0;
  uint32_t arrival_number = 0;
};

// The fields of the rings that show whether each side has run.
struct RingProgress {
  std::array<uint16_t, 2> driver_fields{};
  uint16_t used_index = 0;
};

// Errors mean that the guest has violated the protocol. `memory` must outlive the queue, unchanged.
class Virtqueue {
 public:
  // Continues where the last user of the rings stopped, even if that one was killed.
  static Result<Virtqueue> open(const GuestMemory& memory, uint32_t size,
                                const QueueAddresses& addresses, bool has_event_index);

  // Call it when the front end stops the queue, after which it reads the log.
  static void clear_log_tag(const GuestMemory& memory, const QueueAddresses& addresses);

  // Whether the rings were copied from memory whose log QEMU has discarded. A front end that has
  // never started them before can have no tag of its own.
  static bool has_foreign_log_tag(const GuestMemory& memory, const QueueAddresses& addresses,
                                  bool is_new_frontend = false);

  // Returns zeros if the rings are invalid.
  static RingProgress load_progress(const GuestMemory& memory, uint32_t size,
                                    const QueueAddresses& addresses);

  // Must precede a completion while the memory is logging.
  void set_log_tag();
  std::vector<PendingRequest> list_pending_requests() const;
  bool has_available_request() {
    if (available_index_ == taken_index_) {
      available_index_ = load_available_index();
    }
    return available_index_ != taken_index_;
  }
  // As of the latest has_available_request().
  uint16_t count_available_requests() const { return available_index_ - taken_index_; }
  // Requires has_available_request(). Returns the head of the chain.
  Result<uint16_t> take_request(uint32_t arrival_number);
  Result<void> read_chain(uint16_t head, DescriptorChain& chain) const;
  // `head` is pending.
  void complete_request(uint16_t head, uint32_t written_bytes);

  // After enabling kicks, check has_available_request() again.
  void set_kicks_enabled(bool are_enabled);
  // Whether the guest expects an interrupt for a completion since the previous call.
  bool take_interrupt_request();

 private:
  Virtqueue(const GuestMemory& memory, uint32_t size, bool has_event_index);

  Result<void> recover_log_tag(const QueueAddresses& addresses);
  uint16_t recover_pending_count(uint16_t open_count);
  Result<void> recover_pending_requests();
  Result<void> add_pending_request(uint16_t index, PendingRequest request);
  Result<void> append_buffer(const vring_desc& descriptor, DescriptorChain& chain) const;
  void prefetch_next_requests() const;
  uint32_t get_slot(uint16_t index) const { return index & (size_ - 1); }
  uint16_t load_available_index() const;
  uint16_t load_available_head(uint16_t index) const;
  uint8_t* get_used_element(uint16_t index) const;
  vring_used_elem load_used_element(uint16_t index) const;
  void store_used_element(uint16_t index, vring_used_elem element);
  void store_used_field(size_t offset, uint16_t value);
  void store_flags();
  void store_taken_index();

  const GuestMemory* memory_;
  uint32_t size_;
  bool has_event_index_;
  ByteSpan descriptor_table_;
  uint8_t* available_ring_ = nullptr;
  uint8_t* used_ring_ = nullptr;
  // In ascending order, modulo 2^16.
  uint16_t interrupted_index_ = 0;
  uint16_t used_index_ = 0;
  uint16_t taken_index_ = 0;
  uint16_t available_index_ = 0;
  bool are_kicks_enabled_ = false;
  uint16_t own_log_tag_ = 0;
  bool has_log_tag_ = false;
  // The driver has no event index and has never had two open requests, like firmware. The ring of
  // such a driver may lack `avail_event`, which one pending request does not need.
  bool is_sequential_ = false;
  // Trusted copies of the unpublished elements by slot, and their ring indexes by head.
  std::vector<PendingRequest> pending_requests_;
  std::vector<std::optional<uint16_t>> pending_indexes_;
};

}  // namespace firn::vhost_user
