#include "volume/extents/clone_ancestors.h"

#include <algorithm>

#include "client/record_confirmation.h"
#include "format/snapshot_catalog.h"

namespace firn {
namespace {

constexpr Duration kRecordRetryInterval = 2s;
constexpr Duration kSurveyTimeout = 2s;

// Fails while the record of `ancestor` is unavailable, or names disks that its data has left.
Task<Result<void>> confirm_ancestor_record(VolumeEnvironment environment, Ancestor ancestor) {
  const auto record =
      co_await get_volume_by_id(environment.metadata, ancestor.name, ancestor.volume_id);
  FIRN_CO_RETURN_IF_ERROR(record);
  const ReplicaQuery query = [&](ListReplicaRequest request) {
    return run_with_timeout(environment.runtime, kSurveyTimeout,
                            environment.disks.call(std::move(request)));
  };
  const auto survey = co_await survey_replicas(environment.metadata, *record,
                                               record->get_usable_column_count(), query);
  FIRN_CO_RETURN_IF_ERROR(survey);
  co_return Result<void>{};
}

}  // namespace

CloneAncestors::CloneAncestors(VolumeEnvironment environment, ExtentReader& reader,
                               uint32_t own_column_count)
    : environment_(environment), column_count_(own_column_count) {
  reader.set_inherited_read(
      [this](std::vector<ReadPart> parts) { return read_parts(std::move(parts)); });
}

Task<Result<void>> CloneAncestors::open(std::vector<Ancestor> ancestors) {
  const auto is_valid = [](const Ancestor& ancestor) {
    return ancestor.column_count > 0 && ancestor.column_count <= kColumnCountMax;
  };
  if (ancestors.size() > kAncestorCountMax || !std::ranges::all_of(ancestors, is_valid)) {
    co_return make_error(ErrorCode::Corrupt, "invalid list of {} ancestors", ancestors.size());
  }
  const size_t first_index = entries_.size();
  for (size_t index = first_index; index < ancestors.size(); ++index) {
    Entry& entry = entries_.emplace_back();
    entry.first_column_index = column_count_;
    entry.ancestor = ancestors[index];
    column_count_ += ancestors[index].column_count;
  }
  const auto open_one = [&](size_t index) -> Task<Result<void>> {
    const Result<void> opened = co_await open_source(entries_[first_index + index]);
    co_return has_error_code(opened, ErrorCode::DataLoss) ? Result<void>() : opened;
  };
  co_return co_await run_in_parallel(entries_.size() - first_index, kAncestorCountMax, open_one);
}

void CloneAncestors::copy_records(const CloneAncestors& previous) {
  for (const Entry& entry : previous.entries_) {
    if (entry.source && entry.source->columns.check_health()) {
      VolumeRecord& record = copied_records_[entry.ancestor.volume_id] =
          entry.source->initial_record;
      for (uint32_t index = 0; index < entry.source->columns.size(); ++index) {
        record.columns[index] = entry.source->columns.get_membership(index);
      }
    }
  }
}

Task<Result<void>> CloneAncestors::open_source(Entry& entry) {
  const Ancestor& ancestor = entry.ancestor;
  Result<std::optional<VolumeRecord>> record;
  if (auto copied = copied_records_.extract(ancestor.volume_id)) {
    record = std::move(copied.mapped());
  } else {
    record = co_await find_volume_by_id(environment_.metadata, ancestor.name, ancestor.volume_id);
  }
  if (has_error_code(record, ErrorCode::NotFound)) {
    co_return make_error(ErrorCode::DataLoss, "{}", record.error().message);
  }
  FIRN_CO_RETURN_IF_ERROR(record);
  // A record with fewer columns was rolled back, and will be rebuilt.
  if (!*record || (*record)->get_usable_column_count() < ancestor.column_count) {
    co_return Result<void>{};
  }
  entry.source = std::make_unique<Source>(environment_, **record);
  if (skip_unreachable_members_) {
    entry.source->reader.skip_unreachable_members();
  }
  co_return Result<void>{};
}

Task<Result<void>> CloneAncestors::wait_for_source(Entry& entry) {
  const Semaphore::Permit permit = co_await entry.mutex.acquire();
  while (!entry.source) {
    const Result<void> opened = co_await open_source(entry);
    if (has_error_code(opened, ErrorCode::DataLoss) || has_error_code(opened, ErrorCode::Corrupt)) {
      co_return opened;
    }
    if (!entry.source && skip_unreachable_members_) {
      co_return make_error(ErrorCode::DataLoss, "ancestor {} has no record", entry.ancestor.name);
    }
    if (!entry.source) {
      co_await environment_.runtime.sleep_for(kRecordRetryInterval);
    }
  }
  co_return Result<void>{};
}

CloneAncestors::Entry& CloneAncestors::find_entry(const StoredRange& range) {
  FIRN_CHECK(range.column_index < column_count_);
  return *std::prev(
      std::ranges::upper_bound(entries_, range.column_index, {}, &Entry::first_column_index));
}

Task<Result<void>> CloneAncestors::read_parts(std::vector<ReadPart> parts) {
  std::ranges::stable_sort(parts, {}, [this](const ReadPart& part) {
    return find_entry(part.range).first_column_index;
  });
  absl::InlinedVector<std::span<ReadPart>, 2> groups;
  for (std::span<ReadPart> remainder = parts; !remainder.empty();) {
    const Entry* entry = &find_entry(remainder[0].range);
    const size_t count = std::ranges::count_if(
        remainder, [&](const ReadPart& part) { return &find_entry(part.range) == entry; });
    groups.push_back(remainder.first(count));
    remainder = remainder.subspan(count);
  }
  if (groups.size() == 1) {
    co_return co_await read_ancestor(groups[0]);
  }
  const auto read_group = [&](size_t index) { return read_ancestor(groups[index]); };
  co_return co_await run_in_parallel(groups.size(), groups.size(), read_group);
}

Task<Result<void>> CloneAncestors::read_ancestor(std::span<ReadPart> parts) {
  Entry& entry = find_entry(parts[0].range);
  if (!entry.source) {
    const Result<void> found = co_await wait_for_source(entry);
    FIRN_CO_RETURN_IF_ERROR(found);
  }
  Source& source = *entry.source;
  for (ReadPart& part : parts) {
    part.range.column_index -= entry.first_column_index;
  }
  for (bool is_confirmed = skip_unreachable_members_;;) {
    const Result<void> result = co_await source.reader.read_parts(parts);
    if (!has_error_code(result, ErrorCode::DataLoss) || is_confirmed) {
      co_return result;
    }
    // A metadata store that was rolled back may not know where the data has moved.
    const Result<void> confirmed = co_await confirm_ancestor_record(environment_, entry.ancestor);
    is_confirmed = !has_error_code(confirmed, ErrorCode::Unavailable) &&
                   !has_error_code(confirmed, ErrorCode::Timeout);
    if (!is_confirmed) {
      co_await environment_.runtime.sleep_for(kRecordRetryInterval);
    }
  }
}

}  // namespace firn
