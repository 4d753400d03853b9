// The records in the metadata store. Values are JSON objects with a format version.
//
// `unknown_fields` holds, as JSON text, the top-level keys that a later release wrote. They are
// written back unchanged, so an older process does not erase them during a rolling upgrade.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clone_origin.h"
#include "base/frontend_protocol.h"
#include "base/ids.h"
#include "base/project_identity.h"
#include "base/rate_limits.h"
#include "base/settings_stamp.h"
#include "base/user_label.h"

namespace firn {

enum class VolumeLifecycle : uint8_t { Creating, Ready, Deleting };

struct AttachmentRecord {
  AttachmentId id = 0;
  std::string agent_name;
  uint32_t max_connections = 1;
  // The attachment ended without saving its acknowledged writes, and can never resume.
  bool lost = false;
  // "ADDRESS:DIRECTORY" of the agent that last had the write buffer. Only an agent with the same
  // location can conclude from a missing buffer that the attachment is lost.
  std::string buffer_location;
  // Set while the agent has stopped serving and has saved everything, up to this epoch.
  std::optional<uint64_t> stopped_epoch;
  // No write is later than this. Set with `stopped_epoch`, and kept by the next resume. Otherwise
  // 0.
  uint64_t last_write_unix_us = 0;
  std::string export_alias;  // If not empty, a second NBD export name.
  // Nonzero for the attachment of an import, export or evacuation, which has no NBD endpoint.
  uint64_t transfer_id = 0;
  FrontendProtocol protocol = FrontendProtocol::Nbd;
  // The attachment from which it migrates or has migrated, or 0. Earlier releases drop this field.
  AttachmentId source_id = 0;
  uint64_t request_id = 0;  // Of the OpenIncomingRequest that opened it, or 0.
  // If not empty, relates it to the host's attachments with the same id and project.
  std::string guest_id;
  bool operator==(const AttachmentRecord&) const = default;
};

// An attachment that can never serve again.
struct EndedAttachment {
  AttachmentId id = 0;
  uint64_t saved_epoch = 0;  // The highest of its epochs that is known to be saved.
  // It saved everything, and the volume's content has not changed since. Releases that do not
  // maintain this field drop it. Valid only while `lease_wait_pending` is clear.
  bool has_current_content = false;
  uint64_t last_write_unix_us = 0;  // 0 if unknown.
  // Its attach did not complete, or it belonged to a transfer.
  bool had_no_client = false;
  // It saved every write that it acknowledged. Releases that do not maintain this field drop it.
  bool has_saved_writes = false;
  // The other two fields are the only evidence in a record of an earlier release.
  bool has_ended_cleanly() const {
    return has_saved_writes || has_current_content || last_write_unix_us != 0;
  }
  bool operator==(const EndedAttachment&) const = default;
};

inline constexpr size_t kEndedAttachmentCountMax = 16;

// An interval in which a guest of the volume was saved to an image, after which it never ran again.
struct MemorySave {
  uint64_t begin_unix_us = 0;
  uint64_t end_unix_us = 0;
  bool operator==(const MemorySave&) const = default;
};

// A read-only export of a snapshot. It fences nothing.
struct SnapshotAttachmentRecord {
  AttachmentId id = 0;
  std::string agent_name;
  SnapshotId snapshot_id = 0;
  std::string snapshot_name;
  SnapshotId base_snapshot_id = 0;  // Against which the export reports changes, or 0.
  uint32_t max_connections = 1;
  FrontendProtocol protocol = FrontendProtocol::Nbd;
  bool operator==(const SnapshotAttachmentRecord&) const = default;
};

// The name under which a deleted volume remains while clones read its extents. No user can choose
// it.
std::string get_retired_name(VolumeId volume_id);

// The latest import into a volume. Snapshot ids are those of the source, and 0 means none.
struct ImportRecord {
  uint64_t transfer_id = 0;  // Until it is complete, only this transfer may attach the volume.
  uint64_t base_snapshot_id = 0;
  uint64_t snapshot_id = 0;
  bool complete = false;  // All of its data is saved, and needs no verification.
  // Of the first attachment that may have changed the content since then.
  std::optional<Generation> writer_generation;
  std::optional<uint32_t> image_checksum;  // See extend_image_checksum(). Set when all is saved.
  bool operator==(const ImportRecord&) const = default;
};

// Generation and membership share one key, so that every read and change covers both.
struct VolumeRecord {
  static constexpr std::string_view kPrefix = "volumes/";
  std::string name;
  VolumeId id = 0;
  VolumeLifecycle lifecycle = VolumeLifecycle::Creating;
  uint64_t size_bytes = 0;
  uint32_t stripe_width = 0;
  uint64_t layout_seed = 0;
  uint32_t extent_blocks = 0;  // The capacity of an extent slot on every member disk.
  FlushMode flush_mode = FlushMode::Fast;
  RateLimits rate_limits;
  Generation generation = 0;
  bool lease_wait_pending = false;
  std::optional<AttachmentRecord> attachment;
  // The destination of a live migration. Replaces `attachment` if that ends with everything saved,
  // and otherwise ends with it.
  std::optional<AttachmentRecord> incoming;
  std::vector<EndedAttachment> ended_attachments;  // The most recent ones, oldest first.
  std::vector<ColumnMembership> columns;
  // As of the last clean detach.
  uint64_t live_bytes = 0;
  uint64_t stored_bytes = 0;
  std::string unknown_fields;
  std::optional<CloneOrigin> origin;  // Set while the parent's extents are needed.
  bool has_had_clones = false;
  // Nonzero while the controller must see to it that space is freed. Each request increments it.
  uint64_t reclaim_request_count = 0;
  std::vector<SnapshotAttachmentRecord> snapshot_attachments;
  std::optional<ImportRecord> import;
  // A disk or a writer has proved that the store was rolled back. See metadata/outdated_record.h.
  bool is_outdated = false;
  // Counts the changes of the fields that copy_settings() copies, which start no generation.
  uint64_t settings_version = 0;
  uint64_t flush_mode_version = 0;  // These two count the changes of one field.
  uint64_t rate_limits_version = 0;
  // Set with `Deleting` if too few disks responded to list the clones. The volume is then retired.
  bool may_have_unrecorded_clones = false;
  uint64_t garbage_bytes = 0;  // What cleaning can free in one replica, as of `stored_bytes`.
  Generation salvage_generation = 0;  // Claimed by a salvage that has not recorded its end, or 0.
  uint64_t salvage_heartbeat_count = 0;
  uint64_t salvage_rename_count =
      0;  // Each rename since the claim has incremented the generations.
  // The controller adds columns until `stripe_width` reaches this. Release 0.1.0 left it 0.
  uint32_t stripe_width_max = 0;
  // The last columns, which no writer may use until the disks have a label that counts them.
  uint32_t unlabeled_column_count = 0;
  // These two are 0 until the volume is widened.
  uint32_t initial_column_count = 0;
  uint32_t column_version_min = 0;  // A replica of a lower version is outdated or was never used.
  // The data in the volume's own extents that snapshots or clones refer to, as of `stored_bytes`.
  uint64_t snapshot_bytes = 0;
  std::string project;                 // Empty if the volume belongs to none.
  std::vector<UserLabel> labels;       // In key order.
  bool is_shared = false;              // Every project may list and clone its snapshots.
  std::optional<uint64_t> used_bytes;  // VolumeStatus::used_bytes, as of `stored_bytes`.
  // An earlier release changes `project` alone, so this is valid only while it has that name.
  ProjectIdentity assigned_project;
  // Their deletion has begun, so they cannot be attached.
  std::vector<SnapshotId> deleting_snapshot_ids;
  // A flatten was accepted, but the disks had no slot for the checkpoint that stores its request.
  bool has_deferred_flatten = false;
  // These three are not nested, because earlier releases keep only unknown top-level fields.
  AttachmentId provisional_incoming_id = 0;  // Cannot become the owner. See confirm_incoming().
  AttachmentId migration_blocked_id = 0;     // Cannot migrate. See block_migration().
  std::vector<MemorySave> memory_saves;      // The most recent ones, oldest first.
  uint64_t content_change_count = 0;         // Counts the calls of record_content_change().
  std::string standby_site;  // The only site that may write it while it is a standby, if known.
  // The part of `snapshot_bytes` that only a mirror retains. No project is billed for it.
  uint64_t mirror_snapshot_bytes = 0;
  // The generation whose writer has stopped without a write or zeroing, or 0.
  Generation unwritten_generation = 0;
  bool operator==(const VolumeRecord&) const = default;

