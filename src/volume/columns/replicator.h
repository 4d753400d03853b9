// Sends one append to a whole write set, by fan-out or through a relay.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "rpc/relay_messages.h"
#include "volume/columns/column_set.h"

namespace firn {

class Replicator {
 public:
  Replicator(VolumeEnvironment environment, ColumnSet& columns);

  // Succeeds when every member of the write set has synced the record under the membership version
  // that was current at the start. Appends to one extent must start in block order. After a failure
  // or a cancellation, later appends to the extent may fail with ErrorCode::Conflict. `payload`
  // must outlive the task.
  Task<Result<void>> append(uint32_t column_index, AppendRequest request,
                            const BufferChain& payload);

  void set_flush_mode(FlushMode mode) { flush_mode_ = mode; }
  // For AppendRequest::write_rate of the following log entries.
  void set_write_rate(double bytes_per_second) {
    write_rate_ = static_cast<float>(bytes_per_second);
  }
  FlushMode get_flush_mode() const { return flush_mode_; }
  // Of the records that were stored through a relay, in whole blocks.
  uint64_t get_relayed_bytes() const { return relayed_bytes_; }

 private:
  // What the requests of one append share.
  struct Transfer {
    uint32_t column_index = 0;
    uint32_t membership_version = 0;
    const AppendRequest& request;
    const BufferChain& payload;
    std::optional<DiskId> relay_id;  // If empty, every member gets the payload from the writer.
    TimePoint start_time;
    std::optional<TimePoint> relay_reply_time;
    Result<void> failure;  // The first error of any member.
  };

  // A relay is not used for a follower that recently did not get its payload.
  struct FailedLink {
    Duration retry_interval{};
    TimePoint retry_time = TimePoint::min();
  };

  std::optional<DiskId> select_relay(uint32_t column_index);
  bool has_unfinished_predecessor(const AppendRequest& request) const;
  Task<Result<void>> append_to_member(Transfer& transfer, DiskId disk_id);
  bool detect_lost_payload(const Transfer& transfer, DiskId follower_id, Duration timeout);

  VolumeEnvironment environment_;
  ColumnSet& columns_;
  FlushMode flush_mode_ = FlushMode::Fast;
  std::vector<uint32_t> next_relay_indexes_;                      // By column.
  std::map<std::pair<DiskId, DiskId>, FailedLink> failed_links_;  // By relay and follower.
  std::map<DiskId, TimePoint> slow_relay_end_times_;
  // The extent and first block of each unfinished append that uses RelayAppend.
  std::set<std::pair<ExtentId, uint32_t>> unfinished_positions_;
  float write_rate_ = 0;
  uint64_t outstanding_bytes_ = 0;
  uint64_t relayed_bytes_ = 0;
};

}  // namespace firn
