#include "controller/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/random.h"
#include "base/units.h"
#include "format/root.h"

namespace firn {
namespace {

constexpr size_t kExchangeCountMax = 2048;
// Up to this fraction of live data, the speed of a repair matters more than the fill of its
// targets.
constexpr double kAmpleFillMax = 0.6;

using Columns = std::vector<Copyset>;
using DiskPool = std::vector<const PlacementDisk*>;

double get_utilization(const PlacementDisk& disk, uint64_t added_bytes) {
  return static_cast<double>(disk.load_bytes + added_bytes) /
         static_cast<double>(std::max<uint64_t>(disk.capacity_bytes, 1));
}

double get_live_fill(const PlacementDisk& disk) {
  return static_cast<double>(disk.live_bytes) /
         static_cast<double>(std::max<uint64_t>(disk.capacity_bytes, 1));
}

bool has_disk(const Copyset& column, const PlacementDisk* disk) {
  return std::ranges::find(column, disk) != column.end();
}

size_t count_uses(const Columns& columns, const PlacementDisk* disk) {
  return std::ranges::count_if(columns,
                               [disk](const Copyset& column) { return has_disk(column, disk); });
}

// Builds a column from the disks of `pool` with the lowest `get_cost(disk, members so far)`.
template <typename CostFunction>
std::optional<Copyset> build_column(DiskPool pool, CostFunction get_cost) {
  Copyset column{};
  for (const PlacementDisk*& member : column) {
    if (pool.empty()) {
      return std::nullopt;
    }
    member = *std::ranges::min_element(
        pool, {}, [&](const PlacementDisk* disk) { return get_cost(disk, column); });
    std::erase_if(pool, [&](const PlacementDisk* disk) { return disk->domain == member->domain; });
  }
  return column;
}

// Takes the least loaded copysets of the layer in which they are least loaded.
Columns select_copysets(std::span<const PlacementDisk> disks, uint32_t stripe_width,
                        uint64_t column_bytes, SeededRandom& random,
                        std::vector<CopysetLayer>& layers) {
  // The square makes one nearly full disk outweigh two empty ones.
  const auto get_cost = [column_bytes](const Copyset& column) {
    double cost = 0;
    for (const PlacementDisk* disk : column) {
      cost += get_utilization(*disk, column_bytes) * get_utilization(*disk, column_bytes);
    }
    return cost;
  };
  Columns best_columns;
  double best_cost = 0;
  for (uint32_t layer_index = 0; layer_index < kCopysetLayerCount; ++layer_index) {
    if (layers.size() == layer_index) {
      layers.push_back(compute_copyset_layer(disks, layer_index));
    }
    CopysetLayer layer = layers[layer_index];
    Columns columns;
    std::set<DiskId> covered_ids;
    double cost = 0;
    for (Columns* candidates : {&layer.disjoint, &layer.overlapping}) {
      random.shuffle(*candidates);
      std::ranges::stable_sort(*candidates, {}, get_cost);
      for (size_t index = 0; index < candidates->size() && covered_ids.size() < stripe_width;
           ++index) {
        columns.push_back((*candidates)[index]);
        cost += get_cost(columns.back());
        std::ranges::transform(columns.back(), std::inserter(covered_ids, covered_ids.end()),
                               &PlacementDisk::id);
      }
    }
    if (covered_ids.size() >= stripe_width && (best_columns.empty() || cost < best_cost)) {
      best_columns = std::move(columns);
      best_cost = cost;
    }
  }
  return best_columns;
}

// Takes `count` disks, from all failure domains and servers in turn, least loaded first.
DiskPool select_disks(DiskPool candidates, size_t count, uint64_t column_bytes) {
  DiskPool selected;
  while (selected.size() < count) {
    selected.push_back(*std::ranges::min_element(candidates, {}, [&](const PlacementDisk* disk) {
      return std::tuple(std::ranges::count(selected, disk->domain, &PlacementDisk::domain),
                        std::ranges::count(selected, disk->server, &PlacementDisk::server),
                        get_utilization(*disk, column_bytes));
    }));
    std::erase(candidates, selected.back());
  }
  return selected;
}

// Builds one column per disk. Each disk is in three columns, unless one failure domain has more
// than a third of the disks.
Columns build_overlapping_columns(const DiskPool& pool) {
  std::map<DiskId, size_t> use_counts;
  std::map<uint32_t, int64_t> domain_surpluses;  // Uses minus three per disk.
  std::map<std::pair<DiskId, DiskId>, size_t> pair_counts;
  for (const PlacementDisk* disk : pool) {
    domain_surpluses[disk->domain] -= kReplicaCount;
  }
  const auto get_cost = [&](const PlacementDisk* disk, const Copyset& partners) {
    size_t pair_count = 0;
    for (const PlacementDisk* partner : partners) {
      pair_count += partner == nullptr ? 0 : pair_counts[{partner->id, disk->id}];
    }
    return std::tuple(domain_surpluses[disk->domain], use_counts[disk->id], pair_count);
  };
  Columns columns;
  while (columns.size() < pool.size()) {
    columns.push_back(build_column(pool, get_cost).value());
    for (const PlacementDisk* disk : columns.back()) {
      ++use_counts[disk->id];
      ++domain_surpluses[disk->domain];
      for (const PlacementDisk* partner : columns.back()) {
        ++pair_counts[{partner->id, disk->id}];
      }
    }
  }
  return columns;
}

// Counts the pairs of disks whose failure would leave no whole column.
size_t count_blocking_pairs(const Columns& columns, const DiskPool& pool) {
  size_t count = 0;
  for (size_t first = 0; first < pool.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      count += static_cast<size_t>(std::ranges::all_of(columns, [&](const Copyset& column) {
        return has_disk(column, pool[first]) || has_disk(column, pool[second]);
      }));
    }
  }
  return count;
}

bool has_distinct_domains(const Copyset& column) {
  return std::set{column[0]->domain, column[1]->domain, column[2]->domain}.size() == kReplicaCount;
}

// Exchanges members between columns, which keeps each disk's load, to remove blocking pairs.
Columns select_overlapping_columns(const DiskPool& pool, SeededRandom& random) {
  if (pool.size() == kReplicaCount) {
    return {{pool[0], pool[1], pool[2]}};
  }
  Columns columns = build_overlapping_columns(pool);
  size_t pair_count = count_blocking_pairs(columns, pool);
  for (size_t attempt = 0; attempt < kExchangeCountMax && pair_count > 0; ++attempt) {
    Columns changed = columns;
    Copyset& first = changed[random.generate_below(changed.size())];
    Copyset& second = changed[random.generate_below(changed.size())];
    const size_t first_index = random.generate_below(kReplicaCount);
    std::swap(first.at(first_index), second.at(random.generate_below(kReplicaCount)));
    if (const size_t count = count_blocking_pairs(changed, pool);
        count <= pair_count && has_distinct_domains(first) && has_distinct_domains(second)) {
      columns = std::move(changed);
      pair_count = count;
    }
  }
  return columns;
}

// Adds a column without each server that is in all columns, on the volume's own disks if possible.
void remove_server_dependencies(Columns& columns, const DiskPool& all_disks) {
  const auto get_cost = [&](const PlacementDisk* disk, const Copyset& /*partners*/) {
    const size_t use_count = count_uses(columns, disk);
    return std::tuple(use_count == 0, use_count, get_utilization(*disk, 0));
  };
  for (const PlacementDisk* member : Copyset(columns.front())) {
    const auto is_on_server = [&](const PlacementDisk* disk) {
      return disk->server == member->server;
    };
    if (std::ranges::all_of(columns, [&](const Copyset& column) {
          return std::ranges::any_of(column, is_on_server);
        })) {
      DiskPool pool = all_disks;
      std::erase_if(pool, is_on_server);
      if (const std::optional<Copyset> column = build_column(pool, get_cost)) {
        columns.push_back(*column);
      }
    }
  }
}

using UseCounts = std::map<const PlacementDisk*, size_t>;  // Never iterated.

size_t get_use_count(const UseCounts& use_counts, const PlacementDisk* disk) {
  const auto entry = use_counts.find(disk);
  return entry == use_counts.end() ? 0 : entry->second;
}

// Prefers the disks that are in the fewest of `columns`, and then pairs that share the fewest.
std::optional<Copyset> build_added_column(const DiskPool& pool, const Columns& columns) {
  return build_column(pool, [&](const PlacementDisk* disk, const Copyset& partners) {
    const auto pair_count = std::ranges::count_if(columns, [&](const Copyset& column) {
      return has_disk(column, disk) && std::ranges::find_first_of(column, partners) != column.end();
    });
    return std::tuple(count_uses(columns, disk), pair_count, get_utilization(*disk, 0));
  });
}

// Prefers the copyset with the most disks that the volume does not use yet.
std::optional<Copyset> select_added_copyset(const Columns& copysets, const UseCounts& use_counts) {
  const auto best = std::ranges::min_element(copysets, {}, [&](const Copyset& copyset) {
    std::tuple<size_t, size_t, double> cost;
    for (const PlacementDisk* disk : copyset) {
      const size_t use_count = get_use_count(use_counts, disk);
      std::get<0>(cost) += use_count != 0 ? 1 : 0;
      std::get<1>(cost) += use_count;
      std::get<2>(cost) += get_utilization(*disk, 0) * get_utilization(*disk, 0);
    }
    return cost;
  });
  return best == copysets.end() ? std::nullopt : std::optional(*best);
}

}  // namespace

