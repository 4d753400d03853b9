// A guest that writes and flushes several volumes, and records what each write depends on.
#pragma once

#include <array>

#include "simulation/cluster/cluster.h"
#include "simulation/cluster/nbd_connection.h"

namespace firn::sim {

// Write N of a volume fills sector N, so the surviving writes can be counted. Each volume has one
// request at a time. A failed request is repeated on the volume's next connection.
class MultiVolumeGuest {
 public:
  static constexpr size_t kVolumeCount = 3;
  static constexpr uint32_t kSectorCount = 2048;
  using WriteCounts = std::array<uint32_t, kVolumeCount>;

  explicit MultiVolumeGuest(Cluster& cluster);

  // Null closes the volume. Drops a pending request.
  void set_connection(size_t volume_index, std::unique_ptr<NbdConnection> connection);
  bool is_connected(size_t volume_index) const {
    return volumes_[volume_index].connection != nullptr;
  }
  void set_paused(bool is_paused);
  // Until the next set_paused(), the other volumes get no new request.
  void use_only_volume(size_t volume_index) { only_volume_index_ = volume_index; }
  bool has_pending_request(size_t volume_index) const {
    return volumes_[volume_index].has_pending_request;
  }
  uint32_t get_write_count(size_t volume_index) const { return volumes_[volume_index].write_count; }

  // Returns the number of writes that the volume behind `connection` has.
  static Task<Result<uint32_t>> count_writes(NbdConnection& connection);
  // Reports each volume that has a write without one that was flushed before its submission.
  void check_order(const WriteCounts& recovered_counts) const;

 private:
  struct VolumeState {
    DelayRange request_interval;
    double flush_probability = 0;
    std::unique_ptr<NbdConnection> connection;
    bool has_pending_request = false;
    uint32_t write_count = 0;               // Of the completed ones.
    std::vector<WriteCounts> dependencies;  // By write.
    TaskScope task;
  };

  Task<> run_requests(size_t volume_index);

  Cluster& cluster_;
  WriteCounts flushed_counts_{};
  bool is_paused_ = true;
  std::optional<size_t> only_volume_index_;
  Condition resumed_;
  std::array<VolumeState, kVolumeCount> volumes_;
};

}  // namespace firn::sim
