#include "client/history_confirmation.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "metadata/record_store.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kRequestTimeout = 3s;
// Requests beyond the required ones, so that a silent server causes no delay.
constexpr size_t kSpareRequestCount = 3;
// The id changes once if a server finds a rollback, or an empty store.
constexpr int kAttemptCountMax = 3;

// Unlike get_store_version(), returns store_id 0 for a store without an id.
Task<Result<StoreVersion>> read_store_version(MetadataStore& metadata) {
  const Result<KeyValueList> listing = co_await metadata.list(kStoreIdKey);
  FIRN_CO_RETURN_IF_ERROR(listing);
  const std::string text = listing->entries.empty() ? "" : *listing->entries.front().value;
  co_return StoreVersion{parse_id(text).value_or(0), listing->revision};
}

// What the servers would otherwise read themselves.
struct ListedHistory {
  std::map<std::string, std::string> tokens;  // By server name.
  std::optional<uint32_t> key_checksum;
};

Task<Result<ListedHistory>> list_history(MetadataStore& metadata, const HistoryQuorum& quorum) {
  ListedHistory listed;
  if (!quorum.lists_tokens) {
    co_return listed;
  }
  const Result<KeyValueList> tokens = co_await metadata.list(std::string(kHistoryTokenPrefix));
  FIRN_CO_RETURN_IF_ERROR(tokens);
  for (const KeyValue& entry : tokens->entries) {
    listed.tokens[entry.key.substr(kHistoryTokenPrefix.size())] = *entry.value;
  }
  if (!quorum.key_prefix.empty()) {
    const Result<KeyValueList> keys = co_await metadata.list(quorum.key_prefix);
    FIRN_CO_RETURN_IF_ERROR(keys);
    listed.key_checksum =
        compute_key_checksum(std::views::transform(keys->entries, &KeyValue::key));
  }
  co_return listed;
}

std::unexpected<Error> make_restored_error() {
  return make_error(ErrorCode::Unavailable, "etcd was rolled back, and is not rebuilt yet");
}

Task<Result<void>> check_not_restored(MetadataStore& metadata) {
  const Result<RestoreState> state = co_await get_restore_state(metadata);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (*state == RestoreState::Restored) {
    co_return make_restored_error();
  }
  co_return {};
}

Task<Result<std::vector<DiskRecord>>> query_servers(Clock& clock, const HistoryQuery& query,
                                                    const HistoryQuorum& quorum,
                                                    StoreVersion version,
                                                    const ListedHistory& listed) {
  std::vector<DiskRecord> confirmed;
  std::string cause = "too few servers are registered";
  Condition replied;
  const std::function<Task<Result<void>>(size_t)> ask = [&](size_t index) -> Task<Result<void>> {
    const DiskRecord& disk = quorum.disks[index];
    ConfirmHistoryRequest request{disk.id, version.store_id, version.revision, quorum.key_prefix};
    if (const auto token = listed.tokens.find(disk.server_name); token != listed.tokens.end()) {
      request.listed_token = token->second;
    }
    request.key_checksum = listed.key_checksum;
    const auto reply = co_await run_with_timeout(clock, kRequestTimeout, query(disk, request));
    if (reply ? reply->is_saved || !quorum.requires_saving
              : reply.error().code == ErrorCode::UnsupportedVersion) {
      confirmed.push_back(disk);
      replied.notify_all();
    } else {
      cause = fmt::format("server '{}': {}", disk.server_name,
                          reply ? "it cannot write its state directory" : reply.error().message);
    }
    co_return {};
  };
  std::optional<Result<void>> asked;
  TaskScope scope;
  scope.spawn(store_result(
      run_in_parallel(quorum.disks.size(), quorum.required_count + kSpareRequestCount, ask), asked,
      replied));
  while (!asked && confirmed.size() < quorum.required_count) {
    co_await replied.wait();
  }
  if (confirmed.size() < quorum.required_count) {
    co_return make_error(ErrorCode::Unavailable,
                         "{} of {} required storage servers have confirmed etcd's history ({})",
                         confirmed.size(), quorum.required_count, cause);
  }
  scope.cancel();
  co_return confirmed;
}

}  // namespace

HistoryQuery make_history_query(RpcClient& rpc) {
  return [&rpc](DiskRecord disk, ConfirmHistoryRequest request) {
    return rpc.call(std::move(disk.address), std::move(request));
  };
}

