// One read request to a disk, whose reply is verified and copied to its destination in one pass.
#pragma once

#include <mutex>

#include "base/scatter_list.h"
#include "rpc/read_batch_messages.h"
#include "rpc/rpc_client.h"

namespace firn {

// Its owner reads the outcome only after execute() has returned.
class BlockRead {
 public:
  explicit BlockRead(DiskId disk_id) : request_{disk_id} {}

  // `output` receives the data bytes that start `skipped_bytes` into the blocks of `read`. It must
  // stay valid until revoke_outputs(). Call this only before the read starts.
  void add_part(const ReadBlocksRequest& read, uint64_t nonce, uint32_t skipped_bytes,
                ScatterList output);
  const ReadBatchRequest& get_request() const { return request_; }
  uint64_t get_reply_bytes() const { return reply_bytes_; }

  // Sends the request, and fills the outputs unless they are revoked or a block is invalid. Runs
  // on the thread of `rpc`, which need not be the owner's.
  Task<> execute(RpcClient& rpc);
  // Returns whether all outputs are filled. They are not written afterwards. If a worker is filling
  // them, this blocks until it has finished.
  bool revoke_outputs();

  // Set by DiskClient.
  std::string address;
  RpcLane lane = RpcLane::Normal;
  bool is_finished = false;
  Condition finished;

  // The outcome. Unless the outputs are filled, `blocks` has the unverified reply or its error.
  bool has_filled_outputs = false;
  bool connection_failed = false;
  Result<Buffer> blocks;

 private:
  struct Part {
    uint64_t nonce = 0;
    uint32_t skipped_bytes = 0;
    ScatterList output;
  };

  void fill_outputs(ByteSpan reply);

  ReadBatchRequest request_;
  absl::InlinedVector<Part, 2> parts_;
  uint64_t reply_bytes_ = 0;
  // Guards the outputs, `is_revoked_` and changes of `has_filled_outputs`. It is contended only if
  // a read is hedged or cancelled just as its reply arrives.
  std::mutex mutex_;
  bool is_revoked_ = false;
};

}  // namespace firn
