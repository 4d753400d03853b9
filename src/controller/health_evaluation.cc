// Derives problems from the reports that cluster_health.cc collects.
#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "base/quantities.h"
#include "controller/cluster_health.h"
#include "controller/copy_space.h"
#include "controller/copysets.h"
#include "controller/link_probe.h"
#include "controller/membership_plan.h"
#include "controller/record_restorer.h"
#include "controller/stop_check.h"
#include "controller/topology.h"
#include "rpc/backpressure_reason.h"

namespace firn {
namespace {

constexpr size_t kListedRangeCountMax = 8;
// Writes on a well-filled cluster often wait for the cleaner, but not this long.
constexpr Duration kSpaceWaitMax = 1s;

struct ProblemType {
  Health severity;
  std::string_view code;
  std::string_view message;
};

constexpr ProblemType kColumnLost{
    Health::Error, "column_lost",
    "every disk with a complete copy of a column was declared lost; copy what is readable with "
    "`firn volume salvage`"};
constexpr ProblemType kColumnUnavailable{
    Health::Error, "column_unavailable",
    "no disk with a complete copy of a column works, so attach and some reads wait; bring the "
    "disks back"};
constexpr ProblemType kColumnNeedsOperator{
    Health::Error, "column_needs_operator",
    "only one of a column's active members works, so attach and repair wait; bring the disks "
    "back, or run `firn disk declare-lost ID --yes` for each that is gone for good"};
constexpr ProblemType kSurvivorCopying{
    Health::Error, "column_single_copy",
    "only one of a column's active members works, and attach waits until it has been copied; if "
    "that makes no progress, see the controller's log, and bring the disks back or run `firn disk "
    "declare-lost ID --yes` for each that is gone for good"};
constexpr ProblemType kColumnSingleCopy{
    Health::Error, "column_single_copy",
    "a column has one complete copy; repair needs a running controller and a usable disk in "
    "another failure domain"};
constexpr ProblemType kColumnRepairing{
    Health::Degraded, "column_repairing",
    "a disk is receiving a copy of a column; if that makes no progress, see the controller's log"};
constexpr ProblemType kColumnDegraded{
    Health::Degraded, "column_degraded",
    "a column has two working copies; the controller restores the third when the disk returns, or "
    "on a usable disk in a third failure domain once the disk has failed or is lost"};
constexpr ProblemType kColumnWaitsForSpace{
    Health::Degraded, "column_waits_for_space",
    "a column keeps two copies, because a third would leave its disk too little space for "
    "overwrites, or exceed its maximum of columns; add disks or delete data, and the repair starts "
    "by itself"};
constexpr ProblemType kColumnSharesDomain{
    Health::Degraded, "column_shares_domain",
    "copies of a column share a server or rack; the controller separates them if a disk in a third "
    "failure domain has room, so add one if this persists"};
constexpr ProblemType kDiskStalled{
    Health::Degraded, "disk_stalled",
    "devices do not complete their I/O and count as missing; check the kernel log of their "
    "servers, or run `firn disk replace DISK`"};
constexpr ProblemType kDiskMissing{
    Health::Degraded, "disk_missing",
    "disks do not respond; check their servers with `firn server list`, or run `firn disk replace "
    "DISK` for those that are gone for good"};
constexpr ProblemType kDiskFull{Health::Degraded, "disk_full",
                                "live data and open extents fill over 90% of these disks, so "
                                "overwrites are slow and new data may wait; "
                                "discard data, delete snapshots or volumes, or add disks"};
constexpr ProblemType kColumnLimitReached{
    Health::Degraded, "disk_full",
    "these disks have their maximum of columns, so they take no new volume and no repair; delete "
    "volumes, or add disks"};
constexpr ProblemType kMetadataLinkBroken{
    Health::Degraded, "etcd_unreachable",
    "the servers of these disks do not reach etcd, so repairs and moves wait or avoid them; check "
    "the links between their hosts, and see the servers' logs"};
constexpr ProblemType kFileSystemFull{
    Health::Degraded, "file_system_full",
    "the file system that holds the files of these disks is full, so new data waits; free space "
    "in it, or enlarge it"};
constexpr ProblemType kDiskCatchingUp{
    Health::Degraded, "disk_catching_up",
    "restarted disks are comparing their columns with the other members; no action is needed "
    "while those respond"};
constexpr ProblemType kComparisonPending{
    Health::Degraded, "comparison_pending",
    "restarted disks have not compared their columns with a working member, so the loss of the "
    "third "
    "would stop I/O; if this lasts, check the link between their servers"};
constexpr ProblemType kMirrorBehind{
    Health::Degraded, "mirror_behind",
    "the standby of a mirror lags by more than three intervals or by an unknown time, or has no "
    "copy; `firn mirror status` at the primary's site shows the cause"};
constexpr ProblemType kMirrorSplitBrain{
    Health::Degraded, "mirror_split_brain",
    "both sites of a mirror are primary; run `firn mirror demote` at the site whose writes are to "
    "be set aside"};
constexpr ProblemType kNoController{
    Health::Degraded, "no_controller",
    "no controller responds, so repair and volume creation wait; start `firn controller`"};
constexpr ProblemType kControllerLinkBroken{
    Health::Degraded, "disk_unreachable",
    "the leading controller gets no answer from disks that respond to this command, so repair and "
    "volume creation wait or avoid them; check the links between their hosts"};
constexpr ProblemType kAttachmentLost{
    Health::Degraded, "attachment_lost",
    "an attachment ended without saving all acknowledged writes; stop its client, then run `firn "
    "volume attach NAME`"};
constexpr ProblemType kVolumeCreating{
    Health::Degraded, "volume_creating",
    "volume creation has not finished; it needs a controller and all of the volume's disks"};
constexpr ProblemType kServerInMaintenance{
    Health::Degraded, "server_in_maintenance",
    "disks in maintenance are not replaced while they are missing; end it with `firn server "
    "maintenance exit SERVER`"};
constexpr ProblemType kDrainBlocked{
    Health::Degraded, "drain_blocked",
    "no disk in a suitable failure domain has room for a column of a draining disk, or another "
    "member of that column is in maintenance; add a disk, end the maintenance, or "
    "run `firn disk drain ID --cancel`"};
constexpr ProblemType kMetadataIncomplete{
    Health::Error, "metadata_incomplete",
    "the disks hold volumes that have no record; repeat `firn metadata restore` or `rebuild`, "
    "which names them"};
constexpr ProblemType kMetadataOutdated{
    Health::Error, "metadata_outdated",
    "etcd was rolled back; the controller restores a volume's record once all of its disks "
    "respond, and `firn metadata rebuild` names those that do not"};
constexpr ProblemType kVolumeUnrecorded{
    Health::Degraded, "volume_unrecorded",
    "disks hold volumes that etcd knows neither as existing nor as deleted; run `firn metadata "
    "rebuild`, which restores them or says how to discard them"};

// Only such disks are reported with the names of their volumes.
bool may_have_problem(const DiskReport& disk) {
  return !disk.status || !disk.status->failure.empty() || disk.space.is_full ||
         disk.status->is_file_system_full || disk.status->catching_up_column_count > 0 ||
         disk.status->read_error_count > 0;
}

bool is_brief_space_wait(const VolumeStatus& status) {
  using enum BackpressureReason;
  const std::optional<BackpressureReason> reason =
      parse_backpressure_reason(status.backpressure_reason);
  return (reason == CleanerBacklog || reason == ClusterFull || reason == ReserveLimit) &&
         status.backpressure_seconds &&
         std::max(*status.backpressure_seconds, status.durability_lag_seconds) <
             to_seconds(kSpaceWaitMax);
}

class HealthEvaluator {
 public:
  explicit HealthEvaluator(ClusterHealth& cluster)
      : cluster_(cluster), topology_(list_disk_records(cluster)) {
    for (const DiskReport& disk : cluster.disks) {
      disks_[disk.record.id] = &disk;
    }
    for (const VolumeReport& volume : cluster.volumes) {
      volume_names_[volume.record.id] = volume.record.name;
    }
  }

