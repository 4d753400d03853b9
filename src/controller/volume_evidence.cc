#include "controller/volume_evidence.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/copysets.h"
#include "controller/membership_plan.h"
#include "metadata/outdated_record.h"

namespace firn {
namespace {

// Only the attachment that wrote the highest root can have served last, so only it may resume.
void derive_attachment(VolumeRecord& record, AttachmentId root_attachment_id) {
  record.lease_wait_pending = true;
  record.snapshot_attachments.clear();  // Their snapshots may have been deleted since.
  if (const auto incoming = std::exchange(record.incoming, std::nullopt)) {
    record.add_ended_attachment(incoming->id, 0);
  }
  if (record.attachment) {
    record.attachment->stopped_epoch.reset();  // It may have resumed since.
    record.attachment->lost |= record.attachment->id != root_attachment_id;
  } else if (root_attachment_id != 0 && !record.find_saved_epoch(root_attachment_id)) {
    record.attachment = {.id = root_attachment_id, .agent_name = "unknown", .lost = true};
  }
  if (record.attachment && record.attachment->lost) {
    record.add_ended_attachment(record.attachment->id, 0);
  }
  if (lacks_attachment(record, root_attachment_id)) {
    record.add_ended_attachment(root_attachment_id, 0);
  }
}

// For a root whose writer claimed the volume after `record` was labeled.
void derive_import(VolumeRecord& record, const Root& root) {
  if (const std::optional<IncompleteImport>& import = root.settings.import) {
    record.import = {.base_snapshot_id = import->base_snapshot_id,
                     .snapshot_id = import->snapshot_id};
  } else if (record.is_importing()) {
    record.import.reset();
  } else if (record.import && !record.import->writer_generation) {
    record.import->writer_generation = root.stamp.generation;
  }
}

// Claims on a store that was rolled back can order its record after the labels, although it lacks
// the writer of `root`. Returns whether the resulting `record` includes the claim of that writer.
bool derive_history(VolumeRecord& record, const VolumeEvidence& evidence, const Root& root) {
  const auto includes_writer = [&](const VolumeRecord& candidate) {
    return candidate.generation >= root.stamp.generation &&
           !lacks_attachment(candidate, root.attachment_id);
  };
  // Only an attachment shows whether a record descends from the root. All descend from the first.
  const bool is_provable =
      root.attachment_id != 0 && record.ended_attachments.size() < kEndedAttachmentCountMax;
  if (root.stamp.generation == 0 || (is_provable && includes_writer(record))) {
    return true;
  }
  const Result<VolumeRecord> labeled =
      decode_record<VolumeRecord>(evidence.disk_label.value_or(VolumeLabel()).record);
  if (labeled && includes_writer(*labeled)) {
    record.attachment = labeled->attachment;
    record.incoming = labeled->incoming;
    record.ended_attachments = labeled->ended_attachments;
    record.import = labeled->import;
  }
  return includes_writer(record);
}

bool has_quorum(const ColumnMembership& membership, const std::set<DiskId>& replicas,
                const DiskAvailability& disks, std::set<DiskId>& required_ids) {
  std::set<DiskId> silent_ids;
  std::set<DiskId> lacking_ids;
  size_t holder_count = 0;
  for (const ColumnMember& member : membership.members) {
    if (!member.is_in_write_set() || disks.lost_ids.contains(member.disk_id)) {
      continue;
    }
    if (!disks.responding_ids.contains(member.disk_id)) {
      silent_ids.insert(member.disk_id);
    } else if (member.state == MemberState::Active && replicas.contains(member.disk_id)) {
      ++holder_count;
    } else if (member.state == MemberState::Active) {
      lacking_ids.insert(member.disk_id);
    }
  }
  // Without an active member the column is lost, and the record lets the operator salvage the rest.
  if (silent_ids.empty() && (lacking_ids.empty() ||
                             has_enough_sources(holder_count, holder_count + lacking_ids.size()))) {
    return true;
  }
  required_ids.merge(silent_ids.empty() ? lacking_ids : silent_ids);
  return false;
}

}  // namespace

ColumnMembership merge_forks(const ColumnMembership& first, const ColumnMembership& second) {
  const auto get_state = [](const ColumnMembership& membership, DiskId disk_id) {
    const ColumnMember* member = membership.find_member(disk_id);
    return member != nullptr ? member->state : MemberState::Absent;
  };
  ColumnMembership merged = first;
  std::ranges::copy_if(
      second.members, std::back_inserter(merged.members), [&](const ColumnMember& member) {
        return member.is_in_write_set() && first.find_member(member.disk_id) == nullptr;
      });
  for (ColumnMember& member : merged.members) {
    if (get_state(first, member.disk_id) != get_state(second, member.disk_id)) {
      member.state = MemberState::Joining;
    }
  }
  return merged;
}

bool is_unlabeled(const VolumeRecord& record) {
  return record.layout_seed == 0 && !record.columns.empty() &&
         record.columns.front().version == kUnknownColumnVersion;
}

void VolumeEvidence::add_label(const VolumeLabel& other) {
  if (!disk_label || other.is_newer_than(*disk_label)) {
    disk_label = other;
  }
  add_recorded_label(other);
}

void VolumeEvidence::add_recorded_label(const VolumeLabel& other) {
  if (!label || other.is_newer_than(*label)) {
    label = other;
  }
  if (const Result<VolumeRecord> record = decode_record<VolumeRecord>(other.record)) {
    settings.merge_settings(*record);
  }
  generation = std::max(generation, other.generation);
}

void VolumeEvidence::add_state(uint32_t column_index, const ColumnState& state) {
  generation = std::max(generation, state.generation);
  column_generations[column_index] = std::max(column_generations[column_index], state.generation);
  ColumnMembership& known = memberships.try_emplace(column_index, state.membership).first->second;
  if (state.membership.version > known.version) {
    known = state.membership;
  }
}

void VolumeEvidence::add_disk_state(uint32_t column_index, const ColumnState& state) {
  add_state(column_index, state);
  if (ColumnMembership& known = memberships.at(column_index);
      are_contradictory(known, state.membership)) {
    const ColumnMembership merged = merge_forks(known, state.membership);
    const size_t active_count = std::min(known.count_members(MemberState::Active),
                                         state.membership.count_members(MemberState::Active));
    if (accepts_forks ||
        has_enough_sources(merged.count_members(MemberState::Active), active_count)) {
      known = merged;
    } else {
      unmerged_versions[column_index] = known.version;
    }
  }
}

void VolumeEvidence::add_root(const Root& other) {
  if (!root || other.stamp > root->stamp) {
    root = other;
  }
}

void VolumeEvidence::settle_column_count() {
  Result<VolumeRecord> record = decode_record<VolumeRecord>(label.value_or(VolumeLabel()).record);
  if (!record) {
    return;
  }
  const uint32_t labeled_count = label->column_count;
  for (const auto& [index, membership] : memberships) {
    if (column_generations[index] != 0 && membership.version >= record->column_version_min) {
      label->column_count = std::max(label->column_count, index + 1);
    }
  }
  if (label->column_count > labeled_count && record->initial_column_count == 0) {
    record->initial_column_count = labeled_count;
    label->record = encode_record(*record);
  }
  for (auto unused = memberships.lower_bound(label->column_count); unused != memberships.end();
       unused = memberships.erase(unused)) {
    unused_versions[unused->first] = unused->second.version;
  }
  replicas.erase(replicas.lower_bound(label->column_count), replicas.end());
}

// The root supplies the size. Only a writer needs the layout seed.
void VolumeEvidence::add_placeholder_label(VolumeId volume_id, uint32_t extent_blocks) {
  uint32_t column_count = 0;
  for (const auto& [index, column_generation] : column_generations) {
    column_count = column_generation != 0 ? index + 1 : column_count;
  }
  const VolumeRecord record{.name = fmt::format("unlabeled-{}", format_id(volume_id)),
                            .id = volume_id,
                            .lifecycle = VolumeLifecycle::Ready,
                            .stripe_width = kReplicaCount,
                            .extent_blocks = extent_blocks};
  label = VolumeLabel{generation, 0, column_count, encode_record(record)};
  settle_column_count();
}

void VolumeEvidence::add_root_columns() {
  VolumeRecord record = get_labeled_record();
  if (record.initial_column_count == 0) {
    record.initial_column_count = label->column_count;
  }
  label->column_count = root->tail_extent_counters.size();
  // An aborted widening has left these, before the one that added the columns.
  for (const auto& [index, version] : unused_versions) {
    if (index < label->column_count) {
      record.column_version_min = std::max(record.column_version_min, version + 1);
    }
  }
  label->record = encode_record(record);
}

VolumeRecord VolumeEvidence::get_labeled_record() const {
  return decode_record<VolumeRecord>(label.value_or(VolumeLabel()).record).value_or(VolumeRecord());
}

std::vector<uint32_t> VolumeEvidence::list_missing_columns() const {
  const uint32_t version_min = get_labeled_record().column_version_min;
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; label && index < label->column_count && index < kColumnCountMax;
       ++index) {
    if (const auto known = memberships.find(index);
        known == memberships.end() ||
        (known->second.version != kUnknownColumnVersion && known->second.version < version_min)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool is_column_dropped(const ColumnMembership& membership, const std::set<DiskId>& replicas,
                       const DiskAvailability& disks) {
  return std::ranges::count_if(membership.members, [&](const ColumnMember& member) {
           return member.state == MemberState::Active && !replicas.contains(member.disk_id) &&
                  disks.responding_ids.contains(member.disk_id);
         }) >= 2;
}

bool has_dropped_latest_column(const VolumeEvidence& evidence, const DiskAvailability& disks) {
  return std::ranges::any_of(evidence.memberships, [&](const auto& entry) {
    const auto replicas = evidence.replicas.find(entry.first);
    return is_column_dropped(
        entry.second, replicas == evidence.replicas.end() ? std::set<DiskId>() : replicas->second,
        disks);
  });
}

Result<void> check_evidence(const VolumeEvidence& evidence, const DiskAvailability& disks,
                            std::set<DiskId>& required_ids) {
  const std::set<DiskId> no_replicas;
  size_t incomplete_count = 0;
  bool appears_deleted = has_dropped_latest_column(evidence, disks);
  std::set<DiskId> awaited_ids;
  for (const auto& [index, membership] : evidence.memberships) {
    const auto replicas = evidence.replicas.find(index);
    const std::set<DiskId>& holder_ids =
        replicas == evidence.replicas.end() ? no_replicas : replicas->second;
    incomplete_count += has_quorum(membership, holder_ids, disks, awaited_ids) ? 0 : 1;
  }
  // These respond without their columns. They work, so the rebuild does not wait for them.
  std::vector<std::string> lacking_ids;
  for (const DiskId disk_id : awaited_ids) {
    if (disks.responding_ids.contains(disk_id)) {
      lacking_ids.push_back(format_id(disk_id));
    } else {
      required_ids.insert(disk_id);
    }
  }
  appears_deleted |= evidence.replicas.empty() && (awaited_ids.empty() || !lacking_ids.empty());
  if (appears_deleted) {
    return make_error(ErrorCode::NotFound,
                      "its members are lost or no longer have its columns; if it was deleted or "
                      "its creation never succeeded, --discard its id, and otherwise start the "
                      "servers that are missing");
  }
  if (!evidence.label) {
    return make_error(ErrorCode::NotFound,
                      "no responding disk has the volume's label; start its servers, or declare "
                      "their disks lost to salvage the other columns");
  }
  if (evidence.label->column_count == 0 || evidence.label->column_count > kColumnCountMax) {
    return make_error(ErrorCode::Corrupt, "the label has column_count={}",
                      evidence.label->column_count);
  }
  if (const std::vector<uint32_t> indexes = evidence.list_missing_columns(); !indexes.empty()) {
    return make_error(ErrorCode::NotFound,
                      "no responding disk has column {}; start its servers, or declare their "
                      "disks lost to salvage the other columns",
                      indexes.front());
  }
  if (incomplete_count != 0 && lacking_ids.size() == awaited_ids.size()) {
    return make_error(ErrorCode::Unavailable,
                      "{} columns have at most one copy, which may be stale, because the working "
                      "disks {} lack them; if the volume's creation never succeeded, --discard its "
                      "id; declare such a disk lost only if it was restored from an old image",
                      incomplete_count, fmt::join(lacking_ids, ", "));
  }
  if (incomplete_count != 0) {
    return make_error(ErrorCode::Unavailable, "{} columns have a member that does not respond",
                      incomplete_count);
  }
  return {};
}

Result<uint32_t> skip_rebuild_margin(uint32_t value) {
  const uint64_t next = (uint64_t{value} / kRebuildMargin + 2) * kRebuildMargin;
  if (next >= UINT32_MAX - kRebuildMargin) {
    return make_error(ErrorCode::Conflict, "generation or version {} is too large to skip {} more",
                      value, kRebuildMargin);
  }
  return static_cast<uint32_t>(next);
}

Result<VolumeRecord> derive_volume_record(const VolumeEvidence& evidence, Generation generation) {
  Result<VolumeRecord> record = decode_record<VolumeRecord>(evidence.label->record);
  FIRN_RETURN_IF_ERROR(record);
  const Root root = evidence.root.value_or(Root());
  const bool includes_writer = derive_history(*record, evidence, root);
  record->generation = generation;
  record->is_outdated = false;
  record->merge_settings(evidence.settings);
  record->unlabeled_column_count = 0;
  record->columns.clear();
  for (uint32_t index = 0; index < evidence.label->column_count; ++index) {
    ColumnMembership& membership = record->columns.emplace_back(evidence.memberships.at(index));
    if (membership.version == kUnknownColumnVersion) {
      // The controller would continue the creation.
      if (record->lifecycle == VolumeLifecycle::Creating && root.stamp.generation == 0) {
        return make_error(ErrorCode::NotFound, "no responding disk has column {}", index);
      }
      continue;
    }
    const Result<uint32_t> version = skip_rebuild_margin(membership.version);
    FIRN_RETURN_IF_ERROR(version);
    // The generation exceeds that of every earlier rebuild, even one whose versions no disk saw.
    membership.version = std::max(*version, generation);
  }
  if (root.tail_extent_counters.size() > record->columns.size()) {
    return make_error(ErrorCode::NotFound, "no responding disk has column {}",
                      record->columns.size());
  }
  if (record->lifecycle == VolumeLifecycle::Creating && root.stamp.generation != 0) {
    record->lifecycle = VolumeLifecycle::Ready;
  }
  record->size_bytes = std::max(record->size_bytes, root.settings.size_bytes);
  if (record->size_bytes == 0) {
    return make_error(
        ErrorCode::NotFound,
        "its label is lost, and no remaining column has a checkpoint; --discard its id");
  }
  record->has_had_clones |= root.settings.has_clones;
  if (root.settings.is_retired && !record->is_retired()) {
    record->lifecycle = VolumeLifecycle::Deleting;  // The controller retires it again.
  }
  if (!includes_writer) {
    derive_import(*record, root);
  }
  derive_attachment(*record, root.attachment_id);
  return record;
}

}  // namespace firn
