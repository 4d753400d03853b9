#include "runtime/uring/job_pool.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>
#include <future>
#include <latch>
#include <thread>

namespace firn {
namespace {

TEST(JobPoolTest, LongJobsRunConcurrentlyAlsoBehindAShortOne) {
  constexpr size_t kThreadCount = 3;
  JobPool pool("test", kThreadCount);
  for (int round = 0; round < 100; ++round) {
    const auto started = std::make_shared<std::latch>(kThreadCount + 1);
    pool.submit_job(JobLength::Short, [] {});
    for (size_t index = 0; index < kThreadCount; ++index) {
      pool.submit_job(JobLength::Long, [started] { started->arrive_and_wait(); });
    }
    started->arrive_and_wait();
  }
}

TEST(JobPoolTest, RunsEveryJobOfSeveralThreadsBeforeItsDestruction) {
  constexpr int kJobCount = 5000;
  std::atomic<int> run_count = 0;
  {
    JobPool pool("test", 3);
    const auto submit_jobs = [&] {
      for (int index = 0; index < kJobCount; ++index) {
        pool.submit_job(index % 3 == 0 ? JobLength::Long : JobLength::Short, [&] { ++run_count; });
      }
    };
    const std::jthread other_submitter(submit_jobs);
    submit_jobs();
  }
  EXPECT_EQ(run_count, 2 * kJobCount);
}

TEST(JobPoolTest, WithoutThreadsRunsAJobAtOnce) {
  bool has_run = false;
  JobPool pool("test", 0);
  pool.submit_job(JobLength::Long, [&] { has_run = true; });
  EXPECT_TRUE(has_run);
}

TEST(JobPoolTest, WakesAThreadOnAnyProcessorButTheSubmitters) {
  cpu_set_t expected_processors;
  ASSERT_EQ(::sched_getaffinity(0, sizeof(expected_processors), &expected_processors), 0);
  JobPool pool("test", 1);
  std::promise<cpu_set_t> affinity;
  std::future<cpu_set_t> result = affinity.get_future();
  const std::jthread submitter([&] {
    cpu_set_t own_processor{};
    CPU_SET(::sched_getcpu(), &own_processor);
    EXPECT_EQ(::sched_setaffinity(0, sizeof(own_processor), &own_processor), 0);
    if (CPU_COUNT(&expected_processors) > 1) {
      CPU_CLR(::sched_getcpu(), &expected_processors);
    }
    pool.submit_job(JobLength::Long, [affinity = std::move(affinity)]() mutable {
      cpu_set_t processors{};
      ::sched_getaffinity(0, sizeof(processors), &processors);
      affinity.set_value(processors);
    });
  });
  const cpu_set_t processors = result.get();
  EXPECT_TRUE(CPU_EQUAL(&processors, &expected_processors));
}

}  // namespace
}  // namespace firn
