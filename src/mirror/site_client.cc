#include "mirror/site_client.h"

#include <absl/strings/ascii.h>
#include <zstd.h>

#include <algorithm>

namespace firn {
namespace {

// The window of one TCP connection carries about 100 MB/s at a round trip of 50 ms.
constexpr size_t kConnectionCount = 4;
constexpr size_t kChunkPermitCount = 64;
constexpr int kCompressionLevel = 1;
constexpr size_t kErrorLengthMax = 400;
constexpr Duration kSiteProbeInterval = 1s;

}  // namespace

SiteClient::SiteClient(Runtime& runtime, const Site& site)
    : runtime_(runtime),
      site_(site),
      control_rpc_(runtime, site.connection.make_credentials()),
      chunk_permits_(kChunkPermitCount) {
  while (chunk_rpcs_.size() < kConnectionCount) {
    chunk_rpcs_.emplace_back(runtime, site.connection.make_credentials());
  }
}

Task<Result<void>> SiteClient::check_reachable() {
  if (!has_responded_ && !is_probing_ && runtime_.get_time() >= next_probe_time_) {
    is_probing_ = true;
    probe_.spawn(run_probe());
  }
  while (!has_responded_ && is_probing_) {
    co_await probe_finished_.wait();
  }
  co_return has_responded_ ? Result<void>() : probe_result_;
}

// A receiver of any release refuses a query without volumes, and reads nothing for that.
Task<> SiteClient::run_probe() {
  const QueryMirrorRequest request;
  const auto reply = co_await query_mirror(request);
  probe_result_ = has_responded_ ? Result<void>() : forward_error(reply);
  // A mirror that retries every second thus never gets the same result twice.
  next_probe_time_ = runtime_.get_time() + kSiteProbeInterval;
  is_probing_ = false;
  probe_finished_.notify_all();
}

Task<Result<QueryMirrorRequest::Reply>> SiteClient::query_mirror(QueryMirrorRequest request) {
  const std::vector<std::string>& addresses = site_.connection.addresses;
  const size_t first_index = address_index_;
  std::optional<Error> first_error;
  for (size_t count = 0; count < addresses.size(); ++count) {
    const size_t index = (first_index + count) % addresses.size();
    const auto reply = co_await control_rpc_.call(addresses[index], request);
    if (reply || reply.error().code == ErrorCode::InvalidArgument) {
      address_index_ = index;
      has_responded_ = true;
      co_return reply ? reply : describe_failure(reply.error());
    }
    // A controller that does not lead does not listen.
    if (!first_error || reply.error().code != ErrorCode::Unavailable) {
      first_error = reply.error();
    }
  }
  has_responded_ = first_error->code != ErrorCode::Unavailable &&
                   first_error->code != ErrorCode::Unauthenticated &&
                   first_error->code != ErrorCode::UnsupportedVersion;
  co_return describe_failure(*first_error);
}

Task<Result<uint64_t>> SiteClient::send_chunk(WriteMirrorChunkRequest request, Buffer data) {
  const Buffer frame = Buffer::allocate(ZSTD_compressBound(data.size()));
  const size_t size =
      ZSTD_compress(frame.data(), frame.size(), data.data(), data.size(), kCompressionLevel);
  FIRN_CHECK(ZSTD_isError(size) == 0);
  data = {};
  if (site_.bandwidth_limit != 0) {
    const Semaphore::Permit permit = co_await pacing_mutex_.acquire();
    const TimePoint send_time = std::max(next_send_time_, runtime_.get_time());
    co_await runtime_.sleep_until(send_time);
    const uint64_t sent_bytes = size + get_encoded_size(request);
    next_send_time_ = send_time;
    if (site_.bandwidth_limit != 0) {
      next_send_time_ += Duration(Duration(1s).count() * sent_bytes / site_.bandwidth_limit);
    }
  }
  const BufferChain payload{frame.slice(0, size)};
  RpcClient& rpc = chunk_rpcs_[sent_chunk_count_++ % chunk_rpcs_.size()];
  const auto reply = co_await rpc.call_with_payload(get_address(), request, payload);
  if (!reply) {
    co_return describe_failure(reply.error());
  }
  co_return size;
}

// The other site chooses the message, which etcd stores and terminals show.
std::unexpected<Error> SiteClient::describe_failure(const Error& error) const {
  if (error.code == ErrorCode::Unauthenticated) {
    return make_error(error.code,
                      "site '{}' has refused the connection; both sites need the same token, and "
                      "--address must be what that site advertises",
                      site_.name);
  }
  std::string message = error.message.substr(0, kErrorLengthMax);
  std::ranges::replace_if(message, std::not_fn(absl::ascii_isprint), '?');
  return make_error(error.code == ErrorCode::Fenced ? ErrorCode::Unavailable : error.code,
                    "site '{}': {}", site_.name, message);
}

}  // namespace firn
