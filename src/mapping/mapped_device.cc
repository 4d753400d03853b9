#include "mapping/mapped_device.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "agent/ownership.h"
#include "client/record_confirmation.h"

namespace firn {
namespace {

std::optional<MappingIdentity> parse_backend(const std::string& backend) {
  std::vector<std::string> parts = absl::StrSplit(backend, absl::MaxSplits('-', 3));
  parts.resize(4);
  const Result<uint64_t> attachment_id = parse_id(parts[1]);
  if (parts[0] != "firn" || !attachment_id) {
    return std::nullopt;
  }
  return MappingIdentity{*attachment_id, parse_id(parts[2]).value_or(0), parts[3]};
}

bool is_attachment_current(const VolumeRecord& record, AttachmentId id) {
  return has_live_attachment(record, id) || has_incoming_attachment(record, id) ||
         std::ranges::count(record.snapshot_attachments, id, &SnapshotAttachmentRecord::id) != 0;
}

bool is_end_recorded(const VolumeRecord& record, AttachmentId id) {
  return !is_attachment_current(record, id) &&
         (record.find_saved_epoch(id) || (record.attachment && record.attachment->id == id));
}

}  // namespace

std::string MappingIdentity::format_backend() const {
  return fmt::format("firn-{}-{}-{}", format_id(attachment_id), format_id(volume_id), name);
}

std::vector<MappedDevice> list_mapped_devices() {
  std::vector<MappedDevice> devices;
  for (const NbdDevice& device : NbdDevice::list_configured()) {
    if (const std::optional<MappingIdentity> identity = parse_backend(device.backend)) {
      devices.push_back({device, *identity});
    }
  }
  return devices;
}

std::optional<NbdDevice> find_mapped_device(AttachmentId attachment_id) {
  for (const MappedDevice& mapped : list_mapped_devices()) {
    if (mapped.identity.attachment_id == attachment_id) {
      return mapped.device;
    }
  }
  return std::nullopt;
}

Task<bool> has_attachment_ended(ClusterClient& client, MappingIdentity identity) {
  const Result<VolumeRecord> record =
      co_await get_volume_by_id(*client.metadata, identity.get_volume_name(), identity.volume_id);
  if (!record) {
    co_return record.error().code == ErrorCode::NotFound;  // The volume has a tombstone.
  }
  if (is_attachment_current(*record, identity.attachment_id)) {
    co_return false;
  }
  if (is_end_recorded(*record, identity.attachment_id)) {
    co_return true;
  }
  // No record lists the end of a snapshot's attachment or of a cancelled migration. But a record
  // that merely lacks the attachment may also predate it.
  const Result<VolumeRecord> confirmed =
      co_await get_confirmed_volume(*client.runtime, *client.metadata, *client.rpc, record->name);
  co_return confirmed && confirmed->id == identity.volume_id &&
      !is_attachment_current(*confirmed, identity.attachment_id);
}

Task<std::vector<NbdDevice>> list_ended_devices(ClusterClient& client, std::string name,
                                                Result<VolumeRecord> record) {
  const std::vector<MappedDevice> devices = list_mapped_devices();
  std::vector<NbdDevice> ended_devices;
  for (const MappedDevice& mapped : devices) {
    bool has_ended =
        record && record->name == name && is_end_recorded(*record, mapped.identity.attachment_id);
    if (!has_ended && mapped.identity.name == name) {
      has_ended = co_await has_attachment_ended(client, mapped.identity);
    }
    if (has_ended) {
      ended_devices.push_back(mapped.device);
    }
  }
  co_return ended_devices;
}

}  // namespace firn
