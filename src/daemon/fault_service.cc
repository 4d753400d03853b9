#include "daemon/fault_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace firn {
namespace {

constexpr Duration kFaultDurationMax = 365 * 24h;

Task<Result<EmptyReply>> inject_fault(const Clock& clock, FaultControl& control,
                                      const std::map<std::string, std::string>& disk_paths,
                                      InjectFaultRequest request) {
  const auto disk = disk_paths.find(request.disk_name);
  if (request.kind <= FaultKind::Fail && disk == disk_paths.end()) {
    co_return make_error(ErrorCode::NotFound, "no disk is named '{}'", request.disk_name);
  }
  const Duration duration(
      std::min<uint64_t>(request.duration_nanoseconds, kFaultDurationMax.count()));
  switch (request.kind) {
    case FaultKind::Stall:
      control.stall_disk(disk->second, clock.get_time() + duration);
      break;
    case FaultKind::Slow:
      control.slow_disk(disk->second, duration);
      break;
    case FaultKind::Throttle:
      control.throttle_disk(disk->second, duration);
      break;
    case FaultKind::Fail:
      control.fail_disk(disk->second, /*fail_writes=*/true, /*fail_syncs=*/true);
      break;
    case FaultKind::Jitter:
      control.set_jitter(duration);
      break;
    case FaultKind::Partition:
      control.start_partition();
      break;
    case FaultKind::Heal:
      control.heal();
      break;
  }
  constexpr std::array kNames = {"stall",  "slow",      "throttle", "fail",
                                 "jitter", "partition", "heal"};
  spdlog::info("fault command: kind={} disk='{}' seconds={}",
               kNames.at(std::to_underlying(request.kind)), request.disk_name,
               to_seconds(duration));
  co_return EmptyReply();
}

}  // namespace

void add_fault_handler(RpcServer& server, const Clock& clock, FaultControl& control,
                       std::map<std::string, std::string> disk_paths) {
  server.add_handler<InjectFaultRequest>(
      [&clock, &control, disk_paths = std::move(disk_paths)](InjectFaultRequest request) {
        return inject_fault(clock, control, disk_paths, std::move(request));
      });
}

}  // namespace firn
