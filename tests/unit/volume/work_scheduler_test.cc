#include "volume/common/work_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace firn {
namespace {

// An event loop on which work takes the time that it is charged.
class WorkSchedulerTest : public testing::TestWithParam<uint64_t>, public Clock {
 public:
  TimePoint get_time() const override { return now_; }

 protected:
  // Returns the duration of the iteration.
  Duration run_iteration() {
    const TimePoint start_time = now_;
    schedule_expired_timers();
    run_ready_tasks();
    return now_ - start_time;
  }

  Task<> run_work(WorkQueue& queue, Duration step_cost) {
    while (true) {
      co_await queue.wait_for_slice();
      queue.add_cost(step_cost);
      now_ += step_cost;
    }
  }

  // Adds a queue that always has work, from several tasks.
  WorkQueue& add_backlog(WorkGroup& group, WorkClass work_class, Duration step_cost_max) {
    WorkQueue& queue = queues_.emplace_back(group, work_class);
    for (uint64_t count = 1 + random_.generate_below(8); count > 0; --count) {
      tasks_.spawn(run_work(queue, 1us + Duration(random_.generate_below(step_cost_max.count()))));
    }
    return queue;
  }

  WorkClass draw_class() {
    constexpr std::array kClasses{WorkClass::Background, WorkClass::Read, WorkClass::Write,
                                  WorkClass::Urgent};
    return kClasses.at(random_.generate_below(kClasses.size()));
  }

  TimePoint now_;
  SeededRandom random_{GetParam()};
  Duration slice_ = 5us + Duration(random_.generate_below(50'000));
  WorkScheduler scheduler_{*this, slice_};
  std::deque<WorkGroup> groups_;
  std::deque<WorkQueue> queues_;
  TaskScope tasks_;
};

TEST_P(WorkSchedulerTest, GroupsGetEqualTimeAndDivideItByWeight) {
  std::vector<std::pair<WorkQueue*, double>> expected_shares;
  const uint64_t group_count = 2 + random_.generate_below(5);
  for (uint64_t index = 0; index < group_count; ++index) {
    std::vector<WorkClass> classes(1 + random_.generate_below(4));
    double total_weight = 0;
    for (WorkClass& work_class : classes) {
      work_class = draw_class();
      total_weight += std::to_underlying(work_class);
    }
    WorkGroup& group = groups_.emplace_back(scheduler_);
    for (const WorkClass work_class : classes) {
      expected_shares.emplace_back(
          &add_backlog(group, work_class, random_.generate_below(2) == 0 ? 5us : 300us),
          std::to_underlying(work_class) / total_weight / static_cast<double>(group_count));
    }
  }
  while (now_ < TimePoint(2s)) {
    run_iteration();
  }
  for (const auto& [queue, share] : expected_shares) {
    EXPECT_NEAR(to_seconds(queue->get_total_cost()) / (2 * share), 1, 0.05);
  }
}

TEST_P(WorkSchedulerTest, LightLoadNeverWaitsAndIterationsStayShort) {
  constexpr Duration kStepCostMax = 5us;
  WorkQueue& light = queues_.emplace_back(groups_.emplace_back(scheduler_), WorkClass::Write);
  WorkGroup& busy = groups_.emplace_back(scheduler_);
  add_backlog(busy, WorkClass::Write, kStepCostMax);
  const int other_count = 1 + static_cast<int>(random_.generate_below(3));
  for (int index = 0; index < other_count; ++index) {
    add_backlog(busy, draw_class(), kStepCostMax);
  }
  run_iteration();
  while (now_ < TimePoint(100ms)) {
    ASSERT_FALSE(light.must_wait());
    light.add_cost(slice_ / 2);
    ASSERT_LE(run_iteration(), slice_ + ((other_count + 1) * (kStepCostMax + 1us)));
  }
}

TEST_P(WorkSchedulerTest, UrgencyChangesTheShareOfRunningWork) {
  bool is_urgent = false;
  WorkGroup& group = groups_.emplace_back(scheduler_);
  const WorkQueue& writes = add_backlog(group, WorkClass::Write, 20us);
  WorkQueue& cleaning = queues_.emplace_back(group, [&] { return is_urgent; });
  tasks_.spawn(run_work(cleaning, 2us));
  for (const double expected_ratio : {1.0 / 3, 2.0}) {
    const Duration write_cost = writes.get_total_cost();
    const Duration cleaning_cost = cleaning.get_total_cost();
    for (const TimePoint end_time = now_ + 100ms; now_ < end_time;) {
      run_iteration();
    }
    EXPECT_NEAR(to_seconds(cleaning.get_total_cost() - cleaning_cost) /
                    to_seconds(writes.get_total_cost() - write_cost),
                expected_ratio, 0.05);
    is_urgent = true;
  }
}

TEST_P(WorkSchedulerTest, CancelledWaiterLeavesTheQueueUsable) {
  WorkQueue& queue = add_backlog(groups_.emplace_back(scheduler_), draw_class(), 10ms);
  tasks_.cancel();
  run_iteration();
  const Duration cost = queue.get_total_cost();
  tasks_.spawn(run_work(queue, 1us));
  run_iteration();
  run_iteration();
  EXPECT_GT(queue.get_total_cost(), cost);
}

// Otherwise a simulation depends on the addresses that the allocator returns.
TEST_P(WorkSchedulerTest, DestroyedQueueCausesNoContentionAtAnyAddress) {
  WorkGroup& group = groups_.emplace_back(scheduler_);
  std::array<std::optional<WorkQueue>, 2> slots;
  for (const size_t index : {0, 0, 1}) {
    WorkQueue& queue = slots.at(index).emplace(group, WorkClass::Write);
    queue.add_cost(1us);
    EXPECT_FALSE(queue.is_thread_contended()) << "index=" << index;
    slots.at(index).reset();
  }
}

INSTANTIATE_TEST_SUITE_P(RandomSettings, WorkSchedulerTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace firn
