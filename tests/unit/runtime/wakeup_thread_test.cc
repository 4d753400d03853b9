#include "runtime/uring/wakeup_thread.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <semaphore>
#include <thread>
#include <vector>

#include "runtime/uring/uring_runtime.h"
#include "runtime/uring/worker_thread.h"

namespace firn {
namespace {

// The state of run_wakeup() belongs to a thread, and ends with it.
void run_on_new_thread(const std::function<void()>& function) {
  std::thread(function).join();
}

TEST(WakeupThreadTest, RunsAWakeupAtOnceUnlessItIsDelegated) {
  run_on_new_thread([] {
    std::thread::id thread_id;
    run_wakeup([&] { thread_id = std::this_thread::get_id(); });
    EXPECT_EQ(thread_id, std::this_thread::get_id());
  });
}

TEST(WakeupThreadTest, KeepsTheOrderWhenTheDelegationEnds) {
  std::binary_semaphore all_submitted(0);
  std::vector<int> numbers;
  run_on_new_thread([&] {
    set_wakeups_delegated(true);
    run_wakeup([&] { all_submitted.acquire(); });
    run_wakeup([&] { numbers.push_back(1); });
    set_wakeups_delegated(false);
    run_wakeup([&] { numbers.push_back(2); });
    all_submitted.release();
  });
  EXPECT_EQ(numbers, std::vector({1, 2}));
}

TEST(WakeupThreadTest, LosesNoWakeupBetweenPausesOfAnyLength) {
  std::vector<int> expected(200);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> numbers;
  run_on_new_thread([&] {
    for (const int number : expected) {
      set_wakeups_delegated(number % 7 != 0);
      run_wakeup([&numbers, number] { numbers.push_back(number); });
      std::this_thread::sleep_for(number % 10 * 500us);
    }
  });
  EXPECT_EQ(numbers, expected);
}

Task<> run_jobs_while_saturated(UringRuntime& runtime, int& job_count, int& post_count) {
  const std::unique_ptr<WorkerLoop> worker = start_worker_thread(runtime, {}).value();
  for (int round = 0; round < 20; ++round) {
    std::this_thread::sleep_for(2 * WakeupPolicy::kBusyDurationMin);
    co_await runtime.yield();
    worker->post_to_worker([&post_count] { ++post_count; });
    Task<> job = runtime.run_job([&job_count] { ++job_count; });
    co_await job;
  }
}

TEST(WakeupThreadTest, ASaturatedLoopCompletesItsJobsAndPosts) {
  int job_count = 0;
  int post_count = 0;
  run_on_new_thread([&] {
    const auto runtime = UringRuntime::create({.job_pool = std::make_shared<JobPool>("job", 2),
                                               .poll_duration = 1us})
                             .value();
    runtime->run(run_jobs_while_saturated(*runtime, job_count, post_count));
  });
  EXPECT_EQ(job_count, 20);
  EXPECT_EQ(post_count, 20);
}

TEST(WakeupPolicyTest, DelegatesOnlyAfterALongBusyPeriod) {
  WakeupPolicy policy;
  TimePoint now;
  for (int count = 0; count < 100; ++count) {
    policy.record_idle_time(now);
    policy.record_busy_time(now += WakeupPolicy::kBusyDurationMin / 2);
    EXPECT_FALSE(policy.should_delegate(now));
  }
  policy.record_busy_time(now += WakeupPolicy::kBusyDurationMin / 2);
  EXPECT_TRUE(policy.should_delegate(now));
  EXPECT_FALSE(policy.should_delegate(now + WakeupPolicy::kDelegationDuration));
}

TEST(WakeupDelayBudgetTest, AllowsRareDelays) {
  WakeupDelayBudget budget;
  for (TimePoint now; now < TimePoint(10s); now += 100ms) {
    budget.record_step(3ms, now);
    EXPECT_LE(budget.get_resume_time(), now);
  }
}

TEST(WakeupDelayBudgetTest, BoundsTheShareOfAThreadThatIsAlwaysLate) {
  WakeupDelayBudget budget;
  Duration total_delay{};
  for (TimePoint now; now < TimePoint(10s); now = std::max(now, budget.get_resume_time())) {
    budget.record_step(3ms, now += 3ms);
    total_delay += 3ms;
  }
  EXPECT_LT(total_delay, 600ms);
  EXPECT_GT(total_delay, 400ms);
}

}  // namespace
}  // namespace firn
