// What the mirrors of a leading controller share: access to their own cluster.
#pragma once

#include <optional>

#include "metadata/mirror_records.h"
#include "metadata/record_cache.h"
#include "rpc/rpc_client.h"
#include "runtime/concurrency.h"
#include "volume/snapshot/snapshot_reader.h"

namespace firn {

class MirrorContext {
 public:
  // Limits each request to an agent or the controller, and each read of a chunk.
  static constexpr Duration kRequestTimeout = 60s;

  MirrorContext(Runtime& owner_runtime, MetadataStore& store, const RpcCredentials& credentials,
                std::string controller_address, VolumeOptions volume_options)
      : runtime(owner_runtime),
        metadata(store),
        rpc(runtime, credentials),
        controller_address_(std::move(controller_address)),
        options_(std::move(volume_options)),
        data_rpc_(runtime, credentials) {}

  uint64_t get_unix_ms() const { return runtime.get_unix_time() / 1ms; }
  std::optional<BootTime> get_boot_time(TimePoint time) const {
    return make_boot_time(boot_id_, time);
  }
  std::optional<BootTime> get_boot_time() const { return get_boot_time(runtime.get_time()); }
  uint64_t generate_id() const { return std::max<uint64_t>(runtime.generate_random(), 1); }

  // For reading snapshots in this process, so that no agent's thread does that.
  Task<VolumeEnvironment> get_volume_environment();
  // Fails if a volume of `mirror` does not exist any more.
  Task<Result<std::vector<VolumeRecord>>> get_volumes(MirrorRecord mirror);

  // The records of these three may be outdated, and last until a suspension. Null means unknown.
  const std::map<std::string, VolumeRecord>& get_cached_volumes();
  const VolumeRecord* find_cached_volume(const std::string& name);
  const DiskRecord* find_cached_disk(DiskId disk_id);
  // Whether all copies of a column were declared lost. A disk that is merely silent never counts.
  bool has_lost_column(const VolumeRecord& volume);
  // The address may be outdated. Every request that changes a volume names its attachment or id.
  Task<Result<std::string>> find_agent_address(std::string agent_name, std::string volume_name);

  // None of the following repeats a request.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_controller(Request request) {
    return run_with_timeout(runtime, kRequestTimeout,
                            rpc.call(controller_address_, std::move(request)));
  }
  template <typename Request>
  Task<Result<typename Request::Reply>> call_agent(std::string agent_name, std::string volume_name,
                                                   Request request) {
    const auto address = co_await find_agent_address(agent_name, volume_name);
    FIRN_CO_RETURN_IF_ERROR(address);
    auto reply = co_await run_with_timeout(runtime, kRequestTimeout, rpc.call(*address, request));
    if (!reply) {
      reply.error().message.insert(0, fmt::format("agent '{}': ", agent_name));
    }
    co_return reply;
  }

  Runtime& runtime;
  MetadataStore& metadata;
  RpcClient rpc;

 private:
  DiskClient& get_disk_client();

  uint64_t boot_id_ = runtime.get_boot_id();
  std::string controller_address_;
  VolumeOptions options_;
  RpcClient data_rpc_;
  std::optional<RecordCache<AgentRecord>> agents_;  // These three are created with their first use.
  std::optional<RecordCache<VolumeRecord>> volumes_;
  std::optional<DiskClient> disks_;
  WorkScheduler scheduler_{runtime, options_.work_slice, options_.simulated_time_factor};
};

// Runs `function` for all volumes of a mirror at once.
inline Task<Result<void>> run_for_volumes(const std::vector<VolumeRecord>& volumes,
                                          std::function<Task<Result<void>>(size_t)> function) {
  return run_in_parallel(volumes.size(), kMirrorVolumeCountMax, std::move(function));
}

}  // namespace firn
