// Asks the only working active member of a column, its survivor, whether it may be the only source
// of a copy, and whether that copy may become active. spec/survivor.pml and spec/witness.pml are
// the models.
#pragma once

#include "rpc/peer_messages.h"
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

// What a witness has stored, or may still acknowledge. A witness is an active member whose device
// has failed or is stalled, and whose server still has the index of its replica in memory.
struct WitnessListing {
  std::optional<GenerationStamp> root_stamp;
  std::optional<GenerationStamp> manifest_stamp;
  std::optional<WriterBinding> writer;
  std::vector<ReplicaExtent> extents;  // Only the blocks that the manifest does not require.
  FIRN_FIELDS(root_stamp, manifest_stamp, writer, extents)
};

// Saves the state outside the disk, and lists the replica from memory. Needs no I/O of the device.
// Fails unless the replica has been compared with all active members since its disk was opened.
struct ListWitnessRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListWitness;
  struct Reply {
    ReplicaStatus status;
    WitnessListing listing;
    FIRN_FIELDS(status, listing)
  };
  ReplicaTarget target;
  FIRN_FIELDS(target)
};

// Installs the state. Fails with ErrorCode::Conflict if the replica lacks a part of `listing`.
struct CompareWitnessRequest {
  static constexpr RpcMethod kMethod = RpcMethod::CompareWitness;
  using Reply = ReplicaReply;
  ReplicaTarget target;
  WitnessListing listing;
  FIRN_FIELDS(target, listing)
};

}  // namespace firn
