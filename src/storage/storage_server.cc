#include "storage/storage_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "rpc/rpc_server.h"
#include "runtime/concurrency.h"
#include "storage/disk_opener.h"
#include "storage/disk_registration.h"
#include "storage/disk_service.h"
#include "storage/relay_service.h"

namespace firn {
namespace {

using storage::Disk;
using storage::DiskService;

// See FenceRequest::Reply::writer_silence_ms. The maximum exceeds a writer's lease.
constexpr ElapsedTimeCounter::Options kWriterSilenceOptions{
    .sample_interval = 100ms, .counted_interval_max = 125ms, .elapsed_time_max = 3s};
using storage::LastHost;
using storage::OpenObstacle;

constexpr Duration kOpenRetryInterval = 1s;
constexpr Duration kRunningCheckTimeout = 2s;

Result<void> validate_options(const StorageServerOptions& options) {
  FIRN_RETURN_IF_ERROR(validate_name("server", options.server_name));
  if (!options.rack.empty()) {
    FIRN_RETURN_IF_ERROR(validate_name("rack", options.rack));
  }
  if (options.disks.empty()) {
    return make_error(ErrorCode::InvalidArgument, "server '{}' has no disk; configure at least one",
                      options.server_name);
  }
  std::set<std::string_view> names;
  std::set<std::string_view> paths;
  for (const StorageDiskOptions& disk : options.disks) {
    FIRN_RETURN_IF_ERROR(validate_name("disk", disk.name));
    if (!names.insert(disk.name).second) {
      return make_error(ErrorCode::InvalidArgument, "two disks are named '{}'; rename one",
                        disk.name);
    }
    if (!paths.insert(disk.path).second) {
      return make_error(ErrorCode::Conflict, "two disks have the path {}; remove one", disk.path);
    }
  }
  return {};
}

std::string_view get_host_part(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

template <typename Request>
DiskId get_target_disk_id(const Request& request) {
  if constexpr (requires { request.target; }) {
    return request.target.disk_id;
  } else {
    return request.disk_id;
  }
}

template <typename Reply>
Task<Result<Reply>> report_missing_disk(DiskId disk_id) {
  co_return make_error(ErrorCode::Unavailable, "the server does not have disk {}",
                       format_id(disk_id));
}

}  // namespace

struct StorageServer::State {
  State(Runtime& server_runtime, MetadataStore& store, StorageServerOptions server_options)
      : runtime(server_runtime),
        metadata(store),
        options(std::move(server_options)),
        rpc_client(runtime, options.credentials),
        disk_client(runtime, metadata, rpc_client),
        peers(runtime, metadata, disk_client, options.peer_timeout, options.listing_page_row_count),
        relay(runtime, disk_client, options.queue_limits),
        rpc_server(runtime, options.credentials) {}

  DiskService* find_service(DiskId disk_id) {
    const auto entry = services.find(disk_id);
    return entry == services.end() ? nullptr : entry->second.get();
  }

  template <typename Request>
  void add_handler() {
    rpc_server.add_handler<Request>([this](Request request) {
      const DiskId disk_id = get_target_disk_id(request);
      DiskService* service = find_service(disk_id);
      return service != nullptr ? service->handle_request(std::move(request))
                                : report_missing_disk<typename Request::Reply>(disk_id);
    });
  }

  void add_relay_handlers() {
    rpc_server.add_payload_handler<RelayAppendRequest>([this](RelayAppendRequest request,
                                                              Buffer payload) {
      const DiskId disk_id = request.target.disk_id;
      DiskService* service = find_service(disk_id);
      return service != nullptr ? relay.append(*service, std::move(request), std::move(payload))
                                : report_missing_disk<Message<RelayAppendRequest::Reply>>(disk_id);
    });
    rpc_server.add_payload_handler<ForwardPayloadRequest>(
        [this](ForwardPayloadRequest request, Buffer payload) {
          DiskService* service = find_service(request.disk_id);
          return service != nullptr ? relay.accept_payload(*service, request, std::move(payload))
                                    : report_missing_disk<Message<EmptyReply>>(request.disk_id);
        });
  }

