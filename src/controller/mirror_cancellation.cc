#include "controller/mirror_cancellation.h"

#include <algorithm>

#include "metadata/mirror_index.h"
#include "metadata/mirror_records.h"
#include "metadata/record_store.h"

namespace firn {
namespace {

// Returns the new values of the keys that cancel the command in `entry`, or none without one.
// repair_mirror_role() later corrects the role by the marks of the volumes. No role fits volumes
// that may have been released, so a mirror that was being disabled is lost, as without a backup.
std::vector<KeyValue> list_cancellation_writes(Runtime& runtime, const KeyValue& entry) {
  if (!entry.key.starts_with(MirrorRecord::kPrefix)) {
    return {};
  }
  Result<MirrorRecord> mirror = decode_record<MirrorRecord>(entry.value.value_or(""));
  if (!mirror || mirror->role == MirrorRole::Primary || mirror->role == MirrorRole::Standby) {
    return {};
  }
  std::vector<KeyValue> writes(1, KeyValue{entry.key, std::nullopt, entry.revision});
  if (mirror->role == MirrorRole::Disabling) {
    for (const MirrorMember& member : mirror->volumes) {
      writes.push_back({get_mirror_index_key(member.name)});
    }
    return writes;
  }
  mirror->role = mirror->role == MirrorRole::Promoting ? MirrorRole::Standby : MirrorRole::Primary;
  // The commands that etcd has lost may have had any revision since.
  mirror->revision = std::max<uint64_t>(mirror->revision + 1, runtime.get_unix_time() / 1ms);
  mirror->command = MirrorCommand::Enable;
  mirror->error.clear();
  writes[0].value = encode_record(*mirror);
  return writes;
}

}  // namespace

std::vector<KeyValue> cancel_saved_mirror_commands(Runtime& runtime,
                                                   std::vector<KeyValue> entries) {
  for (const KeyValue& entry : entries) {
    for (const KeyValue& write : list_cancellation_writes(runtime, entry)) {
      if (const auto target = std::ranges::find(entries, write.key, &KeyValue::key);
          target != entries.end()) {
        target->value = write.value;
      }
    }
  }
  std::erase_if(entries, [](const KeyValue& entry) { return !entry.value; });
  return entries;
}

Task<Result<void>> cancel_mirror_commands(Runtime& runtime, MetadataStore& store) {
  const Result<KeyValueList> mirrors = co_await store.list(std::string(MirrorRecord::kPrefix));
  FIRN_CO_RETURN_IF_ERROR(mirrors);
  for (const KeyValue& entry : mirrors->entries) {
    std::vector<KeyValue> writes = list_cancellation_writes(runtime, entry);
    // The revision of the mirror's key guards its index keys.
    for (size_t index = 1; index < writes.size(); ++index) {
      const Result<KeyValue> current = co_await store.get(writes[index].key);
      FIRN_CO_RETURN_IF_ERROR(current);
      writes[index].revision = current->revision;
    }
    if (!writes.empty()) {
      FIRN_CO_RETURN_IF_ERROR(co_await store.commit_writes(std::move(writes)));
    }
  }
  co_return Result<void>();
}

}  // namespace firn
