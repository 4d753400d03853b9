#include "controller/space_usage.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <set>
#include <unordered_map>

#include "controller/cluster_health.h"
#include "controller/topology.h"

namespace firn {
namespace {

// Above this fraction of the usable bytes, cleaning costs too much for the peak write rate. It
// applies to the mean after a loss, because writes avoid a single disk that is fuller.
constexpr double kRebuiltFillMax = 0.85;

using DomainBytes = std::map<uint32_t, uint64_t>;  // By failure domain.

// Returns how much data fits in `domains`, each of which holds at most one of its replicas.
uint64_t compute_replicated_capacity(const DomainBytes& domains,
                                     size_t replica_count = kReplicaCount) {
  if (domains.size() < replica_count) {
    return 0;
  }
  std::vector<uint64_t> sizes;
  std::ranges::transform(domains, std::back_inserter(sizes), &DomainBytes::value_type::second);
  std::ranges::partial_sort(sizes, std::next(sizes.begin(), static_cast<ptrdiff_t>(replica_count)),
                            std::greater{});
  uint64_t remaining_bytes = std::reduce(sizes.begin(), sizes.end());
  uint64_t capacity_bytes = UINT64_MAX;
  // The largest `index` domains hold at most `index` replicas, and the others the rest.
  for (size_t index = 0; index < replica_count; ++index) {
    capacity_bytes = std::min(capacity_bytes, remaining_bytes / (replica_count - index));
    remaining_bytes -= sizes[index];
  }
  return capacity_bytes;
}

bool is_working(const DiskReport& disk) {
  return disk.status && disk.status->failure.empty();
}

// Includes the domains that are down or lost.
size_t count_domains(const ClusterHealth& cluster, const Topology& topology) {
  std::set<uint32_t> domains;
  for (const DiskReport& disk : cluster.disks) {
    domains.insert(topology.describe_disk(disk.record).domain);
  }
  return domains.size();
}

// Returns the occupied bytes of one replica. A missing replica is assumed to have the mean size.
uint64_t estimate_live_bytes(const ClusterHealth& cluster) {
  uint64_t live_bytes = 0;
  std::set<DiskId> working_ids;
  for (const DiskReport& disk : cluster.disks) {
    if (is_working(disk)) {
      live_bytes += disk.space.get_occupied_bytes();
      working_ids.insert(disk.record.id);
    }
  }
  uint64_t column_count = 0;
  uint64_t replica_count = 0;
  for (const VolumeReport& volume : cluster.volumes) {
    column_count += volume.record.columns.size();
    for (const ColumnMembership& column : volume.record.columns) {
      replica_count += std::ranges::count_if(column.members, [&](const ColumnMember& member) {
        return member.state == MemberState::Active && working_ids.contains(member.disk_id);
      });
    }
  }
  return replica_count == 0 ? live_bytes / kReplicaCount
                            : static_cast<uint64_t>(static_cast<double>(live_bytes) *
                                                    static_cast<double>(column_count) /
                                                    static_cast<double>(replica_count));
}

// Estimates how full a repair makes its targets, each of which must hold a whole column. A fill is
// a fraction of the disk's maximum live bytes.
class RebuildModel {
 public:
  void add_disk(DiskId disk_id, uint32_t domain, const DiskSpace& space) {
    const auto limit_bytes = static_cast<double>(std::max<uint64_t>(space.get_live_bytes_max(), 1));
    disks_[disk_id] = {domain, limit_bytes};
    set_fill(disk_id, static_cast<double>(space.get_occupied_bytes()) / limit_bytes);
  }

  // Call it after the last add_disk().
  void add_volume(const VolumeRecord& record, const SpaceAccounts& accounts) {
    for (uint32_t index = 0; index < record.columns.size(); ++index) {
      const ColumnMembership& column = record.columns[index];
      const uint64_t live_bytes = accounts.get_column_bytes({record.id, index});
      for (const ColumnMember& member : column.members) {
        const auto disk = disks_.find(member.disk_id);
        if (disk != disks_.end() && member.is_in_write_set() && live_bytes > 0) {
          disk->second.replicas.push_back({live_bytes, &column});
        }
      }
    }
  }

