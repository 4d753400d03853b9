#include "frontend/vhost_user/virtqueue.h"

#include <algorithm>
#include <atomic>
#include <bit>

namespace firn::vhost_user {
namespace {

constexpr size_t kFlagsOffset = 0;
constexpr size_t kIndexOffset = 2;
constexpr size_t kRingOffset = 4;

// The `id` of an unpublished used element. Its `len` is the arrival number.
constexpr uint32_t kHeadMask = kQueueSizeMax - 1;
constexpr uint32_t kPendingFlag = 1U << 31U;
// The element is moving to the slot of the completed request whose head is at kCompletedHeadShift.
constexpr uint32_t kMovingFlag = 1U << 30U;
constexpr uint32_t kCompletedHeadShift = 16;
// Added to `avail_event`, it is an index that the guest cannot reach.
constexpr uint16_t kKicksDisabledOffset = 0x8000;

// In `flags` of the used ring, of which a driver reads only bit 0.
constexpr uint16_t kSequentialFlag = 0x8000;
constexpr uint16_t kLogTagMask = 0x7ffe;

// A driver that has not negotiated a segment limit may use as many buffers as its queue has
// entries. One further descriptor refers to the indirect table.
constexpr size_t kChainLengthMax = kQueueSizeMax + 1;

constexpr size_t kPrefetchLineBytes = 64;
constexpr size_t kGuestPageBytes = 4096;
constexpr size_t kPrefetchCountMax = 64;

// One instruction accesses it, so SIGKILL cannot tear a store.
struct [[gnu::packed, gnu::may_alias]] UnalignedWord {
  volatile uint64_t value;
};

uint64_t load_word(const uint8_t* address) {
  return reinterpret_cast<const UnalignedWord*>(address)->value;
}

uint16_t load_field(uint8_t* address) {
  return std::atomic_ref(*reinterpret_cast<uint16_t*>(address)).load(std::memory_order_acquire);
}

void store_field(const GuestMemory& memory, uint8_t* address, uint16_t value) {
  std::atomic_ref(*reinterpret_cast<uint16_t*>(address)).store(value, std::memory_order_release);
  memory.mark_dirty({address, sizeof(value)});
}

// Returns null unless the whole ring is aligned and in one region.
uint8_t* find_ring(const GuestMemory& memory, uint64_t address, size_t ring_bytes) {
  const std::span<uint8_t> bytes = memory.find_frontend_range(address, ring_bytes);
  return bytes.size() == ring_bytes && reinterpret_cast<uintptr_t>(bytes.data()) % 2 == 0
             ? bytes.data()
             : nullptr;
}

// Never 0.
uint16_t compute_log_tag(const GuestMemory& memory, const QueueAddresses& addresses) {
  return 2 * (1 + (memory.get_identity(addresses.used_ring) % (kLogTagMask / 2)));
}

vring_desc load_descriptor(ByteSpan table, size_t index) {
  const uint8_t* address = &table[index * sizeof(vring_desc)];
  return std::bit_cast<vring_desc>(std::array{load_word(address), load_word(address + 8)});
}

void prefetch_bytes(ByteSpan bytes, size_t stride) {
  const size_t size = std::min(bytes.size(), kPrefetchCountMax * stride);
  for (size_t offset = 0; offset < size; offset += stride) {
    __builtin_prefetch(&bytes[offset]);
  }
}

vring_used_elem encode_pending_request(PendingRequest request) {
  return {kPendingFlag | request.head, request.arrival_number};
}

}  // namespace

Virtqueue::Virtqueue(const GuestMemory& memory, uint32_t size, bool has_event_index)
    : memory_(&memory),
      size_(size),
      has_event_index_(has_event_index),
      pending_requests_(size),
      pending_indexes_(size) {}

Result<Virtqueue> Virtqueue::open(const GuestMemory& memory, uint32_t size,
                                  const QueueAddresses& addresses, bool has_event_index) {
  if (!std::has_single_bit(size) || size > kQueueSizeMax) {
    return make_error(ErrorCode::Corrupt, "queue size {} is not a power of two up to {}", size,
                      kQueueSizeMax);
  }
  const size_t table_bytes = size * sizeof(vring_desc);
  const size_t used_bytes = kRingOffset + (size * sizeof(vring_used_elem)) + 2;
  const uint8_t* table = find_ring(memory, addresses.descriptor_table, table_bytes);
  Virtqueue queue(memory, size, has_event_index);
  queue.available_ring_ =
      find_ring(memory, addresses.available_ring, kRingOffset + (size * 2UL) + 2);
  queue.used_ring_ = find_ring(memory, addresses.used_ring, used_bytes);
  if (table == nullptr || queue.available_ring_ == nullptr || queue.used_ring_ == nullptr) {
    return make_error(ErrorCode::Corrupt,
                      "the rings of queue {} are misaligned or outside of guest memory",
                      addresses.queue_index);
  }
  queue.descriptor_table_ = {table, table_bytes};
  FIRN_RETURN_IF_ERROR(queue.recover_log_tag(addresses));
  FIRN_RETURN_IF_ERROR(queue.recover_pending_requests());
  queue.store_flags();
  queue.set_kicks_enabled(false);
  // The previous process may have died between a store and its log entry.
  memory.mark_dirty({queue.used_ring_, used_bytes});
  return queue;
}

void Virtqueue::clear_log_tag(const GuestMemory& memory, const QueueAddresses& addresses) {
  if (uint8_t* address = find_ring(memory, addresses.used_ring, sizeof(uint16_t))) {
    if (const uint16_t flags = load_field(address);
        (flags & kLogTagMask) == compute_log_tag(memory, addresses)) {
      store_field(memory, address, flags & ~kLogTagMask);
    }
  }
}

RingProgress Virtqueue::load_progress(const GuestMemory& memory, uint32_t size,
                                      const QueueAddresses& addresses) {
  const size_t event_offset = kRingOffset + (size * 2UL);
  uint8_t* available_ring = find_ring(memory, addresses.available_ring, event_offset + 2);
  uint8_t* used_ring = find_ring(memory, addresses.used_ring, kRingOffset);
  if (available_ring == nullptr || used_ring == nullptr) {
    return {};
  }
  return {{load_field(available_ring + kIndexOffset), load_field(available_ring + event_offset)},
          load_field(used_ring + kIndexOffset)};
}

void Virtqueue::set_log_tag() {
  has_log_tag_ = true;
  store_flags();
}

bool Virtqueue::has_foreign_log_tag(const GuestMemory& memory, const QueueAddresses& addresses,
                                    bool is_new_frontend) {
  uint8_t* address = find_ring(memory, addresses.used_ring, sizeof(uint16_t));
  const uint16_t tag = address == nullptr ? 0 : load_field(address) & kLogTagMask;
  return tag != 0 && (is_new_frontend || tag != compute_log_tag(memory, addresses));
}

Result<void> Virtqueue::recover_log_tag(const QueueAddresses& addresses) {
  if (has_foreign_log_tag(*memory_, addresses)) {
    return make_error(
        ErrorCode::Corrupt,
        "the guest's memory may have outdated pages, because its migration or save "
        "completed while the source was disconnected from its agent; restart the guest");
  }
  own_log_tag_ = compute_log_tag(*memory_, addresses);
  has_log_tag_ =
      (load_field(used_ring_ + kFlagsOffset) & kLogTagMask) != 0 && memory_->is_logging();
  return {};
}

uint16_t Virtqueue::recover_pending_count(uint16_t open_count) {
  const uint16_t event = load_field(used_ring_ + kRingOffset + (size_ * sizeof(vring_used_elem)));
  const uint16_t pending_count =
      open_count == 0 ? 0 : static_cast<uint16_t>(event - used_index_) % kKicksDisabledOffset;
  if (has_event_index_) {
    return pending_count;
  }
  if ((load_field(used_ring_ + kFlagsOffset) & kSequentialFlag) != 0) {
    is_sequential_ = true;
    const uint32_t pending_id = kPendingFlag | load_available_head(used_index_);
    return open_count != 0 && load_used_element(used_index_).id == pending_id ? 1 : 0;
  }
  // In a new ring, `event` may be any data of the driver.
  is_sequential_ = used_index_ == 0 && (pending_count == 0 || pending_count > open_count);
  return is_sequential_ ? 0 : pending_count;
}

Result<void> Virtqueue::recover_pending_requests() {
  used_index_ = interrupted_index_ = load_field(used_ring_ + kIndexOffset);
  const uint16_t open_count = load_available_index() - used_index_;
  const uint16_t pending_count = recover_pending_count(open_count);
  if (pending_count > open_count || open_count > size_) {
    return make_error(ErrorCode::Corrupt,
                      "inconsistent ring indexes: open_count={} pending_count={} queue_size={}",
                      open_count, pending_count, size_);
  }
  taken_index_ = available_index_ = used_index_ + pending_count;
  if (pending_count == 0) {
    return {};
  }
  // Finishes an interrupted complete_request().
  vring_used_elem first = load_used_element(used_index_);
  if ((first.id & kMovingFlag) != 0) {
    const uint32_t completed_head = (first.id >> kCompletedHeadShift) & kHeadMask;
    for (uint16_t index = used_index_ + 1; index != taken_index_; ++index) {
      if (load_used_element(index).id == (kPendingFlag | completed_head)) {
        store_used_element(index, {first.id & (kPendingFlag | kHeadMask), first.len});
      }
    }
    // A device may write more than it reports.
    first = {completed_head, 0};
    store_used_element(used_index_, first);
  }
  if ((first.id & kPendingFlag) == 0) {
    store_used_field(kIndexOffset, ++used_index_);
  }
  for (uint16_t index = used_index_; index != taken_index_; ++index) {
    const vring_used_elem element = load_used_element(index);
    if ((element.id & ~kHeadMask) != kPendingFlag) {
      return make_error(ErrorCode::Corrupt, "the used ring was overwritten: index={} id={:#x}",
                        index, element.id);
    }
    FIRN_RETURN_IF_ERROR(
        add_pending_request(index, {static_cast<uint16_t>(element.id & kHeadMask), element.len}));
  }
  return {};
}

std::vector<PendingRequest> Virtqueue::list_pending_requests() const {
  std::vector<PendingRequest> requests;
  for (uint16_t index = used_index_; index != taken_index_; ++index) {
    requests.push_back(pending_requests_[get_slot(index)]);
  }
  return requests;
}

Result<void> Virtqueue::add_pending_request(uint16_t index, PendingRequest request) {
  if (request.head >= size_ || pending_indexes_[request.head]) {
    return make_error(ErrorCode::Corrupt, "descriptor {} is in use or beyond queue_size={}",
                      request.head, size_);
  }
  pending_indexes_[request.head] = index;
  pending_requests_[get_slot(index)] = request;
  return {};
}

Result<uint16_t> Virtqueue::take_request(uint32_t arrival_number) {
  if (static_cast<uint16_t>(available_index_ - used_index_) > size_) {
    return make_error(ErrorCode::Corrupt,
                      "too many requests: available_index={} used_index={} queue_size={}",
                      available_index_, used_index_, size_);
  }
  if (is_sequential_ && static_cast<uint16_t>(available_index_ - used_index_) > 1) {
    is_sequential_ = false;
    store_taken_index();
    store_flags();
  }
  const PendingRequest request{load_available_head(taken_index_), arrival_number};
  FIRN_RETURN_IF_ERROR(add_pending_request(taken_index_, request));
  store_used_element(taken_index_++, encode_pending_request(request));
  store_taken_index();
  prefetch_next_requests();
  return request.head;
}

// The guest's processor has just written a request, so its descriptor, its indirect table and its
// buffers are three cache misses in series. Each of the next three requests advances by one.
void Virtqueue::prefetch_next_requests() const {
  const uint16_t count = available_index_ - taken_index_;
  const auto get_head = [this](int distance) {
    return load_available_head(taken_index_ + distance) & (size_ - 1);
  };
  if (count > 2) {
    __builtin_prefetch(&descriptor_table_[get_head(2) * sizeof(vring_desc)]);
  }
  if (count > 1) {
    const vring_desc descriptor = load_descriptor(descriptor_table_, get_head(1));
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      prefetch_bytes(memory_->find_guest_range(descriptor.addr, descriptor.len),
                     kPrefetchLineBytes);
    }
  }
  if (DescriptorChain chain; count > 0 && read_chain(get_head(0), chain)) {
    // The copy prefetches all but the first page, and the test for zeros reads the start of each.
    size_t offset = 0;
    for (const ByteSpan bytes : chain.readable) {
      if (offset < kGuestPageBytes) {
        prefetch_bytes(bytes.first(std::min(bytes.size(), kGuestPageBytes)), kPrefetchLineBytes);
      }
      prefetch_bytes(bytes, kGuestPageBytes);
      offset += bytes.size();
    }
    if (!chain.writable.empty()) {
      __builtin_prefetch(&chain.writable.back().back(), /*rw=*/1);
    }
  }
}

