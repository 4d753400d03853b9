#include "client/disk_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <map>

#include "base/address.h"
#include "base/backoff.h"
#include "client/jitter_meter.h"
#include "rpc/relay_messages.h"

namespace firn {
namespace {

// How long after the client's creation calls wait for the first load of the disk records.
constexpr Duration kRecordLoadTimeout = 5s;
// How long a call waits for the record of a disk that may have been registered a moment ago.
constexpr Duration kMissingRecordTimeout = 500ms;
constexpr Duration kProbeIntervalMin = 50ms;
constexpr Duration kProbeIntervalMax = 1s;
// The credit of a disk for all holders, until their entries are stored there. A grant can be 3 s
// old, and this amount is stored in time even if the disk has fallen to 1 MB/s since.
constexpr uint64_t kUnprovenDiskBytes = 512 * kKiB;

using EncodedReply = Result<Message<Buffer>>;

bool is_append_method(RpcMethod method) {
  return method == RpcMethod::Append || method == RpcMethod::RelayAppend;
}

bool is_data_path_method(RpcMethod method) {
  return is_append_method(method) || method == RpcMethod::ReadBlocks ||
         method == RpcMethod::Heartbeat;
}

// Only a completed request shows the latency of its disk.
enum class Outcome : uint8_t { Completed, Refused, Incomplete };

Outcome get_outcome(RpcMethod method, const EncodedReply& reply) {
  if (!reply) {
    return reply.error().code == ErrorCode::Busy ? Outcome::Refused : Outcome::Incomplete;
  }
  if (method == RpcMethod::RelayAppend) {
    const auto fields = decode_value<RelayAppendRequest::Reply>(reply->fields.get_span());
    return fields && fields->progress == AppendProgress::Synced ? Outcome::Completed
                                                                : Outcome::Incomplete;
  }
  return method == RpcMethod::Heartbeat ? Outcome::Incomplete : Outcome::Completed;
}

// A request to the data path of a disk, while that disk's health counts it.
struct TrackedRequest {
  RequestOrigin origin;
  RpcLane lane = RpcLane::Normal;
  FlowRecord* server_record = nullptr;  // The disk's address may change meanwhile.
  FlowRecord::Request disk_entry;
  FlowRecord::Request server_entry;
};

struct Disk {
  bool needs_probe() const {
    return !lost && !address.empty() &&
           (suspected || !health.reachable || !health.writable ||
            health.space_state == SpaceState::Full);
  }

  DiskId id = 0;
  DiskHealth health;
  CreditAccount credit{kUnprovenDiskBytes};
  ClockOffset clock_offset;
  std::string address;  // Empty while the disk has no record.
  uint64_t address_version = 0;
  uint64_t incarnation = 0;  // From the latest reply, or 0.
  bool lost = false;
  std::string unreachable_reason;
  // The server answered ErrorCode::Unavailable: a probe decides whether it has the disk at all.
  bool suspected = false;
  bool probing = false;
  bool is_between_probes = false;
  Condition probe_event;  // The address changed, or the probe is due or has its reply.
  // Calls wait while this is set, and resume in the order in which they started.
  bool waiting_for_record = false;
  size_t waiting_call_count = 0;
  Condition record_wait_ended;
};

// Links a caller to the task that sends its request, which continues if the caller is cancelled.
struct ReplySlot : ListHook {
  std::optional<EncodedReply> reply;
  Condition filled;
};

}  // namespace

struct DiskClient::State {
  State(Runtime& client_runtime, MetadataStore& metadata, RpcClient& rpc_client,
        uint64_t bulk_backlog_bytes_min)
      : runtime(client_runtime),
        rpc(rpc_client),
        read_workers(rpc_client),
        lanes(bulk_backlog_bytes_min),
        records(client_runtime, metadata),
        load_deadline(client_runtime.get_time() + kRecordLoadTimeout) {
    tasks.spawn(follow_records());
  }

  const DiskRecord* find_record(DiskId disk_id) const {
    const auto entry = records.get_records().find(format_id(disk_id));
    return entry == records.get_records().end() ? nullptr : &entry->second;
  }

