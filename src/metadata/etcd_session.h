// What the etcd clients of one process share: the connections, the authentication token, and the
// backoff of each member.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "metadata/http_client.h"
#include "runtime/runtime.h"

namespace firn {

// Thread-safe.
class EtcdSession {
 public:
  // Only the first successful call has an effect. It must precede the other functions.
  Result<void> start_client(HttpOptions options);
  HttpClient& get_client() { return *client_; }

  // Fails with ErrorCode::Busy and the endpoint's last error during its backoff. After a failure,
  // the process sends one request per delay to an endpoint, until one succeeds.
  Result<void> admit_request(Runtime& runtime, const std::string& endpoint);
  // `start_time` is that of the failed request.
  void record_failure(Runtime& runtime, const std::string& endpoint, TimePoint start_time,
                      const std::string& message);
  void record_success(const std::string& endpoint);
  // The endpoint of the latest success, or an empty string.
  std::string get_responding_endpoint();

  // Empty text while etcd has authentication disabled.
  std::optional<std::string> find_token();
  void discard_token(const std::optional<std::string>& refused_token);
  // Discards the token after a series of timeouts without a success. An etcd that was restored from
  // a snapshot never answers a token of its earlier history.
  void record_token_timeout(TimePoint now);
  // Waits until there is a token. etcd hashes the password for each authentication, so `request` is
  // sent only if none to its endpoint is running, and continues beyond `deadline`.
  Task<Result<void>> fetch_token(Clock& clock, HttpClientRequest request, TimePoint deadline);

 private:
  struct Backoff {
    Duration delay{};
    TimePoint failure_time;
    TimePoint retry_time;
    std::string message;
  };

  std::shared_ptr<HttpExchange> join_authentication(HttpClientRequest request);
  // Requires `mutex_`. Takes the token of any finished authentication, and forgets the failed ones.
  void collect_authentications();

  std::mutex mutex_;  // Guards all members.
  std::unique_ptr<HttpClient> client_;
  std::map<std::string, Backoff> backoffs_;  // By endpoint.
  std::string responding_endpoint_;
  std::optional<std::string> token_;
  Duration token_discard_delay_{};  // 0 after a success.
  TimePoint token_discard_time_;
  std::map<std::string, std::shared_ptr<HttpExchange>> authentications_;  // By endpoint.
};

}  // namespace firn
