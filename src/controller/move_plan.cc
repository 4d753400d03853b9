#include "controller/move_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <optional>

#include "controller/extent_sizes.h"
#include "controller/placement.h"
#include "format/block.h"

namespace firn {
namespace {

// A column that is larger than the permitted transfer still moves if the difference of the fills
// is this fraction of its effect. Above 0.5 the move is a gain; the rest is a margin against noise.
constexpr double kCoarseMoveFraction = 0.75;
// How many partner disks with a possible transfer are compared by their effect on the copysets.
constexpr size_t kComparedPartnerCountMax = 8;
// With many distinct triples, a complete search would block the controller for seconds. After the
// first number of triples, a plan ends with its first move, and a search after the second number.
constexpr size_t kExaminedTripleCountMax = 400'000;
constexpr size_t kShortSearchTripleCount = 500;

double get_deviation(double fill, double mean_fill) {
  return (fill - mean_fill) / std::max(mean_fill, kMeanFillMin);
}

DiskTriple sort_triple(DiskTriple triple) {
  std::ranges::sort(triple);
  return triple;
}

VolumeId get_volume_id(const MovableColumn& column) {
  return column.id.volume_id;
}

class MovePlanner {
 public:
  explicit MovePlanner(const MovePlanInput& input) : input_(input), columns_(input.columns) {
    disks_.reserve(input.disks.size());
    for (const PlacementDisk& disk : input.disks) {
      disks_by_id_[disk.id] = &disks_.emplace_back(disk);
      if (const auto limit = input.live_bytes_limits.find(disk.id);
          limit != input.live_bytes_limits.end()) {
        disks_.back().live_bytes_max = static_cast<double>(limit->second);
      }
      if (const auto limit = input.column_count_limits.find(disk.id);
          limit != input.column_count_limits.end()) {
        disks_.back().column_count_max = limit->second;
      }
    }
    double used_bytes = 0;
    for (MovableColumn& column : columns_) {
      column.disk_ids = sort_triple(column.disk_ids);
      ++triple_counts_[column.disk_ids];
      column.is_pinned |= !std::ranges::all_of(
          column.disk_ids, [this](DiskId disk_id) { return disks_by_id_.contains(disk_id); });
      for (const DiskId disk_id : column.disk_ids) {
        if (const auto disk = disks_by_id_.find(disk_id); disk != disks_by_id_.end()) {
          disk->second->used_bytes += static_cast<double>(column.used_bytes);
          used_bytes += static_cast<double>(column.used_bytes);
          ++disk->second->column_count;
          if (!column.is_pinned) {
            disk->second->groups[column.disk_ids].push_back(&column);
          }
        }
      }
    }
    double capacity_bytes = 1;
    for (Disk& disk : disks_) {
      if (!input.draining_ids.contains(disk.id)) {
        targets_.push_back(&disk);
        capacity_bytes += disk.get_capacity();
      }
    }
    mean_fill_ = used_bytes / capacity_bytes;
  }

  MovePlan compute_plan() {
    separate_members();
    for (const auto& [volume_id, servers] : input_.server_dependencies) {
      for (const uint32_t server : servers) {
        remove_server_dependency(volume_id, server);
      }
    }
    for (const DiskId disk_id : input_.draining_ids) {
      Disk& source = *disks_by_id_.at(disk_id);
      for (const auto& [triple, columns] : source.groups) {
        move_columns(columns, source, MoveReason::Drain);
      }
    }
    if (input_.rebalances && plan_.moves.empty()) {
      rebalance_disks();
    }
    return std::move(plan_);
  }

 private:
  using Columns = std::vector<MovableColumn*>;

  struct Disk : PlacementDisk {
    explicit Disk(const PlacementDisk& disk) : PlacementDisk(disk) {}
    double get_capacity() const {
      return static_cast<double>(std::max<uint64_t>(capacity_bytes, 1));
    }
    double get_fill(uint64_t added_bytes = 0) const {
      return (used_bytes + static_cast<double>(added_bytes)) / get_capacity();
    }

    double used_bytes = 0;
    double live_bytes_max = std::numeric_limits<double>::infinity();
    size_t column_count = 0;
    size_t column_count_max = SIZE_MAX;
    // The live bytes of the smallest column that rebalancing may move.
    double column_bytes_min = std::numeric_limits<double>::infinity();
    bool has_no_transfer = false;
    std::map<DiskTriple, Columns> groups;  // A column that has moved is pinned.
  };

  // Columns of one triple that move together.
  struct Transfer {
    Disk* source = nullptr;
    Disk* target = nullptr;
    Columns columns;
    double used_bytes = 0;
    int added_triple_count = 0;