std::optional<std::vector<Copyset>> place_added_columns(std::span<const PlacementDisk> disks,
                                                        std::vector<Copyset> columns,
                                                        uint32_t stripe_width, uint64_t size_bytes,
                                                        uint64_t seed) {
  UseCounts use_counts;
  const auto record_uses = [&](const Copyset& column) {
    std::ranges::for_each(column, [&](const PlacementDisk* disk) { ++use_counts[disk]; });
  };
  std::ranges::for_each(columns, record_uses);
  DiskPool all_disks;
  std::ranges::transform(disks, std::back_inserter(all_disks),
                         [](const PlacementDisk& disk) { return &disk; });
  SeededRandom random(seed);
  random.shuffle(all_disks);
  DiskPool pool;
  DiskPool unused_disks;
  for (const PlacementDisk* disk : all_disks) {
    (use_counts.contains(disk) ? pool : unused_disks).push_back(disk);
  }
  const bool is_small = use_counts.size() + unused_disks.size() <= kSmallClusterDiskCountMax;
  const size_t column_count_min =
      is_small ? stripe_width : divide_rounding_up(stripe_width, kReplicaCount);
  Columns copysets;
  if (is_small) {
    const size_t count = std::min<size_t>(
        unused_disks.size(), stripe_width - std::min<size_t>(stripe_width, use_counts.size()));
    std::ranges::copy(select_disks(unused_disks, count, size_bytes / column_count_min),
                      std::back_inserter(pool));
  }
  for (uint32_t index = 0; !is_small && index < kCopysetLayerCount; ++index) {
    const CopysetLayer layer = compute_copyset_layer(disks, index);
    std::ranges::copy(layer.disjoint, std::back_inserter(copysets));
    std::ranges::copy(layer.overlapping, std::back_inserter(copysets));
  }
  random.shuffle(copysets);

  const auto previous_count = std::ssize(columns);
  while ((use_counts.size() < stripe_width || columns.size() < column_count_min) &&
         columns.size() < kColumnCountMax) {
    const std::optional<Copyset> column =
        is_small ? build_added_column(pool, columns) : select_added_copyset(copysets, use_counts);
    if (!column) {
      return std::nullopt;
    }
    record_uses(columns.emplace_back(*column));
  }
  if (columns.size() + kReplicaCount <= kColumnCountMax) {
    remove_server_dependencies(columns, all_disks);
  }
  return Columns(columns.begin() + previous_count, columns.end());
}

