// What a front end serves. Independent of the wire protocol.
#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/scatter_list.h"
#include "base/units.h"
#include "base/write_payload.h"
#include "runtime/task.h"

namespace firn {

inline constexpr uint64_t kRequestBytesMax = 32 * kMiB;

// The origin of writes, zeroings and flushes. It outlives their tasks.
class DeviceConnection {
 public:
  virtual ~DeviceConnection() = default;
  // A device calls it after it has copied the payload. Once it is false it stays false, and the
  // requests fail without effect.
  virtual bool may_commit() const { return true; }
  // Advisory: whether several further requests have arrived, and wait for the device's thread.
  virtual bool has_backlog() const { return false; }
};

using ConnectionId = const DeviceConnection*;
// Of a caller that is the device's only writer.
inline constexpr ConnectionId kSoleConnectionId = nullptr;

struct AllocationRun {
  uint64_t size = 0;
  bool allocated = false;  // An unallocated run reads as zeros.
};

// Work of a front end that no other call of its device accounts for.
struct RequestOverhead {
  size_t descriptor_count = 0;
  bool is_answered_by_frontend = false;  // An invalid request, for example.
};

// Where a device differs from an earlier version of it.
class DirtyBitmap {
 public:
  virtual ~DirtyBitmap() = default;
  virtual std::string get_bitmap_name() const = 0;
  // Like BlockDevice::get_allocation, with `allocated` set for the runs that have changed.
  virtual Task<Result<std::vector<AllocationRun>>> get_dirty_runs(uint64_t offset,
                                                                  uint64_t size) = 0;
};

// Offsets and sizes are multiples of kSectorBytes and lie within the device, and sizes are
// positive; the front end validates them. Writes, zeroings and flushes take effect in the order in
// which their tasks start. They may wait indefinitely, and after one has failed all later ones of
// its connection fail. Cancelling a waiting one drops it, so cancel all later ones of that
// connection with it.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;
  virtual uint64_t get_size() const = 0;
  // No client has seen a larger size before this object existed. At most get_size().
  virtual uint64_t get_initial_size() const { return get_size(); }
  virtual bool is_read_only() const { return false; }
  // May be null. Lives as long as the device.
  virtual DirtyBitmap* get_dirty_bitmap() { return nullptr; }
  // A front end awaits this directly before add_connection() of a new connection, and refuses the
  // connection if it fails. It can take 5 s.
  virtual Task<Result<void>> wait_for_client_admission(std::string /*client_id*/) {
    co_return Result<void>();
  }
  // A front end brackets the requests of each connection with these two calls, and passes
  // Stream::get_peer_process_id(). It omits the second call when it is destroyed.
  // It refuses the connection if the first call fails.
  virtual Result<void> add_connection(const std::string& /*client_id*/) { return {}; }
  virtual void remove_connection(const std::string& /*client_id*/) {}
  // Precedes remove_connection() if the front end has ended a connection that the client still
  // uses.
  virtual void expect_reconnection(const std::string& /*client_id*/) {}
  // A front end awaits this before its reply. It returns when the share of the thread's time and
  // the rate limits permit the request.
  virtual Task<> charge_overhead(RequestOverhead /*overhead*/) { co_return; }
  // `size` is at most kRequestBytesMax.
  virtual Task<Result<Buffer>> read(uint64_t offset, uint64_t size) = 0;
  // Like read(). A device that serves guests lets no later write of that connection change the
  // result. `output` is empty or has `size` bytes. A device may write the content there, from any
  // thread until the task has ended or is destroyed, and then returns an empty buffer. After a
  // failure, a part of `output` may be written.
  virtual Task<Result<Buffer>> read_in_order(uint64_t offset, uint64_t size,
                                             ConnectionId /*connection_id*/,
                                             ScatterList /*output*/) {
    return read(offset, size);
  }
  // `payload` has at most kRequestBytesMax bytes. `flush` also closes the epoch (FUA).
  virtual Task<Result<void>> write(uint64_t offset, WritePayload payload, bool flush,
                                   ConnectionId connection_id) = 0;
  // Deallocates the range atomically. `size` is at most 4 GiB.
  virtual Task<Result<void>> write_zeroes(uint64_t offset, uint64_t size, bool flush,
                                          ConnectionId connection_id) = 0;
  virtual Task<Result<void>> flush(ConnectionId connection_id) = 0;
  // Returns runs that cover a non-empty prefix of the range. Adjacent runs differ in `allocated`.
  // The caller needs at most `run_count_max` runs, which is positive.
  virtual Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t size,
                                                                  size_t run_count_max) = 0;
};

}  // namespace firn
