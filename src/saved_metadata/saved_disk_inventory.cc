#include "saved_metadata/saved_disk_inventory.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "metadata/rebuild_state.h"
#include "metadata/restore_detection.h"

namespace firn {
namespace {

constexpr Duration kRebuildPollInterval = 500ms;
// Limits the rate of file writes while many records change.
constexpr Duration kSaveDelayPerDisk = 500us;

}  // namespace

SavedDiskInventory::SavedDiskInventory(Clock& clock, MetadataStore& metadata, Path path)
    : clock_(clock),
      metadata_(metadata),
      path_(std::move(path)),
      inventory_(decode_disk_inventory(read_file(path_, kGiB).value_or(""))) {}

Task<Result<void>> SavedDiskInventory::compare_with_store() {
  const Result<StoreVersion> version = co_await get_store_version(metadata_);
  FIRN_CO_RETURN_IF_ERROR(version);
  const bool has_other_id = inventory_ && inventory_->version.store_id != version->store_id;
  // A rollback whose detection has yet to replace the id.
  bool awaits_rebuild = inventory_ && *version < inventory_->version;
  if (has_other_id) {
    const Result<bool> is_complete = co_await is_store_complete(metadata_);
    FIRN_CO_RETURN_IF_ERROR(is_complete);
    awaits_rebuild = !*is_complete;
  }
  if (awaits_rebuild) {
    if (reported_store_id_ != version->store_id) {
      FIRN_CO_RETURN_IF_ERROR(co_await report_disk_inventory(metadata_, *inventory_));
      reported_store_id_ = version->store_id;
    }
    co_return {};
  }
  // A report may have followed the rebuild. A later rebuild must not apply it.
  if (has_other_id || reported_store_id_) {
    FIRN_CO_RETURN_IF_ERROR(co_await remove_disk_inventory(metadata_));
    reported_store_id_.reset();
  }
  const Result<KeyValueList> listing = co_await metadata_.list(std::string(DiskRecord::kPrefix));
  FIRN_CO_RETURN_IF_ERROR(listing);
  if (listing->revision >= version->revision) {
    inventory_ = DiskInventory{{version->store_id, listing->revision}};
    for (const KeyValue& entry : listing->entries) {
      inventory_->add_record(entry.value.value_or(""));
    }
    is_current_ = true;
    save_inventory();
  }
  co_return {};
}

Task<Result<void>> SavedDiskInventory::follow_changes() {
  if (!std::exchange(is_current_, false)) {
    FIRN_CO_RETURN_IF_ERROR(co_await compare_with_store());
    if (!is_current_) {
      co_await clock_.sleep_for(kRebuildPollInterval);
    }
    co_return {};
  }
  const Result<KeyValueList> changes = co_await metadata_.wait_for_changes(
      std::string(DiskRecord::kPrefix), inventory_->version.revision);
  FIRN_CO_RETURN_IF_ERROR(changes);
  inventory_->version.revision = changes->revision;
  bool has_changed = false;
  for (const KeyValue& entry : changes->entries) {
    has_changed |= inventory_->add_record(entry.value.value_or(""));
  }
  if (has_changed) {
    save_inventory();
    // A server that detects a rollback replaces the id without ending the watch.
    const Result<StoreVersion> version = co_await get_store_version(metadata_);
    FIRN_CO_RETURN_IF_ERROR(version);
    if (version->store_id != inventory_->version.store_id) {
      co_return {};
    }
    co_await clock_.sleep_for(kSaveDelayPerDisk * std::ssize(inventory_->disks));
  }
  is_current_ = true;
  co_return {};
}

void SavedDiskInventory::save_inventory() {
  if (const auto written = write_file(path_, encode_disk_inventory(*inventory_), 0600); !written) {
    spdlog::warn("cannot save the disk records: {}", written.error().message);
  }
}

}  // namespace firn
