// The client of one attachment: an NBD connection that reconnects as QEMU does, and the control
// requests that report durability. Records everything in the attachment's history.
#pragma once

#include <map>
#include <memory>

#include "simulation/checker/volume_history.h"
#include "simulation/cluster/cluster.h"
#include "simulation/cluster/nbd_connection.h"

namespace firn::sim {

struct GuestRequest {
  nbd::Command command = nbd::Command::Write;
  uint32_t first_sector = 0;
  uint32_t sector_count = 0;
  bool force_unit_access = false;
  bool has_zero_payload = false;  // For a write.
};

class Guest {
 public:
  Guest(Cluster& cluster, Node& agent, CreateVolumeRequest volume, VolumeHistory& volume_history,
        AttachmentHistory& history, AttachVolumeRequest::Reply attachment,
        SectorLayout layout = {});

  Node& get_agent() const { return agent_; }
  AttachmentHistory& get_history() const { return history_; }
  const SectorLayout& get_layout() const { return layout_; }
  // As of the latest connection. The history covers the size in `volume`, which is the maximum.
  uint32_t get_sector_count() const { return export_bytes_ / kSectorBytes; }
  // From now on a connection with a smaller export is a violation.
  void require_size(uint64_t size_bytes) {
    export_bytes_min_ = std::max(export_bytes_min_, size_bytes);
  }
  // The largest size that the attachment is known to have had as the volume's owner.
  uint64_t get_owned_size() const { return is_incoming_ ? 0 : export_bytes_min_; }
  // True if the guest is connected and has verified the volume's content on this connection.
  bool is_ready() const { return is_ready_ && !is_suspended_; }
  // A suspended guest keeps its connection, but is not ready.
  void set_suspended(bool is_suspended) {
    is_suspended_ = is_suspended;
    changed_.notify_all();
  }
  // Until its first write, the flushes of a migrated guest close no epoch.
  void mark_incoming() { is_incoming_ = true; }
  // `handler` runs before the checks of each successful read or write that was sent after this
  // call.
  void set_service_handler(std::function<void()> handler) {
    service_handler_ = std::move(handler);
    first_handled_cookie_ = next_cookie_;
  }
  // Disconnects for good.
  void stop();
  size_t get_pending_count() const { return pending_requests_.size(); }
  uint64_t get_success_count() const { return success_count_; }
  // Counts the refused requests and the connections that have ended.
  uint64_t get_failure_count() const { return failure_count_; }
  // Notified after every reply and every change of is_ready().
  Condition& get_change_condition() { return changed_; }
  // Returns the longest time that an answered request took since the previous call.
  Duration take_latency_max() { return std::exchange(latency_max_, 0ns); }

  // Requires is_ready().
  void submit_request(const GuestRequest& request);
  // Returns when the guest is ready and has no request in flight.
  Task<Result<void>> wait_until_idle(Duration timeout);
  // Writes the whole volume once, one request at a time. Fails if one takes over `request_timeout`.
  Task<Result<void>> write_sequentially(Duration request_timeout);
  // Closes the connection with its requests in flight, and connects again.
  void reconnect();
  // From now on a refused request or connection is no violation.
  void allow_end() { may_end_ = true; }
  // True after allow_end() or a power loss of the agent's host.
  bool may_have_ended() const { return may_end_ || has_lost_buffer(); }
  // Reads the metadata service directly.
  bool is_recorded_owner() const;

  Task<Result<VolumeStatus>> get_status();
  Task<Result<void>> sync_volume();
  Task<Result<void>> wait_for_epoch(uint64_t epoch);

 private:
  struct PendingRequest {
    GuestRequest request;
    Duration sent_time{};
    size_t operation_index = 0;
    std::optional<PendingRead> read;  // Empty for the read that starts a connection.
  };

  bool has_lost_buffer() const { return agent_.get_host().get_boot_id() != boot_id_; }
  Task<> run_connections();
  Task<> use_connection();
  Task<> receive_replies();
  void send_request(PendingRequest pending, Buffer payload);
  void handle_reply(const PendingRequest& pending, const NbdReply& reply);
  void handle_error(const PendingRequest& pending, const NbdReply& reply);
  void check_read_reply(const PendingRequest& pending, const NbdReply& reply);

  Cluster& cluster_;
  Report& report_;
  Node& agent_;
  CreateVolumeRequest volume_;
  VolumeHistory& volume_history_;
  AttachmentHistory& history_;
  AttachVolumeRequest::Reply attachment_;
  SectorLayout layout_;
  uint64_t boot_id_;
  uint64_t export_bytes_ = volume_.size_bytes;
  uint64_t export_bytes_min_ = 0;
  bool may_end_ = false;
  bool is_ready_ = false;
  bool is_closing_ = false;
  bool is_suspended_ = false;
  bool is_incoming_ = false;
  Duration latency_max_{};
  std::unique_ptr<NbdConnection> connection_;
  uint64_t success_count_ = 0;
  uint64_t failure_count_ = 0;
  uint64_t next_cookie_ = 0;
  uint64_t first_handled_cookie_ = UINT64_MAX;
  std::function<void()> service_handler_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace firn::sim
