#include "api/api_daemon.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <condition_variable>
#include <csignal>
#include <thread>

#include "api/api_operations.h"
#include "api/growth_queue.h"
#include "base/text.h"
#include "config/cluster_key.h"
#include "support/daemon_process.h"

namespace firn {
namespace {

// Further requests of a token wait for kQueueTimeout, and delay no other token.
constexpr int kRequestsPerTokenMax = 16;
// Each waiting request occupies a connection.
constexpr int kWaitingRequestsPerTokenMax = 48;
// etcd keeps every revision of a record for an hour.
constexpr Duration kProjectChangeInterval = 100ms;
constexpr int kProjectChangeBurstCount = 1000;
constexpr Duration kQueueTimeout = 10s;
constexpr Duration kOperationTimeout = 60s;
static_assert(kQueueTimeout + kOperationTimeout < kHttpIdleTimeout);

unsigned get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::InvalidArgument:
      return 400;
    case ErrorCode::PermissionDenied:
    case ErrorCode::QuotaExceeded:
      return 403;
    case ErrorCode::NotFound:
      return 404;
    case ErrorCode::AlreadyExists:
    case ErrorCode::Conflict:
    case ErrorCode::Fenced:
    case ErrorCode::Closed:
      return 409;
    case ErrorCode::Busy:
      return 429;
    case ErrorCode::Unavailable:
      return 503;
    case ErrorCode::Timeout:
      return 504;
    case ErrorCode::NoSpace:
      return 507;
    default:
      return 500;
  }
}

HttpResponse make_error_response(unsigned status, const Error& error) {
  return {status, format_json(describe_error(error))};
}

