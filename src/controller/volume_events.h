// An attach, detach or deletion that the volume's own disks have not stored. Its command writes it
// to a key of the metadata store, and waits until two storage servers have saved that key. They
// create it again in a store that lacks it, where a rebuild finds it.
#pragma once

#include <map>

#include "controller/cluster_context.h"
#include "controller/volume_evidence.h"
#include "rpc/admin_messages.h"

namespace firn {

// A key under this prefix never changes, and remains true after any later event.
inline constexpr std::string_view kVolumeEventPrefix = "rebuild/events/";

struct VolumeEvent {
  VolumeId volume_id = 0;
  std::optional<VolumeLabel> label;  // Empty for a deletion that has left a tombstone.
};

KeyValue encode_volume_event(const VolumeEvent& event);
std::optional<VolumeEvent> decode_volume_event(const KeyValue& entry);

// Returns a request for each member that stores the label of `volume`.
std::vector<PutLabelRequest> list_label_requests(const VolumeRecord& volume,
                                                 const VolumeLabel& label);

// For a rebuild. Adds the labels to the volumes that `volumes` has, and writes the tombstones.
Task<Result<void>> apply_volume_events(MetadataStore& metadata,
                                       std::map<VolumeId, VolumeEvidence>& volumes);

// Copies each label to its volume's disks, and deletes the events that no rebuild can need.
Task<Result<void>> collect_volume_events(ClusterContext& context);

}  // namespace firn