  void evaluate_cluster() {
    cluster_.column_count = cluster_.degraded_column_count = cluster_.moving_column_count = 0;
    cluster_.degraded_bytes = cluster_.moving_bytes = 0;
    evaluate_space();
    for (const VolumeReport& volume : cluster_.volumes) {
      evaluate_volume(volume);
    }
    for (const DiskReport& disk : cluster_.disks) {
      evaluate_disk(disk);
    }
    if (!cluster_.agent_links.empty()) {
      auto users = list_volume_users(cluster_);
      for (const VolumeReport& volume : cluster_.volumes) {
        for (const VolumeUser& user : users[volume.record.id]) {
          evaluate_links(volume.record, user);
        }
      }
    }
    for (const auto& [name, error] : cluster_.unreadable_volumes) {
      add_problem({Health::Error, "record_unreadable", error.message}, {}, {name});
    }
    evaluate_projects();
    for (const MirrorRecord& mirror : cluster_.mirrors) {
      if (mirror.is_split_brain || mirror.is_behind(cluster_.progress.boot_time)) {
        const std::vector<std::string> names = mirror.list_volume_names();
        add_problem(mirror.is_split_brain ? kMirrorSplitBrain : kMirrorBehind, {},
                    {names.begin(), names.end()});
      }
    }
    if (!cluster_.controller_name) {
      add_problem(kNoController, {}, {});
    }
    if (cluster_.is_rebuild_incomplete) {
      add_problem(kMetadataIncomplete, {}, {});
    } else {
      for (const VolumeId volume_id : cluster_.progress.unrecorded_volume_ids) {
        if (!volume_names_.contains(volume_id)) {
          add_problem(kVolumeUnrecorded, {}, {format_id(volume_id)});
        }
      }
    }
    if (!cluster_.progress.blocked_disk_ids.empty()) {
      add_problem(kDrainBlocked, cluster_.progress.blocked_disk_ids, {});
    }
    for (const ControllerProgress::BlockedOperation& blocked :
         cluster_.progress.blocked_operations) {
      // An operator's rebuild can end between two attempts of the controller.
      if (blocked.code == kVolumeDeferredCode && !cluster_.is_rebuild_incomplete) {
        continue;
      }
      const Health severity = blocked.degrades_health ? Health::Degraded : Health::Ok;
      add_problem(
          {severity, blocked.code, blocked.message}, blocked.disk_ids,
          blocked.volume_name.empty() ? std::set<std::string>() : std::set{blocked.volume_name});
    }
    cluster_.problems.clear();
    for (const auto& [key, subjects] : problems_) {
      cluster_.problems.push_back({subjects.severity,
                                   key.first,
                                   key.second,
                                   {subjects.disks.begin(), subjects.disks.end()},
                                   {subjects.volumes.begin(), subjects.volumes.end()}});
    }
    std::ranges::stable_sort(cluster_.problems, std::greater{}, &ClusterProblem::severity);
    cluster_.health = cluster_.problems.empty() ? Health::Ok : cluster_.problems.front().severity;
  }

