#include "controller/topology.h"

#include <algorithm>
#include <set>

#include "controller/move_plan.h"

namespace firn {
namespace {

// The reserve takes up to a quarter of a disk, so more live data than this fraction may not fit.
constexpr double kSafeFillMax = 0.75;

}  // namespace

void CopysetCounter::add_volume(const VolumeRecord& volume) {
  for (const ColumnMembership& column : volume.columns) {
    uint64_t hash = 0;
    for (size_t index = 0; index < std::min(kReplicaCount, column.members.size()); ++index) {
      hash += hash_pair(0, column.members[index].disk_id);
    }
    hashes_.insert(hash);
  }
}

Topology::Topology(const std::vector<DiskRecord>& disks) {
  // While a server's rack label changes, its disk records have both labels. All take the label of
  // one that is up, so that two disks of a server are never in different domains.
  std::map<std::string, const DiskRecord*> labelled_disks;  // By server.
  for (const DiskRecord& disk : disks) {
    const DiskRecord*& labelled = labelled_disks[disk.server_name];
    labelled = labelled == nullptr || disk.state < labelled->state ? &disk : labelled;
  }
  std::set<std::string> racks;
  for (const auto& [server_name, disk] : labelled_disks) {
    if (disk->state != DiskState::Lost && !disk->rack.empty()) {
      racks.insert(disk->rack);
    }
  }
  std::map<std::string, uint32_t> numbers;
  const auto get_number = [&numbers](const std::string& label) {
    return numbers.try_emplace(label, numbers.size()).first->second;
  };
  std::map<std::string, uint32_t> rack_numbers;
  for (const DiskRecord& disk : disks) {
    const uint32_t server = get_number("server " + disk.server_name);
    const std::string& rack = labelled_disks.at(disk.server_name)->rack;
    const bool has_rack = racks.size() >= kReplicaCount && !rack.empty();
    locations_[disk.id] = {has_rack ? get_number("rack " + rack) : server, server};
    if (!rack.empty()) {
      locations_[disk.id].rack = rack_numbers.try_emplace(rack, rack_numbers.size()).first->second;
    }
  }
}

PlacementDisk Topology::describe_disk(const DiskRecord& disk) const {
  const Location& location = locations_.at(disk.id);
  return {disk.id, location.domain, location.server, disk.capacity_bytes, 0, disk.extent_blocks};
}

void Topology::add_usable_disk(const DiskRecord& disk, uint64_t live_bytes) {
  if (disk.accepts_new_columns()) {
    locations_.at(disk.id).usable_index = usable_disks_.size();
    PlacementDisk& usable = usable_disks_.emplace_back(describe_disk(disk));
    usable.load_bytes = usable.live_bytes = live_bytes;
  }
}

void Topology::add_volume_load(const VolumeRecord& volume, uint64_t column_live_bytes) {
  column_live_bytes_[volume.id] = column_live_bytes;
  for (const ColumnMembership& column : volume.columns) {
    for (const ColumnMember& member : column.members) {
      const auto location = locations_.find(member.disk_id);
      if (location != locations_.end() && location->second.usable_index) {
        PlacementDisk& disk = usable_disks_[*location->second.usable_index];
        disk.load_bytes += volume.size_bytes / volume.columns.size();
        if (member.state == MemberState::Joining) {
          ++disk.joining_count;
          disk.live_bytes += column_live_bytes;
        }
      }
    }
  }
}

bool Topology::is_same_domain(DiskId first_id, DiskId second_id) const {
  const auto first = locations_.find(first_id);
  const auto second = locations_.find(second_id);
  return first != locations_.end() && second != locations_.end() &&
         first->second.domain == second->second.domain;
}

size_t Topology::count_domains(std::span<const DiskId> disk_ids) const {
  size_t count = 0;
  for (size_t index = 0; index < disk_ids.size(); ++index) {
    count += static_cast<size_t>(std::ranges::none_of(disk_ids.first(index), [&](DiskId other_id) {
      return is_same_domain(other_id, disk_ids[index]);
    }));
  }
  return count;
}

// Returns the servers that are in every column of `volume` whose write set is three usable disks.
std::set<uint32_t> Topology::find_common_servers(const VolumeRecord& volume) const {
  std::map<uint32_t, size_t> column_counts;  // By server.
  size_t whole_count = 0;
  for (const ColumnMembership& column : volume.columns) {
    std::set<uint32_t> servers;
    for (const ColumnMember& member : column.members) {
      const auto location = locations_.find(member.disk_id);
      if (member.is_in_write_set() && location != locations_.end() &&
          location->second.usable_index) {
        servers.insert(location->second.server);
      }
    }
    if (servers.size() >= kReplicaCount) {
      ++whole_count;
      for (const uint32_t server : servers) {
        ++column_counts[server];
      }
    }
  }
  std::set<uint32_t> common_servers;
  for (const auto& [server, count] : column_counts) {
    if (count == whole_count) {
      common_servers.insert(server);
    }
  }
  return common_servers;
}

std::optional<std::set<uint32_t>> Topology::find_avoidable_servers(
    const VolumeRecord& volume) const {
  for (const ColumnMembership& column : volume.columns) {
    for (const ColumnMember& member : column.members) {
      if (column.members.size() != kReplicaCount || member.state != MemberState::Active ||
          !has_disk(member.disk_id) || !locations_.at(member.disk_id).usable_index) {
        return std::nullopt;
      }
    }
  }
  std::set<uint32_t> servers = find_common_servers(volume);
  std::erase_if(servers, [this](uint32_t server) {
    std::set<uint32_t> domains;
    for (const PlacementDisk& disk : usable_disks_) {
      if (disk.server != server && domains.size() < kReplicaCount) {
        domains.insert(disk.domain);
      }
    }
    return domains.size() < kReplicaCount;
  });
  return servers;
}

std::optional<DiskId> Topology::assign_replacement(const VolumeRecord& volume,
                                                   const ColumnMembership& membership,
                                                   const std::vector<DiskId>& partner_ids,
                                                   const std::function<bool(DiskId)>& has_space) {
  ReplacementConstraints constraints{.partner_ids = partner_ids,
                                     .extent_blocks_min = volume.extent_blocks};
  if (copyset_count_ >= get_copyset_count_max(usable_disks_.size())) {
    constraints.candidate_count = 1;
  }
  std::set<std::optional<uint32_t>> partner_racks;
  for (const DiskId partner_id : partner_ids) {
    const auto location = locations_.find(partner_id);
    if (location == locations_.end()) {
      return std::nullopt;  // The snapshot is older than the volume record.
    }
    constraints.excluded_domains.push_back(location->second.domain);
    partner_racks.insert(location->second.rack);
  }
  for (const ColumnMember& member : membership.members) {
    constraints.excluded_ids.push_back(member.disk_id);
  }
  const std::set<uint32_t> common_servers = find_common_servers(volume);
  const std::optional<uint32_t> common_rack =
      partner_racks.size() == 1 ? *partner_racks.begin() : std::nullopt;
  std::optional<size_t> index;
  if (common_rack) {
    constraints.is_accepted = [&](const PlacementDisk& disk) {
      return locations_.at(disk.id).rack != common_rack && !common_servers.contains(disk.server) &&
             has_space(disk.id);
    };
    index = choose_replacement(usable_disks_, constraints);
  }
  if (!index) {
    constraints.is_accepted = [&](const PlacementDisk& disk) {
      return !common_servers.contains(disk.server) && has_space(disk.id);
    };
    index = choose_replacement(usable_disks_, constraints);
  }
  if (!index && !common_servers.empty()) {
    constraints.is_accepted = [&](const PlacementDisk& disk) { return has_space(disk.id); };
    index = choose_replacement(usable_disks_, constraints);
  }
  if (index &&
      static_cast<double>(usable_disks_[*index].live_bytes + column_live_bytes_[volume.id]) >
          kSafeFillMax * static_cast<double>(usable_disks_[*index].capacity_bytes)) {
    // A third copy matters more than the bound on the number of triples.
    constraints.candidate_count = usable_disks_.size();
    index = choose_replacement(usable_disks_, constraints);
  }
  if (!index) {
    return std::nullopt;
  }
  usable_disks_[*index].load_bytes += volume.size_bytes / volume.columns.size();
  ++usable_disks_[*index].joining_count;
  usable_disks_[*index].live_bytes += column_live_bytes_[volume.id];
  return usable_disks_[*index].id;
}

}  // namespace firn
