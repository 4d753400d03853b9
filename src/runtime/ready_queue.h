// The part of the thread's ready queue that only an event loop uses.
#pragma once

#include <absl/functional/function_ref.h>

namespace firn {

// Like run_ready_tasks(), but calls `poll` after each task. It sees an empty queue, and the
// tasks that it makes ready run first.
void run_ready_tasks_with_polling(absl::FunctionRef<void()> poll);

}  // namespace firn
