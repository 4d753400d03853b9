#include "metadata/http_client.h"

#include <curl/curl.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <pthread.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <mutex>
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
// NOLINTBEGIN(google-runtime-int): libcurl options have the type long.
constexpr long kConnectTimeoutMilliseconds = 1000;
constexpr long kKeepaliveSeconds = 10;
// Otherwise the connections of a burst of requests would stay open on etcd for good.
constexpr long kKeptConnectionCountMax = 4;
// NOLINTEND(google-runtime-int)

int set_close_on_exec(void* /*context*/, curl_socket_t socket, curlsocktype /*type*/) {
  return fcntl(socket, F_SETFD, FD_CLOEXEC) == 0 ? CURL_SOCKOPT_OK : CURL_SOCKOPT_ERROR;
}

size_t append_bytes(char* bytes, size_t /*element_size*/, size_t size, void* output) {
  static_cast<std::string*>(output)->append(bytes, size);
  return size;
}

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
  Worker(UringRuntime& runtime, HttpOptions options, std::weak_ptr<TransferTable> transfers)
      : runtime_(runtime), options_(std::move(options)), transfers_(std::move(transfers)) {
    static const CURLcode initialization_code = curl_global_init(CURL_GLOBAL_DEFAULT);
    FIRN_CHECK(initialization_code == CURLE_OK);
    multi_ = curl_multi_init();
    FIRN_CHECK(multi_ != nullptr);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kKeptConnectionCountMax);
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

  // Starts transfer `id`, or cancels it if `request` is empty.
  void enqueue_command(uint64_t id, std::optional<HttpClientRequest> request) {
    {
      const std::lock_guard lock(mutex_);
      commands_.emplace_back(id, std::move(request));
    }
    curl_multi_wakeup(multi_);
  }

 private:
  using Command = std::pair<uint64_t, std::optional<HttpClientRequest>>;

  struct ActiveTransfer {
    uint64_t id = 0;
    CURL* handle = nullptr;
    HttpClientRequest request;
    curl_slist* headers = nullptr;
    curl_slist* host_addresses = nullptr;
    std::string received_bytes;
    std::array<char, CURL_ERROR_SIZE> error_text{};
  };

  void run_loop(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      execute_commands();
      int running_count = 0;
      curl_multi_perform(multi_, &running_count);
      post_events();
      const bool has_grpc_transfer = std::ranges::any_of(
          active_, [](const auto& entry) { return entry.second.request.is_grpc; });
      curl_multi_poll(multi_, nullptr, 0,
                      has_grpc_transfer ? kGrpcPollTimeoutMilliseconds : kPollTimeoutMilliseconds,
                      nullptr);
    }
    while (!active_.empty()) {
      remove_transfer(active_.begin()->first);
    }
  }

  void execute_commands() {
    std::vector<Command> commands;
    {
      const std::lock_guard lock(mutex_);
      commands.swap(commands_);
    }
    for (auto& [id, request] : commands) {
      if (request) {
        add_transfer(id, std::move(*request));
      } else {
        remove_transfer(id);
      }
    }
  }

  void add_transfer(uint64_t id, HttpClientRequest request) {
    CURL* handle = curl_easy_init();
    FIRN_CHECK(handle != nullptr);
    ActiveTransfer& transfer = active_[id] = {id, handle, std::move(request)};
    curl_easy_setopt(handle, CURLOPT_PRIVATE, &transfer);
    curl_easy_setopt(handle, CURLOPT_URL, transfer.request.url.c_str());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, transfer.request.body.c_str());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(transfer.request.body.size()));
    const bool is_grpc = transfer.request.is_grpc;
    transfer.headers = make_header_list(is_grpc ? options_.grpc_headers : options_.headers);
    if (!transfer.request.header.empty()) {
      transfer.headers = curl_slist_append(transfer.headers, transfer.request.header.c_str());
    }
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, transfer.headers);
    if (!transfer.request.host_addresses.empty()) {
      transfer.host_addresses = curl_slist_append(nullptr, transfer.request.host_addresses.c_str());
      curl_easy_setopt(handle, CURLOPT_RESOLVE, transfer.host_addresses);
    }
    // A shared HTTP/2 connection would carry all requests, and remain in use after a timeout.
    const bool shares_connection = transfer.request.idempotent && !is_grpc;
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION,
                     is_grpc ? CURL_HTTP_VERSION_2_PRIOR_KNOWLEDGE : CURL_HTTP_VERSION_1_1);
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);  // Cancellation does not wait for DNS.
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMilliseconds);
    curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
    curl_easy_setopt(handle, CURLOPT_TCP_KEEPIDLE, kKeepaliveSeconds);
    curl_easy_setopt(handle, CURLOPT_TCP_KEEPINTVL, kKeepaliveSeconds);
    curl_easy_setopt(handle, CURLOPT_FRESH_CONNECT, shares_connection ? 0L : 1L);
    curl_easy_setopt(handle, CURLOPT_FORBID_REUSE, shares_connection ? 0L : 1L);
    curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, set_close_on_exec);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_bytes);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer.received_bytes);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer.error_text.data());
    if (!options_.ca_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_file.c_str());
      curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    }
    if (!options_.certificate_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_SSLCERT, options_.certificate_file.c_str());
      curl_easy_setopt(handle, CURLOPT_SSLKEY, options_.key_file.c_str());
    }
    curl_multi_add_handle(multi_, handle);
  }

  void remove_transfer(uint64_t id) {
    if (const auto node = active_.extract(id)) {
      curl_multi_remove_handle(multi_, node.mapped().handle);
      curl_easy_cleanup(node.mapped().handle);
      curl_slist_free_all(node.mapped().headers);
      curl_slist_free_all(node.mapped().host_addresses);
    }
  }

  void post_events() {
    int remaining_count = 0;
    while (const CURLMsg* message = curl_multi_info_read(multi_, &remaining_count)) {
      ActiveTransfer* transfer = nullptr;
      curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
      long request_bytes = 0;  // NOLINT(google-runtime-int)
      curl_easy_getinfo(message->easy_handle, CURLINFO_REQUEST_SIZE, &request_bytes);
      HttpOutcome outcome{.request_sent = request_bytes > 0,
                          .grpc_status = get_header(message->easy_handle, "grpc-status"),
                          .grpc_message = get_header(message->easy_handle, "grpc-message")};
      if (const CURLcode code = message->data.result; code != CURLE_OK) {
        outcome.transport_error = transfer->error_text.front() != '\0' ? transfer->error_text.data()
                                                                       : curl_easy_strerror(code);
      }
      post_event(*transfer, std::move(outcome));
      remove_transfer(transfer->id);
    }
    for (auto& [id, transfer] : active_) {
      if (!transfer.received_bytes.empty()) {
        post_event(transfer, std::nullopt);
      }
    }
  }

  void post_event(ActiveTransfer& transfer, std::optional<HttpOutcome> outcome) {
    runtime_.post([transfers = transfers_, id = transfer.id, outcome = std::move(outcome),
                   bytes = std::exchange(transfer.received_bytes, {})] {
      if (const auto table = transfers.lock(); table && table->contains(id)) {
        table->at(id)->handle_event(bytes, outcome);
      }
    });
  }

  UringRuntime& runtime_;
  HttpOptions options_;
  std::weak_ptr<TransferTable> transfers_;
  CURLM* multi_ = nullptr;
  std::map<uint64_t, ActiveTransfer> active_;  // Only the helper thread uses it.
  std::mutex mutex_;
  std::vector<Command> commands_;  // Guarded by mutex_.
  std::jthread thread_;
};

