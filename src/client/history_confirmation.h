// Asks storage servers whether the metadata store has the history that they have seen. The store
// cannot tell by itself that it was started from an old copy of its data directory.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "metadata/records.h"
#include "metadata/restore_detection.h"
#include "rpc/history_messages.h"
#include "rpc/rpc_client.h"

namespace firn {

using HistoryQuery =
    std::function<Task<Result<ConfirmHistoryRequest::Reply>>(DiskRecord, ConfirmHistoryRequest)>;

// Sends each request to the address in the disk's record.
HistoryQuery make_history_query(RpcClient& rpc);

struct HistoryQuorum {
  // One disk of each server that may be asked; see select_disk_per_server().
  std::vector<DiskRecord> disks;
  size_t required_count = 0;
  bool requires_saving = false;  // See ConfirmHistoryRequest::Reply::is_saved.
  std::string key_prefix;        // See ConfirmHistoryRequest.
  // The caller reads the store for all servers, so the cost in the store does not grow with their
  // number. They need not save its current revision then. See ConfirmHistoryRequest::listed_token.
  bool lists_tokens = false;
};

// Omits lost disks and those without an address. Disks that are up come first.
std::vector<DiskRecord> select_disk_per_server(std::vector<DiskRecord> disks);
// More than half of the servers of `disks`, each with a saved history.
HistoryQuorum make_majority_quorum(std::vector<DiskRecord> disks);

// Succeeds once `required_count` servers have compared the store with their saved history, all
// after the start of this call. A server that finds a rollback has marked the store by then, so a
// caller that needs a current store reads get_restore_state() afterwards. A server of a release
// without that request counts: it compares the store at its start and every 5 s. Fails with
// ErrorCode::Unavailable. Returns the disks of the servers that have confirmed.
Task<Result<std::vector<DiskRecord>>> confirm_history(Clock& clock, MetadataStore& metadata,
                                                      HistoryQuery query, HistoryQuorum quorum);

// Precedes each use of a column's content from one member, which an older store may have in place
// of those with the saved writes. Succeeds if half of the servers of `disks` confirm the history,
// and the store is not restored.
Task<Result<void>> check_store_current_for_survivor(Clock& clock, MetadataStore& metadata,
                                                    HistoryQuery query,
                                                    std::vector<DiskRecord> disks);

// Precedes each use of a column's content without all members of its write set: those that respond
// may be a stale member and an old image, which agree with an old store. Succeeds if the servers of
// `responding_disks` confirm the history, and the store is not restored. If the store does not tell
// that, one of them cannot save its history, or two have a recent gap, a majority of all servers
// must confirm too. The caller then reads the volume's record again, because a rebuild ends the
// restored state by marking records as outdated.
Task<Result<void>> check_store_current(Clock& clock, MetadataStore& metadata, HistoryQuery query,
                                       std::vector<DiskRecord> responding_disks);

}  // namespace firn
