// What imports and exports share: the connection to one agent, its attachment, and progress.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "metadata/record_store.h"
#include "rpc/rpc_client.h"
#include "rpc/transient_error.h"
#include "transfer/chunk.h"

namespace firn {

inline constexpr size_t kChunksInFlightMax = 8;

struct TransferProgress {
  uint64_t offset = 0;  // The image is processed up to here.
  uint64_t data_bytes = 0;
  uint64_t zeroed_bytes = 0;
};

struct TransferEnvironment {
  Runtime& runtime;
  MetadataStore& metadata;
  RpcClient& rpc;
  std::string agent_name;
  // Called ten times a second. An error cancels the transfer.
  std::function<Result<void>(const TransferProgress&)> report_progress;
};

class Transfer {
 public:
  Transfer(TransferEnvironment environment, std::string volume_name);

  const TransferEnvironment& get_environment() const { return environment_; }
  uint64_t get_id() const { return id_; }
  const TransferProgress& get_progress() const { return progress_; }
  void add_progress(const Chunk& chunk);

  // Precedes all requests.
  Task<Result<void>> find_agent();
  // Attaches the volume without an NBD endpoint. Replaces `replaced`, if given, and no other.
  Task<Result<AttachmentId>> attach_volume(std::optional<AttachmentRecord> replaced,
                                           std::optional<VolumeId> volume_id);
  // Ends the attachment of this transfer, if there is one, also after attach_volume() has failed
  // or was cancelled. Later calls of call_agent() fail.
  Task<Result<void>> detach_volume();
  // Runs `task` until it ends or report_progress() fails.
  Task<Result<void>> run_with_progress(Task<Result<void>> task);

  // Repeats `attempt`, which returns Task<Result<T>>, for kRetryTimeout after its first transient
  // error. That covers a restart of the agent.
  template <typename Attempt>
  std::invoke_result_t<Attempt&> retry(Attempt attempt) {
    for (std::optional<TimePoint> deadline;;) {
      auto result = co_await attempt();
      const TimePoint now = environment_.runtime.get_time();
      deadline = deadline.value_or(now + kRetryTimeout);
      if (result || !is_transient(result.error()) || now >= *deadline) {
        co_return result;
      }
      co_await environment_.runtime.sleep_for(kRetryDelay);
    }
  }

  template <typename Request>
  Task<Result<Message<typename Request::Reply>>> call_agent(Request request, Buffer payload = {}) {
    const BufferChain chain{payload};
    const auto attempt = [&]() -> Task<Result<Message<typename Request::Reply>>> {
      if (is_detaching_) {
        co_return make_error(ErrorCode::Closed, "the transfer has ended");
      }
      auto result = co_await environment_.rpc.call_with_payload(address_, request, chain);
      // The agent may have restarted with another address or number of threads.
      if (!result && is_transient(result.error())) {
        co_await find_agent();
      }
      co_return result;
    };
    auto reply = co_await retry(attempt);
    if (!reply && is_transient(reply.error())) {
      reply.error().message.insert(0, fmt::format("agent '{}': ", environment_.agent_name));
    }
    co_return reply;
  }

 private:
  static constexpr Duration kRetryTimeout = 30s;
  static constexpr Duration kRetryDelay = 100ms;

  Task<Result<void>> request_detach();

  TransferEnvironment environment_;
  std::string volume_name_;
  uint64_t id_;
  std::string address_;
  TransferProgress progress_;
  bool is_detaching_ = false;
  std::optional<Result<Message<AttachVolumeRequest::Reply>>> attach_reply_;
  Condition attach_finished_;
  TaskScope attach_task_;  // Outlives a cancelled attach_volume(), as the agent's handler does.
};

}  // namespace firn