 private:
  struct Subjects {
    Health severity = Health::Degraded;
    std::set<std::string> disks;
    std::set<std::string> volumes;
  };

  // Problems with the same code and message are merged.
  void add_problem(const ProblemType& type, const std::vector<DiskId>& disk_ids,
                   const std::set<std::string>& volume_names) {
    Subjects& subjects = problems_[{std::string(type.code), std::string(type.message)}];
    subjects.severity = type.severity;
    subjects.volumes.insert(volume_names.begin(), volume_names.end());
    for (const DiskId disk_id : disk_ids) {
      const DiskReport* disk = find_disk(disk_id);
      subjects.disks.insert(disk == nullptr
                                ? format_id(disk_id)
                                : fmt::format("{} ({})", disk->record.name, format_id(disk_id)));
    }
  }

  const DiskReport* find_disk(DiskId disk_id) const {
    const auto disk = disks_.find(disk_id);
    return disk == disks_.end() ? nullptr : disk->second;
  }

  // A project above its quota keeps its volumes, so the cluster is healthy.
  void evaluate_projects() {
    std::string names;
    for (const ProjectReport& project : cluster_.projects) {
      if (project.exceeds_quota()) {
        names += (names.empty() ? "" : ", ") + project.record.name;
      }
    }
    if (!names.empty()) {
      const std::string message = fmt::format(
          "projects above their quotas cannot grow: {}; see `firn project list`, and delete "
          "volumes or raise the quotas",
          names);
      add_problem({Health::Ok, "project_over_quota", message}, {}, {});
    }
  }

