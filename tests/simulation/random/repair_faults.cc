// Faults in the members of a column under repair.
#include <algorithm>

#include "simulation/random/fault_injector.h"

namespace firn::sim {
namespace {

constexpr Duration kJoinPollInterval = 4ms;
constexpr Duration kJoinTimeout = 3s;
constexpr Duration kPromotionPollInterval = 50ms;

// Returns the server and the device of each active member.
std::vector<std::pair<Node*, Disk*>> find_active_disks(Cluster& cluster,
                                                       const ColumnMembership& membership) {
  std::vector<std::pair<Node*, Disk*>> disks;
  for (Node& node : cluster.get_nodes()) {
    for (size_t index = 0; index < node.disk_ids.size(); ++index) {
      const ColumnMember* member = membership.find_member(node.disk_ids[index]);
      if (member != nullptr && member->state == MemberState::Active) {
        disks.emplace_back(&node, node.disks[index]);
      }
    }
  }
  return disks;
}

// Returns the servers of the active members of the first column that satisfies `predicate`.
std::vector<Node*> find_active_servers(
    Cluster& cluster, const std::function<bool(const ColumnMembership&)>& predicate) {
  std::vector<Node*> servers;
  for (const VolumeRecord& volume : cluster.list_records<VolumeRecord>()) {
    const auto column = std::ranges::find_if(volume.columns, predicate);
    if (column == volume.columns.end()) {
      continue;
    }
    for (const auto& [server, disk] : find_active_disks(cluster, *column)) {
      servers.push_back(server);
    }
    break;
  }
  return servers;
}

}  // namespace

// P2 allows the loss of any one replica, so the cluster must never reach this state by itself.
void FaultInjector::wipe_last_active_member() {
  const std::vector<Node*> servers = find_active_servers(
      cluster_, [](const auto& column) { return column.count_members(MemberState::Active) == 1; });
  if (!servers.empty() && damage_.select_server_if_none(*servers.front())) {
    spdlog::info("fault: wipe_last_active_member");
    damage_.wipe_server();
    faults_.spawn(restart_later(*servers.front()));
  }
}

// Stops a server until it is absent, and disturbs a source of the copy when a member joins.
Task<> FaultInjector::disturb_repair_source() {
  Process& client = cluster_.get_client();
  Node& returning_server = cluster_.draw_node(Role::Server);
  Cluster::kill_node(returning_server);
  damage_.take_snapshots();
  co_await client.sleep_for(world_.draw_delay({200ms, 1500ms}));
  cluster_.start_node(returning_server);

  std::vector<Node*> sources;
  Revision revision = 0;
  for (const TimePoint deadline = client.get_time() + kJoinTimeout; sources.size() < 2;) {
    if (client.get_time() > deadline) {
      co_return;
    }
    co_await client.sleep_for(kJoinPollInterval);
    const Revision current_revision = world_.get_metadata_service().get_revision();
    if (std::exchange(revision, current_revision) != current_revision) {
      sources = find_active_servers(cluster_, [](const auto& column) {
        return column.count_members(MemberState::Joining) != 0;
      });
    }
  }
  cluster_.get_report().increment_counter("fault.during_repair");
  world_.get_random().shuffle(sources);
  std::ranges::for_each(volumes_, &VolumeClient::start_burst);
  Node& source = *sources[0];
  std::vector<std::pair<Host*, Host*>> links;
  if (world_.draw_boolean(0.5) && damage_.select_server_if_none(source)) {
    // The old image cannot compare itself with the other source.
    damage_.roll_back_disk();
    cluster_.start_node(source);
    links.emplace_back(&source.get_host(), &sources[1]->get_host());
  } else {
    links.emplace_back(&source.get_host(), &draw_attached_agent().get_host());
    links.emplace_back(&source.get_host(), &returning_server.get_host());
  }
  const DelayRange duration{200ms, 3s};
  co_await block_links(links, duration);
}

// Takes two active members of one column down until stop(), each with its server or only with its
// device. The volume is attached elsewhere, at a random time or once a copy has become active.
Task<> FaultInjector::disable_two_members() {
  VolumeClient& volume = draw_volume();
  const VolumeRecord record = volume.read_record();
  if (record.columns.empty() || std::exchange(has_disabled_members_, true)) {
    co_return;
  }
  const auto index = static_cast<uint32_t>(world_.draw_integer(0, record.columns.size() - 1));
  std::vector<std::pair<Node*, Disk*>> members = find_active_disks(cluster_, record.columns[index]);
  world_.get_random().shuffle(members);
  members.resize(std::min<size_t>(members.size(), 2));
  for (size_t position = 0; position < members.size(); ++position) {
    const auto [server, disk] = members[position];
    if (world_.draw_boolean(position == 0 ? 0.6 : 0.15)) {
      spdlog::info("stopping {}", server->get_name());
      Cluster::kill_node(*server);
    } else if (world_.draw_boolean(0.3) || !damage_.fail_writes(*server, *disk)) {
      spdlog::info("stalling a disk of {}", server->get_name());
      disk->stall(1h);
    }
    if (world_.draw_boolean(0.5)) {
      co_await sleep_random_duration();
    }
  }
  if (world_.draw_boolean(0.3)) {
    requests_.spawn(request_attach(volume, cluster_.draw_node(Role::Agent), true, draw_duration()));
  }
  co_await wait_for_promotion({record.id, index}, record.columns[index]);
  cluster_.get_report().increment_counter("fault.promotion_beside_disabled_members");
  requests_.spawn(request_attach(volume, cluster_.draw_node(Role::Agent), true, draw_duration()));
}

Task<> FaultInjector::wait_for_promotion(ColumnId column_id, ColumnMembership previous) {
  const auto is_promoted = [&](const ColumnMember& member) {
    const ColumnMember* earlier = previous.find_member(member.disk_id);
    return member.state == MemberState::Active &&
           (earlier == nullptr || earlier->state != MemberState::Active);
  };
  const auto has_promotion = [&](const VolumeRecord& record) {
    return record.id == column_id.volume_id && column_id.index < record.columns.size() &&
           std::ranges::any_of(record.columns[column_id.index].members, is_promoted);
  };
  while (std::ranges::none_of(cluster_.list_records<VolumeRecord>(), has_promotion)) {
    co_await cluster_.get_client().sleep_for(kPromotionPollInterval);
  }
}

}  // namespace firn::sim