  // A generation uses as many columns as this returned when it was claimed.
  uint32_t get_usable_column_count() const {
    return unlabeled_column_count < columns.size() ? columns.size() - unlabeled_column_count
                                                   : columns.size();
  }
  ProjectIdentity get_project() const {
    return assigned_project.name == project ? assigned_project : ProjectIdentity{project};
  }
  void set_project(const ProjectIdentity& identity) {
    project = identity.name;
    assigned_project = identity;
  }
  // Compares the ids only if both are known.
  bool is_in_project(const ProjectIdentity& identity) const {
    const uint64_t project_id = get_project().id;
    return project == identity.name &&
           (project_id == 0 || identity.id == 0 || project_id == identity.id);
  }
  bool is_retired() const { return name == get_retired_name(id); }
  // Also true if the agent of that salvage has died.
  bool is_salvaging() const { return salvage_generation != 0 && salvage_generation == generation; }
  // The content is then incomplete.
  bool is_importing() const { return import && !import->complete; }
  // A lost attachment does not count.
  bool is_attached() const { return attachment && !attachment->lost; }
  bool has_provisional_incoming() const {
    return incoming && incoming->id == provisional_incoming_id;
  }
  // The latest attachment that has ended, or 0.
  AttachmentId get_last_attachment_id() const {
    return ended_attachments.empty() ? 0 : ended_attachments.back().id;
  }
  // Returns no value unless `attachment_id` is in `ended_attachments`.
  std::optional<uint64_t> find_saved_epoch(AttachmentId attachment_id) const;
  // Whether `attachment_id` is in `ended_attachments` without evidence of a clean end.
  bool has_ended_uncleanly(AttachmentId attachment_id) const;
  // Adds `attachment_id` to `ended_attachments`, or raises its saved epoch.
  EndedAttachment& add_ended_attachment(AttachmentId attachment_id, uint64_t saved_epoch);
  // Copies what `firn volume set` and `resize` change, `has_had_clones` and `settings_version`.
  void copy_settings(const VolumeRecord& source);
  // Like copy_settings(), for each setting of which `source` has a later version.
  void merge_settings(const VolumeRecord& source);
  SettingsStamp get_settings_stamp() const {
    return {settings_version, flush_mode_version, rate_limits_version, size_bytes};
  }
  // Clears EndedAttachment::has_current_content, and increments `content_change_count`.
  void record_content_change();
  // The ended attachments whose guests can continue from saved memory, because the volume has
  // exactly the content that they last saw. Empty while there is an attachment.
  std::vector<EndedAttachment> list_restorable_attachments() const;
};

// A server registers a disk as Up. The controller sets Missing, Failed and, from Missing or Failed,
// Up again. Lost is final.
enum class DiskState : uint8_t { Up, Missing, Failed, Lost };

struct DiskRecord {
  static constexpr std::string_view kPrefix = "disks/";  // Followed by format_id(id).
  DiskId id = 0;
  std::string name;  // "<server_name>/<disk name>". A wiped disk has its old name and a new id.
  std::string server_name;
  std::string rack;     // Empty if unlabelled.
  std::string address;  // Of the server thread that owns the disk.
  uint64_t capacity_bytes = 0;
  uint32_t extent_blocks = 0;
  DiskState state = DiskState::Up;
  bool draining = false;        // Its columns move to other disks.
  bool in_maintenance = false;  // It is not replaced while it is missing.
  bool is_exempt = false;       // The controller starts no drain of it.
  std::string drain_reason;     // Set if the controller drains it because it is unreliable.
  std::string unknown_fields;
  bool operator==(const DiskRecord&) const = default;

