#include "simulation/cluster/migration.h"

#include "agent/ownership.h"
#include "rpc/migration_messages.h"

namespace firn::sim {
namespace {

constexpr Duration kStepTimeout = 5s;

Task<Result<void>> read_and_flush(Report& report, Guest& source, Node& destination,
                                  AttachVolumeRequest::Reply incoming) {
  const auto connection = co_await NbdConnection::connect(
      *destination.guest_process, incoming.socket_path, incoming.export_name, source.get_layout());
  FIRN_CO_RETURN_IF_ERROR(connection);
  const uint32_t sector_count = std::min<uint64_t>(source.get_sector_count(),
                                                   (*connection)->get_export_size() / kSectorBytes);
  const PendingRead read = source.get_history().begin_read(0, sector_count);
  (*connection)
      ->send_request({.command = nbd::Command::Read,
                      .size = static_cast<uint32_t>(sector_count * kSectorBytes)});
  const Result<NbdReply> reply = co_await (*connection)->receive_reply();
  FIRN_CO_RETURN_IF_ERROR(reply);
  // After a detach of the source, the destination may have had another guest.
  if (report.should_check("P4_destination_read", {{"may_have_ended", source.may_have_ended()}})) {
    const SectorImage image = decode_sectors(reply->data.get_span(), 0);
    if (image.size() != sector_count) {
      co_return make_error(ErrorCode::Corrupt, "a read failed: {}", reply->error_message);
    }
    source.get_history().check_read(read, {image.begin(), image.end()});
  }
  (*connection)->send_request({.command = nbd::Command::Flush});
  const Result<NbdReply> flushed = co_await (*connection)->receive_reply();
  FIRN_CO_RETURN_IF_ERROR(flushed);
  co_return Result<void>();
}

Clock::Timer sleep_randomly(Cluster& cluster) {
  World& world = cluster.get_world();
  return cluster.get_client().sleep_for(
      world.draw_delay({0ms, world.draw_boolean(0.6) ? 10ms : 1000ms}));
}

}  // namespace

Task<Result<void>> Migration::open_destination(bool is_provisional) {
  const AttachmentId source_id = source_.get_history().get_id();
  spdlog::info("migrating attachment={:x} to {}", source_id, destination_.get_name());
  const bool had_successor = source_.get_history().get_successor_start_time().has_value();
  destination_boot_id_ = destination_.get_host().get_boot_id();
  const OpenIncomingRequest request{
      .name = volume_.get_volume().name, .source_id = source_id, .is_provisional = is_provisional};
  const auto reply = co_await cluster_.call(destination_, request, kStepTimeout);
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (cluster_.get_report().evaluate_check("P1_migration_source", had_successor)) {
    cluster_.get_report().add_violation("P1: the guest of ended attachment={:x} may migrate",
                                        source_id);
  }
  source_.get_history().mark_migration_source();
  incoming_ = *reply;
  co_return Result<void>();
}

Task<Result<void>> Migration::probe_destination() {
  if (source_.get_history().get_base_image().empty() || !destination_.get_host().is_powered()) {
    co_return make_error(ErrorCode::Unavailable, "a guest has not started");
  }
  volume_.expect_probe_flush(incoming_.attachment_id);
  const Result<void> result = co_await run_with_timeout(
      cluster_.get_client(), kStepTimeout,
      read_and_flush(cluster_.get_report(), source_, destination_, incoming_));
  if (has_error_code(result, ErrorCode::Corrupt)) {
    cluster_.get_report().add_violation("P5: incoming attachment={:x}: {}", incoming_.attachment_id,
                                        result.error().message);
  }
  cluster_.get_report().increment_counter("migration.probed", result ? 1 : 0);
  co_return result;
}

Task<Result<Guest*>> Migration::switch_over() {
  source_.set_suspended(true);
  const Result<void> drained = co_await source_.wait_until_idle(kStepTimeout);
  FIRN_CO_RETURN_IF_ERROR(drained);
  source_.submit_request({nbd::Command::Flush});
  const Result<void> flushed = co_await source_.wait_until_idle(kStepTimeout);
  FIRN_CO_RETURN_IF_ERROR(flushed);
  if (destination_.get_host().get_boot_id() != destination_boot_id_ || !is_pending()) {
    co_return make_error(ErrorCode::Closed, "the migration has ended");
  }
  spdlog::info("switching over to attachment={:x}", incoming_.attachment_id);
  destination_guest_ = &volume_.add_incoming_guest(source_, destination_, incoming_);
  co_return destination_guest_;
}

Task<Result<void>> Migration::force_handover() {
  source_.allow_end();
  const HandOverRequest request{volume_.get_volume().name, source_.get_history().get_id(),
                                incoming_.attachment_id};
  const Result<EmptyReply> reply = co_await cluster_.call(source_.get_agent(), request, 20s);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

Task<Result<void>> Migration::detach(Node& agent, AttachmentId attachment_id) {
  spdlog::info("detaching attachment={:x}", attachment_id);
  const DetachVolumeRequest request{volume_.get_volume().name, true, attachment_id};
  const Result<EmptyReply> reply = co_await cluster_.call(agent, request, kStepTimeout);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

Task<Result<void>> Migration::detach_source() {
  source_.allow_end();
  return detach(source_.get_agent(), source_.get_history().get_id());
}

Task<Result<void>> Migration::detach_destination() {
  if (destination_guest_ != nullptr) {
    destination_guest_->allow_end();
  }
  // After a detach of the source, an attach gives this attachment to a new guest.
  if (Guest& guest = *volume_.get_guest();
      guest.get_history().get_id() == incoming_.attachment_id) {
    guest.allow_end();
  }
  volume_.expect_detach(incoming_.attachment_id);
  return detach(destination_, incoming_.attachment_id);
}

bool Migration::is_pending() {
  volume_.adopt_handover();
  return has_incoming_attachment(volume_.read_record(), incoming_.attachment_id);
}

void Migration::finish() {
  FIRN_CHECK(!is_pending());
  const VolumeRecord record = volume_.read_record();
  volume_.forget_incoming_guest();
  // A rebuilt record lists an incoming attachment among the ended ones.
  const bool has_moved = has_owned_volume(record, incoming_.attachment_id) &&
                         !is_rebuilt_since(record, start_generation_) &&
                         volume_.get_metadata_loss_count() == metadata_loss_count_;
  const bool is_source_live = has_live_attachment(record, source_.get_history().get_id());
  if (has_moved) {
    source_.get_history().record_clean_end();
  } else if (destination_guest_ != nullptr && is_source_live) {
    destination_guest_->stop();
  }
  // Otherwise the guest on the destination runs on, and must never see the recovered volume.
  if (has_moved || is_source_live || destination_guest_ == nullptr) {
    source_.set_suspended(false);
  }
  if (destination_guest_ != nullptr) {
    const char* failure = is_source_live ? "migration.source_continued" : "migration.source_lost";
    cluster_.get_report().increment_counter(has_moved ? "migration.completed" : failure);
  }
}

Task<> migrate_randomly(Cluster& cluster, VolumeClient& volume) {
  World& world = cluster.get_world();
  if (volume.get_migration_mutex().is_held()) {
    co_return;
  }
  const Semaphore::Permit permit = co_await volume.get_migration_mutex().acquire();
  Guest& source = world.draw_boolean(0.9) ? *volume.get_guest() : volume.draw_guest();
  const size_t agent_count = cluster.count_nodes(Role::Agent);
  Node& destination = cluster.get_node(
      Role::Agent,
      (source.get_agent().index + world.draw_integer(1, agent_count - 1)) % agent_count);
  Migration migration(cluster, volume, source, destination);
  const Result<void> opened = co_await migration.open_destination();
  if (!opened) {
    co_return;
  }
  if (world.draw_boolean(0.7)) {
    co_await migration.probe_destination();
  }
  co_await sleep_randomly(cluster);

  bool is_cancelled = world.draw_boolean(0.15);
  const bool is_forced = !is_cancelled && world.draw_boolean(0.3);
  if (is_forced) {
    volume.start_burst();
    co_await migration.force_handover();
  } else if (!is_cancelled) {
    const Result<Guest*> guest = co_await migration.switch_over();
    is_cancelled = !guest || world.draw_boolean(0.2);
    // An idle guest leaves the ownership with the source.
    if (guest && world.draw_boolean(0.5)) {
      (*guest)->set_suspended(true);
      co_await cluster.get_client().sleep_for(world.draw_delay({0s, 2s}));
      (*guest)->set_suspended(false);
    }
  }
  while (migration.is_pending()) {
    co_await sleep_randomly(cluster);
    if (is_cancelled || is_forced) {
      co_await migration.detach_destination();
    } else if (world.draw_boolean(0.3)) {
      co_await migration.detach_source();
    }
  }
  migration.finish();
  if (is_forced) {
    const Result<Guest*> guest = co_await volume.attach_volume(destination, false);
    cluster.get_report().increment_counter("migration.under_load", guest ? 1 : 0);
  }
}

}  // namespace firn::sim
