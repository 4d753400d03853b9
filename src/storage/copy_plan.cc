#include "storage/copy_plan.h"

#include <algorithm>

namespace firn::storage {
namespace {

BlockSet select_missing_blocks(const Column& column, ExtentId extent_id, BlockSet blocks) {
  if (column.is_extent_deleted(extent_id)) {
    return {};
  }
  if (const std::shared_ptr<Extent> extent = column.find_extent(extent_id)) {
    blocks.remove(extent->stored_blocks);
  }
  return blocks;
}

}  // namespace

std::vector<MissingBlocks> plan_copy(const Column& column, std::span<const PeerListing> listings) {
  std::map<ExtentId, MissingBlocks> missing_by_id;
  for (const PeerListing& listing : listings) {
    for (const ListedReplicaExtent& extent : listing.extents) {
      const BlockSet blocks =
          select_missing_blocks(column, extent.identity.id, extent.stored_blocks);
      if (!blocks.empty()) {
        MissingBlocks& missing = missing_by_id[extent.identity.id];
        missing.identity = extent.identity;
        missing.blocks.add(blocks);
        missing.sources.push_back(listing.disk_id);
      }
    }
  }
  std::vector<MissingBlocks> plan;
  for (auto& [extent_id, missing] : missing_by_id) {
    // Spreads the reads over the sources.
    const auto first_index = static_cast<ptrdiff_t>(plan.size() % missing.sources.size());
    std::ranges::rotate(missing.sources, missing.sources.begin() + first_index);
    plan.push_back(std::move(missing));
  }
  return plan;
}

void add_required_blocks(const Column& column, std::vector<MissingBlocks>& plan,
                         bool includes_damaged_blocks) {
  if (!column.manifest) {
    return;
  }
  std::map<ExtentId, size_t> index_by_id;
  for (size_t index = 0; index < plan.size(); ++index) {
    index_by_id.emplace(plan[index].identity.id, index);
  }
  for (const ManifestExtent& required : column.manifest->extents) {
    BlockSet blocks =
        select_missing_blocks(column, required.extent_id, BlockSet({0, required.block_count}));
    if (const auto damage = column.damaged_blocks.find(required.extent_id);
        includes_damaged_blocks && damage != column.damaged_blocks.end()) {
      blocks.add(damage->second);
    }
    if (const auto entry = index_by_id.find(required.extent_id); entry != index_by_id.end()) {
      plan[entry->second].blocks.add(blocks);
    } else if (!blocks.empty()) {
      plan.push_back({.identity = get_extent_identity(required), .blocks = blocks});
    }
  }
}

BlockSet find_commonly_listed_blocks(std::span<const PeerListing> listings, ExtentId extent_id) {
  BlockSet listed_blocks;
  BlockSet common_blocks;
  for (const PeerListing& listing : listings) {
    const auto extent = std::ranges::lower_bound(
        listing.extents, extent_id, {},
        [](const ListedReplicaExtent& entry) { return entry.identity.id; });
    if (extent != listing.extents.end() && extent->identity.id == extent_id) {
      BlockSet repeated_blocks = extent->stored_blocks;
      repeated_blocks.intersect(listed_blocks);
      common_blocks.add(repeated_blocks);
      listed_blocks.add(extent->stored_blocks);
    }
  }
  return listings.size() == 1 ? listed_blocks : common_blocks;
}

}  // namespace firn::storage
