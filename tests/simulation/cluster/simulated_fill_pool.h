// The simulator's FillPool. It stages writes at random, with or without a backlog, and runs their
// fills in any order. A crash or a cancellation can fall before, during or after each fill.
#pragma once

#include "simulation/sim/process.h"
#include "simulation/sim/worker_loop.h"
#include "volume/log/payload_fill.h"

namespace firn::sim {

class SimulatedFillPool final : public FillPool {
 public:
  SimulatedFillPool(Process& process, double staging_probability)
      : process_(process), staging_probability_(staging_probability) {}

  bool accepts_write(size_t /*payload_bytes*/, bool /*has_backlog*/) override {
    return static_cast<double>(process_.generate_random() % 1000) < 1000 * staging_probability_;
  }
  void submit_fill(std::shared_ptr<PayloadFill> fill) override {
    process_.spawn(run_fill(std::move(fill)));
  }
  void wait_for_fill(PayloadFill& fill) override { fill.run(); }
  Duration get_poll_interval() override { return draw_thread_delay(process_); }

 private:
  Task<> run_fill(std::shared_ptr<PayloadFill> fill) {
    co_await process_.sleep_for(draw_thread_delay(process_));
    if (fill->try_start()) {
      // Long enough to exceed the timeout of a WriteStager often.
      co_await process_.sleep_for(5 * draw_thread_delay(process_));
      if (!fill->is_finished()) {
        fill->run();
      }
    }
  }

  Process& process_;
  double staging_probability_;
};

}  // namespace firn::sim
