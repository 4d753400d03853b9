// etcd gives a deleted key the revision 0 again, so a delayed transaction that requires 0 could
// create the key a second time. Each deletion therefore writes one of a fixed set of keys, the
// mark of the deleted key, and a creation compares its revision. See journal/late-transactions.md.
#pragma once

#include <map>

#include "metadata/metadata_store.h"

namespace firn {

// Both map the key of a mark to the value that identifies the deleted or created key.
struct DeletionMarks {
  std::map<std::string, std::string> written;
  std::map<std::string, std::string> compared;
};

// Compares no mark if one of `writes` expects an existing key: a repetition changes its revision.
DeletionMarks get_deletion_marks(const std::vector<KeyValue>& writes);

}  // namespace firn
