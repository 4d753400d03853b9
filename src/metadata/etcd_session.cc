#include "metadata/etcd_session.h"

#include "base/backoff.h"
#include "metadata/etcd_messages.h"

namespace firn {
namespace {

constexpr Duration kBackoffMin = 100ms;
constexpr Duration kBackoffMax = 1s;
constexpr Duration kTokenDiscardDelayMin = 10s;
constexpr Duration kTokenDiscardDelayMax = 80s;
constexpr Duration kAuthenticationTimeout = 1min;
constexpr Duration kAuthenticationPollInterval = 5ms;

// Returns no value while the request is running.
std::optional<Result<std::string>> decode_authentication(HttpExchange& exchange) {
  const std::lock_guard lock(exchange.mutex);
  if (!exchange.outcome) {
    return std::nullopt;
  }
  if (!exchange.outcome->transport_error.empty()) {
    return make_error(ErrorCode::Unavailable, "{}", exchange.outcome->transport_error);
  }
  return decode_etcd_authentication(exchange.received_bytes);
}

}  // namespace

Result<void> EtcdSession::start_client(HttpOptions options) {
  const std::lock_guard lock(mutex_);
  if (!client_) {
    auto client = std::make_unique<HttpClient>(std::move(options));
    FIRN_RETURN_IF_ERROR(client->start_thread());
    client_ = std::move(client);
  }
  return {};
}

Result<void> EtcdSession::admit_request(Runtime& runtime, const std::string& endpoint) {
  const std::lock_guard lock(mutex_);
  const auto entry = backoffs_.find(endpoint);
  if (entry == backoffs_.end()) {
    return {};
  }
  Backoff& backoff = entry->second;
  if (runtime.get_time() < backoff.retry_time) {
    return make_error(ErrorCode::Busy, "{}", backoff.message);
  }
  backoff.retry_time = runtime.get_time() + backoff.delay;
  return {};
}

void EtcdSession::record_failure(Runtime& runtime, const std::string& endpoint,
                                 TimePoint start_time, const std::string& message) {
  const std::lock_guard lock(mutex_);
  Backoff& backoff = backoffs_[endpoint];
  backoff.message = message;
  // Concurrent requests that fail together count once.
  if (start_time >= backoff.failure_time) {
    backoff.delay = increase_backoff(backoff.delay, kBackoffMin, kBackoffMax);
    backoff.failure_time = runtime.get_time();
    const Duration jitter(runtime.generate_random() % (backoff.delay.count() / 2));
    backoff.retry_time = backoff.failure_time + backoff.delay - jitter;
  }
}

void EtcdSession::record_success(const std::string& endpoint) {
  const std::lock_guard lock(mutex_);
  backoffs_.erase(endpoint);
  responding_endpoint_ = endpoint;
  token_discard_delay_ = 0s;
}

std::string EtcdSession::get_responding_endpoint() {
  const std::lock_guard lock(mutex_);
  return responding_endpoint_;
}

std::optional<std::string> EtcdSession::find_token() {
  const std::lock_guard lock(mutex_);
  collect_authentications();
  return token_;
}

void EtcdSession::discard_token(const std::optional<std::string>& refused_token) {
  const std::lock_guard lock(mutex_);
  if (token_ == refused_token) {
    token_.reset();
  }
}

void EtcdSession::record_token_timeout(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (token_discard_delay_ != 0s) {
    if (now < token_discard_time_) {
      return;
    }
    token_.reset();
  }
  token_discard_delay_ =
      increase_backoff(token_discard_delay_, kTokenDiscardDelayMin, kTokenDiscardDelayMax);
  token_discard_time_ = now + token_discard_delay_;
}

void EtcdSession::collect_authentications() {
  std::erase_if(authentications_, [this](const auto& entry) {
    const auto token = decode_authentication(*entry.second);
    if (token && *token) {
      token_ = **token;
    }
    return token.has_value();
  });
  if (token_) {
    authentications_.clear();
  }
}

std::shared_ptr<HttpExchange> EtcdSession::join_authentication(HttpClientRequest request) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<HttpExchange>& exchange = authentications_[request.endpoint];
  if (!exchange) {
    request.timeout = kAuthenticationTimeout;
    exchange = std::make_shared<HttpExchange>(std::move(request));
    client_->enqueue_exchange(exchange);
  }
  return exchange;
}

Task<Result<void>> EtcdSession::fetch_token(Clock& clock, HttpClientRequest request,
                                            TimePoint deadline) {
  const std::shared_ptr<HttpExchange> exchange = join_authentication(std::move(request));
  while (!find_token()) {
    if (const auto token = decode_authentication(*exchange)) {
      co_return *token ? Result<void>() : forward_error(*token);
    }
    if (clock.get_time() >= deadline) {
      co_return make_error(ErrorCode::Timeout, "no response");
    }
    co_await clock.sleep_for(kAuthenticationPollInterval);
  }
  co_return {};
}

}  // namespace firn