ColumnMembership make_membership(const Copyset& copyset) {
  ColumnMembership membership;
  for (const PlacementDisk* disk : copyset) {
    membership.members.push_back({disk->id, MemberState::Active});
  }
  return membership;
}

Result<std::vector<Copyset>> place_columns(std::span<const PlacementDisk> disks,
                                           uint32_t stripe_width, uint64_t size_bytes,
                                           uint64_t seed, std::vector<CopysetLayer>* layer_cache) {
  DiskPool pool;
  std::set<uint32_t> domains;
  for (const PlacementDisk& disk : disks) {
    pool.push_back(&disk);
    domains.insert(disk.domain);
  }
  if (domains.size() < kReplicaCount) {
    return make_error(ErrorCode::Conflict,
                      "a volume needs usable disks in {} failure domains (servers, or racks if "
                      "three are labelled), but only {} have one; `firn status` names missing, "
                      "failed and full disks, and those with their maximum of columns",
                      kReplicaCount, domains.size());
  }
  const size_t width_max = std::min<size_t>(disks.size(), kColumnCountMax * kReplicaCount);
  if (stripe_width < kReplicaCount || stripe_width > width_max) {
    return make_error(ErrorCode::InvalidArgument,
                      "stripe width {} is out of range: with {} usable disks, choose {} to {}",
                      stripe_width, disks.size(), kReplicaCount, width_max);
  }
  SeededRandom random(seed);
  random.shuffle(pool);
  const uint64_t column_bytes = size_bytes / divide_rounding_up(stripe_width, kReplicaCount);
  std::vector<CopysetLayer> layers;
  Columns columns =
      disks.size() > kSmallClusterDiskCountMax
          ? select_copysets(disks, stripe_width, column_bytes, random,
                            layer_cache != nullptr ? *layer_cache : layers)
          : select_overlapping_columns(select_disks(pool, stripe_width, column_bytes), random);
  if (stripe_width > kReplicaCount) {
    remove_server_dependencies(columns, pool);
  }
  if (columns.size() > kColumnCountMax) {
    return make_error(ErrorCode::InvalidArgument,
                      "stripe width {} needs {} columns on these failure domains, but the limit is "
                      "{}; choose a smaller width",
                      stripe_width, columns.size(), kColumnCountMax);
  }
  return columns;
}