    bool is_better_than(const Transfer& other) const {
      return std::pair(added_triple_count, -used_bytes) <
             std::pair(other.added_triple_count, -other.used_bytes);
    }
  };

  static DiskTriple replace_member(DiskTriple triple, const Disk& source, const Disk& target) {
    std::ranges::replace(triple, source.id, target.id);
    return sort_triple(triple);
  }

  // Compares `target` with the members of `triple` other than `source`.
  bool shares_domain(const DiskTriple& triple, const Disk& source, const Disk& target) const {
    return std::ranges::any_of(triple, [&](DiskId disk_id) {
      const Disk& partner = *disks_by_id_.at(disk_id);
      return disk_id != source.id &&
             (partner.domain == target.domain || partner.server == target.server);
    });
  }

  bool fits_domains(const DiskTriple& triple, const Disk& source, const Disk& target) const {
    return &source != &target && !shares_domain(triple, source, target);
  }

  // True if the failure of the target's server would leave the volume without a whole column.
  bool adds_server_dependency(const MovableColumn& column, const Disk& source,
                              const Disk& target) const {
    const auto siblings =
        std::ranges::equal_range(columns_, column.id.volume_id, {}, get_volume_id);
    const auto is_on_target_server = [&](DiskId disk_id) {
      const auto disk = disks_by_id_.find(disk_id);
      return disk != disks_by_id_.end() && disk->second->server == target.server;
    };
    return source.server != target.server && siblings.size() > 1 &&
           std::ranges::all_of(siblings, [&](const MovableColumn& other) {
             return &other == &column || std::ranges::any_of(other.disk_ids, is_on_target_server);
           });
  }

  static bool has_room(const MovableColumn& column, const Disk& target) {
    return target.extent_blocks >= column.extent_blocks &&
           target.column_count < target.column_count_max &&
           target.used_bytes + static_cast<double>(column.used_bytes) <= target.live_bytes_max &&
           target.get_fill(column.used_bytes) <= kTargetFillMax;
  }

  void add_move(MovableColumn& column, Disk& source, Disk& target, MoveReason reason) {
    if (--triple_counts_[column.disk_ids] == 0) {
      triple_counts_.erase(column.disk_ids);
    }
    column.disk_ids = replace_member(column.disk_ids, source, target);
    column.is_pinned = true;
    ++triple_counts_[column.disk_ids];
    source.used_bytes -= static_cast<double>(column.used_bytes);
    target.used_bytes += static_cast<double>(column.used_bytes);
    --source.column_count;
    ++target.column_count;
    plan_.moves.push_back({column.id, source.id, target.id, column.used_bytes, reason});
  }

  // Whether another column on `target` would make the volume fill a disk sooner.
  bool has_largest_share(VolumeId volume_id, const Disk& target) const {
    std::map<DiskId, size_t> column_counts;
    size_t column_count_max = 0;
    for (const MovableColumn& column :
         std::ranges::equal_range(columns_, volume_id, {}, get_volume_id)) {
      for (const DiskId disk_id : column.disk_ids) {
        column_count_max = std::max(column_count_max, ++column_counts[disk_id]);
      }
    }
    return column_counts[target.id] == column_count_max;
  }

  // Counts each column as one further extent, so that empty columns spread too.
  Disk* find_target(const MovableColumn& column, const Disk& source,
                    bool must_leave_server = false) const {
    Disk* best = nullptr;
    std::pair<bool, double> best_cost;
    for (Disk* target : targets_) {
      const uint64_t extent_bytes = uint64_t{target->extent_blocks} * kBlockBytes;
      const double fill =
          target->get_fill(column.used_bytes + (target->column_count * extent_bytes));
      if ((best != nullptr && std::pair(false, fill) >= best_cost) || !has_room(column, *target) ||
          !fits_domains(column.disk_ids, source, *target) ||
          (must_leave_server &&
           (target->server == source.server || has_largest_share(column.id.volume_id, *target)))) {
        continue;
      }
      const std::pair cost(adds_server_dependency(column, source, *target), fill);
      if (best == nullptr || cost < best_cost) {
        best = target;
        best_cost = cost;
      }
    }
    return best;
  }

  // The columns of a triple go to one disk as long as it stays near the mean.
  void move_columns(const Columns& group, Disk& source, MoveReason reason) {
    Disk* target = nullptr;
    for (MovableColumn* column : group) {
      if (column->is_pinned || plan_.moves.size() >= kPlannedMoveCountMax) {
        continue;
      }
      if (target == nullptr || !has_room(*column, *target) ||
          get_deviation(target->get_fill(column->used_bytes), mean_fill_) >
              kRebalanceEndDeviation ||
          adds_server_dependency(*column, source, *target)) {
        target = find_target(*column, source);
      }
      if (target != nullptr) {
        add_move(*column, source, *target, reason);
      } else if (reason == MoveReason::Drain) {
        plan_.blocked_disk_ids.insert(source.id);
      }
    }
  }

