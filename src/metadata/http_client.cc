#include "metadata/http_client.h"

#include <curl/curl.h>
#include <fmt/ranges.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <deque>
#include <list>
#include <map>
#include <thread>

#include "base/units.h"
#include "runtime/uring/socket_address.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {
namespace {

constexpr size_t kUnprocessedBodyBytesMax = 256 * kMiB;
constexpr int kPollTimeoutMilliseconds = 60'000;
// libcurl 7.88 can read the end of an HTTP/2 stream and then wait for the socket again.
constexpr int kGrpcPollTimeoutMilliseconds = 1;
// For each endpoint and kind of request. Streams have only the limit on handshakes.
constexpr size_t kRunningRequestCountMax = 8;
constexpr size_t kRunningGrpcRequestCountMax = 3;  // Their responses are large.
constexpr size_t kHandshakeCountMax = 2;
constexpr Duration kIdleConnectionTimeout = 1min;
constexpr Duration kLatencyAgeMax = 20s;
constexpr long kHttpOk = 200;  // NOLINT(google-runtime-int)
// Detects an unreachable host. The kernel of a busy server still acknowledges, so its handshakes
// and requests have the much longer timeout of the request.
constexpr int kAcknowledgementTimeoutMilliseconds = 3000;
constexpr long kKeepaliveSeconds = 10;  // NOLINT(google-runtime-int)

// Returns the value of a response's header or trailer, or an empty string.
std::string get_header(CURL* handle, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(handle, name, 0, CURLH_HEADER | CURLH_TRAILER, -1, &header) == CURLHE_OK
             ? header->value
             : "";
}

curl_slist* make_header_list(const std::vector<std::string>& headers) {
  curl_slist* list = nullptr;
  for (const std::string& header : headers) {
    list = curl_slist_append(list, header.c_str());
  }
  return list;
}

}  // namespace

Task<std::string> resolve_url(UringRuntime& runtime, std::string url) {
  const std::string authority = url.substr(url.find("//") + 2);
  const auto addresses = co_await resolve_address(runtime.get_ring(), authority);
  if (!addresses || authority.starts_with('[')) {
    co_return std::string();
  }
  std::vector<std::string> hosts;
  for (const SocketAddress& address : *addresses) {
    const std::string text = format_tcp_address(address);
    hosts.push_back(text.substr(0, text.rfind(':')));
  }
  co_return fmt::format("{}:{}", authority, fmt::join(hosts, ","));
}

class HttpClient::Worker {
 public:
  explicit Worker(HttpOptions options) : options_(std::move(options)) {
    static const CURLcode initialization_code = curl_global_init(CURL_GLOBAL_DEFAULT);
    FIRN_CHECK(initialization_code == CURLE_OK);
    multi_ = curl_multi_init();
    FIRN_CHECK(multi_ != nullptr);
    curl_multi_setopt(multi_, CURLMOPT_PIPELINING, CURLPIPE_NOTHING);
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  Result<void> start_thread() {
    // The thread inherits a full signal mask, so that it never receives the process's signals.
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    Result<void> result;
    try {
      thread_ = std::jthread([this](const std::stop_token& stop) { run_loop(stop); });
    } catch (const std::system_error& error) {
      result =
          make_error(ErrorCode::Io, "cannot start the thread of an HTTP client: {}", error.what());
    }
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
    return result;
  }

  ~Worker() {
    if (thread_.request_stop()) {
      curl_multi_wakeup(multi_);
      thread_.join();
    }
    curl_multi_cleanup(multi_);
  }

  void enqueue_exchange(std::shared_ptr<HttpExchange> exchange) {
    {
      const std::lock_guard lock(mutex_);
      new_exchanges_.push_back(std::move(exchange));
    }
    wake_thread();
  }

  void wake_thread() { curl_multi_wakeup(multi_); }

  Duration get_latency() const {
    return std::chrono::steady_clock::now() - latency_time_.load() < kLatencyAgeMax
               ? latency_.load()
               : 0s;
  }

 private:
  // A connection cache of libcurl that holds at most one connection.
  using Connection =
      std::unique_ptr<CURLSH, decltype([](CURLSH* share) { curl_share_cleanup(share); })>;

  struct IdleConnection {
    Connection connection;
    std::chrono::steady_clock::time_point expiry_time;
  };

  struct Pool {
    std::deque<std::shared_ptr<HttpExchange>> queue;
    std::deque<IdleConnection> idle_connections;  // The last one was used most recently.
    size_t running_count = 0;
    size_t handshake_count = 0;
  };

  struct ActiveTransfer {
    Worker& worker;
    Pool& pool;
    std::shared_ptr<HttpExchange> exchange;
    Connection connection;
    bool reuses_connection = false;
    bool is_connecting = false;
    bool needs_new_connection = false;
    CURL* handle = nullptr;
    curl_slist* headers = nullptr;
    curl_slist* host_addresses = nullptr;
    std::array<char, CURL_ERROR_SIZE> error_text{};
  };
  using TransferIterator = std::list<ActiveTransfer>::iterator;

  // libcurl replaces a reused connection that turns out to be closed, and repeats its request, also
  // a transaction. The refusal leaves both decisions to finish_transfer().
  static curl_socket_t open_socket(void* context, curlsocktype /*type*/, curl_sockaddr* address) {
    auto& transfer = *static_cast<ActiveTransfer*>(context);
    if (transfer.reuses_connection) {
      transfer.needs_new_connection = true;
      return CURL_SOCKET_BAD;
    }
    const int socket =
        ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
    // With this option, a single lost keepalive probe would end a stream.
    if (transfer.exchange->request.kind != HttpRequestKind::Stream) {
      ::setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &kAcknowledgementTimeoutMilliseconds,
                   sizeof(kAcknowledgementTimeoutMilliseconds));
    }
    return socket;
  }

