#include "metadata/mirror_records.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "metadata/mirror_index.h"
#include "metadata/outdated_record.h"
#include "metadata/record_store.h"

namespace firn {
namespace {

constexpr std::string_view kMirrorSnapshotPrefix = ".mirror-";
constexpr size_t kIdLength = 16;
// A mirror is behind when its lag exceeds both of these.
constexpr int kLagIntervalCountMax = 3;
constexpr Duration kReportedLagMin = 10s;

uint64_t parse_name_field(std::string_view name, size_t field_index) {
  const size_t offset = kMirrorSnapshotPrefix.size() + (field_index * (kIdLength + 1));
  return offset < name.size() ? parse_id(name.substr(offset, kIdLength)).value_or(0) : 0;
}

// The stored form of a MirrorState.
struct MirrorEntries {
  KeyValue mirror;
  std::vector<KeyValue> indexes;
  std::vector<KeyValue> volumes;
};

Task<Result<MirrorState>> read_mirror_state(MetadataStore& store,
                                            const std::vector<std::string>& volume_names,
                                            MirrorEntries& entries) {
  const auto mirror_entry = co_await store.get(get_record_key<MirrorRecord>(volume_names.front()));
  FIRN_CO_RETURN_IF_ERROR(mirror_entry);
  entries.mirror = *mirror_entry;
  const auto mirror = decode_optional_record<MirrorRecord>(*mirror_entry);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  MirrorState state{*mirror};
  for (const std::string& name : volume_names) {
    const Result<KeyValue> index = co_await store.get(get_mirror_index_key(name));
    FIRN_CO_RETURN_IF_ERROR(index);
    if (index->value.value_or(volume_names.front()) != volume_names.front() ||
        (state.mirror && state.mirror->list_volume_names() != volume_names)) {
      co_return make_error(ErrorCode::Conflict,
                           "volume '{}' is mirrored together with other volumes than {}", name,
                           fmt::join(volume_names, ", "));
    }
    entries.indexes.push_back(*index);
    const Result<KeyValue> entry = co_await store.get(get_record_key<VolumeRecord>(name));
    FIRN_CO_RETURN_IF_ERROR(entry);
    entries.volumes.push_back(*entry);
    const auto volume = decode_optional_record<VolumeRecord>(*entry);
    FIRN_CO_RETURN_IF_ERROR(volume);
    state.volumes.push_back(volume->value_or(VolumeRecord{.name = name}));
    FIRN_CO_RETURN_IF_ERROR(check_record_current(state.volumes.back()));
  }
  co_return state;
}

// The mirror's key is always written, so that its revision guards the others.
std::vector<KeyValue> list_writes(const MirrorEntries& entries, const MirrorState& original,
                                  const MirrorState& state) {
  std::vector<KeyValue> writes{entries.mirror};
  writes[0].value = state.mirror ? std::optional(encode_record(*state.mirror)) : std::nullopt;
  const auto index_value = state.mirror ? std::optional(state.mirror->get_name()) : std::nullopt;
  for (size_t index = 0; index < state.volumes.size(); ++index) {
    if (entries.indexes[index].value != index_value) {
      writes.emplace_back(entries.indexes[index]).value = index_value;
    }
    if (state.volumes[index] != original.volumes[index]) {
      writes.emplace_back(entries.volumes[index]).value = encode_record(state.volumes[index]);
    }
  }
  return writes;
}

}  // namespace

std::vector<std::string> MirrorRecord::list_volume_names() const {
  std::vector<std::string> names;
  std::ranges::transform(volumes, std::back_inserter(names), &MirrorMember::name);
  return names;
}

void MirrorRecord::record_copy(std::optional<BootTime> time, uint64_t unix_ms) {
  // A delayed request proves an earlier time than the recorded one.
  if (!copied_unix_ms || (time && (!copied_time || copied_time->boot_id != time->boot_id ||
                                   copied_time->elapsed_us < time->elapsed_us))) {
    copied_time = time;
  }
  copied_unix_ms = unix_ms;
}

void MirrorRecord::forget_copy() {
  copied_unix_ms.reset();
  copied_time.reset();
}

void MirrorRecord::record_split_brain() {
  is_split_brain = true;
  forget_copy();
}

std::optional<Duration> MirrorRecord::get_lag(std::optional<BootTime> controller_time) const {
  // An earlier release resets `copied_unix_ms` alone.
  if (!copied_unix_ms || !copied_time || !controller_time ||
      copied_time->boot_id != controller_time->boot_id) {
    return std::nullopt;
  }
  // The clock may have been read before this record.
  const uint64_t now_us = std::max(controller_time->elapsed_us, copied_time->elapsed_us);
  return std::chrono::microseconds(now_us - copied_time->elapsed_us);
}

bool MirrorRecord::is_behind(std::optional<BootTime> controller_time) const {
  const std::optional<Duration> lag = get_lag(controller_time);
  return !lag || *lag > std::max(kLagIntervalCountMax * get_interval(), kReportedLagMin);
}

ImportRecord make_mirror_mark(MirrorMark mark, VolumeId remote_id, uint64_t transfer_id) {
  return {transfer_id, std::to_underlying(mark), remote_id};
}

bool has_mirror_mark(const VolumeRecord& volume, MirrorMark mark) {
  return volume.is_importing() && volume.import->base_snapshot_id == std::to_underlying(mark);
}

bool is_standby(const VolumeRecord& volume) {
  return has_mirror_mark(volume, MirrorMark::Standby) ||
         has_mirror_mark(volume, MirrorMark::Demoted);
}

Result<void> check_not_standby(const VolumeRecord& volume) {
  if (is_standby(volume)) {
    return make_error(ErrorCode::Conflict,
                      "volume '{0}' is the standby of a mirror; clone one of its restore points, "
                      "or run `firn mirror promote {0}` first",
                      volume.name);
  }
  return {};
}

std::string make_mirror_snapshot_name(uint64_t sequence, uint64_t id) {
  return fmt::format("{}{}-{}", kMirrorSnapshotPrefix, format_id(sequence), format_id(id));
}

bool is_mirror_snapshot_name(std::string_view name) {
  return name == make_mirror_snapshot_name(parse_name_field(name, 0), parse_name_field(name, 1));
}

uint64_t get_mirror_snapshot_sequence(std::string_view name) {
  return is_mirror_snapshot_name(name) ? parse_name_field(name, 0) : 0;
}

uint64_t get_mirror_snapshot_id(std::string_view name) {
  return is_mirror_snapshot_name(name) ? parse_name_field(name, 1) : 0;
}

Task<Result<std::optional<MirrorRecord>>> find_mirror(MetadataStore& store,
                                                      std::string volume_name) {
  const Result<KeyValue> index = co_await store.get(get_mirror_index_key(volume_name));
  FIRN_CO_RETURN_IF_ERROR(index);
  co_return co_await find_record<MirrorRecord>(store, index->value.value_or(volume_name));
}

Task<Result<void>> check_not_mirrored(MetadataStore& store, std::string volume_name) {
  const Result<KeyValue> index = co_await store.get(get_mirror_index_key(volume_name));
  FIRN_CO_RETURN_IF_ERROR(index);
  if (index->value) {
    co_return make_error(ErrorCode::Conflict,
                         "volume '{0}' is mirrored; run `firn mirror disable {0}` first",
                         volume_name);
  }
  co_return Result<void>();
}

void copy_remote_ids_from_marks(MirrorState& state) {
  for (size_t index = 0; index < state.volumes.size(); ++index) {
    if (has_mirror_mark(state.volumes[index], MirrorMark::Standby)) {
      state.mirror->volumes[index].remote_id = state.volumes[index].import->snapshot_id;
    }
  }
}

Task<Result<MirrorState>> update_mirror_state(MetadataStore& store,
                                              std::vector<std::string> volume_names,
                                              std::function<Result<void>(MirrorState&)> mutate) {
  constexpr int kUnknownOutcomeCountMax = 3;
  if (volume_names.empty() || volume_names.size() > kMirrorVolumeCountMax) {
    co_return make_error(ErrorCode::InvalidArgument, "a mirror has 1 to {} volumes, not {}",
                         kMirrorVolumeCountMax, volume_names.size());
  }
  for (int unknown_outcome_count = 0;;) {
    MirrorEntries entries;
    const Result<MirrorState> original = co_await read_mirror_state(store, volume_names, entries);
    FIRN_CO_RETURN_IF_ERROR(original);
    MirrorState state = *original;
    FIRN_CO_RETURN_IF_ERROR(mutate(state));
    if (state.mirror == original->mirror && state.volumes == original->volumes) {
      co_return state;
    }
    for (const VolumeRecord& volume : state.volumes) {
      FIRN_CO_RETURN_IF_ERROR(check_counter_limits(volume));
    }
    const std::vector<KeyValue> writes = list_writes(entries, *original, state);
    const Result<Revision> revision = co_await store.commit_writes(writes);
    if (revision) {
      co_return state;
    }
    if (revision.error().code != ErrorCode::Conflict &&
        ++unknown_outcome_count == kUnknownOutcomeCountMax) {
      co_return forward_error(revision);
    }
  }
}

Result<void> check_mirror_unchanged(const std::optional<MirrorRecord>& current,
                                    const MirrorRecord& expected) {
  if (!current || current->role != expected.role || current->revision != expected.revision ||
      current->transfer_id != expected.transfer_id) {
    return make_error(ErrorCode::Fenced, "the mirror of volume '{}' has changed since revision {}",
                      expected.get_name(), expected.revision);
  }
  return {};
}

Task<Result<MirrorRecord>> update_mirror(MetadataStore& store, MirrorRecord expected,
                                         std::function<void(MirrorRecord&)> mutate) {
  const RecordMutation<MirrorRecord> mutate_if_unchanged =
      [&](std::optional<MirrorRecord>& current) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(current, expected));
    mutate(*current);
    return {};
  };
  auto record = co_await update_record(store, expected.get_name(), mutate_if_unchanged);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return std::move(**record);
}

}  // namespace firn
