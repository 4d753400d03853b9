#include "controller/charge_limit_remover.h"

#include "metadata/record_store.h"

namespace firn {
namespace {

struct LimitChargeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::LimitCharge;
  using Reply = EmptyReply;
  std::string name;
  AttachmentId attachment_id = 0;
  std::optional<uint64_t> charged_bytes_max = UINT64_MAX;
  FIRN_FIELDS(name, attachment_id, charged_bytes_max)
};

bool is_attached_in_project(const VolumeRecord& record) {
  return record.is_attached() && !record.project.empty();
}

}  // namespace

ChargeLimitRemover::ChargeLimitRemover(ClusterContext& context) : context_(context) {
  tasks_.spawn(run_rounds());
}

// One request does not suffice: another agent or a deposed controller may set a limit later.
Task<> ChargeLimitRemover::run_rounds() {
  const RecordSelection<VolumeRecord> attached(context_.volumes, is_attached_in_project);
  while (true) {
    while (attached.get_records().empty()) {
      co_await context_.volumes.get_change_condition().wait();
    }
    std::map<std::string, std::vector<VolumeRecord>> volumes_by_agent;
    std::map<VolumeId, Generation> previous = std::exchange(exempt_generations_, {});
    for (const auto& [name, record] : attached.get_records()) {
      if (auto exempt = previous.extract(record->id);
          exempt && exempt.mapped() == record->generation) {
        exempt_generations_.insert(std::move(exempt));
      } else {
        volumes_by_agent[record->attachment->agent_name].push_back(*record);
      }
    }
    TaskScope requests;
    for (auto& [agent_name, volumes] : volumes_by_agent) {
      requests.spawn(remove_limits(agent_name, std::move(volumes)));
    }
    co_await context_.runtime.sleep_for(context_.options.probe_interval);
    co_await requests.join();
  }
}

Task<> ChargeLimitRemover::remove_limits(std::string agent_name,
                                         std::vector<VolumeRecord> volumes) {
  const auto agent = co_await find_record<AgentRecord>(context_.metadata, agent_name);
  if (!agent || !*agent || (*agent)->shard_addresses.empty()) {
    co_return;
  }
  const std::vector<std::string>& addresses = (*agent)->shard_addresses;
  TaskScope requests;
  for (const VolumeRecord& volume : volumes) {
    requests.spawn(remove_limit(addresses[get_shard_index(volume.name, addresses.size())], volume));
  }
  co_await requests.join();
}

Task<> ChargeLimitRemover::remove_limit(std::string address, VolumeRecord volume) {
  const LimitChargeRequest request{volume.name, volume.attachment->id};
  auto call = context_.rpc.call(address, request);
  const Result<EmptyReply> reply = co_await run_with_timeout(
      context_.runtime, 2 * context_.options.probe_interval, std::move(call));
  if (has_error_code(reply, ErrorCode::UnsupportedVersion)) {
    exempt_generations_[volume.id] = volume.generation;
  }
}

}  // namespace firn