  std::string describe_disk(DiskId disk_id) const {
    const DiskRecord* record = find_record(disk_id);
    return record == nullptr ? format_id(disk_id)
                             : fmt::format("{} ({})", record->name, format_id(disk_id));
  }

  Disk& get_disk(DiskId disk_id) {
    const auto [entry, inserted] = disks.try_emplace(disk_id);
    Disk& disk = entry->second;
    if (inserted) {
      disk.id = disk_id;
      disk.health.server_records = &servers[disk.address];
      apply_record(disk);
    }
    return disk;
  }

  Task<> follow_records() {
    std::vector<DiskId> changed_ids;
    const RecordCache<DiskRecord>::Subscription subscription(
        records, [&](const DiskRecord* previous, const DiskRecord* current) {
          changed_ids.push_back(current != nullptr ? current->id : previous->id);
        });
    while (true) {
      co_await records.get_change_condition().wait();
      for (const DiskId disk_id : std::exchange(changed_ids, {})) {
        if (const auto disk = disks.find(disk_id); disk != disks.end()) {
          apply_record(disk->second);
        }
      }
    }
  }

  void apply_record(Disk& disk) {
    const DiskRecord* record = find_record(disk.id);
    if (record == nullptr) {
      disk.address.clear();
      return;
    }
    if (disk.address != record->address) {
      disk.address = record->address;
      disk.health.is_local = is_loopback_address(disk.address);
      ++disk.address_version;
      disk.health.server_records = &servers[disk.address];
      disk.probe_event.notify_all();
    }
    disk.lost = record->state == DiskState::Lost;
    if (disk.lost) {
      mark_unreachable(disk, "it was declared lost");
    }
    start_probing(disk);
  }

  void mark_unreachable(Disk& disk, std::string reason) {
    if (disk.health.reachable) {
      disk.health.unreachable_time = runtime.get_time();
    }
    if (std::exchange(disk.health.reachable, false) && !disk.lost) {
      spdlog::warn("disk {} is unreachable: {}", describe_disk(disk.id), reason);
    }
    disk.unreachable_reason = std::move(reason);
  }

  Task<> wait_for_record(Disk& disk) {
    const TimePoint missing_deadline = runtime.get_time() + kMissingRecordTimeout;
    while (disk.address.empty()) {
      const TimePoint deadline = records.is_loaded() ? missing_deadline : load_deadline;
      if (runtime.get_time() >= deadline) {
        mark_unreachable(disk, records.is_loaded() ? "it is not registered"
                                                   : "its address cannot be read from etcd");
        break;
      }
      co_await runtime.wait_until(records.get_change_condition(), deadline);
      apply_record(disk);
    }
    disk.waiting_for_record = false;
    disk.record_wait_ended.notify_all();
  }

  Task<> run_request(Disk& disk, RpcMethod method, Buffer body, BufferChain payload,
                     RequestOrigin origin, ReplySlot& slot) {
    IntrusiveList<ReplySlot> caller;
    caller.push_back(slot);
    TrackedRequest request{origin};
    if (is_data_path_method(method)) {
      begin_request(disk, request);
    }
    if (must_wait_for_record(disk)) {
      co_await wait_for_earlier_calls(disk);
    }
    Task<EncodedReply> task =
        send_request(disk, request.lane, method, std::move(body), std::move(payload));
    EncodedReply reply = co_await task;
    if (request.disk_entry.is_linked()) {
      end_request(disk, request, get_outcome(method, reply));
    }
    if (!caller.empty()) {
      slot.reply.emplace(std::move(reply));
      slot.filled.notify_all();
    }
  }

  Task<> run_read(Disk& disk, std::shared_ptr<BlockRead> read) {
    TrackedRequest request{
        {read->get_request().reads.front().column_id.volume_id, read->get_reply_bytes()}};
    begin_request(disk, request);
    if (must_wait_for_record(disk)) {
      co_await wait_for_earlier_calls(disk);
    }
    if (disk.health.reachable) {
      const uint64_t address_version = disk.address_version;
      read->address = disk.address;
      read->lane = request.lane;
      co_await read_workers.execute_read(read);
      if (!read->blocks) {
        handle_error(disk, ReadBatchRequest::kMethod, read->blocks.error(),
                     read->connection_failed && address_version == disk.address_version);
      }
    } else {
      read->blocks = make_unreachable_error(disk);
    }
    end_request(disk, request, read->blocks ? Outcome::Completed : Outcome::Incomplete);
    read->is_finished = true;
    read->finished.notify_all();
  }

