#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include "agent/agent_probe.h"
#include "agent/attachment_manager.h"
#include "agent/ended_exports.h"
#include "agent/ownership.h"
#include "agent/registration.h"
#include "agent/salvage_import.h"
#include "agent/salvage_reports.h"
#include "agent/snapshot_service.h"
#include "agent/transfer_service.h"
#include "metadata/history_tracking_store.h"
#include "metadata/outdated_record.h"
#include "metadata/volume_identity.h"
#include "rpc/rpc_server.h"
#include "volume/recovery/salvage.h"

namespace firn {

bool AgentOptions::is_in_shard(std::string_view volume_name) const {
  return get_shard_index(volume_name, shard_addresses.size()) == shard_index;
}

Result<void> AgentOptions::check_shard(std::string_view volume_name) const {
  if (!is_in_shard(volume_name)) {
    return make_error(ErrorCode::Unavailable,
                      "volume {} belongs to another thread of agent {}, which has restarted with "
                      "agent.threads={}; repeat the command",
                      volume_name, name, shard_addresses.size());
  }
  return {};
}

struct Agent::State {
  State(Runtime& runtime, MetadataStore& store, AgentOptions agent_options)
      : options(std::move(agent_options)),
        metadata(runtime, store, fmt::format("agent/{}/{}", options.name, options.shard_index)),
        exports(runtime),
        rpc(runtime, options.credentials),
        disks(runtime, metadata, rpc, options.volume.bulk_backlog_bytes_min),
        scheduler(runtime, options.volume.work_slice, options.volume.simulated_time_factor),
        environment{runtime, metadata, disks, options.volume, scheduler},
        registration(runtime, metadata, rpc, options),
        attachments(environment, rpc, options),
        snapshots(environment, options, attachments),
        transfers(environment, attachments),
        salvage_reports(runtime),
        server(runtime, options.credentials) {
    options.exports = &exports;
    disks.start_read_workers(options.read_workers, options.credentials);
  }

  template <typename Request>
  void add_handler() {
    server.add_handler<Request>(
        [this](Request request) { return handle_request(std::move(request)); });
  }

  Task<Result<AttachVolumeRequest::Reply>> handle_request(AttachVolumeRequest request) {
    FIRN_CO_RETURN_IF_ERROR(options.check_shard(request.name));
    Result<AttachVolumeRequest::Reply> reply = co_await attachments.attach(request);
    if (has_error_code(reply, ErrorCode::Unavailable)) {
      const bool is_restored =
          co_await wait_for_restoration(environment.runtime, environment.metadata, request.name);
      if (is_restored) {
        reply = co_await attachments.attach(request);
      }
    }
    co_return reply;
  }

  Task<Result<EmptyReply>> handle_request(DetachVolumeRequest request) {
    FIRN_CO_RETURN_IF_ERROR(options.check_shard(request.name));
    const Result<void> result = co_await attachments.detach(std::move(request));
    FIRN_CO_RETURN_IF_ERROR(result);
    co_return EmptyReply{};
  }

  Task<Result<PauseVolumeRequest::Reply>> handle_request(PauseVolumeRequest request) const {
    co_return attachments.pause_volume(request);
  }

  Task<Result<GetAgentNameRequest::Reply>> handle_request(GetAgentNameRequest /*request*/) const {
    const GetAgentNameRequest::Reply reply{options.name};
    co_return reply;
  }

  Task<Result<ProbePeerAgentRequest::Reply>> handle_request(ProbePeerAgentRequest request) {
    FIRN_CO_RETURN_IF_ERROR(validate_name("agent", request.agent_name));
    co_return co_await probe_agent_host(environment.metadata, rpc, std::move(request.agent_name));
  }

  Task<Result<ProbeDiskLinksRequest::Reply>> handle_request(ProbeDiskLinksRequest request) {
    return probe_disk_links(disks.get_disk_records(), rpc, std::move(request.disk_ids));
  }

  Task<Result<OpenIncomingRequest::Reply>> handle_request(OpenIncomingRequest request) {
    FIRN_CO_RETURN_IF_ERROR(options.check_shard(request.name));
    co_return co_await attachments.open_incoming(std::move(request));
  }

  Task<Result<GetCheckpointRootRequest::Reply>> handle_request(
      GetCheckpointRootRequest request) const {
    const auto attachment = attachments.find_attachment(request.name, request.source_id);
    FIRN_CO_RETURN_IF_ERROR(attachment);
    (*attachment)->get_volume().expect_handover();
    GetCheckpointRootRequest::Reply reply{
        encode_envelope((*attachment)->get_volume().get_committed_root())};
    co_return reply;
  }

  Task<Result<EmptyReply>> handle_request(HandOverRequest request) {
    const Result<void> result = co_await attachments.hand_over(std::move(request));
    FIRN_CO_RETURN_IF_ERROR(result);
    co_return EmptyReply{};
  }

