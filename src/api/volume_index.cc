#include "api/volume_index.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "controller/snapshot_metadata.h"
#include "rpc/storage_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr size_t kDiskQueryConcurrency = 64;
// Each request has its own thread and event loop, which its timeout needs.
constexpr Duration kListingPollInterval = 2ms;

// Proves without the records of volumes that `volume_id` does not exist: it has a tombstone, or no
// disk has a column of it. Fails with ErrorCode::Unavailable if a disk does not respond.
Task<Result<bool>> is_volume_absent(ClusterClient& client, VolumeId volume_id) {
  const Result<KeyValue> tombstone = co_await client.metadata->get(get_tombstone_key(volume_id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  if (tombstone->value) {
    co_return true;
  }
  auto disks = co_await list_records<DiskRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  std::erase_if(*disks, [](const DiskRecord& disk) { return disk.state == DiskState::Lost; });
  bool has_column = false;
  bool has_silent_disk = false;
  const auto query_disk = [&](size_t index) -> Task<Result<void>> {
    const ListColumnsRequest request{(*disks)[index].id};
    const auto reply = co_await run_with_timeout(
        *client.runtime, kProbeTimeout, client.rpc->call((*disks)[index].address, request));
    has_silent_disk |= !reply;
    has_column |= reply && std::ranges::any_of(reply->columns, [&](const ColumnSummary& column) {
                    return column.column_id.volume_id == volume_id;
                  });
    co_return Result<void>();
  };
  const Result<void> queried =
      co_await run_in_parallel(disks->size(), kDiskQueryConcurrency, query_disk);
  FIRN_CO_RETURN_IF_ERROR(queried);
  if (has_silent_disk && !has_column) {
    co_return make_error(ErrorCode::Unavailable,
                         "cannot tell whether volume {} exists, because a record cannot be decoded "
                         "and a disk does not respond; see `firn status`",
                         format_id(volume_id));
  }
  co_return !has_column;
}

}  // namespace

Task<Result<std::optional<VolumeRecord>>> VolumeIndex::find_volume(ClusterClient& client,
                                                                   VolumeId volume_id) {
  MetadataStore& metadata = *client.metadata;
  if (const std::string name = get_name_hint(volume_id); !name.empty()) {
    const auto record = co_await find_record<VolumeRecord>(metadata, name);
    if (!record || (*record && (*record)->id == volume_id)) {
      co_return record;
    }
  }
  // Read first: a rebuild that completes after the listing may have restored the volume.
  const Result<void> complete = co_await check_records_complete(metadata);
  const SharedListing shared = co_await list_volumes(client);
  const Result<VolumeListing>& listing = *shared;
  FIRN_CO_RETURN_IF_ERROR(listing);
  const bool is_decodable = std::ranges::count(listing->records, volume_id, &VolumeRecord::id) > 0;
  const auto record = std::ranges::find_if(listing->records, [&](const VolumeRecord& candidate) {
    return candidate.id == volume_id && !candidate.is_retired();
  });
  if (record != listing->records.end()) {
    co_return std::optional(*record);
  }
  FIRN_CO_RETURN_IF_ERROR(complete);
  if (!is_decodable && !listing->decoding_errors.empty()) {
    const Result<bool> is_absent = co_await is_volume_absent(client, volume_id);
    FIRN_CO_RETURN_IF_ERROR(is_absent);
    if (!*is_absent) {
      // The names may be those of other projects.
      co_return make_error(listing->decoding_errors.begin()->second.code,
                           "volume {} may have one of the {} records that cannot be decoded; `firn "
                           "status` names them",
                           format_id(volume_id), listing->decoding_errors.size());
    }
  }
  co_return std::optional<VolumeRecord>();
}

Task<VolumeIndex::SharedListing> VolumeIndex::list_volumes(ClusterClient& client) {
  std::shared_ptr<SharedListing> awaited;
  {
    const std::scoped_lock lock(mutex_);
    if (!next_listing_) {
      next_listing_ = std::make_shared<SharedListing>();
    }
    awaited = next_listing_;
  }
  while (true) {
    {
      const std::scoped_lock lock(mutex_);
      if (*awaited) {
        co_return *awaited;
      }
      // Also if the request that ran the awaited listing was cancelled.
      if (!std::exchange(is_listing_, true)) {
        if (next_listing_ == awaited) {
          next_listing_.reset();
        }
        break;
      }
    }
    co_await client.runtime->sleep_for(kListingPollInterval);
  }
  SharedListing shared;
  const absl::Cleanup end_listing = [&] {
    const std::scoped_lock lock(mutex_);
    *awaited = shared;
    is_listing_ = false;
  };
  Result<VolumeListing> listing = co_await list_readable_records<VolumeRecord>(*client.metadata);
  if (listing) {
    replace_hints(listing->records);
  }
  shared = std::make_shared<const Result<VolumeListing>>(std::move(listing));
  co_return SharedListing(shared);  // A copy, because `end_listing` reads it.
}

void VolumeIndex::add_volume(const VolumeRecord& record) {
  const std::scoped_lock lock(mutex_);
  names_[record.id] = record.name;
}

std::string VolumeIndex::get_name_hint(VolumeId volume_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = names_.find(volume_id);
  return entry == names_.end() ? "" : entry->second;
}

void VolumeIndex::replace_hints(const std::vector<VolumeRecord>& records) {
  const std::scoped_lock lock(mutex_);
  names_.clear();
  for (const VolumeRecord& record : records) {
    if (!record.is_retired()) {
      names_[record.id] = record.name;
    }
  }
}

}  // namespace firn
