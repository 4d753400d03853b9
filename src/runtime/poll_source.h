// Shared memory in which another process announces work without a system call.
#pragma once

#include "base/units.h"
#include "runtime/task.h"

namespace firn {

// What an event loop knows about the requests and replies of one client. See ClientPollPolicy.
struct ClientActivity {
  TimePoint time;        // Of the latest event.
  Duration idle_time{};  // The sum of the loop's waits until then.
  Duration mean_interval{};
  int score = 0;  // Short waits between two events raise it, and long ones lower it.
};

// See Runtime::add_poll_source(). Neither function may add or destroy a source.
class PollSource : public ListHook {
 public:
  PollSource() = default;
  PollSource(const PollSource&) = delete;
  PollSource& operator=(const PollSource&) = delete;
  virtual ~PollSource() = default;

  // Makes a task ready if there is work.
  virtual void poll_memory() = 0;
  // The event loop has stopped polling this source. Asks the other process for a wake-up, then
  // polls once more.
  virtual void request_wakeup() = 0;

  ClientActivity& get_activity() { return activity_; }
  const ClientActivity& get_activity() const { return activity_; }

 private:
  ClientActivity activity_;
};

}  // namespace firn