Result<void> Virtqueue::read_chain(uint16_t head, DescriptorChain& chain) const {
  ByteSpan table = descriptor_table_;
  bool is_indirect = false;
  size_t index = head;
  for (size_t length = 0; length < kChainLengthMax; ++length) {
    if (index >= table.size() / sizeof(vring_desc)) {
      return make_error(ErrorCode::Corrupt, "descriptor {} is beyond its table of {} bytes", index,
                        table.size());
    }
    const vring_desc descriptor = load_descriptor(table, index);
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      table = memory_->find_guest_range(descriptor.addr, descriptor.len);
      if (std::exchange(is_indirect, true) || table.size() != descriptor.len) {
        return make_error(ErrorCode::Corrupt,
                          "an indirect table is nested or outside of guest memory: address={:#x} "
                          "size={}",
                          descriptor.addr, descriptor.len);
      }
      index = 0;
      continue;
    }
    FIRN_RETURN_IF_ERROR(append_buffer(descriptor, chain));
    if ((descriptor.flags & VRING_DESC_F_NEXT) == 0) {
      chain.descriptor_count = length + 1;
      return {};
    }
    index = descriptor.next;
  }
  return make_error(ErrorCode::Corrupt, "the chain of descriptor {} has more than {} descriptors",
                    head, kChainLengthMax);
}

