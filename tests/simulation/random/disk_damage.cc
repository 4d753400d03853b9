#include "simulation/random/disk_damage.h"

#include <algorithm>

#include "controller/disk_administration.h"
#include "storage/superblock.h"

namespace firn::sim {
namespace {

constexpr DelayRange kOperatorInterval{100ms, 3s};
constexpr size_t kSnapshotCountMax = 3;

}  // namespace

DiskDamage::DiskDamage(Cluster& cluster) : cluster_(cluster), world_(cluster.get_world()) {
  tasks_.spawn(run_operator());
}

Node& DiskDamage::select_server() {
  if (damaged_server_ == nullptr) {
    damaged_server_ = &cluster_.draw_node(Role::Server);
  }
  ++damage_count_;
  return *damaged_server_;
}

bool DiskDamage::select_server_if_none(Node& server) {
  if (damaged_server_ != nullptr) {
    return false;
  }
  damaged_server_ = &server;
  return true;
}

bool DiskDamage::select_server_again(Node& server) {
  select_server_if_none(server);
  return &select_server() == &server;
}

Disk& DiskDamage::draw_disk(const Node& server) {
  const size_t index = world_.draw_integer(0, server.disks.size() - 1);
  spdlog::info("damaging {}/disk{}", server.get_name(), index);
  return *server.disks[index];
}

void DiskDamage::wipe_disk() {
  Node& server = select_server();
  Cluster::cut_power(server);
  draw_disk(server).wipe();
}

void DiskDamage::wipe_server() {
  Node& server = select_server();
  Cluster::cut_power(server);
  std::ranges::for_each(server.disks, &Disk::wipe);
}

void DiskDamage::roll_back_disk() {
  Node& server = select_server();
  Cluster::cut_power(server);
  Disk& disk = draw_disk(server);
  const std::vector<Disk::Image>& images = snapshots_.at(&disk);
  disk.restore_snapshot(images[world_.draw_integer(0, images.size() - 1)]);
}

void DiskDamage::take_snapshots() {
  for (const Node& node : cluster_.get_nodes()) {
    for (const Disk* disk : node.disks) {
      std::vector<Disk::Image>& images = snapshots_[disk];
      if (images.size() == kSnapshotCountMax) {
        images.erase(images.begin() + world_.draw_integer(0, images.size() - 1));
      }
      images.push_back(disk->take_snapshot());
    }
  }
}

void DiskDamage::corrupt_blocks() {
  Node& server = select_server();
  Disk& disk = draw_disk(server);
  has_latent_damage_ = true;
  const double probability = world_.draw_boolean(0.7) ? 0.03 : 0.4;
  for (const uint64_t offset : disk.list_written_offsets()) {
    if (world_.draw_boolean(probability)) {
      const uint64_t position_max = world_.draw_boolean(0.5) ? 63 : Disk::kBlockBytes - 1;
      disk.corrupt_byte(offset + world_.draw_integer(0, position_max));
      // A disk fails once both copies of its superblock are damaged.
      server.needs_restart |= offset == storage::kSuperblockOffsets.back();
    }
  }
}

Disk& DiskDamage::enable_io_errors() {
  Disk& disk = draw_disk(select_server());
  has_latent_damage_ = true;
  DiskConditions& conditions = disk.get_conditions();
  const std::array probabilities{&conditions.read_error_probability,
                                 &conditions.write_error_probability,
                                 &conditions.sync_error_probability};
  *probabilities[world_.draw_integer(0, 2)] = world_.draw_boolean(0.5) ? 0.1 : 1;
  return disk;
}

bool DiskDamage::fail_writes(Node& server, Disk& disk) {
  if (!select_server_again(server)) {
    return false;
  }
  has_latent_damage_ = true;
  server.needs_restart = true;
  disk.get_conditions().write_error_probability = 1;
  return true;
}

Task<> DiskDamage::run_operator() {
  while (true) {
    co_await cluster_.get_client().sleep_for(world_.draw_delay(kOperatorInterval));
    for (Node& node : cluster_.get_nodes()) {
      if (node.role == Role::Server && node.is_running && node.start_result) {
        co_await replace_disks(node);
      }
    }
    // Another task may release the server during the requests.
    if (Node* const server = damaged_server_) {
      const std::vector<DiskId> disk_ids = server->disk_ids;
      for (size_t index = 0; index < disk_ids.size() && server == damaged_server_; ++index) {
        co_await declare_lost_if_column_is_missing(*server, disk_ids[index]);
      }
    }
    co_await release_server_if_healthy();
  }
}

Task<> DiskDamage::release_server_if_healthy() {
  if (damaged_server_ == nullptr || has_latent_damage_ ||
      cluster_.list_records<VolumeRecord>().empty()) {
    co_return;
  }
  const uint64_t previous_damage_count = damage_count_;
  const Result<ClusterHealth> health = co_await cluster_.get_health();
  if (health && health->health == Health::Ok && damage_count_ == previous_damage_count &&
      damaged_server_ != nullptr) {
    spdlog::info("the damage of {} is repaired", damaged_server_->get_name());
    cluster_.get_report().increment_counter("operator.damage_repaired");
    damaged_server_ = nullptr;
  }
}

// Wipes the disks that cannot be opened or are lost, and declares replaced disks lost.
Task<> DiskDamage::replace_disks(Node& server) {
  Report& report = cluster_.get_report();
  const std::vector<DiskRecord> records = cluster_.list_records<DiskRecord>();
  const bool has_started = server.start_result->has_value();
  for (size_t index = 0; index < server.disks.size(); ++index) {
    const bool is_unusable = !has_started || server.disk_ids[index] == 0;
    if (report.evaluate_check("disk_opens", is_unusable,
                              {{"damaged_server", &server == damaged_server_}})) {
      report.add_violation("{} cannot open its undamaged disk{}", server.get_name(), index);
    }
    const auto record = is_unusable
                            ? records.end()
                            : std::ranges::find(records, server.disk_ids[index], &DiskRecord::id);
    if (is_unusable || (record != records.end() && record->state == DiskState::Lost)) {
      spdlog::info("replacing {}/disk{}", server.get_name(), index);
      report.increment_counter(is_unusable ? "operator.unusable_disk_replaced"
                                           : "operator.lost_disk_replaced");
      Cluster::kill_node(server);
      server.disks[index]->wipe();
    }
  }
  if (!server.is_running) {
    cluster_.start_node(server);
    co_return;
  }
  for (const DiskRecord& record : records) {
    // A rebuild's placeholder names no server.
    const auto has_disk = [&](const Node& node) {
      return std::ranges::count(node.disk_ids, record.id) != 0;
    };
    if ((record.server_name == server.get_name() || record.server_name == "unknown") &&
        record.state != DiskState::Lost && std::ranges::none_of(cluster_.get_nodes(), has_disk)) {
      co_await declare_lost(record.id);
    }
  }
}

// Only the operator may reduce a column to one active member, so the controller cannot repair an
// old image that predates its membership in a column with two.
Task<> DiskDamage::declare_lost_if_column_is_missing(Node& server, DiskId disk_id) {
  const std::vector<VolumeRecord> volumes = cluster_.list_records<VolumeRecord>();
  const ListColumnsRequest request{disk_id};
  const auto listing = co_await cluster_.call(server, request, 1s);
  for (const VolumeRecord& volume : volumes) {
    for (uint32_t index = 0; listing && index < volume.columns.size(); ++index) {
      const ColumnMember* member = volume.columns[index].find_member(disk_id);
      const ColumnId column_id{volume.id, index};
      if (member != nullptr && member->state == MemberState::Active &&
          volume.columns[index].count_members(MemberState::Active) == 2 &&
          std::ranges::count(listing->columns, column_id, &ColumnSummary::column_id) == 0) {
        cluster_.get_report().increment_counter("operator.missing_column_found");
        co_await declare_lost(disk_id);
        co_return;
      }
    }
  }
}

Task<> DiskDamage::declare_lost(DiskId disk_id) {
  spdlog::info("declaring disk={:x} lost", disk_id);
  const Result<DiskRecord> result =
      co_await declare_disk_lost(cluster_.get_client().get_metadata_store(), disk_id);
  cluster_.get_report().increment_counter("operator.disk_declared_lost", result ? 1 : 0);
}

}  // namespace firn::sim