  // Of the members that share a failure domain, a draining one leaves, or else the fullest.
  void separate_members() {
    std::vector<Disk*> sources;
    std::ranges::transform(disks_, std::back_inserter(sources), [](Disk& disk) { return &disk; });
    std::ranges::stable_sort(sources, std::greater{}, [this](const Disk* disk) {
      return std::pair(input_.draining_ids.contains(disk->id), disk->get_fill());
    });
    for (Disk* source : sources) {
      for (const auto& [triple, columns] : source->groups) {
        if (shares_domain(triple, *source, *source)) {
          move_columns(columns, *source, MoveReason::Separation);
        }
      }
    }
  }

  // A move adds no other dependency, so repeated plans end.
  void remove_server_dependency(VolumeId volume_id, uint32_t server) {
    for (MovableColumn& column : std::ranges::equal_range(columns_, volume_id, {}, get_volume_id)) {
      if (column.is_pinned || plan_.moves.size() >= kPlannedMoveCountMax) {
        continue;
      }
      for (const DiskId disk_id : column.disk_ids) {
        Disk& source = *disks_by_id_.at(disk_id);
        Disk* target = source.server == server ? find_target(column, source, true) : nullptr;
        if (target != nullptr && !adds_server_dependency(column, source, *target)) {
          add_move(column, source, *target, MoveReason::Separation);
          return;
        }
      }
    }
  }

  // Half the width of the final band, as a fill.
  double get_margin() const { return kRebalanceEndDeviation * std::max(mean_fill_, kMeanFillMin); }

  static double get_leveling_bytes(const Disk& source, const Disk& target) {
    return (source.get_fill() - target.get_fill()) /
           (1 / source.get_capacity() + 1 / target.get_capacity());
  }

  // Excludes the smallest columns whose live data together is less than half of the margin.
  void exclude_small_columns(Disk& disk) const {
    std::vector<double> sizes;
    for (const auto& [triple, group] : disk.groups) {
      for (const MovableColumn* column : group) {
        if (!input_.held_members.contains({column->id, disk.id})) {
          sizes.push_back(static_cast<double>(column->get_live_bytes()));
        }
      }
    }
    std::ranges::sort(sizes);
    double negligible_bytes = get_margin() / 2 * disk.get_capacity();
    for (const double bytes : sizes) {
      negligible_bytes -= bytes;
      if (negligible_bytes < 0) {
        disk.column_bytes_min = bytes;
        return;
      }
    }
  }

  // Takes the columns that keep both disks inside the final band, or else a single larger one.
  Transfer select_columns(const Columns& group, Disk& source, Disk& target) const {
    const double margin = get_margin();
    const double leveling_bytes = get_leveling_bytes(source, target);
    const double bytes_max =
        std::min({leveling_bytes, (source.get_fill() - mean_fill_ + margin) * source.get_capacity(),
                  target.live_bytes_max - target.used_bytes,
                  (std::min(mean_fill_ + margin, kTargetFillMax) - target.get_fill()) *
                      target.get_capacity()});
    Transfer transfer{&source, &target};
    MovableColumn* smallest = nullptr;
    for (MovableColumn* column : group) {
      const auto bytes = static_cast<double>(column->used_bytes);
      if (column->is_pinned ||
          static_cast<double>(column->get_live_bytes()) < source.column_bytes_min ||
          kCoarseMoveFraction * bytes >= leveling_bytes || !has_room(*column, target) ||
          !can_fill_disk(column->extent_blocks, target) ||
          input_.held_members.contains({column->id, source.id}) ||
          adds_server_dependency(*column, source, target)) {
        continue;
      }
      if (transfer.used_bytes + bytes <= bytes_max &&
          target.column_count + transfer.columns.size() < target.column_count_max) {
        transfer.columns.push_back(column);
        transfer.used_bytes += bytes;
      } else if (smallest == nullptr || column->used_bytes < smallest->used_bytes) {
        smallest = column;
      }
    }
    if (transfer.used_bytes == 0 && smallest != nullptr) {
      transfer.columns = {smallest};
      transfer.used_bytes = static_cast<double>(smallest->used_bytes);
    }
    return transfer;
  }