// A buffer may cross from one region to the next.
Result<void> Virtqueue::append_buffer(const vring_desc& descriptor, DescriptorChain& chain) const {
  const bool is_writable = (descriptor.flags & VRING_DESC_F_WRITE) != 0;
  if (!is_writable && !chain.writable.empty()) {
    return make_error(ErrorCode::Corrupt, "a readable descriptor follows a writable one");
  }
  for (uint64_t offset = 0; offset < descriptor.len;) {
    const std::span<uint8_t> bytes =
        memory_->find_guest_range(descriptor.addr + offset, descriptor.len - offset);
    if (bytes.empty()) {
      return make_error(ErrorCode::Corrupt,
                        "a buffer is outside of guest memory: address={:#x} size={}",
                        descriptor.addr, descriptor.len);
    }
    if (is_writable) {
      chain.writable.push_back(bytes);
    } else {
      chain.readable.push_back(bytes);
    }
    offset += bytes.size();
  }
  return {};
}

// After each store, recover_pending_requests() finds every pending request exactly once.
void Virtqueue::complete_request(uint16_t head, uint32_t written_bytes) {
  const std::optional<uint16_t> index = std::exchange(pending_indexes_[head], std::nullopt);
  FIRN_CHECK(index.has_value());
  if (*index != used_index_) {
    const PendingRequest displaced = pending_requests_[get_slot(used_index_)];
    const vring_used_elem element = encode_pending_request(displaced);
    store_used_element(
        used_index_,
        {element.id | kMovingFlag | (uint32_t{head} << kCompletedHeadShift), element.len});
    store_used_element(*index, element);
    pending_requests_[get_slot(*index)] = displaced;
    pending_indexes_[displaced.head] = index;
  }
  store_used_element(used_index_, {head, written_bytes});
  store_used_field(kIndexOffset, ++used_index_);
}

