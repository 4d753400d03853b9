// A volume that this agent owns, together with its endpoint.
#pragma once

#include <memory>
#include <string>

#include "agent/endpoint.h"
#include "volume/volume.h"

namespace firn {

// What the destination of a migration has learned before it recovers the volume.
struct RecoveryHints {
  std::shared_ptr<ChunkCache> preloaded_map;
  bool has_silent_disks = false;
};

class Attachment {
 public:
  // `record` carries this attachment and a generation that it has just claimed.
  Attachment(VolumeEnvironment environment, VolumeRecord record,
             std::unique_ptr<WriteBuffer> buffer);
  ~Attachment();

  // Recovers the volume, and waits until earlier writers have stopped.
  Task<Result<void>> recover(RecoveryHints hints);
  // Requires a successful recover(), and an endpoint that listens.
  void serve(std::unique_ptr<Endpoint> endpoint);
  // Applies the settings of the current record. Fails unless that has this attachment's generation.
  Task<Result<void>> reload_settings();
  // For a repeated attach, which may add a guest to an attachment without one.
  Task<Result<void>> declare_guest(std::string guest_id);
  // Makes the flushes of all volumes of the guest wait for durability until the volume has no
  // incoming attachment. The destination then need not know when its guest has switched over.
  void seal_for_migration();
  // Returns null if the attachment does not serve.
  std::unique_ptr<Endpoint> take_endpoint() { return std::move(endpoint_); }
  // Disconnects all clients and closes the endpoint.
  void stop_serving() {
    endpoint_.reset();
    volume_.stop_closing_epochs();
  }
  // See Endpoint::set_suspended().
  void set_suspended(bool is_suspended) {
    if (endpoint_) {
      endpoint_->set_suspended(is_suspended);
    }
  }
  // See FrontendServer::announce_size().
  void announce_size(bool may_disconnect) {
    if (endpoint_) {
      endpoint_->announce_size(may_disconnect);
    }
  }

  Volume& get_volume() { return volume_; }
  const AttachmentRecord& get_record() const { return attachment_; }
  const AttachVolumeRequest::Reply& get_attach_reply() const { return reply_; }
  // Whether it belongs to the import that the volume was waiting for when it was claimed.
  bool is_current_import() const {
    return claimed_record_.is_importing() &&
           claimed_record_.import->transfer_id == attachment_.transfer_id;
  }
  bool is_serving() const { return endpoint_ != nullptr; }
  VolumeStatus get_status() const;
  // Requires serve(). Outlasts the endpoint.
  GuestOrder& get_order() const { return *order_; }
  // See Endpoint::count_clients().
  uint32_t count_clients() const { return endpoint_ ? endpoint_->count_clients() : 0; }

 private:
  Task<> unseal_after_migration();

  VolumeOptions options_;
  VolumeEnvironment environment_;  // Refers to `options_`.
  VolumeRecord claimed_record_;
  AttachmentRecord attachment_;
  AttachVolumeRequest::Reply reply_;
  Volume volume_;
  std::shared_ptr<GuestOrder> order_;
  std::unique_ptr<Endpoint> endpoint_;
  FlushMode flush_mode_ = claimed_record_.flush_mode;
  // The replies to concurrent reads of the record can arrive in any order.
  Semaphore reload_mutex_{1};
  TaskScope migration_task_;
};

}  // namespace firn
