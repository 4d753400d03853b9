#include "storage/tail_listing.h"

#include <algorithm>

#include "base/threshold.h"

namespace firn::storage {
namespace {

constexpr Threshold kReadConcurrency(8);
constexpr Threshold kPageExtentCountMax(256);
// A page starts no further reads after this time, so that its client sees progress on a slow disk.
constexpr Duration kPageTimeMax = 2s;
// The listing of one extent is smaller than the extent, so it always fits.
constexpr size_t kPageBytesMax = kRpcBodyBytesMax - 64 * kKiB;

bool continues_record(const BlockTrailer& previous, const BlockTrailer& next) {
  return next.block_index == previous.block_index + 1 &&
         next.index_in_record == previous.index_in_record + 1 &&
         next.record_bytes == previous.record_bytes && next.header_bytes == previous.header_bytes &&
         next.checksum_before == previous.checksum_after;
}

ListedRecord describe_record(ByteSpan blocks, const BlockTrailer& last_trailer) {
  const uint32_t first_block = last_trailer.block_index - last_trailer.index_in_record;
  const Buffer header = Buffer::allocate(last_trailer.header_bytes);
  size_t block_offset = size_t{first_block} * kBlockBytes;
  for (size_t offset = 0; offset < header.size(); offset += kBlockDataBytes) {
    const size_t size = std::min<size_t>(kBlockDataBytes, header.size() - offset);
    copy_bytes(blocks.subspan(block_offset, size), header.data() + offset);
    block_offset += kBlockBytes;
  }
  return {first_block, last_trailer.record_bytes, header};
}

// The log extents that the disk has or, as an active member, should have.
std::vector<ExtentIdentity> select_log_extents(const Column& column, bool include_required,
                                               ExtentId first_extent_id) {
  std::map<ExtentId, ExtentIdentity> selected;
  const auto select = [&](const ExtentIdentity& identity) {
    if (identity.kind == ExtentKind::Log && identity.id >= first_extent_id &&
        identity.id.generation == first_extent_id.generation) {
      selected.emplace(identity.id, identity);
    }
  };
  for (auto entry = column.extents.lower_bound(first_extent_id);
       entry != column.extents.end() && selected.size() <= kPageExtentCountMax.get(); ++entry) {
    select(entry->second->identity);
  }
  if (include_required && column.manifest) {
    for (const ManifestExtent& extent : column.manifest->extents) {
      if (extent.block_count != 0) {
        select(get_extent_identity(extent));
      }
    }
  }
  std::vector<ExtentIdentity> identities;
  identities.reserve(selected.size());
  for (const auto& [extent_id, identity] : selected) {
    identities.push_back(identity);
  }
  return identities;
}

Task<ListedExtent> list_extent(Disk& disk, const Column& column, ExtentIdentity identity,
                               Semaphore& read_permits) {
  const Semaphore::Permit permit = co_await read_permits.acquire();
  const std::shared_ptr<Extent> extent = column.find_extent(identity.id);
  if (extent && !extent->unverified_blocks.empty()) {
    const BlockRange all_blocks{0, kExtentBlocksMax};
    std::ignore = co_await disk.resolve_unverified_blocks(*extent, all_blocks);
  }
  const BlockSet stored_blocks = extent ? extent->get_listed_blocks() : BlockSet();
  const ManifestExtent* required = column.find_manifest_extent(identity.id);
  const bool lacks_required_blocks = required != nullptr &&
                                     column.is_active_member(disk.get_id()) &&
                                     stored_blocks.get_prefix_end() < required->block_count;
  Buffer blocks;
  if (!stored_blocks.empty()) {
    const BlockRange range{0, stored_blocks.get_end()};
    blocks = co_await disk.read_available_blocks(*extent, range, IoClass::Recovery);
  }
  ListedExtent listed =
      list_extent_records(identity.id, identity.nonce, blocks.get_span(), stored_blocks);
  listed.corrupt |= lacks_required_blocks;
  co_return listed;
}

}  // namespace

ListedExtent list_extent_records(ExtentId extent_id, uint64_t nonce, ByteSpan blocks,
                                 const BlockSet& stored_blocks) {
  ListedExtent listed{.extent_id = extent_id, .nonce = nonce};
  for (const BlockRange& range : stored_blocks.get_ranges()) {
    // The last block that was valid together with all earlier blocks of its record.
    BlockTrailer previous;
    for (uint32_t index = range.begin; index < range.end; ++index) {
      const Result<BlockTrailer> trailer =
          verify_block(blocks.subspan(size_t{index} * kBlockBytes, kBlockBytes), nonce, index);
      if (!trailer) {
        listed.corrupt = true;
        listed.corrupt_end_block = index + 1;
      }
      if (!trailer || (trailer->index_in_record != 0 && !continues_record(previous, *trailer))) {
        continue;
      }
      previous = *trailer;
      if (trailer->index_in_record + 1U == get_record_block_count(trailer->record_bytes)) {
        listed.records.push_back(describe_record(blocks, *trailer));
      }
    }
  }
  return listed;
}

Task<ListTailRequest::Reply> list_tail_page(const Clock& clock, Disk& disk, const Column& column,
                                            ExtentId first_extent_id, Semaphore& read_permits) {
  const std::vector<ExtentIdentity> identities =
      select_log_extents(column, column.is_active_member(disk.get_id()), first_extent_id);
  // Indexes start in order, so the listed extents are a prefix of `identities`.
  std::vector<ListedExtent> listed;
  size_t listed_bytes = 0;
  const TimePoint end_time = clock.get_time() + kPageTimeMax;
  const std::function<Task<Result<void>>(size_t)> list = [&](size_t index) -> Task<Result<void>> {
    if (index == 0 ||
        (index == listed.size() && listed_bytes < kPageBytesMax && clock.get_time() < end_time)) {
      listed.emplace_back();
      ListedExtent extent = co_await list_extent(disk, column, identities[index], read_permits);
      listed_bytes += get_encoded_size(extent);
      listed[index] = std::move(extent);
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(std::min(identities.size(), kPageExtentCountMax.get()),
                           kReadConcurrency.get(), list);
  while (listed_bytes > kPageBytesMax) {
    listed_bytes -= get_encoded_size(listed.back());
    listed.pop_back();
  }
  ListTailRequest::Reply reply;
  if (listed.size() < identities.size()) {
    reply.next_extent_id = identities[listed.size()].id;
  }
  std::ranges::transform(listed, std::back_inserter(reply.corrupt_end_blocks),
                         &ListedExtent::corrupt_end_block);
  reply.extents = std::move(listed);
  co_return reply;
}

}  // namespace firn::storage
