// Drives all mirrors of a cluster, and answers the other sites, while its controller leads. It
// keeps no state outside the metadata store and the volumes, and two that run at once break no
// invariant.
#pragma once

#include <functional>
#include <memory>

#include "metadata/metadata_store.h"
#include "mirror/site.h"
#include "runtime/runtime.h"
#include "volume/common/volume_options.h"

namespace firn {

struct MirrorServiceOptions {
  RpcCredentials credentials;
  std::string controller_address;
  VolumeOptions volume;
  std::function<bool()> is_leader;
  std::function<std::vector<Site>()> load_sites;  // Called about once a second.
};

// Destroying a MirrorService is equivalent to a crash.
class MirrorService {
 public:
  MirrorService(Runtime& runtime, MetadataStore& metadata, MirrorServiceOptions options);

 private:
  Task<> run_terms();

  Runtime& runtime_;
  MetadataStore& metadata_;
  MirrorServiceOptions options_;
  TaskScope tasks_;
};

}  // namespace firn
