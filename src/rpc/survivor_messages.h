// Asks the only working active member of a column, its survivor, whether it may be the only source
// of a copy. spec/survivor.pml is the model.
#pragma once

#include "rpc/storage_messages.h"

namespace firn {

// Installs the state. Fails with ErrorCode::Unavailable unless the replica has been compared with a
// complete member since its disk was opened. The proof holds for `status.incarnation` of the reply.
//
// If the state has a joining member, the server first saves it outside the disk. The survivor may
// be the only member of the previous write set that learns this state, so an old image of it would
// otherwise accept a fenced writer together with the other members.
struct ProveReplicaRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ProveReplica;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  FIRN_FIELDS(target)
};

}  // namespace firn
