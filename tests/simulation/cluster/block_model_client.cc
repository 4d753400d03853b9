#include "simulation/cluster/block_model_client.h"

#include <algorithm>

#include "simulation/cluster/snapshot_client.h"

namespace firn::sim {

uint32_t BlockModelClient::count_exclusive_blocks(uint32_t first_block,
                                                  uint32_t block_count) const {
  const auto first = is_exclusive_.begin() + first_block;
  return std::count(first, first + block_count, true);
}

Task<Result<EmptyReply>> BlockModelClient::create_volume() {
  const CreateVolumeRequest request{.name = name_, .size_bytes = values_.size() * kModelBlockBytes};
  return cluster_.call_controller(request);
}

Task<Result<void>> BlockModelClient::attach_volume(Node& agent) {
  connection_.reset();
  if (agent_ != nullptr) {
    const DetachVolumeRequest request{name_, true};
    const Result<EmptyReply> detached = co_await cluster_.call(*agent_, request);
    FIRN_CO_RETURN_IF_ERROR(detached);
  }
  agent_ = &agent;
  const AttachVolumeRequest request{name_};
  const auto attachment = co_await cluster_.call(agent, request);
  FIRN_CO_RETURN_IF_ERROR(attachment);
  auto connection = co_await NbdConnection::connect(*agent.guest_process, attachment->socket_path,
                                                    attachment->export_name);
  FIRN_CO_RETURN_IF_ERROR(connection);
  connection_ = std::move(*connection);
  co_return Result<void>();
}

VolumeRecord BlockModelClient::read_record() const {
  const std::vector<VolumeRecord> records = cluster_.list_records<VolumeRecord>();
  return *std::ranges::find(records, name_, &VolumeRecord::name);
}

Task<Result<void>> BlockModelClient::create_snapshot() {
  const SnapshotChange change{.action = SnapshotAction::Create,
                              .snapshot_name = fmt::format("snapshot{}", snapshot_ids_.size()),
                              .request_id = cluster_.get_client().generate_random()};
  const Result<SnapshotState> state = co_await change_snapshots(cluster_, read_record(), change);
  FIRN_CO_RETURN_IF_ERROR(state);
  snapshot_ids_.push_back(state->snapshot->id);
  is_exclusive_.assign(is_exclusive_.size(), false);
  co_return Result<void>();
}

Task<Result<void>> BlockModelClient::delete_snapshots() {
  for (; !snapshot_ids_.empty(); snapshot_ids_.pop_back()) {
    const SnapshotChange change{SnapshotAction::Delete, snapshot_ids_.back()};
    const Result<SnapshotState> state = co_await change_snapshots(cluster_, read_record(), change);
    FIRN_CO_RETURN_IF_ERROR(state);
  }
  co_return Result<void>();
}

void BlockModelClient::send_write(uint32_t first_block, const std::vector<bool>& has_data) {
  Buffer payload = Buffer::allocate(has_data.size() * kModelBlockBytes);
  for (size_t index = 0; index < has_data.size(); ++index) {
    const uint8_t value = has_data[index] ? 1 + ((request_count_ + index) % UINT8_MAX) : 0;
    std::ranges::fill(payload.get_span().subspan(index * kModelBlockBytes, kModelBlockBytes),
                      value);
    values_[first_block + index] = value;
    is_exclusive_[first_block + index] = has_data[index];
  }
  send_request(nbd::Command::Write, first_block, has_data.size(), std::move(payload));
}

void BlockModelClient::send_trim(uint32_t first_block, uint32_t block_count) {
  std::fill_n(values_.begin() + first_block, block_count, 0);
  std::fill_n(is_exclusive_.begin() + first_block, block_count, false);
  send_request(nbd::Command::Trim, first_block, block_count, {});
}

void BlockModelClient::send_request(nbd::Command command, uint32_t first_block,
                                    uint32_t block_count, Buffer payload) {
  connection_->send_request({.command = command,
                             .cookie = request_count_++,
                             .offset = uint64_t{first_block} * kModelBlockBytes,
                             .size = block_count * kModelBlockBytes},
                            std::move(payload));
}

Task<Result<void>> BlockModelClient::receive_replies() {
  for (; reply_count_ < request_count_; ++reply_count_) {
    Result<NbdReply> reply = co_await connection_->receive_reply();
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->status != nbd::Status::Ok) {
      co_return make_error(ErrorCode::Io, "request {}: {}", reply->cookie, reply->error_message);
    }
    last_reply_data_ = std::move(reply->data);
  }
  co_return Result<void>();
}

Task<Result<void>> BlockModelClient::wait_for_replies(Duration timeout) {
  const Result<void> result =
      co_await run_with_timeout(cluster_.get_client(), timeout, receive_replies());
  if (!has_error_code(result, ErrorCode::Timeout)) {
    co_return result;
  }
  const GetVolumeStatusRequest request{name_};
  const Result<VolumeStatus> status = co_await cluster_.call(*agent_, request);
  FIRN_CO_RETURN_IF_ERROR(status);
  co_return make_error(
      ErrorCode::Timeout, "volume {}: pending_count={} backpressure_reason={} undurable_bytes={}",
      name_, request_count_ - reply_count_, status->backpressure_reason, status->undurable_bytes);
}

Task<Result<void>> BlockModelClient::verify_content() {
  send_request(nbd::Command::Read, 0, get_block_count(), {});
  const Result<void> read = co_await wait_for_replies(1min);
  FIRN_CO_RETURN_IF_ERROR(read);
  for (size_t index = 0; index < values_.size(); ++index) {
    const ByteSpan block =
        last_reply_data_.get_span().subspan(index * kModelBlockBytes, kModelBlockBytes);
    if (std::ranges::count(block, values_[index]) != kModelBlockBytes) {
      co_return make_error(ErrorCode::Corrupt, "volume {}: block {} has value={}, expected {}",
                           name_, index, block[0], values_[index]);
    }
  }
  co_return Result<void>();
}

}  // namespace firn::sim
