// The production MetadataStore: a client of etcd.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "metadata/metadata_store.h"

namespace firn {

class EtcdSession;
class UringRuntime;

struct EtcdOptions {
  // "http://host:port" or "https://host:port". A request that fails moves on to the next one.
  std::vector<std::string> endpoints;
  // Prepended to every key, such as "/firn/<cluster>/".
  std::string key_prefix;
  // PEM files for https endpoints. Without `ca_file` the system's certificate authorities apply.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  // For an etcd with authentication. Both are ignored while that is disabled.
  std::string user;
  std::string password_file;
  // Limits one request to one endpoint, and one operation on all endpoints. Both grow while
  // etcd answers slowly, to at most 14 s and 29 s with these values.
  Duration request_timeout = 2s;
  Duration operation_timeout = 5s;
  // A watch that is silent for this long is verified with one linearizable read.
  Duration watch_check_interval = 30s;
  // The number of keys that list() requests at a time.
  uint32_t page_key_count = 512;
  // The endpoint that is tried first, modulo their number, unless one has answered the session.
  size_t first_endpoint_index = 0;
  // For stores with the same files and user. If null, a store has its own.
  std::shared_ptr<EtcdSession> session;
  // Development clusters only. While it returns true, no request is sent and no reply is delivered.
  // Called on the runtime's thread.
  std::function<bool()> is_partitioned;
};

// Makes all stores with copies of `options` share a session, which starts at a random member.
void share_etcd_session(EtcdOptions& options);

// Belongs to the thread of `runtime`, which must outlive it. A helper thread performs the HTTP
// requests. Cancel or finish all operations before destroying the store.
class EtcdStore : public MetadataStore {
 public:
  // Validates `options` and does not contact etcd.
  static Result<std::unique_ptr<EtcdStore>> create(UringRuntime& runtime, EtcdOptions options);
  ~EtcdStore() override;

  Task<Result<KeyValue>> get(std::string key) override;
  Task<Result<KeyValueList>> list(std::string prefix) override;
  Task<Result<Revision>> compare_and_swap(std::string key, Revision expected_revision,
                                          std::optional<std::string> value) override;
  Task<Result<Revision>> commit_writes(std::vector<KeyValue> writes) override;
  Task<Result<KeyValueList>> wait_for_changes(std::string prefix, Revision after_revision) override;
  Task<Result<RaftPosition>> get_raft_position() override;

 private:
  struct State;
  explicit EtcdStore(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace firn
