// Requests to the other members of a column and to the metadata store, for all disks of a server.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "client/disk_client.h"
#include "storage/column.h"
#include "storage/disk_scheduler.h"
#include "storage/repair_window.h"

namespace firn::storage {

struct ListedReplicaExtent {
  ExtentIdentity identity;
  BlockSet stored_blocks;
};

// A validated listing of one member.
struct PeerListing {
  DiskId disk_id = 0;
  std::optional<StampedRoot> root;
  std::optional<Manifest> manifest;
  std::vector<ListedReplicaExtent> extents;
  bool is_incomplete = false;  // See ReplicaStatus.
  std::optional<WriterBinding> writer;
  std::optional<uint64_t> incarnation;  // 0 if the disk has restarted between two pages.
};

struct PeerListings {
  std::optional<ColumnState> newer_state;  // The newest state with which a member rejected.
  std::vector<PeerListing> listings;
  std::vector<Error> errors;

  size_t count_complete_listings() const {
    return std::ranges::count(listings, false, &PeerListing::is_incomplete);
  }
};

struct ListingQuery {
  ColumnId column_id;
  ColumnState state;
  std::optional<GenerationStamp> known_manifest_stamp;
  std::vector<DiskId> disk_ids;
  size_t required_count = 1;
  uint32_t extent_blocks = 0;
  ExtentId first_extent_id;  // The listings omit the extents before it.
};

class PeerClient {
 public:
  PeerClient(Runtime& runtime, MetadataStore& metadata, DiskClient& disks, Duration timeout,
             uint32_t page_row_count)
      : runtime_(runtime),
        metadata_(metadata),
        disks_(disks),
        timeout_(timeout),
        page_row_count_(page_row_count) {}

  // Installs the state on the disks and lists them. Returns when all have answered, failed or timed
  // out, when one has a newer state, or shortly after `required_count` complete listings. The
  // listing of a lost disk is an error.
  Task<PeerListings> list_replicas(ListingQuery query);

  // Returns exactly the requested blocks, unverified. Retries while the disk is busy. A lost
  // disk fails with ErrorCode::NotFound.
  Task<Result<Buffer>> read_blocks(DiskId disk_id, ColumnId column_id, ExtentId extent_id,
                                   BlockRange range, IoClass io_class);

  // Returns the column's state as the metadata store had it at `oldest_time` or later. Fails with
  // ErrorCode::NotFound if its volume did not exist. Concurrent callers share one request.
  Task<Result<ColumnState>> get_recorded_state(ColumnId column_id, TimePoint oldest_time);

  // Reads the record of `request.volume_name`. Fails with ErrorCode::Fenced unless the target is a
  // joining member or, for a request with a root, a member of a volume that is being created.
  Task<Result<void>> check_creation(const CreateColumnRequest& request);

  // Empty until the disk records are loaded.
  std::optional<int64_t> count_registered_disks() const {
    const RecordCache<DiskRecord>& records = disks_.get_disk_records();
    return records.is_loaded() ? std::optional(std::ssize(records.get_records())) : std::nullopt;
  }

  RepairWindow& get_repair_window() { return repair_window_; }

 private:
  template <typename T>
  Task<Result<T>> run_while_disk_works(DiskId disk_id, Task<Result<T>> task);
  bool is_disk_lost(DiskId disk_id) const;
  Task<> list_replica(const ListingQuery& query, DiskId disk_id, PeerListings& output,
                      Condition& answered);
  // Appends the last `row_count` rows to the manifest of `listing`.
  Task<Result<void>> complete_manifest(ColumnId column_id, uint32_t row_count,
                                       PeerListing& listing);
  Task<Result<Buffer>> read_blocks_until_admitted(ReadBlocksRequest request);

  Runtime& runtime_;
  MetadataStore& metadata_;
  DiskClient& disks_;
  Duration timeout_;
  uint32_t page_row_count_;
  RepairWindow repair_window_{runtime_};
  Semaphore volumes_lock_{1};
  std::optional<TimePoint> volumes_time_;
  Result<std::map<VolumeId, VolumeRecord>> volumes_;
  std::optional<Error> decoding_error_;  // Of a record that `volumes_` omits.
};

}  // namespace firn::storage