  // An abandoned idempotent request is still sent, because a refusal closes the new connection.
  static int permit_sending(void* context, char* /*remote_address*/, char* /*local_address*/,
                            int /*remote_port*/, int /*local_port*/) {
    auto& transfer = *static_cast<ActiveTransfer*>(context);
    HttpExchange& exchange = *transfer.exchange;
    if (std::exchange(transfer.is_connecting, false)) {
      --transfer.pool.handshake_count;
      // Without TLS, the kernel of a stopped server completes the handshake too.
      if (exchange.request.endpoint.starts_with("https:")) {
        transfer.worker.record_answer(exchange);
      }
    }
    const std::lock_guard lock(exchange.mutex);
    if (exchange.is_abandoned && !exchange.request.idempotent) {
      return CURL_PREREQFUNC_ABORT;
    }
    exchange.is_sent = true;
    return CURL_PREREQFUNC_OK;
  }

  static size_t append_bytes(char* bytes, size_t /*element_size*/, size_t size, void* context) {
    HttpExchange& exchange = *static_cast<HttpExchange*>(context);
    const std::lock_guard lock(exchange.mutex);
    if (exchange.is_abandoned) {
      return size;
    }
    if (exchange.received_bytes.empty() && exchange.notify) {
      exchange.notify();
    }
    exchange.received_bytes.append(bytes, size);
    return exchange.received_bytes.size() > kUnprocessedBodyBytesMax ? 0 : size;
  }

  static bool is_abandoned(HttpExchange& exchange) {
    const std::lock_guard lock(exchange.mutex);
    return exchange.is_abandoned;
  }

  void record_answer(const HttpExchange& exchange) {
    const auto now = std::chrono::steady_clock::now();
    latency_ = std::max<Duration>(now - exchange.start_time, get_latency() / 2);
    latency_time_ = now;
  }

