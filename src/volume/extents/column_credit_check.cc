#include "volume/extents/column_credit_check.h"

#include <algorithm>
#include <utility>

namespace firn {
namespace {

// A shorter silence is a stall, after which the column makes up for the entries that it has missed.
constexpr Duration kOutageSilenceMin = 500ms;
// Before any entry is stored, a fast disk may have less than twice the credit of one with 1 MB/s.
constexpr double kReferenceCreditRatioMin = 1.5;
// A disk with a lower latency has little credit only because it has been sent little.
constexpr Duration kSlowMemberLatencyMin = 20ms;
// An idle, fast disk gives a thread more credit than the lesser of these two.
constexpr uint64_t kLowThreadCreditBytesMax = 72 * kKiB;
constexpr uint64_t kLowDiskCreditBytesMax = kAssumedDiskBytes * 7 / 8;  // For all holders.
// Only entries refresh the thread's measurements of a disk, which may show a stall that has ended.
// They expire after this multiple of their latency per holder, so that the probing entries of all
// threads take at most half of the disk's time.
constexpr int kMeasurementLifetimeFactor = 2;
// Every Nth entry ignores old measurements and a low credit, which also rises only with entries.
constexpr uint64_t kProbeEntryInterval = 64;

}  // namespace

bool has_outage(const ColumnSet& columns, uint32_t column_index, TimePoint now) {
  return std::ranges::any_of(columns.get_write_set(column_index), [&](const auto& replica) {
    return !replica.is_operational() ||
           std::max(replica.health->get_silence(RpcLane::Normal, now),
                    replica.health->get_silence(RpcLane::Bulk, now)) >= kOutageSilenceMin;
  });
}

bool ColumnCreditCheck::exceeds_credit(uint32_t column_index) {
  const bool is_probe = (entry_.entry_index + 1) % kProbeEntryInterval == 0;
  const uint64_t entry_bytes = get_total_size(entry_.bytes);
  return std::ranges::any_of(columns_.get_write_set(column_index), [&](const auto& replica) {
    const DiskHealth& health = *replica.health;
    const uint64_t grant_bytes = replica.credit->get_grant_bytes();
    if (health.outstanding_bytes + entry_bytes <= grant_bytes) {
      return false;
    }
    const uint32_t holder_count = replica.credit->get_holder_count();
    const bool has_low_grant =
        !is_probe &&
        grant_bytes < std::min(kLowThreadCreditBytesMax, kLowDiskCreditBytesMax / holder_count);
    // Otherwise a disk whose grant is just below the size of the entries would get none.
    const bool is_within_half_an_entry =
        health.outstanding_bytes + (entry_bytes / 2) <= grant_bytes;
    const bool is_obsolete = now_ - replica.credit->get_meter().get_update_time() >
                             kMeasurementLifetimeFactor * holder_count * health.last_append_latency;
    const Duration latency = std::max(health.get_longest_wait(now_),
                                      is_probe || is_obsolete ? 0ns : health.last_append_latency);
    if (!has_low_grant && (is_within_half_an_entry || latency < kSlowMemberLatencyMin)) {
      return false;
    }
    find_reference_column();
    return static_cast<double>(replica.credit->get_limit_bytes(now_)) * kReferenceCreditRatioMin <
           static_cast<double>(reference_credit_bytes_);
  });
}

void ColumnCreditCheck::find_reference_column() {
  if (std::exchange(has_searched_, true)) {
    return;
  }
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    const std::vector<ColumnSet::Replica>& write_set = columns_.get_write_set(index);
    uint64_t credit_bytes = UINT64_MAX;
    for (const ColumnSet::Replica& replica : write_set) {
      credit_bytes =
          std::min(credit_bytes, replica.last_error ? 0 : replica.credit->get_limit_bytes(now_));
    }
    if (credit_bytes > reference_credit_bytes_ && write_set.size() > 2 &&
        columns_.get_free_fraction(index) > 0 && !has_outage(columns_, index, now_)) {
      reference_index_ = index;
      reference_credit_bytes_ = credit_bytes;
    }
  }
}

}  // namespace firn
