// Executes the requests of a guest's queues on a BlockDevice.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "frontend/vhost_user/block_request.h"
#include "runtime/concurrency.h"
#include "runtime/runtime.h"

namespace firn::vhost_user {

// What the front end has said about one queue.
struct QueueSettings {
  void send_interrupt() const;
  // Otherwise only the requests that are already pending complete.
  bool admits_requests(uint64_t features) const {
    return is_enabled || (features & kFeatureProtocolFeatures) == 0;
  }

  uint32_t size = 0;
  QueueAddresses addresses;
  std::shared_ptr<FileDescriptor> kick_event;  // Set while the queue is started.
  std::shared_ptr<FileDescriptor> call_event;  // May be null.
  bool is_enabled = false;
};

// Takes requests from the queues in turn, and starts them in that order. Destroying the processor
// cancels them, and the next one repeats those that were pending, in the same order and before any
// other. A request that had taken effect is harmless to repeat, because no modification starts
// while an earlier one that overlaps it is pending.
class QueueProcessor final : private PollSource, private DeviceConnection {
 public:
  struct Options {
    uint64_t features = 0;
    std::string serial;
    // Called at most once, after which no request starts. ErrorCode::Corrupt means that the guest
    // has violated the protocol. It must not destroy the processor.
    std::function<void(const Error&)> handle_failure;
  };

  // All references must outlive the processor. Only the call events may change meanwhile.
  QueueProcessor(Runtime& runtime, BlockDevice& device, const GuestMemory& memory,
                 std::span<const QueueSettings* const> queues, Options options);

 private:
  struct Queue {
    const QueueSettings* settings;
    Virtqueue ring;
  };
  struct TakenRequest {
    Queue* queue;
    PendingRequest pending;
  };
  struct Modification : ListHook {
    explicit Modification(const BlockRequest& request)
        : offset(request.offset), end_offset(request.offset + request.size) {}
    uint64_t offset;
    uint64_t end_offset;
  };

  void poll_memory() override;
  void request_wakeup() override;
  bool may_commit() const override;
  bool has_backlog() const override;

  Result<void> open_queues(std::span<const QueueSettings* const> queues);
  Task<> receive_kicks(std::shared_ptr<FileDescriptor> kick_event);
  Task<> process_queues();
  void send_due_interrupts();
  void set_log_tags();
  Task<> copy_log_tag_of_other_devices();
  void start_polling();
  bool has_capacity() const;
  bool has_startable_request();
  // Requires has_startable_request().
  Result<TakenRequest> take_request();
  Task<> execute_request(TakenRequest taken);
  bool overlaps_modification(const Modification& modification) const;
  Task<> wait_for_earlier_modifications(const Modification& modification);
  Task<Result<void>> start_modification(const BlockRequest& request, const DescriptorChain& chain);
  Task<Result<void>> write_in_parts(BlockRequest request, DescriptorChain chain, bool flush);
  void fail(const Error& error);

  Runtime& runtime_;
  BlockDevice& device_;
  const GuestMemory& memory_;
  Options options_;
  std::vector<Queue> queues_;
  size_t next_queue_index_ = 0;
  // Only the event loop renews it, so that a guest cannot keep the loop from running.
  size_t batch_allowance_ = 0;
  uint32_t next_arrival_number_ = 0;
  std::deque<TakenRequest> inherited_requests_;  // Still to be repeated.
  uint64_t request_count_ = 0;
  uint64_t read_bytes_ = 0;
  size_t unannounced_count_ = 0;                 // Of the completions since the latest interrupts.
  std::optional<TimePoint> interrupt_deadline_;  // Set while those are deferred.
  IntrusiveList<Modification> modifications_;    // Started and pending.
  Semaphore modification_order_{1};
  size_t waiting_modification_count_ = 0;  // For `modification_order_`, or holding it.
  Condition modification_finished_;
  Condition work_arrived_;
  bool has_set_log_tags_ = false;
  bool has_failed_ = false;
  TaskScope tasks_;
};

}  // namespace firn::vhost_user