  bool accepts_new_columns() const { return !draining && !in_maintenance; }
};

struct AgentRecord {
  static constexpr std::string_view kPrefix = "agents/";
  std::string name;
  std::vector<std::string> shard_addresses;  // Indexed by get_shard_index().
  uint64_t boot_id = 0;
  std::string buffer_directory;
  // Another process that starts with this name increments `challenge_count`. The registered agent
  // proves that it runs by raising `answer_count` to that value.
  uint64_t challenge_count = 0;
  uint64_t answer_count = 0;
  bool supports_widening = false;  // A controller of commit 77667fd widens no volume without it.
  bool operator==(const AgentRecord&) const = default;
};

// The leading controller, under the name kLeaderName.
struct ControllerRecord {
  static constexpr std::string_view kPrefix = "controller/";
  static constexpr std::string_view kLeaderName = "leader";
  std::string name;
  std::string address;
  uint64_t instance_id = 0;
  uint64_t renewal_count = 0;
  bool operator==(const ControllerRecord&) const = default;
};

// Defined for the record types above. An unknown format version fails with
// ErrorCode::UnsupportedVersion.
template <typename Record>
std::string encode_record(const Record& record);
template <typename Record>
Result<Record> decode_record(std::string_view value);

inline constexpr std::string_view kTombstonePrefix = "deleted_volumes/";

// The key that records that a volume was deleted. Without it no disk is told to drop the
// volume's columns, so a metadata store that lost its records cannot make the disks lose the data.
std::string get_tombstone_key(VolumeId volume_id);

// Returns which of an agent's threads hosts `volume_name`.
size_t get_shard_index(std::string_view volume_name, size_t shard_count);

// Accepts 1 to 63 letters, digits, '.', '_' and '-' that do not start with '.' or '-'. `kind`
// ("volume", "agent", "server", "disk" or "rack") appears in the error message.
Result<void> validate_name(std::string_view kind, std::string_view name);

// Returns "up", "missing", "failed" or "lost".
std::string_view format_disk_state(DiskState state);
// Returns "active", "joining" or "absent".
std::string_view format_member_state(MemberState state);

}  // namespace firn
