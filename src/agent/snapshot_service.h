// Answers the requests of snapshot_messages.h on one agent thread, and hosts its read-only
// attachments.
#pragma once

#include <map>
#include <memory>

#include "agent/attachment_manager.h"
#include "agent/client_tracker.h"
#include "frontend/frontend_server.h"
#include "rpc/rpc_server.h"
#include "volume/snapshot/snapshot_device.h"

namespace firn {

class SnapshotService {
 public:
  // `server` must be destroyed first.
  SnapshotService(VolumeEnvironment environment, const AgentOptions& options,
                  AttachmentManager& attachments)
      : environment_(environment), options_(options), attachments_(attachments) {}

  void add_handlers(RpcServer& server);
  // Serves again the read-only attachments of `record` that an earlier process left.
  void resume_attachments(const VolumeRecord& record);

 private:
  struct Export {
    std::unique_ptr<ClientTracker> clients;
    std::unique_ptr<SnapshotDevice> device;
    std::unique_ptr<FrontendServer> server;
  };

  Task<Result<SnapshotState>> handle_request(ChangeSnapshotsRequest request);
  Task<Result<ListSnapshotsRequest::Reply>> handle_request(ListSnapshotsRequest request);
  Task<Result<ListChangedRangesRequest::Reply>> handle_request(ListChangedRangesRequest request);
  Task<Result<AttachVolumeRequest::Reply>> handle_request(AttachSnapshotRequest request);
  Task<Result<EmptyReply>> handle_request(DetachSnapshotRequest request);

  Result<std::unique_ptr<ClientTracker>> restore_clients(AttachmentId attachment_id) const;
  Task<Result<VolumeRecord>> get_ready_volume(std::string name);
  Result<AttachVolumeRequest::Reply> serve_snapshot(const VolumeRecord& volume,
                                                    const SnapshotAttachmentRecord& attachment,
                                                    std::unique_ptr<SnapshotDevice> device);
  Task<> resume_attachment(std::string volume_name, AttachmentId attachment_id);

  VolumeEnvironment environment_;
  const AgentOptions& options_;
  AttachmentManager& attachments_;
  // Held while a record and the exports are changed together.
  Semaphore export_mutex_{1};
  std::map<AttachmentId, Export> exports_;
  TaskScope tasks_;
};

}  // namespace firn
