// Tracks which columns have received more than their share of a volume's recent bytes. Entries
// differ in size and slow columns are skipped, so the permutation alone fills disks unevenly.
#pragma once

#include <cstdint>
#include <vector>

namespace firn {

// A column that has fallen behind catches up at a quarter above the others' rate. Otherwise all
// volumes would send everything to a server that has just returned.
class ColumnBalance {
 public:
  explicit ColumnBalance(uint32_t column_count) : columns_(column_count) {}

  // Returns 0 for a column within the tolerance.
  int64_t get_excess_bytes(uint32_t index) const;
  void add_bytes(uint32_t index, int64_t size);

 private:
  struct ColumnBytes {
    int64_t counted_bytes = 0;  // Includes `deficit_bytes`.
    int64_t deficit_bytes = 0;  // Counted, but not received yet.
  };

  int64_t get_mean_bytes() const { return total_bytes_ / std::ssize(columns_); }

  int64_t total_bytes_ = 0;
  std::vector<ColumnBytes> columns_;
};

}  // namespace firn