HttpClient::HttpClient(UringRuntime& runtime, HttpOptions options)
    : transfers_(std::make_shared<TransferTable>()),
      worker_(std::make_unique<Worker>(runtime, std::move(options), transfers_)) {}

HttpClient::~HttpClient() = default;

Result<void> HttpClient::start_thread() {
  return worker_->start_thread();
}

HttpTransfer::HttpTransfer(HttpClient& client, HttpClientRequest request)
    : client_(client), id_(client.next_transfer_id_++) {
  client_.transfers_->emplace(id_, this);
  client_.worker_->enqueue_command(id_, std::move(request));
}

HttpTransfer::~HttpTransfer() {
  client_.transfers_->erase(id_);
  if (!outcome_) {
    client_.worker_->enqueue_command(id_, std::nullopt);
  }
}

void HttpTransfer::handle_event(const std::string& bytes,
                                const std::optional<HttpOutcome>& outcome) {
  if (outcome_) {
    return;
  }
  body_ += bytes;
  outcome_ = outcome;
  if (body_.size() > kUnprocessedBodyBytesMax) {
    body_ = {};
    outcome_ = {fmt::format("response exceeds {} bytes", kUnprocessedBodyBytesMax), true};
    client_.worker_->enqueue_command(id_, std::nullopt);
  }
  progressed_.notify_all();
}

}  // namespace firn
