// Tracks which columns have received more than their share of a volume's recent bytes. Entries
// differ in size and slow columns are skipped, so the permutation alone fills disks unevenly.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/units.h"

namespace firn {

class ColumnBalance {
 public:
  explicit ColumnBalance(uint32_t column_count) : column_bytes_(column_count) {}

  // Returns 0 for a column within the tolerance.
  int64_t get_excess_bytes(uint32_t index) const {
    return std::max<int64_t>(column_bytes_[index] - mean_bytes_ - kToleranceBytes, 0);
  }

  bool is_lagging(uint32_t index) const {
    return column_bytes_[index] < mean_bytes_ - kLagBytesMax;
  }

  // A few columns can fall far behind without raising any other above the tolerance.
  std::optional<uint32_t> find_lagging_column() const {
    const uint32_t index = std::ranges::min_element(column_bytes_) - column_bytes_.begin();
    return is_lagging(index) ? std::optional(index) : std::nullopt;
  }

  // For a column in an outage. Otherwise all volumes would send everything to a server that has
  // just returned.
  void clear_lag(uint32_t index) {
    add_bytes(index,
              std::clamp<int64_t>(mean_bytes_ - column_bytes_[index], 0, kDeviationBytesMax));
  }

  void add_bytes(uint32_t index, int64_t size) {
    mean_bytes_ += size / std::ssize(column_bytes_);
    column_bytes_[index] = size + std::clamp(column_bytes_[index], mean_bytes_ - kDeviationBytesMax,
                                             mean_bytes_ + kDeviationBytesMax);
  }

 private:
  static constexpr int64_t kToleranceBytes = 512 * kKiB;
  static constexpr int64_t kLagBytesMax = 3 * kMiB / 2;
  // Bounds the burst that a column receives when it returns after a stall.
  static constexpr int64_t kDeviationBytesMax = 16 * kMiB;

  int64_t mean_bytes_ = 0;
  std::vector<int64_t> column_bytes_;
};

}  // namespace firn
