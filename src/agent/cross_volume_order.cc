#include "agent/cross_volume_order.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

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
constexpr Duration kSourceTimeout = 1s;

Task<Result<void>> wait_for_source_writes(std::shared_ptr<OwnerClient> source) {
  co_return co_await source->flush(true);
}

}  // namespace

CrossVolumeOrder::CrossVolumeOrder(Runtime& runtime, ClientDirectory directory,
                                   const VolumeRecord& volume, AttachmentId attachment_id)
    : runtime_(runtime),
      directory_(std::move(directory)),
      volume_name_(volume.name),
      volume_id_(volume.id),
      attachment_id_(attachment_id) {
  for (const std::string& client_id : directory_.list_clients(attachment_id_)) {
    Client& client = clients_[client_id];
    client.may_reconnect = true;
    for (const ClientMarker& marker : directory_.list_markers(client_id)) {
      client.has_early_flush_marker |=
          marker.attachment_id == attachment_id_ && marker.kind == MarkerKind::EarlyFlush;
    }
  }
  if (!clients_.empty()) {
    release_task_.spawn(release_early_flush_markers());
  }
}

void CrossVolumeOrder::set_volume(Volume& volume) {
  source_.reset();
  volume_ = &volume;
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

void CrossVolumeOrder::add_connection(const std::string& client_id) {
  for (auto& [id, client] : clients_) {
    client.may_reconnect = false;
  }
  Client& client = clients_[client_id];
  ++client.connection_count;
  if (source_) {
    add_early_flush_marker(client_id, client);
  }
  update_clients();
}

void CrossVolumeOrder::remove_connection(const std::string& client_id) {
  Client& client = clients_.at(client_id);
  if (--client.connection_count == 0) {
    // The EarlyFlush marker alone protects what the client has flushed here.
    directory_.remove_marker(client_id, make_marker(MarkerKind::Writer));
    client.has_writer_marker = false;
    client.may_write = false;
  }
  update_clients();
}

void CrossVolumeOrder::update_clients() {
  std::erase_if(clients_, [this](const auto& entry) {
    const auto& [client_id, client] = entry;
    if (client.connection_count > 0 || client.may_reconnect || client.has_early_flush_marker) {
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
  return std::ranges::any_of(directory_.list_markers(client_id), [&](const ClientMarker& marker) {
    return marker.volume_id != volume_id_ && marker.kind == kind;
  });
}

bool CrossVolumeOrder::has_multi_volume_client() const {
  return std::ranges::any_of(clients_, [this](const auto& entry) {
    return entry.second.connection_count > 0 && has_foreign_marker(entry.first, MarkerKind::Writer);
  });
}

Task<> CrossVolumeOrder::wait_until_writable() {
  is_write_waiting_ = true;
  const absl::Cleanup clear_flag = [this] { is_write_waiting_ = false; };
  while (!may_write_ && volume_ != nullptr) {
    for (auto& [client_id, client] : clients_) {
      if (client.connection_count > 0 && !client.may_write) {
        client.may_write = try_permit_writes(client_id, client);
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
    // Only here: a write that already waits when the other volume loses its flushes waits for good.
    remove_ended_markers(client_id);
    client.has_writer_marker =
        directory_.add_marker(client_id, make_marker(MarkerKind::Writer)).has_value();
  }
  return client.has_writer_marker && !has_foreign_marker(client_id, MarkerKind::EarlyFlush);
}

// The agent of an earlier attachment of this volume may never run again to remove its markers.
void CrossVolumeOrder::remove_ended_markers(const std::string& client_id) {
  for (const ClientMarker& marker : directory_.list_markers(client_id)) {
    const bool is_replaced =
        marker.volume_id == volume_id_ && marker.attachment_id != attachment_id_;
    if (is_replaced || directory_.list_clients(marker.attachment_id).empty()) {
      directory_.remove_marker(client_id, marker);
    }
  }
}

bool CrossVolumeOrder::prepare_flush() {
  last_flush_time_ = runtime_.get_time();
  bool may_acknowledge_early = !is_releasing_;
  for (auto& [client_id, client] : clients_) {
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
  if (has_foreign_marker(client_id, MarkerKind::Writer)) {
    return false;
  }
  add_early_flush_marker(client_id, client);
  is_releasing_ =
      client.has_early_flush_marker && has_foreign_marker(client_id, MarkerKind::Writer);
  return client.has_early_flush_marker && !is_releasing_;
}

void CrossVolumeOrder::add_early_flush_marker(const std::string& client_id, Client& client) {
  const Result<void> added = directory_.add_marker(client_id, make_marker(MarkerKind::EarlyFlush));
  if (!added) {
    spdlog::warn("volume {}: {}", volume_name_, added.error().message);
    return;
  }
  client.has_early_flush_marker = true;
  if (release_task_.empty()) {
    release_task_.spawn(release_early_flush_markers());
  }
}

void CrossVolumeOrder::remove_early_flush_markers() {
  directory_.remove_early_flush_markers(attachment_id_);
  for (auto& [client_id, client] : clients_) {
    client.has_early_flush_marker = false;
  }
  is_releasing_ = false;
  update_clients();
}

// Runs while there is an EarlyFlush marker.
Task<> CrossVolumeOrder::release_early_flush_markers() {
  const auto has_conflict = [this](const auto& entry) {
    return entry.second.has_early_flush_marker &&
           has_foreign_marker(entry.first, MarkerKind::Writer);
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
    }
  }
  remove_early_flush_markers();
}

bool CrossVolumeOrder::is_idle() const {
  const bool has_connection = std::ranges::any_of(
      clients_, [](const auto& entry) { return entry.second.connection_count > 0; });
  if (volume_ == nullptr || volume_->has_requests() ||
      (has_connection && runtime_.get_time() < last_flush_time_ + kIdleDuration)) {
    return false;
  }
  const VolumeStatus status = volume_->get_status();
  return status.durable_epoch == status.acknowledged_epoch;
}

Task<Result<void>> CrossVolumeOrder::wait_for_acknowledged_flushes() {
  if (volume_ == nullptr) {
    return run_with_timeout(runtime_, kSourceTimeout, wait_for_source_writes(source_));
  }
  volume_->set_flushes_wait(true);
  return volume_->drain();
}

}  // namespace firn
