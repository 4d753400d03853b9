// The JSON documents that describe volumes, disks and the cluster.
#pragma once

#include <string>

#include "controller/cluster_health.h"
#include "operations/cluster_client.h"
#include "support/output.h"

namespace firn {

// Fails if the record of any volume cannot be decoded, because its columns are then unknown.
Task<Result<ClusterHealth>> query_cluster(ClusterClient& client);
// Prints a warning instead. For a command that gives up no copy, and calls no disk unused.
Task<Result<ClusterHealth>> query_readable_cluster(ClusterClient& client);

const char* format_flush_mode(FlushMode mode);
// Returns an RFC 3339 time in UTC, or null for 0.
Json describe_time(uint64_t unix_us);
Json describe_ranges(const std::vector<ByteRange>& ranges);
Json describe_rate_limits(const RateLimits& limits);
Json describe_labels(const VolumeRecord& record);
// Returns the settings of a volume, which do not depend on its attachment.
Json describe_volume_settings(const VolumeRecord& record);

// Values that only an unreachable or lost attachment knows are null. Works without etcd for a
// volume on the local agent, and then leaves out settings and columns.
Task<Result<Json>> report_volume(ClusterClient& client, std::string name);
// Only an empty `filter` selects the volumes whose records are unreadable.
Task<Result<Json>> report_volumes(ClusterClient& client, VolumeFilter filter);
// Probes every disk. One that does not respond is "missing", whatever its record says.
Task<Result<Json>> report_disks(ClusterClient& client);
// An unreachable etcd is reported as a problem, with null counts.
Task<Result<Json>> report_cluster(ClusterClient& client);

}  // namespace firn
