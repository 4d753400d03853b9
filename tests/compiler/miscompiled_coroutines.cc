// The examples for miscompiled_coroutines.query, which must match exactly the marked lines.
// Compiled with `g++ -std=c++20`, this program prints the lines at which an object was destroyed
// without having been constructed.
#include <coroutine>
#include <cstdio>
#include <set>

namespace {

std::set<const void*> live_objects;
int current_line = 0;

struct Tracked {
  Tracked() { live_objects.insert(this); }
  Tracked(int /*value*/) : Tracked() {}
  Tracked(const Tracked& /*other*/) : Tracked() {}
  ~Tracked() {
    if (live_objects.erase(this) == 0) {
      std::printf("%d\n", current_line);
    }
  }
};

struct Aggregate {
  int number = 0;
  Tracked tracked;
};

struct TrivialAggregate {
  int number = 0;
};

struct Task : std::suspend_never {
  struct promise_type {
    Task get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() {}
  };
  int await_resume() { return 0; }
};

template <typename T>
Task take_value(T /*value*/) {
  co_return;
}

Task take_reference(const Aggregate& /*value*/) {
  co_return;
}

#define RUN(...)           \
  current_line = __LINE__; \
  {                        \
    __VA_ARGS__;           \
  }

Task run_examples(bool condition) {
  const Tracked tracked;
  const Aggregate aggregate;
  RUN(co_await take_value(Aggregate{1, tracked}))            // miscompiled
  RUN(co_await take_value(Aggregate(1, tracked)))            // miscompiled
  RUN(co_await take_value<Aggregate>({}))                    // miscompiled
  RUN(co_await take_reference({.number = 1}))                // miscompiled
  RUN(co_await take_value([tracked] {}))                     // miscompiled
  RUN(co_await take_value(condition ? tracked : Tracked()))  // miscompiled
  RUN(Aggregate named{co_await take_value(1), tracked})      // miscompiled
  RUN(co_await take_value(aggregate))
  RUN(co_await take_value(Aggregate()))
  RUN(co_await take_value<Tracked>(1))
  RUN(co_await take_value(TrivialAggregate{1}))
  RUN(co_await take_value([&tracked] { take_reference({1, tracked}); }))
}

Task take_default(Aggregate /*value*/ = {}) {  // miscompiled
  co_return;
}

Task run_default_argument() {
  RUN(co_await take_default())
}

}  // namespace

int main() {
  run_examples(true);
  run_default_argument();
}
