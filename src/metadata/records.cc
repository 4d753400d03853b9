#include "metadata/records.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "base/random.h"
#include "base/text.h"
#include "metadata/mirror_records.h"
#include "metadata/provisioning_records.h"
#include "metadata/snapshot_group_record.h"

namespace firn {
namespace {

using Json = nlohmann::json;

constexpr uint32_t kRecordFormatVersion = 1;
constexpr size_t kNameLengthMax = 63;

// The JSON spelling of each enumerator, in declaration order.
constexpr auto get_enumerator_names(VolumeLifecycle /*tag*/) {
  return std::to_array<std::string_view>({"creating", "ready", "deleting"});
}
constexpr auto get_enumerator_names(FlushMode /*tag*/) {
  return std::to_array<std::string_view>({"fast", "durable"});
}
constexpr auto get_enumerator_names(FrontendProtocol /*tag*/) {
  return kFrontendProtocolNames;
}
constexpr auto get_enumerator_names(MemberState /*tag*/) {
  return std::to_array<std::string_view>({"active", "joining", "absent"});
}
constexpr auto get_enumerator_names(MirrorRole /*tag*/) {
  return std::to_array<std::string_view>(
      {"primary", "demoting", "standby", "promoting", "disabling"});
}
constexpr auto get_enumerator_names(MirrorCommand /*tag*/) {
  return std::to_array<std::string_view>(
      {"enable", "demote", "promote", "force_promote", "disable"});
}
constexpr auto get_enumerator_names(DiskState /*tag*/) {
  return std::to_array<std::string_view>({"up", "missing", "failed", "lost"});
}

// Marks a 64-bit field that is stored as 16 hexadecimal digits: JSON tools round large numbers.
template <typename Integer>
struct Hexadecimal {
  Integer& value;
};
template <typename Integer>
Hexadecimal(Integer&) -> Hexadecimal<Integer>;

// Marks a field that earlier releases do not write. It keeps its default value if it is missing.
template <typename T>
struct Added {
  T& added_value;
};
template <typename T>
Added(T&) -> Added<T>;

// Calls `visit(key, field)` for each field. Encoder and decoder share these lists.
template <typename T, typename Visitor>
void visit_fields(T& record, Visitor visit) {
  using Record = std::remove_const_t<T>;
  if constexpr (std::is_same_v<Record, AttachmentRecord>) {
    visit("id", Hexadecimal{record.id});
    visit("agent_name", record.agent_name);
    visit("max_connections", record.max_connections);
    visit("protocol", Added{record.protocol});
    visit("lost", record.lost);
    visit("buffer_location", record.buffer_location);
    visit("stopped_epoch", record.stopped_epoch);
    visit("last_write_unix_us", Added{record.last_write_unix_us});
    visit("export_alias", record.export_alias);
    visit("transfer_id", Hexadecimal{record.transfer_id});
    if (Hexadecimal source_id{record.source_id}; !std::is_const_v<T> || record.source_id != 0) {
      visit("source_id", Added{source_id});
    }
    if (Hexadecimal request_id{record.request_id}; !std::is_const_v<T> || record.request_id != 0) {
      visit("request_id", Added{request_id});
    }
    if (!std::is_const_v<T> || !record.guest_id.empty()) {
      visit("guest_id", Added{record.guest_id});
    }
  } else if constexpr (std::is_same_v<Record, ImportRecord>) {
    visit("transfer_id", Hexadecimal{record.transfer_id});
    visit("base_snapshot_id", Hexadecimal{record.base_snapshot_id});
    visit("snapshot_id", Hexadecimal{record.snapshot_id});
    visit("complete", record.complete);
    visit("writer_generation", record.writer_generation);
    visit("image_checksum", Added{record.image_checksum});
  } else if constexpr (std::is_same_v<Record, RateLimits>) {
    visit("iops", record.requests.sustained_rate);
    visit("iops_burst", record.requests.burst_rate);
    visit("bandwidth", record.bytes.sustained_rate);
    visit("bandwidth_burst", record.bytes.burst_rate);
    visit("burst_seconds", record.burst_seconds);
  } else if constexpr (std::is_same_v<Record, EndedAttachment>) {
    visit("id", Hexadecimal{record.id});
    visit("saved_epoch", record.saved_epoch);
    visit("has_current_content", Added{record.has_current_content});
    visit("last_write_unix_us", Added{record.last_write_unix_us});
    visit("had_no_client", Added{record.had_no_client});
    visit("has_saved_writes", Added{record.has_saved_writes});
  } else if constexpr (std::is_same_v<Record, MemorySave>) {
    visit("begin_unix_us", record.begin_unix_us);
    visit("end_unix_us", record.end_unix_us);
  } else if constexpr (std::is_same_v<Record, CloneOrigin>) {
    visit("volume_id", Hexadecimal{record.volume_id});
    visit("volume_name", record.volume_name);
    visit("snapshot_id", Hexadecimal{record.snapshot_id});
    visit("snapshot_name", record.snapshot_name);
  } else if constexpr (std::is_same_v<Record, SnapshotAttachmentRecord>) {
    visit("id", Hexadecimal{record.id});
    visit("agent_name", record.agent_name);
    visit("snapshot_id", Hexadecimal{record.snapshot_id});
    visit("snapshot_name", record.snapshot_name);
    visit("base_snapshot_id", Hexadecimal{record.base_snapshot_id});
    visit("max_connections", record.max_connections);
    visit("protocol", Added{record.protocol});
  } else if constexpr (std::is_same_v<Record, VolumeRecord>) {
    visit("name", record.name);
    visit("id", Hexadecimal{record.id});
    visit("lifecycle", record.lifecycle);
    visit("size_bytes", record.size_bytes);
    visit("stripe_width", record.stripe_width);
    visit("layout_seed", Hexadecimal{record.layout_seed});
    visit("extent_blocks", record.extent_blocks);
    visit("flush_mode", record.flush_mode);
    visit("rate_limits", record.rate_limits);
    visit("generation", record.generation);
    visit("lease_wait_pending", record.lease_wait_pending);
    visit("attachment", record.attachment);
    visit("incoming", record.incoming);
    visit("ended_attachments", record.ended_attachments);
    visit("columns", record.columns);
    visit("live_bytes", record.live_bytes);
    visit("stored_bytes", record.stored_bytes);
    visit("garbage_bytes", Added{record.garbage_bytes});
    // The encoder omits these without a salvage, because a disk's space for labels is limited.
    if (!std::is_const_v<T> || record.salvage_generation != 0) {
      visit("salvage_generation", Added{record.salvage_generation});
      visit("salvage_heartbeat_count", Added{record.salvage_heartbeat_count});
    }
    if (!std::is_const_v<T> || record.salvage_rename_count != 0) {
      visit("salvage_rename_count", Added{record.salvage_rename_count});
    }
    if (!std::is_const_v<T> || record.has_deferred_flatten) {
      visit("has_deferred_flatten", Added{record.has_deferred_flatten});
    }
    if (Hexadecimal id{record.provisional_incoming_id}; !std::is_const_v<T> || id.value != 0) {
      visit("provisional_incoming_id", Added{id});
    }
    if (Hexadecimal id{record.migration_blocked_id}; !std::is_const_v<T> || id.value != 0) {
      visit("migration_blocked_id", Added{id});
    }
    if (!std::is_const_v<T> || !record.memory_saves.empty()) {
      visit("memory_saves", Added{record.memory_saves});
    }
    visit("used_bytes", Added{record.used_bytes});
    visit("origin", record.origin);
    visit("has_had_clones", record.has_had_clones);
    visit("reclaim_request_count", record.reclaim_request_count);
    visit("snapshot_attachments", record.snapshot_attachments);
    visit("import", record.import);
    visit("outdated", Added{record.is_outdated});
    visit("settings_version", Added{record.settings_version});
    visit("flush_mode_version", Added{record.flush_mode_version});
    visit("rate_limits_version", Added{record.rate_limits_version});
    visit("may_have_unrecorded_clones", Added{record.may_have_unrecorded_clones});
    visit("stripe_width_max", Added{record.stripe_width_max});
    visit("unlabeled_column_count", Added{record.unlabeled_column_count});
    visit("initial_column_count", Added{record.initial_column_count});
    visit("column_version_min", Added{record.column_version_min});
    visit("snapshot_bytes", Added{record.snapshot_bytes});
    visit("project", Added{record.project});
    visit("labels", Added{record.labels});
    visit("shared", Added{record.is_shared});
    visit("assigned_project", Added{record.assigned_project});
    visit("deleting_snapshot_ids", Added{record.deleting_snapshot_ids});
    // Default values are omitted, because each byte counts towards a disk's limit on labels.
    if (!std::is_const_v<T> || record.content_change_count != 0) {
      visit("content_change_count", Added{record.content_change_count});
    }
    if (!std::is_const_v<T> || record.mirror_snapshot_bytes != 0) {
      visit("mirror_snapshot_bytes", Added{record.mirror_snapshot_bytes});
    }
    if (!std::is_const_v<T> || record.unwritten_generation != 0) {
      visit("unwritten_generation", Added{record.unwritten_generation});
    }
    if (!std::is_const_v<T> || !record.standby_site.empty()) {
      visit("standby_site", Added{record.standby_site});
    }
  } else if constexpr (std::is_same_v<Record, ProjectIdentity>) {
    visit("name", record.name);
    visit("id", Hexadecimal{record.id});
  } else if constexpr (std::is_same_v<Record, UserLabel>) {
    visit("key", record.key);
    visit("value", record.value);
  } else if constexpr (std::is_same_v<Record, ProjectRecord>) {
    visit("name", record.name);
    visit("id", Hexadecimal{record.id});
    visit("quota_bytes", record.quota_bytes);
    visit("snapshot_limit", Added{record.snapshot_limit});
  } else if constexpr (std::is_same_v<Record, SnapshotGroupMember>) {
    visit("volume_name", record.volume_name);
    visit("volume_id", Hexadecimal{record.volume_id});
    visit("snapshot_name", record.snapshot_name);
  } else if constexpr (std::is_same_v<Record, SnapshotGroupRecord>) {
    visit("request_id", Hexadecimal{record.request_id});
    visit("members", record.members);
  } else if constexpr (std::is_same_v<Record, MirrorMember>) {
    visit("name", record.name);
    visit("id", Hexadecimal{record.id});
    visit("origin_id", Hexadecimal{record.remote_id});
  } else if constexpr (std::is_same_v<Record, BootTime>) {
    visit("boot_id", Hexadecimal{record.boot_id});
    visit("elapsed_us", record.elapsed_us);
  } else if constexpr (std::is_same_v<Record, MirrorProgress>) {
    visit("base_name", record.base_name);
    visit("target_name", record.target_name);
    visit("offsets", record.offsets);
    visit("partial_name", Added{record.partial_name});
  } else if constexpr (std::is_same_v<Record, MirrorRecord>) {
    visit("volumes", record.volumes);
    visit("site", record.site);
    visit("interval_ms", record.interval_ms);
    visit("role", record.role);
    visit("revision", record.revision);
    visit("command", record.command);
    visit("command_unix_ms", record.command_unix_ms);
    visit("transfer_id", Hexadecimal{record.transfer_id});
    visit("progress", record.progress);
    visit("snapshot_name", record.snapshot_name);
    visit("copied_unix_ms", record.copied_unix_ms);
    visit("transfer_bytes", record.transfer_bytes);
    visit("transfer_compressed_bytes", record.transfer_compressed_bytes);
    visit("diverged_snapshot_name", record.diverged_snapshot_name);
    visit("refusal", record.refusal);
    visit("has_reached_site", record.has_reached_site);
    visit("is_split_brain", record.is_split_brain);
    visit("error", record.error);
    visit("is_error_permanent", record.is_error_permanent);
    visit("copied_time", Added{record.copied_time});
    visit("common_snapshot_name", Added{record.common_snapshot_name});
  } else if constexpr (std::is_same_v<Record, DefaultsRecord>) {
    visit("flush_mode", record.flush_mode);
    visit("rate_limits", record.rate_limits);
  } else if constexpr (std::is_same_v<Record, DiskRecord>) {
    visit("id", Hexadecimal{record.id});
    visit("name", record.name);
    visit("server_name", record.server_name);
    visit("rack", record.rack);
    visit("address", record.address);
    visit("capacity_bytes", record.capacity_bytes);
    visit("extent_blocks", record.extent_blocks);
    visit("state", record.state);
    visit("draining", Added{record.draining});
    visit("in_maintenance", Added{record.in_maintenance});
    visit("is_exempt", Added{record.is_exempt});
    visit("drain_reason", Added{record.drain_reason});
  } else if constexpr (std::is_same_v<Record, AgentRecord>) {
    visit("name", record.name);
    visit("shard_addresses", record.shard_addresses);
    visit("boot_id", Hexadecimal{record.boot_id});
    visit("buffer_directory", record.buffer_directory);
    visit("challenge_count", record.challenge_count);
    visit("answer_count", record.answer_count);
    visit("supports_widening", Added{record.supports_widening});
  } else {
    static_assert(std::is_same_v<Record, ControllerRecord>);
    visit("name", record.name);
    visit("address", record.address);
    visit("instance_id", Hexadecimal{record.instance_id});
    visit("renewal_count", record.renewal_count);
  }
}

// A column is one string, "VERSION ID ID ID:STATE", in which an active member has no state. Columns
// are most of the metadata, and JSON objects would triple the size of a listing.
std::string encode_column(const ColumnMembership& column) {
  std::string text = std::to_string(column.version);
  for (const ColumnMember& member : column.members) {
    text.append(" ").append(format_id(member.disk_id));
    if (member.state != MemberState::Active) {
      text.append(":").append(format_member_state(member.state));
    }
  }
  return text;
}

bool decode_column(const std::string& text, ColumnMembership& column) {
  constexpr auto kStateNames = get_enumerator_names(MemberState{});
  bool has_version = false;
  for (const absl::string_view word : absl::StrSplit(text, ' ')) {
    if (!std::exchange(has_version, true)) {
      if (!absl::SimpleAtoi(word, &column.version)) {
        return false;
      }
      continue;
    }
    const std::string_view member(word.data(), word.size());
    const size_t colon_index = member.find(':');
    const Result<DiskId> disk_id = parse_id(member.substr(0, colon_index));
    const auto* const state = colon_index == std::string_view::npos
                                  ? kStateNames.begin()
                                  : std::ranges::find(kStateNames, member.substr(colon_index + 1));
    if (!disk_id || state == kStateNames.end()) {
      return false;
    }
    column.members.push_back({*disk_id, static_cast<MemberState>(state - kStateNames.begin())});
  }
  return true;
}

template <typename T>
Json encode_json(const T& value) {
  if constexpr (std::is_same_v<T, ColumnMembership>) {
    return encode_column(value);
  } else if constexpr (std::is_enum_v<T>) {
    return get_enumerator_names(value).at(std::to_underlying(value));
  } else if constexpr (std::is_integral_v<T> || std::is_same_v<T, std::string>) {
    return value;
  } else if constexpr (std::is_same_v<T, Hexadecimal<const uint64_t>>) {
    return format_id(value.value);
  } else if constexpr (requires { value.added_value; }) {
    return encode_json(value.added_value);
  } else if constexpr (requires { value.has_value(); }) {
    return value ? encode_json(*value) : Json();
  } else if constexpr (requires { value.begin(); }) {
    Json array = Json::array();
    for (const auto& element : value) {
      array.push_back(encode_json(element));
    }
    return array;
  } else {
    Json object = Json::object();
    visit_fields(value,
                 [&](const char* key, const auto& field) { object[key] = encode_json(field); });
    return object;
  }
}

// Returns false if `json` has the wrong type or range, and then prepends the key to `error_path`.
template <typename T>
bool decode_json(const Json& json, T& value, std::string& error_path) {
  if constexpr (std::is_same_v<T, ColumnMembership>) {
    return json.is_string() && decode_column(json.get_ref<const std::string&>(), value);
  } else if constexpr (std::is_enum_v<T>) {
    const auto names = get_enumerator_names(value);
    const auto name = std::ranges::find(names, json.is_string() ? json.get<std::string>() : "");
    value = name == names.end() ? T{} : static_cast<T>(name - names.begin());
    return name != names.end();
  } else if constexpr (std::is_same_v<T, bool>) {
    value = json == true;
    return json.is_boolean();
  } else if constexpr (std::is_integral_v<T>) {
    const bool valid =
        json.is_number_unsigned() && json.get<uint64_t>() <= std::numeric_limits<T>::max();
    value = valid ? json.get<T>() : 0;
    return valid;
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = json.is_string() ? json.get<std::string>() : "";
    return json.is_string();
  } else if constexpr (std::is_same_v<T, Hexadecimal<uint64_t>>) {
    const Result<uint64_t> id = parse_id(json.is_string() ? json.get<std::string>() : "");
    value.value = id.value_or(0);
    return id.has_value();
  } else if constexpr (requires { value.added_value; }) {
    return decode_json(json, value.added_value, error_path);
  } else if constexpr (requires { value.has_value(); }) {
    return json.is_null() || decode_json(json, value.emplace(), error_path);
  } else if constexpr (requires { value.begin(); }) {
    return json.is_array() && std::ranges::all_of(json, [&](const Json& element) {
             return decode_json(element, value.emplace_back(), error_path);
           });
  } else {
    bool valid = true;
    visit_fields(value, [&](const char* key, auto&& field) {
      const auto member = json.find(key);
      const bool is_added = requires { field.added_value; };
      if (valid && (member == json.end() ? !is_added : !decode_json(*member, field, error_path))) {
        error_path.insert(0, fmt::format(".{}", key));
        valid = false;
      }
    });
    return valid;
  }
}

// Commit 77667fd keeps only the top-level fields that it does not know when it rewrites a record.
// This one therefore repeats the guest ids, by attachment id.
constexpr const char* kGuestIdsKey = "guest_ids";

void encode_guest_id(const std::optional<AttachmentRecord>& attachment, Json& volume) {
  if (attachment && !attachment->guest_id.empty()) {
    volume[kGuestIdsKey][format_id(attachment->id)] = attachment->guest_id;
  }
}

void decode_guest_id(const Json& guest_ids, std::optional<AttachmentRecord>& attachment) {
  const auto guest_id = attachment ? guest_ids.find(format_id(attachment->id)) : guest_ids.end();
  if (guest_id != guest_ids.end() && guest_id->is_string()) {
    attachment->guest_id = guest_id->get<std::string>();
  }
}

}  // namespace

template <typename Record>
std::string encode_record(const Record& record) {
  Json json = encode_json(record);
  if constexpr (std::is_same_v<Record, VolumeRecord>) {
    encode_guest_id(record.attachment, json);
    encode_guest_id(record.incoming, json);
  }
  json["format"] = kRecordFormatVersion;
  if constexpr (requires { record.unknown_fields; }) {
    if (!record.unknown_fields.empty()) {
      json.update(Json::parse(record.unknown_fields));
    }
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

template <typename Record>
Result<Record> decode_record(std::string_view value) {
  Json json = Json::parse(value, nullptr, false);
  const auto version = json.find("format");
  if (version == json.end() || !version->is_number_unsigned()) {
    return make_error(ErrorCode::Corrupt,
                      "metadata record under {} is not a JSON object with a format version",
                      Record::kPrefix);
  }
  if (*version != kRecordFormatVersion) {
    return make_error(ErrorCode::UnsupportedVersion,
                      "metadata record under {} has format version {}, but this release supports "
                      "only version {}; upgrade this process",
                      Record::kPrefix, version->get<uint64_t>(), kRecordFormatVersion);
  }
  Record record;
  if (std::string error_path; !decode_json(json, record, error_path)) {
    return make_error(ErrorCode::Corrupt,
                      "metadata record under {}: field {} is missing or invalid", Record::kPrefix,
                      error_path);
  }
  if constexpr (std::is_same_v<Record, VolumeRecord>) {
    decode_guest_id(json[kGuestIdsKey], record.attachment);
    decode_guest_id(json[kGuestIdsKey], record.incoming);
    json.erase(kGuestIdsKey);
  }
  if constexpr (requires { record.unknown_fields; }) {
    json.erase("format");
    visit_fields(record, [&](const char* key, const auto& /*field*/) { json.erase(key); });
    record.unknown_fields = json.empty() ? "" : json.dump();
  }
  return record;
}

template std::string encode_record(const VolumeRecord&);
template std::string encode_record(const DiskRecord&);
template std::string encode_record(const AgentRecord&);
template std::string encode_record(const ControllerRecord&);
template std::string encode_record(const ProjectRecord&);
template std::string encode_record(const DefaultsRecord&);
template std::string encode_record(const SnapshotGroupRecord&);
template Result<SnapshotGroupRecord> decode_record(std::string_view);
template std::string encode_record(const MirrorRecord&);
template Result<MirrorRecord> decode_record(std::string_view);
template Result<ProjectRecord> decode_record(std::string_view);
template Result<DefaultsRecord> decode_record(std::string_view);
template Result<VolumeRecord> decode_record(std::string_view);
template Result<DiskRecord> decode_record(std::string_view);
template Result<AgentRecord> decode_record(std::string_view);
template Result<ControllerRecord> decode_record(std::string_view);

std::optional<uint64_t> VolumeRecord::find_saved_epoch(AttachmentId attachment_id) const {
  const auto ended = std::ranges::find(ended_attachments, attachment_id, &EndedAttachment::id);
  return ended == ended_attachments.end() ? std::nullopt : std::optional(ended->saved_epoch);
}

bool VolumeRecord::has_ended_uncleanly(AttachmentId attachment_id) const {
  const auto ended = std::ranges::find(ended_attachments, attachment_id, &EndedAttachment::id);
  return ended != ended_attachments.end() && !ended->has_ended_cleanly();
}

EndedAttachment& VolumeRecord::add_ended_attachment(AttachmentId attachment_id,
                                                    uint64_t saved_epoch) {
  const auto ended = std::ranges::find(ended_attachments, attachment_id, &EndedAttachment::id);
  if (ended != ended_attachments.end()) {
    ended->saved_epoch = std::max(ended->saved_epoch, saved_epoch);
    return *ended;
  }
  if (ended_attachments.size() >= kEndedAttachmentCountMax) {
    ended_attachments.erase(ended_attachments.begin());
  }
  return ended_attachments.emplace_back(EndedAttachment{attachment_id, saved_epoch});
}

void VolumeRecord::copy_settings(const VolumeRecord& source) {
  size_bytes = source.size_bytes;
  flush_mode = source.flush_mode;
  flush_mode_version = source.flush_mode_version;
  rate_limits = source.rate_limits;
  rate_limits_version = source.rate_limits_version;
  stripe_width_max = source.stripe_width_max;
  project = source.project;
  assigned_project = source.assigned_project;
  labels = source.labels;
  is_shared = source.is_shared;
  has_had_clones = source.has_had_clones;
  settings_version = source.settings_version;
}

void VolumeRecord::merge_settings(const VolumeRecord& source) {
  VolumeRecord earlier;
  earlier.copy_settings(source.settings_version > settings_version ? *this : source);
  if (source.settings_version > settings_version) {
    copy_settings(source);
  }
  if (earlier.flush_mode_version > flush_mode_version) {
    flush_mode = earlier.flush_mode;
    flush_mode_version = earlier.flush_mode_version;
  }
  if (earlier.rate_limits_version > rate_limits_version) {
    rate_limits = earlier.rate_limits;
    rate_limits_version = earlier.rate_limits_version;
  }
  size_bytes = std::max(size_bytes, earlier.size_bytes);
  has_had_clones |= earlier.has_had_clones;
}

void VolumeRecord::record_content_change() {
  ++content_change_count;
  for (EndedAttachment& ended : ended_attachments) {
    ended.has_current_content = false;
  }
}

std::vector<EndedAttachment> VolumeRecord::list_restorable_attachments() const {
  std::vector<EndedAttachment> restorable;
  for (const EndedAttachment& ended : ended_attachments) {
    if (ended.has_current_content && !attachment && !lease_wait_pending && !is_outdated) {
      restorable.push_back(ended);
    }
  }
  return restorable;
}

std::string_view format_disk_state(DiskState state) {
  return get_enumerator_names(state).at(std::to_underlying(state));
}

std::string_view format_member_state(MemberState state) {
  return get_enumerator_names(state).at(std::to_underlying(state));
}

std::string_view format_mirror_role(MirrorRole role) {
  return get_enumerator_names(role).at(std::to_underlying(role));
}

std::string get_retired_name(VolumeId volume_id) {
  return ".deleted-" + format_id(volume_id);
}

std::string get_tombstone_key(VolumeId volume_id) {
  return std::string(kTombstonePrefix) + format_id(volume_id);
}

size_t get_shard_index(std::string_view volume_name, size_t shard_count) {
  // CRC32C is linear, so similar names would share their low bits without the mixing step.
  return SeededRandom(compute_checksum(as_byte_span(volume_name))).generate_below(shard_count);
}

Result<void> validate_name(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) || character == '.' ||
           character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kNameLengthMax || name.front() == '.' || name.front() == '-' ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid {} name {}: use 1 to {} letters, digits, '.', '_' or '-', and do "
                      "not start with '.' or '-'",
                      kind, quote_text(name), kNameLengthMax);
  }
  return {};
}

}  // namespace firn