std::vector<DiskRecord> select_disk_per_server(std::vector<DiskRecord> disks) {
  std::ranges::stable_partition(disks,
                                [](const DiskRecord& disk) { return disk.state == DiskState::Up; });
  std::set<std::string> server_names;
  std::vector<DiskRecord> selected;
  for (DiskRecord& disk : disks) {
    if (disk.state != DiskState::Lost && !disk.address.empty() &&
        server_names.insert(disk.server_name).second) {
      selected.push_back(std::move(disk));
    }
  }
  return selected;
}

HistoryQuorum make_majority_quorum(std::vector<DiskRecord> disks) {
  HistoryQuorum quorum{.disks = select_disk_per_server(std::move(disks)),
                       .requires_saving = true,
                       .lists_tokens = true};
  quorum.required_count = (quorum.disks.size() / 2) + 1;
  return quorum;
}

Task<Result<std::vector<DiskRecord>>> confirm_history(Clock& clock, MetadataStore& metadata,
                                                      HistoryQuery query, HistoryQuorum quorum) {
  // Otherwise all callers would load the same servers. Those that are up stay first.
  if (const auto up_count = std::ranges::count(quorum.disks, DiskState::Up, &DiskRecord::state);
      std::cmp_greater(up_count, quorum.required_count + kSpareRequestCount)) {
    const auto first = quorum.disks.begin();
    std::rotate(first, first + (clock.get_time().time_since_epoch() / 1us % up_count),
                first + up_count);
  }
  Result<std::vector<DiskRecord>> confirmed;
  std::optional<uint64_t> store_id;
  for (int attempt_index = 0; attempt_index < kAttemptCountMax; ++attempt_index) {
    const Result<StoreVersion> version = co_await read_store_version(metadata);
    FIRN_CO_RETURN_IF_ERROR(version);
    if (std::exchange(store_id, version->store_id) == version->store_id) {
      break;
    }
    const Result<ListedHistory> listed = co_await list_history(metadata, quorum);
    FIRN_CO_RETURN_IF_ERROR(listed);
    confirmed = co_await query_servers(clock, query, quorum, *version, *listed);
    if (confirmed) {
      break;
    }
  }
  co_return confirmed;
}

Task<Result<void>> check_store_current_for_survivor(Clock& clock, MetadataStore& metadata,
                                                    HistoryQuery query,
                                                    std::vector<DiskRecord> disks) {
  HistoryQuorum quorum = make_majority_quorum(std::move(disks));
  quorum.required_count = (quorum.disks.size() + 1) / 2;
  quorum.lists_tokens = false;  // A server that has just lost the store must not count.
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_history(clock, metadata, query, quorum));
  co_return co_await check_not_restored(metadata);
}

Task<Result<void>> check_store_current(Clock& clock, MetadataStore& metadata, HistoryQuery query,
                                       std::vector<DiskRecord> responding_disks) {
  HistoryQuorum members{select_disk_per_server(std::move(responding_disks))};
  members.required_count = members.disks.size();
  std::set<std::string> returned_server_names;
  std::string majority_reason;  // Empty if the servers of the members suffice.
  const HistoryQuery member_query =
      [&](DiskRecord disk,
          ConfirmHistoryRequest request) -> Task<Result<ConfirmHistoryRequest::Reply>> {
    const auto reply = co_await query(disk, std::move(request));
    if (reply && reply->has_recent_gap) {
      returned_server_names.insert(disk.server_name);
    }
    if (reply && !reply->is_saved) {
      majority_reason =
          fmt::format("server '{}' cannot write its state directory", disk.server_name);
    }
    co_return reply;
  };
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_history(clock, metadata, member_query, members));
  const Result<RestoreState> state = co_await get_restore_state(metadata);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (*state == RestoreState::Restored) {
    co_return make_restored_error();
  }
  if (*state == RestoreState::Unknown) {
    majority_reason = "etcd refuses to report its status";
  } else if (returned_server_names.size() > 1) {
    // Two members that a copy from a survivor has replaced agree with an older store.
    majority_reason = "several of the servers have just returned";
  }
  if (majority_reason.empty()) {
    co_return {};
  }
  auto disks = co_await list_readable_records<DiskRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const HistoryQuorum majority = make_majority_quorum(std::move(disks->records));
  if (const auto confirmed = co_await confirm_history(clock, metadata, query, majority);
      !confirmed) {
    co_return make_error(ErrorCode::Unavailable, "{}, and {}", majority_reason,
                         confirmed.error().message);
  }
  co_return co_await check_not_restored(metadata);
}

}  // namespace firn
