// HTTP POST requests for an event loop. libcurl runs on a helper thread, which shares no state with
// the loop except its command queue.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace firn {

class HttpTransfer;
class UringRuntime;

struct HttpOptions {
  std::vector<std::string> headers;
  std::vector<std::string> grpc_headers;  // Replace `headers` in a gRPC request.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

struct HttpClientRequest {
  std::string url;
  std::string body;
  // libcurl repeats a request whose reused connection closes. Other requests get a new connection.
  bool idempotent = true;
  // Uses HTTP/2 on a new connection. `body` is a framed message.
  bool is_grpc = false;
  std::string header;          // If not empty, it follows those of the options.
  std::string host_addresses;  // If not empty, the result of resolve_url() for `url`.
};

struct HttpOutcome {
  std::string transport_error;  // Empty if the whole response arrived.
  bool request_sent = false;    // If false, the server has not seen the request.
  // The trailers of a gRPC response.
  std::string grpc_status;
  std::string grpc_message;
};

// Looks up the host of "SCHEME://HOST:PORT". libcurl would discard a lookup that outlasts its
// request. Returns an empty string if that fails.
Task<std::string> resolve_url(UringRuntime& runtime, std::string url);

// Must outlive its transfers. Proxy environment variables are ignored.
class HttpClient {
 public:
  HttpClient(UringRuntime& runtime, HttpOptions options);
  ~HttpClient();

  // Must succeed before the first transfer.
  Result<void> start_thread();

 private:
  friend class HttpTransfer;
  class Worker;
  using TransferTable = std::map<uint64_t, HttpTransfer*>;

  uint64_t next_transfer_id_ = 0;
  // Shared, so that an event that the loop runs after the client's destruction finds no table.
  std::shared_ptr<TransferTable> transfers_;
  std::unique_ptr<Worker> worker_;
};

// One request, without a timeout. Construction starts it and destruction cancels it.
class HttpTransfer {
 public:
  HttpTransfer(HttpClient& client, HttpClientRequest request);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;
  ~HttpTransfer();

  // The part of the response body that has arrived. The caller may remove what it has processed.
  std::string& get_body() { return body_; }
  const std::optional<HttpOutcome>& get_outcome() const { return outcome_; }
  // Notified when the body grows or the outcome is known.
  Condition& get_progress_condition() { return progressed_; }

 private:
  friend class HttpClient::Worker;
  void handle_event(const std::string& bytes, const std::optional<HttpOutcome>& outcome);

  HttpClient& client_;
  uint64_t id_;
  std::string body_;
  std::optional<HttpOutcome> outcome_;
  Condition progressed_;
};

}  // namespace firn