  void begin_request(Disk& disk, TrackedRequest& request) {
    DiskHealth& health = disk.health;
    const TimePoint now = health.newest_request_time = runtime.get_time();
    health.outstanding_bytes += request.origin.load_bytes;
    request.lane = lanes.begin_request(request.origin, now);
    const size_t lane_index = std::to_underlying(request.lane);
    const uint64_t append_bytes = request.origin.appended_nonce ? request.origin.load_bytes : 0;
    read_workers.record_append(append_bytes);
    health.records[lane_index].begin_request(request.disk_entry, append_bytes, now);
    request.server_record = &(*health.server_records)[lane_index];
    request.server_entry.disk_record = &health.records[lane_index];
    request.server_record->begin_request(request.server_entry, append_bytes, now);
  }

  void end_request(Disk& disk, TrackedRequest& request, Outcome outcome) {
    const TimePoint now = runtime.get_time();
    FlowRecord& record = disk.health.records[std::to_underlying(request.lane)];
    LaneStatistics& lane = statistics[std::to_underlying(request.lane)];
    const bool had_window =
        record.has_window() && record.has_capacity(now) && request.server_record->has_window();
    const bool is_append = request.disk_entry.append_bytes != 0;
    if (outcome == Outcome::Completed) {
      lane.record_reply(
          now - request.disk_entry.send_time, is_append,
          disk.health.get_persistent_latency(request.lane, now) > lane.get_slow_latency(), now);
    }
    if (is_append && outcome == Outcome::Completed) {
      disk.health.previous_append_latency =
          std::exchange(disk.health.last_append_latency, now - request.disk_entry.send_time);
      const Duration target_latency =
          get_target_latency(disk.health.device_latency) + jitter.get_append_delay();
      const uint32_t volume_count = lanes.get_busy_volume_count();
      record.record_synced_append(request.disk_entry, target_latency, now, volume_count);
      request.server_record->record_synced_append(request.server_entry, target_latency, now,
                                                  volume_count);
    } else if (is_append && outcome == Outcome::Refused) {
      record.record_refused_append(request.disk_entry, now);
    }
    record.end_request(request.disk_entry, now);
    request.server_record->end_request(request.server_entry, now);
    disk.health.outstanding_bytes -= request.origin.load_bytes;
    lanes.end_request(request.origin);
    bool has_reopened = !had_window && is_append;
    for (FlowRecord& server_record : *disk.health.server_records) {
      has_reopened |= server_record.release_stalled_appends(now);
    }
    if (has_reopened) {
      for (const auto& [recent_rate, reopened] : window_waiters) {
        reopened->notify_all();
      }
    }
  }

  // Starts the wait for a missing record.
  bool must_wait_for_record(Disk& disk) {
    if (disk.address.empty() && disk.health.reachable && !disk.waiting_for_record) {
      disk.waiting_for_record = true;
      tasks.spawn(wait_for_record(disk));
    }
    return disk.waiting_for_record || disk.waiting_call_count != 0;
  }

  // Each call that leaves the queue wakes the calls that joined it after the record arrived.
  static Task<> wait_for_earlier_calls(Disk& disk) {
    ++disk.waiting_call_count;
    co_await disk.record_wait_ended.wait();
    --disk.waiting_call_count;
    if (!disk.waiting_for_record) {
      disk.record_wait_ended.notify_all();
    }
  }

  Task<EncodedReply> send_request(Disk& disk, RpcLane lane, RpcMethod method, Buffer body,
                                  BufferChain payload) {
    if (!disk.health.reachable) {
      co_return make_unreachable_error(disk);
    }
    const uint64_t address_version = disk.address_version;
    bool connection_failed = false;
    Task<EncodedReply> task = rpc.call_encoded(disk.address, method, std::move(body),
                                               std::move(payload), &connection_failed, lane);
    EncodedReply reply = co_await task;
    if (!reply) {
      handle_error(disk, method, reply.error(),
                   connection_failed && address_version == disk.address_version);
    }
    co_return reply;
  }

