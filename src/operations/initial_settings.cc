#include "operations/initial_settings.h"

#include "controller/volume_evidence.h"
#include "metadata/lost_keys.h"
#include "metadata/mirror_records.h"
#include "metadata/record_store.h"
#include "mirror/restore_points.h"

namespace firn {

Task<Result<DefaultsRecord>> get_volume_defaults(MetadataStore& metadata) {
  // A rebuild collects the servers' copies before it ends the restored state.
  const Result<bool> is_restored = co_await is_store_restored(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_restored);
  if (*is_restored) {
    co_return make_error(ErrorCode::Unavailable,
                         "etcd was rolled back, so it may lack volumes and the latest defaults; "
                         "run `firn metadata rebuild` until it succeeds");
  }
  // An incomplete rebuild permits creations. Its completion replaces the copies with the record.
  const Result<KeyValue> copy = co_await find_lost_defaults(metadata);
  FIRN_CO_RETURN_IF_ERROR(copy);
  if (copy->value) {
    co_return decode_record<DefaultsRecord>(*copy->value);
  }
  const std::string name = DefaultsRecord::kVolumeName;
  const auto defaults = co_await find_record<DefaultsRecord>(metadata, name);
  FIRN_CO_RETURN_IF_ERROR(defaults);
  co_return defaults->value_or(DefaultsRecord());
}

VolumeSettings get_inherited_settings(const VolumeRecord& volume,
                                      const std::string& snapshot_name) {
  // A standby has the settings that the other site sent last, which may follow the snapshot.
  // It keeps them after a promotion.
  if (has_mirror_mark(volume, MirrorMark::Standby) || parse_restore_point_name(snapshot_name)) {
    return {.flush_mode = FlushMode::Durable};
  }
  return {is_unlabeled(volume) ? FlushMode::Durable : volume.flush_mode, volume.rate_limits};
}

Task<Result<VolumeSettings>> select_initial_settings(ClusterClient& client,
                                                     VolumeSettings inherited) {
  const auto read_defaults = [&] { return get_volume_defaults(*client.metadata); };
  const Result<DefaultsRecord> defaults =
      co_await retry_for(*client.runtime, client.config.control.takeover_timeout, read_defaults);
  FIRN_CO_RETURN_IF_ERROR(defaults);
  if (inherited.flush_mode != FlushMode::Durable) {
    inherited.flush_mode = defaults->flush_mode;
  }
  if (inherited.rate_limits == RateLimits()) {
    inherited.rate_limits = defaults->rate_limits;
  }
  co_return inherited;
}

}  // namespace firn
