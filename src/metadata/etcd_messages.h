// Request and response bodies of etcd. Listings use gRPC, because the JSON gateway, which serves
// all other requests, encodes them five times slower. Keys include the cluster's prefix. Decoders
// accept arbitrary input.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "metadata/deletion_marks.h"
#include "metadata/metadata_store.h"

namespace firn {

inline constexpr std::string_view kEtcdRangePath = "/v3/kv/range";
inline constexpr std::string_view kEtcdListPath = "/etcdserverpb.KV/Range";
inline constexpr std::string_view kEtcdTransactionPath = "/v3/kv/txn";
inline constexpr std::string_view kEtcdStatusPath = "/v3/maintenance/status";
inline constexpr std::string_view kEtcdWatchPath = "/v3/watch";
inline constexpr std::string_view kEtcdAuthenticationPath = "/v3/auth/authenticate";

std::string encode_etcd_authentication(const std::string& user, const std::string& password);
// Returns the token, which is empty if authentication is disabled.
Result<std::string> decode_etcd_authentication(std::string_view body);

std::string encode_etcd_get(std::string_view key);
// Requests the keys with `prefix` from `first_key` on. `revision` 0 is the current revision.
std::string encode_etcd_list(std::string_view prefix, std::string_view first_key,
                             uint32_t key_count_max, Revision revision, bool keys_only = false);
// See MetadataStore::commit_writes(). The keys of `writes` and `marks` lack `key_prefix`. The
// transaction also writes `marks.written`. It fails if one of `marks.compared` has changed after
// `observed_revision`, and the response to a failure has the entries of those keys.
std::string encode_etcd_transaction(const std::string& key_prefix,
                                    const std::vector<KeyValue>& writes, const DeletionMarks& marks,
                                    Revision observed_revision);
std::string encode_etcd_watch(std::string_view prefix, Revision first_revision);

struct EtcdResponse {
  Revision revision = 0;          // Of the store.
  std::vector<KeyValue> entries;  // The keys of a range or transaction, or the events of a watch.
  bool more = false;              // The range has further keys.
  bool succeeded = false;         // The transaction's comparison held.
  bool created = false;           // Confirms a watch, and says nothing about its progress.
  int64_t raft_index = 0;         // Of a status.
};

// Decodes a response, or one line of a watch, and removes `key_prefix` from its keys. An error
// response becomes an error: ErrorCode::Busy if the member refused the request before executing it,
// ErrorCode::Unauthenticated if it refused the token, and ErrorCode::Unavailable if another attempt
// may succeed.
Result<EtcdResponse> decode_etcd_response(std::string_view body, std::string_view key_prefix);
// Likewise for the response to encode_etcd_list(), with its trailers.
Result<EtcdResponse> decode_etcd_list(std::string_view body, std::string_view grpc_status,
                                      const std::string& grpc_message, std::string_view key_prefix);

}  // namespace firn
