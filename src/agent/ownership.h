// The transitions of a volume's attachment and generation in the metadata store. Each is atomic,
// and safe to repeat after an unknown outcome.
#pragma once

#include <optional>
#include <string>

#include "metadata/record_store.h"
#include "rpc/control_messages.h"

namespace firn {

// Fails with ErrorCode::Conflict unless `record` is ready and, without `force`, has no live
// attachment. An incomplete import admits only its own `transfer_id`.
Result<void> check_attachable(const VolumeRecord& record, bool force, uint64_t transfer_id = 0);

struct Claim {
  VolumeRecord record;
  std::optional<AttachmentRecord> replaced_attachment;
};

// Makes `attachment` the owner in a new generation. Fails with ErrorCode::Unavailable if the owner
// has resumed since it was stopped in `expected`.
Task<Result<Claim>> claim_volume(MetadataStore& store, VolumeRecord expected,
                                 AttachmentRecord attachment, bool force);

// Starts a new generation of an existing attachment. Fails with ErrorCode::Fenced if it has ended.
Task<Result<VolumeRecord>> reclaim_volume(MetadataStore& store, std::string name,
                                          AttachmentId attachment_id, std::string buffer_location,
                                          bool may_have_written);

// Starts a new generation without an owner, for the salvage of a volume without a live attachment.
Task<Result<VolumeRecord>> claim_generation(MetadataStore& store, std::string name,
                                            std::optional<VolumeId> volume_id = {});
// For the result of claim_generation(). After a failure, the controller's timeout applies.
// `is_intact` means that the salvage has ended and read everything, so that cleaning may resume.
Task<> record_salvage_state(MetadataStore& store, VolumeRecord claimed, bool is_running,
                            bool is_intact = false);
// Records that the salvage is running, periodically until it is cancelled.
Task<> run_salvage_heartbeat(Clock& clock, MetadataStore& store, VolumeRecord claimed);

// Records that all earlier writers have stopped, and what was `recovered` of an earlier attachment.
// Fails with ErrorCode::Fenced if `owned` is outdated.
Task<Result<void>> clear_lease_wait(MetadataStore& store, VolumeRecord owned,
                                    EndedAttachment recovered);

// The following do nothing if `attachment_id` is no longer the live attachment.

// Ends an attachment that never served, and restores the attachment it replaced as lost.
Task<Result<void>> abandon_claim(MetadataStore& store, Claim claim);
// Ends an attachment whose write buffer is gone: as detached if it had stopped, otherwise as lost.
Task<Result<void>> end_unbuffered_attachment(MetadataStore& store, std::string name,
                                             AttachmentId attachment_id);
// Records that the writer of `status` has stopped serving and has saved everything.
Task<Result<void>> mark_attachment_stopped(MetadataStore& store, std::string name,
                                           VolumeStatus status);
// Ends an attachment that has stopped serving and has saved everything. The incoming attachment, if
// any, becomes the owner.
Task<Result<void>> release_volume(MetadataStore& store, std::string name, VolumeStatus status,
                                  bool is_restorable);

// Like release_volume(), but only while `incoming_id` is the incoming attachment and is not
// provisional. Returns whether the attachment of `status` has ended. If not, no earlier call can
// still take effect.
Task<Result<bool>> transfer_volume(MetadataStore& store, std::string name, VolumeStatus status,
                                   AttachmentId incoming_id);

// Fails with ErrorCode::Conflict unless `source_id` is the live attachment, on another agent than
// `agent_name`, its migration is not blocked, and no third agent has an incoming attachment.
Result<void> check_migratable(const VolumeRecord& record, AttachmentId source_id,
                              const std::string& agent_name);
// Makes `incoming` the destination of a migration from `source_id`.
Task<Result<void>> add_incoming(MetadataStore& store, std::string name, AttachmentId source_id,
                                AttachmentRecord incoming,
                                std::optional<ProjectIdentity> required_project = {},
                                bool is_provisional = false);
// Does nothing unless `incoming_id` is still the incoming attachment.
Task<Result<void>> cancel_incoming(MetadataStore& store, std::string name,
                                   AttachmentId incoming_id);

bool has_live_attachment(const VolumeRecord& record, AttachmentId attachment_id);
bool has_incoming_attachment(const VolumeRecord& record, AttachmentId attachment_id);

}  // namespace firn
