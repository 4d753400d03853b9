// Requests that a storage server answers. All are idempotent except Append.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/random.h"
#include "base/request_statistics.h"
#include "base/settings_stamp.h"
#include "rpc/drain_messages.h"
#include "rpc/message.h"

namespace firn {

// Generation and membership from one revision of the metadata store. States of one column are
// totally ordered by (generation, membership.version).
struct ColumnState {
  Generation generation = 0;
  ColumnMembership membership;
  FIRN_FIELDS(generation, membership)
};

// Addresses one replica of a column. A disk that has a newer state, or other members in the same
// version, rejects the request. A disk that has an older state first installs this one: it drains
// admitted appends, then syncs the state.
// A disk without a record of the column fails with ErrorCode::UnknownColumn. After a restart it
// fails with ErrorCode::Unavailable until it has compared the column with another active member of
// the request's membership.
struct ReplicaTarget {
  DiskId disk_id = 0;
  ColumnId column_id;
  ColumnState state;
  FIRN_FIELDS(disk_id, column_id, state)
};

enum class SpaceState : uint8_t {
  Normal,
  Low,   // Less than a fifth of the disk is free outside the reserve.
  Full,  // Only the reserve is left: writers admit only overwrites for this disk.
};
constexpr SpaceState get_last_enumerator(SpaceState /*tag*/) {
  return SpaceState::Full;
}

// What space is allocated for. As a disk fills, it refuses these in ascending order.
enum class SpaceUse : uint8_t {
  Repair,       // Never uses the reserve.
  Data,         // A log entry with a payload.
  Reclamation,  // A log entry without a payload, or cleaned or rewritten data.
  Checkpoint,
  None,
  CatchUp,  // Blocks that a member has missed or lost. Never sent.
};
constexpr SpaceUse get_last_enumerator(SpaceUse /*tag*/) {
  return SpaceUse::None;
}

constexpr SpaceUse get_space_use(ExtentKind kind, bool has_payload) {
  if (kind == ExtentKind::Map) {
    return SpaceUse::Checkpoint;
  }
  return kind == ExtentKind::Log && has_payload ? SpaceUse::Data : SpaceUse::Reclamation;
}

// The uses of a writer's records.
inline constexpr size_t kReservableUseCount = 3;
constexpr bool is_reservable(SpaceUse use) {
  return use >= SpaceUse::Data && use <= SpaceUse::Checkpoint;
}
constexpr size_t get_use_index(SpaceUse use) {
  return std::to_underlying(use) - std::to_underlying(SpaceUse::Data);
}

// Replaces a column's reservation for `use`. The disk holds it until it is allocated, or until it
// has been unused for 2 s.
struct SpaceRequest {
  SpaceUse use = SpaceUse::Data;
  uint32_t size_bytes = 0;
  uint32_t growth_bytes = 0;  // Of a write: the part that it adds, which must be shared space.
  FIRN_FIELDS(use, size_bytes)
  FIRN_ADDED_FIELDS(growth_bytes)
};

// What one column may allocate on one disk now, including its grant and its reservations.
struct ColumnSpace {
  // A disk that states this also withdraws SpaceGrant::reserved_bytes from a writer that is silent.
  static constexpr Duration kGrantLifetime = 8s;

  uint32_t unit_bytes = 0;  // An extent takes a multiple of it.
  uint32_t data_bytes = 0;
  uint32_t reclamation_bytes = 0;
  uint32_t checkpoint_bytes = 0;
  // The remaining shared space is for overwrites and their cleaning. The writer enforces that.
  bool refuses_new_data = false;
  FIRN_FIELDS(unit_bytes, data_bytes, reclamation_bytes, checkpoint_bytes)
  FIRN_ADDED_FIELDS(refuses_new_data)

