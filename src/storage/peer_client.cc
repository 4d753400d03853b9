#include "storage/peer_client.h"

#include "metadata/record_store.h"

namespace firn::storage {
namespace {

// How long a listing waits for further members once it has the required ones.
constexpr Duration kOptionalListingTimeout = 200ms;
constexpr Duration kBusyRetryInterval = 20ms;
// Bounds the wait for a disk that works, in multiples of the timeout.
constexpr int kQueueTimeoutFactor = 10;

Result<void> add_page(ListReplicaRequest::Reply& page, uint32_t extent_blocks,
                      PeerListing& listing) {
  listing.is_incomplete |= page.status.is_incomplete;
  const uint64_t incarnation = page.status.incarnation;
  listing.incarnation = listing.incarnation.value_or(incarnation) == incarnation ? incarnation : 0;
  listing.root = std::move(page.root);
  listing.writer = page.writer;
  if (page.manifest) {
    listing.manifest = std::move(page.manifest);
  }
  for (ReplicaExtent& extent : page.extents) {
    Result<BlockSet> blocks = BlockSet::from_ranges(std::move(extent.stored_blocks), extent_blocks);
    FIRN_RETURN_IF_ERROR(blocks);
    listing.extents.push_back({get_extent_identity(extent), std::move(*blocks)});
  }
  return {};
}

}  // namespace

// A request may wait in the queue of an overloaded disk for longer than the timeout. A probe fails
// only if the device has stalled, or if the disk cannot be reached from here.
template <typename T>
Task<Result<T>> PeerClient::run_while_disk_works(DiskId disk_id, Task<Result<T>> task) {
  const TimePoint start_time = runtime_.get_time();
  std::optional<Result<T>> result;
  TimePoint deadline = start_time + timeout_;
  Condition changed;
  const auto extend_deadline = [&]() -> Task<> {
    while (deadline < start_time + (kQueueTimeoutFactor * timeout_)) {
      co_await runtime_.sleep_until(deadline - (timeout_ / 4));
      const ProbeDiskRequest request{disk_id};
      if (const Result<DiskStatus> status = co_await disks_.call(request); !status) {
        co_return;
      }
      deadline += timeout_;
    }
  };
  TaskScope tasks;
  tasks.spawn(store_result(std::move(task), result, changed));
  tasks.spawn(extend_deadline());
  while (!result && runtime_.get_time() < deadline) {
    co_await runtime_.wait_until(changed, deadline);
  }
  if (!result) {
    co_return make_error(ErrorCode::Timeout, "no response within {:g} s",
                         to_seconds(deadline - start_time));
  }
  co_return std::move(*result);
}

bool PeerClient::is_disk_lost(DiskId disk_id) const {
  const auto& records = disks_.get_disk_records().get_records();
  const auto record = records.find(format_id(disk_id));
  return record != records.end() && record->second.state == DiskState::Lost;
}

Task<PeerListings> PeerClient::list_replicas(ListingQuery query) {
  PeerListings output;
  Condition answered;
  TaskScope requests;
  for (const DiskId disk_id : query.disk_ids) {
    requests.spawn(list_replica(query, disk_id, output, answered));
  }
  while (!requests.empty() && !output.newer_state &&
         output.count_complete_listings() < query.required_count) {
    co_await answered.wait();
  }
  const TimePoint deadline = runtime_.get_time() + kOptionalListingTimeout;
  while (!requests.empty() && !output.newer_state && runtime_.get_time() < deadline) {
    co_await runtime_.wait_until(answered, deadline);
  }
  co_return std::move(output);
}

Task<> PeerClient::list_replica(const ListingQuery& query, DiskId disk_id, PeerListings& output,
                                Condition& answered) {
  PeerListing listing{.disk_id = disk_id};
  ListReplicaRequest request{.target = {disk_id, query.column_id, query.state},
                             .first_extent_id = query.first_extent_id,
                             .known_manifest_stamp = query.known_manifest_stamp,
                             .page_row_count = page_row_count_};
  Result<void> result;
  while (result) {
    auto call = run_while_disk_works(disk_id, disks_.call(request));
    Result<ListReplicaRequest::Reply> page = co_await call;
    if (!page) {
      result = forward_error(page);
    } else if (is_disk_lost(disk_id)) {
      // Memberships change without a lost disk, so it may know only an obsolete one.
      result = make_error(ErrorCode::Unavailable, "the disk is lost");
    } else if (const std::optional<ColumnState>& state = page->status.newer_state) {
      if (!output.newer_state || is_newer_state(*state, *output.newer_state)) {
        output.newer_state = state;
      }
      break;
    } else if (result = add_page(*page, query.extent_blocks, listing); !result) {
      break;
    } else if (!page->next_extent_id) {
      result =
          co_await complete_manifest(query.column_id, page->omitted_manifest_row_count, listing);
      if (result) {
        output.listings.push_back(std::move(listing));
      }
      break;
    } else if (*page->next_extent_id <= request.first_extent_id) {
      result = make_error(ErrorCode::Corrupt, "the replica listing does not advance");
    } else {
      request.first_extent_id = *page->next_extent_id;
    }
  }
  if (!result) {
    output.errors.push_back(
        {result.error().code,
         fmt::format("{}: {}", disks_.describe_disk(disk_id), result.error().message)});
  }
  answered.notify_all();
}

Task<Result<void>> PeerClient::complete_manifest(ColumnId column_id, uint32_t row_count,
                                                 PeerListing& listing) {
  while (listing.manifest && row_count > 0) {
    std::vector<ManifestExtent>& rows = listing.manifest->extents;
    const ReadManifestPageRequest request{listing.disk_id, column_id, listing.manifest->stamp,
                                          static_cast<uint32_t>(rows.size()),
                                          std::min(row_count, page_row_count_)};
    auto call = run_with_timeout(runtime_, timeout_, disks_.call(request));
    const Result<ReadManifestPageRequest::Reply> page = co_await call;
    FIRN_CO_RETURN_IF_ERROR(page);
    if (page->extents.size() != request.row_count) {
      co_return make_error(ErrorCode::Corrupt, "manifest page has {} rows, expected {}",
                           page->extents.size(), request.row_count);
    }
    rows.insert(rows.end(), page->extents.begin(), page->extents.end());
    row_count -= request.row_count;
  }
  co_return Result<void>();
}

Task<Result<Buffer>> PeerClient::read_blocks(DiskId disk_id, ColumnId column_id, ExtentId extent_id,
                                             BlockRange range, IoClass io_class) {
  const ReadBlocksRequest request{disk_id,
                                  column_id,
                                  extent_id,
                                  range.begin,
                                  range.get_block_count(),
                                  io_class == IoClass::Repair};
  return run_while_disk_works(disk_id, read_blocks_until_admitted(request));
}

Task<Result<Buffer>> PeerClient::read_blocks_until_admitted(ReadBlocksRequest request) {
  if (is_disk_lost(request.disk_id)) {
    co_return make_error(ErrorCode::NotFound, "disk {} is lost", format_id(request.disk_id));
  }
  const BufferChain no_payload;
  while (true) {
    auto reply = co_await disks_.call_with_payload(request, no_payload);
    if (has_error_code(reply, ErrorCode::Busy)) {
      co_await runtime_.sleep_for(kBusyRetryInterval);
      continue;
    }
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->payload.size() != size_t{request.block_count} * kBlockBytes) {
      co_return make_error(ErrorCode::Corrupt, "read of {} blocks returned {} bytes",
                           request.block_count, reply->payload.size());
    }
    co_return std::move(reply->payload);
  }
}