  void evaluate_space() {
    compute_disk_spaces(cluster_);
    cluster_.space = compute_cluster_space(cluster_);
    if (const std::optional<WorstLoss>& loss = cluster_.space.worst_loss;
        loss && loss->excess_column_count > 0) {
      const std::string message = fmt::format(
          "after a loss of {}, the other disks would reach their maximum of columns, and {} "
          "columns would keep two copies; add disks, or delete volumes",
          loss->name, loss->excess_column_count);
      add_problem({Health::Degraded, "no_rebuild_space", message}, {}, {});
    } else if (loss && loss->headroom_bytes < 0) {
      const std::string message = fmt::format(
          "after a loss of {}, the other disks could not hold three copies and serve overwrites; "
          "add disks, or discard {} of data",
          loss->name, format_size(-loss->headroom_bytes));
      add_problem({Health::Degraded, "no_rebuild_space", message}, {}, {});
    }
  }

  void evaluate_volume(const VolumeReport& volume) {
    const VolumeRecord& record = volume.record;
    if (record.is_outdated) {
      add_problem(kMetadataOutdated, {}, {record.name});
    }
    if (record.lifecycle == VolumeLifecycle::Creating) {
      add_problem(kVolumeCreating, {}, {record.name});
    }
    if (record.lifecycle != VolumeLifecycle::Ready) {
      return;
    }
    for (uint32_t index = 0; index < record.columns.size(); ++index) {
      const uint64_t stored_bytes =
          volume.status ? volume.status->stored_bytes : record.stored_bytes;
      evaluate_column({record.id, index}, record.columns[index], record.name,
                      stored_bytes / record.columns.size());
    }
    if (record.attachment && record.attachment->lost) {
      add_problem(kAttachmentLost, {}, {record.name});
    } else if (volume.status) {
      evaluate_attachment(*volume.status, record.name);
    } else if (record.attachment) {
      const std::string message = fmt::format(
          "agent {0} does not serve its attachments ({1}); start it, or if its host is gone, run "
          "`firn agent evacuate {0}`",
          record.attachment->agent_name, volume.status_error);
      add_problem({Health::Error, "agent_unreachable", message}, {}, {record.name});
    }
  }

