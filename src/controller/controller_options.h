// Identity, timing and limits of the controller. The defaults are the production values.
#pragma once

#include <algorithm>
#include <string>

#include "base/backoff.h"
#include "base/units.h"
#include "rpc/message.h"
#include "volume/common/volume_options.h"

namespace firn {

struct ControllerOptions {
  std::string name;
  RpcCredentials credentials;
  std::string listen_address;
  // Where other hosts reach this controller. Empty means the bound address.
  std::string address;

  // The leader renews its record at this interval. Another controller takes over after the record
  // has not changed for `takeover_timeout`.
  Duration renewal_interval = 1s;
  Duration takeover_timeout = 6s;

  // Every disk is probed at this interval, and is missing after `missing_timeout` without a reply.
  Duration probe_interval = 500ms;
  Duration missing_timeout = 4s;
  // How long a disk may be missing before it is replaced and declared lost.
  Duration lost_grace_period = 10min;
  Duration rack_lost_grace_period = 4h;  // Applies while its whole rack is missing.

  // How often all columns are compared with the disk states.
  Duration reconcile_interval = 500ms;
  // Limits a request that transfers no extents.
  Duration request_timeout = 10s;
  // Limits one CopyColumn request, which resumes if repeated, and the wait for the scrub of a disk
  // that has stopped responding.
  Duration transfer_timeout = 1h;
  // A failed repair is retried after a delay that doubles from the first to the second value.
  Duration retry_delay_min = 500ms;
  Duration retry_delay_max = 30s;
  // How long CreateVolume waits before it fails. Creation then continues in the background.
  Duration create_timeout = 30s;
  // Each disk's column list is compared with the volume records at this interval, and after the
  // disk restarts or returns.
  Duration audit_interval = 10min;
  // The newest tombstones of deleted volumes are kept even if no disk needs them: for old disk
  // images, and for the write buffers of stopped agents.
  uint32_t kept_tombstone_count = 10'000;
  // Each column is scrubbed once per interval.
  Duration scrub_interval = 7 * 24h;

  // The fill of the disks is compared at this interval. 0 turns rebalancing off.
  Duration rebalance_interval = 1min;
  // Volumes gain columns once no disk has become usable for this time. 0 turns widening off.
  Duration widening_interval = 10s;

  // Limits on concurrent column copies: to one disk, from one disk, and in the cluster.
  uint32_t copies_per_target_max = 2;
  uint32_t copies_per_source_max = 4;
  uint32_t copy_count_max = 256;
  // Limits concurrent updates of volume records, and concurrent disk audits.
  uint32_t metadata_concurrency = 8;

  // Disks reserve space for this many undurable bytes per volume, divided among its columns.
  uint64_t undurable_bytes_max = 256'000'000;
  // For changing the snapshots of detached volumes.
  VolumeOptions volume;

  Duration increase_retry_delay(Duration delay) const {
    return increase_backoff(delay, retry_delay_min, retry_delay_max);
  }
};

}  // namespace firn
