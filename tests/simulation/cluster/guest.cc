#include "simulation/cluster/guest.h"

namespace firn::sim {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kControlTimeout = 10s;

bool is_read_command(nbd::Command command) {
  return command == nbd::Command::Read || command == nbd::Command::BlockStatus;
}

}  // namespace

Guest::Guest(Cluster& cluster, Node& agent, CreateVolumeRequest volume,
             VolumeHistory& volume_history, AttachmentHistory& history,
             AttachVolumeRequest::Reply attachment, SectorLayout layout)
    : cluster_(cluster),
      report_(cluster.get_report()),
      agent_(agent),
      volume_(std::move(volume)),
      volume_history_(volume_history),
      history_(history),
      attachment_(std::move(attachment)),
      layout_(layout),
      boot_id_(agent.get_host().get_boot_id()) {
  tasks_.spawn(run_connections());
}

// Continues after the attachment has ended, to show that its export stays closed.
Task<> Guest::run_connections() {
  Process& client = cluster_.get_client();
  while (true) {
    if (agent_.get_host().is_powered()) {
      const bool was_lost = has_lost_buffer();
      const uint64_t expected_bytes_min = export_bytes_min_;
      auto connection = co_await run_with_timeout(
          client, kControlTimeout,
          NbdConnection::connect(*agent_.guest_process, attachment_.socket_path,
                                 attachment_.export_name, layout_));
      if (connection && was_lost) {
        report_.add_violation("P1: lost attachment={:x} accepted a connection", history_.get_id());
      } else if (connection) {
        connection_ = std::move(*connection);
        export_bytes_ = connection_->get_export_size();
        if (export_bytes_ < expected_bytes_min) {
          report_.add_violation("resize: attachment={:x} has size={}, expected at least {}",
                                history_.get_id(), export_bytes_, expected_bytes_min);
        }
        require_size(export_bytes_);
        co_await use_connection();
      } else if (was_lost) {
        report_.increment_counter("guest.lost_export_refused");
      }
    }
    const bool has_ended = history_.get_successor_start_time() || has_lost_buffer();
    co_await client.sleep_for(cluster_.get_world().draw_delay({1ms, has_ended ? 5s : 100ms}));
  }
}

Task<> Guest::use_connection() {
  is_closing_ = false;
  send_request({.request = {nbd::Command::Read, 0, get_sector_count()}}, {});
  TaskScope receiver;
  receiver.spawn(receive_replies());
  bool has_probed_stale_writer = false;
  while (!is_closing_ && !has_lost_buffer()) {
    if (is_ready_ && history_.get_successor_start_time() &&
        !std::exchange(has_probed_stale_writer, true)) {
      report_.increment_counter("guest.stale_writer_probed");
      submit_request({nbd::Command::Read, 0, 1});
      submit_request({nbd::Command::Write, 0, 1, true});
    }
    co_await cluster_.get_client().wait_for(changed_, kPollInterval);
  }
  spdlog::info("guest of attachment={:x} disconnected", history_.get_id());
  ++failure_count_;
  receiver.cancel();
  connection_.reset();
  pending_requests_.clear();
  is_ready_ = false;
  changed_.notify_all();
}

bool Guest::is_recorded_owner() const {
  return std::ranges::any_of(
      cluster_.list_records<VolumeRecord>(), [&](const VolumeRecord& record) {
        return record.is_attached() && record.attachment->id == history_.get_id();
      });
}

void Guest::stop() {
  tasks_.cancel();
  connection_.reset();
  pending_requests_.clear();
  is_ready_ = false;
  allow_end();
}

void Guest::reconnect() {
  is_closing_ = true;
  is_ready_ = false;
  changed_.notify_all();
}

Task<> Guest::receive_replies() {
  while (!is_closing_) {
    const Result<NbdReply> reply = co_await connection_->receive_reply();
    if (has_error_code(reply, ErrorCode::Corrupt)) {
      report_.add_violation("NBD: {}", reply.error().message);
    }
    if (!reply) {
      reconnect();
    } else if (const auto pending = pending_requests_.extract(reply->cookie)) {
      handle_reply(pending.mapped(), *reply);
      changed_.notify_all();
    } else {
      report_.add_violation("NBD: a reply has the unknown cookie={}", reply->cookie);
    }
  }
}