void Virtqueue::set_kicks_enabled(bool are_enabled) {
  are_kicks_enabled_ = are_enabled;
  store_taken_index();
  if (!has_event_index_) {
    store_flags();
  }
  if (are_enabled) {
    order_stores_before_loads();
  }
}

bool Virtqueue::take_interrupt_request() {
  if (interrupted_index_ == used_index_) {
    return false;
  }
  const uint16_t previous_index = std::exchange(interrupted_index_, used_index_);
  order_stores_before_loads();
  if (!has_event_index_) {
    return (load_field(available_ring_ + kFlagsOffset) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  }
  const uint16_t event = load_field(available_ring_ + kRingOffset + (size_ * 2UL));
  return vring_need_event(event, used_index_, previous_index) != 0;
}

uint16_t Virtqueue::load_available_index() const {
  return load_field(available_ring_ + kIndexOffset);
}

uint16_t Virtqueue::load_available_head(uint16_t index) const {
  return load_field(available_ring_ + kRingOffset + (get_slot(index) * 2UL));
}

uint8_t* Virtqueue::get_used_element(uint16_t index) const {
  return used_ring_ + kRingOffset + (get_slot(index) * sizeof(vring_used_elem));
}

vring_used_elem Virtqueue::load_used_element(uint16_t index) const {
  return std::bit_cast<vring_used_elem>(load_word(get_used_element(index)));
}

void Virtqueue::store_used_element(uint16_t index, vring_used_elem element) {
  uint8_t* address = get_used_element(index);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  reinterpret_cast<UnalignedWord*>(address)->value = std::bit_cast<uint64_t>(element);
  memory_->mark_dirty({address, sizeof(element)});
}

void Virtqueue::store_used_field(size_t offset, uint16_t value) {
  store_field(*memory_, used_ring_ + offset, value);
}

void Virtqueue::store_flags() {
  store_used_field(kFlagsOffset,
                   (has_event_index_ || are_kicks_enabled_ ? 0 : VRING_USED_F_NO_NOTIFY) |
                       (has_log_tag_ ? own_log_tag_ : 0) | (is_sequential_ ? kSequentialFlag : 0));
}

void Virtqueue::store_taken_index() {
  if (is_sequential_) {
    return;
  }
  store_used_field(kRingOffset + (size_ * sizeof(vring_used_elem)),
                   taken_index_ + (are_kicks_enabled_ ? 0 : kKicksDisabledOffset));
}

}  // namespace firn::vhost_user
