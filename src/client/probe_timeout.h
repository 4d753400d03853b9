// A timeout whose expiry shows that the peer is silent, and not that the caller is slow.
#pragma once

#include <functional>
#include <optional>

#include "rpc/rpc_client.h"
#include "rpc/transient_error.h"
#include "runtime/concurrency.h"

namespace firn {

// Like run_with_timeout() for the idempotent request of `start_call`, but the timeout is a series
// of short waits. Each lets the event loop handle its input, so the time that this thread computes,
// lacks a core or is stopped does not count. A request that fails after such a delay is repeated,
// because the connection's own timeouts do count it. A quarter of `timeout` suffices for a peer
// that `is_known_silent`.
template <typename T>
Task<Result<T>> probe_with_timeout(Clock& clock, Duration timeout,
                                   std::function<Task<Result<T>>()> start_call,
                                   std::function<bool()> is_known_silent) {
  constexpr int kWaitCount = 40;
  const Duration wait_duration = timeout / kWaitCount;
  std::optional<Result<T>> reply;
  Condition replied;
  TaskScope call;
  for (int wait_count = 0; wait_count < kWaitCount;) {
    reply.reset();
    TimePoint expected_time = clock.get_time();
    call.spawn(store_result(start_call(), reply, replied));
    for (; !reply && wait_count < kWaitCount; ++wait_count) {
      if (wait_count >= kWaitCount / 4 && is_known_silent && is_known_silent()) {
        co_return make_error(ErrorCode::Timeout, "no response");
      }
      co_await clock.wait_for(replied, wait_duration);
      expected_time += wait_duration;
    }
    if (reply && (*reply || !is_transient(reply->error()) ||
                  clock.get_time() - expected_time < timeout / 4)) {
      break;
    }
  }
  if (!reply) {
    co_return make_error(ErrorCode::Timeout, "no response within {:g} s", to_seconds(timeout));
  }
  co_return std::move(*reply);
}

// Sends `request` to `address` with probe_with_timeout().
template <typename Request>
Task<Result<typename Request::Reply>> send_probe(Clock& clock, RpcClient& rpc, std::string address,
                                                 Request request, Duration timeout,
                                                 std::function<bool()> is_known_silent = nullptr) {
  const std::function<Task<Result<typename Request::Reply>>()> start_call = [&] {
    return rpc.call(address, request);
  };
  co_return co_await probe_with_timeout(clock, timeout, start_call, is_known_silent);
}

}  // namespace firn
