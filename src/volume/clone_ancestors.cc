#include "volume/clone_ancestors.h"

#include <algorithm>

#include "format/snapshot_catalog.h"

namespace firn {
namespace {

// Spreads reads over replaced members. A read that finds no copy refreshes by itself.
constexpr Duration kRefreshInterval = 30s;

Task<> refresh_memberships(ColumnSet& columns) {
  co_await columns.refresh_memberships();
}

Task<Result<void>> report_missing_ancestor(std::string name) {
  co_return make_error(ErrorCode::DataLoss, "the ancestor volume {} has no metadata record", name);
}

}  // namespace

CloneAncestors::CloneAncestors(VolumeEnvironment environment, ExtentReader& reader,
                               uint32_t own_column_count)
    : environment_(environment), column_count_(own_column_count) {
  reader.set_inherited_read(
      [this](StoredRange range, std::span<uint8_t> output) { return read(range, output); });
}

Task<Result<void>> CloneAncestors::open(std::vector<Ancestor> ancestors) {
  const auto is_valid = [](const Ancestor& ancestor) {
    return ancestor.column_count > 0 && ancestor.column_count <= kColumnCountMax;
  };
  if (ancestors.size() > kAncestorCountMax || !std::ranges::all_of(ancestors, is_valid)) {
    co_return make_error(ErrorCode::Corrupt, "invalid list of {} ancestors", ancestors.size());
  }
  const size_t first_index = std::min(entries_.size(), ancestors.size());
  std::vector<std::unique_ptr<Source>> sources(ancestors.size() - first_index);
  const auto open_source = [&](size_t index) -> Task<Result<void>> {
    const Ancestor& ancestor = ancestors[first_index + index];
    const auto record =
        co_await get_volume_by_id(environment_.metadata, ancestor.name, ancestor.volume_id);
    if (has_error_code(record, ErrorCode::NotFound)) {
      co_return Result<void>{};
    }
    FIRN_CO_RETURN_IF_ERROR(record);
    if (record->columns.size() != ancestor.column_count) {
      co_return make_error(ErrorCode::Corrupt, "ancestor {} has {} columns, expected {}",
                           ancestor.name, record->columns.size(), ancestor.column_count);
    }
    sources[index] = std::make_unique<Source>(environment_, *record);
    sources[index]->refresh_time = environment_.runtime.get_time() + kRefreshInterval;
    if (skip_unreachable_members_) {
      sources[index]->reader.skip_unreachable_members();
    }
    co_return Result<void>{};
  };
  const Result<void> opened = co_await run_in_parallel(sources.size(), sources.size(), open_source);
  FIRN_CO_RETURN_IF_ERROR(opened);
  for (size_t index = first_index; index < ancestors.size(); ++index) {
    entries_.push_back(
        {column_count_, ancestors[index].name, std::move(sources[index - first_index])});
    column_count_ += ancestors[index].column_count;
  }
  co_return Result<void>{};
}

Task<Result<void>> CloneAncestors::read(StoredRange range, std::span<uint8_t> output) {
  FIRN_CHECK(range.column_index < column_count_);
  const Entry& entry = *std::prev(
      std::ranges::upper_bound(entries_, range.column_index, {}, &Entry::first_column_index));
  if (!entry.source) {
    return report_missing_ancestor(entry.name);
  }
  Source& source = *entry.source;
  if (const TimePoint now = environment_.runtime.get_time(); now >= source.refresh_time) {
    source.refresh_time = now + kRefreshInterval;
    source.refreshes.spawn(refresh_memberships(source.columns));
  }
  range.column_index -= entry.first_column_index;
  return source.reader.read(range, output);
}

}  // namespace firn
