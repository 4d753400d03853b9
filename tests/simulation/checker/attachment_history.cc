#include "simulation/checker/attachment_history.h"

#include <algorithm>
#include <utility>

namespace firn::sim {

size_t AttachmentHistory::record_request(const Operation& operation) {
  records_.push_back({operation, report_.get_time()});
  return records_.size() - 1;
}

void AttachmentHistory::record_acknowledgement(size_t index) {
  Record& record = records_[index];
  record.acknowledged_time = report_.get_time();
  if (record.sector_count != 0 && !first_write_time_) {
    first_write_time_ = record.acknowledged_time;
  }

  if (first_refused_index_ && index >= *first_refused_index_) {
    report_.add_violation("P5: attachment={:x} acknowledged operation={} after refusing {}", id_,
                          index, *first_refused_index_);
  }
  const bool is_flush_after_handover =
      record.sector_count == 0 && is_migration_source_ &&
      (is_sent_after_successor(record.sent_time) || recovered_count_);
  if (!report_.should_check("P6_acknowledgement",
                            {{"revoked_destination", is_revoked_},
                             {"source_flush_after_handover", is_flush_after_handover}})) {
    if (is_revoked_) {
      check_revoked_operation(record);
    } else {
      record_clean_end();
    }
    return;
  }
  check_answer_time(record.sent_time);
  advance_applied_count(index + 1);
  if (has_ended_cleanly_ || (record.closes_epoch && limits_.flush_mode == FlushMode::Durable)) {
    record_saved_count(index + 1);
  }
  check_loss_bounds();
}

void AttachmentHistory::record_refusal(size_t index) {
  first_refused_index_ = std::min(index, first_refused_index_.value_or(index));
}

void AttachmentHistory::advance_applied_count(size_t count) {
  for (; applied_count_ < count; ++applied_count_) {
    const Record& record = records_[applied_count_];
    std::fill_n(applied_image_.begin() + record.first_sector, record.sector_count, record.tag);
  }
}

PendingRead AttachmentHistory::begin_read(uint32_t first_sector, uint32_t sector_count) const {
  const auto first = applied_image_.begin() + first_sector;
  return {first_sector, {first, first + sector_count}, applied_count_, report_.get_time()};
}

// Each sector holds its value from when the read was sent, or that of a concurrent operation.
void AttachmentHistory::check_read(const PendingRead& read,
                                   const std::vector<std::optional<WriteTag>>& sectors) {
  check_answer_time(read.sent_time);
  const bool may_precede_handover =
      is_migration_destination_ && (!first_write_time_ || read.sent_time <= *first_write_time_);
  bool has_allocated_zeros = false;
  for (uint32_t index = 0; index < sectors.size(); ++index) {
    const auto is_match = [&](WriteTag tag) {
      return sectors[index] ? sectors[index] == tag : tag != 0;
    };
    if (is_match(read.applied_sectors[index])) {
      continue;
    }
    const uint32_t sector = read.first_sector + index;
    const auto source = std::find_if(
        records_.begin() + read.applied_count, records_.end(), [&](const Record& record) {
          return is_match(record.tag) && sector - record.first_sector < record.sector_count;
        });
    if (source == records_.end()) {
      if (!sectors[index] && may_precede_handover) {
        has_allocated_zeros = true;
        continue;
      }
      report_.add_violation("P4: attachment={:x} sector={} has tag={}, expected_tag={}", id_,
                            sector, sectors[index].value_or(kInvalidTag),
                            read.applied_sectors[index]);
      return;
    }
    if (sectors[index] || !may_precede_handover) {
      advance_applied_count(source - records_.begin() + 1);
    }
  }
  report_.evaluate_check("P4_read", has_allocated_zeros,
                         {{"migration_destination", may_precede_handover}});
}

void AttachmentHistory::check_answer_time(Duration sent_time) {
  if (report_.evaluate_check("P6_answer", is_sent_after_successor(sent_time))) {
    report_.add_violation(
        "P6: attachment={:x} answered a request sent {:g} s after its successor started", id_,
        to_seconds(sent_time - *successor_start_time_));
  }
}

void AttachmentHistory::record_saved_count(size_t count) {
  saved_count_ = std::max(saved_count_, count);
  check_saved_count();
}

void AttachmentHistory::record_clean_end() {
  has_ended_cleanly_ = true;
  record_saved_count(applied_count_);
}

// Each applied flush closed its own epoch, so the j-th last one closed at most `epoch` - j.
void AttachmentHistory::record_acknowledged_epoch(size_t applied_count, uint64_t epoch) {
  for (size_t index = applied_count; index-- > 0;) {
    Record& record = records_[index];
    if (!record.closes_epoch) {
      continue;
    }
    if (epoch == 0) {
      report_.add_violation("P2: attachment={:x} reports fewer epochs than flushes", id_);
      return;
    }
    if (record.epoch_max <= epoch) {
      return;
    }
    record.epoch_max = epoch--;
  }
}

void AttachmentHistory::record_durable_epoch(uint64_t epoch) {
  durable_epoch_ = std::max(durable_epoch_, epoch);
  for (size_t count = records_.size(); count > saved_count_; --count) {
    if (records_[count - 1].epoch_max <= durable_epoch_) {
      record_saved_count(count);
    }
  }
}

void AttachmentHistory::record_successor_start() {
  successor_start_time_ = successor_start_time_.value_or(report_.get_time());
}

void AttachmentHistory::record_revocation() {
  is_revoked_ = true;
  record_successor_start();
  for (const Record& record : records_) {
    check_revoked_operation(record);
  }
}

// A destination acknowledges flushes without owning the volume.
void AttachmentHistory::check_revoked_operation(const Record& record) {
  if (record.acknowledged_time && record.sector_count != 0) {
    report_.add_violation("P6: attachment={:x} acknowledged a write, but its source resumed", id_);
  }
}

void AttachmentHistory::revert_end() {
  successor_start_time_.reset();
  recovered_count_.reset();
  has_ended_cleanly_ = false;
}

std::vector<size_t> AttachmentHistory::compare_prefixes(const SectorImage& image) const {
  SectorImage state = base_image_;
  size_t mismatch_count = 0;
  for (size_t sector = 0; sector < state.size(); ++sector) {
    mismatch_count += state[sector] != image[sector];
  }
  std::vector<size_t> mismatch_counts{mismatch_count};
  for (const Record& record : records_) {
    for (uint32_t offset = 0; offset < record.sector_count; ++offset) {
      const uint32_t sector = record.first_sector + offset;
      mismatch_count -= state[sector] != image[sector];
      state[sector] = record.tag;
      mismatch_count += state[sector] != image[sector];
    }
    mismatch_counts.push_back(mismatch_count);
  }
  return mismatch_counts;
}

std::optional<size_t> AttachmentHistory::find_shortest_prefix(const SectorImage& image,
                                                              size_t count_min) const {
  const std::vector<size_t> mismatch_counts = compare_prefixes(image);
  for (size_t count = count_min; count < mismatch_counts.size() && !base_image_.empty(); ++count) {
    if (mismatch_counts[count] == 0) {
      return count;
    }
  }
  return std::nullopt;
}

std::optional<size_t> AttachmentHistory::find_longest_prefix(const SectorImage& image) {
  const std::vector<size_t> mismatch_counts = compare_prefixes(image);
  const auto least = std::min_element(mismatch_counts.rbegin(), mismatch_counts.rend());
  const std::pair<size_t, size_t> closest{*least, mismatch_counts.rend() - least - 1};
  if (closest.first != 0) {
    report_.add_violation(
        "P1: the volume is no prefix of attachment={:x}: {} sectors differ from the closest "
        "prefix_count={} (operation_count={} saved_count={})",
        id_, closest.first, closest.second, records_.size(), saved_count_);
    return std::nullopt;
  }
  return closest.second;
}

void AttachmentHistory::check_reconnection(const SectorImage& image) {
  const std::optional<size_t> count = find_longest_prefix(image);
  if (!count) {
    return;
  }
  if (*count < applied_count_) {
    report_.add_violation("P4: attachment={:x} resumed with prefix_count={} of applied_count={}",
                          id_, *count, applied_count_);
    return;
  }
  records_.resize(*count);
  // Later operations reuse the indexes of the forgotten ones.
  if (first_refused_index_) {
    first_refused_index_ = std::min(*first_refused_index_, *count);
  }
  // The content does not show whether an unacknowledged flush took effect.
  for (size_t index = applied_count_; index < *count; ++index) {
    report_.evaluate_check("P2_resumed_epoch", std::exchange(records_[index].closes_epoch, false),
                           {{"unacknowledged_flush", true}});
  }
  advance_applied_count(*count);
}

void AttachmentHistory::check_recovery(const SectorImage& image) {
  recovered_count_ = find_longest_prefix(image);
  if (recovered_count_ && *recovered_count_ < applied_count_) {
    report_.increment_counter("recovery.lost_unsaved_writes");
  }
  check_saved_count();
  check_loss_bounds();
}

// Also runs after recovery, when a stale writer reports more as saved.
void AttachmentHistory::check_saved_count() {
  if (recovered_count_ && *recovered_count_ < saved_count_) {
    report_.add_violation("P2: attachment={:x} has saved_count={}, but recovered_count={}", id_,
                          saved_count_, *recovered_count_);
  }
}

// Lost operations were undurable from their acknowledgement on. The agent acknowledged each one
// between its `sent_time` and its `acknowledged_time`.
void AttachmentHistory::check_loss_bounds() {
  uint64_t lost_bytes = 0;
  std::optional<Duration> oldest_time;
  Duration age{};
  for (size_t index = recovered_count_.value_or(records_.size()); index < records_.size();
       ++index) {
    const Record& record = records_[index];
    if (record.acknowledged_time && record.sector_count != 0) {
      lost_bytes += record.sector_count * kSectorBytes;
      oldest_time = std::min(oldest_time.value_or(Duration::max()), *record.acknowledged_time);
      age = record.sent_time - *oldest_time;
    }
  }
  if (failure_time_ && recovered_count_ &&
      report_.evaluate_check("P3_age", *failure_time_ - oldest_time.value_or(*failure_time_) >
                                           limits_.undurable_age_max)) {
    report_.add_violation("P3: attachment={:x} lost a write that was {:g} s old on working disks",
                          id_, to_seconds(*failure_time_ - *oldest_time));
  }
  if (lost_bytes > limits_.undurable_bytes_max || age > limits_.undurable_age_max) {
    report_.add_violation(
        "P3: attachment={:x} lost {} bytes acknowledged over {:g} s; limits: {} and {:g} s", id_,
        lost_bytes, to_seconds(age), limits_.undurable_bytes_max,
        to_seconds(limits_.undurable_age_max));
  }
}

}  // namespace firn::sim
