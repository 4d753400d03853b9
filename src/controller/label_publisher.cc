#include "controller/label_publisher.h"

#include <algorithm>
#include <set>

#include "base/threshold.h"
#include "metadata/outdated_record.h"

namespace firn {
namespace {

constexpr Threshold kConcurrentRequestCountMax(512, 2);

bool is_published(const VolumeRecord* record) {
  return record != nullptr && record->lifecycle == VolumeLifecycle::Ready && !record->is_outdated;
}

}  // namespace

VolumeLabel make_volume_label(VolumeRecord volume, Revision revision) {
  const auto column_count = static_cast<uint32_t>(std::exchange(volume.columns, {}).size());
  // A disk's space for labels is limited.
  volume.salvage_rename_count = 0;
  volume.provisional_incoming_id = 0;
  volume.migration_blocked_id = 0;
  volume.memory_saves.clear();
  volume.unwritten_generation = 0;
  return {volume.generation, revision, column_count, encode_record(volume)};
}

LabelPublisher::LabelPublisher(ClusterContext& context, const DiskMonitor& monitor)
    : context_(context), monitor_(monitor), request_permits_(kConcurrentRequestCountMax.get()) {
  tasks_.spawn(run_scans());
}

uint32_t LabelPublisher::count_outdated_labels() {
  update_volumes();
  return std::ranges::count_if(volumes_, [](const auto& volume) {
    return std::ranges::count_if(volume.second.replicas, [](const auto& replica) {
             return replica.second.incarnation != 0;
           }) < 2;
  });
}

bool LabelPublisher::is_column_count_stored(const VolumeRecord& record) const {
  const auto volume = volumes_.find(record.id);
  if (volume == volumes_.end() ||
      volume->second.record.column_version_min != record.column_version_min) {
    return false;
  }
  std::set<DiskId> disk_ids;
  for (const auto& [key, replica] : volume->second.replicas) {
    if (key.first < record.get_usable_column_count() && replica.incarnation != 0) {
      disk_ids.insert(key.second);
    }
  }
  return disk_ids.size() >= 2;
}

Task<> LabelPublisher::run_scans() {
  while (true) {
    update_volumes();
    if (std::exchange(disk_return_count_, monitor_.get_return_count()) !=
        monitor_.get_return_count()) {
      for (const auto& [volume_id, volume] : volumes_) {
        pending_ids_.insert(pending_ids_.end(), volume_id);
      }
    }
    std::erase_if(pending_ids_, [this](VolumeId id) { return publish_volume(volumes_.at(id)); });
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
  }
}

void LabelPublisher::update_volumes() {
  for (const VolumeRecord* record : changed_volumes_.take_records()) {
    if (is_published(record)) {
      update_volume(*record, volumes_[record->id]);
      pending_ids_.insert(record->id);
    }
  }
  for (const auto& [volume_id, name] : std::exchange(previous_names_, {})) {
    if (const auto volume = volumes_.find(volume_id);
        volume != volumes_.end() && volume->second.record.name == name &&
        !is_published(context_.find_volume(name, volume_id))) {
      volumes_.erase(volume);
      pending_ids_.erase(volume_id);
    }
  }
}

void LabelPublisher::update_volume(const VolumeRecord& record, PublishedVolume& volume) const {
  if (volume.record == record) {
    return;
  }
  volume.record = record;
  VolumeLabel label = make_volume_label(record, context_.volumes.get_revision());
  if (label.record != volume.label.record || label.column_count != volume.label.column_count) {
    volume.label = std::move(label);
    volume.replicas.clear();
  }
  std::erase_if(volume.replicas, [&](const auto& entry) {
    const ColumnMember* member = record.columns[entry.first.first].find_member(entry.first.second);
    return member == nullptr || !member->is_in_write_set();
  });
  for (uint32_t index = 0; index < std::min(kLabeledColumnCount, record.columns.size()); ++index) {
    for (const ColumnMember& member : record.columns[index].members) {
      if (member.is_in_write_set()) {
        volume.replicas.try_emplace({index, member.disk_id});
      }
    }
  }
}

// A disk that has restarted may be an old image.
bool LabelPublisher::publish_volume(PublishedVolume& volume) {
  bool is_complete = true;
  for (auto& [key, replica] : volume.replicas) {
    const auto [index, disk_id] = key;
    const DiskStatus* status = monitor_.find_status(disk_id);
    const bool is_due =
        status != nullptr && status->incarnation != replica.incarnation && status->failure.empty();
    is_complete &= !is_due;
    if (is_due && replica.request.empty() && replica.retry_time <= context_.runtime.get_time()) {
      const PutLabelRequest request{disk_id, {volume.record.id, index}, volume.label};
      replica.request.spawn(send_label(replica, request, status->incarnation));
    }
  }
  return is_complete;
}

Task<> LabelPublisher::send_label(Replica& replica, PutLabelRequest request, uint64_t incarnation) {
  const ControllerOptions& options = context_.options;
  const Semaphore::Permit permit = co_await request_permits_.acquire();
  const Result<EmptyReply> reply =
      co_await context_.call_disk(request.disk_id, request, options.request_timeout);
  if (reply) {
    replica.incarnation = incarnation;
    replica.retry_delay = {};
    co_return;
  }
  if (reply.error().code == ErrorCode::Fenced) {
    // The disk has later settings. The cache may only lag, so a read that follows decides.
    const VolumeRecord labeled = decode_record<VolumeRecord>(request.label.record).value();
    const auto is_behind = [&](const VolumeRecord& record) {
      return !labeled.get_settings_stamp().lacks_change_of(record.get_settings_stamp());
    };
    co_await mark_outdated_if(context_.metadata, labeled, is_behind);
  }
  if (reply.error().code == ErrorCode::NoSpace ||
      reply.error().code == ErrorCode::InvalidArgument) {
    spdlog::warn("cannot store the label of volume {} on disk {}: {}",
                 format_id(request.column_id.volume_id), context_.describe_disk(request.disk_id),
                 reply.error().message);
  }
  replica.retry_delay = options.increase_retry_delay(replica.retry_delay);
  replica.retry_time = context_.runtime.get_time() + replica.retry_delay;
}

}  // namespace firn
