// Registers a server's disks in the metadata store, and keeps a copy of a disk, which has the same
// id, from displacing its running original.
//
// Of two disks with one id, the one at the registered address prevails while it works. The other
// may take over a missing or failed one: it is then an old image, and catches up like any.
#pragma once

#include "metadata/record_cache.h"
#include "rpc/rpc_client.h"

namespace firn::storage {

// One disk. The arguments of the constructor must outlive it.
class DiskRegistration {
 public:
  DiskRegistration(Clock& clock, MetadataStore& metadata, RpcClient& rpc, DiskRecord record,
                   uint64_t incarnation);

  // Waits for the metadata store, and while the disk may be running at another address. Fails with
  // ErrorCode::Conflict if it does run there. If `has_columns`, a store without the disk's record
  // first gets kReplacesStoreKey.
  Task<Result<void>> register_disk(bool has_columns);
  // Returns the registered address that this disk may replace, which may be its own. Fails with
  // ErrorCode::Conflict if the disk runs there; any other error is temporary. Writes nothing.
  Task<Result<std::string>> find_vacant_address();
  bool had_other_address() const { return had_other_address_; }
  // Returns ErrorCode::Conflict once a running copy has been registered instead of this disk.
  // Until then, registers the disk again whenever its record is missing.
  Task<Error> wait_until_displaced(RecordCache<DiskRecord>& records);

 private:
  enum class Occupancy : uint8_t { Vacant, Occupied, Unknown };

  bool has_other_address(const DiskRecord& stored) const;
  // Returns whether a working disk with this id, other than this one, is at `stored.address`.
  Task<Occupancy> probe_address(DiskRecord stored);
  // Returns whether a controller has renewed its record within the takeover timeout.
  Task<bool> is_controller_running();
  // Fails with ErrorCode::Conflict for a copy; any other error is temporary.
  Task<Result<void>> attempt_registration();
  // Fails unless the stored record has `vacant_address` or this disk's address.
  Task<Result<void>> store_record(std::string vacant_address);
  Error make_copy_error(const DiskRecord& stored) const;

  Clock& clock_;
  MetadataStore& metadata_;
  RpcClient& rpc_;
  DiskRecord record_;
  uint64_t incarnation_;
  bool has_columns_ = false;
  bool had_other_address_ = false;
  std::optional<ControllerRecord> leader_;
  std::optional<TimePoint> leader_change_time_;
};

}  // namespace firn::storage
