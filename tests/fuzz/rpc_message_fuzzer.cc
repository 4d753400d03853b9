// Every RPC request and reply. Input: one byte that selects the type, and the encoded fields.
#include "daemon/fault_service.h"
#include "fuzz/support/fuzzer.h"
#include "fuzz/support/inputs.h"
#include "mirror/mirror_messages.h"
#include "rpc/admin_messages.h"
#include "rpc/compaction_messages.h"
#include "rpc/control_messages.h"
#include "rpc/drain_messages.h"
#include "rpc/history_messages.h"
#include "rpc/manifest_messages.h"
#include "rpc/migration_messages.h"
#include "rpc/peer_messages.h"
#include "rpc/reachability_messages.h"
#include "rpc/read_batch_messages.h"
#include "rpc/relay_messages.h"
#include "rpc/snapshot_group_messages.h"
#include "rpc/survivor_messages.h"
#include "rpc/transfer_messages.h"
#include "rpc/version_message.h"

namespace firn::fuzz {
namespace {

struct MessageType {
  bool (*decode)(ByteSpan);
  Buffer (*encode_example)();
};

// Gives every optional a value and every vector an element.
template <typename T>
void populate_field(T& value) {
  if constexpr (requires { value.get_fields(); }) {
    std::apply([](auto&... fields) { (populate_field(fields), ...); }, value.get_fields());
  } else if constexpr (requires { value.has_value(); }) {
    populate_field(value.emplace());
  } else if constexpr (requires { value.emplace_back(); }) {
    populate_field(value.emplace_back());
  }
}

template <typename T>
constexpr MessageType describe_type() {
  return {[](ByteSpan input) {
            const Result<T> value = decode_value<T>(input);
            if (value) {
              // The input may lack added fields, or have unknown ones.
              const Buffer encoded = encode_value(*value);
              check_round_trip(decode_value<T>(encoded.get_span()).value(), encoded.get_span());
            }
            return value.has_value();
          },
          [] {
            T value{};
            populate_field(value);
            return encode_value(value);
          }};
}

template <typename... Requests>
constexpr auto describe_methods() {
  return std::array{describe_type<Requests>()..., describe_type<typename Requests::Reply>()...};
}

constexpr auto kMessageTypes = describe_methods<
    ProbeDiskRequest, PutLabelRequest, ListLabelsRequest, AddDiskRequest,
    GetControllerProgressRequest, GetVersionRequest, HeartbeatRequest, FenceRequest,
    DrainWriterRequest, ListTailRequest, AppendRequest, ReadBlocksRequest, ReadBatchRequest,
    WriteRootRequest, PutManifestRequest, PutManifestDeltaRequest, PutManifestPageRequest,
    ReadManifestPageRequest, RepairExtentRequest, CreateColumnRequest, DropColumnRequest,
    ListColumnsRequest, CopyColumnRequest, ScrubColumnRequest, ListReplicaRequest, CompactRequest,
    RelayAppendRequest, ForwardPayloadRequest, AttachVolumeRequest, DetachVolumeRequest,
    OpenIncomingRequest, ForwardReadRequest, ForwardFlushRequest, PauseVolumeRequest,
    GetAgentNameRequest, GetCheckpointRootRequest, HandOverRequest, GetVolumeStatusRequest,
    SyncVolumeRequest, WaitForEpochRequest, ReloadVolumeRequest, SalvageVolumeRequest,
    ListVolumeRangesRequest, ReadVolumeChunkRequest, WriteVolumeChunkRequest, CreateVolumeRequest,
    DeleteVolumeRequest, ChangeSnapshotsRequest, CreateSnapshotGroupRequest, ListSnapshotsRequest,
    ListChangedRangesRequest, AttachSnapshotRequest, DetachSnapshotRequest, ProbeControllerRequest,
    InjectFaultRequest, ListMissingRangesRequest, ProbePeerAgentRequest,
    ListPendingComparisonsRequest, ProbeDiskLinksRequest, ConfirmHistoryRequest,
    ProveReplicaRequest, ListWitnessRequest, CompareWitnessRequest, ChangeStandbySnapshotsRequest,
    QueryMirrorRequest, BeginMirrorTransferRequest, WriteMirrorChunkRequest,
    CommitMirrorTransferRequest>();

}  // namespace

bool run_input(ByteSpan input) {
  return !input.empty() && kMessageTypes[input[0] % kMessageTypes.size()].decode(input.subspan(1));
}

std::vector<Buffer> generate_seeds() {
  std::vector<Buffer> seeds;
  seeds.reserve(kMessageTypes.size());
  for (uint8_t index = 0; const MessageType& type : kMessageTypes) {
    seeds.push_back(concatenate_buffers({encode_value(index++), type.encode_example()}));
  }
  return seeds;
}

}  // namespace firn::fuzz
