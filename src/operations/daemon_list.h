// The daemons that the metadata store knows.
#pragma once

#include <string>
#include <vector>

#include "metadata/metadata_store.h"

namespace firn {

struct RegisteredDaemon {
  std::string role;
  std::string name;
  std::string address;  // Of one of its threads.
};

// Returns one entry per registered process. Standby controllers do not register.
Task<Result<std::vector<RegisteredDaemon>>> list_daemons(MetadataStore& metadata);

}  // namespace firn
