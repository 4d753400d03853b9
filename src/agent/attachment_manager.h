// Starts, resumes and ends the attachments of one agent thread.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "agent/agent.h"
#include "agent/attachment.h"
#include "agent/buffer_directory.h"

namespace firn {

class AttachmentManager {
 public:
  AttachmentManager(VolumeEnvironment environment, RpcClient& rpc, const AgentOptions& options)
      : environment_(environment),
        rpc_(rpc),
        options_(options),
        guests_(environment.runtime, environment.metadata, rpc, options),
        buffers_(environment.runtime, environment.metadata, rpc, options, guests_) {}

  GuestHost& get_guest_host() { return guests_; }

  Task<Result<AttachVolumeRequest::Reply>> attach(AttachVolumeRequest request);
  Task<Result<void>> detach(DetachVolumeRequest request);
  Result<PauseVolumeRequest::Reply> pause_volume(const PauseVolumeRequest& request) const;
  // Fails unless the volume is attached here, with `attachment_id` if that is set.
  Result<std::shared_ptr<Attachment>> find_attachment(
      const std::string& name, std::optional<AttachmentId> attachment_id) const;

  // In attachment_manager_resume.cc.
  // See get_volume_for_recovery().
  Task<Result<VolumeRecord>> get_recoverable_volume(std::string name);
  // Finds the attachments that an earlier process left, and resumes them in the background.
  // Returns the volume records that it read.
  Task<std::vector<VolumeRecord>> begin_resume();
  // Stops serving for good, and returns when every acknowledged write is saved.
  Task<Result<void>> stop();
  // After stop(), records which attachments have saved everything and can lose nothing in a reboot.
  Task<Result<void>> mark_stopped_attachments();

  // In attachment_manager_migration.cc.
  Task<Result<AttachVolumeRequest::Reply>> open_incoming(OpenIncomingRequest request);
  Task<Result<Buffer>> read_for_destination(ForwardReadRequest request) const;
  Task<Result<void>> flush_for_destination(ForwardFlushRequest request) const;
  Task<Result<void>> hand_over(HandOverRequest request);

 private:
  // An attachment that is open, but does not serve the volume itself yet.
  struct Incoming {
    AttachmentRecord record;
    VolumeRecord volume;  // As last read.
    std::shared_ptr<OwnerClient> source;
    Condition changed;  // A write waits, or the slot no longer has this attachment.
    std::unique_ptr<Endpoint> endpoint;  // Set while the slot has this attachment.
    RecoveryHints hints;
    TaskScope preparation;  // Keeps `hints` current.
  };
  // An attachment between two generations. `endpoint` is null if its clients were disconnected.
  struct Renewal {
    AttachmentId attachment_id = 0;
    std::unique_ptr<Endpoint> endpoint;
    SweepState sweep_state;
  };
  struct Slot {
    Semaphore mutex{1};  // Held while the attachment starts or ends.
    std::shared_ptr<Attachment> attachment;
    std::shared_ptr<Incoming> incoming;
    Renewal renewal;
    // Of the latest write buffer. A call that a disk never answers can keep it alive.
    std::weak_ptr<WriteBuffer::Mapping> buffer_mapping;
    std::optional<Error> resume_error;  // Set while the attachment is still to be resumed.
    bool starting = false;
    size_t user_count = 0;
  };
  class SlotReference;
  using NamedAttachments = std::vector<std::pair<std::string, std::shared_ptr<Attachment>>>;

  static constexpr Duration kRetryInterval = 200ms;