  // Returns the highest fill of a disk that receives a column, or 0 if none does.
  double compute_target_fill(const std::set<DiskId>& lost_ids) {
    std::map<DiskId, double> original_fills;
    std::vector<Replica> replicas;
    for (const DiskId disk_id : lost_ids) {
      original_fills[disk_id] = disks_.at(disk_id).fill;
      std::ranges::copy(disks_.at(disk_id).replicas, std::back_inserter(replicas));
      set_fill(disk_id, kLostFill);
    }
    std::ranges::stable_sort(replicas, std::greater{}, &Replica::live_bytes);
    double fill_max = 0;
    // Each column must fit outside the failure domains of its other members.
    for (const Replica& replica : replicas) {
      if (const std::optional<DiskId> target_id = find_target(*replica.column, lost_ids)) {
        fill_max = std::max(fill_max, disks_.at(*target_id).get_fill_with(replica));
      }
    }
    // All columns must fit together, on whichever disks are the least filled.
    for (const Replica& replica : replicas) {
      if (const auto [fill, target_id] = *domain_minima_.begin(); fill < kLostFill) {
        original_fills.try_emplace(target_id, fill);
        set_fill(target_id, disks_.at(target_id).get_fill_with(replica));
        fill_max = std::max(fill_max, disks_.at(target_id).fill);
      }
    }
    for (const auto& [disk_id, fill] : original_fills) {
      set_fill(disk_id, fill);
    }
    return fill_max;
  }

 private:
  static constexpr double kLostFill = std::numeric_limits<double>::infinity();

  struct Replica {
    uint64_t live_bytes = 0;
    const ColumnMembership* column = nullptr;
  };

  struct Disk {
    uint32_t domain = 0;
    double limit_bytes = 0;
    double fill = 0;
    std::vector<Replica> replicas;

    double get_fill_with(const Replica& replica) const {
      return fill + (static_cast<double>(replica.live_bytes) / limit_bytes);
    }
  };

  using DiskOrder = std::set<std::pair<double, DiskId>>;  // By fill.

  void set_fill(DiskId disk_id, double fill) {
    Disk& disk = disks_.at(disk_id);
    DiskOrder& order = domain_disks_[disk.domain];
    if (!order.empty()) {
      domain_minima_.erase(*order.begin());
    }
    order.erase({std::exchange(disk.fill, fill), disk_id});
    order.emplace(fill, disk_id);
    domain_minima_.insert(*order.begin());
  }

  std::optional<DiskId> find_target(const ColumnMembership& column,
                                    const std::set<DiskId>& lost_ids) const {
    for (const auto& [fill, disk_id] : domain_minima_) {
      const uint32_t domain = disks_.at(disk_id).domain;
      const auto is_partner_in_domain = [&](const ColumnMember& member) {
        const auto disk = disks_.find(member.disk_id);
        return member.is_in_write_set() && !lost_ids.contains(member.disk_id) &&
               disk != disks_.end() && disk->second.domain == domain;
      };
      if (fill < kLostFill && std::ranges::none_of(column.members, is_partner_in_domain)) {
        return disk_id;
      }
    }
    return std::nullopt;
  }

