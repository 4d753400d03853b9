#include "operations/mirrors.h"

#include <algorithm>

#include "mirror/mirror_commands.h"
#include "operations/volume_label.h"
#include "rpc/admin_messages.h"
#include "rpc/control_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

// A command ends when the controller has reported errors for this long.
constexpr Duration kMirrorErrorTimeout = 15s;
constexpr Duration kFirstContactTimeout = 3s;
constexpr Duration kControllerCheckInterval = 2s;

// Returns the record once `is_finished` accepts it, or no record after its deletion.
Task<Result<std::optional<MirrorRecord>>> wait_for_mirror(
    ClusterClient& client, MirrorRecord requested,
    std::function<bool(const MirrorRecord&, Duration error_duration)> is_finished) {
  Runtime& runtime = *client.runtime;
  TimePoint success_time = runtime.get_time();
  TimePoint check_time = success_time + kControllerCheckInterval;
  const auto read_record = [&] {
    return find_record<MirrorRecord>(*client.metadata, requested.get_name());
  };
  while (true) {
    const auto mirror = co_await retry_for(runtime, kMirrorErrorTimeout, read_record);
    if (!mirror || !*mirror) {
      co_return mirror;
    }
    if ((*mirror)->revision != requested.revision) {
      co_return make_error(ErrorCode::Conflict,
                           "another command has changed the mirror of volume '{}' meanwhile",
                           requested.get_name());
    }
    const TimePoint now = runtime.get_time();
    success_time = (*mirror)->error.empty() ? now : success_time;
    if (is_finished(**mirror, now - success_time)) {
      co_return mirror;
    }
    if (now >= check_time) {
      const ProbeControllerRequest request;
      const Result<EmptyReply> probed = co_await call_controller(client, request);
      FIRN_CO_RETURN_IF_ERROR(probed);
      check_time = runtime.get_time() + kControllerCheckInterval;
    }
    co_await runtime.sleep_for(kRetryInterval);
  }
}

// Returns the record after the transition that `requested` has begun, if any.
Task<Result<std::optional<MirrorRecord>>> wait_for_transition(ClusterClient& client,
                                                              MirrorRecord requested) {
  const auto is_settled = [&](const MirrorRecord& mirror) {
    return mirror.role != requested.role || mirror.role == MirrorRole::Primary ||
           mirror.role == MirrorRole::Standby;
  };
  const auto is_finished = [&](const MirrorRecord& mirror, Duration error_duration) {
    return is_settled(mirror) || error_duration >= kMirrorErrorTimeout;
  };
  const auto mirror = co_await wait_for_mirror(client, requested, is_finished);
  if (mirror && *mirror && !is_settled(**mirror)) {
    co_return make_error(ErrorCode::Unavailable,
                         "the mirror of volume '{}' is still {}, which continues in the "
                         "background: {}",
                         requested.get_name(), format_mirror_role(requested.role),
                         (*mirror)->error);
  }
  co_return mirror;
}

// Lets a rebuild of the metadata find the marks of the volumes.
Task<Result<void>> publish_labels(ClusterClient& client, MirrorRecord mirror) {
  for (const MirrorMember& member : mirror.volumes) {
    const Result<void> published = co_await publish_volume_label(client, member.name);
    FIRN_CO_RETURN_IF_ERROR(published);
  }
  co_return Result<void>();
}

std::unexpected<Error> make_not_mirrored_error(const std::string& name) {
  return make_error(ErrorCode::NotFound,
                    "volume '{}' is not mirrored; `firn mirror list` shows the mirrors", name);
}

}  // namespace

Task<Result<MirrorRecord>> get_volume_mirror(ClusterClient& client, VolumeRecord volume) {
  const auto mirror = co_await find_mirror(*client.metadata, volume.name);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  if (!*mirror && is_standby(volume)) {
    co_return make_error(ErrorCode::NotFound,
                         "volume '{0}' is a standby, but etcd has lost its mirror; the primary "
                         "restores that, or `firn mirror disable {0}` makes the volume usable",
                         volume.name);
  }
  if (!*mirror) {
    co_return make_not_mirrored_error(volume.name);
  }
  co_return **mirror;
}