  bool is_owner(const VolumeRecord& record) const;
  bool is_destination(const VolumeRecord& record) const;
  Task<> wait_until_listed() const;
  Result<void> check_running() const;
  AttachmentRecord make_attachment_record(uint32_t max_connections) const;
  Result<std::unique_ptr<WriteBuffer>> create_buffer(const VolumeRecord& record,
                                                     AttachmentId attachment_id);
  std::unique_ptr<Endpoint> make_endpoint(const VolumeRecord& record,
                                          const AttachmentRecord& attachment);
  Task<Result<void>> wait_for_clients(const Slot& slot, DetachVolumeRequest request) const;
  // For a detach, which passes the volume and its guest to the incoming attachment, if any.
  Task<Result<void>> prepare_transfer(const Slot& slot, Attachment& attachment,
                                      DetachVolumeRequest request) const;
  Task<Result<void>> start_attachment(VolumeRecord record, std::unique_ptr<WriteBuffer> buffer,
                                      Slot& slot);
  Task<Result<void>> claim_and_start(AttachVolumeRequest request, VolumeRecord record, Slot& slot);
  Task<Result<void>> detach_replaced_attachment(AttachVolumeRequest request);
  Task<> remove_after_failure(std::string name, std::shared_ptr<Attachment> attachment);
  void remove_attachment(const std::string& name, Slot& slot, Error reason);

  // In attachment_manager_resume.cc.
  // Returns true if repeating a resume cannot succeed without an action by the operator.
  static bool is_permanent(const Error& error);
  Result<void> check_buffers_saved() const;
  NamedAttachments list_attachments() const;
  // Resumes the attachment of `file` if a rebuild of the metadata restores it.
  Task<> resume_when_restored(BufferDirectory::File file);
  void reconcile_later(const std::string& name, const Slot& slot);
  // For a claim with an unknown outcome, which the metadata store could still apply later.
  Task<> settle_failed_claim(std::string name);
  Task<> resume_until_settled(std::string name);
  // Makes `slot` agree with the metadata store by resuming or dropping its attachment.
  Task<Result<VolumeRecord>> reconcile_slot(std::string name, Slot& slot);
  Task<Result<void>> resume(VolumeRecord record, Slot& slot);

  // In attachment_manager_renewal.cc.
  // Resumes the attachment in a new generation before a counter of its current one can overflow,
  // and when the volume has gained columns.
  Task<> renew_when_due(std::string name, std::shared_ptr<Attachment> attachment);
  // Returns true if it has removed `attachment` from `slot`, for a resume.
  Task<bool> end_generation(std::string name, Slot& slot, Attachment& attachment);

  // In attachment_manager_migration.cc.
  // Opens, closes or cancels the incoming attachment, as `record` requires. The read of `record`
  // began at `read_time`.
  Task<Result<void>> reconcile_incoming(VolumeRecord record, TimePoint read_time, Slot& slot);
  static void close_incoming(Slot& slot);
  Task<> preload_periodically(Incoming& incoming);
  Task<> probe_periodically(Incoming& incoming);
  Task<> follow_source(std::string name, std::shared_ptr<Incoming> incoming);

  VolumeEnvironment environment_;
  RpcClient& rpc_;
  const AgentOptions& options_;
  GuestHost guests_;
  BufferDirectory buffers_;
  bool listed_ = false;
  bool stopping_ = false;
  std::map<std::string, Slot> slots_;
  TaskScope tasks_;
};

// Creates a slot on demand, and erases it when it is empty and unused.
class AttachmentManager::SlotReference {
 public:
  SlotReference(AttachmentManager& manager, const std::string& name)
      : slots_(manager.slots_), entry_(slots_.try_emplace(name).first) {
    ++entry_->second.user_count;
  }
  SlotReference(const SlotReference&) = delete;
  SlotReference& operator=(const SlotReference&) = delete;
  ~SlotReference() {
    if (--entry_->second.user_count == 0 && !entry_->second.attachment &&
        !entry_->second.incoming) {
      slots_.erase(entry_);
    }
  }
  Slot& operator*() const { return entry_->second; }
  Slot* operator->() const { return &entry_->second; }

 private:
  std::map<std::string, Slot>& slots_;
  std::map<std::string, Slot>::iterator entry_;
};

}  // namespace firn
