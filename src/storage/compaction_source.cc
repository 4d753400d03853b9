#include "storage/compaction_source.h"

#include <algorithm>

namespace firn::storage {
namespace {

bool has_stored_blocks(const Extent& extent, BlockRange range) {
  BlockSet missing_blocks(range);
  missing_blocks.remove(extent.stored_blocks);
  return missing_blocks.empty();
}

// The order depends on `extent_id`, which spreads the reads.
std::vector<DiskId> list_source_disks(const Column& column, ExtentId extent_id) {
  std::vector<DiskId> disk_ids;
  for (const ColumnMember& member : column.state.membership.members) {
    if (member.state == MemberState::Active) {
      disk_ids.push_back(member.disk_id);
    }
  }
  if (extent_id.counter % 2 != 0) {
    std::ranges::reverse(disk_ids);
  }
  return disk_ids;
}

}  // namespace

Task<Result<void>> read_source_blocks(Disk& disk, PeerClient& peers, const Column& column,
                                      ExtentIdentity source, uint32_t first_block, Buffer output) {
  const BlockRange range{first_block,
                         first_block + static_cast<uint32_t>(output.size() / kBlockBytes)};
  const bool is_active = column.is_active_member(disk.get_id());
  const std::shared_ptr<Extent> extent = column.find_extent(source.id);
  if (extent && extent->identity.nonce == source.nonce &&
      (is_active || has_stored_blocks(*extent, range))) {
    co_return co_await disk.read_blocks(*extent, first_block, std::move(output), IoClass::Cleaning);
  }
  const std::vector<DiskId> disk_ids =
      is_active ? std::vector<DiskId>() : list_source_disks(column, source.id);
  for (const DiskId disk_id : disk_ids) {
    const Result<Buffer> blocks =
        co_await peers.read_blocks(disk_id, column.id, source.id, range, IoClass::Cleaning);
    if (blocks) {
      copy_bytes(blocks->get_span(), output.data());
      co_return Result<void>();
    }
  }
  co_return make_error(ErrorCode::NotFound,
                       "disk {} does not have extent {} with nonce {:#x}, and {} other members "
                       "have not returned it",
                       format_id(disk.get_id()), format_extent_id(source.id), source.nonce,
                       disk_ids.size());
}

}  // namespace firn::storage
