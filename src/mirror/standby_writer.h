// Applies transfers to the volumes of one standby, through attachments that it keeps.
//
// A request that has failed may still take effect. So a writer must not be used after a failure:
// its successor ends the attachments first. Every snapshot of a standby is therefore exact.
#pragma once

#include <map>

#include "mirror/mirror_messages.h"
#include "mirror/restore_points.h"
#include "mirror/standby_claim.h"
#include "mirror/write_budget.h"

namespace firn {

class StandbyWriter {
 public:
  // Returns a writer that has begun the transfer of `request`.
  static Task<Result<std::unique_ptr<StandbyWriter>>> open(MirrorContext& context,
                                                           WriteBudget& budget, MirrorRecord mirror,
                                                           BeginMirrorTransferRequest request);
  StandbyWriter(MirrorContext& context, WriteBudget& budget, StandbyClaim claim,
                BeginMirrorTransferRequest request)
      : context_(context),
        budget_(budget),
        claim_(std::move(claim)),
        transfer_(std::move(request)) {}

  const MirrorRecord& get_mirror() const { return claim_.get_mirror(); }
  const MirrorCatalog& get_catalog() const { return catalog_; }
  bool is_restore_point_due(const std::vector<RestoreRule>& rules) const;

  // Begins or resumes a transfer. Returns false if that needs a new writer.
  bool try_begin(const BeginMirrorTransferRequest& request);
  BeginMirrorTransferRequest::Reply get_position() const { return {stream_id_, offsets_}; }
  bool has_stream(uint64_t stream_id) const { return stream_id_ != 0 && stream_id == stream_id_; }
  // Calls may overlap each other, but no other call.
  Task<Result<void>> write_chunk(WriteMirrorChunkRequest request, Buffer frame);
  // Also creates and deletes the restore points that `rules` call for.
  Task<Result<void>> commit_transfer(CommitMirrorTransferRequest request,
                                     std::vector<RestoreRule> rules);

 private:
  Task<Result<void>> apply_schedule(std::vector<RestoreRule> rules, uint64_t copied_unix_ms);
  Task<Result<void>> prepare_volumes();
  Task<Result<void>> apply_settings(size_t index);
  void start_stream(std::vector<uint64_t> offsets);
  Task<Result<void>> write_ranges(size_t index, WriteVolumeChunkRequest request, Buffer data);
  Task<Result<void>> save_progress();
  Task<Result<SnapshotState>> change_snapshots(size_t index, SnapshotChange change);
  Task<Result<void>> create_snapshot(size_t index, std::string name, uint64_t copied_unix_ms);
  Task<Result<void>> delete_mirror_snapshots(std::function<bool(const std::string&)> is_selected);
  std::set<uint64_t> list_restore_points() const;

  MirrorContext& context_;
  WriteBudget& budget_;
  StandbyClaim claim_;
  MirrorCatalog catalog_;
  std::vector<StandbyAttachment> attachments_;
  std::vector<std::string> agent_addresses_;
  BeginMirrorTransferRequest transfer_;  // The current or latest one.
  uint64_t stream_id_ = 0;               // 0 once it is committed.
  // By volume: the end of the contiguous chunks, and the later chunks from offset to end offset.
  std::vector<uint64_t> offsets_;
  std::vector<std::map<uint64_t, uint64_t>> later_chunks_;
  uint64_t data_bytes_ = 0;
  uint64_t compressed_bytes_ = 0;
  TimePoint start_time_;
  TimePoint progress_time_;  // When `offsets_` last changed.
  TimePoint next_save_time_;
};

}  // namespace firn