  Task<Result<Message<EmptyReply>>> read_batch(ReadBatchRequest request) {
    const DiskId disk_id = request.disk_id;
    DiskService* service = find_service(disk_id);
    return service != nullptr ? service->read_batch(std::move(request))
                              : report_missing_disk<Message<EmptyReply>>(disk_id);
  }

  Task<Result<ConfirmHistoryRequest::Reply>> confirm_history(ConfirmHistoryRequest request) {
    if (find_service(request.disk_id) == nullptr) {
      co_return co_await report_missing_disk<ConfirmHistoryRequest::Reply>(request.disk_id);
    }
    if (!options.confirm_history) {
      co_return ConfirmHistoryRequest::Reply();
    }
    co_return co_await options.confirm_history(std::move(request));
  }

  void add_handlers() {
    rpc_server.set_request_allocator(
        std::bind_front(&storage::AlignedBufferPool::allocate_message, &buffers));
    rpc_server.add_payload_handler<AppendRequest>([this](AppendRequest request, Buffer payload) {
      const DiskId disk_id = request.target.disk_id;
      DiskService* service = find_service(disk_id);
      return service != nullptr ? service->append(std::move(request), std::move(payload))
                                : report_missing_disk<Message<ReplicaReply>>(disk_id);
    });
    rpc_server.add_payload_handler<ReadBlocksRequest>(
        [this](ReadBlocksRequest request, const Buffer& /*payload*/) {
          return read_batch({request.disk_id, {request}});
        });
    rpc_server.add_payload_handler<ReadBatchRequest>(
        [this](ReadBatchRequest request, const Buffer& /*payload*/) {
          return read_batch(std::move(request));
        });
    add_relay_handlers();
    add_handler<ProbeDiskRequest>();
    add_handler<HeartbeatRequest>();
    add_handler<FenceRequest>();
    add_handler<DrainWriterRequest>();
    add_handler<ListTailRequest>();
    add_handler<WriteRootRequest>();
    add_handler<PutManifestRequest>();
    add_handler<PutManifestDeltaRequest>();
    add_handler<PutManifestPageRequest>();
    add_handler<ReadManifestPageRequest>();
    add_handler<RepairExtentRequest>();
    add_handler<CompactRequest>();
    add_handler<CreateColumnRequest>();
    add_handler<DropColumnRequest>();
    add_handler<ListColumnsRequest>();
    add_handler<ListPendingComparisonsRequest>();
    add_handler<CopyColumnRequest>();
    add_handler<ScrubColumnRequest>();
    add_handler<ProveReplicaRequest>();
    add_handler<ListWitnessRequest>();
    add_handler<CompareWitnessRequest>();
    add_handler<ListReplicaRequest>();
    add_handler<PutLabelRequest>();
    add_handler<ListLabelsRequest>();
    rpc_server.add_handler<ConfirmHistoryRequest>(std::bind_front(&State::confirm_history, this));
    rpc_server.add_handler<AddDiskRequest>(
        [this](AddDiskRequest request) { return open_added_disk(std::move(request)); });
  }

  // A device can also have a path on another host, which no lock excludes.
  Task<Result<void>> check_not_running(DiskId disk_id) {
    const auto known = co_await find_record<DiskRecord>(metadata, format_id(disk_id));
    if (!known || !*known || (*known)->address.empty() ||
        (*known)->address == options.advertised_address) {
      co_return Result<void>();
    }
    const ProbeDiskRequest request{disk_id};
    const Result<DiskStatus> status = co_await rpc_client.call((*known)->address, request);
    if (!status || !status->failure.empty()) {
      co_return Result<void>();
    }
    has_running_original = true;
    co_return make_error(
        ErrorCode::AlreadyExists,
        "it has the same id as {}, which is in use at {}, so it is a copy of that disk or "
        "another path to it; only a copy may be emptied, by zeros in its first and last MiB",
        (*known)->name, (*known)->address);
  }

  const std::string& get_own_address() const {
    return options.advertised_address.empty() ? options.listen_address : options.advertised_address;
  }

