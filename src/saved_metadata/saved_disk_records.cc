#include "saved_metadata/saved_disk_records.h"

#include <spdlog/spdlog.h>

#include "controller/metadata_backup.h"
#include "metadata/record_cache.h"

namespace firn {
namespace {

constexpr Duration kListingTimeout = 1s;
constexpr Duration kSaveInterval = 1s;

Result<void> load_records(SharedWatch& watch, const Path& path) {
  const Result<std::string> bytes = read_file(path);
  FIRN_RETURN_IF_ERROR(bytes);
  Result<MetadataBackup> saved = decode_metadata_backup(*bytes);
  FIRN_RETURN_IF_ERROR(saved);
  watch.publish_initial_listing(std::move(saved->content));
  return {};
}

std::string encode_records(const RecordCache<DiskRecord>& disks) {
  MetadataBackup saved;
  for (const auto& [name, record] : disks.get_records()) {
    saved.content.entries.push_back({get_record_key<DiskRecord>(name), encode_record(record)});
  }
  return encode_metadata_backup(saved);
}

}  // namespace

Task<> maintain_saved_disk_records(Clock& clock, SharedWatch& watch, MetadataStore& store,
                                   Path path) {
  RecordCache<DiskRecord> disks(clock, store);
  co_await clock.wait_for(disks.get_change_condition(), kListingTimeout);
  if (!disks.is_loaded()) {
    if (const Result<void> loaded = load_records(watch, path); !loaded) {
      spdlog::warn("the addresses of the other servers are unknown until etcd responds: {}",
                   loaded.error().message);
    }
  }
  bool has_changed = false;
  const RecordCache<DiskRecord>::Subscription subscription(
      disks, [&](const DiskRecord* previous, const DiskRecord* current) {
        has_changed |=
            current != nullptr && (previous == nullptr || previous->address != current->address ||
                                   current->state == DiskState::Lost);
      });
  while (true) {
    while (!std::exchange(has_changed, false)) {
      co_await disks.get_change_condition().wait();
    }
    if (const Result<void> written = write_file(path, encode_records(disks)); !written) {
      spdlog::warn("cannot save the addresses of the other servers: {}", written.error().message);
    }
    co_await clock.sleep_for(kSaveInterval);
  }
}

}  // namespace firn