  uint32_t& get_available_bytes(SpaceUse use) {
    return use == SpaceUse::Data          ? data_bytes
           : use == SpaceUse::Reclamation ? reclamation_bytes
                                          : checkpoint_bytes;
  }
  uint32_t get_available_bytes(SpaceUse use) const {
    return ColumnSpace(*this).get_available_bytes(use);
  }
};

// The space on one disk that the writer of one column may count on.
struct SpaceGrant {
  // Larger amounts are reported as this, so that the grant is constant while space is plentiful.
  static constexpr uint32_t kBytesMax = 1U << 30;

  // The column's unused share of the reserve. It remains when other columns fill the disk.
  uint32_t reserved_bytes = kBytesMax;
  // Free space outside the reserve, shared by all columns. 0 if the disk is full.
  uint32_t shared_bytes = kBytesMax;
  // The whole volume's share, per replica, of the free space under a sparse disk file.
  uint32_t backing_bytes = kBytesMax;
  SpaceUse first_allowed_use = SpaceUse::Repair;
  bool operator==(const SpaceGrant&) const = default;
  FIRN_FIELDS(reserved_bytes, shared_bytes, backing_bytes, first_allowed_use)
};

// The bytes that all volumes of one agent thread may have acknowledged and not yet stored on one
// disk. The thread identifies itself by the random `credit_holder_id` of its requests, which is 0
// from a caller that acknowledges no writes.
struct CreditGrant {
  // A later reply replaces the grant. The disk counts a holder for this long after its request.
  static constexpr Duration kLifetime = 30s;