  Task<Result<Message<EmptyReply>>> handle_request(ForwardReadRequest request) const {
    Result<Buffer> content = co_await attachments.read_for_destination(std::move(request));
    FIRN_CO_RETURN_IF_ERROR(content);
    Message<EmptyReply> reply{.payload = std::move(*content)};
    co_return reply;
  }

  Task<Result<ForwardFlushRequest::Reply>> handle_request(ForwardFlushRequest request) const {
    const Result<void> result = co_await attachments.flush_for_destination(std::move(request));
    FIRN_CO_RETURN_IF_ERROR(result);
    co_return ForwardFlushRequest::Reply{.supports_scope = true};
  }

  Task<Result<VolumeStatus>> handle_request(GetVolumeStatusRequest request) const {
    const auto attachment = attachments.find_attachment(request.name, std::nullopt);
    FIRN_CO_RETURN_IF_ERROR(attachment);
    co_return (*attachment)->get_status();
  }

  Task<Result<DurableEpochReply>> handle_request(SyncVolumeRequest request) const {
    const auto attachment = attachments.find_attachment(request.name, request.attachment_id);
    FIRN_CO_RETURN_IF_ERROR(attachment);
    Volume& volume = (*attachment)->get_volume();
    const uint64_t initial_epoch = volume.get_status().acknowledged_epoch;
    const Result<void> result = co_await volume.sync(request.sync_id);
    FIRN_CO_RETURN_IF_ERROR(result);
    const DurableEpochReply reply = get_durable_epoch(**attachment);
    // An attachment that has stopped serving stores no flush, which fenced disks would refuse. Only
    // the record then shows that no successor has acknowledged writes.
    if (!(*attachment)->is_serving() && reply.durable_epoch <= initial_epoch) {
      const Result<VolumeRecord> record = co_await get_volume(environment.metadata, request.name);
      FIRN_CO_RETURN_IF_ERROR(record);
      if (!has_live_attachment(*record, reply.attachment_id)) {
        co_return make_error(ErrorCode::Conflict, "attachment {} of volume {} has ended",
                             format_id(reply.attachment_id), request.name);
      }
    }
    co_return reply;
  }

  Task<Result<DurableEpochReply>> handle_request(WaitForEpochRequest request) const {
    const auto attachment = attachments.find_attachment(request.name, request.attachment_id);
    FIRN_CO_RETURN_IF_ERROR(attachment);
    const Result<void> result = co_await (*attachment)->get_volume().wait_for_epoch(request.epoch);
    FIRN_CO_RETURN_IF_ERROR(result);
    co_return get_durable_epoch(**attachment);
  }

  Task<Result<EmptyReply>> handle_request(ReloadVolumeRequest request) const {
    const auto attachment = attachments.find_attachment(request.name, request.attachment_id);
    FIRN_CO_RETURN_IF_ERROR(attachment);
    FIRN_CO_RETURN_IF_ERROR(co_await (*attachment)->reload_settings());
    const Result<void> resized = co_await (*attachment)->get_volume().wait_for_size();
    FIRN_CO_RETURN_IF_ERROR(resized);
    (*attachment)->announce_size(request.disconnect_clients);
    co_return EmptyReply{};
  }

  Task<Result<SalvageVolumeRequest::Reply>> handle_request(SalvageVolumeRequest request) {
    FIRN_CO_RETURN_IF_ERROR(co_await attachments.get_recoverable_volume(request.name));
    const Result<VolumeRecord> source =
        co_await claim_generation(environment.metadata, request.name, request.volume_id);
    FIRN_CO_RETURN_IF_ERROR(source);
    TaskScope heartbeat;
    heartbeat.spawn(run_salvage_heartbeat(environment.runtime, environment.metadata, *source));
    auto reply = co_await salvage_claimed_volume(request, *source);
    const bool is_intact = reply && reply->missing_ranges.empty() &&
                           reply->unlisted_range_count == 0 && !reply->log_truncated &&
                           !reply->directory_lost;
    co_await record_salvage_state(environment.metadata, *source, /*is_running=*/false, is_intact);
    co_return reply;
  }

  Task<Result<SalvageVolumeRequest::Reply>> salvage_claimed_volume(SalvageVolumeRequest request,
                                                                   VolumeRecord source) {
    const uint64_t transfer_id =
        request.transfer_id.value_or(generate_transfer_id(environment.runtime));
    const Result<VolumeRecord> unused = co_await begin_salvage_import(
        environment.metadata, request, source.size_bytes, transfer_id);
    FIRN_CO_RETURN_IF_ERROR(unused);
    const AttachVolumeRequest attach_request{
        .name = request.destination_name, .transfer_id = transfer_id, .volume_id = unused->id};
    const auto attached = co_await attachments.attach(attach_request);
    FIRN_CO_RETURN_IF_ERROR(attached);
    const auto destination =
        attachments.find_attachment(request.destination_name, attached->attachment_id);
    FIRN_CO_RETURN_IF_ERROR(destination);
    (*destination)->stop_serving();
    auto reply = co_await salvage_volume(environment, source, (*destination)->get_volume());
    if (reply) {
      // The detach also succeeds if another command has ended the attachment with unsaved writes.
      const Result<void> saved = co_await (*destination)->get_volume().sync(std::nullopt);
      if (!saved) {
        reply = forward_error(saved);
      }
    }
    const DetachVolumeRequest detach_request{request.destination_name, true,
                                             attached->attachment_id};
    const Result<void> detached = co_await attachments.detach(detach_request);
    FIRN_CO_RETURN_IF_ERROR(detached);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (!request.transfer_id) {
      FIRN_CO_RETURN_IF_ERROR(
          co_await complete_salvage_import(environment.metadata, *unused, transfer_id));
    }
    salvage_reports.split_reply(request, *reply);
    co_return reply;
  }

