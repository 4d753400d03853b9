#include "frontend/vhost_user/virtqueue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "unit/frontend/virtio_guest.h"

namespace firn::vhost_user {
namespace {

using testing::ElementsAre;
using testing::Pair;

Virtqueue open_queue(const VirtioGuest& guest) {
  return Virtqueue::open(guest.backend_memory, VirtioGuest::kQueueSize, guest.settings[0].addresses,
                         true)
      .value();
}

// Returns arrival numbers by head.
std::map<uint16_t, uint32_t> get_pending_requests(const Virtqueue& queue) {
  std::map<uint16_t, uint32_t> requests;
  for (const auto [head, arrival_number] : queue.list_pending_requests()) {
    EXPECT_TRUE(requests.emplace(head, arrival_number).second);
  }
  return requests;
}

TEST(VirtqueueTest, ReopeningFindsExactlyThePendingRequestsAcrossIndexWraparound) {
  const VirtioGuest guest;
  Virtqueue queue = open_queue(guest);
  SeededRandom random(1);
  std::map<uint16_t, uint32_t> expected;
  for (uint32_t arrival_number = 0; arrival_number < 70'000;) {
    const uint16_t head = random.generate_below(VirtioGuest::kQueueSize);
    if (expected.erase(head) != 0) {
      const uint16_t index = guest.get_queue().used_index;
      queue.complete_request(head, 1);
      ASSERT_EQ(guest.get_queue().elements[index % VirtioGuest::kQueueSize].id, head);
      ASSERT_EQ(guest.get_queue().used_index, static_cast<uint16_t>(index + 1));
    } else {
      guest.add_request(0, head, VIRTIO_BLK_T_FLUSH);
      ASSERT_TRUE(queue.has_available_request());
      ASSERT_EQ(queue.take_request(arrival_number).value(), head);
      expected[head] = arrival_number++;
    }
    if (random.generate_below(4) == 0) {
      queue.set_kicks_enabled(random.generate_below(2) == 0);
      queue = open_queue(guest);
      ASSERT_EQ(get_pending_requests(queue), expected);
      ASSERT_FALSE(queue.has_available_request());
    }
  }
}

TEST(VirtqueueTest, DriverWithoutEventIndexKeepsTheEventFieldUntilItHasTwoOpenRequests) {
  const VirtioGuest guest;
  const auto open_plain_queue = [&guest] {
    return Virtqueue::open(guest.backend_memory, VirtioGuest::kQueueSize,
                           guest.settings[0].addresses, false)
        .value();
  };
  guest.get_queue().available_event = 256;
  for (uint32_t arrival_number = 0; arrival_number < 300; ++arrival_number) {
    const uint16_t head = arrival_number % 3;
    guest.add_request(0, head, VIRTIO_BLK_T_FLUSH);
    Virtqueue queue = open_plain_queue();
    ASSERT_TRUE(queue.has_available_request());
    ASSERT_EQ(queue.take_request(arrival_number).value(), head);
    queue = open_plain_queue();
    ASSERT_THAT(get_pending_requests(queue), ElementsAre(Pair(head, arrival_number)));
    queue.complete_request(head, 1);
    ASSERT_EQ(guest.get_queue().available_event, 256);
  }
  for (const uint16_t head : {5, 6}) {
    guest.add_request(0, head, VIRTIO_BLK_T_FLUSH);
    Virtqueue queue = open_plain_queue();
    ASSERT_TRUE(queue.has_available_request());
    ASSERT_EQ(queue.take_request(head).value(), head);
  }
  open_plain_queue().complete_request(6, 1);
  EXPECT_THAT(get_pending_requests(open_plain_queue()), ElementsAre(Pair(5, 5)));
}

// Also fixes the layout, which the next release must read.
TEST(VirtqueueTest, FinishesACompletionThatWasInterruptedAfterAnyStore) {
  for (int store_count = 1; store_count <= 3; ++store_count) {
    const VirtioGuest guest;
    Virtqueue queue = open_queue(guest);
    for (const uint16_t head : {5, 6, 7}) {
      guest.add_request(0, head, VIRTIO_BLK_T_FLUSH);
      ASSERT_TRUE(queue.has_available_request());
      ASSERT_TRUE(queue.take_request(100 + head));
    }
    auto& elements = guest.get_queue().elements;
    ASSERT_EQ(elements[0].id, 0x8000'0005U);
    ASSERT_EQ(guest.get_queue().available_event, 0x8003);
    // The stores of complete_request(7, 1).
    elements[0] = {0xc007'0005, 105};
    if (store_count >= 2) {
      elements[2] = {0x8000'0005, 105};
    }
    if (store_count >= 3) {
      elements[0] = {7, 1};
    }
    EXPECT_THAT(get_pending_requests(open_queue(guest)), ElementsAre(Pair(5, 105), Pair(6, 106)));
    EXPECT_THAT(guest.list_used_heads(), ElementsAre(7));
  }
}

TEST(VirtqueueTest, RejectsInvalidSizesAndAddresses) {
  const VirtioGuest guest;
  const QueueAddresses valid = guest.settings[0].addresses;
  for (const uint32_t size : {0, 6, 2048}) {
    EXPECT_FALSE(Virtqueue::open(guest.backend_memory, size, valid, true)) << size;
  }
  const uint64_t end_address = VirtioGuest::kBaseAddress + VirtioGuest::kRegion.size;
  for (const auto field : {&QueueAddresses::descriptor_table, &QueueAddresses::used_ring,
                           &QueueAddresses::available_ring}) {
    for (const uint64_t address : {uint64_t{0}, valid.*field + 1, end_address - 16, UINT64_MAX}) {
      QueueAddresses addresses = valid;
      addresses.*field = address;
      EXPECT_FALSE(Virtqueue::open(guest.backend_memory, 8, addresses, true)) << address;
    }
  }
}

}  // namespace
}  // namespace firn::vhost_user
