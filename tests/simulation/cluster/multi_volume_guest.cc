#include "simulation/cluster/multi_volume_guest.h"

#include <algorithm>

namespace firn::sim {

MultiVolumeGuest::MultiVolumeGuest(Cluster& cluster) : cluster_(cluster) {
  World& world = cluster.get_world();
  for (VolumeState& volume : volumes_) {
    volume.request_interval = {20ms, world.draw_boolean(0.5) ? 60ms : 1s};
    volume.flush_probability = std::array{0.0, 0.05, 0.5, 1.0}.at(world.draw_integer(0, 3));
  }
}

void MultiVolumeGuest::set_connection(size_t volume_index,
                                      std::unique_ptr<NbdConnection> connection) {
  VolumeState& volume = volumes_[volume_index];
  volume.task.cancel();
  volume.has_pending_request = false;
  volume.connection = std::move(connection);
  if (volume.connection) {
    volume.task.spawn(run_requests(volume_index));
  }
}

void MultiVolumeGuest::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  only_volume_index_.reset();
  resumed_.notify_all();
}

Task<> MultiVolumeGuest::run_requests(size_t volume_index) {
  World& world = cluster_.get_world();
  VolumeState& volume = volumes_[volume_index];
  while (volume.write_count < kSectorCount) {
    while (is_paused_) {
      co_await resumed_.wait();
    }
    co_await cluster_.get_client().sleep_for(world.draw_delay(volume.request_interval));
    if (is_paused_ || only_volume_index_.value_or(volume_index) != volume_index) {
      continue;
    }
    const bool flushes = world.draw_boolean(volume.flush_probability);
    const bool writes = !flushes || world.draw_boolean(0.7);
    nbd::Request request{.command = nbd::Command::Flush};
    Buffer payload;
    if (writes) {
      request = {.command = nbd::Command::Write};
      request.flags = flushes ? nbd::kFlagFua : 0;
      request.offset = uint64_t{volume.write_count} * kSectorBytes;
      request.size = kSectorBytes;
      payload = Buffer::allocate(kSectorBytes);
      std::ranges::fill(payload.get_span(), 1);
      // A repeated write may already have taken effect, so it keeps its dependencies.
      volume.dependencies.resize(volume.write_count + 1, flushed_counts_);
    }
    volume.has_pending_request = true;
    volume.connection->send_request(request, std::move(payload));
    const Result<NbdReply> reply = co_await volume.connection->receive_reply();
    if (!reply || reply->status != nbd::Status::Ok) {
      volume.connection.reset();
      co_return;
    }
    volume.has_pending_request = false;
    volume.write_count += writes ? 1 : 0;
    flushed_counts_[volume_index] = flushes ? volume.write_count : flushed_counts_[volume_index];
  }
}

Task<Result<uint32_t>> MultiVolumeGuest::count_writes(NbdConnection& connection) {
  const nbd::Request request{.command = nbd::Command::Read, .size = kSectorCount * kSectorBytes};
  connection.send_request(request);
  const Result<NbdReply> reply = co_await connection.receive_reply();
  FIRN_CO_RETURN_IF_ERROR(reply);
  const std::span<const uint8_t> content = reply->data.get_span();
  const auto end = std::ranges::find(content, 0);
  if (reply->status != nbd::Status::Ok || std::find(end, content.end(), 1) != content.end()) {
    co_return make_error(ErrorCode::Corrupt, "the content is no prefix of the writes: {}",
                         reply->error_message);
  }
  co_return static_cast<uint32_t>((end - content.begin()) / kSectorBytes);
}

void MultiVolumeGuest::check_order(const WriteCounts& recovered_counts) const {
  Report& report = cluster_.get_report();
  for (size_t index = 0; index < kVolumeCount; ++index) {
    report.increment_counter("guest.writes", volumes_[index].write_count);
    report.increment_counter("guest.volumes_with_lost_flushes",
                             recovered_counts[index] < flushed_counts_[index] ? 1 : 0);
    for (size_t other = 0; other < kVolumeCount && recovered_counts[index] > 0; ++other) {
      // Dependencies only grow, so the last write has those of all earlier ones.
      const uint32_t required_count =
          volumes_[index].dependencies.at(recovered_counts[index] - 1)[other];
      if (report.evaluate_check("guest_order", required_count > recovered_counts[other])) {
        report.add_violation(
            "guest order: write {} of volume {} survives, but volume {} has only {} of the {} "
            "writes that were flushed before it",
            recovered_counts[index], index, other, recovered_counts[other], required_count);
      }
    }
  }
}

}  // namespace firn::sim