  std::unordered_map<DiskId, Disk> disks_;  // Never iterated.
  std::map<uint32_t, DiskOrder> domain_disks_;
  DiskOrder domain_minima_;  // The least filled disk of each failure domain.
};

}  // namespace

uint64_t get_used_bytes(const VolumeRecord& record, const VolumeStatus* status) {
  if (status != nullptr && status->used_bytes) {
    return *status->used_bytes;
  }
  // Release 0.1.0 recorded none.
  return record.used_bytes.value_or(compute_volume_space(record, status).mean_live_bytes *
                                    record.columns.size());
}

void compute_disk_spaces(ClusterHealth& cluster) {
  std::vector<SpaceAccounts::Volume> volumes;
  volumes.reserve(cluster.volumes.size());
  for (const VolumeReport& volume : cluster.volumes) {
    const VolumeStatus* status = volume.status ? &*volume.status : nullptr;
    volumes.push_back({&volume.record, compute_volume_space(volume.record, status)});
  }
  std::vector<SpaceAccounts::Disk> disks;
  for (const DiskReport& disk : cluster.disks) {
    if (disk.status) {
      disks.push_back({disk.record.id, &*disk.status});
    }
  }
  cluster.space_accounts = {volumes, disks};
  for (DiskReport& disk : cluster.disks) {
    disk.space = disk.status ? cluster.space_accounts.get_disk_space(disk.record.id, *disk.status)
                             : DiskSpace();
  }
}

std::vector<DiskSpace> divide_shared_space(const std::vector<const DiskReport*>& disks) {
  std::map<uint64_t, uint64_t> claimed_bytes;  // By file system.
  for (const DiskReport* disk : disks) {
    if (const std::optional<SharedSpace>& shared = disk->status->shared_space) {
      claimed_bytes[shared->file_system_id] += shared->claimed_bytes;
    }
  }
  std::vector<DiskSpace> spaces;
  for (const DiskReport* disk : disks) {
    DiskSpace& space = spaces.emplace_back(disk->space);
    const std::optional<SharedSpace>& shared = disk->status->shared_space;
    if (shared && claimed_bytes[shared->file_system_id] > shared->free_bytes) {
      const double available_fraction = static_cast<double>(shared->free_bytes) /
                                        static_cast<double>(claimed_bytes[shared->file_system_id]);
      space.usable_bytes = subtract_saturating(
          space.usable_bytes, static_cast<uint64_t>(static_cast<double>(shared->claimed_bytes) *
                                                    (1 - available_fraction)));
    }
  }
  return spaces;
}

ClusterSpace compute_cluster_space(const ClusterHealth& cluster) {
  const Topology topology(list_disk_records(cluster));
  DomainBytes limits;
  DomainBytes free_space;
  std::map<std::string, DomainBytes> losses;  // What each server and rack adds to `limits`.
  DomainBytes column_limits;                  // These two count columns instead of bytes.
  std::map<std::string, DomainBytes> column_losses;
  std::map<uint32_t, std::set<std::string>> domain_servers;
  std::map<std::string, std::set<DiskId>> lost_ids;
  RebuildModel model;
  std::vector<const DiskReport*> disks;
  for (const DiskReport& disk : cluster.disks) {
    if (is_working(disk) && !disk.record.draining) {
      disks.push_back(&disk);
    }
  }
  const std::vector<DiskSpace> spaces = divide_shared_space(disks);
  for (size_t index = 0; index < disks.size(); ++index) {
    const DiskReport& disk = *disks[index];
    const PlacementDisk location = topology.describe_disk(disk.record);
    const uint64_t limit_bytes = spaces[index].get_live_bytes_max();
    limits[location.domain] += limit_bytes;
    free_space[location.domain] +=
        subtract_saturating(limit_bytes, disk.space.get_occupied_bytes());
    domain_servers[location.domain].insert(disk.record.server_name);
    column_limits[location.domain] += disk.space.column_count_max;
    const auto add_to_loss = [&](const std::string& name) {
      losses[name][location.domain] += limit_bytes;
      column_losses[name][location.domain] += disk.space.column_count_max;
      lost_ids[name].insert(disk.record.id);
    };
    add_to_loss("server " + disk.record.server_name);
    if (location.domain != location.server) {
      add_to_loss("rack " + disk.record.rack);
    }
    // A single column may take more than its disk's share of a file system.
    model.add_disk(disk.record.id, location.domain, disk.space);
  }
  uint64_t column_count = 0;
  for (const VolumeReport& volume : cluster.volumes) {
    model.add_volume(volume.record, cluster.space_accounts);
    column_count += volume.record.columns.size();
  }
  const uint64_t live_bytes = estimate_live_bytes(cluster);
  // Writes continue on two copies while the third failure domain is down.
  const size_t copy_count =
      limits.size() < kReplicaCount && count_domains(cluster, topology) >= kReplicaCount
          ? kReplicaCount - 1
          : kReplicaCount;
  ClusterSpace space{
      std::min(compute_replicated_capacity(free_space, copy_count),
               subtract_saturating(compute_replicated_capacity(limits, copy_count), live_bytes))};
  for (const auto& [name, lost_limits] : losses) {
    DomainBytes remaining = limits;
    for (const auto& [domain, limit_bytes] : lost_limits) {
      remaining[domain] -= limit_bytes;
      if (name.starts_with("rack ") || domain_servers[domain].size() == 1) {
        remaining.erase(domain);
      }
    }
    // New data spreads over all disks, and a column must also fit on a single one.
    const auto capacity_bytes = static_cast<double>(compute_replicated_capacity(remaining));
    const double target_fill = model.compute_target_fill(lost_ids.at(name));
    int64_t headroom_bytes = std::llround(std::min(
        (capacity_bytes * kRebuiltFillMax / kLiveFillMax) - static_cast<double>(live_bytes),
        capacity_bytes * (1 - target_fill)));
    DomainBytes remaining_columns = column_limits;
    for (const auto& [domain, count] : column_losses.at(name)) {
      remaining_columns[domain] -= count;
    }
    const uint64_t excess_count =
        subtract_saturating(column_count, compute_replicated_capacity(remaining_columns));
    if (excess_count > 0) {
      const uint64_t excess_bytes = std::max<uint64_t>(live_bytes / column_count, 1) * excess_count;
      headroom_bytes = std::min(headroom_bytes, -static_cast<int64_t>(excess_bytes));
    }
    if (remaining.size() >= kReplicaCount &&
        (!space.worst_loss || headroom_bytes < space.worst_loss->headroom_bytes)) {
      space.worst_loss = {name, headroom_bytes, excess_count};
    }
  }
  return space;
}

}  // namespace firn
