// The socket of one attachment. In a migration it exists before the attachment owns the volume,
// and after it has passed the volume on.
#pragma once

#include <memory>
#include <string>

#include "agent/agent.h"
#include "agent/guest_order.h"
#include "agent/owner_client.h"
#include "agent/request_gate.h"
#include "frontend/nbd_server.h"
#include "volume/common/overhead_queue.h"

namespace firn {

// Destroying it disconnects all clients. Call one of the three serve functions before listen().
class Endpoint final : public BlockDevice {
 public:
  Endpoint(Runtime& runtime, WorkScheduler& scheduler, const VolumeRecord& volume,
           const AttachmentRecord& attachment, const AgentOptions& agent,
           std::shared_ptr<GuestOrder> order);
  ~Endpoint() override;

  // Reads and flushes go to `source`, and writes wait for serve_device(). Notifies `write_arrived`,
  // which must stay valid until then.
  void serve_incoming(std::shared_ptr<OwnerClient> source, Condition& write_arrived);
  // `device` must stay valid until serve_flushes(), and outlive the requests that have started.
  void serve_device(Volume& device);
  // For an attachment that has saved everything and ended. Refuses reads and writes. QEMU flushes
  // when it exits, and would wait for a reconnection if the socket were closed. After a refusal,
  // also of a request that the device still has, it refuses flushes too.
  void serve_flushes();
  // While it is suspended, requests that have not started on the device wait in arrival order.
  void set_suspended(bool is_suspended);
  // Requires a suspension, which serve_device() ends, and a device without queries. The caller
  // interrupts the device's operations, and they continue on the next device.
  void release_device();
  // The attachment of a transfer has no socket.
  Result<void> listen();
  void announce_size(bool may_disconnect);
  // Adopts the rate limits, and the size for the time without a device.
  void apply_settings(const VolumeRecord& record);

  const std::string& get_socket_path() const { return options_.socket_path; }
  const std::string& get_export_name() const { return options_.export_name; }
  uint32_t get_connection_count() const { return server_->get_connection_count(); }
  // Includes the running clients that have not reconnected since the agent ended their connections.
  uint32_t count_clients();
  Duration get_throttled_time() const {
    return gate_.get_throttled_time() + flush_gate_.get_throttled_time();
  }
  const std::shared_ptr<GuestOrder>& get_order() const { return order_; }
  // Whether a write waits for serve_device().
  bool needs_ownership() const { return needs_ownership_; }

  uint64_t get_size() const override;
  uint64_t get_initial_size() const override;
  Task<Result<void>> wait_for_client_admission(std::string client_id) override {
    return order_->wait_for_client_admission(std::move(client_id));
  }
  Result<void> add_connection(const std::string& client_id) override {
    return order_->add_connection(client_id);
  }
  void remove_connection(const std::string& client_id) override {
    order_->get_clients()->remove_connection(client_id);
  }
  void expect_reconnection(const std::string& client_id) override {
    order_->get_clients()->expect_reconnection(client_id);
  }
  Task<> charge_overhead(RequestOverhead overhead) override;
  Task<Result<Buffer>> read(uint64_t offset, uint64_t size) override {
    return read_in_order(offset, size, kSoleConnectionId, {});
  }
  Task<Result<Buffer>> read_in_order(uint64_t offset, uint64_t size, ConnectionId connection_id,
                                     ScatterList output) override;
  Task<Result<void>> write(uint64_t offset, WritePayload payload, bool flush,
                           ConnectionId connection_id) override;
  Task<Result<void>> write_zeroes(uint64_t offset, uint64_t size, bool flush,
                                  ConnectionId connection_id) override;
  Task<Result<void>> flush(ConnectionId connection_id) override;
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t size,
                                                          size_t run_count_max) override;

 private:
  // An operation that a device has, or has interrupted.
  struct StartedOperation : ListHook {
    bool is_interrupted = false;
  };
  struct StartedQuery : ListHook {};
  // A read whose content is not determined yet: it waits, or is forwarded and may be repeated.
  struct PendingRead final : ListHook, ReadLookup {
    PendingRead(Endpoint& owner, ByteRange read_range, std::optional<ConnectionId> origin);
    ~PendingRead() override { finish_lookup(); }
    void finish_lookup() override;

    Endpoint& endpoint;
    ByteRange range;
    // A read holds back only the writes of its own connection.
    std::optional<ConnectionId> connection_id;  // Empty for all.
    uint64_t arrival_number;
  };

  // What a write or zeroing must follow on its guest's other volumes.
  struct WriteOrder {
    FlushSample sample;
    std::optional<GuestOrder::UnsampledWrite> unsampled_write;
    Semaphore::Permit copy_permit;
    TaskScope copy_task;  // Sets `sample` when it has copied a mutable payload.
  };

  // The operations that a renewal has interrupted start again before all other requests.
  bool is_blocked() const { return is_suspended_ || !interrupted_operations_.empty(); }
  static bool is_idle(const Semaphore& queue) { return !queue.is_held() && !queue.has_waiters(); }
  bool try_admit(RequestGate::Cost cost) {
    return !cost || (is_idle(gate_queue_) && gate_.try_admit(cost));
  }
  // Returns when the rate limits have charged the request, in arrival order.
  Task<> pass_gate(RequestGate::Cost cost);
  // After these two, the caller must start the request without suspending. Operations start in
  // arrival order, and queries pass them.
  Task<> wait_for_query_admission(uint64_t size);
  Task<> wait_for_admission(RequestGate::Cost cost, bool is_repeated_flush,
                            const Volume::Operation& operation, WriteOrder& write_order);
  void sample_other_volumes(WritePayload& payload, WriteOrder& write_order);
  Task<> copy_and_sample(WritePayload& payload, WriteOrder& write_order);
  // Returns a pending read with a lower arrival number that overlaps `operation`, or null.
  PendingRead* find_earlier_read(const Volume::Operation& operation, uint64_t arrival_number);
  std::unexpected<Error> refuse_request();
  Task<Result<void>> submit(Volume::Operation operation);
  Task<Result<void>> flush_source();

  Runtime& runtime_;
  NbdExportOptions options_;
  bool is_transfer_;
  RequestGate gate_;
  // For flushes without a write. It is separate, so that they do not wait behind reads.
  RequestGate flush_gate_;
  OverheadQueue overhead_queue_;
  std::shared_ptr<GuestOrder> order_;
  Semaphore copied_bytes_{kRequestBytesMax};  // Of the mutable payloads that have a sample.
  Semaphore gate_queue_{1};
  Semaphore operation_queue_{1};
  // Both in arrival order.
  IntrusiveList<StartedOperation> started_operations_;
  IntrusiveList<StartedOperation> interrupted_operations_;
  IntrusiveList<StartedQuery> started_queries_;
  IntrusiveList<PendingRead> pending_reads_;
  uint64_t next_arrival_number_ = 0;
  Condition pending_read_removed_;
  uint64_t size_bytes_ = 0;
  // At most one of these two is set.
  std::shared_ptr<OwnerClient> source_;
  Volume* device_ = nullptr;
  Condition* write_arrived_ = nullptr;
  Condition device_assigned_;
  bool has_unflushed_write_ = false;
  bool needs_ownership_ = false;
  bool is_suspended_ = false;
  bool has_refused_ = false;
  std::unique_ptr<FrontendServer> server_;
};

}  // namespace firn
