// The memory and the virtio-blk driver of a guest, on the test's thread.
#pragma once

#include <sys/eventfd.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <vector>

#include "frontend/vhost_user/queue_processor.h"

namespace firn::vhost_user {

class VirtioGuest {
 public:
  static constexpr uint16_t kQueueSize = 8;
  static constexpr uint64_t kBaseAddress = 1 * kMiB;
  static constexpr uint64_t kFeatures =
      make_feature_mask(VIRTIO_RING_F_EVENT_IDX) | make_feature_mask(VIRTIO_BLK_F_FLUSH);

  struct RequestMemory {
    std::array<vring_desc, 3> descriptors;
    virtio_blk_outhdr header;
    std::array<uint8_t, 1024> data;
    uint8_t status;
  };
  struct QueueMemory {
    std::array<vring_desc, kQueueSize> descriptors;
    uint16_t available_flags;
    uint16_t available_index;
    std::array<uint16_t, kQueueSize> heads;
    uint16_t used_event;
    alignas(4) uint16_t used_flags;
    uint16_t used_index;
    std::array<vring_used_elem, kQueueSize> elements;
    uint16_t available_event;
    std::array<RequestMemory, kQueueSize> requests;  // By head.
  };
  using Memory = std::array<QueueMemory, 2>;
  static constexpr MemoryRegion kRegion{kBaseAddress, sizeof(Memory), kBaseAddress, 0};

  VirtioGuest() {
    FIRN_CHECK(::ftruncate(file.get(), sizeof(Memory) + 64) == 0);
    mapping_ = PeerMapping::create(file, 0, sizeof(Memory) + 64).value();
    FIRN_CHECK(backend_memory.set_regions({&kRegion, 1}, {&file, 1}).has_value());
    for (uint32_t index = 0; index < settings.size(); ++index) {
      const QueueMemory& queue = get_queue(index);
      settings[index] = {kQueueSize,
                         {index, 0, get_address(&queue.descriptors), get_address(&queue.used_flags),
                          get_address(&queue.available_flags)},
                         std::make_shared<FileDescriptor>(::eventfd(0, EFD_NONBLOCK)),
                         std::make_shared<FileDescriptor>(::eventfd(0, EFD_NONBLOCK))};
    }
  }

  std::span<uint8_t> get_bytes() const { return mapping_->get_bytes().first(sizeof(Memory)); }
  // They follow the guest's memory in its file.
  ByteSpan get_guard_bytes() const { return mapping_->get_bytes().subspan(sizeof(Memory)); }
  QueueMemory& get_queue(size_t index = 0) const {
    return reinterpret_cast<Memory*>(get_bytes().data())->at(index);
  }
  uint64_t get_address(const void* pointer) const {
    return kBaseAddress + (static_cast<const uint8_t*>(pointer) - get_bytes().data());
  }
  std::vector<const QueueSettings*> list_queues() const {
    return {&settings.front(), &settings.back()};
  }

  // Makes the request available, and kicks if the device asks for that.
  RequestMemory& add_request(size_t queue_index, uint16_t head, uint32_t type, uint64_t sector = 0,
                             uint32_t data_bytes = 0) const {
    QueueMemory& queue = get_queue(queue_index);
    RequestMemory& request = queue.requests[head];
    const bool returns_data = type == VIRTIO_BLK_T_IN || type == VIRTIO_BLK_T_GET_ID;
    request.descriptors = {
        {{get_address(&request.header), sizeof(request.header), VRING_DESC_F_NEXT, 1},
         {get_address(&request.data), data_bytes,
          static_cast<uint16_t>(VRING_DESC_F_NEXT | (returns_data ? VRING_DESC_F_WRITE : 0)), 2},
         {get_address(&request.status), 1, VRING_DESC_F_WRITE, 0}}};
    request.header = {type, 0, sector};
    request.status = UINT8_MAX;
    queue.descriptors[head] = {get_address(&request.descriptors), sizeof(request.descriptors),
                               VRING_DESC_F_INDIRECT, 0};
    queue.heads[queue.available_index % kQueueSize] = head;
    if (queue.available_index++ == queue.available_event) {
      ::eventfd_write(settings[queue_index].kick_event->get(), 1);
    }
    return request;
  }

  // Returns the heads in the used ring, which must not have wrapped around.
  std::vector<uint32_t> list_used_heads(size_t queue_index = 0) const {
    const QueueMemory& queue = get_queue(queue_index);
    std::vector<uint32_t> heads(queue.used_index);
    std::ranges::transform(std::span(queue.elements).first(heads.size()), heads.begin(),
                           &vring_used_elem::id);
    return heads;
  }

  uint64_t take_interrupt_count() const {
    eventfd_t count = 0;
    return ::eventfd_read(settings[0].call_event->get(), &count) == 0 ? count : 0;
  }
  bool take_interrupt() const { return take_interrupt_count() != 0; }

  FileDescriptor file{::memfd_create("guest", MFD_CLOEXEC)};
  GuestMemory backend_memory;
  std::array<QueueSettings, 2> settings;

 private:
  std::shared_ptr<PeerMapping> mapping_;
};

}  // namespace firn::vhost_user