  std::unexpected<Error> make_unreachable_error(const Disk& disk) const {
    return make_error(ErrorCode::Unavailable, "disk {} is unreachable: {}", describe_disk(disk.id),
                      disk.unreachable_reason);
  }

  void handle_error(Disk& disk, RpcMethod method, const Error& error, bool is_address_unreachable) {
    if (is_address_unreachable) {
      mark_unreachable(disk, error.message);
    } else if (error.code == ErrorCode::Unavailable) {
      disk.suspected = true;
    } else if (error.code == ErrorCode::Io &&
               (is_append_method(method) || method == RpcMethod::WriteRoot)) {
      disk.health.writable = false;
    }
    start_probing(disk);
  }

  void start_probing(Disk& disk) {
    if (!disk.probing && disk.needs_probe()) {
      disk.probing = true;
      tasks.spawn(probe_until_healthy(disk));
    }
  }

  Task<> probe_until_healthy(Disk& disk) {
    Duration interval = kProbeIntervalMin;
    while (disk.needs_probe()) {
      const uint64_t address_version = disk.address_version;
      const Duration jitter(runtime.generate_random() % (interval / 4).count());
      disk.is_between_probes = true;
      co_await runtime.wait_for(disk.probe_event, interval - jitter);
      disk.is_between_probes = false;
      TaskScope probe;
      if (disk.needs_probe()) {
        probe.spawn(probe_disk(disk));
      }
      // An address change cancels the probe.
      if (!probe.empty()) {
        co_await disk.probe_event.wait();
      }
      interval = increase_backoff(address_version == disk.address_version ? interval : 0ns,
                                  kProbeIntervalMin, kProbeIntervalMax);
    }
    disk.probing = false;
  }

  // Applies the reply without suspending, and so in order with the replies to other requests.
  Task<> probe_disk(Disk& disk) {
    const uint64_t address_version = disk.address_version;
    const ProbeDiskRequest request{disk.id};
    const Result<DiskStatus> status = co_await rpc.call(disk.address, request);
    disk.probe_event.notify_all();
    if (address_version != disk.address_version || disk.lost ||
        has_error_code(status, ErrorCode::Busy)) {
      co_return;
    }
    disk.suspected = false;
    if (!status) {
      mark_unreachable(disk, status.error().message);
      co_return;
    }
    if (!std::exchange(disk.health.reachable, true)) {
      spdlog::info("disk {} is reachable", describe_disk(disk.id));
    }
    disk.health.writable = status->failure.empty();
    disk.health.space_state = status->space_state;
  }