void Guest::submit_request(const GuestRequest& request) {
  FIRN_CHECK(is_ready_);
  PendingRequest pending{.request = request};
  Buffer payload;
  if (is_read_command(request.command)) {
    pending.read = history_.begin_read(request.first_sector, request.sector_count);
  } else {
    const bool is_write = request.command == nbd::Command::Write;
    const WriteTag tag = is_write && !request.has_zero_payload ? volume_history_.allocate_tag() : 0;
    if (is_write) {
      payload = encode_sectors(tag, request.first_sector, request.sector_count);
    }
    const bool closes_epoch =
        request.force_unit_access ||
        (request.command == nbd::Command::Flush &&
         report_.should_check("P2_flush_closes_epoch", {{"incoming_attachment", is_incoming_}}));
    pending.operation_index =
        history_.record_request({request.first_sector, request.sector_count, tag, closes_epoch});
    spdlog::trace("attachment={:x} operation={} sectors={}+{} tag={} closes_epoch={}",
                  history_.get_id(), pending.operation_index, request.first_sector,
                  request.sector_count, tag, closes_epoch);
  }
  send_request(std::move(pending), std::move(payload));
}

Task<Result<void>> Guest::wait_until_idle(Duration timeout) {
  Process& client = cluster_.get_client();
  const TimePoint deadline = client.get_time() + timeout;
  while (!is_ready_ || !pending_requests_.empty()) {
    if (client.get_time() >= deadline) {
      const Result<VolumeStatus> status = co_await get_status();
      co_return make_error(ErrorCode::Timeout, "is_ready={} pending_count={} status={}", is_ready_,
                           pending_requests_.size(),
                           status ? status->backpressure_reason : status.error().message);
    }
    co_await client.wait_until(changed_, deadline);
  }
  co_return Result<void>();
}

Task<Result<void>> Guest::write_sequentially(Duration request_timeout) {
  const uint32_t request_sectors =
      std::min(cluster_.get_options().volume.undurable_bytes_max, 64 * kKiB) / kSectorBytes;
  for (uint32_t sector = 0; sector < get_sector_count(); sector += request_sectors) {
    const Result<void> idle = co_await wait_until_idle(request_timeout);
    FIRN_CO_RETURN_IF_ERROR(idle);
    submit_request(
        {nbd::Command::Write, sector, std::min(request_sectors, get_sector_count() - sector)});
  }
  co_return co_await wait_until_idle(request_timeout);
}

void Guest::send_request(PendingRequest pending, Buffer payload) {
  const GuestRequest& request = pending.request;
  connection_->send_request({.command = request.command,
                             .flags = request.force_unit_access ? nbd::kFlagFua : uint16_t{0},
                             .cookie = next_cookie_,
                             .offset = request.first_sector * kSectorBytes,
                             .size = static_cast<uint32_t>(request.sector_count * kSectorBytes)},
                            std::move(payload));
  pending.sent_time = report_.get_time();
  pending_requests_.emplace(next_cookie_++, std::move(pending));
}

void Guest::handle_reply(const PendingRequest& pending, const NbdReply& reply) {
  latency_max_ = std::max(latency_max_, report_.get_time() - pending.sent_time);
  ++(reply.status == nbd::Status::Ok ? success_count_ : failure_count_);
  if (reply.status == nbd::Status::Ok && pending.request.command != nbd::Command::Flush &&
      reply.cookie >= first_handled_cookie_) {
    service_handler_();
  }
  if (reply.status != nbd::Status::Ok) {
    handle_error(pending, reply);
  } else if (is_read_command(pending.request.command)) {
    check_read_reply(pending, reply);
  } else {
    spdlog::trace("attachment={:x} acknowledged operation={}", history_.get_id(),
                  pending.operation_index);
    history_.record_acknowledgement(pending.operation_index);
    is_incoming_ &= pending.request.command == nbd::Command::Flush;
  }
}

