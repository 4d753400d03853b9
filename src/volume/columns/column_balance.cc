#include "volume/columns/column_balance.h"

#include <algorithm>

#include "base/units.h"

namespace firn {
namespace {

constexpr int64_t kToleranceBytes = 512 * kKiB;
// What a column is further below the mean becomes its deficit, so it gives no other one an excess.
constexpr int64_t kLagBytesMax = kMiB;
constexpr int64_t kDeficitBytesMax = 32 * kMiB;
// The deficit falls by this fraction of the bytes that the column receives.
constexpr int64_t kRepaymentDivisor = 5;

}  // namespace

int64_t ColumnBalance::get_excess_bytes(uint32_t index) const {
  return std::max<int64_t>(columns_[index].counted_bytes - get_mean_bytes() - kToleranceBytes, 0);
}

void ColumnBalance::add_bytes(uint32_t index, int64_t size) {
  ColumnBytes& receiver = columns_[index];
  const int64_t repaid_bytes = std::min(receiver.deficit_bytes, size / kRepaymentDivisor);
  receiver.deficit_bytes -= repaid_bytes;
  receiver.counted_bytes += size - repaid_bytes;
  total_bytes_ += size - repaid_bytes;

  const int64_t counted_bytes_min = get_mean_bytes() - kLagBytesMax;
  for (ColumnBytes& column : columns_) {
    const int64_t missing_bytes = std::max<int64_t>(counted_bytes_min - column.counted_bytes, 0);
    column.deficit_bytes = std::min(column.deficit_bytes + missing_bytes, kDeficitBytesMax);
    column.counted_bytes += missing_bytes;
    total_bytes_ += missing_bytes;
  }
}

}  // namespace firn
