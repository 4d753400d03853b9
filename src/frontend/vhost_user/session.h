// The back end's side of one vhost-user connection.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "frontend/vhost_user/queue_processor.h"

namespace firn::vhost_user {

// A message that changes memory or queues destroys the QueueProcessor, and a new one continues.
// So no reply waits for a request, and QEMU never blocks on a volume that does.
class Session : public ListHook {
 public:
  // `serial` is the disk's serial number, and identifies the session in the log.
  // `handle_outdated_memory` is called when the session blocks a front end whose guest must not
  // run. `client_id` identifies the front end's process.
  Session(Runtime& runtime, BlockDevice& device, FileDescriptor socket, std::string serial,
          std::function<void()> handle_outdated_memory, const std::string& client_id = {});
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // Returns the reason why the connection must be closed.
  Task<Error> serve_connection();
  // Tells the front end if the device's size differs from the one that it knows.
  void announce_size();
  bool has_received_message() const { return has_received_message_; }
  // The front end has neither initialized this connection nor started a queue on it.
  bool is_silent() const { return !has_owner_ && !has_started_; }

 private:
  using Reply = std::optional<Buffer>;
  // Shared by the sessions of one front end process, on all threads.
  struct FrontendState;

  Task<> receive_messages();
  Result<void> answer_message(Message message);
  Result<Reply> handle_message(Message& message);
  // For the messages that require a stopped processor.
  Result<Reply> change_settings(Message& message);
  Result<Reply> change_queue(Message& message);
  Result<Reply> read_config(const Message& message);
  Result<Reply> set_memory_table(const Message& message);
  uint64_t get_offered_features() const;
  void start_processor(bool accepts_disabled_queues);
  bool must_wait_for_other_devices() const;
  Task<> start_after_delay(Duration delay);
  std::vector<RingProgress> list_ring_progress() const;
  Task<> watch_for_paused_guest();
  void handle_failure(const Error& error);
  void end_connection(const Error& error);

  Runtime& runtime_;
  BlockDevice& device_;
  std::shared_ptr<FileDescriptor> socket_;
  std::string serial_;
  std::function<void()> handle_outdated_memory_;
  std::shared_ptr<FrontendState> frontend_;
  std::optional<TimePoint> other_devices_deadline_;
  uint64_t features_ = 0;
  uint64_t device_status_ = 0;
  FileDescriptor backend_channel_;
  std::optional<uint64_t> frontend_size_;  // QEMU does not read the size when it reconnects.
  GuestMemory memory_;
  std::map<uint32_t, QueueSettings> queues_;
  bool has_received_message_ = false;
  bool has_owner_ = false;
  bool has_stopped_queue_ = false;
  bool has_started_ = false;
  bool has_outdated_memory_ = false;
  bool has_logged_violation_ = false;
  std::optional<Error> end_reason_;
  Condition ended_;
  std::optional<QueueProcessor> processor_;
  TaskScope delayed_start_;
  TaskScope tasks_;
};

}  // namespace firn::vhost_user
