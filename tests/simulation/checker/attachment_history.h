// What the client of one attachment sent and received, checked against P1 to P6 as it arrives.
//
// An attachment has one connection at a time, so the order of sending is the order of arrival. Each
// connection starts with one read of the whole volume, which determines the prefix that survived.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "simulation/checker/report.h"
#include "simulation/checker/sector_image.h"

namespace firn::sim {

struct PromiseLimits {
  uint64_t undurable_bytes_max = 0;
  Duration undurable_age_max{};  // In true time, so including the agent's clock drift.
  FlushMode flush_mode = FlushMode::Fast;
};

// A write, a zeroing (tag 0) or a flush (no sectors).
struct Operation {
  uint32_t first_sector = 0;
  uint32_t sector_count = 0;
  WriteTag tag = 0;
  bool closes_epoch = false;
};

// The state of the history when a read was sent.
struct PendingRead {
  uint32_t first_sector = 0;
  SectorImage applied_sectors;
  size_t applied_count = 0;
  Duration sent_time{};
};

class AttachmentHistory {
 public:
  AttachmentHistory(Report& report, PromiseLimits limits, AttachmentId id)
      : report_(report), limits_(limits), id_(id) {}

  AttachmentId get_id() const { return id_; }
  // The volume's content at attach time. Empty until the first connection has read it.
  const SectorImage& get_base_image() const { return base_image_; }
  void set_base_image(const SectorImage& image) { base_image_ = applied_image_ = image; }
  // The leading operations that are known to have taken effect, and the content after them.
  size_t get_applied_count() const { return applied_count_; }
  const SectorImage& get_applied_image() const { return applied_image_; }

  // Returns the operation's index.
  size_t record_request(const Operation& operation);
  void record_acknowledgement(size_t index);
  void record_refusal(size_t index);
  PendingRead begin_read(uint32_t first_sector, uint32_t sector_count) const;
  // An empty tag stands for an allocated sector of a block status reply, and matches any write.
  void check_read(const PendingRead& read, const std::vector<std::optional<WriteTag>>& sectors);
  // P6: no request that was sent after a successor started may succeed.
  void check_answer_time(Duration sent_time);

  // The first `count` operations were reported as saved.
  void record_saved_count(size_t count);
  // Every operation that was or will be acknowledged was reported as saved.
  void record_clean_end();
  // A status request, sent when get_applied_count() was `applied_count`, returned this epoch.
  void record_acknowledged_epoch(size_t applied_count, uint64_t epoch);
  void record_durable_epoch(uint64_t epoch);
  uint64_t get_durable_epoch() const { return durable_epoch_; }
  // The agent's host has just failed, and the disks have kept working since the attach. So no lost
  // operation may have been acknowledged longer ago than the age limit.
  void record_host_failure_with_working_disks() { failure_time_ = report_.get_time(); }
  void record_successor_start();
  // For the destination and the source of a handover that was undone. What was saved stays saved.
  void record_revocation();
  void revert_end();
  // After a handover the source still acknowledges flushes, which reports everything as saved.
  void mark_migration_source() { is_migration_source_ = true; }
  // Until its handover, it has no block map, and reports every sector as allocated.
  void mark_migration_destination() { is_migration_destination_ = true; }
  std::optional<Duration> get_successor_start_time() const { return successor_start_time_; }

  // Returns the length of the shortest prefix of at least `count_min` operations that gives
  // `image`.
  std::optional<size_t> find_shortest_prefix(const SectorImage& image, size_t count_min) const;
  size_t get_saved_count() const { return saved_count_; }

  // A new connection of this attachment read `image`. Forgets the operations that it lacks.
  void check_reconnection(const SectorImage& image);
  // A later attachment read `image` before writing.
  void check_recovery(const SectorImage& image);

 private:
  struct Record : Operation {
    Duration sent_time{};
    std::optional<Duration> acknowledged_time;
    // An upper bound of the epoch that this operation closed.
    uint64_t epoch_max = std::numeric_limits<uint64_t>::max();
  };

  bool is_sent_after_successor(Duration sent_time) const {
    return successor_start_time_ && sent_time >= *successor_start_time_;
  }
  void advance_applied_count(size_t count);
  // Returns, by prefix length, the number of sectors that differ from `image`.
  std::vector<size_t> compare_prefixes(const SectorImage& image) const;
  std::optional<size_t> find_longest_prefix(const SectorImage& image);
  void check_revoked_operation(const Record& record);
  void check_saved_count();
  void check_loss_bounds();

  Report& report_;
  PromiseLimits limits_;
  AttachmentId id_;
  SectorImage base_image_;
  SectorImage applied_image_;
  std::vector<Record> records_;
  size_t applied_count_ = 0;
  size_t saved_count_ = 0;
  bool has_ended_cleanly_ = false;
  bool is_migration_source_ = false;
  bool is_migration_destination_ = false;
  bool is_revoked_ = false;
  uint64_t durable_epoch_ = 0;
  std::optional<size_t> first_refused_index_;
  std::optional<size_t> recovered_count_;
  std::optional<Duration> failure_time_;  // Only with working disks.
  std::optional<Duration> successor_start_time_;
  std::optional<Duration> first_write_time_;  // Of the acknowledgement, which follows a handover.
};

}  // namespace firn::sim
