// A snapshot of the cluster's failure domains and of the disks that may receive columns.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "controller/placement.h"
#include "metadata/records.h"

namespace firn {

// Counts the distinct disk triples of columns. A column's triple is its first three members.
class CopysetCounter {
 public:
  void add_volume(const VolumeRecord& volume);
  size_t get_count() const { return hashes_.size(); }

 private:
  absl::flat_hash_set<uint64_t> hashes_;  // Never iterated.
};

class Topology {
 public:
  // Failure domains are racks if the disks that are not lost have at least three rack labels, and
  // otherwise servers. A server without a label is a domain of its own. No disk is usable yet.
  explicit Topology(const std::vector<DiskRecord>& disks);

  // Returns the disk with its failure domain and no load.
  PlacementDisk describe_disk(const DiskRecord& disk) const;
  // Ignores a disk that drains or is in maintenance.
  void add_usable_disk(const DiskRecord& disk, uint64_t live_bytes);
  // Adds the provisioned bytes of `volume` to the load of its usable members, and
  // `column_live_bytes` to the live bytes of each joining one.
  void add_volume_load(const VolumeRecord& volume, uint64_t column_live_bytes = 0);

  // At or above get_copyset_count_max(), all columns of a pair get the same replacement, so repairs
  // are slower and add no triple.
  void set_copyset_count(size_t count) { copyset_count_ = count; }

  std::span<const PlacementDisk> get_usable_disks() const { return usable_disks_; }
  bool has_disk(DiskId disk_id) const { return locations_.contains(disk_id); }
  bool is_same_domain(DiskId first_id, DiskId second_id) const;
  // Counts the disks that share no failure domain with an earlier one of `disk_ids`.
  size_t count_domains(std::span<const DiskId> disk_ids) const;
  // Returns the servers that are in every column of `volume`, although the other usable disks span
  // enough failure domains for a column. Returns nothing unless all members are active and usable.
  std::optional<std::set<uint32_t>> find_avoidable_servers(const VolumeRecord& volume) const;

  // Returns a usable disk that is not in `membership`, outside the failure domains of
  // `partner_ids` and accepted by `has_space`, and adds one column of `volume` to its load. Prefers
  // one outside the rack of all partners, and without whose server the volume keeps a whole column.
  std::optional<DiskId> assign_replacement(
      const VolumeRecord& volume, const ColumnMembership& membership,
      const std::vector<DiskId>& partner_ids,
      const std::function<bool(DiskId)>& has_space = [](DiskId) { return true; });

 private:
  struct Location {
    uint32_t domain = 0;
    uint32_t server = 0;
    std::optional<uint32_t> rack;  // Also if racks are no failure domains.
    std::optional<size_t> usable_index;
  };

  std::set<uint32_t> find_common_servers(const VolumeRecord& volume) const;

  std::unordered_map<DiskId, Location> locations_;
  std::vector<PlacementDisk> usable_disks_;
  std::unordered_map<VolumeId, uint64_t> column_live_bytes_;
  size_t copyset_count_ = 0;
};

}  // namespace firn