  void evaluate_column(ColumnId column_id, const ColumnMembership& column,
                       const std::string& volume_name, uint64_t column_bytes) {
    size_t active_count = 0;  // Without lost disks.
    std::vector<DiskId> working_ids;
    size_t catching_up_count = 0;      // Of the working members.
    size_t incomplete_count = 0;       // Likewise.
    bool has_unproven_member = false;  // Among those that are catching up.
    bool is_repairing = false;
    bool may_have_witness = false;  // The server of an active member with a bad device responds.
    std::vector<DiskId> affected_ids;
    std::vector<DiskId> down_active_ids;
    for (const ColumnMember& member : column.members) {
      const DiskReport* disk = find_disk(member.disk_id);
      const bool is_lost = disk != nullptr && disk->record.state == DiskState::Lost;
      const bool works = disk != nullptr && disk->has_working_replica(column_id);
      const bool is_active = member.state == MemberState::Active;
      if (disk == nullptr || may_have_problem(*disk)) {
        disk_volumes_[member.disk_id].insert(volume_name);
      }
      active_count += static_cast<size_t>(is_active && !is_lost);
      catching_up_count +=
          static_cast<size_t>(is_active && works && disk->catching_up_columns.contains(column_id));
      has_unproven_member |= is_active && works && disk->catching_up_columns.contains(column_id) &&
                             !disk->proven_columns.contains(column_id);
      incomplete_count +=
          static_cast<size_t>(is_active && works && disk->incomplete_columns.contains(column_id));
      is_repairing |= member.state == MemberState::Joining && works;
      if (!is_active || !works) {
        affected_ids.push_back(member.disk_id);
      } else {
        working_ids.push_back(member.disk_id);
      }
      if (is_active && !works && !is_lost) {
        down_active_ids.push_back(member.disk_id);
        may_have_witness |= disk != nullptr &&
                            (disk->is_stalled || (disk->status && !disk->status->failure.empty()));
      }
    }
    ++cluster_.column_count;
    const size_t working_count = working_ids.size();
    const size_t domain_count = topology_.count_domains(working_ids);
    if (std::min(domain_count, working_count - catching_up_count) >= kReplicaCount) {
      cluster_.moving_column_count += is_repairing ? 1 : 0;
      cluster_.moving_bytes += is_repairing ? column_bytes : 0;
      return;
    }
    ++cluster_.degraded_column_count;
    cluster_.degraded_bytes += column_bytes;
    if (domain_count < working_count) {
      add_problem(kColumnSharesDomain, list_disks_in_shared_domains(working_ids), {volume_name});
    }
    if (working_count >= kReplicaCount) {
      return;  // Its problem is that one, or kDiskCatchingUp.
    }
    if (active_count == 0) {
      add_problem(kColumnLost, affected_ids, {volume_name});
    } else if (!down_active_ids.empty() &&
               !has_enough_sources(working_count - incomplete_count, active_count)) {
      const ProblemType& type = is_repairing && may_have_witness && !has_unproven_member
                                    ? kSurvivorCopying
                                    : kColumnNeedsOperator;
      add_problem(working_count == 0 ? kColumnUnavailable : type, down_active_ids, {volume_name});
    } else if (active_count == 1) {
      add_problem(kColumnSingleCopy, affected_ids, {volume_name});
    } else {
      add_problem(is_repairing ? kColumnRepairing : kColumnDegraded, affected_ids, {volume_name});
      if (!is_repairing && (std::ranges::binary_search(cluster_.progress.space_waiting_volume_ids,
                                                       column_id.volume_id) ||
                            lacks_copy_space(column_id, column, working_ids))) {
        add_problem(kColumnWaitsForSpace, {}, {volume_name});
      }
    }
  }

  // Whether disks outside the domains of `working_ids` take columns, but none has space for this.
  bool lacks_copy_space(ColumnId column_id, const ColumnMembership& column,
                        const std::vector<DiskId>& working_ids) {
    if (!copy_space_) {
      std::vector<const VolumeRecord*> volumes;
      volumes.reserve(cluster_.volumes.size());
      for (const VolumeReport& volume : cluster_.volumes) {
        volumes.push_back(&volume.record);
      }
      copy_space_.emplace(volumes, cluster_.space_accounts, [this](DiskId disk_id) {
        const DiskReport* disk = find_disk(disk_id);
        return disk != nullptr && disk->status ? std::optional(disk->space) : std::nullopt;
      });
    }
    bool has_target = false;
    for (const DiskReport& disk : cluster_.disks) {
      const DiskId disk_id = disk.record.id;
      if (!disk.status || !disk.status->failure.empty() || !disk.record.accepts_new_columns() ||
          std::ranges::any_of(working_ids, [&](DiskId working_id) {
            return topology_.is_same_domain(working_id, disk_id);
          })) {
        continue;
      }
      if (copy_space_->can_hold_column(column_id, column, disk_id, /*is_replacement=*/false)) {
        return false;
      }
      has_target = true;
    }
    return has_target;
  }

  std::vector<DiskId> list_disks_in_shared_domains(const std::vector<DiskId>& disk_ids) const {
    std::vector<DiskId> shared_ids;
    std::ranges::copy_if(disk_ids, std::back_inserter(shared_ids), [&](DiskId disk_id) {
      return std::ranges::any_of(disk_ids, [&](DiskId other_id) {
        return other_id != disk_id && topology_.is_same_domain(other_id, disk_id);
      });
    });
    return shared_ids;
  }