  uint64_t bytes = 0;
  uint32_t holder_count = 1;  // Each has an equal part of the disk's credit for a burst.
  // Of AppendRequest::write_rate, weighted by the bytes of about the last second. A volume that
  // waits for the disk adopts it. 0 without such appends, and from commit a6a2dc52.
  float mean_write_rate = 0;
  FIRN_FIELDS(bytes, holder_count)
  FIRN_ADDED_FIELDS(mean_write_rate)
};

// What a disk does for all of its requesters. It tells a queue from a failure.
struct DiskProgress {
  // For how long the device has had operations without completing one.
  uint32_t stall_ms = 0;
  // For how long operations have been waiting for the device without a pause.
  uint32_t backlog_ms = 0;
  FIRN_FIELDS(stall_ms, backlog_ms)
  FIRN_ADDED_FIELDS()
};

// The field `status` of every reply to a request with a ReplicaTarget.
struct ReplicaStatus {
  // If set, the request was rejected without effect and the other reply fields are empty.
  std::optional<ColumnState> newer_state;
  SpaceState space_state = SpaceState::Normal;
  SpaceGrant space_grant;
  // In a reply to Heartbeat, Fence, ListTail or ListReplica: the replica may lack stored blocks, so
  // the reply counts towards a quorum only if every active member has replied.
  bool is_incomplete = false;
  // The part of the disk that is free outside its reserve, and that no write or repair waits for.
  // Its inverse is the price of space.
  float free_fraction = 1;
  uint64_t incarnation = 0;  // See DiskStatus.
  // How often other members have listed this replica in that incarnation, as they do at a restart.
  uint32_t listing_count = 0;
  std::optional<CreditGrant> credit_grant;  // Empty from an earlier release.
  // The least time that a recent write or sync of the device took: a delay that no queue causes.
  uint32_t device_latency_us = 0;
  std::optional<ColumnSpace> column_space;  // Empty from commit 77667fd, whose unit is a slot.
  bool has_refused_reservation = false;     // See HeartbeatRequest::space_request.
  std::optional<DrainNotice> drain_notice;
  std::optional<DiskProgress> progress;  // In a reply to Heartbeat. Empty from commit a6a2dc52.
  FIRN_FIELDS(newer_state, space_state, space_grant)
  FIRN_ADDED_FIELDS(is_incomplete, free_fraction, incarnation, listing_count, credit_grant,
                    device_latency_us, column_space, has_refused_reservation, drain_notice,
                    progress)
};

struct ReplicaReply {
  ReplicaStatus status;
  FIRN_FIELDS(status)
};

// Blocks that the manifest requires and of which no member has a valid copy. A `block_count` of 0
// stands for ranges of the column that the disk may have forgotten at a restart.
struct DamagedRange {
  ColumnId column_id;
  ExtentId extent_id;
  uint32_t first_block = 0;
  uint32_t block_count = 0;
  FIRN_FIELDS(column_id, extent_id, first_block, block_count)
};

inline uint64_t hash_column_id(ColumnId column_id) {
  return SeededRandom(column_id.volume_id + column_id.index).generate();
}

// The free space that a sparse disk file shares with the others on its file system.
struct SharedSpace {
  uint64_t file_system_id = 0;  // Unique in the cluster.
  uint64_t free_bytes = 0;      // Outside the file system's reserve.
  uint64_t claimed_bytes = 0;   // The part of `free_bytes` that DiskStatus::usable_bytes includes.
  FIRN_FIELDS(file_system_id, free_bytes, claimed_bytes)
};

struct ColumnUsage {
  ColumnId column_id;
  uint64_t used_bytes = 0;  // The slots of its extents.
  FIRN_FIELDS(column_id, used_bytes)
};

// A moment in the life of a disk. Only that disk can compare it with others.
struct DiskTimestamp {
  uint64_t incarnation = 0;
  uint64_t monotonic_ns = 0;
  FIRN_FIELDS(incarnation, monotonic_ns)
};

struct DiskStatus {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  SpaceState space_state = SpaceState::Normal;
  std::string failure;  // Not empty after a failed write or sync: the disk takes no more writes.
  uint64_t incarnation = 0;  // Random; changes whenever the disk is opened.
  uint32_t column_count = 0;
  uint32_t catching_up_column_count = 0;
  uint64_t appended_bytes = 0;  // This and the following counters start at 0 in each incarnation.
  uint64_t read_bytes = 0;
  uint64_t copied_bytes = 0;
  uint64_t repaired_block_count = 0;
  std::vector<DamagedRange> damaged_ranges;
  RequestStatistics reads;
  RequestStatistics appends;
  uint64_t device_written_bytes = 0;  // All writes, including the journal and device checks.
  // The capacity outside the reserve, as far as the file system under a sparse file provides it.
  std::optional<uint64_t> usable_bytes;
  bool is_file_system_full = false;       // The disk is a sparse file that cannot grow.
  std::optional<uint64_t> column_digest;  // The sum of hash_column_id() over its columns.
  std::optional<SharedSpace> shared_space;
  // A write or a copy waits for all space outside the reserve, or more.
  bool has_unmet_demand = false;
  uint64_t read_error_count = 0;  // Failed reads of the device, also in earlier incarnations.
  // Those of the last hour, without the repetitions that one bad range causes within a minute.
  uint32_t recent_read_fault_count = 0;
  std::vector<ColumnUsage> column_usages;  // See ProbeDiskRequest::lists_columns.
  std::optional<DiskTimestamp> probe_timestamp;
  // Includes `column_count`. Below the limit of the format if the metadata journal is nearly full.
  uint32_t column_count_max = UINT32_MAX;
  bool is_metadata_unreachable = false;  // The server has not reached the store for some seconds.
  FIRN_FIELDS(capacity_bytes, used_bytes, space_state, failure, incarnation, column_count,
              catching_up_column_count, appended_bytes, read_bytes, copied_bytes,
              repaired_block_count, damaged_ranges, reads, appends)
  FIRN_ADDED_FIELDS(device_written_bytes, usable_bytes, is_file_system_full, column_digest,
                    shared_space, has_unmet_demand, read_error_count, recent_read_fault_count,
                    column_usages, probe_timestamp, column_count_max, is_metadata_unreachable)
};

// Performs no disk I/O. Any request for a disk that the server does not have fails with
// ErrorCode::Unavailable.
struct ProbeDiskRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ProbeDisk;
  using Reply = DiskStatus;
  DiskId disk_id = 0;
  bool lists_columns = false;  // Whether the reply has `column_usages`.
  FIRN_FIELDS(disk_id)
  FIRN_ADDED_FIELDS(lists_columns)
};

