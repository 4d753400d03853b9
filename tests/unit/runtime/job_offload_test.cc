// When an event loop gives its jobs to other threads.
#include <thread>

#include "runtime/uring/load_meter.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

TEST(LoadMeterTest, ReportsTheLatestCompleteInterval) {
  LoadMeter meter;
  const auto measure_load = [&](Duration time, Duration work_time) {
    return meter.measure_load(TimePoint(1h + time), [=] { return work_time; });
  };
  EXPECT_EQ(measure_load(0ms, 0ms), 0);
  EXPECT_EQ(measure_load(19ms, 15ms), 0);
  EXPECT_DOUBLE_EQ(measure_load(20ms, 15ms), 0.75);
  EXPECT_DOUBLE_EQ(measure_load(39ms, 60ms), 0.75);
  EXPECT_DOUBLE_EQ(measure_load(50ms, 60ms), 1.5);
  EXPECT_DOUBLE_EQ(measure_load(1050ms, 70ms), 0.01);
}

class JobOffloadTest : public UringTest {
 protected:
  void create_runtime(JobLoadThresholds thresholds) {
    const UringOptions options{.job_pool = std::make_shared<JobPool>("test", 1),
                               .job_load_thresholds = thresholds};
    runtime = UringRuntime::create(options).value();
  }

  bool is_job_offloaded() {
    std::thread::id thread_id;
    runtime->run(runtime->run_job([&] { thread_id = std::this_thread::get_id(); }));
    return thread_id != std::this_thread::get_id();
  }
};

TEST_F(JobOffloadTest, OffloadsOnlyWhileTheLoopIsLoaded) {
  create_runtime({.other = 0.02});
  const TimePoint deadline = runtime->get_time() + 30s;
  while (!is_job_offloaded()) {
    ASSERT_LT(runtime->get_time(), deadline);
  }
  do {
    ASSERT_LT(runtime->get_time(), deadline);
    run_for(200ms);
  } while (is_job_offloaded());
}

TEST_F(JobOffloadTest, AppliesEachThresholdToItsKindOfJob) {
  create_runtime({.large_send = 0, .small_send = 100, .other = 100});
  EXPECT_TRUE(runtime->should_offload_job(&JobLoadThresholds::large_send));
  EXPECT_FALSE(runtime->should_offload_job(&JobLoadThresholds::small_send));
  EXPECT_FALSE(is_job_offloaded());
}

}  // namespace
}  // namespace firn
