// A server's copy of the disk records. With it, a server that starts while etcd is down finds the
// peers with which it must compare its columns.
#pragma once

#include "metadata/shared_watch.h"
#include "support/files.h"

namespace firn {

// Never returns. Keeps the file at `path` current, and gives its content to `watch` if etcd does
// not answer at first. `store` is a SharedWatch::Store of `watch`.
Task<> maintain_saved_disk_records(Clock& clock, SharedWatch& watch, MetadataStore& store,
                                   Path path);

}  // namespace firn
