// Requests that carry a manifest as a difference or in pages, so that no message grows with the
// column. All are idempotent.
#pragma once

#include <vector>

#include "rpc/storage_messages.h"

namespace firn {

// Turns every manifest whose stamp is in [base_stamp, changes.stamp) into that of `changes.stamp`.
// Both stamps have the same generation.
struct ManifestDelta {
  GenerationStamp base_stamp;
  Manifest changes;  // Its rows are added, or replace those with their id.
  std::vector<ExtentId> removed_ids;
  FIRN_FIELDS(base_stamp, changes, removed_ids)
};

struct ManifestUpdateReply {
  ReplicaStatus status;
  bool is_stored = false;  // The disk has synced a manifest with at least the request's stamp.
  FIRN_FIELDS(status, is_stored)
};

// Applies and syncs `delta` if the disk has a manifest to which it applies.
struct PutManifestDeltaRequest {
  static constexpr RpcMethod kMethod = RpcMethod::PutManifestDelta;
  using Reply = ManifestUpdateReply;
  ReplicaTarget target;
  ManifestDelta delta;
  FIRN_FIELDS(target, delta)
};

// The disk collects the pages in memory, and treats the complete manifest as PutManifestRequest
// does. Fails with ErrorCode::Conflict if it lacks an earlier page.
struct PutManifestPageRequest {
  static constexpr RpcMethod kMethod = RpcMethod::PutManifestPage;
  using Reply = ManifestUpdateReply;
  ReplicaTarget target;
  Manifest page;
  uint32_t first_row = 0;
  uint32_t total_row_count = 0;
  FIRN_FIELDS(target, page, first_row, total_row_count)
};

// Continues the manifest of a ListReplicaRequest, also if the disk has a newer one by now. Fails
// with ErrorCode::Conflict if the disk has discarded it. Performs no disk I/O.
struct ReadManifestPageRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ReadManifestPage;
  struct Reply {
    std::vector<ManifestExtent> extents;
    FIRN_FIELDS(extents)
  };
  DiskId disk_id = 0;
  ColumnId column_id;
  GenerationStamp stamp;
  uint32_t first_row = 0;
  uint32_t row_count = 0;
  FIRN_FIELDS(disk_id, column_id, stamp, first_row, row_count)
};

// Returns `manifest` with at most `row_count` of its rows, from `first_row` on.
Manifest slice_manifest(const Manifest& manifest, size_t first_row, size_t row_count);

}  // namespace firn
