#include "storage/column.h"

#include <algorithm>

#include "format/root.h"

namespace firn::storage {
namespace {

constexpr size_t kMemberCountMax = 32;

}  // namespace

BlockSet Extent::get_listed_blocks() const {
  BlockSet blocks = stored_blocks;
  blocks.add(unverified_blocks);
  return blocks;
}

ReplicaExtent Extent::describe() const {
  return {identity.id, identity.nonce, identity.kind, get_listed_blocks().get_ranges()};
}

ExtentRecord Extent::make_record() const {
  return {column_id,
          {identity.id, identity.nonce, identity.kind, stored_blocks.get_ranges()},
          chunks.get_layout(),
          std::max(append_limit, unverified_blocks.get_end())};
}

std::shared_ptr<Extent> Column::find_extent(ExtentId extent_id) const {
  const auto entry = extents.find(extent_id);
  return entry == extents.end() ? nullptr : entry->second;
}

const ManifestExtent* Column::find_manifest_extent(ExtentId extent_id) const {
  return manifest ? manifest->find_extent(extent_id) : nullptr;
}

bool Column::is_extent_deleted(ExtentId extent_id) const {
  return manifest && manifest->is_extent_deleted(extent_id);
}

BlockSet Column::select_required_blocks(ExtentId extent_id, BlockSet blocks) const {
  const ManifestExtent* required = find_manifest_extent(extent_id);
  blocks.remove({required == nullptr ? 0 : required->block_count, kExtentBlocksMax});
  return blocks;
}

// A writer's manifest requires all that it uses of the extents of earlier generations.
BlockSet Column::select_unrequired_blocks(ExtentId extent_id, BlockSet blocks) const {
  if (is_extent_deleted(extent_id)) {
    return {};
  }
  if (const ManifestExtent* required = find_manifest_extent(extent_id)) {
    if (extent_id.generation < manifest->stamp.generation) {
      return {};
    }
    blocks.remove(BlockRange{0, required->block_count});
  }
  return blocks;
}

std::optional<GenerationStamp> Column::get_manifest_stamp() const {
  return manifest ? std::optional(manifest->stamp) : std::nullopt;
}

bool Column::rejects_state(const ColumnState& requested) const {
  return is_newer_state(state, requested) ||
         (!is_newer_state(requested, state) && state.membership != requested.membership);
}

bool Column::is_active_member(DiskId disk_id) const {
  const ColumnMember* member = state.membership.find_member(disk_id);
  return member != nullptr && member->state == MemberState::Active;
}

bool Column::needs_comparison(DiskId disk_id) const {
  return !compared && !dropped && is_active_member(disk_id) &&
         state.membership.count_members(MemberState::Active) > 1;
}

const CatchUp* Column::find_catch_up() const {
  return !compared && !dropped && catch_up && catch_up->membership == state.membership
             ? catch_up.get()
             : nullptr;
}

bool Column::rejects_requests(DiskId disk_id) const {
  const CatchUp* current = find_catch_up();
  return needs_comparison(disk_id) && (current == nullptr || !current->accepts_requests);
}

bool Column::is_incomplete(DiskId disk_id) const {
  const CatchUp* current = find_catch_up();
  return needs_comparison(disk_id) && (current == nullptr || current->is_incomplete());
}

bool Column::lacks_blocks() const {
  const CatchUp* current = find_catch_up();
  return current != nullptr && current->lacks_blocks;
}

bool Column::is_catching_up(DiskId disk_id) const {
  const CatchUp* current = find_catch_up();
  return is_incomplete(disk_id) || (current != nullptr && !current->is_recorded);
}

std::vector<DiskId> Column::list_uncompared_members(DiskId disk_id) const {
  std::vector<DiskId> peer_ids;
  const CatchUp* current = find_catch_up();
  for (const ColumnMember& member : state.membership.members) {
    if (needs_comparison(disk_id) && member.state == MemberState::Active &&
        member.disk_id != disk_id &&
        (current == nullptr || std::ranges::count(current->compared_ids, member.disk_id) == 0)) {
      peer_ids.push_back(member.disk_id);
    }
  }
  return peer_ids;
}

Task<> Column::drain_appends() {
  const uint64_t last_number = admitted_append_count;
  while (!pending_appends.empty() && pending_appends.front().number <= last_number) {
    co_await append_end.wait();
  }
}

void Column::clear_damage(ExtentId extent_id, const BlockSet& valid_blocks) {
  if (const auto entry = damaged_blocks.find(extent_id); entry != damaged_blocks.end()) {
    entry->second.remove(valid_blocks);
  }
}

std::vector<DamagedRange> Column::list_damaged_ranges(size_t range_count_max) const {
  std::vector<DamagedRange> ranges;
  for (const auto& [extent_id, blocks] : damaged_blocks) {
    for (const BlockRange& range : blocks.get_ranges()) {
      if (ranges.size() == range_count_max) {
        return ranges;
      }
      ranges.push_back({id, extent_id, range.begin, range.get_block_count()});
    }
  }
  return ranges;
}

void Column::append_snapshot_records(std::vector<uint8_t>& output) const {
  append_journal_record(ColumnStateRecord{id, state, reserve_bytes}, output);
  if (root) {
    append_journal_record(RootRecord{id, *root}, output);
  }
  if (label) {
    append_journal_record(LabelRecord{id, *label}, output);
  }
  if (writer) {
    append_journal_record(WriterRecord{id, *writer}, output);
  }
  if (manifest) {
    append_journal_record(ManifestRecord{id, manifest->to_manifest()}, output);
  }
  for (const auto& [extent_id, extent] : extents) {
    append_journal_record(extent->make_record(), output);
  }
}

bool is_newer_state(const ColumnState& state, const ColumnState& other) {
  return std::tie(state.generation, state.membership.version) >
         std::tie(other.generation, other.membership.version);
}

Result<void> validate_state(const ColumnState& state) {
  if (state.membership.members.size() > kMemberCountMax) {
    return make_error(ErrorCode::InvalidArgument, "column has {} members, above the maximum of {}",
                      state.membership.members.size(), kMemberCountMax);
  }
  return {};
}

Result<void> validate_root(const StampedRoot& root) {
  if (root.bytes.size() > kRootBytesMax) {
    return make_error(ErrorCode::InvalidArgument, "root has {} bytes, above the maximum of {}",
                      root.bytes.size(), kRootBytesMax);
  }
  return {};
}

Result<void> validate_manifest_extent(const ManifestExtent& extent, uint32_t extent_blocks) {
  if (extent.block_count > extent_blocks) {
    return make_error(ErrorCode::InvalidArgument,
                      "manifest extent {} has block_count={}, above extent_blocks={}",
                      format_extent_id(extent.extent_id), extent.block_count, extent_blocks);
  }
  return {};
}

Result<void> validate_manifest(const Manifest& manifest, uint32_t extent_blocks) {
  std::optional<ExtentId> previous_id;
  for (const ManifestExtent& extent : manifest.extents) {
    if (previous_id >= extent.extent_id) {
      return make_error(ErrorCode::InvalidArgument, "manifest is not in id order: extent_id={}",
                        format_extent_id(extent.extent_id));
    }
    FIRN_RETURN_IF_ERROR(validate_manifest_extent(extent, extent_blocks));
    previous_id = extent.extent_id;
  }
  return {};
}

std::string format_column_id(ColumnId column_id) {
  return fmt::format("{}/{}", format_id(column_id.volume_id), column_id.index);
}

std::string format_extent_id(ExtentId extent_id) {
  return fmt::format("{}.{}", extent_id.generation, extent_id.counter);
}

}  // namespace firn::storage
