// Keeps an agent's name unique. The check uses only the metadata store, because two hosts may both
// advertise a loopback address.
#pragma once

#include "agent/agent.h"
#include "metadata/record_store.h"
#include "rpc/rpc_client.h"

namespace firn {

// How long a starting agent waits for the answer of the one that has its name at another location.
inline constexpr Duration kChallengeTimeout = 3s;

class Registration {
 public:
  Registration(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
               const AgentOptions& options);

  // Waits for the metadata store. Fails with ErrorCode::Conflict if another running agent has the
  // name. After a success, shard 0 answers the challenges of other agents until its destruction.
  Task<Result<void>> register_agent();

 private:
  Task<Result<void>> attempt_registration();
  // Replaces the record unless its agent has answered the challenge in `challenged`.
  Task<Result<void>> replace_unanswered_record(AgentRecord challenged);
  Task<> answer_challenges();

  Runtime& runtime_;
  MetadataStore& metadata_;
  RpcClient& rpc_;
  AgentRecord own_record_;
  bool answers_challenges_;
  TaskScope tasks_;
};

}  // namespace firn