  // A release up to commit 77667fd records the host of a disk only in etcd, and releases no disk.
  Task<Result<void>> check_registered_here(const StorageDiskOptions& disk, DiskId disk_id) {
    const auto known = co_await run_with_timeout(
        runtime, kRunningCheckTimeout, find_record<DiskRecord>(metadata, format_id(disk_id)));
    if (!known) {
      co_return make_error(ErrorCode::Unavailable,
                           "it does not name this host, so it stays closed until etcd answers: {}",
                           known.error().message);
    }
    if (!*known || (*known)->address.empty() ||
        ((*known)->server_name == options.server_name &&
         get_host_part((*known)->address) == get_host_part(get_own_address()))) {
      co_return Result<void>();
    }
    co_return make_error(ErrorCode::Unavailable,
                         "an earlier release has last opened it, as {} at {}; run `firn disk "
                         "release {}` here once that server is stopped",
                         (*known)->name, (*known)->address, disk.path);
  }

  // Fails with ErrorCode::Unavailable until the disk could be registered at this address.
  Task<Result<void>> check_address_vacant(DiskId disk_id) {
    const DiskRecord record{
        .id = disk_id, .name = options.server_name, .address = get_own_address()};
    storage::DiskRegistration& registration =
        foreign_disks.try_emplace(disk_id, runtime, metadata, rpc_client, record, 0).first->second;
    const auto vacant_address = co_await run_with_timeout(runtime, kRunningCheckTimeout,
                                                          registration.find_vacant_address());
    if (!vacant_address) {
      co_return make_error(ErrorCode::Unavailable,
                           "its superblock does not name this host, so it stays closed until etcd "
                           "shows that no other server uses it: {}",
                           vacant_address.error().message);
    }
    co_return Result<void>();
  }

  std::unique_ptr<storage::SavedColumnStates> make_saved_states(DiskId disk_id) {
    return std::make_unique<storage::SavedColumnStates>(runtime, metadata, options.state_files,
                                                        disk_id);
  }

  // The disk reloads what this cannot read.
  Task<> load_saved_states(DiskId disk_id) {
    std::unique_ptr<storage::SavedColumnStates> states = make_saved_states(disk_id);
    co_await states->load_states();
    loaded_states[disk_id] = std::move(states);
  }

  // A server must open its own disks also while the metadata store is unavailable.
  Task<Result<void>> check_configured_disk(const StorageDiskOptions& disk, DiskId disk_id,
                                           LastHost last_host) {
    TaskScope loading;
    loading.spawn(load_saved_states(disk_id));
    const Result<void> result =
        co_await run_with_timeout(runtime, kRunningCheckTimeout, check_not_running(disk_id));
    co_await loading.join();
    if (!result && result.error().code != ErrorCode::Timeout) {
      co_return result;
    }
    if (last_host == LastHost::Own) {
      co_return Result<void>();
    }
    if (last_host == LastHost::Unknown) {
      FIRN_CO_RETURN_IF_ERROR(co_await check_registered_here(disk, disk_id));
    }
    co_return co_await check_address_vacant(disk_id);
  }

  Task<Result<void>> check_added_disk(const StorageDiskOptions& disk, DiskId disk_id,
                                      LastHost last_host) {
    const auto known = co_await find_record<DiskRecord>(metadata, format_id(disk_id));
    FIRN_CO_RETURN_IF_ERROR(known);
    if (*known && (*known)->state == DiskState::Lost) {
      co_return make_error(ErrorCode::Conflict,
                           "{} holds disk {}, which is lost; write zeros to its first and last MiB "
                           "to add it as an empty disk",
                           disk.path, format_id(disk_id));
    }
    if (services.contains(disk_id)) {
      co_return make_error(ErrorCode::Conflict,
                           "{} holds disk {}, which is in use by this server; if it has failed, "
                           "restart the server to open it again",
                           disk.path, format_id(disk_id));
    }
    if (*known && (*known)->state != DiskState::Missing) {
      const Result<void> checked =
          co_await run_with_timeout(runtime, kRunningCheckTimeout, check_not_running(disk_id));
      if (has_error_code(checked, ErrorCode::AlreadyExists)) {
        co_return checked;
      }
      co_return make_error(
          ErrorCode::Conflict,
          "{} holds disk {}, which is still registered as {}; keep its data, stop "
          "its old server, and repeat this once `firn disk list` shows it as missing",
          disk.path, format_id(disk_id), (*known)->name);
    }
    co_return co_await check_configured_disk(disk, disk_id, last_host);
  }

