// Tuning of one io_uring event loop.
#pragma once

#include "base/units.h"

namespace firn {

struct UringOptions {
  // The kernel charges both queues to the user's memlock limit: 20 KiB with these values. Neither
  // limits the number of operations in flight.
  unsigned submission_queue_entries = 128;
  unsigned completion_queue_entries = 512;
  // Up to this many threads send large messages. With 0 the event loop sends them. If the loop also
  // polls, one further thread receives from its busy Unix sockets.
  unsigned send_thread_count = 0;
  // While recent waits were shorter than this, the loop polls for this long before it sleeps. That
  // doubles an agent's commit rate at depth 1. Servers leave it off, because it gained nothing
  // there; see journal/hot-path.md.
  Duration poll_duration = 0ns;
  // The loop polls for up to this long after it has submitted a small transfer to a fast disk.
  Duration disk_poll_duration = 0ns;
};

}  // namespace firn