Task<Result<MirrorRecord>> enable_mirror(ClusterClient& client, std::vector<VolumeRecord> volumes,
                                         std::string site, Duration interval) {
  const auto requested =
      co_await record_new_mirror(*client.runtime, *client.metadata, volumes, site, interval);
  FIRN_CO_RETURN_IF_ERROR(requested);
  const auto is_refused = [](const MirrorRecord& mirror) {
    return !mirror.has_reached_site && !mirror.error.empty() && mirror.is_error_permanent;
  };
  const auto is_finished = [&](const MirrorRecord& mirror, Duration error_duration) {
    return mirror.has_reached_site || is_refused(mirror) || error_duration >= kFirstContactTimeout;
  };
  const auto mirror = co_await wait_for_mirror(client, *requested, is_finished);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  if (!*mirror) {
    co_return make_not_mirrored_error(requested->get_name());
  }
  if (is_refused(**mirror) && !(*mirror)->is_split_brain) {
    const Result<void> removed = co_await remove_mirror(client, volumes.front(), *mirror);
    FIRN_CO_RETURN_IF_ERROR(removed);
    co_return make_error(ErrorCode::Conflict, "{}", (*mirror)->error);
  }
  co_return **mirror;
}

Task<Result<MirrorRecord>> change_mirror_role(ClusterClient& client, MirrorRecord mirror,
                                              MirrorCommand command) {
  const auto requested =
      co_await record_mirror_command(*client.runtime, *client.metadata, mirror, command);
  FIRN_CO_RETURN_IF_ERROR(requested);
  const auto changed = co_await wait_for_transition(client, *requested);
  FIRN_CO_RETURN_IF_ERROR(changed);
  if (!*changed) {
    co_return make_not_mirrored_error(mirror.get_name());
  }
  if (command != MirrorCommand::Demote && (*changed)->role != MirrorRole::Primary) {
    co_return make_error(ErrorCode::Conflict, "volume '{}' is not promoted: {}", mirror.get_name(),
                         (*changed)->refusal);
  }
  const Result<void> published = co_await publish_labels(client, mirror);
  FIRN_CO_RETURN_IF_ERROR(published);
  co_return **changed;
}

Task<Result<void>> remove_mirror(ClusterClient& client, VolumeRecord volume,
                                 std::optional<MirrorRecord> mirror) {
  auto task = mirror ? record_mirror_command(*client.runtime, *client.metadata, *mirror,
                                             MirrorCommand::Disable)
                     : record_orphan_release(*client.runtime, *client.metadata, volume);
  const Result<MirrorRecord> requested = co_await task;
  FIRN_CO_RETURN_IF_ERROR(requested);
  const auto removed = co_await wait_for_transition(client, *requested);
  FIRN_CO_RETURN_IF_ERROR(removed);
  co_return co_await publish_labels(client, *requested);
}

Task<std::optional<BootTime>> read_controller_time(ClusterClient& client,
                                                   std::span<const MirrorRecord> mirrors) {
  const uint64_t boot_id = client.runtime->get_boot_id();
  const auto has_other_clock = [&](const MirrorRecord& mirror) {
    return mirror.copied_time && mirror.copied_time->boot_id != boot_id;
  };
  if (std::ranges::none_of(mirrors, has_other_clock)) {
    co_return make_boot_time(boot_id, client.runtime->get_time());
  }
  const GetControllerProgressRequest request;
  const auto progress =
      co_await run_with_timeout(*client.runtime, kProbeTimeout, call_leader(client, request));
  co_return progress ? progress->boot_time : std::nullopt;
}

Task<Json> describe_mirror_status(ClusterClient& client, MirrorRecord mirror) {
  const std::optional<BootTime> controller_time =
      co_await read_controller_time(client, std::span(&mirror, 1));
  co_return describe_mirror(mirror, controller_time);
}

Json describe_mirror(const MirrorRecord& mirror, std::optional<BootTime> controller_time) {
  const auto describe_text = [](const std::string& text) {
    return text.empty() ? Json() : Json(text);
  };
  const std::optional<Duration> lag = mirror.get_lag(controller_time);
  const bool is_primary = mirror.role == MirrorRole::Primary || mirror.role == MirrorRole::Demoting;
  return {{"volumes", mirror.list_volume_names()},
          {"site", mirror.site},
          {"role", is_primary ? "primary" : "standby"},
          {"state", format_mirror_role(mirror.role)},
          {"lag_seconds", lag ? Json(static_cast<double>(*lag / 1ms) / 1000) : Json()},
          {"interval_seconds", to_seconds(mirror.get_interval())},
          {"behind", mirror.is_behind(controller_time)},
          {"split_brain", mirror.is_split_brain},
          {"last_transfer_bytes", mirror.transfer_bytes},
          {"last_transfer_compressed_bytes", mirror.transfer_compressed_bytes},
          {"diverged_snapshot", describe_text(mirror.diverged_snapshot_name)},
          {"last_error", describe_text(mirror.error)},
          {"revision", mirror.revision}};
}

}  // namespace firn
