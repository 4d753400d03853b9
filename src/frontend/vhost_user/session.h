// The back end's side of one vhost-user connection.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "frontend/export_description.h"
#include "frontend/vhost_user/message_journal.h"
#include "frontend/vhost_user/queue_processor.h"

namespace firn::vhost_user {

// A message that changes memory or queues destroys the QueueProcessor, and a new one continues.
// So no reply waits for a request, and QEMU never blocks on a volume that does. The journal has the
// state, so that a Session of another process can continue after each instruction.
class Session {
 public:
  // `state` is the latest one in `journal`, or new. `handle_outdated_memory` is called when the
  // session blocks a front end whose guest must not run. `description` must outlive the session,
  // and so must `reported_size_max`, which the sessions of an export share.
  Session(Runtime& runtime, const ExportDescription& description, holder::KeptConnection connection,
          MessageJournal journal, SessionState state, std::function<void()> handle_outdated_memory,
          uint64_t& reported_size_max);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // Returns the reason why the connection must be closed.
  Task<Error> serve_connection();
  void end_connection(const Error& error);
  // While `device` is null, messages are answered and the guest's requests wait.
  void set_device(BlockDevice* device);
  // Tells the front end if the device's size differs from the one that it knows.
  void announce_size();
  bool has_received_message() const { return state_.has_received_message; }
  // The front end has neither initialized this connection nor started a queue on it.
  bool is_silent() const { return !state_.has_owner && !state_.has_started; }

 private:
  using Reply = std::optional<Buffer>;
  // Shared by the sessions of one front end process, on all threads.
  struct FrontendState;

  Result<void> restore_state();
  void commit_state();
  Task<> receive_messages();
  // Handles the next part of a message. Returns false if none is available.
  Result<bool> receive_part();
  // Returns the whole reply, which may be empty.
  Result<Buffer> answer_message(const Message& message);
  Result<Reply> handle_message(const Message& message);
  // For the messages that require a stopped processor.
  Result<Reply> change_settings(const Message& message);
  Result<Reply> change_queue(const Message& message);
  Result<Reply> read_config(const Message& message);
  Result<void> map_regions();
  Result<void> map_log();
  // Returns 0 if the current message has no descriptor.
  DescriptorId take_descriptor() const;
  QueueState& get_queue(size_t queue_index);
  uint64_t get_size() const;
  uint64_t select_reported_size();
  uint64_t get_offered_features() const;
  void start_processor(bool accepts_disabled_queues);
  void record_first_start();
  bool must_wait_for_other_devices() const;
  Task<> start_after_delay(Duration delay);
  std::vector<RingProgress> list_ring_progress() const;
  Task<> watch_for_paused_guest();
  void handle_failure(const Error& error);

  Runtime& runtime_;
  const ExportDescription& description_;
  holder::KeptConnection connection_;
  MessageJournal journal_;
  SessionState state_;
  std::function<void()> handle_outdated_memory_;
  uint64_t& reported_size_max_;
  const uint64_t earlier_size_max_ = reported_size_max_;  // Of the preceding sessions.
  bool must_report_earlier_size_ = false;
  std::shared_ptr<FrontendState> frontend_;
  BlockDevice* device_ = nullptr;
  TimePoint other_devices_deadline_;
  GuestMemory memory_;
  std::map<uint32_t, QueueSettings> started_queues_;  // As the latest processor got them.
  // From an earlier process, so other threads may still be restoring the guest's other devices.
  bool is_restored_;
  bool has_logged_violation_ = false;
  std::optional<Error> end_reason_;
  Condition ended_;
  std::optional<QueueProcessor> processor_;
  TaskScope delayed_start_;
  TaskScope tasks_;
};

}  // namespace firn::vhost_user
