#include "volume/growth_meter.h"

#include "base/saturating.h"

namespace firn {
namespace {

constexpr Duration kPageLoadTimeout = 1s;

uint64_t count_data_bytes(const WritePayload& payload, uint64_t volume_offset) {
  uint64_t data_bytes = 0;
  for (WritePayload rest = payload.get_view(); rest.size() > 0;) {
    const WritePayload::Run run = rest.find_next_run(volume_offset);
    data_bytes += run.data_bytes;
    volume_offset += run.data_bytes + run.zero_bytes;
    rest.skip_bytes(run.data_bytes + run.zero_bytes);
  }
  return data_bytes;
}

}  // namespace

uint64_t GrowthMeter::measure_growth(WaitingOperation& operation) {
  const OperationPiece& piece = operation.piece;
  const uint64_t payload_bytes = piece.get_payload_bytes();
  if (payload_bytes == 0) {
    return 0;
  }
  const uint64_t replaced_bytes = count_replaced_bytes(piece.sector, piece.sector_count);
  if (replaced_bytes == payload_bytes) {
    return 0;
  }
  WritePayload& payload = operation.payload;
  if (!operation.data_bytes) {
    operation.data_bytes = count_data_bytes(payload, piece.sector * kSectorBytes);
  }
  if (payload.is_mutable()) {
    if (*operation.data_bytes > replaced_bytes) {
      return payload_bytes - replaced_bytes;
    }
    Buffer copy = Buffer::allocate(payload_bytes);
    payload.copy_to(copy.get_span());
    payload = std::move(copy);
    operation.data_bytes = count_data_bytes(payload, piece.sector * kSectorBytes);
  }
  return subtract_saturating(*operation.data_bytes, replaced_bytes);
}

uint64_t GrowthMeter::count_replaced_bytes(uint64_t sector, uint64_t sector_count) {
  if (!store_.map.access_range(sector, sector_count)) {
    return 0;
  }
  const bool has_references = sharing_.has_range(sector, sector_count);
  uint64_t replaced_bytes = 0;
  uint64_t next_sector = sector;
  const auto add_mapped_bytes = [&](uint64_t end_sector) {
    store_.map.visit_range(next_sector, end_sector - next_sector, [&](const MappedRange& range) {
      const Extent& extent = store_.extents.get(range.location.extent_index);
      if (store_.extents.is_movable(extent)) {
        replaced_bytes += range.sector_count * kSectorBytes;
      } else if (has_references && is_sweepable(extent)) {
        replaced_bytes += sharing_.count_unshared_bytes(range);
      }
    });
  };
  const uint64_t end_sector = sector + sector_count;
  log_.get_pending_index().visit_range(sector, end_sector, [&](const PendingRange& range) {
    add_mapped_bytes(range.sector);
    replaced_bytes += range.data != nullptr ? (range.end_sector - range.sector) * kSectorBytes : 0;
    next_sector = range.end_sector;
  });
  add_mapped_bytes(end_sector);
  return replaced_bytes;
}

Task<Result<MapPager::PagePins>> GrowthMeter::load_pages(uint64_t sector, uint64_t sector_count) {
  co_return co_await run_with_timeout(store_.environment.runtime, kPageLoadTimeout,
                                      store_.pager.load_range(sector, sector_count));
}

bool GrowthMeter::load_references(uint64_t sector, uint64_t sector_count) {
  if (!store_.map.access_range(sector, sector_count) || sharing_.has_range(sector, sector_count)) {
    return true;
  }
  bool has_retained_data = false;
  store_.map.visit_range(sector, sector_count, [&](const MappedRange& range) {
    has_retained_data |= is_sweepable(store_.extents.get(range.location.extent_index));
  });
  if (has_retained_data) {
    sharing_.request_range(sector, sector_count);
  }
  return !has_retained_data;
}

// An extent that a clone needs stays in place, and counts as a whole slot.
bool GrowthMeter::is_sweepable(const Extent& extent) const {
  return extent.retained_bytes > 0 && extent.retained_bytes < store_.extents.get_slot_bytes() &&
         !store_.extents.is_inherited(extent);
}

}  // namespace firn
