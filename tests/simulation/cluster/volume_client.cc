#include "simulation/cluster/volume_client.h"

#include <algorithm>

#include "agent/ownership.h"
#include "controller/volume_evidence.h"
#include "controller/volume_size.h"
#include "metadata/record_store.h"

namespace firn::sim {
namespace {

// The newest attachments keep their workloads, so that stale writers stay under load.
constexpr size_t kWorkloadCountMax = 3;

PromiseLimits get_promise_limits(const VolumeOptions& options, FlushMode flush_mode) {
  return {options.undurable_bytes_max,
          std::chrono::duration_cast<Duration>(options.undurable_age_max / (1 - kClockDriftMax)),
          flush_mode};
}

}  // namespace

bool is_rebuilt_since(const VolumeRecord& record, Generation generation) {
  return record.generation > uint64_t{generation} + kRebuildMargin;
}

VolumeClient::VolumeClient(Cluster& cluster, CreateVolumeRequest volume, SectorLayout layout)
    : cluster_(cluster),
      volume_(std::move(volume)),
      layout_(layout),
      history_(cluster.get_report(),
               get_promise_limits(cluster.get_options().volume, volume_.flush_mode)) {}

Task<Result<EmptyReply>> VolumeClient::create_volume(uint64_t initial_size_bytes) {
  co_await cluster_.wait_until_registered();
  CreateVolumeRequest request = volume_;
  request.size_bytes =
      layout_.to_volume_size(initial_size_bytes != 0 ? initial_size_bytes : volume_.size_bytes);
  co_return co_await cluster_.call_controller(request);
}

Task<Result<void>> VolumeClient::resize_volume(uint64_t size_bytes) {
  spdlog::info("resizing {}: size_bytes={}", volume_.name, size_bytes);
  const size_t loss_count = metadata_loss_count_;
  const Result<VolumeRecord> record = co_await firn::resize_volume(
      cluster_.get_client().get_metadata_store(), volume_.name, layout_.to_volume_size(size_bytes));
  FIRN_CO_RETURN_IF_ERROR(record);
  if (cluster_.get_report().should_check("resize_stored",
                                         {{"metadata_loss", loss_count != metadata_loss_count_}})) {
    stored_size_bytes_ = std::max(stored_size_bytes_, size_bytes);
  }
  co_return Result<void>();
}

Task<Result<void>> VolumeClient::reload_attachment(Guest& guest) {
  const uint64_t size_bytes = stored_size_bytes_;
  const ReloadVolumeRequest request{volume_.name};
  const Result<EmptyReply> reply = co_await cluster_.call(guest.get_agent(), request, 10s);
  FIRN_CO_RETURN_IF_ERROR(reply);
  // The reply may be from a later attachment on the same agent.
  if (cluster_.get_report().should_check("resize_reloaded",
                                         {{"may_have_ended", guest.may_have_ended()}})) {
    guest.require_size(size_bytes);
  }
  guest.reconnect();
  co_return Result<void>();
}

Task<Result<Guest*>> VolumeClient::attach_volume(Node& agent, bool force) {
  spdlog::info("attaching {} to {}: force={}", volume_.name, agent.get_name(), force);
  if (force) {
    ++unresolved_attach_count_;
    std::ranges::for_each(guests_, &Guest::allow_end);
  }
  const uint64_t boot_id = agent.get_host().get_boot_id();
  // A request that is repeated may return an attachment that started earlier.
  const VolumeRecord previous_record = read_record();
  const Generation previous_generation = previous_record.generation;
  // A request whose agent has exited cannot end an attachment that does not exist yet.
  const size_t ended_attach_count =
      std::ranges::count_if(failed_attach_agents_, [](const auto& entry) {
        return !entry.first->is_running || entry.first->start_count != entry.second;
      });
  const uint64_t size_bytes = stored_size_bytes_;
  const AttachVolumeRequest request{.name = volume_.name, .force = force};
  const Result<AttachVolumeRequest::Reply> reply = co_await cluster_.call(agent, request);
  if (!reply) {
    spdlog::info("attaching {} failed: {}", volume_.name, reply.error().message);
    cluster_.get_report().increment_counter("attach.failed");
    if (force) {
      failed_attach_agents_.emplace_back(&agent, agent.start_count);
    }
    if (reply.error().code == ErrorCode::DataLoss || reply.error().code == ErrorCode::Corrupt) {
      cluster_.get_report().add_violation("P2: attach reports damage: {}", reply.error().message);
    }
    co_return forward_error(reply);
  }
  spdlog::info("attached {} to {}: attachment={:x} generation={}", volume_.name, agent.get_name(),
               reply->attachment_id, reply->generation);
  unresolved_attach_count_ -= force ? 1 : 0;
  adopt_handover();
  // A rollback of the store frees the generation of a destination that has fenced no disk.
  if (handover_source_ != nullptr && reply->generation == current_generation_ &&
      cluster_.get_world().get_metadata_service().was_replaced() &&
      history_.find_attachment(reply->attachment_id) == nullptr) {
    revert_handover();
  }
  if (handover_source_ != nullptr && reply->generation >= current_generation_ &&
      reply->attachment_id != handover_source_->get_history().get_id()) {
    handover_source_ = nullptr;
  }
  for (Guest& guest : guests_) {
    if (guest.get_history().get_id() == reply->attachment_id) {
      co_return &guest;
    }
  }
  Guest& guest = add_guest(agent, *reply);
  if (cluster_.get_report().should_check(
          "resize_attached", {{"repeated_attach", reply->generation <= previous_generation},
                              {"metadata_loss", stored_size_bytes_ < size_bytes}})) {
    guest.require_size(size_bytes);
  } else if (reply->generation > previous_generation) {
    guest.require_size(stored_size_bytes_);
  }
  const bool is_new = !has_live_attachment(previous_record, reply->attachment_id) &&
                      !has_incoming_attachment(previous_record, reply->attachment_id);
  if (!cluster_.get_report().should_check(
          "P5_new_attachment", {{"already_replaced", &guest != current_guest_},
                                {"agent_power_loss", agent.get_host().get_boot_id() != boot_id},
                                {"detach_requested", detached_ids_.contains(reply->attachment_id)},
                                {"metadata_loss", metadata_loss_count_ != 0},
                                {"unresolved_forced_attach",
                                 unresolved_attach_count_ > (is_new ? ended_attach_count : 0)}})) {
    guest.allow_end();
  }
  co_return &guest;
}

Guest& VolumeClient::add_guest(Node& agent, const AttachVolumeRequest::Reply& reply) {
  cluster_.get_report().increment_counter(reply.recovered_epoch ? "attach.after_unclean_end"
                                                                : "attach.after_clean_end");
  if (current_guest_ != nullptr && cluster_.get_report().evaluate_check(
                                       "P6_replacement", reply.generation > current_generation_,
                                       {{"may_have_ended", current_guest_->may_have_ended()}})) {
    cluster_.get_report().add_violation("P6: attachment={:x} was replaced without force or a loss",
                                        current_guest_->get_history().get_id());
  }
  check_recovered_epoch(reply);
  AttachmentHistory& history = history_.add_attachment(reply.attachment_id, reply.generation);
  for (Guest& stale_guest : guests_) {
    stale_guest.get_change_condition().notify_all();
  }
  Guest& guest = guests_.emplace_back(cluster_, agent, volume_, history_, history, reply, layout_);
  if (reply.generation > current_generation_) {
    current_guest_ = &guest;
    current_generation_ = reply.generation;
  }
  add_workload(guest);
  return guest;
}

void VolumeClient::add_workload(Guest& guest) {
  if (workload_options_) {
    workloads_.emplace_back(cluster_, guest, *workload_options_);
  }
  if (workloads_.size() > kWorkloadCountMax) {
    workloads_.pop_front();
  }
}

VolumeRecord VolumeClient::read_record() const {
  const KeyValue entry = cluster_.get_world().get_metadata_service().get_value(
      get_record_key<VolumeRecord>(volume_.name));
  return decode_optional_record<VolumeRecord>(entry).value().value_or(VolumeRecord());
}

Guest& VolumeClient::draw_guest() {
  Guest& guest = guests_[cluster_.get_world().draw_integer(0, guests_.size() - 1)];
  return history_.find_attachment(guest.get_history().get_id()) == &guest.get_history()
             ? guest
             : *current_guest_;
}

Guest& VolumeClient::add_incoming_guest(Guest& source, Node& agent,
                                        const AttachVolumeRequest::Reply& reply) {
  AttachmentHistory& history = history_.add_incoming(reply.attachment_id, source.get_history());
  history.mark_migration_destination();
  Guest& guest = guests_.emplace_back(cluster_, agent, volume_, history_, history, reply, layout_);
  guest.mark_incoming();
  if (source.may_have_ended()) {
    guest.allow_end();
  }
  migration_source_ = &source;
  incoming_guest_ = &guest;
  switch_over_generation_ = read_record().generation;
  add_workload(guest);
  return guest;
}

void VolumeClient::adopt_handover() {
  if (incoming_guest_ == nullptr) {
    return;
  }
  // A rebuilt record lists an incoming attachment among the ended ones.
  const VolumeRecord record = read_record();
  if (is_rebuilt_since(record, switch_over_generation_) ||
      !has_owned_volume(record, incoming_guest_->get_history().get_id())) {
    return;
  }
  current_guest_ = std::exchange(incoming_guest_, nullptr);
  spdlog::info("attachment={:x} owns {}", current_guest_->get_history().get_id(), volume_.name);
  current_generation_ =
      history_.record_handover(migration_source_->get_history(), current_guest_->get_history());
  migration_source_->allow_end();
  migration_source_->get_change_condition().notify_all();
  handover_source_ = migration_source_;
  handover_generation_ = record.generation;
  handover_source_->set_service_handler([this, source = handover_source_] {
    if (source == handover_source_) {
      revert_handover_if_unrecorded();
    }
  });
}

void VolumeClient::follow_replaced_metadata() {
  adopt_handover();
  if (is_rebuilt_since(read_record(), handover_generation_)) {
    revert_handover_if_unrecorded();
  }
}

void VolumeClient::revert_handover_if_unrecorded() {
  if (handover_source_ != nullptr &&
      has_live_attachment(read_record(), handover_source_->get_history().get_id())) {
    revert_handover();
  }
}

// Reports a violation if the destination has acknowledged a write.
void VolumeClient::revert_handover() {
  cluster_.get_report().increment_counter("rebuild.handover_reverted");
  current_generation_ =
      history_.revert_handover(handover_source_->get_history(), current_guest_->get_history());
  current_guest_ = std::exchange(handover_source_, nullptr);
  current_guest_->set_suspended(false);
}

void VolumeClient::check_recovered_epoch(const AttachVolumeRequest::Reply& reply) {
  if (!reply.recovered_epoch) {
    // Only consecutive generations prove which attachment ended cleanly.
    if (current_guest_ != nullptr &&
        cluster_.get_report().should_check(
            "P2_clean_end", {{"generation_gap", reply.generation != current_generation_ + 1}})) {
      current_guest_->get_history().record_clean_end();
    }
    return;
  }
  AttachmentHistory* previous = history_.find_attachment(reply.recovered_attachment_id);
  if (previous == nullptr) {
    // An attach whose reply was lost has a generation of its own, and has served no request.
    // A destination without a guest has served at most the flush of its probe.
    const bool is_probe_flush =
        *reply.recovered_epoch == 1 && probed_ids_.contains(reply.recovered_attachment_id);
    if (cluster_.get_report().evaluate_check("P2_unknown_attachment", *reply.recovered_epoch != 0,
                                             {{"probe_flush", is_probe_flush}}) ||
        (current_guest_ != nullptr && reply.generation == current_generation_ + 1)) {
      cluster_.get_report().add_violation(
          "P2: generation={} reports recovered_epoch={} of the unknown attachment={:x}",
          reply.generation, *reply.recovered_epoch, reply.recovered_attachment_id);
    }
    cluster_.get_report().increment_counter("attach.recovered_unknown_attachment");
    return;
  }
  if (*reply.recovered_epoch < previous->get_durable_epoch()) {
    cluster_.get_report().add_violation("P2: recovered_epoch={} is below durable_epoch={}",
                                        *reply.recovered_epoch, previous->get_durable_epoch());
  }
  previous->record_durable_epoch(*reply.recovered_epoch);
}

Task<Result<void>> VolumeClient::detach_volume() {
  Guest& guest = *current_guest_;
  spdlog::info("detaching attachment={:x}", guest.get_history().get_id());
  guest.allow_end();
  const DetachVolumeRequest request{volume_.name, true, guest.get_history().get_id()};
  const Result<EmptyReply> reply = co_await cluster_.call(guest.get_agent(), request, 20s);
  FIRN_CO_RETURN_IF_ERROR(reply);
  cluster_.get_report().increment_counter("attach.detached");
  guest.get_history().record_clean_end();
  co_return Result<void>();
}

void VolumeClient::start_workloads(const WorkloadOptions& options) {
  workload_options_ = options;
  if (current_guest_ != nullptr) {
    workloads_.emplace_back(cluster_, *current_guest_, options);
  }
}

void VolumeClient::allow_ends() {
  adopt_handover();
  // The migration goes on if a snapshot of the store has it, unless its source was replaced.
  if (migration_source_ != current_guest_) {
    forget_incoming_guest();
  }
  ++metadata_loss_count_;
  // A rebuild may undo a resize, unless an owner has exported the size.
  stored_size_bytes_ = 0;
  for (const Guest& guest : guests_) {
    stored_size_bytes_ = std::max(stored_size_bytes_, guest.get_owned_size());
  }
  std::ranges::for_each(guests_, &Guest::allow_end);
}

void VolumeClient::stop_workloads() {
  workload_options_.reset();
  workloads_.clear();
}

void VolumeClient::start_synced_writes() {
  std::ranges::for_each(workloads_, &Workload::start_synced_writes);
}

void VolumeClient::start_burst() {
  std::ranges::for_each(workloads_, &Workload::start_burst);
}

}  // namespace firn::sim