// Checks or installs the state. Performs no disk I/O if the state is already installed.
struct HeartbeatRequest {
  static constexpr RpcMethod kMethod = RpcMethod::Heartbeat;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  uint32_t awaited_bytes = 0;     // The space for which a write of the sender waits.
  uint64_t credit_holder_id = 0;  // See CreditGrant.
  std::optional<SpaceRequest> space_request;
  FIRN_FIELDS(target)
  FIRN_ADDED_FIELDS(awaited_bytes, credit_holder_id, space_request)
};

struct StampedRoot {
  GenerationStamp stamp;
  Buffer bytes;  // Opaque to the disk; at most kRootBytesMax.
  FIRN_FIELDS(stamp, bytes)
};

// The one writer that may use a generation. A metadata store that was rolled back assigns a
// generation twice, and the fences of both writers then meet on a disk of every column.
struct WriterBinding {
  static constexpr uint64_t kContestedId = 0;  // Several writers have claimed the generation.

  Generation generation = 0;
  uint64_t writer_id = kContestedId;  // Random.
  FIRN_FIELDS(generation, writer_id)
  bool operator==(const WriterBinding&) const = default;
};

// Installs the state, binds its generation to `writer_id`, and returns the highest valid, synced
// root. A writer must not use its generation if a reply has another binding.
struct FenceRequest {
  static constexpr RpcMethod kMethod = RpcMethod::Fence;
  struct Reply {
    ReplicaStatus status;
    std::optional<StampedRoot> root;
    std::optional<WriterBinding> writer;  // Synced. Empty if the server stores no bindings.
    SettingsStamp settings_stamp;         // Of the column's label, if it has one.
    // For at least this long, the replica has had its current membership and has accepted no
    // request of a lower generation.
    uint32_t writer_silence_ms = 0;
    FIRN_FIELDS(status, root)
    FIRN_ADDED_FIELDS(writer, settings_stamp, writer_silence_ms)
  };
  ReplicaTarget target;
  std::optional<uint64_t> writer_id;  // Empty for a caller that only reads.
  // For a salvage: a restarted disk also answers before it has compared the column.
  bool accepts_uncompared = false;
  uint64_t credit_holder_id = 0;  // See CreditGrant.
  FIRN_FIELDS(target)
  FIRN_ADDED_FIELDS(writer_id, accepts_uncompared, credit_holder_id)
};

struct ListedRecord {
  uint32_t first_block = 0;
  uint32_t record_bytes = 0;
  Buffer header;
  FIRN_FIELDS(first_block, record_bytes, header)
};

struct ListedExtent {
  ExtentId extent_id;
  uint64_t nonce = 0;
  // Every whole, synced record whose blocks all verify, in block order, also after an invalid
  // block.
  std::vector<ListedRecord> records;
  // A block that is known to have been synced is invalid or unreadable.
  bool corrupt = false;
  // The end of the last such block, or 0 if unknown. It is sent in `corrupt_end_blocks`.
  uint32_t corrupt_end_block = 0;
  FIRN_FIELDS(extent_id, nonce, records, corrupt)
};

// Installs the state, then lists the log extents of generation `first_extent_id.generation` whose
// id is at least `first_extent_id`, in id order.
struct ListTailRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListTail;
  struct Reply {
    ReplicaStatus status;
    std::vector<ListedExtent> extents;
    std::optional<ExtentId> next_extent_id;    // If set, the listing continues there.
    std::vector<uint32_t> corrupt_end_blocks;  // One per extent. Empty from an earlier release.
    FIRN_FIELDS(status, extents, next_extent_id)
    FIRN_ADDED_FIELDS(corrupt_end_blocks)
  };
  ReplicaTarget target;
  ExtentId first_extent_id;
  bool accepts_uncompared = false;  // See FenceRequest.
  FIRN_FIELDS(target, first_extent_id)
  FIRN_ADDED_FIELDS(accepts_uncompared)
};

