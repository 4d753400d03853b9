// Finds the absent members that the controller can add to a write set at any time.
#pragma once

#include "volume/columns/column_set.h"

namespace firn {

// Returns the credit accounts of the column's absent members that are up and not silent.
std::vector<CreditAccount*> list_returning_accounts(DiskClient& disks, const ColumnSet& columns,
                                                    uint32_t column_index, TimePoint now);

}  // namespace firn
