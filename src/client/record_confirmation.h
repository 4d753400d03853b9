// Compares a volume's record with its disks. After a rollback of the metadata store, a record that
// nobody has marked as outdated yet may lack an attachment, its writes, or a clone.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "format/root.h"
#include "metadata/record_store.h"
#include "rpc/peer_messages.h"
#include "rpc/rpc_client.h"

namespace firn {

struct ReplicaSurvey {
  std::optional<Root> root;  // The highest.
  // A column has a silent member and fewer than two that answered, so a later root may exist.
  bool awaits_disks = false;
  bool has_silent_member = false;
  std::set<DiskId> unconfirmed_ids;   // The members that answered in columns with a silent one.
  bool has_lost_column = false;       // No member has returned a root of this column.
  bool has_confirmed_column = false;  // Two members have returned one.
};

// Fails with ErrorCode::DataLoss if the disk of the request is declared lost.
using ReplicaQuery = std::function<Task<Result<ListReplicaRequest::Reply>>(ListReplicaRequest)>;

// Asks the active members of the first `column_count` columns. Fails with ErrorCode::Unavailable if
// one has a later state than `volume`, and marks the record as outdated if that proves a rollback.
Task<Result<ReplicaSurvey>> survey_replicas(MetadataStore& metadata, VolumeRecord volume,
                                            uint32_t column_count, ReplicaQuery query);

enum class SilentDiskPolicy : uint8_t {
  Refuse,  // Requires all members of each column, or two and check_store_current().
  Ignore,
};

// Returns the record of volume `name` if its disks know no writer that the record lacks. Otherwise
// fails with ErrorCode::Unavailable. A record that is not Ready is returned unchecked.
Task<Result<VolumeRecord>> get_confirmed_volume(Clock& clock, MetadataStore& metadata,
                                                RpcClient& rpc, std::string name,
                                                SilentDiskPolicy policy = SilentDiskPolicy::Refuse);

// Like get_volume(), but like get_confirmed_volume() while is_store_restored(): until a rebuild has
// compared that store with the disks, two members are too few. Precedes each use of the content.
Task<Result<VolumeRecord>> get_volume_for_recovery(Clock& clock, MetadataStore& metadata,
                                                   RpcClient& rpc, std::string name);

}  // namespace firn