  Task<Result<ListMissingRangesRequest::Reply>> handle_request(
      ListMissingRangesRequest request) const {
    co_return salvage_reports.list_ranges(request);
  }

  static DurableEpochReply get_durable_epoch(Attachment& attachment) {
    return {attachment.get_record().id, attachment.get_volume().get_status().durable_epoch};
  }

  AgentOptions options;
  HistoryTrackingStore metadata;
  KeptExports exports;
  RpcClient rpc;
  DiskClient disks;
  WorkScheduler scheduler;
  VolumeEnvironment environment;
  Registration registration;
  AttachmentManager attachments;
  SnapshotService snapshots;
  TransferService transfers;
  SalvageReports salvage_reports;
  RpcServer server;
  TaskScope tasks;
};

Agent::Agent(Runtime& runtime, MetadataStore& metadata, AgentOptions options)
    : state_(std::make_unique<State>(runtime, metadata, std::move(options))) {
  state_->add_handler<AttachVolumeRequest>();
  state_->add_handler<DetachVolumeRequest>();
  state_->add_handler<PauseVolumeRequest>();
  state_->add_handler<GetAgentNameRequest>();
  state_->add_handler<ProbePeerAgentRequest>();
  state_->add_handler<ProbeDiskLinksRequest>();
  state_->add_handler<OpenIncomingRequest>();
  state_->add_handler<GetCheckpointRootRequest>();
  state_->add_handler<HandOverRequest>();
  state_->add_handler<ForwardFlushRequest>();
  state_->server.add_payload_handler<ForwardReadRequest>(
      [this](ForwardReadRequest request, const Buffer& /*payload*/) {
        return state_->handle_request(std::move(request));
      });
  state_->add_handler<GetVolumeStatusRequest>();
  state_->add_handler<SyncVolumeRequest>();
  state_->add_handler<WaitForEpochRequest>();
  state_->add_handler<ReloadVolumeRequest>();
  state_->add_handler<SalvageVolumeRequest>();
  state_->add_handler<ListMissingRangesRequest>();
  state_->transfers.add_handlers(state_->server);
  state_->snapshots.add_handlers(state_->server);
}

Agent::~Agent() = default;

Task<Result<void>> Agent::start() {
  const AgentOptions& options = state_->options;
  FIRN_CO_RETURN_IF_ERROR(
      state_->server.listen(options.listen_address, options.shard_addresses[options.shard_index]));
  // QEMU's main loop waits for its vhost-user messages, so they must not wait for the store.
  if (options.uses_holder) {
    Task<> following = state_->exports.follow_holder(
        options.socket_directory, std::bind_front(&AgentOptions::is_in_shard, &options));
    co_await following;
  }
  const Result<void> registered = co_await state_->registration.register_agent();
  FIRN_CO_RETURN_IF_ERROR(registered);
  if (options.uses_holder) {
    state_->tasks.spawn(close_ended_exports(
        state_->environment.runtime, state_->environment.metadata, state_->rpc, state_->exports));
  }
  const std::vector<VolumeRecord> records = co_await state_->attachments.begin_resume();
  for (const VolumeRecord& record : records) {
    state_->snapshots.resume_attachments(record);
  }
  co_return Result<void>{};
}

Task<Result<void>> Agent::stop(Duration timeout) {
  // An outage of the metadata store neither fails the stop nor delays it for long. The time
  // covers the failover from a dead etcd member, and the election of a leader.
  constexpr Duration kMarkTimeout = 8s;
  constexpr Duration kNbdRequestTimeout = 5s;
  Runtime& runtime = state_->environment.runtime;
  const TimePoint deadline = runtime.get_time() + timeout;
  co_await state_->exports.prepare_stop(std::min(kNbdRequestTimeout, timeout / 4));
  timeout = deadline - runtime.get_time();
  const Result<void> saved =
      co_await run_with_timeout(runtime, timeout, state_->attachments.stop());
  const Result<void> marked = co_await run_with_timeout(
      runtime, kMarkTimeout, state_->attachments.mark_stopped_attachments());
  if (saved && !marked) {
    spdlog::warn("all writes are saved, but a reboot will show attachments as lost: {}",
                 marked.error().message);
  }
  co_return saved;
}

}  // namespace firn