  void run_loop(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      int running_count = 0;
      curl_multi_perform(multi_, &running_count);
      finish_transfers();
      queue_new_exchanges();
      for (auto& [key, pool] : pools_) {
        start_queued_requests(pool);
      }
      const bool has_grpc_transfer = std::ranges::any_of(active_, [](const auto& transfer) {
        return transfer.exchange->request.kind == HttpRequestKind::Grpc && !transfer.is_connecting;
      });
      curl_multi_poll(multi_, nullptr, 0,
                      has_grpc_transfer ? kGrpcPollTimeoutMilliseconds : kPollTimeoutMilliseconds,
                      nullptr);
    }
    while (!active_.empty()) {
      remove_transfer(active_.begin());
    }
    pools_.clear();
  }

  void queue_new_exchanges() {
    const std::lock_guard lock(mutex_);
    for (std::shared_ptr<HttpExchange>& exchange : std::exchange(new_exchanges_, {})) {
      auto& queue = pools_[{exchange->request.endpoint, exchange->request.kind}].queue;
      const auto position = exchange->request.bypasses_queue ? queue.begin() : queue.end();
      queue.insert(position, std::move(exchange));
    }
  }

  void start_queued_requests(Pool& pool) {
    while (!pool.idle_connections.empty() &&
           pool.idle_connections.front().expiry_time < std::chrono::steady_clock::now()) {
      pool.idle_connections.pop_front();
    }
    for (; !pool.queue.empty(); pool.queue.pop_front()) {
      if (is_abandoned(*pool.queue.front())) {
        continue;
      }
      const HttpClientRequest& request = pool.queue.front()->request;
      const size_t reserve_count = request.bypasses_queue ? 1 : 0;
      const size_t running_count_max = request.kind == HttpRequestKind::Grpc
                                           ? kRunningGrpcRequestCountMax
                                           : kRunningRequestCountMax;
      if ((request.kind != HttpRequestKind::Stream &&
           pool.running_count >= running_count_max + reserve_count) ||
          (pool.idle_connections.empty() &&
           pool.handshake_count >= kHandshakeCountMax + reserve_count)) {
        return;
      }
      start_transfer(pool, std::move(pool.queue.front()));
    }
  }

  void start_transfer(Pool& pool, std::shared_ptr<HttpExchange> exchange) {
    ActiveTransfer& transfer = active_.emplace_back(*this, pool, std::move(exchange));
    ++pool.running_count;
    if (pool.idle_connections.empty()) {
      transfer.connection.reset(curl_share_init());
      curl_share_setopt(transfer.connection.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_CONNECT);
      transfer.is_connecting = true;
      ++pool.handshake_count;
    } else {
      transfer.connection = std::move(pool.idle_connections.back().connection);
      pool.idle_connections.pop_back();
      transfer.reuses_connection = true;
    }
    transfer.handle = curl_easy_init();
    FIRN_CHECK(transfer.handle != nullptr && transfer.connection != nullptr);
    set_connection_options(transfer);
    set_request_options(transfer);
    curl_multi_add_handle(multi_, transfer.handle);
  }

  void set_connection_options(ActiveTransfer& transfer) const {
    CURL* handle = transfer.handle;
    const HttpClientRequest& request = transfer.exchange->request;
    curl_easy_setopt(handle, CURLOPT_SHARE, transfer.connection.get());
    if (!request.host_addresses.empty()) {
      transfer.host_addresses = curl_slist_append(nullptr, request.host_addresses.c_str());
      curl_easy_setopt(handle, CURLOPT_RESOLVE, transfer.host_addresses);
    }
    // With prior knowledge, libcurl 7.88 starts HTTP/2 again on a reused cleartext connection.
    const auto grpc_version =
        transfer.reuses_connection ? CURL_HTTP_VERSION_2_0 : CURL_HTTP_VERSION_2_PRIOR_KNOWLEDGE;
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION,
                     request.kind == HttpRequestKind::Grpc ? grpc_version : CURL_HTTP_VERSION_1_1);
    curl_easy_setopt(
        handle,
        request.kind == HttpRequestKind::Stream ? CURLOPT_CONNECTTIMEOUT_MS : CURLOPT_TIMEOUT_MS,
        request.timeout / 1ms);
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);  // Cancellation does not wait for DNS.
    curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
    curl_easy_setopt(handle, CURLOPT_TCP_KEEPIDLE, kKeepaliveSeconds);
    curl_easy_setopt(handle, CURLOPT_TCP_KEEPINTVL, kKeepaliveSeconds);
    curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, open_socket);
    curl_easy_setopt(handle, CURLOPT_OPENSOCKETDATA, &transfer);
    curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, permit_sending);
    curl_easy_setopt(handle, CURLOPT_PREREQDATA, &transfer);
    if (!options_.ca_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_file.c_str());
      curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    }
    if (!options_.certificate_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_SSLCERT, options_.certificate_file.c_str());
      curl_easy_setopt(handle, CURLOPT_SSLKEY, options_.key_file.c_str());
    }
  }

  void set_request_options(ActiveTransfer& transfer) const {
    CURL* handle = transfer.handle;
    const HttpClientRequest& request = transfer.exchange->request;
    curl_easy_setopt(handle, CURLOPT_URL, (request.endpoint + request.path).c_str());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.c_str());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    transfer.headers = make_header_list(
        request.kind == HttpRequestKind::Grpc ? options_.grpc_headers : options_.headers);
    if (!request.header.empty()) {
      transfer.headers = curl_slist_append(transfer.headers, request.header.c_str());
    }
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, transfer.headers);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_bytes);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, transfer.exchange.get());
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer.error_text.data());
  }

  // The caller closes the returned connection by discarding it.
  Connection remove_transfer(TransferIterator transfer) {
    curl_multi_remove_handle(multi_, transfer->handle);
    curl_easy_cleanup(transfer->handle);
    curl_slist_free_all(transfer->headers);
    curl_slist_free_all(transfer->host_addresses);
    --transfer->pool.running_count;
    transfer->pool.handshake_count -= transfer->is_connecting ? 1 : 0;
    Connection connection = std::move(transfer->connection);
    active_.erase(transfer);
    return connection;
  }

  void finish_transfers() {
    int remaining_count = 0;
    while (const CURLMsg* message = curl_multi_info_read(multi_, &remaining_count)) {
      finish_transfer(std::ranges::find(active_, message->easy_handle, &ActiveTransfer::handle),
                      message->data.result);
    }
    for (auto next = active_.begin(); next != active_.end();) {
      const auto transfer = next++;
      if (transfer->exchange->request.kind == HttpRequestKind::Stream && !transfer->is_connecting &&
          is_abandoned(*transfer->exchange)) {
        remove_transfer(transfer);
      }
    }
  }

  void finish_transfer(TransferIterator transfer, CURLcode code) {
    HttpOutcome outcome{.grpc_status = get_header(transfer->handle, "grpc-status"),
                        .grpc_message = get_header(transfer->handle, "grpc-message")};
    const bool was_closed = transfer->needs_new_connection;
    if (was_closed) {
      outcome.transport_error = "the connection was closed";
    } else if (code != CURLE_OK) {
      outcome.transport_error = transfer->error_text.front() != '\0' ? transfer->error_text.data()
                                                                     : curl_easy_strerror(code);
    }
    long status = 0;  // NOLINT(google-runtime-int)
    curl_easy_getinfo(transfer->handle, CURLINFO_RESPONSE_CODE, &status);
    if (code == CURLE_OK && status == kHttpOk &&
        (outcome.grpc_status.empty() || outcome.grpc_status == "0") &&
        transfer->exchange->request.kind != HttpRequestKind::Stream) {
      record_answer(*transfer->exchange);
    }
    Pool& pool = transfer->pool;
    const std::shared_ptr<HttpExchange> exchange = transfer->exchange;
    Connection connection = remove_transfer(transfer);
    if (code != CURLE_OK && code != CURLE_ABORTED_BY_CALLBACK) {
      pool.idle_connections.clear();  // A restarted host has lost those too.
    } else if (code == CURLE_OK && exchange->request.kind != HttpRequestKind::Stream) {
      pool.idle_connections.emplace_back(std::move(connection),
                                         std::chrono::steady_clock::now() + kIdleConnectionTimeout);
    }
    const std::lock_guard lock(exchange->mutex);
    if (was_closed && (exchange->request.idempotent || !exchange->is_sent)) {
      pool.queue.push_front(exchange);
      return;
    }
    exchange->outcome = std::move(outcome);
    if (exchange->notify) {
      exchange->notify();
    }
  }

  HttpOptions options_;
  CURLM* multi_ = nullptr;
  // Only the helper thread uses these two.
  std::map<std::pair<std::string, HttpRequestKind>, Pool> pools_;
  std::list<ActiveTransfer> active_;
  std::atomic<Duration> latency_;
  std::atomic<std::chrono::steady_clock::time_point> latency_time_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<HttpExchange>> new_exchanges_;  // Guarded by mutex_.
  std::jthread thread_;
};

