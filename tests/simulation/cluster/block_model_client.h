// A client that knows of each 4 KiB block whether it is a hole, or data that a snapshot keeps. So
// it can tell the net growth of a request, and unlike a Guest it mixes zero blocks with data.
#pragma once

#include "simulation/cluster/cluster.h"
#include "simulation/cluster/nbd_connection.h"

namespace firn::sim {

class BlockModelClient {
 public:
  static constexpr uint32_t kModelBlockBytes = WritePayload::kZeroBlockBytes;

  BlockModelClient(Cluster& cluster, std::string name, uint32_t block_count)
      : cluster_(cluster),
        name_(std::move(name)),
        values_(block_count),
        is_exclusive_(block_count) {}

  const std::string& get_name() const { return name_; }
  uint32_t get_block_count() const { return values_.size(); }
  // The blocks in the range that have data and belong to no snapshot, after the sent requests.
  uint32_t count_exclusive_blocks(uint32_t first_block, uint32_t block_count) const;

  Task<Result<EmptyReply>> create_volume();
  // Detaches the volume first if it is attached.
  Task<Result<void>> attach_volume(Node& agent);
  // Requires that no request is in flight.
  Task<Result<void>> create_snapshot();
  Task<Result<void>> delete_snapshots();

  // Block `first_block + index` gets data if `has_data[index]`, and otherwise zeros.
  void send_write(uint32_t first_block, const std::vector<bool>& has_data);
  void send_trim(uint32_t first_block, uint32_t block_count);
  void send_flush() { send_request(nbd::Command::Flush, 0, 0, {}); }
  // Fails with the volume's backpressure reason after `timeout`.
  Task<Result<void>> wait_for_replies(Duration timeout);
  // Compares the volume with the model. Requires that no request is in flight.
  Task<Result<void>> verify_content();

 private:
  void send_request(nbd::Command command, uint32_t first_block, uint32_t block_count,
                    Buffer payload);
  Task<Result<void>> receive_replies();
  VolumeRecord read_record() const;

  Cluster& cluster_;
  std::string name_;
  std::vector<uint8_t> values_;  // Of all bytes of each block.
  std::vector<bool> is_exclusive_;
  std::vector<SnapshotId> snapshot_ids_;
  Node* agent_ = nullptr;
  std::unique_ptr<NbdConnection> connection_;
  uint64_t request_count_ = 0;
  uint64_t reply_count_ = 0;
  Buffer last_reply_data_;
};

}  // namespace firn::sim
