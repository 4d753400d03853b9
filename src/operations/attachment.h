// Finds a volume's attachment and operates on it, from any host.
#pragma once

#include <optional>
#include <string>

#include "operations/cluster_client.h"
#include "operations/volume_label.h"
#include "rpc/control_messages.h"
#include "support/output.h"
#include "support/qemu_version.h"

namespace firn {

// How long a request is repeated while the agent starts.
inline constexpr Duration kAgentStartTimeout = 3s;

struct VolumeLocation {
  std::optional<VolumeRecord> record;  // Empty if only the local agent answered.
  std::optional<AttachmentRecord> attachment;
  std::string address;  // Of the agent's thread, if the attachment is not lost.
};

// A lost attachment counts.
bool is_owned_by(const VolumeRecord& volume, const std::string& agent_name);
// Read-only and incoming attachments count too.
bool is_used_by(const VolumeRecord& volume, const std::string& agent_name);

// Fails with ErrorCode::Conflict for a live attachment.
Result<void> check_not_attached(const VolumeRecord& record);

// Asks the local agent and etcd concurrently. etcd decides, unless it is down or slow while the
// local agent has the volume.
// `grace_period` is how long etcd may lag behind the answer of the local agent.
Task<Result<VolumeLocation>> locate_volume(ClusterClient& client, std::string name,
                                           Duration grace_period = 250ms);

// Fails within kProbeTimeout if the agent at `address` does not respond.
Task<Result<VolumeStatus>> get_volume_status(ClusterClient& client, std::string address,
                                             std::string name);

// Waits until `epoch` is durable, or without `epoch` closes an epoch and waits for that one.
// Succeeds only on the reply of the attachment itself: `attachment_id`, or by default the current
// one. Continues through a restart of the agent, and fails once the attachment has ended.
Task<Result<DurableEpochReply>> wait_until_durable(ClusterClient& client, std::string name,
                                                   std::optional<AttachmentId> attachment_id,
                                                   std::optional<uint64_t> epoch);

// Whether `record` proves that `attachment_id` has ended and has saved every acknowledged write. It
// lists only the latest ended attachments, so this is false for an older id.
bool has_saved_all_writes(const VolumeRecord& record, AttachmentId attachment_id);

// Ends a live attachment after saving its writes, or clears a lost one. Returns the attachment that
// the volume had, if any. With `attachment_id`, ends only that one, which may be incoming; if
// it has already ended without has_saved_all_writes(), the result has only its id and `lost`.
Task<Result<std::optional<AttachmentRecord>>> detach_volume(
    ClusterClient& client, std::string name, bool force,
    std::optional<AttachmentId> attachment_id = {});

// `name` is VOLUME@NAME. `base_name` is empty, or selects the changes that the export reports.
Task<Result<AttachVolumeRequest::Reply>> attach_snapshot(ClusterClient& client, std::string name,
                                                         std::string base_name,
                                                         std::string agent_name,
                                                         uint32_t max_connections,
                                                         FrontendProtocol protocol);

// Ends the attachments on `agent_name`, or on every agent if that is empty, that match
// `attachment_id`, and returns their count. With `force`, also removes the records of those whose
// agents do not respond.
Task<Result<size_t>> detach_snapshot(ClusterClient& client, std::string name,
                                     std::string agent_name,
                                     std::optional<AttachmentId> attachment_id, bool force);

// `disk_target` is the device name in the libvirt XML.
Json describe_attachment(const AttachVolumeRequest::Reply& reply, const std::string& agent_name,
                         bool is_read_only, std::string_view disk_target,
                         QemuVersion qemu_version = {});

// Calls publish_volume_label() after the agent has answered `request`. Succeeds without it if etcd
// was down before the request, so that it has no `volume_id`, and still is: the agent has then
// returned an earlier attachment.
Task<Result<void>> publish_attachment(ClusterClient& client, AttachVolumeRequest request);

// Sends `request` to `agent_name`, and repeats it while that agent starts.
template <typename Request>
Task<Result<AttachVolumeRequest::Reply>> attach_volume(ClusterClient& client,
                                                       std::string agent_name, Request request) {
  const auto attempt = [&] { return call_agent(client, agent_name, request.name, request); };
  auto reply = co_await retry_for(*client.runtime, kAgentStartTimeout, attempt);
  if (!reply && is_transient(reply.error())) {
    reply.error().message +=
        "; check that the agent runs and what `firn status` reports, then repeat the command";
  }
  FIRN_CO_RETURN_IF_ERROR(reply);
  if constexpr (std::is_same_v<Request, AttachVolumeRequest>) {
    FIRN_CO_RETURN_IF_ERROR(co_await publish_attachment(client, request));
  } else {
    // A rebuild ends every migration, and needs the label only to report that.
    co_await run_with_timeout(*client.runtime, kProbeTimeout,
                              publish_volume_label(client, request.name));
  }
  if (!request.guest_id.empty() && reply->guest_id != request.guest_id) {
    co_return make_error(ErrorCode::UnsupportedVersion,
                         "volume {} is attached, but agent '{}' runs a release that ignores its "
                         "guest; upgrade that agent, and repeat the command",
                         request.name, agent_name);
  }
  co_return reply;
}

}  // namespace firn