HttpClient::HttpClient(HttpOptions options)
    : worker_(std::make_unique<Worker>(std::move(options))) {}

HttpClient::~HttpClient() = default;

Result<void> HttpClient::start_thread() {
  return worker_->start_thread();
}

void HttpClient::enqueue_exchange(std::shared_ptr<HttpExchange> exchange) {
  worker_->enqueue_exchange(std::move(exchange));
}

Duration HttpClient::get_latency() const {
  return worker_->get_latency();
}

HttpTransfer::HttpTransfer(UringRuntime& runtime, HttpClient& client, HttpClientRequest request)
    : client_(client), exchange_(std::make_shared<HttpExchange>(std::move(request))) {
  exchange_->notify = [&runtime, self = std::weak_ptr(self_)] {
    runtime.post([self] {
      if (const auto transfer = self.lock()) {
        (*transfer)->receive_progress();
      }
    });
  };
  client_.enqueue_exchange(exchange_);
}

HttpTransfer::~HttpTransfer() {
  abandon_request();
}

bool HttpTransfer::is_sent() const {
  const std::lock_guard lock(exchange_->mutex);
  return exchange_->is_sent;
}

void HttpTransfer::abandon_request() {
  const std::lock_guard lock(exchange_->mutex);
  exchange_->is_abandoned = true;
  exchange_->notify = nullptr;
  if (exchange_->request.kind == HttpRequestKind::Stream) {
    client_.worker_->wake_thread();
  }
}

void HttpTransfer::receive_progress() {
  if (outcome_) {
    return;
  }
  {
    const std::lock_guard lock(exchange_->mutex);
    body_ += std::exchange(exchange_->received_bytes, {});
    outcome_ = exchange_->outcome;
  }
  if (body_.size() > kUnprocessedBodyBytesMax) {
    body_ = {};
    outcome_ = {fmt::format("response exceeds {} bytes", kUnprocessedBodyBytesMax)};
    abandon_request();
  }
  progressed_.notify_all();
}

}  // namespace firn
