// Answers one other site. That site reaches only the mirrors that name it, and changes a volume
// only while it is a standby.
#pragma once

#include <map>

#include "mirror/site.h"
#include "mirror/standby_writer.h"
#include "rpc/rpc_server.h"

namespace firn {

class MirrorReceiver {
 public:
  // Gets the name of a mirror whose next round should start at once.
  using RoundRequester = std::function<void(const std::string&)>;

  MirrorReceiver(MirrorContext& context, const Site& site, RoundRequester request_round);

  // Does nothing once it has succeeded.
  Result<void> listen();

  // The data that the standby has received since its last commit.
  uint64_t get_uncommitted_bytes(const std::string& mirror_name) const;
  // Frees the space of that data. Transfers then fail with ErrorCode::NoSpace, for half of the time
  // for which none has fitted.
  Task<Result<void>> abort_transfer(MirrorRecord mirror);

 private:
  // Of consecutive attempts to open a writer that have failed with a permanent error.
  struct OpeningFailure {
    uint64_t revision = 0;  // Of the mirror.
    TimePoint first_time;
    TimePoint retry_time;
    Error error;
  };
  struct Standby {
    // A chunk takes one permit, and any other request all of them.
    static constexpr uint64_t kPermitCount = 16;
    Semaphore permits{kPermitCount};
    std::unique_ptr<StandbyWriter> writer;
    bool has_failed = false;  // `writer` has.
    std::optional<OpeningFailure> opening_failure;
    std::optional<OpeningFailure> space_failure;  // Of the aborted transfers since the last commit.
    uint64_t uncommitted_bytes = 0;
  };
  struct LockedStandby {
    Standby* standby = nullptr;
    Semaphore::Permit permit;
    MirrorRecord mirror;  // Read under the lock. The writer, if any, belongs to it.
  };

  Task<Result<QueryMirrorRequest::Reply>> query_mirror(QueryMirrorRequest request);
  Task<Result<BeginMirrorTransferRequest::Reply>> begin_transfer(
      BeginMirrorTransferRequest request);
  Task<Result<Message<EmptyReply>>> write_chunk(WriteMirrorChunkRequest request, Buffer frame);
  Task<Result<EmptyReply>> commit_transfer(CommitMirrorTransferRequest request);

  // Fails with ErrorCode::NotFound if there is no such mirror.
  Task<Result<MirrorRecord>> get_mirror(std::vector<MirroredVolume> volumes);
  Task<Result<LockedStandby>> lock_standby(std::vector<MirroredVolume> volumes);
  // Fails unless `stream_id` is the current stream of the mirror.
  Task<Result<LockedStandby>> lock_stream(std::string mirror_name, uint64_t stream_id,
                                          uint64_t permit_count);
  Result<void> check_not_aborted(const Standby& standby) const;
  Task<Result<void>> prepare_creations(std::vector<CreateVolumeRequest>& creations);
  Task<Result<void>> create_standby(QueryMirrorRequest request);
  Task<Result<void>> open_writer(Standby& standby, MirrorRecord mirror,
                                 BeginMirrorTransferRequest request);
  Task<Result<void>> notice_query_at_primary(MirrorRecord mirror, bool is_from_primary);

  MirrorContext& context_;
  const Site& site_;
  RoundRequester request_round_;
  WriteBudget write_budget_;
  // For creating and opening standbys. The rounds of open ones never wait for it.
  WriteBudget opening_budget_;
  std::map<std::string, Standby> standbys_;  // By the name of a mirror that has existed.
  Semaphore opening_permits_;
  Semaphore chunk_permits_;
  bool is_listening_ = false;
  RpcServer server_;
};

}  // namespace firn
