#include "simulation/sim/host_ipc.h"

#include "simulation/sim/world.h"

namespace firn::sim {
namespace {

constexpr Duration kSignalDelay = 10us;

class SimulatedEvent final : public HostEvent {
 public:
  SimulatedEvent(Process& process, std::string path)
      : host_(process.get_host()), path_(std::move(path)) {
    host_.get_event_handlers()[path_] = [&process, state = state_] {
      state->is_signaled = true;
      process.notify(state);
    };
  }
  ~SimulatedEvent() override { host_.get_event_handlers().erase(path_); }

  Task<> wait() override {
    while (!std::exchange(state_->is_signaled, false)) {
      co_await state_->condition.wait();
    }
  }

 private:
  struct State : Signal {
    bool is_signaled = false;
  };

  Host& host_;
  std::string path_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

class SimulatedHostIpc final : public HostIpc {
 public:
  explicit SimulatedHostIpc(Process& process) : process_(process), host_(process.get_host()) {}

  Result<std::unique_ptr<SharedMemory>> map_file(const std::string& path, uint64_t size) override {
    return host_.get_shared_memory().open_unlocked_file(process_, path, size);
  }

  Result<std::vector<std::string>> list_directories(const std::string& directory) override {
    return host_.get_shared_memory().list_directories(directory);
  }

  Result<std::unique_ptr<HostEvent>> create_event(const std::string& path) override {
    return std::make_unique<SimulatedEvent>(process_, path);
  }

  void signal_event(const std::string& path) override {
    host_.get_world().schedule(kSignalDelay, [&handlers = host_.get_event_handlers(), path] {
      if (const auto handler = handlers.find(path); handler != handlers.end()) {
        handler->second();
      }
    });
  }

 private:
  Process& process_;
  Host& host_;
};

}  // namespace

std::unique_ptr<HostIpc> create_host_ipc(Process& process) {
  return std::make_unique<SimulatedHostIpc>(process);
}

}  // namespace firn::sim
