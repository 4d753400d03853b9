// Answers the requests of transfer_messages.h on one agent thread.
#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "agent/attachment_manager.h"
#include "rpc/request_memory.h"
#include "rpc/rpc_server.h"
#include "rpc/transfer_messages.h"
#include "volume/snapshot/snapshot_device.h"

namespace firn {

class TransferService {
 public:
  TransferService(VolumeEnvironment environment, AttachmentManager& attachments)
      : environment_(environment), attachments_(attachments) {}

  // `server` must be destroyed first.
  void add_handlers(RpcServer& server);

 private:
  // A request opens its snapshot, which stays open until it is idle. So the export of a snapshot
  // leaves nothing behind, and needs nothing after a restart of the agent.
  struct OpenSnapshot {
    Semaphore mutex{1};
    std::unique_ptr<SnapshotDevice> device;
    bool was_used = false;
  };
  using SnapshotKey = std::tuple<std::string, SnapshotId, SnapshotId>;

  // The result keeps the device alive.
  Task<Result<std::shared_ptr<BlockDevice>>> open_source(ExportSource source);
  Task<> close_when_idle(SnapshotKey key);
  Task<Result<ListVolumeRangesRequest::Reply>> list_ranges(ListVolumeRangesRequest request);
  Task<Result<Message<ReadVolumeChunkRequest::Reply>>> read_chunk(ReadVolumeChunkRequest request);
  Task<Result<Message<EmptyReply>>> write_chunk(WriteVolumeChunkRequest request, Buffer data) const;
  Task<Result<SnapshotState>> change_standby_snapshots(ChangeStandbySnapshotsRequest request) const;

  VolumeEnvironment environment_;
  AttachmentManager& attachments_;
  std::map<SnapshotKey, std::shared_ptr<OpenSnapshot>> snapshots_;
  std::shared_ptr<RequestMemory> chunk_memory_;
  TaskScope tasks_;
};

}  // namespace firn