  Task<Result<AddDiskRequest::Reply>> open_added_disk(AddDiskRequest request) {
    FIRN_CO_RETURN_IF_ERROR(validate_name("disk", request.name));
    if (!options.record_added_disk || !request.path.starts_with('/') ||
        request.path.contains('\0')) {
      co_return make_error(ErrorCode::InvalidArgument,
                           "server '{}' cannot add this disk; give an absolute path",
                           options.server_name);
    }
    const StorageDiskOptions added{request.name, request.path, request.create_size};
    const DiskId predecessor_id = ids_by_name[request.name];
    const auto predecessor = co_await find_record<DiskRecord>(metadata, format_id(predecessor_id));
    FIRN_CO_RETURN_IF_ERROR(predecessor);
    const bool is_predecessor_lost = *predecessor && (*predecessor)->state == DiskState::Lost;
    auto opened = co_await open_disk(added, std::bind_front(&State::check_added_disk, this));
    FIRN_CO_RETURN_IF_ERROR(opened);
    FIRN_CO_RETURN_IF_ERROR(opened->disk);
    const AddDiskRequest::Reply reply{(*opened->disk)->get_id()};
    // The command cannot see a disk that is not registered yet, but then selects the same thread.
    if (const DiskService* existing = find_service(ids_by_name[request.name]);
        existing != nullptr && existing->get_disk().get_health() &&
        existing->get_disk().check_progress() &&
        !(is_predecessor_lost && existing->get_disk().get_id() == predecessor_id)) {
      co_return make_error(ErrorCode::AlreadyExists,
                           "disk {}/{} exists; choose another name with --name",
                           options.server_name, request.name);
    }
    FIRN_CO_RETURN_IF_ERROR(options.record_added_disk(added));
    add_disk(request.name, std::move(*opened));
    co_return reply;
  }

  void add_disk(const std::string& name, storage::OpenedDisk opened) {
    std::unique_ptr<Disk>& disk = *opened.disk;
    const DiskRecord record{.id = disk->get_id(),
                            .name = fmt::format("{}/{}", options.server_name, name),
                            .server_name = options.server_name,
                            .rack = options.rack,
                            .address = address,
                            .capacity_bytes = disk->get_superblock().get_capacity_bytes(),
                            .extent_blocks = disk->get_superblock().extent_blocks};
    ids_by_name[name] = record.id;
    claimed_files[record.id] = opened.claimed_file;
    services.emplace(record.id, std::make_unique<DiskService>(runtime, std::move(disk), peers,
                                                              time_counter, options));
    auto loaded = loaded_states.extract(record.id);
    services.at(record.id)->set_saved_states(loaded ? std::move(loaded.mapped())
                                                    : make_saved_states(record.id));
    tasks.spawn(serve_until_displaced(record));
  }

  // The records stay empty if the metadata store is unavailable.
  Task<> wait_for_disk_records() {
    RecordCache<DiskRecord>& records = disk_client.get_disk_records();
    if (!records.is_loaded()) {
      co_await runtime.wait_for(records.get_change_condition(), kRunningCheckTimeout);
    }
  }

  // A volume has the smallest extent size of its disks, and each extent takes a whole slot of the
  // other disks. So a new disk must not lower the smallest extent size of the cluster.
  Task<Result<void>> check_extent_blocks() {
    if (options.extent_blocks == kExtentBlocksMax) {
      co_return Result<void>();
    }
    co_await wait_for_disk_records();
    uint32_t cluster_extent_blocks = 0;
    for (const auto& [key, record] : disk_client.get_disk_records().get_records()) {
      if (record.state != DiskState::Lost && record.extent_blocks != 0) {
        if (record.extent_blocks <= options.extent_blocks) {
          co_return Result<void>();
        }
        cluster_extent_blocks = std::max(cluster_extent_blocks, record.extent_blocks);
      }
    }
    if (cluster_extent_blocks == 0) {
      co_return Result<void>();
    }
    co_return make_error(ErrorCode::InvalidArgument,
                         "extent_blocks={} is below that of every disk of the cluster, and would "
                         "waste space; set server.extent_blocks = {} and restart the server",
                         options.extent_blocks, cluster_extent_blocks);
  }

