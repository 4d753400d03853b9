// The state that the steps of one attempt of rebuild_metadata() share.
#pragma once

#include <map>

#include "controller/metadata_rebuild.h"
#include "controller/volume_evidence.h"
#include "metadata/disk_inventory.h"
#include "metadata/rebuild_state.h"
#include "runtime/concurrency.h"

namespace firn {

struct RebuildPass {
  template <typename T>
  Result<T> record_write_conflict(Result<T> written) {
    has_write_conflict |= has_error_code(written, ErrorCode::Conflict);
    return written;
  }

  // Also ends the reservation of single names, so that `is_incomplete` reserves all of them.
  Task<Result<void>> set_incomplete(bool is_incomplete) {
    const ReservedNames no_names;
    FIRN_CO_RETURN_IF_ERROR(record_write_conflict(co_await set_reserved_names(metadata, no_names)));
    co_return record_write_conflict(co_await set_rebuild_incomplete(metadata, is_incomplete));
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> call_disk(DiskId disk_id, Request request) {
    return run_with_timeout(runtime, options.request_timeout,
                            rpc.call(disks.at(disk_id).address, std::move(request)));
  }

  Runtime& runtime;
  MetadataStore& metadata;
  RpcClient& rpc;
  const RebuildOptions& options;
  DiskInventory inventory;
  std::map<DiskId, DiskRecord> disks;
  DiskAvailability availability;
  std::map<VolumeId, VolumeEvidence> volumes;
  std::map<std::string, VolumeId> name_owners;
  std::map<VolumeId, std::string> outdated_names;
  std::set<VolumeId> parent_ids;  // The origins of clones.
  Revision survey_revision = 0;   // Of the store, before the survey.
  bool is_survey_conclusive = false;
  // The pass would have released names, but a disk has registered since its survey.
  bool has_unsurveyed_disks = false;
  // The pass has failed because a controller or another rebuild changed a key meanwhile.
  bool has_write_conflict = false;
  RebuildReport report;
};

}  // namespace firn