void Guest::handle_error(const PendingRequest& pending, const NbdReply& reply) {
  report_.increment_counter("guest.request_refused");
  // A suspended guest that reconnects may find the volume handed over. It retries if it continues.
  const bool is_suspended_reconnect = is_suspended_ && !is_ready_;
  // A request to end the attachment excuses nothing until it has taken effect.
  const bool was_store_replaced = cluster_.get_world().get_metadata_service().was_replaced();
  if (report_.should_check("P5_refusal", {{"agent_power_loss", has_lost_buffer()},
                                          {"attachment_ended", may_end_ && !is_recorded_owner()},
                                          {"metadata_loss", may_end_ && was_store_replaced},
                                          {"suspended_reconnect", is_suspended_reconnect}})) {
    report_.add_violation("P5: live attachment={:x} refused command={} with status={}: {}",
                          history_.get_id(), std::to_underlying(pending.request.command),
                          std::to_underlying(reply.status), reply.error_message);
  }
  if (!is_read_command(pending.request.command)) {
    history_.record_refusal(pending.operation_index);
  } else if (!pending.read) {
    reconnect();
  }
}

void Guest::check_read_reply(const PendingRequest& pending, const NbdReply& reply) {
  const GuestRequest& request = pending.request;
  SectorImage image = decode_sectors(reply.data.get_span(), request.first_sector);
  std::vector<std::optional<WriteTag>> sectors(image.begin(), image.end());
  for (const AllocationRun& run : reply.runs) {
    sectors.insert(sectors.end(), run.size / kSectorBytes,
                   run.allocated ? std::nullopt : std::optional<WriteTag>(0));
  }
  const size_t sector_count_min = request.command == nbd::Command::Read ? request.sector_count : 1;
  if (sectors.size() < sector_count_min || sectors.size() > request.sector_count) {
    report_.add_violation("NBD: a reply covers {} of {} sectors", sectors.size(),
                          request.sector_count);
  } else if (pending.read) {
    history_.check_read(*pending.read, sectors);
  } else {
    spdlog::info("guest of attachment={:x} read the volume", history_.get_id());
    report_.increment_counter(history_.get_base_image().empty() ? "guest.recovery_verified"
                                                                : "guest.reconnection_verified");
    history_.check_answer_time(pending.sent_time);
    image.resize(volume_.size_bytes / kSectorBytes);
    volume_history_.check_image(history_, image);
    is_ready_ = !is_closing_;
  }
}

Task<Result<VolumeStatus>> Guest::get_status() {
  const size_t applied_count = history_.get_applied_count();
  const GetVolumeStatusRequest request{.name = volume_.name};
  const Result<VolumeStatus> status = co_await cluster_.call(agent_, request, kControlTimeout);
  FIRN_CO_RETURN_IF_ERROR(status);
  if (status->attachment_id != history_.get_id()) {
    co_return make_error(ErrorCode::NotFound, "the agent has another attachment");
  }
  history_.record_acknowledged_epoch(applied_count, status->acknowledged_epoch);
  history_.record_durable_epoch(status->durable_epoch);
  if (status->undurable_bytes > cluster_.get_options().volume.undurable_bytes_max) {
    report_.add_violation("P3: the status reports undurable_bytes={}", status->undurable_bytes);
  }
  co_return status;
}

Task<Result<void>> Guest::sync_volume() {
  const size_t applied_count = history_.get_applied_count();
  const SyncVolumeRequest request{.name = volume_.name, .attachment_id = history_.get_id()};
  const Result<DurableEpochReply> reply = co_await cluster_.call(agent_, request, kControlTimeout);
  FIRN_CO_RETURN_IF_ERROR(reply);
  history_.record_saved_count(applied_count);
  history_.record_durable_epoch(reply->durable_epoch);
  co_return Result<void>();
}

Task<Result<void>> Guest::wait_for_epoch(uint64_t epoch) {
  const WaitForEpochRequest request{volume_.name, history_.get_id(), epoch};
  const Result<DurableEpochReply> reply = co_await cluster_.call(agent_, request, kControlTimeout);
  FIRN_CO_RETURN_IF_ERROR(reply);
  history_.record_durable_epoch(std::max(epoch, reply->durable_epoch));
  co_return Result<void>();
}

}  // namespace firn::sim