Task<Result<ColumnState>> PeerClient::get_recorded_state(ColumnId column_id,
                                                         TimePoint oldest_time) {
  const Semaphore::Permit lock = co_await volumes_lock_.acquire();
  if (volumes_time_ < oldest_time) {
    const TimePoint request_time = runtime_.get_time();
    auto listing = co_await list_readable_records<VolumeRecord>(metadata_);
    volumes_time_ = request_time;
    if (listing) {
      volumes_.emplace();
      for (VolumeRecord& record : listing->records) {
        (*volumes_)[record.id] = std::move(record);
      }
      const auto& errors = listing->decoding_errors;
      decoding_error_ = errors.empty() ? std::nullopt : std::optional(errors.begin()->second);
    } else {
      volumes_ = forward_error(listing);
    }
  }
  FIRN_CO_RETURN_IF_ERROR(volumes_);
  const auto volume = volumes_->find(column_id.volume_id);
  if (volume == volumes_->end() && decoding_error_) {
    co_return std::unexpected(*decoding_error_);
  }
  if (volume == volumes_->end() || column_id.index >= volume->second.columns.size()) {
    co_return make_error(ErrorCode::NotFound, "no volume has column {}",
                         format_column_id(column_id));
  }
  ColumnState state{volume->second.generation, volume->second.columns[column_id.index]};
  co_return state;
}

Task<Result<void>> PeerClient::check_creation(const CreateColumnRequest& request) {
  auto read = run_with_timeout(runtime_, timeout_,
                               find_record<VolumeRecord>(metadata_, request.volume_name));
  const Result<std::optional<VolumeRecord>> record = co_await read;
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::optional<VolumeRecord>& volume = *record;
  const ReplicaTarget& target = request.target;
  const ColumnMember* member = nullptr;
  if (volume && volume->id == target.column_id.volume_id &&
      target.column_id.index < volume->columns.size()) {
    member = volume->columns[target.column_id.index].find_member(target.disk_id);
  }
  if (member == nullptr || (request.root ? volume->lifecycle != VolumeLifecycle::Creating
                                         : volume->lifecycle != VolumeLifecycle::Ready ||
                                               member->state != MemberState::Joining)) {
    co_return make_error(ErrorCode::Fenced,
                         "the record of volume '{}' does not require a new replica of column {} on "
                         "disk {}: the request with version={} is outdated",
                         request.volume_name, format_column_id(target.column_id),
                         format_id(target.disk_id), target.state.membership.version);
  }
  co_return Result<void>();
}

}  // namespace firn::storage