  void evaluate_attachment(const VolumeStatus& status, const std::string& volume_name) {
    if (const std::string& reason = status.backpressure_reason;
        !reason.empty() && !is_brief_space_wait(status)) {
      const std::optional<BackpressureReason> known_reason = parse_backpressure_reason(reason);
      const bool is_blocked = known_reason && requires_operator(*known_reason);
      const std::string message =
          fmt::format("writes wait: {}; runbooks.md in the manual explains each reason", reason);
      add_problem({is_blocked ? Health::Error : Health::Degraded, "backpressure", message}, {},
                  {volume_name});
    }
    if (const std::vector<ByteRange>& ranges = status.unreadable_ranges; !ranges.empty()) {
      std::string message = fmt::format("reads found no valid copy of {} ranges:", ranges.size());
      for (size_t index = 0; index < std::min(ranges.size(), kListedRangeCountMax); ++index) {
        message += fmt::format(" {} bytes at offset {};", ranges[index].size, ranges[index].offset);
      }
      message += " overwrite them, or run `firn volume salvage`";
      add_problem({Health::Error, "unreadable_range", message}, {}, {volume_name});
    }
  }

  // `record` is that of `user.volume`, or of an ancestor.
  void evaluate_links(const VolumeRecord& record, const VolumeUser& user) {
    const std::string& volume_name = user.volume->record.name;
    std::vector<DiskId> unreachable_ids;
    for (const ColumnMembership& column : record.columns) {
      for (const ColumnMember& member : column.members) {
        const DiskReport* disk = find_disk(member.disk_id);
        if (disk != nullptr && disk->status &&
            get_link_state(cluster_, user, member.disk_id) == LinkState::Broken) {
          unreachable_ids.push_back(member.disk_id);
        }
      }
    }
    if (!unreachable_ids.empty()) {
      const std::string message = fmt::format(
          "agent {} gets no answer from disks that respond to this command; check the links "
          "between their hosts",
          user.agent_name);
      add_problem({Health::Degraded, "disk_unreachable", message}, unreachable_ids, {volume_name});
    }
    if (const auto links = cluster_.agent_links.find(user.agent_name);
        user.role == VolumeUser::Role::Destination && links != cluster_.agent_links.end() &&
        links->second.error && links->second.error->code != ErrorCode::UnsupportedVersion) {
      const std::string message = fmt::format(
          "agent {} is the destination of a migration, but does not answer; start it, or cancel "
          "with `firn volume detach NAME --attachment INCOMING_ID --force`",
          user.agent_name);
      add_problem({Health::Degraded, "destination_unreachable", message}, {}, {volume_name});
    }
  }

  // Other problems cover a replica that is catching up, and a peer that does not work.
  void evaluate_comparisons(const DiskReport& disk) {
    for (const auto& [column_id, peer_ids] : disk.pending_comparisons) {
      const auto name = volume_names_.find(column_id.volume_id);
      for (const DiskId peer_id : peer_ids) {
        const DiskReport* peer = find_disk(peer_id);
        if (name != volume_names_.end() && !disk.catching_up_columns.contains(column_id) &&
            disk.has_working_replica(column_id) && peer != nullptr &&
            peer->has_working_replica(column_id)) {
          add_problem(kComparisonPending, {disk.record.id, peer_id}, {name->second});
        }
      }
    }
  }

  // A drained disk gets few reads, but stays a problem until it is replaced.
  void evaluate_read_errors(const DiskReport& disk) {
    const uint32_t fault_count = disk.status->recent_read_fault_count;
    std::string action;
    if (disk.record.draining && disk.status->read_error_count >= kDrainedReadFaultCountMin) {
      action = "their columns move to other disks";
    } else if (fault_count < kReportedReadFaultCountMin) {
      return;
    } else if (disk.record.is_exempt) {
      action = "they are exempt from automatic drains";
    } else if (const Result<void> permitted = check_automatic_drain(cluster_, disk.record.id);
               !permitted) {
      action = "the controller does not drain them while " + permitted.error().message;
    } else {
      action = fmt::format("the controller drains a disk once, at {} faults within an hour",
                           kDrainedReadFaultCountMin);
    }
    const std::string message =
        fmt::format("disks keep failing reads; {}; run `firn disk replace DISK`", action);
    add_problem({Health::Degraded, "disk_read_errors", message}, {disk.record.id},
                disk_volumes_[disk.record.id]);
  }