  // A new disk joins the maintenance of its server.
  Task<bool> is_in_maintenance() {
    co_await wait_for_disk_records();
    co_return std::ranges::any_of(
        disk_client.get_disk_records().get_records(), [&](const auto& entry) {
          return entry.second.server_name == options.server_name && entry.second.in_maintenance &&
                 entry.second.state != DiskState::Lost;
        });
  }

  Task<> serve_until_displaced(DiskRecord record) {
    record.in_maintenance = co_await is_in_maintenance();
    DiskService& service = *services.at(record.id);
    storage::DiskRegistration registration(runtime, metadata, rpc_client, record,
                                           service.get_disk().get_status().incarnation);
    const bool has_columns = !service.get_disk().get_columns().empty();
    Result<void> result = co_await registration.register_disk(has_columns);
    if (result) {
      if (registration.had_other_address()) {
        // The first comparison misses what an original has stored since.
        service.start_catch_up();
      }
      TaskScope reloading;
      reloading.spawn(service.reload_saved_states());
      Error displaced = co_await registration.wait_until_displaced(disk_client.get_disk_records());
      result = std::unexpected(std::move(displaced));
    }
    service.fail_disk(result.error());
    removed_services.push_back(std::move(services.extract(record.id).mapped()));
  }

  // Fails if the disk is another image of one that this thread serves.
  Result<void> add_configured_disk(size_t index, storage::OpenedDisk opened) {
    FIRN_RETURN_IF_ERROR(opened.disk);
    const DiskId disk_id = (*opened.disk)->get_id();
    if (services.contains(disk_id)) {
      return make_error(ErrorCode::Conflict, "{} holds disk {}, which is already open",
                        options.disks[index].path, format_id(disk_id));
    }
    disk_ids[index] = disk_id;
    add_disk(options.disks[index].name, std::move(opened));
    return {};
  }

  // A write that a device has failed may still be in flight, so a failed disk is not released.
  Task<> release_disk(const Disk& disk) {
    Result<void> result = disk.get_health() ? disk.check_progress() : disk.get_health();
    if (result) {
      result = co_await run_with_timeout(
          runtime, storage::kStallTimeout,
          claimed_files.at(disk.get_id())->release(disk.get_superblock()));
    }
    if (!result) {
      spdlog::warn("disk {} is not released, so another host needs `firn disk release`: {}",
                   format_id(disk.get_id()), result.error().message);
    }
  }

  Task<Result<storage::OpenedDisk>> open_disk(StorageDiskOptions disk,
                                              storage::DiskIdCheck check_id) {
    StorageServerOptions disk_options = options;
    disk_options.disks.assign(1, disk);
    disk_options.waits_for_file_system = true;
    disk_options.report_formatted_disk = [](bool) { return true; };
    auto disks = co_await storage::open_disks(runtime, disk_options, buffers, std::move(check_id),
                                              std::bind_front(&State::check_extent_blocks, this));
    FIRN_CO_RETURN_IF_ERROR(disks);
    co_return std::move(disks->front());
  }

  Task<> open_skipped_disk(size_t index, std::string logged_message) {
    Result<storage::OpenedDisk> opened;
    do {
      co_await runtime.sleep_for(kOpenRetryInterval);
      opened = co_await open_disk(options.disks[index],
                                  std::bind_front(&State::check_configured_disk, this));
      if (opened && opened->obstacle == OpenObstacle::OtherHost &&
          opened->disk.error().message != logged_message) {
        logged_message = opened->disk.error().message;
        spdlog::error("{}; retrying in the background", logged_message);
      }
    } while (opened && opened->obstacle != OpenObstacle::None);
    const Result<void> added =
        opened ? add_configured_disk(index, std::move(*opened)) : forward_error(opened);
    if (added) {
      spdlog::info("opened disk '{}'", options.disks[index].name);
    } else {
      spdlog::error("{}; continuing without this disk", added.error().message);
    }
  }

