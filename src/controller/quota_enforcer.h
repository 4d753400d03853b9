// Adds up the charges of each project's volumes at intervals, and lets each attached one grow by
// its share of what is left of the quota. So the project stays within it, even if the controller
// stops.
#pragma once

#include <map>
#include <optional>

#include "controller/cluster_context.h"
#include "controller/quota_shares.h"
#include "metadata/provisioning_records.h"
#include "metadata/reservation_records.h"
#include "rpc/admin_messages.h"
#include "rpc/quota_messages.h"

namespace firn {

class QuotaEnforcer {
 public:
  using ChargeSamples = std::map<VolumeId, ControllerProgress::VolumeCharge>;

  explicit QuotaEnforcer(ClusterContext& context);

  const ChargeSamples& get_sampled_bytes() const { return sampled_bytes_; }

 private:
  struct Attachment {
    std::string project;
    VolumeId volume_id = 0;
    std::string address;
    LimitChargeRequest request;
    Generation generation = 0;
    std::optional<LimitChargeRequest::Reply> reply;
    QuotaDemand demand{};
  };

  Task<> run_rounds();
  // A writer admits no growth until it has a limit, so a new one ends the wait early.
  Task<> wait_for_next_round(TimePoint start_time);
  std::vector<Attachment> list_attachments() const;
  uint64_t get_quota_bytes(const std::string& project_name) const;
  // Keeps the previous `reservations_` if the metadata store does not answer.
  Task<> load_reservations();
  // Keeps the reservations of running flattens from expiring.
  Task<> renew_reservations();
  void assign_limits(std::vector<Attachment>& attachments);
  // Has the controller's writer record the charge of volumes whose attachments ended uncleanly.
  Task<> request_measurements();
  bool is_measurement_requested(const VolumeRecord& record) const;
  Task<> send_requests(std::vector<Attachment>& attachments);
  // Returns the charged bytes by project, and sets the demand of each attachment.
  std::map<std::string, uint64_t> update_charges(std::vector<Attachment>& attachments);

  ClusterContext& context_;
  // A cluster without projects needs neither watch.
  std::optional<RecordCache<ProjectRecord>> projects_;
  std::optional<RecordCache<AgentRecord>> agents_;
  std::optional<RecordSelection<VolumeRecord>> attached_;
  // The latest answers. A record has the charge as of the last clean detach only.
  ChargeSamples sampled_bytes_;
  std::vector<ReservationRecord> reservations_;
  // Of the volumes that may_be_flattening(), as of update_charges().
  std::map<VolumeId, uint64_t> flatten_snapshot_bytes_;
  // The last attachment, for each volume that this controller has requested to measure.
  std::map<VolumeId, AttachmentId> measured_attachment_ids_;
  struct Writer {
    Generation generation = 0;
    TimePoint start_time;
    bool has_answered = false;
  };
  std::map<VolumeId, Writer> writers_;
  TaskScope tasks_;
};

}  // namespace firn
