#include "volume/volume.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "runtime/request_timer.h"
#include "volume/recovery/recovery.h"
#include "volume/snapshot/mirror_space.h"

namespace firn {
namespace {

constexpr size_t kUnreadableRangeCountMax = 1024;
constexpr size_t kRecentSyncCountMax = 1024;
// Longer than the interval at which the destination of a migration asks for the root.
constexpr Duration kHandoverExpectationDuration = 10s;
// A shorter outage of the lease is reported only if a write waits for its admission.
constexpr Duration kReportedLeaseOutageMin = 1s;

// Keeps a range whole if its split would exceed kUnreadableRangeCountMax.
void subtract_range(std::vector<ByteRange>& ranges, ByteRange removed) {
  const uint64_t removed_end = removed.offset + removed.size;
  std::vector<ByteRange> remainders;
  size_t range_count = ranges.size();
  for (const ByteRange& range : ranges) {
    const uint64_t end = range.offset + range.size;
    const bool has_head = range.offset < removed.offset;
    const bool has_tail = removed_end < end;
    if (std::max(range.offset, removed.offset) >= std::min(end, removed_end) ||
        (has_head && has_tail && ++range_count > kUnreadableRangeCountMax)) {
      remainders.push_back(range);
      continue;
    }
    if (has_head) {
      remainders.push_back({range.offset, removed.offset - range.offset});
    }
    if (has_tail) {
      remainders.push_back({removed_end, end - removed_end});
    }
  }
  ranges = std::move(remainders);
}

// Includes absent members, because the controller may have activated one since.
std::vector<DiskId> list_unreachable_disks(const VolumeStore& store, TimePoint now) {
  constexpr Duration kSilenceMin = 2s;  // A disk under load often misses the redirect deadline.
  std::set<DiskId> disk_ids;
  for (uint32_t index = 0; index < store.columns.size(); ++index) {
    for (const ColumnMember& member : store.columns.get_membership(index).members) {
      const DiskHealth& health = store.environment.disks.get_health(member.disk_id);
      if (!health.reachable || health.get_silence(RpcLane::Normal, now) >= kSilenceMin) {
        disk_ids.insert(member.disk_id);
      }
    }
  }
  return {disk_ids.begin(), disk_ids.end()};
}

}  // namespace

Volume::Volume(VolumeEnvironment environment, const VolumeRecord& record,
               std::unique_ptr<WriteBuffer> buffer)
    : store_(environment, record),
      runtime_(environment.runtime),
      buffer_(std::move(buffer)),
      flush_mode_(record.flush_mode),
      ended_attachments_(record.ended_attachments) {
  initial_write_unix_us_ = record.attachment ? record.attachment->last_write_unix_us : 0;
  store_.writer.get_replicator().set_flush_mode(flush_mode_);
}

Task<Result<Volume::Recovery>> Volume::recover(std::shared_ptr<ChunkCache> preloaded_map) {
  const bool is_handover = preloaded_map != nullptr;
  store_.pager.set_cache(std::move(preloaded_map));
  Recovery recovery;
  const Result<void> result =
      co_await run_recovery_step(store_, run_recovery(recovery, is_handover));
  FIRN_CO_RETURN_IF_ERROR(result);
  if (!store_.map.has_uncounted_pages()) {
    store_.pager.set_cache(nullptr);
  }
  co_return recovery;
}

Task<Result<void>> Volume::run_recovery(Recovery& recovery, bool is_handover) {
  Result<RecoveredState> state = co_await recover_store(store_, RecoveryMode::Exact);
  FIRN_CO_RETURN_IF_ERROR(state);
  FIRN_CO_RETURN_IF_ERROR(state->replay.completeness);
  // The first root of a volume has no size.
  const uint64_t root_size_bytes = state->root.settings.size_bytes;
  initial_size_bytes_ = root_size_bytes != 0 ? root_size_bytes : store_.size_bytes;
  recovery.fence = state->fence;
  recovery.is_lease_wait_pending = store_.columns.is_lease_wait_pending();

  // Sequence numbers and epochs continue only within an attachment.
  uint64_t recovered_write_unix_us = 0;
  const bool resumed = state->attachment_id == buffer_->get_attachment_id();
  // A failed attach or an export has changed nothing, and has not told what it recovered.
  const auto previous =
      std::ranges::find(ended_attachments_, state->attachment_id, &EndedAttachment::id);
  const bool is_recovery_unreported = state->root.predecessor && state->replay.cut.sequence == 0 &&
                                      previous != ended_attachments_.end() &&
                                      previous->had_no_client;
  if (resumed || is_recovery_unreported) {
    recovery.predecessor = state->root.predecessor;
    recovered_write_unix_us = state->root.predecessor_write_unix_us;
  } else if (recovery.is_lease_wait_pending) {
    recovery.predecessor = {state->attachment_id, state->replay.cut.epoch};
    recovered_write_unix_us = state->replay.write_unix_us;
  }
  const Watermark watermark = resumed ? state->replay.cut : Watermark{};
  if (watermark.sequence < buffer_->get_durable_sequence() ||
      watermark.sequence > buffer_->get_committed_sequence() ||
      (!resumed && buffer_->get_committed_sequence() > 0)) {
    co_return make_error(ErrorCode::DataLoss,
                         "the log does not match the write buffer: recovered_sequence={} "
                         "durable_sequence={} committed_sequence={}",
                         watermark.sequence, buffer_->get_durable_sequence(),
                         buffer_->get_committed_sequence());
  }
  // After a rollback of the metadata store, the record may lack a later attachment.
  if (const AttachmentId origin_id = buffer_->get_content_origin();
      !resumed && origin_id != 0 && origin_id != state->attachment_id) {
    buffer_->invalidate_file();
    co_return make_error(ErrorCode::Fenced,
                         "volume {} has the content of attachment {}, but the guest has seen that "
                         "of attachment {}",
                         store_.name, format_id(state->attachment_id), format_id(origin_id));
  }

  monitor_.emplace(store_.environment, store_.columns);
  const Result<void> rewritten = co_await rewrite_unreplicated_tail(store_, state->replay);
  FIRN_CO_RETURN_IF_ERROR(rewritten);
  log_.emplace(store_, *buffer_,
               LogPosition{.watermark = watermark, .write_unix_us = state->replay.write_unix_us});
  reader_.set_log(*log_);
  checkpointer_.emplace(store_, LogView(*log_), buffer_->get_attachment_id(), recovery.predecessor,
                        recovered_write_unix_us);
  // A guest waits for a handover, and writing a directory is the longest step of its recovery.
  // On full disks, a directory per attach would take the slots that freeing space needs.
  const bool is_full = store_.columns.is_full();
  if ((is_handover || is_full) && state->is_map_unchanged()) {
    co_await checkpointer_->commit_recovered_directory(state->root);
    if (!is_full) {
      tasks_.spawn(checkpointer_->write_checkpoint());
    }
  } else {
    co_await checkpointer_->write_checkpoint();
  }

  // A handover must not look like a write, because the guest may have been saved before it.
  if (const auto source = std::ranges::find(ended_attachments_, buffer_->get_content_origin(),
                                            &EndedAttachment::id);
      !resumed && source != ended_attachments_.end()) {
    initial_write_unix_us_ = source->last_write_unix_us;
  }
  buffer_->set_content_origin(buffer_->get_attachment_id());
  buffer_->set_durable_sequence(watermark.sequence);
  // Their age is unknown, so nothing is acknowledged until they are durable.
  const TimePoint expired_time = runtime_.get_time() - store_.environment.options.undurable_age_max;
  uint64_t logged_write_unix_us = resumed ? state->replay.write_unix_us : 0;
  for (BufferedPiece& buffered : buffer_->take_recovered_pieces()) {
    if (!buffered.piece.is_within(store_.size_bytes)) {
      co_return make_error(ErrorCode::Corrupt, "the write buffer exceeds volume {}: sector={}",
                           store_.name, buffered.piece.sector);
    }
    if (buffered.piece.sequence > watermark.sequence) {
      logged_write_unix_us = buffered.piece.sector_count == 0 ? logged_write_unix_us : 0;
      last_write_ = {.sequence = buffered.piece.sequence, .epoch = buffered.piece.epoch};
      log_->append(std::move(buffered), expired_time, /*has_credit=*/true);
    }
  }
  if (initial_write_unix_us_ == 0) {
    // A resume without an earlier write must not look like a write.
    const bool is_known = logged_write_unix_us != 0 || (resumed && !buffer_->may_have_written());
    initial_write_unix_us_ = is_known ? logged_write_unix_us : runtime_.get_unix_time() / 1us;
  }
  snapshots_.emplace(store_, LogView(*log_), *checkpointer_).get_sweeper().start();
  maintenance_.emplace(store_, store_.size_bytes, *log_, *checkpointer_);
  memory_.emplace(store_, *log_, *buffer_);
  admission_.emplace(store_, *log_, *buffer_, *maintenance_, *memory_);
  tasks_.spawn(forward_notifications(store_.columns.get_lease_condition()));
  tasks_.spawn(forward_notifications(maintenance_->get_progress_condition()));
  last_early_sequence_ = buffer_->get_committed_sequence();
  tasks_.spawn(
      store_.columns.get_drain_responder().send_reports([this] { return get_drain_report(); }));
  co_return Result<void>{};
}

// Lets operations wait for all kinds of progress on the log's condition.
Task<> Volume::forward_notifications(Condition& source) {
  while (true) {
    co_await source.wait();
    log_->get_durable_condition().notify_all();
  }
}

Task<Result<Buffer>> Volume::read(uint64_t offset, uint64_t size, ReadLookup* lookup,
                                  ScatterList output) {
  ActiveRequest request(*this);
  const RequestTimer timer(runtime_, reads_, size);
  Result<Buffer> content = co_await reader_.read(offset, size, lookup, output);
  const Result<void> lease = co_await wait_for_lease();
  FIRN_CO_RETURN_IF_ERROR(lease);
  if (!content) {
    spdlog::error("volume {}: cannot read offset={} size={}: {}", store_.name, offset, size,
                  content.error().message);
    record_unreadable_range({offset, size});
  } else if (!unreadable_ranges_.empty()) {
    subtract_range(unreadable_ranges_, {offset, size});
  }
  co_return content;
}

Task<Result<std::vector<AllocationRun>>> Volume::get_allocation(uint64_t offset, uint64_t size,
                                                                size_t run_count_max) {
  ActiveRequest request(*this);
  Result<std::vector<AllocationRun>> runs =
      co_await reader_.get_allocation(offset, size, run_count_max);
  FIRN_CO_RETURN_IF_ERROR(runs);
  const Result<void> lease = co_await wait_for_lease();
  FIRN_CO_RETURN_IF_ERROR(lease);
  co_return runs;
}

Task<Result<void>> Volume::write(uint64_t offset, WritePayload payload, bool flush,
                                 ConnectionId connection_id) {
  const uint64_t size = payload.size();
  return run_operation(
      {OperationKind::Write, offset, size, std::move(payload), flush, connection_id});
}

Task<Result<void>> Volume::write_zeroes(uint64_t offset, uint64_t size, bool flush,
                                        ConnectionId connection_id) {
  return run_operation({OperationKind::Zero, offset, size, {}, flush, connection_id});
}

Task<Result<void>> Volume::flush(ConnectionId connection_id) {
  return run_operation({OperationKind::Flush, 0, 0, {}, true, connection_id});
}

Task<Result<void>> Volume::run_operation(Operation operation) {
  co_return co_await submit(operation);
}

Task<Result<void>> Volume::submit(Operation& operation) {
  ActiveRequest request(*this);
  request.is_query = false;
  const RequestTimer timer(runtime_, operation.kind == OperationKind::Flush ? flushes_ : writes_,
                           operation.payload.size());
  const bool is_durable_flush = operation.flush && flush_mode_ == FlushMode::Durable;
  bool must_drain = operation.is_buffered;
  if (!operation.is_buffered) {
    OperationPiece piece{.sector = operation.offset / kSectorBytes,
                         .sector_count = static_cast<uint32_t>(operation.size / kSectorBytes),
                         .kind = operation.kind,
                         .ends_epoch = operation.flush};
    StagedWrite staged;
    stager_.stage_write(staged, operation.offset, operation.payload,
                        store_.writer.get_payload_bytes_max(), operation.connection_id);
    if (stager_.must_wait(staged)) {
      co_await stager_.wait_for_fills(staged);
    }
    const Result<Admission::Decision> decision =
        co_await admission_->admit(piece, operation.payload);
    if (!decision) {
      co_return record_refusal(forward_error(decision));
    }
    if (!append_operation(piece, std::exchange(operation.payload, {}), *decision,
                          operation.connection_id, &staged)) {
      admission_->cancel_admission();
      co_return make_error(ErrorCode::Closed, "the connection has failed: offset={} size={}",
                           operation.offset, operation.size);
    }
    operation.is_buffered = true;
    std::optional<LateReason> late_reason;
    if (is_durable_flush) {
      late_reason = LateReason::DurableMode;
    } else if (!decision->has_reserved_space) {
      late_reason = LateReason::Space;
    } else if (!decision->has_credit) {
      late_reason = LateReason::Credit;
    } else if (store_.columns.get_drain_responder().is_draining(decision->time)) {
      late_reason = LateReason::ForcedAttach;
    } else if (decision->exceeds_byte_limit) {
      late_reason = LateReason::ZeroedBytes;
    } else if (operation.flush && early_flush_handler_ &&
               last_write_.sequence > log_->get_durable_position().watermark.sequence &&
               !early_flush_handler_(last_write_.epoch)) {
      late_reason = LateReason::OtherVolume;
    }
    if (late_reason) {
      must_drain = true;
      late_acknowledgements_.record_operation(
          *late_reason, log_->get_appended_position().watermark.sequence, decision->time);
    } else {
      last_early_sequence_ = log_->get_appended_position().watermark.sequence;
    }
    if (staged.is_filling()) {
      co_await stager_.wait_for_overdue_fill(staged);
    }
  }
  if (must_drain) {
    runtime_.expect_completion(store_.columns.get_typical_latency());
    const Result<void> saved = co_await drain();
    FIRN_CO_RETURN_IF_ERROR(record_refusal(saved));
  }
  while (operation.flush && log_->are_flushes_held() && check_health()) {
    co_await log_->get_durable_condition().wait();
  }
  co_return record_refusal(co_await wait_for_lease());
}

// A metadata rebuild fences a writer without ending its attachment. After a refused write, that
// attachment must not resume and accept later ones (P5).
Result<void> Volume::record_refusal(Result<void> result) {
  if (!result && !is_interrupted_) {
    buffer_->invalidate_file();
  }
  return result;
}

void Volume::interrupt_operations(Error error) {
  is_interrupted_ = true;
  fail(std::move(error));
}

bool Volume::has_queries() {
  return std::ranges::any_of(requests_, &ActiveRequest::is_query);
}

bool Volume::append_operation(OperationPiece operation, WritePayload payload,
                              const Admission::Decision& decision, ConnectionId connection_id,
                              StagedWrite* staged) {
  const Watermark& previous = log_->get_appended_position().watermark;
  operation.sequence = previous.sequence + 1;
  operation.epoch = previous.epoch + 1;
  operation.ends_operation = true;
  const uint64_t payload_bytes = payload.size();
  BufferedPieces pieces = buffer_->append(
      operation, std::move(payload), store_.writer.get_payload_bytes_max(),
      [connection_id] { return connection_id == kSoleConnectionId || connection_id->may_commit(); },
      staged);
  if (pieces.empty()) {
    return false;
  }
  for (BufferedPiece& buffered : pieces) {
    log_->append(std::move(buffered), decision.time, decision.has_credit,
                 decision.exceeds_byte_limit);
  }
  if (operation.sector_count != 0) {
    last_write_time_ = decision.time;
    last_write_ = {.sequence = operation.sequence, .epoch = operation.epoch};
  }
  if (!unreadable_ranges_.empty()) {
    subtract_range(unreadable_ranges_,
                   {operation.sector * kSectorBytes, operation.sector_count * kSectorBytes});
  }
  written_bytes_ += payload_bytes;
  zeroed_bytes_ += operation.sector_count * kSectorBytes - payload_bytes;
  return true;
}

Task<Result<void>> Volume::sync(std::optional<uint64_t> sync_id) {
  while (true) {
    FIRN_CO_RETURN_IF_ERROR(check_health());
    // A request and its retry may both be waiting for admission.
    if (!closes_epochs_ || (sync_id && std::ranges::count(recent_sync_ids_, *sync_id) != 0)) {
      co_return co_await drain();
    }
    const TimePoint now = runtime_.get_time();
    if (admission_->try_admit_flush(now)) {
      append_operation({.kind = OperationKind::Flush, .ends_epoch = true}, {}, {.time = now});
      if (sync_id) {
        recent_sync_ids_.push_front(*sync_id);
        recent_sync_ids_.resize(std::min(recent_sync_ids_.size(), kRecentSyncCountMax));
      }
      co_return co_await drain();
    }
    co_await runtime_.wait_for(log_->get_durable_condition(), Admission::kPollInterval);
  }
}

Task<Result<void>> Volume::wait_for_epoch(uint64_t epoch) {
  while (get_durable_epoch() < epoch) {
    FIRN_CO_RETURN_IF_ERROR(check_health());
    co_await log_->get_durable_condition().wait();
  }
  co_return Result<void>{};
}

Task<Result<void>> Volume::drain() {
  const uint64_t sequence = log_->get_appended_position().watermark.sequence;
  log_->request_send();
  while (log_->get_durable_position().watermark.sequence < sequence) {
    FIRN_CO_RETURN_IF_ERROR(check_health());
    co_await log_->get_durable_condition().wait();
  }
  co_return Result<void>{};
}

Task<Result<SnapshotState>> Volume::change_snapshots(SnapshotChange change) {
  const bool is_creation = change.action == SnapshotAction::Create;
  if (store_.import && !change.is_by_importer &&
      (is_creation || change.action == SnapshotAction::PrepareGroup)) {
    co_return make_error(ErrorCode::Conflict, "volume {} is being imported", store_.name);
  }
  if (is_creation) {
    const Result<void> saved = co_await drain();
    FIRN_CO_RETURN_IF_ERROR(saved);
  }
  co_return co_await snapshots_->apply_change(std::move(change));
}

Task<> Volume::write_final_checkpoint(Duration timeout) {
  co_await maintenance_->stop_cleaning();
  // A volume without an extent has not changed since its recovered root.
  if (store_.columns.is_full() && store_.extents.get_occupied_bytes() == 0) {
    co_return;
  }
  // A checkpoint must not be cancelled, so it runs on after the timeout.
  is_final_checkpoint_written_ = false;
  tasks_.spawn(run_final_checkpoint(/*is_handover=*/false));
  // A task that skips the checkpoint can complete without suspending.
  if (!is_final_checkpoint_written_) {
    co_await runtime_.wait_for(final_checkpoint_written_, timeout);
  }
}

Task<> Volume::write_handover_checkpoint(Duration timeout) {
  const TimePoint deadline = runtime_.get_time() + timeout;
  const GenerationStamp previous_stamp = get_committed_root().stamp;
  const uint64_t sequence = log_->get_durable_position().watermark.sequence;
  tasks_.spawn(run_final_checkpoint(/*is_handover=*/true));
  while ((get_committed_root().stamp == previous_stamp ||
          get_committed_root().start.sequence < sequence) &&
         runtime_.get_time() < deadline) {
    co_await runtime_.wait_until(checkpointer_->get_commit_condition(), deadline);
  }
}

void Volume::expect_handover() {
  maintenance_->postpone_checkpoints(runtime_.get_time() + kHandoverExpectationDuration);
}

void Volume::set_paused(bool paused) {
  is_paused_ = paused;
  apply_pause();
}

PauseVolumeRequest::Reply Volume::pause_temporarily() {
  if (!std::exchange(pause_deadline_, runtime_.get_time() + PauseVolumeRequest::kDuration)) {
    tasks_.spawn(run_temporary_pause());
  }
  log_->request_send();
  const uint64_t sequence = log_->get_durable_position().watermark.sequence;
  return {sequence == log_->get_appended_position().watermark.sequence, sequence};
}

Task<> Volume::run_temporary_pause() {
  apply_pause();
  while (runtime_.get_time() < *pause_deadline_) {
    co_await runtime_.sleep_until(*pause_deadline_);
  }
  pause_deadline_.reset();
  apply_pause();
}

void Volume::apply_pause() {
  const bool paused = is_paused_ || pause_deadline_;
  admission_->set_paused(paused);
  // A checkpoint now lengthens the pause.
  store_.map.set_rewrites_deferred(is_paused_);
  store_.columns.get_lease_condition().notify_all();
}

Task<> Volume::run_final_checkpoint(bool is_handover) {
  // On full disks, a map extent per detach would take the slots that freeing space needs.
  const bool is_full = store_.columns.is_full();
  for (uint32_t index = 0; index < store_.extents.get_extents().size(); ++index) {
    const Extent& extent = store_.extents.get(index);
    if (extent.open && !(is_full && extent.kind == ExtentKind::Map)) {
      store_.extents.close(index);
    }
  }
  if (!is_full || is_handover || !checkpointer_->is_current()) {
    co_await checkpointer_->write_checkpoint();
  }
  co_await checkpointer_->wait_for_manifests();
  is_final_checkpoint_written_ = true;
  final_checkpoint_written_.notify_all();
}

Result<void> Volume::apply_settings(const VolumeRecord& record) {
  // A successor that has read a smaller size would reject log entries beyond it as corrupt.
  if (record.id != store_.id || record.generation != store_.columns.get_generation()) {
    return make_error(ErrorCode::Fenced,
                      "volume {} has a newer writer: own_generation={} current_generation={}",
                      store_.name, store_.columns.get_generation(), record.generation);
  }
  store_.columns.detect_added_columns(record);
  flush_mode_ = record.flush_mode;
  store_.writer.get_replicator().set_flush_mode(flush_mode_);
  if (record.size_bytes > store_.size_bytes) {
    store_.size_bytes = record.size_bytes;
    store_.map.grow(store_.size_bytes);
    tasks_.spawn(checkpointer_->commit_size());
  }
  return {};
}

Task<Result<void>> Volume::wait_for_size() {
  const TimePoint deadline = runtime_.get_time() + store_.environment.options.recovery_timeout;
  while (get_size() < store_.size_bytes) {
    FIRN_CO_RETURN_IF_ERROR(check_health());
    if (runtime_.get_time() >= deadline) {
      co_return make_error(ErrorCode::Unavailable, "volume {} has not saved size_bytes={} yet",
                           store_.name, store_.size_bytes);
    }
    co_await runtime_.wait_for(checkpointer_->get_commit_condition(), Admission::kPollInterval);
  }
  co_return Result<void>{};
}

Task<> Volume::wait_for_failure() {
  while (check_health()) {
    co_await store_.columns.get_lease_condition().wait();
  }
}

Task<> Volume::wait_for_renewal() {
  while (check_health() && !store_.columns.is_renewal_due()) {
    co_await store_.columns.get_lease_condition().wait();
  }
}

Task<Result<void>> Volume::wait_for_lease() {
  while (check_health() &&
         (admission_->is_paused() || runtime_.get_time() >= store_.columns.get_lease_expiry())) {
    co_await store_.columns.get_lease_condition().wait();
  }
  co_return check_health();
}

DrainReport Volume::get_drain_report() const {
  const uint64_t sequence = log_->get_durable_position().watermark.sequence;
  return {.durable_sequence = sequence, .is_saved = sequence >= last_early_sequence_};
}

void Volume::record_unreadable_range(ByteRange range) {
  if (unreadable_ranges_.size() < kUnreadableRangeCountMax &&
      std::ranges::count(unreadable_ranges_, range) == 0) {
    unreadable_ranges_.push_back(range);
  }
}

VolumeStatus Volume::get_status() const {
  const TimePoint now = runtime_.get_time();
  VolumeStatus status{
      .attachment_id = buffer_->get_attachment_id(),
      .generation = store_.columns.get_generation(),
      .acknowledged_epoch = log_->get_appended_position().watermark.epoch,
      .durable_epoch = get_durable_epoch(),
      // After a restart, the ranges include zeroings that were never acknowledged.
      .undurable_bytes = std::min(log_->get_undurable_range_bytes(),
                                  store_.environment.options.undurable_bytes_max),
      .durability_lag_seconds = to_seconds(log_->get_acknowledged_lag(now)),
      .live_bytes = store_.map.get_live_bytes(),
      .stored_bytes = store_.extents.get_stored_bytes(),
      .unreadable_ranges = unreadable_ranges_,
      .written_bytes = written_bytes_,
      .zeroed_bytes = zeroed_bytes_,
      .appended_bytes = store_.writer.get_allocator().get_appended_bytes(),
      .relayed_bytes = store_.writer.get_relayed_bytes(),
      .cleaned_bytes = maintenance_->get_cleaner().get_cleaned_bytes(),
      .compacted_bytes = maintenance_->get_cleaner().get_compacted_bytes(),
      .checkpoint_count = checkpointer_->get_checkpoint_count(),
      .redirect_count = store_.writer.get_redirect_count(),
      .hedged_read_count = store_.reader.get_hedged_read_count(),
      .durability_lag_buckets = log_->get_lag_histogram().list_buckets(),
      .durability_lag_max_seconds = to_seconds(log_->get_lag_histogram().get_maximum()),
      .checkpoint_running = checkpointer_->is_running(),
      .cleaner_running = maintenance_->get_cleaner().is_running(),
      .map_memory_bytes = store_.map.get_memory_usage().used_bytes,
      .buffer_memory_bytes = buffer_->get_allocated_bytes(),
      .map_load_count = store_.pager.get_load_count(),
      .map_counting = store_.map.has_uncounted_pages(),
      .reads = reads_,
      .writes = writes_,
      .flushes = flushes_,
      .column_garbage_bytes = SpaceView(store_).list_column_garbage(),
      .backpressure_seconds = to_seconds(admission_->get_wait_time(now)),
      .slow_disk_ids = store_.columns.list_slow_disks(now)};
  if (const std::optional<BackpressureReason> reason = admission_->get_backpressure_reason(now)) {
    status.backpressure_reason = get_reason_name(*reason);
  } else if ((!requests_.empty() || log_->get_oldest_undurable_time()) &&
             monitor_->get_lease_outage_duration(now) >= kReportedLeaseOutageMin) {
    status.backpressure_reason = get_reason_name(BackpressureReason::LeaseExpired);
  } else if (late_acknowledgements_.is_waiting(log_->get_durable_position().watermark.sequence)) {
    status.backpressure_reason = get_reason_name(BackpressureReason::UndurableLimit);
    status.backpressure_seconds = to_seconds(log_->get_durability_lag(now));
  }
  for (uint32_t index = 0; index < store_.columns.size(); ++index) {
    const auto& write_set = store_.columns.get_write_set(index);
    const auto is_silent = [&](const ColumnSet::Replica& replica) {
      return store_.columns.is_silent(replica, now);
    };
    status.whole_column_count +=
        write_set.size() >= 3 && std::ranges::none_of(write_set, is_silent) ? 1 : 0;
  }
  status.late_acknowledgement_count = late_acknowledgements_.get_count();
  status.late_operation_counts = late_acknowledgements_.list_counts();
  status.acknowledges_late =
      late_acknowledgements_.is_recent(log_->get_durable_position().watermark.sequence, now);
  status.unreachable_disk_ids = list_unreachable_disks(store_, now);
  status.snapshot_bytes = store_.extents.get_retained_space().charged_bytes;
  status.mirror_snapshot_bytes = get_mirror_snapshot_bytes(store_);
  if (!status.map_counting) {
    status.column_allocated_bytes = store_.extents.get_column_allocated_bytes();
    status.column_live_bytes = store_.extents.get_column_live_bytes();
  }
  status.used_bytes = SpaceView(store_).get_used_bytes();
  status.recovered_write_unix_us = get_committed_root().predecessor_write_unix_us;
  status.last_write_unix_us = last_write_time_
                                  ? (runtime_.get_unix_time() - (now - *last_write_time_)) / 1us
                                  : initial_write_unix_us_;
  return status;
}

}  // namespace firn