std::string format_log_json(const Json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

// Each request runs like a command, on its own thread and event loop and with its own connections.
class ApiService {
 public:
  explicit ApiService(const Config& config) : config_(config) {}

  HttpResponse handle_request(const HttpRequest& request) {
    if (request.is_oversize) {
      const std::string message = fmt::format("the body exceeds {} bytes", kHttpBodyBytesMax);
      return make_error_response(413, {ErrorCode::InvalidArgument, message});
    }
    if (request.method == "GET" && request.path == "/v1/openapi.json") {
      return {.json = std::string(get_openapi_text())};
    }
    const Result<ApiToken> token = authenticate_request(request);
    if (!token) {
      spdlog::warn("client={} refused: {}", request.client_address, token.error().message);
      return make_error_response(
          401, {ErrorCode::Unauthenticated, "send a valid token as 'Authorization: Bearer TOKEN'"});
    }
    const std::string origin =
        fmt::format("token={} client={} method={} path={}", token->name, request.client_address,
                    quote_text(request.method), quote_text(request.path));
    const Result<Json> result = run_request(*token, request, origin);
    const unsigned status = result ? 200 : get_http_status(result.error().code);
    if (request.method != "GET" || status == 403) {
      spdlog::info("end {} status={} result={}", origin, status,
                   format_log_json(result ? *result : describe_error(result.error())));
    }
    return {status, format_json(result ? *result : describe_error(result.error())),
            /*is_authenticated=*/true};
  }

 private:
  using SteadyTime = std::chrono::steady_clock::time_point;

  struct RequestCounts {
    int running_count = 0;
    int waiting_count = 0;
  };

  Result<ApiToken> authenticate_request(const HttpRequest& request) const {
    constexpr absl::string_view kScheme = "Bearer ";
    if (!absl::StartsWithIgnoreCase(request.authorization, kScheme)) {
      return make_error(ErrorCode::Unauthenticated, "no token");
    }
    std::string text = request.authorization.substr(kScheme.size());
    absl::StripAsciiWhitespace(&text);
    Result<ApiToken> token = find_token(config_.token_directory, text);
    if (has_error_code(token, ErrorCode::NotFound)) {
      return make_error(ErrorCode::Unauthenticated, "unknown or revoked token");
    }
    return token;
  }

  Result<Json> run_request(const ApiToken& token, const HttpRequest& request,
                           const std::string& origin) {
    const bool is_change = request.method != "GET";
    if (is_change && !token.is_writable) {
      return make_error(ErrorCode::PermissionDenied, "token '{}' is read-only", token.name);
    }
    const Result<ApiRequest> parsed = parse_api_request(request);
    FIRN_RETURN_IF_ERROR(parsed);
    const auto deadline = std::chrono::steady_clock::now() + kQueueTimeout;
    FIRN_RETURN_IF_ERROR(acquire_permit(token.name, deadline));
    const absl::Cleanup release_permit = [&] {
      const std::scoped_lock lock(mutex_);
      --request_counts_[token.name].running_count;
      permit_released_.notify_all();
    };
    if (is_change && !token.project.empty()) {
      FIRN_RETURN_IF_ERROR(wait_for_change_turn(token.project, deadline));
    }
    // Before the change, so that a crash cannot hide one.
    if (is_change) {
      spdlog::info("begin {} parameters={} body={}", origin, format_log_json(parsed->parameters),
                   format_log_json(parsed->body));
    }
    Result<ClusterClient> client = ClusterClient::create(config_);
    if (!client) {
      return make_error(ErrorCode::Io, "the API cannot use the cluster: {}",
                        client.error().message);
    }
    client->metadata = std::make_unique<GrowthQueue::Store>(growth_queue_, *client->runtime,
                                                            std::move(client->metadata));
    return client->runtime->run(
        run_with_timeout(*client->runtime, kOperationTimeout,
                         run_api_operation(*client, index_, token_check_, token, *parsed)));
  }

  Result<void> acquire_permit(const std::string& token_name, SteadyTime deadline) {
    std::unique_lock lock(mutex_);
    RequestCounts& counts = request_counts_[token_name];
    const bool may_wait = ++counts.waiting_count <= kWaitingRequestsPerTokenMax;
    const bool is_admitted = may_wait && permit_released_.wait_until(lock, deadline, [&] {
      return counts.running_count < kRequestsPerTokenMax;
    });
    --counts.waiting_count;
    if (!is_admitted) {
      return make_error(ErrorCode::Busy, "token '{}' has {} requests in progress; try again",
                        token_name, counts.running_count);
    }
    ++counts.running_count;
    return {};
  }

  Result<void> wait_for_change_turn(const std::string& project_name, SteadyTime deadline) {
    std::unique_lock lock(mutex_);
    const SteadyTime burst_start_time =
        std::chrono::steady_clock::now() - (kProjectChangeBurstCount * kProjectChangeInterval);
    SteadyTime& last_time =
        last_change_times_.try_emplace(project_name, burst_start_time).first->second;
    const SteadyTime start_time = std::max(last_time, burst_start_time) + kProjectChangeInterval;
    if (start_time > deadline) {
      return make_error(ErrorCode::Busy,
                        "project '{}' requests more than {} changes per second; try again",
                        project_name, 1s / kProjectChangeInterval);
    }
    last_time = start_time;
    lock.unlock();
    std::this_thread::sleep_until(start_time);
    return {};
  }

  const Config& config_;
  VolumeIndex index_;
  GrowthQueue growth_queue_;
  ProjectTokenCheck token_check_;
  std::mutex mutex_;
  std::condition_variable permit_released_;
  std::map<std::string, RequestCounts> request_counts_;  // By token.
  std::map<std::string, SteadyTime> last_change_times_;  // By project, as if there were no bursts.
};

}  // namespace

Result<void> run_api(const Config& config) {
  if (config.api.listen_host.empty() || config.api_certificate_file.empty() ||
      config.api_key_file.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the API is not configured; set api.listen, api.certificate_file and "
                      "api.key_file, as api.md in the manual describes");
  }
  const Result<std::string> certificate = read_file(config.api_certificate_file);
  FIRN_RETURN_IF_ERROR(certificate);
  const Result<std::string> key = read_private_file("api.key_file", config.api_key_file);
  FIRN_RETURN_IF_ERROR(key);
  const sigset_t stop_signals = prepare_daemon_process();
  FIRN_RETURN_IF_ERROR(ClusterClient::create(config));
  // No log level omits the changes.
  spdlog::set_level(std::min(spdlog::level::from_str(config.log_level), spdlog::level::info));

  ApiService service(config);
  const std::string address = config.api.get_listen_address(0);
  const auto server = HttpsServer::start(address, *certificate, *key,
                                         std::bind_front(&ApiService::handle_request, &service));
  FIRN_RETURN_IF_ERROR(server);
  spdlog::info("serving the API at https://{}/v1", address);
  ::sd_notify(0, "READY=1");
  int signal_number = 0;
  ::sigwait(&stop_signals, &signal_number);
  ::sd_notify(0, "STOPPING=1");
  return {};
}

}  // namespace firn