  Runtime& runtime;
  MetadataStore& metadata;
  StorageServerOptions options;
  std::string address;
  std::vector<DiskId> disk_ids;
  std::map<std::string, DiskId> ids_by_name;
  bool has_running_original = false;  // A server with only copies starts, and takes added disks.
  storage::AlignedBufferPool buffers;
  RpcClient rpc_client;
  DiskClient disk_client;
  storage::PeerClient peers;
  ElapsedTimeCounter time_counter{runtime, kWriterSilenceOptions};
  std::map<DiskId, storage::DiskRegistration> foreign_disks;  // Of check_address_vacant().
  std::map<DiskId, std::unique_ptr<storage::SavedColumnStates>> loaded_states;  // Until add_disk().
  std::map<DiskId, std::unique_ptr<DiskService>> services;
  std::map<DiskId, storage::ClaimedFile*> claimed_files;       // Of `services`.
  std::vector<std::unique_ptr<DiskService>> removed_services;  // Requests may be running.
  storage::RelayService relay;
  RpcServer rpc_server;
  TaskScope tasks;
  TaskScope open_tasks;
};

StorageServer::StorageServer(Runtime& runtime, MetadataStore& metadata,
                             StorageServerOptions options)
    : state_(std::make_unique<State>(runtime, metadata, std::move(options))) {}

StorageServer::~StorageServer() = default;

Task<Result<void>> StorageServer::start() {
  State& state = *state_;
  FIRN_CO_RETURN_IF_ERROR(validate_options(state.options));
  auto disks = co_await storage::open_disks(state.runtime, state.options, state.buffers,
                                            std::bind_front(&State::check_configured_disk, &state),
                                            std::bind_front(&State::check_extent_blocks, &state));
  FIRN_CO_RETURN_IF_ERROR(disks);
  const auto may_be_usable = [](const storage::OpenedDisk& opened) {
    return opened.disk || opened.obstacle == OpenObstacle::Stalled ||
           opened.obstacle == OpenObstacle::OtherHost;
  };
  if (std::ranges::none_of(*disks, may_be_usable) && !state.has_running_original &&
      !state.options.report_no_disk()) {
    co_return forward_error(disks->front().disk);
  }
  state.add_handlers();
  const Result<std::string> address =
      state.rpc_server.listen(state.options.listen_address, state.options.advertised_address);
  FIRN_CO_RETURN_IF_ERROR(address);
  state.address = *address;
  state.disk_ids.resize(disks->size());
  for (size_t index = 0; index < disks->size(); ++index) {
    storage::OpenedDisk& opened = (*disks)[index];
    const auto& disk = opened.disk;
    if (disk) {
      FIRN_CO_RETURN_IF_ERROR(state.add_configured_disk(index, std::move(opened)));
    } else if (opened.obstacle == OpenObstacle::None) {
      spdlog::error("{}; continuing without this disk", disk.error().message);
    } else {
      spdlog::error("{}; retrying in the background", disk.error().message);
      state.open_tasks.spawn(state.open_skipped_disk(index, disk.error().message));
    }
  }
  co_return Result<void>();
}

Task<> StorageServer::stop() {
  State& state = *state_;
  state.open_tasks.cancel();
  state.tasks.cancel();
  TaskScope releases;
  for (auto& [disk_id, service] : std::exchange(state.services, {})) {
    releases.spawn(state.release_disk(service->get_disk()));
    state.removed_services.push_back(std::move(service));
  }
  co_await releases.join();
}

const std::string& StorageServer::get_address() const {
  return state_->address;
}

std::vector<uint64_t> StorageServer::get_disk_ids() const {
  return state_->disk_ids;
}

Task<> StorageServer::wait_for_skipped_disks() {
  return state_->open_tasks.join();
}

}  // namespace firn
