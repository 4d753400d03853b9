#include "storage/disk_service.h"

#include <algorithm>
#include <limits>

#include "base/threshold.h"
#include "metadata/outdated_record.h"
#include "runtime/request_timer.h"
#include "storage/tail_listing.h"

namespace firn::storage {
namespace {

// One is read while the other is verified. More would exceed the buffer pool, and every read would
// fault in new memory.
constexpr Threshold kListedExtentsInMemoryMax(2);
constexpr Threshold kReplicaPageBytes(2 * kMiB, 64);  // Of extents; the manifest is additional.
// A creation or a new generation concerns all columns of a volume, and a recovery uses all of them.
// So the servers of the first ones expose an etcd that lacks it, and the others need no new token.
constexpr uint32_t kHistoryColumnCount = 2;
// Limits how long a delayed creation can leave a replica on a disk that its volume's deletion
// missed.
constexpr Duration kVerificationAgeMax = 3s;
constexpr Duration kSavedStatesRetryInterval = 1s;
constexpr Duration kReportedMetadataOutageMin = 10s;  // Longer than an election of etcd.

uint32_t to_milliseconds(Duration duration) {
  return static_cast<uint32_t>(std::min<int64_t>(duration / 1ms, UINT32_MAX));
}

bool is_joining(const ReplicaTarget& target) {
  const ColumnMember* member = target.state.membership.find_member(target.disk_id);
  return member != nullptr && member->state == MemberState::Joining;
}

std::unexpected<Error> make_stamp_conflict(const Column& column, std::string_view structure_name,
                                           GenerationStamp stored, GenerationStamp requested) {
  return make_error(ErrorCode::Conflict,
                    "column {} has another {}: stored_stamp={}.{} requested_stamp={}.{}",
                    format_column_id(column.id), structure_name, stored.generation, stored.counter,
                    requested.generation, requested.counter);
}

}  // namespace

DiskService::DiskService(Runtime& runtime, std::unique_ptr<Disk> disk, PeerClient& peers,
                         const ElapsedTimeCounter& time_counter,
                         const StorageServerOptions& options)
    : runtime_(runtime),
      time_counter_(time_counter),
      disk_(std::move(disk)),
      peers_(peers),
      report_metadata_change_(options.report_metadata_change),
      get_metadata_outage_duration_(options.get_metadata_outage_duration),
      append_queue_("append", options.queue_limits.append_count_max,
                    options.queue_limits.append_bytes_max, &disk_->get_file()),
      read_queue_("read", options.queue_limits.read_count_max, options.queue_limits.read_bytes_max,
                  &disk_->get_file()),
      control_queue_("control", options.queue_limits.control_request_count_max, 0,
                     &disk_->get_file()),
      listing_permits_(kListedExtentsInMemoryMax.get()),
      members_(
          *disk_, peers,
          [this](const std::shared_ptr<Column>& column) { catch_ups_.update_catch_up(column); }),
      catch_ups_(runtime, *disk_, peers, members_),
      repairer_(runtime, *disk_, peers, members_, options) {
  start_catch_up();
}

void DiskService::set_saved_states(std::unique_ptr<SavedColumnStates> saved_states) {
  saved_states_ = std::move(saved_states);
  install_saved_states();
}

void DiskService::start_catch_up() {
  for (const auto& [column_id, column] : disk_->get_columns()) {
    column->reset_request_times(runtime_.get_time());
    column->writer_request_time = runtime_.get_time();
    catch_ups_.restart_catch_up(column);
  }
}

// A comparison that has preceded such a state may have used an obsolete membership.
void DiskService::install_saved_states() {
  for (const auto& [column_id, state] : saved_states_->take_loaded_states()) {
    if (const Result<ColumnPointer> column = disk_->find_column(column_id)) {
      disk_->install_state(**column, state);
      catch_ups_.restart_catch_up(*column);
    }
  }
}

Task<> DiskService::reload_saved_states() {
  while (true) {
    const Result<void> loaded = co_await saved_states_->load_states();
    install_saved_states();
    if (loaded) {
      has_saved_states_ = true;
      co_return;
    }
    co_await runtime_.sleep_for(kSavedStatesRetryInterval);
  }
}

void DiskService::describe_replica(Column* column, ReplicaStatus& status) {
  disk_->describe_space(column, status);
  status.incarnation = disk_->get_incarnation();
  status.listing_count = column != nullptr ? column->listing_count : 0;
  if (column != nullptr && column->drain_notice.id != 0 &&
      runtime_.get_time() < column->drain_notice_expiry_time) {
    status.drain_notice = column->drain_notice;
  }
}

Result<DiskService::ColumnPointer> DiskService::admit_target(const ReplicaTarget& target,
                                                             CatchUpPolicy policy) {
  FIRN_RETURN_IF_ERROR(disk_->get_health());
  FIRN_RETURN_IF_ERROR(validate_state(target.state));
  Result<ColumnPointer> column = disk_->find_column(target.column_id);
  if (!column || is_newer_state((*column)->state, target.state)) {
    return column;
  }
  if (is_newer_state(target.state, (*column)->state) &&
      (target.column_id.index < kHistoryColumnCount ||
       target.state.membership.version != (*column)->state.membership.version)) {
    report_metadata_change_();
  }
  disk_->install_state(**column, target.state);
  (*column)->request_time = runtime_.get_time();
  catch_ups_.update_catch_up(*column);
  if (policy == CatchUpPolicy::Reject && (*column)->rejects_requests(disk_->get_id())) {
    return make_error(ErrorCode::Unavailable,
                      "disk {} has restarted and is comparing column {} with another member",
                      format_id(disk_->get_id()), format_column_id(target.column_id));
  }
  return column;
}

Result<DiskService::ColumnPointer> DiskService::admit_request(const ListReplicaRequest& request) {
  return admit_target(request.target, CatchUpPolicy::Serve);
}

Result<DiskService::ColumnPointer> DiskService::admit_request(const ProveReplicaRequest& request) {
  return admit_target(request.target, CatchUpPolicy::Serve);
}

Result<DiskService::ColumnPointer> DiskService::admit_request(const CreateColumnRequest& request) {
  if (request.root) {
    FIRN_RETURN_IF_ERROR(validate_root(*request.root));
  }
  Result<ColumnPointer> column = admit_target(request.target, CatchUpPolicy::Serve);
  // An active member that has lost its record must never appear as an empty replica.
  if (!has_error_code(column, ErrorCode::UnknownColumn) ||
      (!request.root && !is_joining(request.target))) {
    return column;
  }
  column =
      disk_->create_column(request.target.column_id, request.target.state, request.reserve_bytes);
  if (column) {
    (*column)->compared = request.root.has_value();
  }
  return column;
}

Result<DiskService::ColumnPointer> DiskService::admit_request(const DropColumnRequest& request) {
  const ReplicaTarget& target = request.target;
  FIRN_RETURN_IF_ERROR(disk_->get_health());
  const bool is_deletion = target.state.generation == std::numeric_limits<Generation>::max();
  if (!is_deletion && target.state.membership.find_member(target.disk_id) != nullptr) {
    return make_error(ErrorCode::InvalidArgument, "disk {} is a member of column {} in version {}",
                      format_id(target.disk_id), format_column_id(target.column_id),
                      target.state.membership.version);
  }
  ColumnPointer column = disk_->find_column(target.column_id).value_or(nullptr);
  // Such a drop is meant for the replica of an undone widening. The next one starts in generation
  // 0.
  if (!is_deletion && target.state.membership.members.empty() && column &&
      column->state.generation < target.state.generation) {
    return make_error(ErrorCode::Conflict, "column {} on disk {} has generation {}, not {}",
                      format_column_id(target.column_id), format_id(target.disk_id),
                      column->state.generation, target.state.generation);
  }
  return column;
}

Task<Result<Message<ReplicaReply>>> DiskService::append(AppendRequest request, Buffer payload,
                                                        RecordForm form) {
  const uint64_t bytes = uint64_t{get_append_block_count(payload.size(), form)} * kBlockBytes;
  FIRN_CO_RETURN_IF_ERROR(append_queue_.check_capacity(bytes));
  const RequestQueue::Reservation reservation(append_queue_, bytes);
  const RequestTimer timer(runtime_, appends_, bytes);
  const Result<ColumnPointer> column = admit_request(request);
  FIRN_CO_RETURN_IF_ERROR(column);
  Message<ReplicaReply> reply;
  if ((*column)->rejects_state(request.target.state)) {
    reply.fields.status.newer_state = (*column)->state;
  } else {
    disk_->record_writer(**column, request.credit_holder_id);
    peers_.get_repair_window().record_append();
    FIRN_CO_RETURN_IF_ERROR(co_await disk_->append(**column, request, std::move(payload), form));
  }
  describe_replica(column->get(), reply.fields.status);
  co_return reply;
}

// Fails with ErrorCode::Io while the device is stalled, so that the disk counts as missing.
Task<Result<DiskStatus>> DiskService::handle_request(ProbeDiskRequest request) {
  if (disk_->get_health()) {
    FIRN_CO_RETURN_IF_ERROR(disk_->check_progress());
  }
  DiskStatus status = disk_->get_status();
  status.reads = reads_;
  status.appends = appends_;
  status.is_metadata_unreachable =
      get_metadata_outage_duration_(runtime_.get_time()) >= kReportedMetadataOutageMin;
  status.probe_timestamp = {status.incarnation,
                            static_cast<uint64_t>(runtime_.get_time().time_since_epoch() / 1ns)};
  if (request.lists_columns) {
    for (const auto& [column_id, column] : disk_->get_columns()) {
      status.column_usages.push_back({column_id, column->used_bytes});
    }
  }
  co_return status;
}

Task<Result<ListColumnsRequest::Reply>> DiskService::handle_request(ListColumnsRequest request) {
  if (request.refreshes_manifests) {
    repairer_.start_manifest_refresh();
  }
  ListColumnsRequest::Reply reply;
  for (const auto& [column_id, column] : disk_->get_columns()) {
    reply.columns.push_back({column_id, column->state, column->used_bytes,
                             column->is_catching_up(request.disk_id), column->lacks_blocks(),
                             has_saved_states_ && column->is_proven});
  }
  co_return reply;
}

Task<Result<ListPendingComparisonsRequest::Reply>> DiskService::handle_request(
    ListPendingComparisonsRequest request) {
  ListPendingComparisonsRequest::Reply reply;
  for (const auto& [column_id, column] : disk_->get_columns()) {
    for (const DiskId peer_id : column->list_uncompared_members(request.disk_id)) {
      reply.comparisons.push_back({column_id, peer_id});
    }
  }
  co_return reply;
}

// Whether a read of the record that began after `timestamp` is as good as one that begins now.
bool DiskService::is_unchanged_since(const DiskTimestamp& timestamp) const {
  const TimePoint time{Duration(timestamp.monotonic_ns)};
  return timestamp.incarnation == disk_->get_incarnation() && time > last_drop_time_ &&
         time > runtime_.get_time() - kVerificationAgeMax;
}

// A delayed request, or one from a controller with an outdated cache, must not recreate a replica
// that was dropped, or that this disk has lost. A drop follows the change of the record that
// justifies it, so either the read shows that change or the drop arrives after the read began.
// spec/creation.pml is the model.
Task<Result<ReplicaReply>> DiskService::handle_request(CreateColumnRequest request) {
  if (!request.root || request.target.column_id.index < kHistoryColumnCount) {
    report_metadata_change_();
  }
  std::optional<uint64_t> checked_drop_count;
  if (request.verified_after && is_unchanged_since(*request.verified_after)) {
    checked_drop_count = drop_count_;
  }
  while (!request.volume_name.empty() && !disk_->find_column(request.target.column_id) &&
         std::exchange(checked_drop_count, drop_count_) != drop_count_) {
    FIRN_CO_RETURN_IF_ERROR(co_await peers_.check_creation(request));
  }
  co_return co_await handle_request<CreateColumnRequest>(std::move(request));
}

Task<Result<RepairExtentRequest::Reply>> DiskService::handle_request(RepairExtentRequest request) {
  FIRN_CO_RETURN_IF_ERROR(disk_->get_health());
  FIRN_CO_RETURN_IF_ERROR(
      validate_manifest_extent(request.extent, disk_->get_superblock().extent_blocks));
  const Result<ColumnPointer> column = disk_->find_column(request.column_id);
  FIRN_CO_RETURN_IF_ERROR(column);
  if (const auto extent = (*column)->find_extent(request.extent.extent_id);
      extent && request.covers_stored_blocks) {
    request.extent.block_count =
        std::max(request.extent.block_count, extent->stored_blocks.get_prefix_end());
  }
  const RepairExtentRequest::Reply reply{
      .was_running = (*column)->repairing_extents.contains(request.extent.extent_id)};
  FIRN_CO_RETURN_IF_ERROR(repairer_.start_extent_repair(*column, request.extent));
  co_return reply;
}

DiskService::Outcome DiskService::commit_column(const Column& column) {
  FIRN_CO_RETURN_IF_ERROR(co_await disk_->commit_metadata());
  co_return disk_->check_writable(column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column, HeartbeatRequest& request,
                                                  ReplicaReply& reply) {
  disk_->record_writer(*column, request.credit_holder_id);
  SpaceLedger& ledger = disk_->get_ledger();
  if (request.awaited_bytes > 0) {
    ledger.record_waiting_write(request.awaited_bytes);
  }
  reply.status.has_refused_reservation =
      request.space_request && !ledger.reserve_space(column->id, *request.space_request);
  reply.status.is_incomplete = column->is_incomplete(disk_->get_id());
  reply.status.progress = {to_milliseconds(disk_->get_file().get_stall_duration()),
                           to_milliseconds(disk_->get_scheduler().get_backlog_duration())};
  co_return co_await disk_->wait_until_state_durable(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column, FenceRequest& request,
                                                  FenceRequest::Reply& reply) {
  reply.status.is_incomplete = column->is_incomplete(disk_->get_id());
  if (request.writer_id) {
    disk_->bind_writer(*column, {request.target.state.generation, *request.writer_id});
    disk_->record_writer(*column, request.credit_holder_id);
    disk_->get_scheduler().begin_recovery(column->id.volume_id);
  }
  reply.writer_silence_ms = static_cast<uint32_t>(
      time_counter_.get_elapsed_time(column->earlier_generation_request_time) / 1ms);
  reply.writer = column->writer;
  reply.settings_stamp =
      column->label ? decode_settings_stamp(column->label->record) : SettingsStamp();
  co_await column->drain_appends();
  reply.root = column->root;
  co_return co_await commit_column(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column, ListTailRequest& request,
                                                  ListTailRequest::Reply& reply) {
  const bool is_incomplete = column->is_incomplete(disk_->get_id());
  co_await column->drain_appends();
  reply =
      co_await list_tail_page(runtime_, *disk_, *column, request.first_extent_id, listing_permits_);
  reply.status.is_incomplete = is_incomplete;
  co_return co_await commit_column(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column, ListReplicaRequest& request,
                                                  ListReplicaRequest::Reply& reply) {
  ++column->listing_count;
  co_await column->drain_appends();
  // Members that restart together must accept each other's listings before any has compared.
  reply.status.is_incomplete = column->lacks_blocks();
  reply.root = column->root;
  reply.writer = column->writer;
  const bool is_paged = request.page_row_count != 0;
  const uint32_t row_count_max = is_paged ? request.page_row_count : UINT32_MAX;
  size_t page_bytes = 0;
  for (auto entry = column->extents.lower_bound(request.first_extent_id);
       entry != column->extents.end(); ++entry) {
    if (page_bytes >= kReplicaPageBytes.get() || reply.extents.size() == row_count_max) {
      reply.next_extent_id = entry->first;
      break;
    }
    page_bytes += get_encoded_size(reply.extents.emplace_back(entry->second->describe()));
  }
  if (column->get_manifest_stamp() > request.known_manifest_stamp &&
      (!is_paged || !reply.next_extent_id)) {
    reply.manifest = column->manifest_pages.start_reading(*column->manifest, row_count_max);
    reply.omitted_manifest_row_count =
        column->manifest->extents.size() - reply.manifest->extents.size();
  }
  co_return co_await commit_column(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column, WriteRootRequest& request,
                                                  ReplicaReply& /*reply*/) {
  FIRN_CO_RETURN_IF_ERROR(disk_->put_root(*column, request.root));
  disk_->get_scheduler().end_recovery(column->id.volume_id);
  if (column->root->stamp != request.root.stamp ||
      !std::ranges::equal(column->root->bytes.get_span(), request.root.bytes.get_span())) {
    co_return make_stamp_conflict(*column, "root", column->root->stamp, request.root.stamp);
  }
  co_return co_await commit_column(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column, PutManifestRequest& request,
                                                  ReplicaReply& /*reply*/) {
  if (column->get_manifest_stamp() >= request.manifest.stamp &&
      column->manifest->to_manifest() != request.manifest) {
    co_return make_stamp_conflict(*column, "manifest", column->manifest->stamp,
                                  request.manifest.stamp);
  }
  FIRN_CO_RETURN_IF_ERROR(disk_->put_manifest(*column, request.manifest));
  co_await catch_ups_.repeat_catch_up_if_incomplete(column, std::move(request.manifest.extents));
  co_return co_await commit_column(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column,
                                                  CreateColumnRequest& request,
                                                  ReplicaReply& /*reply*/) {
  if (request.root) {
    FIRN_CO_RETURN_IF_ERROR(disk_->put_root(*column, *request.root));
  }
  if (request.label) {
    FIRN_CO_RETURN_IF_ERROR(disk_->put_label(*column, *request.label));
  }
  co_return co_await commit_column(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column,
                                                  DropColumnRequest& /*request*/,
                                                  ReplicaReply& /*reply*/) {
  ++drop_count_;
  last_drop_time_ = runtime_.get_time();
  if (column) {
    disk_->drop_column(*column);
  }
  co_return co_await disk_->commit_metadata();
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column, CopyColumnRequest& request,
                                                  ReplicaReply& reply) {
  const uint32_t version = request.target.state.membership.version;
  if (!is_joining(request.target)) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "disk {} is not a joining member of column {} in version {}",
                         format_id(disk_->get_id()), format_column_id(column->id), version);
  }
  Result<void> result =
      co_await repairer_.copy_column(*column, version, request.may_use_reserve, request.survivor);
  if (column->state.membership.version != version) {
    reply.status.newer_state = column->state;
    result = {};
  }
  co_return result;
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column,
                                                  ScrubColumnRequest& /*request*/,
                                                  ReplicaReply& /*reply*/) {
  co_return co_await repairer_.scrub_column(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column,
                                                  ProveReplicaRequest& request,
                                                  ReplicaReply& /*reply*/) {
  if (!has_saved_states_ || !(column->compared || column->is_proven)) {
    co_return make_error(ErrorCode::Unavailable,
                         "disk {} may be an old image: it has restarted, and not been compared "
                         "with a complete member of column {} since",
                         format_id(disk_->get_id()), format_column_id(column->id));
  }
  if (request.target.state.membership.count_members(MemberState::Joining) > 0) {
    const Result<void> saved = co_await saved_states_->save_state(column->id, request.target.state);
    FIRN_CO_RETURN_IF_ERROR(saved);
  }
  co_return co_await commit_column(*column);
}

}  // namespace firn::storage
