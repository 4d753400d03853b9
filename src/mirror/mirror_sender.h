// The work of a mirror whose role is Primary or Demoting.
//
// A snapshot is taken only when the standby has answered and has the previous one. So a site that
// is slow or down pins two snapshots at most. One that cannot be sent is replaced by a newer one.
#pragma once

#include "mirror/snapshot_stream.h"

namespace firn {

class MirrorSender {
 public:
  explicit MirrorSender(MirrorContext& context) : context_(context) {}

  // Brings the standby one snapshot forward, and completes a demotion if that was the last one.
  // Returns false if a newer state is known to be waiting.
  Task<Result<bool>> run_round(MirrorRecord mirror, SiteClient& site);
  // A round that is cancelled meanwhile would leave a snapshot that no later listing is sure to
  // show.
  bool is_creating_snapshot() const { return is_creating_snapshot_; }
  // For when something else has changed the snapshots.
  void forget_snapshots() { memory_.reset(); }

 private:
  // Changes with every write, rollback, import and setting of the volumes.
  using ContentVersion = std::vector<uint64_t>;
  // What a round leaves to the next one, unless it has failed after it began to change snapshots.
  struct Memory {
    uint64_t revision = 0;  // Of the mirror.
    MirrorCatalog catalog;
    std::string snapshot_name;
    std::optional<ContentVersion> version;  // Read before that snapshot was taken.
    std::optional<BootTime> standby_time;   // From the latest reply,
    TimePoint reply_time;                   // which had arrived by this time.
    bool is_changing = false;
  };

  Task<Result<bool>> update_standby(SiteClient& site, Memory& memory);
  Task<Result<QueryMirrorRequest::Reply>> query_standby(SiteClient& site, QueryMirrorRequest query);
  Task<Result<void>> record_contact(QueryMirrorRequest::Reply standby, std::string base_name);
  void record_copy(MirrorRecord& mirror, std::optional<TimePoint> time) const;
  Task<std::optional<ContentVersion>> read_content_version();
  Task<Result<void>> record_remote_ids(std::vector<VolumeId> remote_ids);
  Task<Result<bool>> handle_writable_site(MirrorRole role, Memory& memory);
  Task<Result<std::string>> take_snapshot(MirrorCatalog& catalog, std::string standby_name,
                                          uint64_t id);
  Task<Result<std::vector<SnapshotInfo>>> create_snapshots(std::string name);
  Task<Result<bool>> finish_demotion(std::string snapshot_name, std::string diverged_name);
  bool is_final_snapshot(const std::string& name) const;
  bool is_superseded(const std::string& name, const std::optional<ContentVersion>& version) const;

  MirrorContext& context_;
  std::optional<Memory> memory_;
  bool is_creating_snapshot_ = false;
  // The latest snapshot that this sender has taken, and a time and a version from before that. They
  // outlast a failure.
  std::string taken_snapshot_name_;
  TimePoint taken_time_;
  std::optional<ContentVersion> taken_version_;
  std::string
      unsendable_name_;  // That snapshot has unreadable data, or exceeds the standby's space.
  // Of the current round.
  MirrorRecord mirror_;
  TimePoint start_time_;  // `volumes_` shows every attachment that has written before it.
  std::vector<VolumeRecord> volumes_;
};

// Deletes the mirror snapshots that `catalog` lists for `volumes`, unless `mirror` has changed
// since that was loaded: a snapshot of a later role may be all that a standby has. For the same
// reason a demoting mirror keeps those of its demotion. Removes the deleted ones from `catalog`.
Task<Result<void>> delete_all_mirror_snapshots(MirrorContext& context, MirrorRecord mirror,
                                               std::vector<VolumeRecord> volumes,
                                               MirrorCatalog& catalog);

}  // namespace firn