// Appends the payload as one record (format/block.h) and replies once it and all earlier records of
// the extent are synced. `first_block` 0 creates the extent; any other value must equal the
// extent's length including admitted appends (ErrorCode::Conflict). Appends of one connection are
// admitted in order. Fails with ErrorCode::NoSpace if the disk refuses a new extent for this use.
struct AppendRequest {
  static constexpr RpcMethod kMethod = RpcMethod::Append;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  ExtentId extent_id;
  uint64_t nonce = 0;
  ExtentKind kind = ExtentKind::Log;
  uint32_t first_block = 0;
  uint32_t header_bytes = 0;
  uint32_t checksum = 0;          // Of the payload. A mismatch fails with ErrorCode::Corrupt.
  uint64_t credit_holder_id = 0;  // See CreditGrant.
  bool is_credited = false;       // An acknowledged write is undurable until this record is stored.
  // Of a log entry: the bytes per second that its volume has lately stored on all disks, or 0.
  float write_rate = 0;
  FIRN_FIELDS(target, extent_id, nonce, kind, first_block, header_bytes, checksum)
  FIRN_ADDED_FIELDS(credit_holder_id, is_credited, write_rate)
};

// The reply's payload is the raw blocks, which the caller verifies. Served in every generation and
// membership state, and during catch-up. A missing extent fails with ErrorCode::NotFound, and an
// unreadable range with ErrorCode::Io.
struct ReadBlocksRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ReadBlocks;
  using Reply = EmptyReply;
  DiskId disk_id = 0;
  ColumnId column_id;
  ExtentId extent_id;
  uint32_t first_block = 0;
  uint32_t block_count = 0;
  bool is_repair = false;  // Ranks the read below those of volumes.
  FIRN_FIELDS(disk_id, column_id, extent_id, first_block, block_count, is_repair)
};

// Replies once this root is synced. Fails with ErrorCode::Conflict if the disk has another root
// with at least its stamp.
struct WriteRootRequest {
  static constexpr RpcMethod kMethod = RpcMethod::WriteRoot;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  StampedRoot root;
  FIRN_FIELDS(target, root)
};

struct ManifestExtent {
  ExtentId extent_id;
  uint64_t nonce = 0;
  ExtentKind kind = ExtentKind::Log;
  uint32_t block_count = 0;  // Blocks before this index are stored on the whole write set.
  FIRN_FIELDS(extent_id, nonce, kind, block_count)
  bool operator==(const ManifestExtent&) const = default;
};

// Extents below `horizon` that are not listed are deleted for good.
struct Manifest {
  GenerationStamp stamp;
  ExtentId horizon;
  std::vector<ManifestExtent> extents;  // In id order.
  FIRN_FIELDS(stamp, horizon, extents)
  bool operator==(const Manifest&) const = default;
};

// Applies and syncs `manifest`. Fails with ErrorCode::Conflict if the disk has another one with at
// least its stamp.
struct PutManifestRequest {
  static constexpr RpcMethod kMethod = RpcMethod::PutManifest;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  Manifest manifest;
  FIRN_FIELDS(target, manifest)
};

// Reports that a read of stored blocks failed. The disk replies at once, then verifies the extent
// and fetches invalid or missing blocks from the other members.
struct RepairExtentRequest {
  static constexpr RpcMethod kMethod = RpcMethod::RepairExtent;
  struct Reply {
    bool was_running = false;  // An earlier repair of the extent has not ended.
    FIRN_FIELDS()
    FIRN_ADDED_FIELDS(was_running)
  };
  DiskId disk_id = 0;
  ColumnId column_id;
  ManifestExtent extent;
  // Also covers the blocks that the disk has stored after `extent.block_count`, up to a gap.
  bool covers_stored_blocks = false;
  FIRN_FIELDS(disk_id, column_id, extent)
  FIRN_ADDED_FIELDS(covers_stored_blocks)
};

