// Updates slots on behalf of agents that cannot: those that are down, or on another host.
#pragma once

#include "agent/flush_sample.h"
#include "metadata/record_store.h"
#include "rpc/migration_messages.h"
#include "rpc/rpc_client.h"

namespace firn {

// A cancellation changes only the metadata store. So a destination trusts a seal for this long
// after it has begun a read that shows the migration, and the source keeps it longer after its end.
inline constexpr Duration kSealLeaseDuration = 3s;
inline constexpr Duration kSealRetentionDuration = 4s;

class SlotResolver {
 public:
  SlotResolver(Clock& clock, MetadataStore& metadata, RpcClient& rpc, const GuestTable& table)
      : clock_(clock), metadata_(metadata), rpc_(rpc), table_(table) {}

  // Ends the slot and raises its durable epoch, as far as `record` of its volume proves either.
  // Renews the seal's lease of an incoming slot. The read of `record` began at `read_time`.
  void apply_record(const GuestSlot& slot, const VolumeRecord& record, TimePoint read_time) const;
  // Reads and applies the volume's record, and then completes the save that `dependency` needs.
  // Gives up after a timeout.
  Task<Result<void>> resolve_dependency(FlushDependency dependency) const;
  // For an incoming slot: sets slot_flags::kSourceSealed once the source has saved its guest's
  // flushes, and acknowledges no more of them early. See also slot_flags::kPartialSeal.
  Task<Result<void>> seal_source(GuestSlot slot) const;

 private:
  Task<Result<VolumeRecord>> read_and_apply_record(GuestSlot slot) const;
  Task<Result<void>> complete_save(FlushDependency dependency) const;

  Clock& clock_;
  MetadataStore& metadata_;
  RpcClient& rpc_;
  const GuestTable& table_;
};

}  // namespace firn
