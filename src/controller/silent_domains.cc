#include "controller/silent_domains.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "controller/topology.h"
#include "metadata/record_store.h"
#include "rpc/history_messages.h"

namespace firn {
namespace {

constexpr size_t kTwoDomainCreationDomainCountMax = 4;

// Returns the domains of the disks whose records precede the last history token of a silent server.
// Every history that the store may lack has had those, whereas later disks prove nothing.
Task<Result<std::set<uint32_t>>> list_earlier_domains(MetadataStore& metadata,
                                                      const Topology& topology,
                                                      const std::vector<DiskRecord>& silent_disks) {
  const Result<KeyValueList> tokens = co_await metadata.list(std::string(kHistoryTokenPrefix));
  FIRN_CO_RETURN_IF_ERROR(tokens);
  Revision token_revision = 0;
  for (const KeyValue& token : tokens->entries) {
    const std::string server_name = token.key.substr(kHistoryTokenPrefix.size());
    if (std::ranges::count(silent_disks, server_name, &DiskRecord::server_name) > 0) {
      token_revision = std::max(token_revision, token.revision);
    }
  }
  const Result<KeyValueList> entries = co_await metadata.list(std::string(DiskRecord::kPrefix));
  FIRN_CO_RETURN_IF_ERROR(entries);
  std::set<uint32_t> domains;
  for (const KeyValue& entry : entries->entries) {
    if (const Result<DiskRecord> disk = decode_record<DiskRecord>(*entry.value);
        disk && entry.revision < token_revision && disk->state != DiskState::Lost &&
        topology.has_disk(disk->id)) {
      domains.insert(topology.describe_disk(*disk).domain);
    }
  }
  co_return domains;
}

}  // namespace

bool permits_two_domain_creation(const std::vector<DiskRecord>& disks) {
  const Topology topology(disks);
  std::set<uint32_t> domains;
  for (const DiskRecord& disk : disks) {
    if (disk.state != DiskState::Lost) {
      domains.insert(topology.describe_disk(disk).domain);
    }
  }
  return domains.size() <= kTwoDomainCreationDomainCountMax;
}

Task<Result<void>> check_silent_domains(MetadataStore& metadata, std::vector<DiskRecord> disks,
                                        std::vector<DiskRecord> silent_disks) {
  const Topology topology(disks);
  std::map<uint32_t, std::string> server_names;  // One of each silent domain.
  for (const DiskRecord& disk : silent_disks) {
    server_names.try_emplace(topology.describe_disk(disk).domain, disk.server_name);
  }
  if (server_names.size() < 2) {
    co_return {};
  }
  if (server_names.size() == 2) {
    auto domains = co_await list_earlier_domains(metadata, topology, silent_disks);
    FIRN_CO_RETURN_IF_ERROR(domains);
    for (const auto& [domain, server_name] : server_names) {
      domains->insert(domain);
    }
    if (domains->size() > kTwoDomainCreationDomainCountMax) {
      co_return {};
    }
  }
  co_return make_error(ErrorCode::Unavailable,
                       "servers {} and {} do not respond, and may hold a volume that etcd does not "
                       "record; start one of them, or declare its disks lost",
                       server_names.begin()->second, server_names.rbegin()->second);
}

Task<Result<void>> check_volume_known(MetadataStore& metadata, std::string name,
                                      VolumeId volume_id) {
  const auto record = co_await find_volume_by_id(metadata, name, volume_id);
  if (!record && record.error().code != ErrorCode::NotFound) {
    co_return forward_error(record);
  }
  if (record && !*record) {
    co_return make_error(ErrorCode::Conflict,
                         "the disks hold a volume '{}' ({}) that etcd does not record; run `firn "
                         "metadata rebuild`, which restores it or says how to discard it",
                         name, format_id(volume_id));
  }
  co_return Result<void>();
}

}  // namespace firn
