// The priority of a guest's queue over the other tasks of an event loop.
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

class PollSourceTest : public UringTest, public PollSource {
 protected:
  // Longer than the interval at which the loop polls between tasks.
  static void occupy_thread() {
    for (const auto end = std::chrono::steady_clock::now() + 100us;
         std::chrono::steady_clock::now() < end;) {
    }
  }

  void poll_memory() override {
    if (request_count != 0) {
      request_arrived.notify_all();
    }
  }
  void request_wakeup() override {}

  Task<> serve_requests() {
    while (true) {
      co_await request_arrived.wait();
      --request_count;
      order += 'r';
      occupy_thread();
    }
  }
  Task<> run_background_step(char name) {
    co_await steps_started.wait();
    request_count = name == 'b' ? added_request_count : request_count;
    order += name;
    occupy_thread();
  }
  // Runs one iteration with the steps a to d, of which b adds the requests.
  void run_steps() {
    TaskScope server;
    server.spawn(serve_requests());
    TaskScope steps;
    for (const char name : {'a', 'b', 'c', 'd'}) {
      steps.spawn(run_background_step(name));
    }
    runtime->add_poll_source(*this);
    steps_started.notify_all();
    runtime->run(steps.join());
  }

  int added_request_count = 1;
  int request_count = 0;
  std::string order;
  Condition request_arrived;
  Condition steps_started;
};

TEST_F(PollSourceTest, ARequestPassesTheReadyTasks) {
  run_steps();
  EXPECT_EQ(order, "abrcd");
}

TEST_F(PollSourceTest, ABusyClientDoesNotStarveTheOtherTasks) {
  added_request_count = 1000;
  run_steps();
  EXPECT_THAT(order, testing::StartsWith("abrcrd"));
  EXPECT_GT(request_count, 990);
}

TEST_F(PollSourceTest, SeveralBusyClientsDoNotKeepTheIterationFromEnding) {
  request_count = 5000;
  TaskScope servers;
  servers.spawn(serve_requests());
  servers.spawn(serve_requests());
  runtime->add_poll_source(*this);
  const auto run_iterations = [](Clock& clock) -> Task<> {
    for (int index = 0; index < 3; ++index) {
      co_await clock.yield();
    }
  };
  runtime->run(run_iterations(*runtime));
  EXPECT_GT(request_count, 4950);
  EXPECT_LT(request_count, 5000);
}

}  // namespace
}  // namespace firn
