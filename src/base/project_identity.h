// Identifies a project. Its name can pass to a later project, and its id cannot.
#pragma once

#include <string>

#include "base/ids.h"

namespace firn {

struct ProjectIdentity {
  std::string name;
  uint64_t id = 0;  // 0 if unknown.
  FIRN_FIELDS(name, id)
  bool operator==(const ProjectIdentity&) const = default;
};

}  // namespace firn
