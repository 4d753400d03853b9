// After an unclean end of an attachment, the record has the used bytes of an earlier time. This
// has the controller's writer measure them.
#pragma once

#include "controller/cluster_context.h"

namespace firn {

class UsageRecorder {
 public:
  explicit UsageRecorder(ClusterContext& context);

 private:
  Task<> request_measurements();

  ClusterContext& context_;
  TaskScope tasks_;
};

}  // namespace firn
