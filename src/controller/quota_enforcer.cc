#include "controller/quota_enforcer.h"

#include <algorithm>

#include "controller/snapshot_metadata.h"

namespace firn {
namespace {

constexpr int kProbesPerRound = 2;
constexpr int kPollsPerRound = 10;
constexpr int64_t kRenewalIntervalSeconds = 10;

bool is_attached_in_project(const VolumeRecord& record) {
  return record.is_attached() && !record.project.empty();
}

// Its record has the charge of an earlier time.
bool has_unclean_end_in_project(const VolumeRecord& record) {
  return !record.is_attached() && record.lease_wait_pending && !record.project.empty() &&
         record.lifecycle == VolumeLifecycle::Ready && !record.is_importing();
}

bool needs_enforcer(const VolumeRecord& record) {
  return is_attached_in_project(record) || has_unclean_end_in_project(record);
}

}  // namespace

QuotaEnforcer::QuotaEnforcer(ClusterContext& context) : context_(context) {
  tasks_.spawn(run_rounds());
}

Task<> QuotaEnforcer::run_rounds() {
  for (const RecordSelection<VolumeRecord> used(context_.volumes, needs_enforcer);
       used.get_records().empty();) {
    co_await context_.volumes.get_change_condition().wait();
  }
  projects_.emplace(context_.runtime, context_.metadata);
  agents_.emplace(context_.runtime, context_.metadata);
  attached_.emplace(context_.volumes, is_attached_in_project);
  while (!projects_->is_loaded()) {
    co_await projects_->get_change_condition().wait();
  }
  while (true) {
    const TimePoint start_time = context_.runtime.get_time();
    // Read first: an operation that ends before the samples is then counted twice, not omitted.
    co_await load_reservations();
    std::vector<Attachment> attachments = list_attachments();
    co_await send_requests(attachments);
    std::erase_if(attachments, [](const Attachment& attachment) { return !attachment.reply; });
    for (const Attachment& attachment : attachments) {
      writers_[attachment.volume_id] = {attachment.generation, start_time, true};
    }
    assign_limits(attachments);
    // No later round would lift the limit of a volume that has left its project meanwhile.
    std::erase_if(attachments, [this](const Attachment& attachment) {
      const VolumeRecord* record =
          context_.find_volume(attachment.request.name, attachment.volume_id);
      return record == nullptr || record->project != attachment.project ||
             attachment.request.charged_bytes_max == attachment.reply->charged_bytes_max;
    });
    co_await send_requests(attachments);
    co_await request_measurements();
    co_await renew_reservations();
    co_await wait_for_next_round(start_time);
  }
}

Task<> QuotaEnforcer::wait_for_next_round(TimePoint start_time) {
  const Duration interval = kProbesPerRound * context_.options.probe_interval;
  for (bool has_new_writer = false;
       !has_new_writer && context_.runtime.get_time() < start_time + interval;) {
    co_await context_.runtime.sleep_for(interval / kPollsPerRound);
    const TimePoint now = context_.runtime.get_time();
    std::map<VolumeId, Writer> writers;
    for (const auto& [name, record] : attached_->get_records()) {
      Writer writer = writers_[record->id];
      if (writer.generation != record->generation) {
        writer = {record->generation, now};
      }
      // One that needs longer to recover, or whose agent is down, is left to the regular rounds.
      has_new_writer |= !writer.has_answered && now - writer.start_time < interval &&
                        get_quota_bytes(record->project) != 0;
      writers[record->id] = writer;
    }
    writers_ = std::move(writers);
  }
}

uint64_t QuotaEnforcer::get_quota_bytes(const std::string& project_name) const {
  const auto project = projects_->get_records().find(project_name);
  return project == projects_->get_records().end() ? 0 : project->second.quota_bytes;
}

Task<> QuotaEnforcer::load_reservations() {
  auto listing = list_reservations(context_.metadata, std::string(ReservationRecord::kPrefix));
  auto reservations = co_await run_with_timeout(context_.runtime, context_.options.probe_interval,
                                                std::move(listing));
  if (reservations) {
    reservations_ = std::move(*reservations);
  }
}

Task<> QuotaEnforcer::renew_reservations() {
  for (ReservationRecord reservation : reservations_) {
    const Duration unix_time = context_.runtime.get_unix_time();
    const auto snapshot_bytes = flatten_snapshot_bytes_.find(reservation.volume_id);
    const auto is_running = [&](const auto& entry) {
      return entry.second.id == reservation.volume_id && entry.second.reclaim_request_count != 0;
    };
    if (snapshot_bytes == flatten_snapshot_bytes_.end() || reservation.has_expired(unix_time) ||
        unix_time / 1s < reservation.start_unix_seconds + kRenewalIntervalSeconds ||
        reservation.size_bytes == 0 ||
        std::ranges::none_of(context_.volumes.get_records(), is_running)) {
      continue;
    }
    reservation.size_bytes = reservation.get_unused_bytes(snapshot_bytes->second);
    reservation.initial_snapshot_bytes = snapshot_bytes->second;
    reservation.start_unix_seconds = unix_time / 1s;
    reservation.is_renewed = true;
    auto renewal = context_.metadata.compare_and_swap(reservation.key, reservation.revision,
                                                      encode_reservation(reservation));
    const Result<Revision> renewed = co_await run_with_timeout(
        context_.runtime, context_.options.probe_interval, std::move(renewal));
    if (!renewed) {
      break;
    }
  }
}

void QuotaEnforcer::assign_limits(std::vector<Attachment>& attachments) {
  std::map<std::string, uint64_t> charges = update_charges(attachments);
  std::map<std::string, std::vector<Attachment*>> attachments_by_project;
  for (Attachment& attachment : attachments) {
    attachments_by_project[attachment.project].push_back(&attachment);
  }
  for (const auto& [project_name, members] : attachments_by_project) {
    const uint64_t quota_bytes = get_quota_bytes(project_name);
    const uint64_t used_bytes = std::min(quota_bytes, charges[project_name]);
    const uint64_t excess_bytes = charges[project_name] - used_bytes;
    uint64_t free_bytes = quota_bytes - used_bytes;
    if (quota_bytes != 0) {
      free_bytes -= std::min(
          free_bytes,
          sum_unused_reservations(reservations_, projects_->get_records().at(project_name).id,
                                  flatten_snapshot_bytes_, context_.runtime.get_unix_time()));
    }
    std::vector<QuotaDemand> demands;
    std::ranges::transform(members, std::back_inserter(demands), &Attachment::demand);
    const std::vector<uint64_t> shares = compute_quota_shares(free_bytes, demands);
    for (size_t index = 0; index < members.size(); ++index) {
      // Above the quota, what a volume trims is not its own to allocate again.
      const uint64_t charged_bytes = members[index]->reply->charged_bytes;
      // An agent of an earlier release could not ask for more than its share.
      const uint64_t share_bytes =
          members[index]->reply->waiting_bytes ? shares[index] : free_bytes;
      members[index]->request.charged_bytes_max =
          quota_bytes == 0 ? kUnlimitedCharge
                           : charged_bytes - std::min(charged_bytes, excess_bytes) + share_bytes;
    }
  }
}

Task<> QuotaEnforcer::request_measurements() {
  std::vector<VolumeRecord> unmeasured;
  std::map<VolumeId, AttachmentId> measured_ids;
  for (const auto& [name, record] : context_.volumes.get_records()) {
    if (!has_unclean_end_in_project(record)) {
      continue;
    }
    if (is_measurement_requested(record)) {
      measured_ids[record.id] = record.get_last_attachment_id();
    } else {
      unmeasured.push_back(record);
    }
  }
  for (const VolumeRecord& record : unmeasured) {
    const Result<void> requested =
        co_await run_with_timeout(context_.runtime, context_.options.probe_interval,
                                  request_reclaim(context_.metadata, record.name, record.id));
    if (!requested) {
      break;
    }
    measured_ids[record.id] = record.get_last_attachment_id();
  }
  measured_attachment_ids_ = std::move(measured_ids);
}

bool QuotaEnforcer::is_measurement_requested(const VolumeRecord& record) const {
  const auto measured = measured_attachment_ids_.find(record.id);
  return measured != measured_attachment_ids_.end() &&
         measured->second == record.get_last_attachment_id();
}

std::vector<QuotaEnforcer::Attachment> QuotaEnforcer::list_attachments() const {
  std::vector<Attachment> attachments;
  for (const auto& entry : context_.volumes.get_records()) {
    if (!is_attached_in_project(entry.second)) {
      continue;
    }
    const VolumeRecord& record = entry.second;
    const auto agent = agents_->get_records().find(record.attachment->agent_name);
    if (agent != agents_->get_records().end() && !agent->second.shard_addresses.empty()) {
      const std::vector<std::string>& addresses = agent->second.shard_addresses;
      attachments.push_back({record.project,
                             record.id,
                             addresses[get_shard_index(record.name, addresses.size())],
                             {record.name, record.attachment->id},
                             record.generation});
    }
  }
  return attachments;
}

// All at once, so that a silent agent delays the round by one timeout.
Task<> QuotaEnforcer::send_requests(std::vector<Attachment>& attachments) {
  const std::function<Task<Result<void>>(size_t)> send = [&](size_t index) -> Task<Result<void>> {
    Attachment& attachment = attachments[index];
    auto call = context_.rpc.call(attachment.address, attachment.request);
    const auto reply = co_await run_with_timeout(context_.runtime, context_.options.probe_interval,
                                                 std::move(call));
    if (reply) {
      attachment.reply = *reply;
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(attachments.size(), attachments.size(), send);
}

std::map<std::string, uint64_t> QuotaEnforcer::update_charges(
    std::vector<Attachment>& attachments) {
  for (Attachment& attachment : attachments) {
    const uint64_t charged_bytes = attachment.reply->charged_bytes;
    const ControllerProgress::VolumeCharge charge{attachment.volume_id, charged_bytes,
                                                  attachment.reply->snapshot_bytes};
    auto& sample = sampled_bytes_.try_emplace(attachment.volume_id, charge).first->second;
    attachment.demand = {std::exchange(sample, charge).charged_bytes < charged_bytes,
                         attachment.reply->waiting_bytes.value_or(0)};
  }
  const ChargeSamples samples = std::exchange(sampled_bytes_, {});
  std::map<std::string, uint64_t> charges;
  flatten_snapshot_bytes_.clear();
  for (const auto& [name, record] : context_.volumes.get_records()) {
    const bool awaits_measurement =
        has_unclean_end_in_project(record) &&
        (!is_measurement_requested(record) || record.reclaim_request_count != 0);
    uint64_t snapshot_bytes = record.snapshot_bytes;
    if (const auto sample = samples.find(record.id);
        sample != samples.end() && (record.is_attached() || awaits_measurement)) {
      sampled_bytes_.insert(*sample);
      snapshot_bytes = sample->second.snapshot_bytes;
      charges[record.project] += sample->second.charged_bytes;
    } else {
      charges[record.project] += compute_charged_bytes(record.live_bytes, record.snapshot_bytes);
    }
    if (may_be_flattening(record)) {
      flatten_snapshot_bytes_[record.id] = snapshot_bytes;
    }
  }
  return charges;
}

}  // namespace firn
