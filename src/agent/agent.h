// One thread (shard) of an agent: hosts attachments and answers the requests of control_messages.h.
#pragma once

#include <memory>
#include <string>

#include "client/read_workers.h"
#include "frontend/block_device.h"
#include "metadata/metadata_store.h"
#include "rpc/message.h"
#include "runtime/runtime.h"
#include "volume/common/volume_options.h"

namespace firn {

class KeptExports;

struct AgentOptions {
  std::string name;
  RpcCredentials credentials;
  // Every shard has the same list. This shard listens on `listen_address`, and other hosts reach it
  // at shard_addresses[shard_index].
  std::vector<std::string> shard_addresses;
  size_t shard_index = 0;
  std::string listen_address;
  std::string buffer_directory;  // On tmpfs. Exists, and belongs to this agent alone.
  std::string socket_directory;  // Likewise exists.
  std::string client_directory;  // On tmpfs. The same for all agents of the host.
  VolumeOptions volume;
  // Identifies the host across reboots if its address does not. Otherwise empty.
  std::string machine_id;
  bool uses_holder = false;   // The one that listens in `socket_directory`, whenever it runs.
  Duration takeover_after{};  // See AttachVolumeRequest::takeover_after_ms.
  ReadWorkerOptions read_workers;
  KeptExports* exports = nullptr;  // Set by the Agent.

  bool is_in_shard(std::string_view volume_name) const;
  // Fails with ErrorCode::Unavailable for a volume of another shard. A client sends such a request
  // if it read the agent's record before a restart with another number of shards.
  Result<void> check_shard(std::string_view volume_name) const;
};

// Destroying an Agent is equivalent to a crash: write buffers stay for the next process.
class Agent {
 public:
  Agent(Runtime& runtime, MetadataStore& metadata, AgentOptions options);
  ~Agent();

  // Listens, registers and begins to resume this agent's attachments. Waits for the metadata store.
  // Fails with ErrorCode::Conflict if another running agent has the same name.
  Task<Result<void>> start();
  // Stops serving and saves every acknowledged write. Attachments stay resumable. Fails if a volume
  // cannot be saved within `timeout`, or if start() was cancelled and a buffer has unsaved writes.
  Task<Result<void>> stop(Duration timeout);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace firn
