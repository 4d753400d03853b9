// Methods and message conventions of the RPC protocol.
//
// A request type R has `static constexpr RpcMethod kMethod`, a type R::Reply and FIRN_FIELDS. Bulk
// bytes travel beside the encoded fields as the payload, which this layer does not copy.
#pragma once

#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/codec.h"
#include "base/units.h"
#include "rpc/key_ring.h"

namespace firn {

inline constexpr size_t kRpcBodyBytesMax = 16 * kMiB;
inline constexpr size_t kRpcPayloadBytesMax = 9 * kMiB;

// The numeric values are part of the protocol.
enum class RpcMethod : uint16_t {
  // Storage server, for writers.
  ProbeDisk = 1,
  Heartbeat,
  Fence,
  ListTail,
  Append,
  ReadBlocks,
  WriteRoot,
  PutManifest,
  RepairExtent,
  RelayAppend,
  Compact = 16,
  PutManifestDelta = 20,
  PutManifestPage,
  ReadBatch = 24,
  DrainWriter = 28,
  ConfirmHistory = 30,  // Also for commands.
  // Storage server, for the controller.
  CreateColumn = 32,
  DropColumn,
  ListColumns,
  CopyColumn,
  ScrubColumn,
  PutLabel,
  ListLabels,
  AddDisk,
  ListPendingComparisons,
  ProveReplica,
  ListWitness,
  CompareWitness,
  // Storage server, for other storage servers.
  ListReplica = 48,
  ForwardPayload,
  ReadManifestPage = 52,
  // Agent.
  AttachVolume = 64,
  DetachVolume,
  GetVolumeStatus,
  SyncVolume,
  WaitForEpoch,
  ReloadVolume,
  SalvageVolume,
  ChangeSnapshots = 80,  // Also for the controller.
  ListSnapshots,
  ListChangedRanges,
  AttachSnapshot,
  DetachSnapshot,
  ListMissingRanges = 89,
  ListVolumeRanges = 92,
  ReadVolumeChunk,
  WriteVolumeChunk,
  ChangeStandbySnapshots,
  // Agent, for live migration.
  OpenIncoming = 72,
  ForwardRead,
  HandOver,
  GetCheckpointRoot,
  ForwardFlush,
  // Agent, for a forced attach.
  PauseVolume,
  // Agent up to commit 77667fd, for the controller.
  LimitCharge = 78,
  // Agent, for commands and other agents.
  GetAgentName,
  ProbePeerAgent = 112,
  ProbeDiskLinks,
  // Controller.
  CreateVolume = 96,
  DeleteVolume,
  ProbeController,
  GetControllerProgress = 100,
  CreateSnapshotGroup,
  // Every daemon.
  GetVersion = 110,
  // Development cluster only.
  InjectFault = 128,
  // Every daemon.
  ListKeys = 136,
  // Controller, for another site.
  QueryMirror = 144,
  BeginMirrorTransfer,
  WriteMirrorChunk,
  CommitMirrorTransfer,
};

struct EmptyReply {
  FIRN_FIELDS()
};

// Peers authenticate each other by proving knowledge of one of `keys` for the same `cluster_id`.
struct RpcCredentials {
  uint64_t cluster_id = 0;
  KeyRing keys;
  // A connection is encrypted if either side sets this. It protects data on an untrusted network,
  // and is off by default because of its CPU cost; see journal/tls-and-key-rotation.md.
  bool requires_tls = false;
};

template <typename Fields>
struct Message {
  Fields fields;
  Buffer payload;
};

}  // namespace firn