  std::optional<Transfer> find_transfer(Disk& source, Disk& target) {
    // Every pair of disks may be tried, so one without a transfer must cost almost nothing.
    if (kCoarseMoveFraction * source.column_bytes_min >= get_leveling_bytes(source, target)) {
      return std::nullopt;
    }
    plan_.examined_triple_count += source.groups.size();
    std::optional<Transfer> best;
    const bool may_add_triple = triple_counts_.size() < get_copyset_count_max(targets_.size());
    for (const auto& [triple, group] : source.groups) {
      if (!fits_domains(triple, source, target)) {
        continue;
      }
      Transfer transfer = select_columns(group, source, target);
      if (transfer.used_bytes == 0) {
        continue;
      }
      transfer.added_triple_count =
          static_cast<int>(!triple_counts_.contains(replace_member(triple, source, target))) -
          static_cast<int>(triple_counts_.at(triple) == transfer.columns.size());
      if ((transfer.added_triple_count <= 0 || may_add_triple) &&
          (!best || transfer.is_better_than(*best))) {
        best = std::move(transfer);
      }
    }
    return best;
  }

  // Tries the disks at the other end of `targets_`, which is in ascending order of fill.
  std::optional<Transfer> find_transfer(Disk& disk) {
    const bool is_source = disk.get_fill() > mean_fill_;
    std::optional<Transfer> best;
    size_t compared_count = 0;
    const size_t end_count =
        std::max(kExaminedTripleCountMax, plan_.examined_triple_count + kShortSearchTripleCount);
    for (size_t index = 0;
         compared_count < kComparedPartnerCountMax && plan_.examined_triple_count < end_count;
         ++index) {
      Disk& partner = *targets_[is_source ? index : targets_.size() - 1 - index];
      if (&partner == &disk) {
        break;
      }
      auto transfer = is_source ? find_transfer(disk, partner) : find_transfer(partner, disk);
      compared_count += transfer ? 1 : 0;
      if (transfer && (!best || transfer->added_triple_count < best->added_triple_count)) {
        best = std::move(transfer);
      }
    }
    return best;
  }

  void rebalance_disks() {
    const auto get_urgency = [this](const Disk* disk) {
      return disk->has_no_transfer ? 0 : std::abs(get_deviation(disk->get_fill(), mean_fill_));
    };
    const auto get_order = [](const Disk* disk) { return std::pair(disk->get_fill(), disk->id); };
    std::ranges::sort(targets_, {}, get_order);
    for (Disk* disk : targets_) {
      exclude_small_columns(*disk);
    }
    while (!targets_.empty() && plan_.moves.size() < kPlannedMoveCountMax &&
           (plan_.moves.empty() || plan_.examined_triple_count < kExaminedTripleCountMax)) {
      Disk& disk = **std::ranges::max_element(targets_, {}, get_urgency);
      if (get_urgency(&disk) <= kRebalanceEndDeviation) {
        return;
      }
      const std::optional<Transfer> transfer = find_transfer(disk);
      if (!transfer) {
        disk.has_no_transfer = true;
        continue;
      }
      std::erase(targets_, transfer->source);
      std::erase(targets_, transfer->target);
      for (MovableColumn* column : transfer->columns) {
        // An earlier column of the transfer may belong to the same volume.
        if (!adds_server_dependency(*column, *transfer->source, *transfer->target)) {
          add_move(*column, *transfer->source, *transfer->target, MoveReason::Rebalancing);
        }
      }
      for (Disk* changed : {transfer->source, transfer->target}) {
        targets_.insert(std::ranges::lower_bound(targets_, get_order(changed), {}, get_order),
                        changed);
      }
    }
  }

  const MovePlanInput& input_;
  std::vector<MovableColumn> columns_;
  std::vector<Disk> disks_;
  std::vector<Disk*> targets_;                             // The disks that do not drain.
  absl::flat_hash_map<DiskId, Disk*> disks_by_id_;         // Never iterated.
  absl::flat_hash_map<DiskTriple, size_t> triple_counts_;  // Never iterated.
  double mean_fill_ = 0;
  MovePlan plan_;
};

}  // namespace

MovePlan plan_moves(const MovePlanInput& input) {
  return MovePlanner(input).compute_plan();
}

bool needs_rebalancing(std::span<const PlacementDisk> disks) {
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  for (const PlacementDisk& disk : disks) {
    used_bytes += disk.load_bytes;
    capacity_bytes += disk.capacity_bytes;
  }
  const auto divide = [](uint64_t used, uint64_t capacity) {
    return static_cast<double>(used) / static_cast<double>(std::max<uint64_t>(capacity, 1));
  };
  return std::ranges::any_of(disks, [&](const PlacementDisk& disk) {
    return std::abs(get_deviation(divide(disk.load_bytes, disk.capacity_bytes),
                                  divide(used_bytes, capacity_bytes))) > kRebalanceStartDeviation;
  });
}

size_t get_copyset_count_max(size_t disk_count) {
  return disk_count <= kSmallClusterDiskCountMax
             ? SIZE_MAX
             : 2 * size_t{kCopysetLayerCount} * disk_count / kReplicaCount;
}

}  // namespace firn