std::optional<size_t> choose_replacement(std::span<const PlacementDisk> disks,
                                         const ReplacementConstraints& constraints) {
  uint64_t partner_hash = 0;
  for (const DiskId partner_id : constraints.partner_ids) {
    partner_hash += hash_pair(0, partner_id);
  }
  std::vector<std::pair<uint64_t, size_t>> heap;  // Rendezvous hash and index.
  for (size_t index = 0; index < disks.size(); ++index) {
    const PlacementDisk& disk = disks[index];
    if (disk.extent_blocks >= constraints.extent_blocks_min &&
        std::ranges::count(constraints.excluded_domains, disk.domain) == 0 &&
        std::ranges::count(constraints.excluded_ids, disk.id) == 0) {
      heap.emplace_back(hash_pair(partner_hash, disk.id), index);
    }
  }
  // `is_accepted` is expensive, so it sees only the disks with the lowest hashes.
  std::ranges::make_heap(heap, std::greater{});
  std::vector<std::pair<uint64_t, size_t>> candidates;
  for (; !heap.empty() && candidates.size() < constraints.candidate_count; heap.pop_back()) {
    std::ranges::pop_heap(heap, std::greater{});
    if (constraints.is_accepted(disks[heap.back().second])) {
      candidates.push_back(heap.back());
    }
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  return std::ranges::min_element(candidates, {},
                                  [&](const auto& candidate) {
                                    const PlacementDisk& disk = disks[candidate.second];
                                    return std::tuple(std::max(get_live_fill(disk), kAmpleFillMax),
                                                      disk.joining_count, get_utilization(disk, 0));
                                  })
      ->second;
}

}  // namespace firn
