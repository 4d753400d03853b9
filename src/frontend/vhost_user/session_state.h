// All that one vhost-user connection has negotiated. The next agent continues it, which may be of
// another release: append fields with FIRN_ADDED_FIELDS, or raise MessageJournal::kVersion.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "frontend/holder/protocol.h"
#include "frontend/vhost_user/protocol.h"

namespace firn::vhost_user {

// Of a descriptor in the KeptConnection. 0 means none.
using DescriptorId = uint64_t;

struct QueueState {
  uint32_t size = 0;
  QueueAddresses addresses;
  DescriptorId kick_id = 0;  // Set while the queue is started.
  DescriptorId call_id = 0;
  bool is_enabled = false;
  FIRN_FIELDS(size, addresses, kick_id, call_id, is_enabled)
  FIRN_ADDED_FIELDS()
};

struct SessionState {
  std::set<DescriptorId> list_descriptor_ids() const {
    std::set<DescriptorId> ids(region_file_ids.begin(), region_file_ids.end());
    ids.insert(message_descriptor_ids.begin(), message_descriptor_ids.end());
    ids.insert({log_file_id, backend_channel_id});
    for (const QueueState& queue : queues) {
      ids.insert({queue.kick_id, queue.call_id});
    }
    ids.erase(0);
    return ids;
  }

  std::string client_id;  // Identifies the front end's process, also after its exit.
  DescriptorId next_descriptor_id = holder::Key::kFirstReceived;
  // The received part of the next message.
  std::vector<uint8_t> message_bytes;
  std::vector<DescriptorId> message_descriptor_ids;

  uint64_t features = 0;
  uint64_t device_status = 0;
  std::optional<uint64_t> frontend_size;  // QEMU does not read the size when it reconnects.
  DescriptorId backend_channel_id = 0;
  std::vector<MemoryRegion> regions;
  std::vector<DescriptorId> region_file_ids;
  LogRange log_range;
  DescriptorId log_file_id = 0;
  std::vector<QueueState> queues;  // By index.

  bool is_admitted = false;  // A device has accepted the connection.
  bool has_received_message = false;
  bool has_owner = false;
  bool has_started = false;
  bool may_be_paused = true;  // See Session::watch_for_paused_guest().
  bool waits_for_other_devices = false;
  bool has_outdated_memory = false;
  bool is_blocked = false;  // The front end waits for a reply that it never gets.

  FIRN_FIELDS(client_id, next_descriptor_id, message_bytes, message_descriptor_ids, features,
              device_status, frontend_size, backend_channel_id, regions, region_file_ids, log_range,
              log_file_id, queues, is_admitted, has_received_message, has_owner, has_started,
              may_be_paused, waits_for_other_devices, has_outdated_memory, is_blocked)
  FIRN_ADDED_FIELDS()
};

}  // namespace firn::vhost_user