  Runtime& runtime;
  RpcClient& rpc;
  ReadWorkers read_workers;
  LaneSelector lanes;
  std::array<LaneStatistics, 2> statistics;  // By RpcLane.
  RedirectBudget redirect_budget;
  JitterMeter jitter;
  CreditAccount link_credit{kAssumedLinkBytes};
  uint64_t credit_holder_id = 0;                     // Until its first use.
  std::multimap<double, Condition*> window_waiters;  // By recent rate.
  RecordCache<DiskRecord> records;
  TimePoint load_deadline;
  absl::node_hash_map<DiskId, Disk> disks;
  absl::node_hash_map<std::string, LaneRecords> servers;  // By address.
  TaskScope tasks;
};

DiskClient::DiskClient(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
                       uint64_t bulk_backlog_bytes_min)
    : state_(std::make_unique<State>(runtime, metadata, rpc, bulk_backlog_bytes_min)) {}

DiskClient::~DiskClient() = default;

bool DiskClient::try_notify(DiskId disk_id, RpcMethod method, Buffer body,
                            const BufferChain& payload) {
  const Disk& disk = state_->get_disk(disk_id);
  return disk.health.reachable &&
         state_->rpc.try_notify(disk.address, method, std::move(body), payload);
}

void DiskClient::start_read_workers(const ReadWorkerOptions& options,
                                    const RpcCredentials& credentials) {
  state_->read_workers.start_workers(options, credentials);
}

void DiskClient::start_read(std::shared_ptr<BlockRead> read) {
  Disk& disk = state_->get_disk(read->get_request().disk_id);
  state_->tasks.spawn(state_->run_read(disk, std::move(read)));
}

const DiskHealth& DiskClient::get_health(DiskId disk_id) {
  return state_->get_disk(disk_id).health;
}

void DiskClient::expedite_probe(DiskId disk_id) {
  if (Disk& disk = state_->get_disk(disk_id); disk.is_between_probes && !disk.health.reachable) {
    disk.probe_event.notify_all();
  }
}

const VolumeTraffic& DiskClient::get_traffic(VolumeId volume_id) {
  return state_->lanes.get_traffic(volume_id);
}

const LaneStatistics& DiskClient::get_statistics(RpcLane lane) const {
  return state_->statistics[std::to_underlying(lane)];
}

RedirectBudget& DiskClient::get_redirect_budget() {
  return state_->redirect_budget;
}

CreditAccount& DiskClient::get_disk_credit(DiskId disk_id) {
  return state_->get_disk(disk_id).credit;
}

CreditAccount& DiskClient::get_link_credit() {
  return state_->link_credit;
}

uint64_t DiskClient::get_link_share_bytes() const {
  return state_->link_credit.get_limit_bytes(state_->runtime.get_time()) /
         state_->lanes.get_busy_volume_count();
}

uint64_t DiskClient::get_credit_holder_id() {
  while (state_->credit_holder_id == 0) {
    state_->credit_holder_id = state_->runtime.generate_random();
  }
  return state_->credit_holder_id;
}

void DiskClient::claim_window(DiskId disk_id, RpcLane lane, double rate, Duration duration) {
  const TimePoint now = state_->runtime.get_time();
  state_->get_disk(disk_id).health.records[std::to_underlying(lane)].claim_window(rate, now,
                                                                                  now + duration);
}

Task<> DiskClient::wait_for_window(double recent_rate, Duration timeout) {
  Condition reopened;
  const auto waiter = state_->window_waiters.emplace(recent_rate, &reopened);
  const absl::Cleanup erase_waiter = [&] { state_->window_waiters.erase(waiter); };
  co_await state_->runtime.wait_for(reopened, timeout);
}

std::string DiskClient::describe_disk(DiskId disk_id) const {
  return state_->describe_disk(disk_id);
}

RecordCache<DiskRecord>& DiskClient::get_disk_records() {
  return state_->records;
}

Task<EncodedReply> DiskClient::call_encoded(DiskId disk_id, RpcMethod method, Buffer body,
                                            BufferChain payload, RequestOrigin origin) {
  ReplySlot slot;
  state_->tasks.spawn(state_->run_request(state_->get_disk(disk_id), method, std::move(body),
                                          std::move(payload), origin, slot));
  while (!slot.reply) {
    co_await slot.filled.wait();
  }
  co_return std::move(*slot.reply);
}

void DiskClient::apply_status(DiskId disk_id, const ReplicaStatus& status) {
  Disk& disk = state_->get_disk(disk_id);
  if (disk.incarnation != status.incarnation) {
    disk.clock_offset = {};
  }
  // A restart between two requests is an outage too, although no connection has failed.
  if (const uint64_t previous = std::exchange(disk.incarnation, status.incarnation);
      previous != 0 && previous != status.incarnation && disk.health.reachable) {
    disk.health.unreachable_time = state_->runtime.get_time();
  }
  disk.health.space_state = status.space_state;
  disk.health.device_latency = status.device_latency_us * 1us;
  state_->start_probing(disk);
}

void DiskClient::record_send_time(DiskId disk_id, int64_t send_time_us) {
  constexpr int64_t kSendTimeUsMax = Duration::max() / 2 / 1us;
  if (send_time_us > 0 && send_time_us < kSendTimeUsMax) {
    state_->jitter.record_reply(state_->get_disk(disk_id).clock_offset.record_reply(
        send_time_us * 1us, state_->runtime.get_time()));
  }
}

}  // namespace firn