// A copy of a volume's metadata record, from which the metadata can be rebuilt.
struct VolumeLabel {
  static constexpr size_t kBytesMax = 64 * kKiB;

  Generation generation = 0;  // Labels of a volume are ordered by (generation, revision).
  int64_t revision = 0;       // Of the metadata store.
  uint32_t column_count = 0;
  std::string record;  // Without columns. At most kBytesMax.
  FIRN_FIELDS(generation, revision, column_count, record)

  bool is_newer_than(const VolumeLabel& other) const {
    return std::tie(generation, revision) > std::tie(other.generation, other.revision);
  }
};

// Creates the column record if it is missing, and installs the state. Sent only to the members of
// a volume that is being created, with the first root, and to joining members, without a root.
// Fails with ErrorCode::Fenced if the volume's current record does not call for the creation.
struct CreateColumnRequest {
  static constexpr RpcMethod kMethod = RpcMethod::CreateColumn;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  uint64_t reserve_bytes = 0;  // This column's share of the volume's undurable limit.
  std::optional<StampedRoot> root;
  std::optional<VolumeLabel> label;
  std::string volume_name;  // If empty, as from an older controller, no record is read.
  // The sender has read the record after this moment. That can spare the disk its own read.
  std::optional<DiskTimestamp> verified_after;
  FIRN_FIELDS(target, reserve_bytes, root, label)
  FIRN_ADDED_FIELDS(volume_name, verified_after)
};

// Deletes the column record and its extents. The state in `target` is one in which the disk is not
// a member, or has the maximum generation for a deleted volume. Succeeds for an unknown column.
struct DropColumnRequest {
  static constexpr RpcMethod kMethod = RpcMethod::DropColumn;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  FIRN_FIELDS(target)
};

struct ColumnSummary {
  ColumnId column_id;
  ColumnState state;
  uint64_t used_bytes = 0;
  bool catching_up = false;
  // It is catching up, and has not fetched all that a member has listed.
  bool lacks_blocks = false;
  // It is no old image, although it may be catching up under a later membership.
  bool is_proven = false;
  FIRN_FIELDS(column_id, state, used_bytes, catching_up)
  FIRN_ADDED_FIELDS(lacks_blocks, is_proven)
};

// Waits for no disk I/O.
struct ListColumnsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListColumns;
  struct Reply {
    std::vector<ColumnSummary> columns;
    FIRN_FIELDS(columns)
  };
  DiskId disk_id = 0;
  // In the background, each replica adopts a newer manifest of the other active members.
  bool refreshes_manifests = false;
  FIRN_FIELDS(disk_id)
  FIRN_ADDED_FIELDS(refreshes_manifests)
};

// A member that has answered a ProveReplicaRequest.
struct ProvenReplica {
  DiskId disk_id = 0;
  uint64_t incarnation = 0;
  FIRN_FIELDS(disk_id, incarnation)
};

// Sent to a joining member. It installs the state on two active members (one if only one is
// active), lists them, and copies what it lacks of the union: extents, root and manifest. Replies
// when all of it is synced; the sender may then promote it, conditional on the same version.
struct CopyColumnRequest {
  static constexpr RpcMethod kMethod = RpcMethod::CopyColumn;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  // The sources are as full as the target will be, so the column may extend into their reserve.
  bool may_use_reserve = false;
  // If set, only this member is listed. The copy fails if that has another incarnation, and with
  // ErrorCode::Corrupt if no member has a valid copy of one of its blocks.
  std::optional<ProvenReplica> survivor;
  FIRN_FIELDS(target)
  FIRN_ADDED_FIELDS(may_use_reserve, survivor)
};

// Verifies every block that the manifest requires and repairs from the other members. Replies when
// done. Ranges without a valid copy appear in DiskStatus::damaged_ranges.
struct ScrubColumnRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ScrubColumn;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  FIRN_FIELDS(target)
};

}  // namespace firn
