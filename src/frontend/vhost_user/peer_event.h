// Operations on an eventfd that another process shares. That process can clear O_NONBLOCK at any
// time, so these do not depend on it.
#pragma once

#include "runtime/uring/posix.h"

namespace firn::vhost_user {

// Does nothing unless `event` is an eventfd.
void signal_event(const FileDescriptor& event);
// Resets the counter. Returns false if `event` does not behave as an eventfd.
bool clear_event(const FileDescriptor& event);

}  // namespace firn::vhost_user
