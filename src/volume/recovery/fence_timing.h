// When the writers before a recovery have last renewed their lease. spec/lease.pml is the model.
#pragma once

#include "runtime/clock.h"

namespace firn {

// No earlier writer has sent a request that renews its lease since `writer_silence` before `time`.
struct FenceTiming {
  TimePoint time;             // Of the latest reply to the fence.
  Duration writer_silence{};  // The least that any member has reported.
};

}  // namespace firn
