// The records of mirrors, and the marks that keep a standby from being written.
//
// Each site has its own MirrorRecord. The content of a standby is defined by its disks alone: it is
// the newest mirror snapshot that all volumes of the mirror have.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/boot_time.h"
#include "base/units.h"
#include "metadata/metadata_store.h"
#include "metadata/records.h"

namespace firn {

// One transaction changes the mirror, and the record and the index key of each volume.
inline constexpr size_t kMirrorVolumeCountMax = 32;
inline constexpr Duration kMirrorIntervalMin = 1s;
inline constexpr Duration kMirrorIntervalMax = 24h;
inline constexpr Duration kMirrorIntervalDefault = 5s;

// A command sets Demoting, Promoting or Disabling, and the controller completes the transition.
enum class MirrorRole : uint8_t { Primary, Demoting, Standby, Promoting, Disabling };
constexpr MirrorRole get_last_enumerator(MirrorRole /*tag*/) {
  return MirrorRole::Disabling;
}
enum class MirrorCommand : uint8_t { Enable, Demote, Promote, ForcePromote, Disable };

struct MirrorMember {
  std::string name;
  VolumeId id = 0;
  VolumeId remote_id = 0;  // Its id at the other site, or 0 until that site has answered.
  bool operator==(const MirrorMember&) const = default;
};

// The standby's snapshot `partial_name` holds `base_name` and, at least up to `offsets`, the
// changes to `target_name`. That stays true whatever happens to the volumes, or to this record.
struct MirrorProgress {
  std::string base_name;
  std::string target_name;
  std::vector<uint64_t> offsets;
  std::string partial_name;
  bool operator==(const MirrorProgress&) const = default;
};

struct MirrorRecord {
  static constexpr std::string_view kPrefix = "mirrors/";  // Followed by the first volume's name.
  std::vector<MirrorMember> volumes;                       // In name order.
  std::string site;
  uint64_t interval_ms = 0;
  MirrorRole role = MirrorRole::Primary;
  uint64_t revision = 0;  // Each command increments it, and so outdates the controller's work.
  MirrorCommand command = MirrorCommand::Enable;  // The latest one.
  uint64_t command_unix_ms = 0;
  // Also in the marks of the volumes. Whoever replaces it fences every earlier writer of them.
  uint64_t transfer_id = 0;
  std::optional<MirrorProgress> progress;
  std::string snapshot_name;  // The newest one that the standby is known to have.
  // Set while the standby has a copy. Only earlier releases derive the lag from it.
  std::optional<uint64_t> copied_unix_ms;
  // On the clock of a controller of this site: the standby has every write that was acknowledged
  // before this time.
  std::optional<BootTime> copied_time;
  // Set from a demotion that has set writes aside in `snapshot_name` until the next commit: the
  // newest snapshot that both sites have had. Empty if there is none.
  std::optional<std::string> common_snapshot_name;
  uint64_t transfer_bytes = 0;  // Of the latest transfer, before and after compression.
  uint64_t transfer_compressed_bytes = 0;
  std::string diverged_snapshot_name;
  std::string refusal;  // Why the latest promotion did not happen.
  bool has_reached_site = false;
  bool is_split_brain = false;
  std::string error;  // Of the latest attempt.
  bool is_error_permanent = false;
  std::string unknown_fields;
  bool operator==(const MirrorRecord&) const = default;

  std::string get_name() const { return volumes.empty() ? "" : volumes.front().name; }
  std::vector<std::string> list_volume_names() const;
  Duration get_interval() const { return std::chrono::milliseconds(interval_ms); }
  // Records that the standby has a copy. `time` is the new `copied_time`, if one is proved.
  void record_copy(std::optional<BootTime> time, uint64_t unix_ms);
  void forget_copy();
  void record_split_brain();
  // `controller_time` is the clock of the leading controller, if that responds. Returns no value
  // without a copy, or if another clock has measured `copied_time`.
  std::optional<Duration> get_lag(std::optional<BootTime> controller_time) const;
  // Also true if the lag is unknown.
  bool is_behind(std::optional<BootTime> controller_time) const;
};

std::string_view format_mirror_role(MirrorRole role);

// A volume that must not be written has an incomplete import with one of these values as its
// `base_snapshot_id`, and MirrorMember::remote_id as its `snapshot_id`. So the mark is also in its
// root, and earlier releases observe it.
enum class MirrorMark : uint64_t {
  Demoted = UINT64_MAX - 2,  // It still has the content that its last writer left.
  Standby = UINT64_MAX - 1,  // It may hold a part of a transfer.
};
ImportRecord make_mirror_mark(MirrorMark mark, VolumeId remote_id, uint64_t transfer_id);
bool has_mirror_mark(const VolumeRecord& volume, MirrorMark mark);
// True for both marks.
bool is_standby(const VolumeRecord& volume);
Result<void> check_not_standby(const VolumeRecord& volume);

// No user can name a mirror snapshot. Its name identifies its content at both sites, and names sort
// by their sequence numbers. One with the sequence number 0 is partial: see MirrorProgress.
std::string make_mirror_snapshot_name(uint64_t sequence, uint64_t id);
bool is_mirror_snapshot_name(std::string_view name);
// These two return 0 for any other name.
uint64_t get_mirror_snapshot_sequence(std::string_view name);
uint64_t get_mirror_snapshot_id(std::string_view name);

Task<Result<std::optional<MirrorRecord>>> find_mirror(MetadataStore& store,
                                                      std::string volume_name);
// Fails with ErrorCode::Conflict if the volume belongs to a mirror.
Task<Result<void>> check_not_mirrored(MetadataStore& store, std::string volume_name);

struct MirrorState {
  std::optional<MirrorRecord> mirror;
  std::vector<VolumeRecord> volumes;  // That of a missing volume has the id 0.
};

// For a mirror whose record is older than the marks of its volumes.
void copy_remote_ids_from_marks(MirrorState& state);

// Like update_record() for the mirror of the sorted `volume_names` and for the records of those
// volumes, in one transaction. Fails with ErrorCode::Conflict if one belongs to another mirror.
Task<Result<MirrorState>> update_mirror_state(MetadataStore& store,
                                              std::vector<std::string> volume_names,
                                              std::function<Result<void>(MirrorState&)> mutate);

// Fails with ErrorCode::Fenced unless `current` has the role, the revision and the transfer id of
// `expected`.
Result<void> check_mirror_unchanged(const std::optional<MirrorRecord>& current,
                                    const MirrorRecord& expected);
// Applies `mutate` if check_mirror_unchanged() succeeds.
Task<Result<MirrorRecord>> update_mirror(MetadataStore& store, MirrorRecord expected,
                                         std::function<void(MirrorRecord&)> mutate);

}  // namespace firn
