// Operator actions during other faults: drains, maintenance, and recovery from metadata that was
// lost or rolled back.
#include <algorithm>

#include "controller/disk_administration.h"
#include "controller/metadata_rebuild.h"
#include "controller/tombstone_archive.h"
#include "metadata/record_store.h"
#include "simulation/cluster/replica_audit.h"
#include "simulation/random/fault_injector.h"

namespace firn::sim {
namespace {

constexpr Duration kOperatorTimeout = 4min;

// What the operator knows about the volumes at the time of the loss.
struct VolumeInventory {
  std::set<VolumeId> confirmed_ids;
  std::set<VolumeId> required_ids;   // Of `confirmed_ids`: not restored yet.
  std::set<VolumeId> discarded_ids;  // Deleted, or never confirmed as created.
  // Deleted long ago. These are discarded when a rebuild defers them, or after it has succeeded.
  std::set<VolumeId> archived_ids;
  // Of `discarded_ids`: the last attempt has deferred these as unfinished creations.
  std::set<VolumeId> unfinished_ids;
};

VolumeInventory take_inventory(Cluster& cluster) {
  VolumeInventory inventory;
  inventory.archived_ids =
      decode_archived_ids(cluster.get_world().get_metadata_service().list_values("").entries);
  const std::string prefix(kTombstonePrefix);
  for (const KeyValue& entry :
       cluster.get_world().get_metadata_service().list_values(prefix).entries) {
    inventory.discarded_ids.insert(parse_id(entry.key.substr(prefix.size())).value());
  }
  for (const VolumeRecord& volume : cluster.list_records<VolumeRecord>()) {
    const bool is_required =
        !inventory.discarded_ids.contains(volume.id) &&
        (volume.lifecycle == VolumeLifecycle::Ready ||
         (volume.lifecycle == VolumeLifecycle::Deleting && volume.has_had_clones));
    (is_required ? inventory.required_ids : inventory.discarded_ids).insert(volume.id);
  }
  inventory.confirmed_ids = inventory.required_ids;
  return inventory;
}

bool has_deleted_volume(const MetadataService& metadata, const KeyValueList& snapshot) {
  return std::ranges::any_of(snapshot.entries, [&](const KeyValue& entry) {
    if (!entry.key.starts_with(VolumeRecord::kPrefix)) {
      return false;
    }
    const auto current =
        decode_optional_record<VolumeRecord>(metadata.get_value(entry.key)).value();
    return !current || current->id != decode_record<VolumeRecord>(*entry.value).value().id ||
           current->lifecycle == VolumeLifecycle::Deleting;
  });
}

Node* find_server(Cluster& cluster, DiskId disk_id) {
  const auto server = std::ranges::find_if(cluster.get_nodes(), [&](const Node& node) {
    return std::ranges::count(node.disk_ids, disk_id) != 0;
  });
  return server == cluster.get_nodes().end() ? nullptr : &*server;
}

void restart_nodes(Cluster& cluster, Role role) {
  for (size_t index = 0; index < cluster.count_nodes(role); ++index) {
    Cluster::kill_node(cluster.get_node(role, index));
    cluster.start_node(cluster.get_node(role, index));
  }
}

Task<> set_flag_temporarily(Cluster& cluster, DiskId disk_id,
                            Task<Result<DiskRecord>> (*set_flag)(MetadataStore&, DiskId, bool)) {
  MetadataStore& metadata = cluster.get_client().get_metadata_store();
  const Result<DiskRecord> record = co_await set_flag(metadata, disk_id, true);
  // After an error, the write may still take effect.
  const Duration duration = record ? cluster.get_world().draw_delay({100ms, 8s}) : 6s;
  co_await cluster.get_client().sleep_for(duration);
  const auto clear_flag = [&]() -> Task<Result<void>> {
    const Result<DiskRecord> cleared = co_await set_flag(metadata, disk_id, false);
    if (!has_error_code(cleared, ErrorCode::NotFound)) {
      FIRN_CO_RETURN_IF_ERROR(cleared);
    }
    co_return Result<void>();
  };
  co_await retry_until_success(cluster, kOperatorTimeout, clear_flag);
}

// Follows the advice of a refused discard, but only for a clone that nobody has used.
Task<> delete_unfinished_clone(Cluster& cluster, const VolumeInventory& inventory, Error refusal) {
  for (const VolumeRecord& volume : cluster.list_records<VolumeRecord>()) {
    if (volume.lifecycle == VolumeLifecycle::Creating &&
        !inventory.confirmed_ids.contains(volume.id) &&
        refusal.message.contains(fmt::format("'{}' ({})", volume.name, format_id(volume.id)))) {
      const DeleteVolumeRequest request{volume.name, volume.id};
      const auto reply = co_await cluster.call_controller(request);
      spdlog::info("deleting the unfinished clone {}: {}", volume.name,
                   reply ? "done" : reply.error().message);
    }
  }
}

// Declares lost the disks that no server has any more, and those of the damaged server that the
// report names.
Task<Result<void>> attempt_rebuild(Cluster& cluster, const DiskDamage& damage,
                                   RebuildOptions options, VolumeInventory& inventory) {
  Process& client = cluster.get_client();
  options.discarded_ids = inventory.discarded_ids;
  for (const VolumeRecord& volume : cluster.list_records<VolumeRecord>()) {
    options.discarded_ids.erase(volume.id);
    inventory.required_ids.erase(volume.id);
  }
  options.discarded_ids.merge(std::exchange(inventory.unfinished_ids, {}));
  const auto report =
      co_await rebuild_metadata(client, client.get_metadata_store(), cluster.get_rpc(), options);
  if (has_error_code(report, ErrorCode::Conflict)) {
    co_await delete_unfinished_clone(cluster, inventory, report.error());
  }
  FIRN_CO_RETURN_IF_ERROR(report);
  for (const VolumeRecord& volume : report->restored_volumes) {
    inventory.required_ids.erase(volume.id);
    cluster.get_report().increment_counter(volume.is_attached() ? "rebuild.attachment_kept"
                                                                : "rebuild.attachment_ended");
  }
  const std::vector<DiskRecord> disks = cluster.list_records<DiskRecord>();
  for (const DiskRecord& disk : disks) {
    const Node* server = find_server(cluster, disk.id);
    const bool is_named =
        report->required_disk_ids.contains(disk.id) ||
        std::ranges::any_of(report->deferred_volumes, [&](const DeferredVolume& volume) {
          return volume.reason.contains(format_id(disk.id));
        });
    const bool is_gone =
        server == nullptr ? disk.server_name == "unknown" : damage.is_damaged(*server) && is_named;
    if (is_gone && disk.state != DiskState::Lost) {
      spdlog::info("declaring disk={:x} lost for the rebuild", disk.id);
      FIRN_CO_RETURN_IF_ERROR(co_await declare_disk_lost(client.get_metadata_store(), disk.id));
    }
  }
  for (const DeferredVolume& volume : report->deferred_volumes) {
    if (inventory.discarded_ids.contains(volume.id) && volume.reason.contains("creation never")) {
      inventory.unfinished_ids.insert(volume.id);
    }
    if (auto volume_id = inventory.archived_ids.extract(volume.id)) {
      cluster.get_report().increment_counter("rebuild.archived_volume_deferred");
      inventory.discarded_ids.insert(std::move(volume_id));
    }
  }
  if (!report->deferred_volumes.empty()) {
    cluster.get_report().increment_counter("rebuild.deferred");
    spdlog::info("deferred: {}", report->deferred_volumes.front().reason);
    co_return make_error(ErrorCode::Unavailable, "{}", report->deferred_volumes.front().reason);
  }
  if (!report->is_complete) {
    cluster.get_report().increment_counter("rebuild.silent_disks_awaited");
    co_return make_error(ErrorCode::Unavailable, "disks do not respond");
  }
  // A running deletion may also have finished without a record.
  std::erase_if(inventory.required_ids, [&](VolumeId volume_id) {
    const MetadataService& metadata = cluster.get_world().get_metadata_service();
    const bool is_deleted =
        metadata.get_value(get_tombstone_key(volume_id)).value ||
        decode_archived_ids(metadata.list_values("").entries).contains(volume_id);
    return !cluster.get_report().should_check("rebuild_misses_volume",
                                              {{"deletion_finished", is_deleted}});
  });
  if (!inventory.required_ids.empty()) {
    co_return make_error(ErrorCode::NotFound, "a volume was not found");
  }
  // A disk may be rolled back to an image with one of these later.
  if (!inventory.archived_ids.empty()) {
    inventory.discarded_ids.merge(std::exchange(inventory.archived_ids, {}));
    co_return make_error(ErrorCode::Busy, "deleted volumes remain to be discarded");
  }
  co_return Result<void>();
}

}  // namespace

void FaultInjector::enable_metadata_loss() {
  // The client of the filler volume takes a missing record for a finished deletion, and only the
  // store knows that the filler column is deleted.
  std::erase_if(enabled_types_, [](const FaultType& type) {
    return type.inject == &FaultInjector::fill_cluster ||
           type.inject == &FaultInjector::roll_back_to_full_image;
  });
  enabled_types_.push_back({"lose_metadata", &FaultInjector::lose_metadata});
  initial_metadata_ = world_.get_metadata_service().list_values("");
}

DiskId FaultInjector::draw_disk_id() {
  const Node& server = cluster_.draw_node(Role::Server);
  return server.disk_ids[world_.draw_integer(0, server.disk_ids.size() - 1)];
}

Task<> FaultInjector::drain_disk() {
  requests_.spawn(set_flag_temporarily(cluster_, draw_disk_id(), set_disk_draining));
  co_return;
}

Task<> FaultInjector::enter_maintenance() {
  requests_.spawn(set_flag_temporarily(cluster_, draw_disk_id(), set_disk_maintenance));
  return kill_server();
}

Task<> FaultInjector::lose_metadata() {
  if (!std::exchange(metadata_loss_.is_lost, true)) {
    requests_.spawn(replace_and_rebuild_metadata(std::nullopt));
  }
  co_return;
}

void FaultInjector::enable_metadata_rollback() {
  // An old disk image agrees with an old store, so only a rebuild can detect the two together.
  std::erase_if(enabled_types_, [](const FaultType& type) {
    return type.inject == &FaultInjector::fill_cluster ||
           type.inject == &FaultInjector::roll_back_disk;
  });
  enabled_types_.push_back({"roll_back_metadata", &FaultInjector::roll_back_metadata});
  enabled_types_.push_back({"attach_by_force", &FaultInjector::attach_by_force});
  initial_metadata_ = world_.get_metadata_service().list_values("");
  metadata_snapshots_.push_back(initial_metadata_);
  faults_.spawn(take_metadata_snapshots());
}

Task<> FaultInjector::take_metadata_snapshots() {
  while (true) {
    co_await cluster_.get_client().sleep_for(world_.draw_delay({0ms, 2s}));
    if (!metadata_loss_.is_lost) {
      metadata_snapshots_.push_back(world_.get_metadata_service().list_values(""));
    }
  }
}

Task<> FaultInjector::roll_back_metadata() {
  if (std::exchange(metadata_loss_.is_lost, true)) {
    co_return;
  }
  // The workloads do not repeat a deletion that was undone.
  std::erase_if(metadata_snapshots_, [this](const KeyValueList& snapshot) {
    return has_deleted_volume(world_.get_metadata_service(), snapshot);
  });
  const size_t index = world_.draw_integer(0, metadata_snapshots_.size() - 1);
  requests_.spawn(replace_and_rebuild_metadata(metadata_snapshots_[index]));
}

// The operator attaches volumes without a rebuild, or after one that some servers have missed.
Task<> FaultInjector::use_metadata_snapshot() {
  Process& client = cluster_.get_client();
  // The snapshot may hold marks that the operator has cleared since.
  for (const DiskRecord& disk : cluster_.list_records<DiskRecord>()) {
    if (disk.draining) {
      requests_.spawn(set_flag_temporarily(cluster_, disk.id, set_disk_draining));
    }
    if (disk.in_maintenance) {
      requests_.spawn(set_flag_temporarily(cluster_, disk.id, set_disk_maintenance));
    }
  }
  const double kill_probability = world_.draw_boolean(0.5) ? 0 : 0.6;
  for (Node& node : cluster_.get_nodes()) {
    if (node.role == Role::Server && world_.draw_boolean(kill_probability)) {
      Cluster::kill_node(node);
    }
  }
  if (world_.draw_boolean(0.5)) {
    cluster_.get_report().increment_counter("rollback.early_rebuild");
    const RebuildOptions options{.request_timeout = 1s};
    co_await rebuild_metadata(client, client.get_metadata_store(), cluster_.get_rpc(), options);
  }
  for (Node& node : cluster_.get_nodes()) {
    cluster_.start_node(node);
  }
  for (uint64_t round_count = world_.draw_integer(1, 4); round_count > 0; --round_count) {
    for (VolumeClient& volume : volumes_) {
      requests_.spawn(request_attach(volume, cluster_.draw_node(Role::Agent), true, 0s));
    }
    co_await client.sleep_for(world_.draw_delay({0ms, 4s}));
  }
}

// The operator may forget to stop agents, and never stops the controllers.
Task<> FaultInjector::replace_and_rebuild_metadata(std::optional<KeyValueList> snapshot) {
  std::ranges::for_each(volumes_, &VolumeClient::allow_ends);
  if (metadata_loss_handler_) {
    metadata_loss_handler_();
  }
  VolumeInventory inventory = take_inventory(cluster_);
  metadata_loss_.changed.notify_all();
  damage_.cancel_audit();
  for (Node& node : cluster_.get_nodes()) {
    if (node.role == Role::Agent && world_.draw_boolean(0.5)) {
      Cluster::kill_node(node);
    }
  }
  if (snapshot) {
    world_.get_metadata_service().restore_values(*snapshot);
  } else {
    world_.get_metadata_service().erase_values();
  }
  world_.get_metadata_service().set_change_handler(
      [this] { std::ranges::for_each(volumes_, &VolumeClient::follow_replaced_metadata); });
  if (snapshot) {
    co_await use_metadata_snapshot();
  }
  co_await cluster_.get_client().sleep_for(world_.draw_delay({0ms, 500ms}));
  restart_nodes(cluster_, Role::Server);
  RebuildOptions options{.request_timeout = 1s};
  if (world_.draw_boolean(0.5)) {
    options.backup = MetadataBackup{0, initial_metadata_};
  }
  const auto attempt = [&] { return attempt_rebuild(cluster_, damage_, options, inventory); };
  const Result<void> rebuilt = co_await retry_until_success(cluster_, kOperatorTimeout, attempt);
  if (!rebuilt) {
    cluster_.get_report().add_violation("liveness: cannot rebuild the metadata: {}",
                                        rebuilt.error().message);
  }
  spdlog::info("the metadata is rebuilt");
  world_.get_metadata_service().set_change_handler({});
  restart_nodes(cluster_, Role::Agent);
  for (VolumeClient& volume : volumes_) {
    requests_.spawn(request_attach(volume, draw_attached_agent(), true, draw_duration()));
  }
  metadata_loss_.is_lost = false;
  metadata_loss_.changed.notify_all();
}

}  // namespace firn::sim
