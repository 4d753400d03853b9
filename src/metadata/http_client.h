// HTTP POST requests for the event loops of a process, on a few persistent connections. libcurl
// runs on a helper thread.
//
// The server's load is bounded whatever the callers do: requests queue for a connection, and one
// whose caller has given up keeps its connection until the server answers.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace firn {

class UringRuntime;

struct HttpOptions {
  std::vector<std::string> headers;
  std::vector<std::string> grpc_headers;  // Replace `headers` in a gRPC request.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

// Each kind has its own connections and queue for each endpoint.
enum class HttpRequestKind : uint8_t {
  Plain,
  Grpc,    // Uses HTTP/2. The body is a framed message.
  Stream,  // The response does not end, so the connection is not reused.
};

struct HttpClientRequest {
  std::string endpoint;  // "SCHEME://HOST:PORT"
  std::string path;
  std::string body;
  HttpRequestKind kind = HttpRequestKind::Plain;
  // Other requests are sent at most once, and never after they were abandoned.
  bool idempotent = true;
  bool bypasses_queue = false;
  // From the start of the connection or the request to the end of the response. Not for a stream.
  Duration timeout = 15s;
  std::string header;          // If not empty, it follows those of the options.
  std::string host_addresses;  // If not empty, the result of resolve_url() for `endpoint`.
};

struct HttpOutcome {
  std::string transport_error;  // Empty if the whole response arrived.
  // The trailers of a gRPC response.
  std::string grpc_status;
  std::string grpc_message;
};

// The state of one request that its caller shares with the helper thread.
struct HttpExchange {
  HttpClientRequest request;
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
  std::mutex mutex;  // Guards the following members.
  std::string received_bytes;
  std::optional<HttpOutcome> outcome;
  bool is_sent = false;  // If false, the server has not seen the request.
  bool is_abandoned = false;
  std::function<void()> notify;  // Called when `received_bytes` grows or `outcome` is set.
};

// Looks up the host of "SCHEME://HOST:PORT". libcurl would discard a lookup that outlasts its
// request. Returns an empty string if that fails.
Task<std::string> resolve_url(UringRuntime& runtime, std::string url);

// Thread-safe. Must outlive its transfers. Proxy environment variables are ignored.
class HttpClient {
 public:
  explicit HttpClient(HttpOptions options);
  ~HttpClient();

  // Must succeed before the first request.
  Result<void> start_thread();
  void enqueue_exchange(std::shared_ptr<HttpExchange> exchange);
  // How long the servers have recently taken to answer, including the queue and abandoned requests.
  // It follows a rise at once, and halves with each faster answer.
  Duration get_latency() const;

 private:
  friend class HttpTransfer;
  class Worker;
  std::unique_ptr<Worker> worker_;
};

// One request of the thread of `runtime`. Construction starts it and destruction abandons it.
class HttpTransfer {
 public:
  HttpTransfer(UringRuntime& runtime, HttpClient& client, HttpClientRequest request);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;
  ~HttpTransfer();

  // The part of the response body that has arrived. The caller may remove what it has processed.
  std::string& get_body() { return body_; }
  const std::optional<HttpOutcome>& get_outcome() const { return outcome_; }
  // Notified when the body grows or the outcome is known.
  Condition& get_progress_condition() { return progressed_; }
  bool is_sent() const;
  // Afterwards, is_sent() is final unless the request is idempotent.
  void abandon_request();

 private:
  void receive_progress();

  HttpClient& client_;
  std::shared_ptr<HttpExchange> exchange_;
  // A notification that the loop runs after the destruction finds it expired.
  std::shared_ptr<HttpTransfer*> self_ = std::make_shared<HttpTransfer*>(this);
  std::string body_;
  std::optional<HttpOutcome> outcome_;
  Condition progressed_;
};

}  // namespace firn