  void evaluate_disk(const DiskReport& disk) {
    const std::vector<DiskId> disk_ids{disk.record.id};
    const std::set<std::string>& volume_names = disk_volumes_[disk.record.id];
    if (disk.record.in_maintenance && disk.record.state != DiskState::Lost) {
      add_problem(kServerInMaintenance, disk_ids, {});
    }
    if (disk.record.draining && !disk.record.drain_reason.empty() &&
        disk.record.state != DiskState::Lost) {
      const std::string message = fmt::format(
          "disks are drained because they were {}; run `firn disk replace DISK`, `firn disk drain "
          "DISK --cancel` after a repair, or `firn disk exempt DISK`",
          disk.record.drain_reason);
      add_problem({Health::Degraded, "disk_unreliable", message}, disk_ids, {});
    }
    if (!disk.status) {
      if (disk.record.state != DiskState::Lost) {
        add_problem(disk.is_stalled ? kDiskStalled : kDiskMissing, disk_ids, volume_names);
      }
      return;
    }
    if (disk.record.state == DiskState::Missing &&
        std::ranges::binary_search(cluster_.progress.silent_disk_ids, disk.record.id)) {
      add_problem(kControllerLinkBroken, disk_ids, {});
    }
    if (!disk.status->failure.empty()) {
      const std::string message =
          fmt::format("a disk takes no more writes ({}); replace it, or restart its server",
                      disk.status->failure);
      add_problem({Health::Degraded, "disk_failed", message}, disk_ids, volume_names);
    } else {
      evaluate_read_errors(disk);
    }
    evaluate_comparisons(disk);
    if (disk.status->is_file_system_full) {
      add_problem(kFileSystemFull, disk_ids, volume_names);
    }
    if (disk.space.is_full) {
      add_problem(kDiskFull, disk_ids, volume_names);
    }
    if (disk.space.count_free_columns() == 0) {
      add_problem(kColumnLimitReached, disk_ids, {});
    }
    if (disk.status->is_metadata_unreachable) {
      add_problem(kMetadataLinkBroken, disk_ids, {});
    }
    if (disk.status->catching_up_column_count > 0) {
      add_problem(kDiskCatchingUp, disk_ids, volume_names);
    }
    for (const DamagedRange& range : disk.status->damaged_ranges) {
      if (const auto name = volume_names_.find(range.column_id.volume_id);
          name != volume_names_.end()) {
        const std::string message =
            range.block_count == 0
                ? "a disk had more damaged ranges than it keeps across a restart; `firn scrub` of "
                  "the volume finds those that remain"
                : fmt::format(
                      "no member of column {} has a valid copy of {} blocks at block {} of extent "
                      "{}.{}; "
                      "`firn volume salvage` of the volume, and of each of its clones, copies the "
                      "rest and "
                      "lists the missing byte ranges",
                      range.column_id.index, range.block_count, range.first_block,
                      range.extent_id.generation, range.extent_id.counter);
        add_problem({Health::Error, "damaged_range", message}, disk_ids, {name->second});
      }
    }
  }

  ClusterHealth& cluster_;
  Topology topology_;
  std::optional<CopySpace> copy_space_;  // Built for the first column with two copies.
  std::unordered_map<DiskId, const DiskReport*> disks_;
  std::map<VolumeId, std::string> volume_names_;
  std::map<DiskId, std::set<std::string>> disk_volumes_;
  std::map<std::pair<std::string, std::string>, Subjects> problems_;  // By code and message.
};

}  // namespace

std::string_view format_health(Health health) {
  return std::to_array<std::string_view>({"ok", "degraded", "error"})
      .at(std::to_underlying(health));
}

void evaluate_health(ClusterHealth& cluster) {
  HealthEvaluator(cluster).evaluate_cluster();
}

}  // namespace firn
