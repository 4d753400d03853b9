#include "agent/cross_volume_order.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <set>

#include "runtime/concurrency.h"
#include "volume/common/idle_time.h"

namespace firn {
namespace {

// How soon a volume with an EarlyFlush marker notices that its client writes to another volume.
// That happens once per client and volume, usually while the marker is new.
constexpr Duration kReleasePollIntervalMin = 20ms;
constexpr Duration kReleasePollIntervalMax = 100ms;
constexpr Duration kNewMarkerDuration = 1s;
constexpr Duration kWritePollInterval = 2ms;
// A volume without a flush for this long removes its EarlyFlush markers, and stops polling.
constexpr Duration kIdleDuration = 1s;
// A barrier outlasts its last request by this time, so that a repeated handover finds it complete.
constexpr Duration kBarrierDurationMin = 200ms;
constexpr Duration kSourceTimeout = 1s;
// After a restart, a client that has not reconnected in this time may have closed the volume.
constexpr Duration kWriterMarkerTimeout = 20s;

Task<Result<void>> wait_for_source_writes(std::shared_ptr<OwnerClient> source,
                                          bool allows_sync_fallback) {
  co_return co_await source->flush(true, allows_sync_fallback);
}

}  // namespace

CrossVolumeOrder::CrossVolumeOrder(Runtime& runtime, ClientDirectory directory,
                                   const VolumeRecord& volume, AttachmentId attachment_id)
    : runtime_(runtime),
      directory_(std::move(directory)),
      volume_name_(volume.name),
      volume_id_(volume.id),
      attachment_id_(attachment_id) {}

Result<void> CrossVolumeOrder::restore_clients() {
  const auto client_ids = directory_.list_clients(attachment_id_);
  FIRN_RETURN_IF_ERROR(client_ids);
  for (const std::string& client_id : *client_ids) {
    const auto markers = directory_.list_markers(client_id);
    FIRN_RETURN_IF_ERROR(markers);
    const auto has_marker = [&](MarkerKind kind) {
      return std::ranges::count(*markers, make_marker(kind)) != 0;
    };
    bool is_connected = has_marker(MarkerKind::Connection);
    // An earlier release has recorded only the connections that wrote.
    if (!is_connected && has_marker(MarkerKind::Writer)) {
      is_connected =
          directory_.add_marker(client_id, make_marker(MarkerKind::Connection)).has_value();
    }
    clients_[client_id] = {.may_reconnect = true,
                           .is_retained = has_marker(MarkerKind::LostFlush),
                           .has_connection_marker = is_connected,
                           .has_early_flush_marker = has_marker(MarkerKind::EarlyFlush),
                           .has_barrier = has_marker(MarkerKind::Barrier)};
  }
  if (!clients_.empty()) {
    release_task_.spawn(release_early_flush_markers());
    expiry_task_.spawn(expire_writer_markers());
    barrier_task_.spawn(remove_completed_barriers());
  }
  return {};
}

// A client that reconnects later adds its marker again before it writes.
Task<> CrossVolumeOrder::expire_writer_markers() {
  co_await runtime_.sleep_for(kWriterMarkerTimeout);
  for (const auto& [client_id, client] : clients_) {
    if (!client.has_writer_marker) {
      directory_.remove_marker(client_id, make_marker(MarkerKind::Writer));
    }
  }
}

void CrossVolumeOrder::set_volume(Volume& volume) {
  source_.reset();
  volume_ = &volume;
  // They may have left while the agent was down, or while the attachment was incoming.
  for (auto& [client_id, client] : clients_) {
    if (client.connection_count == 0 && (client.may_reconnect || client.is_retained)) {
      add_barrier(client_id, client);
    }
  }
  const auto has_marker = [](const auto& entry) { return entry.second.has_early_flush_marker; };
  if (release_task_.empty() && std::ranges::any_of(clients_, has_marker)) {
    release_task_.spawn(release_early_flush_markers());
  }
}

void CrossVolumeOrder::release_volume() {
  release_task_.cancel();
  volume_ = nullptr;
}

void CrossVolumeOrder::stop() {
  release_volume();
  remove_early_flush_markers();
}

Result<void> CrossVolumeOrder::add_connection(const std::string& client_id) {
  if (client_id.empty()) {
    return make_error(ErrorCode::Unavailable, "cannot identify the client's process");
  }
  Client& client = clients_[client_id];
  const Result<void> added = add_connection_markers(client_id, client);
  if (added) {
    ++client.connection_count;
    client.final_epoch.reset();
    client.may_reconnect = false;
    release_independent_clients(client_id);
  } else {
    spdlog::warn("volume {}: refusing a connection: {}", volume_name_, added.error().message);
  }
  update_clients();
  return added;
}

Result<void> CrossVolumeOrder::add_connection_markers(const std::string& client_id,
                                                      Client& client) {
  FIRN_RETURN_IF_ERROR(directory_.add_attachment(attachment_id_));
  if (client.connection_count == 0 && !client.may_reconnect) {
    FIRN_RETURN_IF_ERROR(remove_ended_markers(client_id, /*is_connecting=*/true));
  }
  if (source_) {
    if (!client.has_early_flush_marker && !client.has_connection_marker) {
      client.may_have_flushed = false;
    }
    FIRN_RETURN_IF_ERROR(add_early_flush_marker(client_id, client));
  }
  if (!client.has_connection_marker) {
    FIRN_RETURN_IF_ERROR(directory_.add_marker(client_id, make_marker(MarkerKind::Connection)));
    client.has_connection_marker = true;
  }
  return {};
}

void CrossVolumeOrder::remove_connection(const std::string& client_id) {
  Client& client = clients_.at(client_id);
  if (--client.connection_count == 0) {
    if (!client.may_reconnect) {
      retain_client(client_id, client);
    }
    // The EarlyFlush marker alone protects what the client has flushed here.
    directory_.remove_marker(client_id, make_marker(MarkerKind::Writer));
    client.has_writer_marker = false;
    client.may_write = false;
    if (!client.may_reconnect) {
      directory_.remove_marker(client_id, make_marker(MarkerKind::Connection));
      client.has_connection_marker = false;
      // After a failure, the next connection may wait too.
      std::ignore = remove_ended_markers(client_id, /*is_connecting=*/false);
    }
  }
  update_clients();
}

void CrossVolumeOrder::record_disconnect(const std::string& client_id) {
  // A write that still waits for another volume needs the marker to learn of a loss.
  if (Client& client = clients_.at(client_id); client.may_write && !client.may_reconnect) {
    directory_.remove_marker(client_id, make_marker(MarkerKind::Connection));
    client.has_connection_marker = false;
  }
}

void CrossVolumeOrder::record_migration_start() {
  if (has_connection() || count_absent_clients() > 0) {
    release_retained_clients();
    update_clients();
  }
}

void CrossVolumeOrder::retain_client(const std::string& client_id, Client& client) {
  if (client.may_write) {
    release_retained_clients();
  } else {
    release_independent_clients(client_id);
  }
  client.is_retained = has_foreign_marker(client_id, MarkerKind::EarlyFlush);
  if (client.is_retained) {
    add_barrier(client_id, client);
  }
  if (has_lost_flush(client_id, client)) {
    client.is_retained = true;
    if (const auto added = directory_.add_marker(client_id, make_marker(MarkerKind::LostFlush));
        !added) {
      spdlog::warn("volume {}: {}", volume_name_, added.error().message);
    }
  }
}

void CrossVolumeOrder::release_retained_client(const std::string& client_id, Client& client) {
  if (std::exchange(client.is_retained, false)) {
    directory_.remove_marker(client_id, make_marker(MarkerKind::LostFlush));
  }
  client.may_reconnect &= client.has_connection_marker;
}

void CrossVolumeOrder::release_retained_clients() {
  for (auto& [client_id, client] : clients_) {
    release_retained_client(client_id, client);
  }
}

void CrossVolumeOrder::release_independent_clients(const std::string& client_id) {
  for (auto& [id, client] : clients_) {
    // restore_clients() sets only `may_reconnect` for a retained client without a lost flush.
    if (id != client_id && !client.has_connection_marker &&
        (client.is_retained || client.may_reconnect) && depends_on_closed_volume(id, client)) {
      client.is_retained = true;
      client.may_reconnect = false;
    } else {
      release_retained_client(id, client);
    }
  }
}

uint32_t CrossVolumeOrder::count_absent_clients(const std::string& client_id) {
  uint32_t absent_count = 0;
  for (auto& [id, client] : clients_) {
    if (client.connection_count == 0 && client.has_connection_marker && id != client_id) {
      if (runtime_.has_process_ended(id)) {
        retain_client(id, client);
        for (const MarkerKind kind :
             {MarkerKind::Writer, MarkerKind::Connection, MarkerKind::Blocked}) {
          directory_.remove_marker(id, make_marker(kind));
        }
        client.may_reconnect = false;
        client.has_connection_marker = false;
      } else {
        ++absent_count;
      }
    }
  }
  update_clients();
  return absent_count;
}

Result<void> CrossVolumeOrder::check_free_slot(const std::string& client_id,
                                               uint32_t connection_count,
                                               uint32_t max_connections) {
  const uint32_t absent_count = count_absent_clients(client_id);
  if (absent_count > 0 && connection_count + absent_count >= max_connections) {
    return make_error(ErrorCode::Conflict,
                      "the export is in use (max_connections={}) by a running process that has not "
                      "reconnected yet; end that process, or detach the volume with --force",
                      max_connections);
  }
  return {};
}

void CrossVolumeOrder::update_clients() {
  std::erase_if(clients_, [this](const auto& entry) {
    const auto& [client_id, client] = entry;
    if (client.connection_count > 0 || client.may_reconnect || client.is_retained ||
        client.has_early_flush_marker) {
      return false;
    }
    directory_.remove_client(client_id, attachment_id_);
    return true;
  });
  may_write_ = std::ranges::all_of(clients_, [](const auto& entry) {
    return entry.second.connection_count == 0 || entry.second.may_write;
  });
}

bool CrossVolumeOrder::has_foreign_marker(const std::string& client_id, MarkerKind kind) const {
  const auto markers = directory_.list_markers(client_id);
  return !markers || std::ranges::any_of(*markers, [&](const ClientMarker& marker) {
    return marker.volume_id != volume_id_ && marker.kind == kind;
  });
}

bool CrossVolumeOrder::has_multi_volume_client() const {
  return std::ranges::any_of(clients_, [this](const auto& entry) {
    return entry.second.connection_count > 0 && has_foreign_marker(entry.first, MarkerKind::Writer);
  });
}

ClosedVolumeFlushes CrossVolumeOrder::get_closed_volume_flushes() const {
  ClosedVolumeFlushes state = ClosedVolumeFlushes::Saved;
  for (const auto& [client_id, client] : clients_) {
    if ((client.connection_count > 0 || client.may_reconnect || client.is_retained) &&
        depends_on_closed_volume(client_id, client)) {
      state = std::max(state, has_lost_flush(client_id, client) ? ClosedVolumeFlushes::Lost
                                                                : ClosedVolumeFlushes::Unsaved);
    }
  }
  return state;
}

bool CrossVolumeOrder::has_lost_flush(const std::string& client_id, const Client& client) const {
  if (client.may_write) {
    return false;
  }
  const auto list_markers = [&] {
    return directory_.list_markers(client_id).value_or(std::vector<ClientMarker>());
  };
  std::vector<ClientMarker> evidence{make_marker(MarkerKind::Blocked),
                                     make_marker(MarkerKind::LostFlush)};
  for (const ClientMarker& marker : list_markers()) {
    if (marker.kind == MarkerKind::EarlyFlush && marker.volume_id != volume_id_ &&
        directory_.has_attachment_ended(marker.attachment_id).value_or(false)) {
      evidence.push_back(marker);
    }
  }
  // An attachment that has ended cleanly since the first listing has removed its marker.
  return std::ranges::any_of(list_markers(), [&](const ClientMarker& marker) {
    return std::ranges::count(evidence, marker) != 0;
  });
}

bool CrossVolumeOrder::requires_durable_flushes(const std::string& client_id) const {
  const auto markers = directory_.list_markers(client_id);
  return !markers || std::ranges::any_of(*markers, [&](const ClientMarker& marker) {
    if (marker.volume_id == volume_id_ || marker.kind != MarkerKind::Barrier) {
      return marker.volume_id != volume_id_ && marker.kind == MarkerKind::Writer;
    }
    // An earlier release removes the client from the attachment's index, and leaves the barrier.
    const auto client_ids = directory_.list_clients(marker.attachment_id);
    return !client_ids || std::ranges::count(*client_ids, client_id) != 0;
  });
}

bool CrossVolumeOrder::has_pending_flushes(const std::string& client_id) const {
  const auto markers = directory_.list_markers(client_id);
  return !markers || std::ranges::any_of(*markers, [&](const ClientMarker& marker) {
    return marker.volume_id != volume_id_ && marker.kind == MarkerKind::EarlyFlush &&
           !directory_.has_attachment_ended(marker.attachment_id).value_or(false);
  });
}

void CrossVolumeOrder::add_barrier(const std::string& client_id, Client& client) {
  if (volume_ != nullptr && has_pending_flushes(client_id)) {
    add_barrier_marker(client_id, client);
  }
}

void CrossVolumeOrder::add_barrier_marker(const std::string& client_id, Client& client) {
  client.has_barrier = true;
  last_barrier_time_ = runtime_.get_time();
  // Without the marker, the other volumes release theirs when they are idle.
  if (const auto added = directory_.add_marker(client_id, make_marker(MarkerKind::Barrier));
      !added) {
    spdlog::warn("volume {}: {}", volume_name_, added.error().message);
  }
  if (barrier_task_.empty()) {
    barrier_task_.spawn(remove_completed_barriers());
  }
}

void CrossVolumeOrder::add_barriers(bool includes_connected) {
  for (auto& [client_id, client] : clients_) {
    if (client.connection_count > 0 ? includes_connected : client.may_reconnect) {
      add_barrier(client_id, client);
    }
  }
}

void CrossVolumeOrder::prepare_agent_stop() {
  for (auto& [client_id, client] : clients_) {
    if (client.connection_count > 0 || client.has_connection_marker) {
      add_barrier_marker(client_id, client);
    }
  }
}

Task<> CrossVolumeOrder::remove_completed_barriers() {
  while (
      std::ranges::any_of(clients_, [](const auto& entry) { return entry.second.has_barrier; })) {
    co_await runtime_.sleep_for(kReleasePollIntervalMax);
    for (auto& [client_id, client] : clients_) {
      if (client.has_barrier && runtime_.get_time() >= last_barrier_time_ + kBarrierDurationMin &&
          !has_pending_flushes(client_id)) {
        directory_.remove_marker(client_id, make_marker(MarkerKind::Barrier));
        client.has_barrier = false;
      }
    }
  }
}

bool CrossVolumeOrder::depends_on_closed_volume(const std::string& client_id,
                                                const Client& client) const {
  const auto markers = directory_.list_markers(client_id);
  return !markers || std::ranges::any_of(*markers, [&](const ClientMarker& marker) {
    if (marker.kind != MarkerKind::EarlyFlush || marker.volume_id == volume_id_) {
      return marker == make_marker(MarkerKind::Blocked) ||
             marker == make_marker(MarkerKind::LostFlush);
    }
    const ClientMarker connection{marker.volume_id, marker.attachment_id, MarkerKind::Connection};
    return client.has_barrier || std::ranges::count(*markers, connection) == 0 ||
           directory_.has_attachment_ended(marker.attachment_id).value_or(true);
  });
}

Task<> CrossVolumeOrder::wait_until_writable() {
  is_write_waiting_ = true;
  const absl::Cleanup clear_flag = [this] { is_write_waiting_ = false; };
  while (!may_write_ && volume_ != nullptr) {
    for (auto& [client_id, client] : clients_) {
      if (client.connection_count > 0 && !client.may_write) {
        client.may_write = try_permit_writes(client_id, client);
        if (client.may_write) {
          release_retained_clients();
        }
      }
    }
    update_clients();
    if (!may_write_) {
      co_await runtime_.sleep_for(kWritePollInterval);
    }
  }
}

bool CrossVolumeOrder::try_permit_writes(const std::string& client_id, Client& client) {
  if (!client.has_writer_marker) {
    client.has_writer_marker =
        directory_.add_marker(client_id, make_marker(MarkerKind::Writer)).has_value();
  }
  // In this order, because remove_ended_markers() adds the second before it removes the first.
  if (!client.has_writer_marker || has_foreign_marker(client_id, MarkerKind::EarlyFlush)) {
    return false;
  }
  const auto markers = directory_.list_markers(client_id);
  return markers && std::ranges::count(*markers, make_marker(MarkerKind::Blocked)) == 0;
}

// Turns the evidence of lost flushes into Blocked markers, which end with their connections.
// Otherwise it would block a later process with the same id.
Result<void> CrossVolumeOrder::remove_ended_markers(const std::string& client_id,
                                                    bool is_connecting) {
  auto markers = directory_.list_markers(client_id);
  FIRN_RETURN_IF_ERROR(markers);
  std::set<AttachmentId> ended_ids;
  for (const ClientMarker& marker : *markers) {
    const Result<bool> has_ended = directory_.has_attachment_ended(marker.attachment_id);
    FIRN_RETURN_IF_ERROR(has_ended);
    if (*has_ended) {
      ended_ids.insert(marker.attachment_id);
    }
  }
  // Another thread may have saved its flushes and removed their markers since the first listing.
  if (!ended_ids.empty()) {
    markers = directory_.list_markers(client_id);
    FIRN_RETURN_IF_ERROR(markers);
  }
  std::vector<ClientMarker> ended_markers;
  std::vector<ClientMarker> connections;
  bool is_blocked = false;
  for (const ClientMarker& marker : *markers) {
    if (marker.attachment_id == attachment_id_) {
      continue;
    }
    // The agent of an earlier attachment of this volume may never run again to remove its markers.
    const bool is_replaced = is_connecting && marker.volume_id == volume_id_ && volume_ != nullptr;
    if (is_replaced || ended_ids.contains(marker.attachment_id)) {
      ended_markers.push_back(marker);
    } else if (marker.kind == MarkerKind::Connection) {
      connections.push_back(marker);
    } else {
      is_blocked |= marker.kind == MarkerKind::Blocked && marker.volume_id != volume_id_;
    }
  }
  for (const ClientMarker& lost : ended_markers) {
    if (lost.kind != MarkerKind::EarlyFlush) {
      continue;
    }
    is_blocked |= lost.volume_id != volume_id_;
    for (ClientMarker connection : connections) {
      connection.kind = MarkerKind::Blocked;
      if (connection.volume_id != lost.volume_id) {
        FIRN_RETURN_IF_ERROR(directory_.add_marker(client_id, connection));
      }
    }
  }
  // An id that the agent cannot relate to one running process may stand for any number of them.
  if (is_connecting && is_blocked && !runtime_.has_process_ended(client_id)) {
    FIRN_RETURN_IF_ERROR(directory_.add_marker(client_id, make_marker(MarkerKind::Blocked)));
  } else {
    ended_markers.push_back(make_marker(MarkerKind::Blocked));
  }
  for (const ClientMarker& marker : ended_markers) {
    directory_.remove_marker(client_id, marker);
  }
  return {};
}

bool CrossVolumeOrder::prepare_flush() {
  last_flush_time_ = runtime_.get_time();
  // A flush in durable mode needs no marker, and must not prolong one from fast mode or from a
  // migration: the marker would report a loss of that flush, although it was never acknowledged.
  const bool is_durable = volume_ != nullptr && volume_->get_flush_mode() == FlushMode::Durable;
  bool may_acknowledge_early = !is_releasing_ && !is_durable;
  for (auto& [client_id, client] : clients_) {
    is_releasing_ |= is_durable && client.has_early_flush_marker;
    client.may_have_flushed |= client.connection_count > 0;
    if (may_acknowledge_early && client.connection_count > 0 && !client.has_early_flush_marker) {
      may_acknowledge_early = try_permit_early_flushes(client_id, client);
    }
  }
  if (volume_ != nullptr) {
    volume_->set_flushes_wait(!may_acknowledge_early);
  }
  return may_acknowledge_early;
}

bool CrossVolumeOrder::try_permit_early_flushes(const std::string& client_id, Client& client) {
  if (requires_durable_flushes(client_id)) {
    return false;
  }
  if (const Result<void> added = add_early_flush_marker(client_id, client); !added) {
    spdlog::warn("volume {}: {}", volume_name_, added.error().message);
    return false;
  }
  is_releasing_ = requires_durable_flushes(client_id);
  return !is_releasing_;
}

Result<void> CrossVolumeOrder::add_early_flush_marker(const std::string& client_id,
                                                      Client& client) {
  FIRN_RETURN_IF_ERROR(directory_.add_marker(client_id, make_marker(MarkerKind::EarlyFlush)));
  client.has_early_flush_marker = true;
  if (release_task_.empty()) {
    release_task_.spawn(release_early_flush_markers());
  }
  return {};
}

void CrossVolumeOrder::remove_early_flush_markers() {
  for (auto& [client_id, client] : clients_) {
    directory_.remove_marker(client_id, make_marker(MarkerKind::EarlyFlush));
    client.has_early_flush_marker = false;
  }
  is_releasing_ = false;
  update_clients();
}

void CrossVolumeOrder::remove_markers_of_saved_clients() {
  for (auto& [client_id, client] : clients_) {
    if (volume_ != nullptr && client.connection_count == 0 && client.has_early_flush_marker) {
      const VolumeStatus status = volume_->get_status();
      client.final_epoch = client.final_epoch.value_or(status.acknowledged_epoch);
      if (status.durable_epoch >= *client.final_epoch) {
        directory_.remove_marker(client_id, make_marker(MarkerKind::EarlyFlush));
        client.has_early_flush_marker = false;
      }
    }
  }
  update_clients();
}

void CrossVolumeOrder::remove_markers_of_closed_clients() {
  for (auto& [client_id, client] : clients_) {
    if (client.connection_count == 0 && !client.may_reconnect && !client.may_have_flushed &&
        !has_foreign_marker(client_id, MarkerKind::Writer)) {
      directory_.remove_marker(client_id, make_marker(MarkerKind::EarlyFlush));
      client.has_early_flush_marker = false;
    }
  }
  update_clients();
}

// Runs while there is an EarlyFlush marker.
Task<> CrossVolumeOrder::release_early_flush_markers() {
  const auto has_conflict = [this](const auto& entry) {
    return entry.second.has_early_flush_marker && requires_durable_flushes(entry.first);
  };
  for (TimePoint start_time = runtime_.get_time();;) {
    const TimePoint now = runtime_.get_time();
    start_time = volume_ == nullptr ? now : start_time;
    co_await runtime_.sleep_until(now < start_time + kNewMarkerDuration
                                      ? now + kReleasePollIntervalMin
                                      : get_next_tick(now, kReleasePollIntervalMax));
    is_releasing_ = is_releasing_ || std::ranges::any_of(clients_, has_conflict);
    if (is_releasing_) {
      const Result<void> saved = co_await wait_for_acknowledged_flushes();
      if (saved) {
        break;
      }
    } else if (is_idle()) {
      break;
    } else {
      remove_markers_of_saved_clients();
    }
  }
  remove_early_flush_markers();
}

bool CrossVolumeOrder::has_connection() const {
  return std::ranges::any_of(clients_,
                             [](const auto& entry) { return entry.second.connection_count > 0; });
}

bool CrossVolumeOrder::is_idle() const {
  return (!has_connection() || runtime_.get_time() >= last_flush_time_ + kIdleDuration) &&
         has_saved_all_flushes();
}

void CrossVolumeOrder::remove_markers_of_saved_flushes() {
  if (!release_task_.empty() && !is_releasing_ && has_saved_all_flushes()) {
    release_task_.cancel();
    remove_early_flush_markers();
  }
}

void CrossVolumeOrder::remove_markers_after_drain() {
  volume_->set_flushes_wait(true);
  release_task_.cancel();
  remove_early_flush_markers();
}

bool CrossVolumeOrder::has_saved_all_flushes() const {
  if (volume_ == nullptr || volume_->has_requests()) {
    return false;
  }
  const VolumeStatus status = volume_->get_status();
  return status.durable_epoch == status.acknowledged_epoch;
}

Task<Result<void>> CrossVolumeOrder::wait_for_acknowledged_flushes() {
  if (volume_ == nullptr) {
    // One sync of an earlier release suffices only after the switchover. A write indicates that,
    // and must not wait for a handover that nothing may request. A barrier can wait.
    const bool has_writer = std::ranges::any_of(clients_, [this](const auto& entry) {
      return entry.second.has_early_flush_marker &&
             has_foreign_marker(entry.first, MarkerKind::Writer);
    });
    return run_with_timeout(runtime_, kSourceTimeout, wait_for_source_writes(source_, has_writer));
  }
  volume_->set_flushes_wait(true);
  return volume_->drain();
}

}  // namespace firn
