#include "metadata/disk_inventory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <set>

#include "metadata/rebuild_state.h"
#include "metadata/record_store.h"

namespace firn {
namespace {

Task<Result<std::set<DiskId>>> list_member_disk_ids(MetadataStore& store) {
  const auto volumes = co_await list_records<VolumeRecord>(store);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  std::set<DiskId> disk_ids;
  for (const VolumeRecord& volume : *volumes) {
    for (const ColumnMembership& column : volume.columns) {
      for (const ColumnMember& member : column.members) {
        disk_ids.insert(member.disk_id);
      }
    }
  }
  co_return disk_ids;
}

Task<Result<void>> register_saved_disk(MetadataStore& store, DiskRecord saved,
                                       Revision report_revision) {
  while (true) {
    const Result<KeyValue> entry =
        co_await store.get(get_record_key<DiskRecord>(format_id(saved.id)));
    FIRN_CO_RETURN_IF_ERROR(entry);
    const auto stored = decode_optional_record<DiskRecord>(*entry);
    FIRN_CO_RETURN_IF_ERROR(stored);
    if (*stored && ((*stored)->state != DiskState::Lost || entry->revision > report_revision)) {
      co_return {};
    }
    saved.draining = stored->has_value();
    saved.in_maintenance = false;
    saved.drain_reason.clear();
    const std::optional<std::string> value = encode_record(saved);
    const auto written = co_await store.compare_and_swap(entry->key, entry->revision, value);
    if (!has_error_code(written, ErrorCode::Conflict)) {
      co_return written ? Result<void>() : forward_error(written);
    }
  }
}

DiskInventory decode_report(const KeyValue& entry) {
  DiskInventory inventory =
      decode_disk_inventory(entry.value.value_or("")).value_or(DiskInventory());
  inventory.report_revision = entry.revision;
  return inventory;
}

// A rebuild restores no loss of a disk that `previous` does not call lost, so a loss since that
// report is the operator's declaration. It is later than `inventory` only if that precedes
// `store_origin` and `previous` follows it.
void inherit_report_revisions(DiskInventory& inventory, const DiskInventory& previous,
                              StoreVersion store_origin) {
  inventory.first_report_revisions.clear();
  if (inventory.version.store_id >= store_origin.store_id ||
      previous.report_revision < store_origin.revision) {
    return;
  }
  for (const auto& [disk_id, record] : previous.disks) {
    if (record.state != DiskState::Lost) {
      inventory.first_report_revisions[disk_id] = previous.get_first_report_revision(disk_id);
    }
  }
}

}  // namespace

Revision DiskInventory::get_first_report_revision(DiskId disk_id) const {
  const auto entry = first_report_revisions.find(disk_id);
  return entry != first_report_revisions.end() ? entry->second : report_revision;
}

bool DiskInventory::add_record(std::string_view value) {
  Result<DiskRecord> record = decode_record<DiskRecord>(value);
  if (!record || (record->address.empty() && record->state != DiskState::Lost)) {
    return false;
  }
  record->state = record->state == DiskState::Lost ? DiskState::Lost : DiskState::Missing;
  return std::exchange(disks[record->id], *record) != *record;
}

std::string encode_disk_inventory(const DiskInventory& inventory) {
  std::string header = format_store_version(inventory.version);
  std::string records;
  for (const auto& [disk_id, record] : inventory.disks) {
    if (!inventory.first_report_revisions.empty()) {
      header += fmt::format(" {}", inventory.get_first_report_revision(disk_id));
    }
    records += "\n" + encode_record(record);
  }
  return header + records;
}

std::optional<DiskInventory> decode_disk_inventory(std::string_view text) {
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  const std::optional<StoreVersion> version = parse_store_version(lines.front());
  if (!version) {
    return std::nullopt;
  }
  DiskInventory inventory{*version};
  for (size_t index = 1; index < lines.size(); ++index) {
    inventory.add_record(lines[index]);
  }
  const std::vector<std::string> fields = absl::StrSplit(lines.front(), ' ');
  if (fields.size() == inventory.disks.size() + 1) {
    auto field = fields.begin();
    for (const auto& [disk_id, record] : inventory.disks) {
      if (Revision revision = 0; absl::SimpleAtoi(*++field, &revision) && revision > 0) {
        inventory.first_report_revisions[disk_id] = revision;
      }
    }
  }
  return inventory;
}

Task<Result<void>> report_disk_inventory(MetadataStore& store, DiskInventory inventory) {
  while (true) {
    const Result<KeyValue> entry = co_await store.get(kDiskInventoryKey);
    FIRN_CO_RETURN_IF_ERROR(entry);
    if (parse_store_version(entry->value.value_or("")) >= inventory.version) {
      co_return {};
    }
    const Result<StoreVersion> store_origin = co_await get_store_origin(store);
    FIRN_CO_RETURN_IF_ERROR(store_origin);
    inherit_report_revisions(inventory, decode_report(*entry), *store_origin);
    const std::optional<std::string> value = encode_disk_inventory(inventory);
    const auto written = co_await store.compare_and_swap(entry->key, entry->revision, value);
    if (!has_error_code(written, ErrorCode::Conflict)) {
      co_return written ? Result<void>() : forward_error(written);
    }
  }
}

Task<Result<void>> supersede_obsolete_inventories(MetadataStore& store) {
  const Result<StoreVersion> store_origin = co_await get_store_origin(store);
  FIRN_CO_RETURN_IF_ERROR(store_origin);
  if (store_origin->store_id == 0) {
    co_return {};
  }
  const Result<bool> was_completed = co_await was_completed_after(store, store_origin->revision);
  FIRN_CO_RETURN_IF_ERROR(was_completed);
  if (!*was_completed) {
    co_return {};
  }
  const DiskInventory empty_inventory{{store_origin->store_id, 0}};
  co_return co_await report_disk_inventory(store, empty_inventory);
}

Task<Result<void>> remove_disk_inventory(MetadataStore& store) {
  const Result<KeyValue> entry = co_await store.get(kDiskInventoryKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  if (!decode_report(*entry).disks.empty()) {
    const std::optional<std::string> no_value;
    FIRN_CO_RETURN_IF_ERROR(co_await store.compare_and_swap(entry->key, entry->revision, no_value));
  }
  co_return {};
}

Task<Result<DiskInventory>> get_disk_inventory(MetadataStore& store) {
  const Result<KeyValue> entry = co_await store.get(kDiskInventoryKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  co_return decode_report(*entry);
}

Task<Result<void>> register_inventory_disks(MetadataStore& store, const DiskInventory& inventory) {
  for (const auto& [disk_id, saved] : inventory.disks) {
    if (saved.state != DiskState::Lost) {
      FIRN_CO_RETURN_IF_ERROR(
          co_await register_saved_disk(store, saved, inventory.get_first_report_revision(disk_id)));
    }
  }
  co_return {};
}

void add_disk_marks(DiskRecord& record, const DiskRecord& saved) {
  if (saved.draining && !std::exchange(record.draining, true)) {
    record.drain_reason = saved.drain_reason;
  }
  record.in_maintenance |= saved.in_maintenance;
  record.is_exempt |= saved.is_exempt;
}

Task<Result<void>> restore_disk_marks(MetadataStore& store, const DiskInventory& inventory) {
  if (inventory.disks.empty()) {
    co_return {};
  }
  const auto member_ids = co_await list_member_disk_ids(store);
  FIRN_CO_RETURN_IF_ERROR(member_ids);
  for (const auto& entry : inventory.disks) {
    const DiskRecord& saved = entry.second;
    const bool was_lost = saved.state == DiskState::Lost;
    if (!was_lost && saved.accepts_new_columns() && !saved.is_exempt) {
      continue;
    }
    const RecordMutation<DiskRecord> add_marks = [&](std::optional<DiskRecord>& record) {
      if (!record) {
        record = saved;
        record->state = DiskState::Missing;
      }
      if (was_lost && !member_ids->contains(saved.id)) {
        record->state = DiskState::Lost;
      } else if (record->state != DiskState::Lost) {
        add_disk_marks(*record, was_lost ? DiskRecord{.draining = true} : saved);
      }
      return Result<void>();
    };
    const auto record = co_await update_record(store, format_id(saved.id), add_marks);
    FIRN_CO_RETURN_IF_ERROR(record);
  }
  co_return {};
}

}  // namespace firn
