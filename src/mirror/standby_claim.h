// The exclusive right to change the volumes of a standby. A later claim fences every request that
// was made under an earlier one.
#pragma once

#include "mirror/mirror_catalog.h"

namespace firn {

struct StandbyAttachment {
  std::string agent_name;
  AttachmentId id = 0;
};

class StandbyClaim {
 public:
  // Gives the marked volumes of `mirror` a new transfer id, ends their attachments, and completes
  // the deletions of snapshots that their records list.
  static Task<Result<StandbyClaim>> acquire(MirrorContext& context, MirrorRecord mirror);

  const MirrorRecord& get_mirror() const { return mirror_; }
  // Those with MirrorMark::Standby, as of the claim. May be empty.
  const std::vector<VolumeRecord>& get_volumes() const { return volumes_; }

  // Gives each detached volume the content of the snapshot `name`, which `catalog` lists. First
  // deletes the other partial snapshots, and the mirror snapshots that `is_discarded` selects,
  // because full disks refuse a rollback that frees nothing.
  Task<Result<void>> roll_back(MirrorCatalog& catalog, std::string name,
                               std::function<bool(const std::string&)> is_discarded = {}) const;
  // The two steps of roll_back(). For the first, `name` may be empty.
  Task<Result<void>> delete_unused_snapshots(
      MirrorCatalog& catalog, std::string name,
      std::function<bool(const std::string&)> is_discarded) const;
  Task<Result<void>> roll_back_volume(size_t index, const MirrorCatalog& catalog,
                                      const std::string& name) const;
  // On an agent that responds, and preferably reaches all disks of the volume.
  Task<Result<StandbyAttachment>> attach_volume(size_t index) const;
  Task<Result<void>> zero_volume(size_t index, StandbyAttachment attachment) const;

 private:
  StandbyClaim(MirrorContext& context, MirrorRecord mirror)
      : context_(&context), mirror_(std::move(mirror)) {}

  Task<Result<VolumeRecord>> get_claimed_volume(size_t index) const;
  Task<bool> is_agent_responding(std::string agent_name, std::string volume_name) const;
  Task<size_t> count_unreachable_disks(std::string agent_name, size_t index) const;
  Task<Result<std::string>> select_agent(size_t index, std::string replaced_name) const;
  Task<Result<StandbyAttachment>> replace_attachment(size_t index,
                                                     StandbyAttachment replaced) const;
  Task<Result<void>> detach_volume(size_t index, StandbyAttachment attachment) const;
  Task<Result<void>> end_attachment(size_t index) const;
  Task<Result<void>> complete_deletions(size_t index) const;
  Task<Result<void>> change_snapshots(size_t index, SnapshotChange change) const;

  MirrorContext* context_;
  MirrorRecord mirror_;
  std::vector<VolumeRecord> volumes_;
};

}  // namespace firn
