#include "metadata/etcd_store.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <map>
#include <random>

#include "base/byte_order_mark.h"
#include "metadata/etcd_messages.h"
#include "metadata/etcd_session.h"
#include "metadata/record_store.h"
#include "runtime/concurrency.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {
namespace {

// The pause after all endpoints have failed once, or are in their backoff.
constexpr Duration kRetryDelay = 100ms;
// A request that has no connection after this time moves on to the next endpoint.
constexpr Duration kSendTimeout = 1s;
// While etcd answers slowly, timeouts grow by this multiple of its latency. Repeating a request
// that it is still serving would only add to its load.
constexpr int kLatencyFactor = 4;
constexpr Duration kTimeoutExtensionMax = 12s;
// Each move of a watch costs a handshake, and an overloaded cluster fails requests on all members.
constexpr Duration kWatchMoveInterval = 10s;
// A token that another caller has requested may be obsolete too.
constexpr int kTokenAttemptCountMax = 3;
// How soon a silent watch follows other requests to a new endpoint. Causes no request.
constexpr Duration kWatchWakeInterval = 1s;
constexpr size_t kConcurrentPageCountMax = 6;
constexpr uint32_t kPagesPerKeyListing = 32;
constexpr size_t kPasswordBytesMax = 1024;

enum class Priority : uint8_t { Normal, High };

struct Watch {
  size_t endpoint_index = 0;
  Revision revision = 0;  // All changes up to it have been returned.
  TimePoint check_time;   // When to verify the endpoint, unless a response arrives before.
  std::unique_ptr<HttpTransfer> transfer;
  TimePoint earliest_move_time;
};

Result<void> validate_options(const EtcdOptions& options) {
  if (options.endpoints.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "no etcd endpoints are configured; add one such as http://127.0.0.1:2379");
  }
  const bool has_tls_files = !options.ca_file.empty() || !options.certificate_file.empty();
  for (const std::string& endpoint : options.endpoints) {
    if (!endpoint.starts_with("https://") && (has_tls_files || !endpoint.starts_with("http://"))) {
      return make_error(ErrorCode::InvalidArgument, "invalid etcd endpoint '{}': expected {}",
                        endpoint,
                        has_tls_files ? "https://HOST:PORT, because TLS files are configured"
                                      : "http://HOST:PORT or https://HOST:PORT");
    }
  }
  if (options.certificate_file.empty() != options.key_file.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the etcd certificate_file and key_file must be configured together");
  }
  for (const std::string& path : {options.ca_file, options.certificate_file, options.key_file}) {
    if (!path.empty() && access(path.c_str(), R_OK) != 0) {
      return make_error(ErrorCode::InvalidArgument, "cannot read the etcd TLS file {}: {}", path,
                        std::generic_category().message(errno));
    }
  }
  return {};
}

// Returns the first line of the file.
Result<std::string> read_password(const EtcdOptions& options) {
  if (options.user.empty() != options.password_file.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "etcd.user and etcd.password_file must be set together");
  }
  std::string password(kPasswordBytesMax + 1, '\0');
  if (!options.user.empty() &&
      !std::ifstream(options.password_file).getline(password.data(), std::ssize(password))) {
    return make_error(
        ErrorCode::InvalidArgument,
        "etcd.password_file {} must be readable, and start with a line of at most {} bytes",
        options.password_file, kPasswordBytesMax);
  }
  password.resize(password.find('\0'));
  if (password.ends_with('\r')) {
    password.pop_back();
  }
  return remove_byte_order_mark(password);
}

bool is_transient(const Error& error) {
  return error.code == ErrorCode::Busy || error.code == ErrorCode::Unavailable ||
         error.code == ErrorCode::Timeout;
}

}  // namespace

struct EtcdStore::State {
  State(UringRuntime& runtime, EtcdOptions store_options, std::string user_password)
      : clock(runtime),
        uring(runtime),
        options(std::move(store_options)),
        password(std::move(user_password)),
        session(*options.session) {
    const auto responding = std::ranges::find(options.endpoints, session.get_responding_endpoint());
    endpoint_index = responding != options.endpoints.end()
                         ? responding - options.endpoints.begin()
                         : options.first_endpoint_index % options.endpoints.size();
  }

  bool is_partitioned() const { return options.is_partitioned && options.is_partitioned(); }

  Duration get_timeout_extension() const {
    return std::min(kLatencyFactor * session.get_client().get_latency(), kTimeoutExtensionMax);
  }

  void abandon_endpoint(size_t failed_index) {
    if (endpoint_index == failed_index) {
      endpoint_index = (endpoint_index + 1) % options.endpoints.size();
    }
  }

  HttpClientRequest make_request(size_t index, std::string_view path, std::string body,
                                 const std::optional<std::string>& token) const {
    using enum HttpRequestKind;
    HttpClientRequest request{
        .endpoint = options.endpoints[index],
        .path = std::string(path),
        .body = std::move(body),
        .kind = path == kEtcdListPath ? Grpc : (path == kEtcdWatchPath ? Stream : Plain),
        .idempotent = path != kEtcdTransactionPath && path != kEtcdWatchPath,
        .host_addresses = host_addresses[index]};
    if (token && !token->empty()) {
      request.header = (request.kind == Grpc ? "token: " : "Authorization: ") + *token;
    }
    return request;
  }

  // Fails with ErrorCode::Busy if the request certainly had no effect.
  Task<Result<EtcdResponse>> send_request(HttpClientRequest request, TimePoint deadline) {
    const bool is_grpc = request.kind == HttpRequestKind::Grpc;
    HttpTransfer transfer(uring, session.get_client(), std::move(request));
    const TimePoint send_deadline = options.endpoints.size() > 1
                                        ? std::min(deadline, clock.get_time() + kSendTimeout)
                                        : deadline;
    const std::optional<HttpOutcome>& outcome = transfer.get_outcome();
    const auto get_deadline = [&] {
      return (transfer.is_sent() ? deadline : send_deadline) + get_timeout_extension();
    };
    while (!outcome && clock.get_time() < get_deadline()) {
      co_await clock.wait_until(transfer.get_progress_condition(), get_deadline());
    }
    transfer.abandon_request();
    if (!outcome || is_partitioned()) {
      co_return transfer.is_sent() ? make_error(ErrorCode::Timeout, "no response")
                                   : make_error(ErrorCode::Busy, "no connection is available");
    }
    if (!outcome->transport_error.empty()) {
      co_return make_error(transfer.is_sent() ? ErrorCode::Unavailable : ErrorCode::Busy, "{}",
                           outcome->transport_error);
    }
    co_return is_grpc ? decode_etcd_list(transfer.get_body(), outcome->grpc_status,
                                         outcome->grpc_message, options.key_prefix)
                      : decode_etcd_response(transfer.get_body(), options.key_prefix);
  }

  // Like send_request(). Replaces a token that has expired, or that a restarted member lacks.
  Task<Result<EtcdResponse>> send_with_token(size_t index, std::string_view path, std::string body,
                                             TimePoint deadline, Priority priority) {
    for (int attempt_count = 1;; ++attempt_count) {
      if (!options.user.empty() && !session.find_token()) {
        HttpClientRequest request =
            make_request(index, kEtcdAuthenticationPath,
                         encode_etcd_authentication(options.user, password), std::nullopt);
        const Result<void> fetched =
            co_await session.fetch_token(clock, request, deadline + get_timeout_extension());
        if (!fetched) {
          co_return is_transient(fetched.error())
              ? make_error(ErrorCode::Busy, "{}", fetched.error().message)
              : make_credential_error(fetched.error());
        }
      }
      const std::optional<std::string> token = session.find_token();
      HttpClientRequest request = make_request(index, path, body, token);
      request.bypasses_queue = priority == Priority::High;
      Result<EtcdResponse> response = co_await send_request(std::move(request), deadline);
      if (token && has_error_code(response, ErrorCode::Timeout)) {
        session.record_token_timeout(clock.get_time());
      }
      if (!has_error_code(response, ErrorCode::Unauthenticated)) {
        co_return response;
      }
      // Some releases refuse the status to every user but root, so a new token would not help.
      if (options.user.empty() || attempt_count == kTokenAttemptCountMax ||
          (path == kEtcdStatusPath && response.error().message.contains("permission denied"))) {
        co_return make_credential_error(response.error());
      }
      session.discard_token(token);
    }
  }

  // Like send_with_token(), subject to the endpoint's backoff.
  Task<Result<EtcdResponse>> call_endpoint(size_t index, std::string_view path, std::string body,
                                           TimePoint deadline,
                                           Priority priority = Priority::Normal) {
    if (is_partitioned()) {
      co_return make_error(ErrorCode::Busy, "injected network partition");
    }
    const std::string& endpoint = options.endpoints[index];
    // A member answers this request without a leader, and a proxy may never answer it.
    const bool shows_health = path != kEtcdStatusPath;
    if (shows_health && priority == Priority::Normal) {
      FIRN_CO_RETURN_IF_ERROR(session.admit_request(uring, endpoint));
    }
    const TimePoint start_time = clock.get_time();
    Result<EtcdResponse> response =
        co_await send_with_token(index, path, std::move(body), deadline, priority);
    if (shows_health && !response &&
        (is_transient(response.error()) || response.error().code == ErrorCode::Unauthenticated)) {
      session.record_failure(uring, endpoint, start_time, response.error().message);
    } else if (shows_health) {
      session.record_success(endpoint);
    }
    co_return response;
  }

  std::unexpected<Error> make_credential_error(const Error& cause) const {
    return make_error(ErrorCode::Unauthenticated,
                      "etcd refuses user '{}' ({}); set etcd.user and etcd.password_file to a user "
                      "that may read and write the prefix {}",
                      options.user, cause.message, options.key_prefix);
  }

  // Waits only for the first lookup of a name.
  Task<> resolve_endpoints() {
    const auto resolve_endpoint = [this](size_t index) -> Task<Result<void>> {
      host_addresses[index] = co_await resolve_url(uring, options.endpoints[index]);
      co_return Result<void>();
    };
    co_await run_in_parallel(host_addresses.size(), host_addresses.size(), resolve_endpoint);
  }

  // Tries the endpoints in turn. A transaction that may have taken effect is not repeated: the
  // repetition would report a conflict with the first attempt.
  Task<Result<EtcdResponse>> call_cluster(std::string_view path, std::string body,
                                          Priority priority = Priority::Normal) {
    co_await resolve_endpoints();
    const TimePoint first_deadline = clock.get_time() + options.operation_timeout;
    for (size_t attempt_count = 1;; ++attempt_count) {
      const size_t index = endpoint_index;
      const TimePoint deadline = first_deadline + get_timeout_extension();
      const Revision previous_revision = observed_revision;
      Result<EtcdResponse> response = co_await call_endpoint(
          index, path, body, std::min(deadline, clock.get_time() + options.request_timeout),
          priority);
      // A lower revision shows a rollback, unless a concurrent response has overtaken this one.
      if (response &&
          (response->revision > observed_revision || observed_revision == previous_revision)) {
        observed_revision = response->revision;
      }
      if (response || !is_transient(response.error())) {
        co_return response;
      }
      abandon_endpoint(index);
      if ((path == kEtcdTransactionPath && response.error().code != ErrorCode::Busy) ||
          clock.get_time() + 2 * kRetryDelay >= first_deadline + 2 * get_timeout_extension()) {
        co_return make_unavailable_error(index, response.error());
      }
      if (attempt_count % options.endpoints.size() == 0) {
        co_await clock.sleep_for(kRetryDelay);
      }
    }
  }

  // Repeats a transaction that has failed because another key shares its deletion mark. A late
  // repetition would defeat the comparison, so none starts after `request_timeout`.
  Task<Result<EtcdResponse>> send_transaction(const std::vector<KeyValue>& writes,
                                              Priority priority) {
    const DeletionMarks marks = get_deletion_marks(writes);
    const TimePoint deadline = clock.get_time() + options.request_timeout;
    while (true) {
      const Revision revision = observed_revision;
      Result<EtcdResponse> response = co_await call_cluster(
          kEtcdTransactionPath,
          encode_etcd_transaction(options.key_prefix, writes, marks, revision), priority);
      FIRN_CO_RETURN_IF_ERROR(response);
      std::vector<KeyValue>& changed_marks = response->entries;
      std::erase_if(changed_marks, [&](const KeyValue& mark) { return mark.revision <= revision; });
      if (changed_marks.empty()) {
        co_return response;
      }
      const auto is_of_created_key = [&](const KeyValue& mark) {
        const auto compared = marks.compared.find(mark.key);
        return compared != marks.compared.end() && compared->second == mark.value;
      };
      if (clock.get_time() >= deadline || std::ranges::any_of(changed_marks, is_of_created_key)) {
        co_return make_error(ErrorCode::Unavailable,
                             "metadata key {} may have been deleted after revision {}; try again",
                             writes[0].key, revision);
      }
    }
  }

  Task<Result<EtcdResponse>> list_page(std::string prefix, std::string first_key, Revision revision,
                                       bool keys_only) {
    Result<EtcdResponse> page = co_await call_cluster(
        kEtcdListPath,
        encode_etcd_list(options.key_prefix + prefix, options.key_prefix + first_key,
                         options.page_key_count * (keys_only ? kPagesPerKeyListing : 1), revision,
                         keys_only));
    if (has_error_code(page, ErrorCode::Compacted)) {
      co_return make_error(ErrorCode::Unavailable,
                           "etcd compacted revision {} during a listing; try again", revision);
    }
    co_return page;
  }

  std::unexpected<Error> make_unavailable_error(size_t index, const Error& cause) const {
    return make_error(ErrorCode::Unavailable,
                      "etcd is unavailable ({}: {}); check that a majority of {} is running",
                      options.endpoints[index], cause.message, fmt::join(options.endpoints, ", "));
  }

  // Continues the stream of the previous call if it ended at `after_revision`.
  Watch open_watch(const std::string& prefix, Revision after_revision) {
    if (auto idle = idle_watches.extract(prefix);
        idle && idle.mapped().revision == after_revision) {
      return std::move(idle.mapped());
    }
    // Starts one revision early, because a compaction at the first revision of a watch removes that
    // revision's deletion event without an error.
    std::string body =
        encode_etcd_watch(options.key_prefix + prefix, std::max<Revision>(after_revision, 1));
    return {endpoint_index, after_revision, clock.get_time() + options.request_timeout,
            std::make_unique<HttpTransfer>(uring, session.get_client(),
                                           make_request(endpoint_index, kEtcdWatchPath,
                                                        std::move(body), session.find_token())),
            last_watch_move_time + kWatchMoveInterval};
  }

  // Whether the watch must follow the other requests to a new endpoint.
  bool is_watch_obsolete(const Watch& watch) const {
    return watch.endpoint_index != endpoint_index && clock.get_time() >= watch.earliest_move_time;
  }

  // Consumes the complete lines that have arrived.
  Result<KeyValueList> consume_events(Watch& watch) {
    KeyValueList changes{.revision = watch.revision};
    std::string& body = watch.transfer->get_body();
    size_t begin = 0;
    for (size_t end = 0; (end = body.find('\n', begin)) != std::string::npos; begin = end + 1) {
      Result<EtcdResponse> response = decode_etcd_response(
          std::string_view(body).substr(begin, end - begin), options.key_prefix);
      FIRN_RETURN_IF_ERROR(response);
      watch.check_time = clock.get_time() + options.watch_check_interval;
      if (response->entries.empty() && !response->created) {
        changes.revision = std::max(changes.revision, response->revision);
      }
      for (KeyValue& entry : response->entries) {
        if (entry.revision > watch.revision) {
          changes.revision = entry.revision;
          changes.entries.push_back(std::move(entry));
        }
      }
    }
    body.erase(0, begin);
    return changes;
  }

  // A linearizable read shows that the watch's member is reachable and part of the quorum. It
  // has priority, because a failure costs a listing.
  Task<Result<void>> verify_watch(Watch& watch) {
    const Result<EtcdResponse> response = co_await call_endpoint(
        watch.endpoint_index, kEtcdRangePath, encode_etcd_get(options.key_prefix + "watch_check"),
        clock.get_time() + options.request_timeout, Priority::High);
    FIRN_CO_RETURN_IF_ERROR(response);
    if (response->revision < watch.revision) {
      co_return make_error(ErrorCode::Compacted, "etcd returned from revision {} to revision {}",
                           watch.revision, response->revision);
    }
    watch.check_time = clock.get_time() + options.watch_check_interval;
    co_return {};
  }

  // Returns without progress if other requests have abandoned the watch's endpoint.
  Task<Result<KeyValueList>> receive_changes(Watch& watch) {
    while (true) {
      if (is_partitioned()) {
        co_return make_error(ErrorCode::Unavailable, "injected network partition");
      }
      Result<KeyValueList> changes = consume_events(watch);
      if (!changes || changes->revision > watch.revision || is_watch_obsolete(watch)) {
        co_return changes;
      }
      if (const std::optional<HttpOutcome>& outcome = watch.transfer->get_outcome()) {
        co_return make_error(ErrorCode::Unavailable, "the watch ended. {}",
                             outcome->transport_error);
      }
      if (clock.get_time() >= watch.check_time) {
        const Result<void> verified = co_await verify_watch(watch);
        FIRN_CO_RETURN_IF_ERROR(verified);
        continue;
      }
      co_await clock.wait_until(watch.transfer->get_progress_condition(),
                                std::min(watch.check_time, clock.get_time() + kWatchWakeInterval));
    }
  }

  Clock& clock;
  UringRuntime& uring;
  EtcdOptions options;
  std::vector<std::string> host_addresses = std::vector<std::string>(options.endpoints.size());
  std::string password;
  EtcdSession& session;
  size_t endpoint_index = 0;
  Revision observed_revision = 0;  // Of the store, in the latest response to call_cluster().
  TimePoint last_watch_move_time = TimePoint::min();
  std::map<std::string, Watch> idle_watches;  // By prefix, between two calls.
};

void share_etcd_session(EtcdOptions& options) {
  options.session = std::make_shared<EtcdSession>();
  options.first_endpoint_index = std::random_device()();
}

Result<std::unique_ptr<EtcdStore>> EtcdStore::create(UringRuntime& runtime, EtcdOptions options) {
  FIRN_RETURN_IF_ERROR(validate_options(options));
  Result<std::string> password = read_password(options);
  FIRN_RETURN_IF_ERROR(password);
  for (std::string& endpoint : options.endpoints) {
    endpoint.erase(endpoint.find_last_not_of('/') + 1);
  }
  if (!options.session) {
    options.session = std::make_shared<EtcdSession>();
  }
  // With "hasleader", a member that has lost its quorum refuses requests and ends watches.
  FIRN_RETURN_IF_ERROR(options.session->start_client(
      {{"Content-Type: application/json", "Grpc-Metadata-hasleader: true", "Expect:"},
       {"Content-Type: application/grpc", "TE: trailers", "hasleader: true"},
       options.ca_file,
       options.certificate_file,
       options.key_file}));
  auto state = std::make_unique<State>(runtime, std::move(options), std::move(*password));
  return std::unique_ptr<EtcdStore>(new EtcdStore(std::move(state)));
}

EtcdStore::EtcdStore(std::unique_ptr<State> state) : state_(std::move(state)) {}

EtcdStore::~EtcdStore() = default;

Task<Result<KeyValue>> EtcdStore::get(std::string key) {
  Result<EtcdResponse> response = co_await state_->call_cluster(
      kEtcdRangePath, encode_etcd_get(state_->options.key_prefix + key));
  FIRN_CO_RETURN_IF_ERROR(response);
  if (response->entries.empty()) {
    response->entries.push_back({.key = key});
  }
  co_return std::move(response->entries.front());
}

// A proxy may not forward this request, and some releases of etcd require the role root for it. So
// its failure does not abandon the endpoint.
Task<Result<RaftPosition>> EtcdStore::get_raft_position() {
  const EtcdOptions& options = state_->options;
  co_await state_->resolve_endpoints();
  const TimePoint deadline = state_->clock.get_time() + options.operation_timeout;
  const size_t first_index = state_->endpoint_index;
  Result<EtcdResponse> response;
  for (size_t index = first_index;;) {
    response = co_await state_->call_endpoint(
        index, kEtcdStatusPath, "{}",
        std::min(deadline, state_->clock.get_time() + options.request_timeout));
    if (response || !is_transient(response.error())) {
      break;
    }
    const size_t failed_index = std::exchange(index, (index + 1) % options.endpoints.size());
    if (index == first_index || state_->clock.get_time() >= deadline) {
      co_return state_->make_unavailable_error(failed_index, response.error());
    }
  }
  if (!response || response->raft_index <= 0) {
    co_return make_error(ErrorCode::PermissionDenied, "etcd does not report its raft index: {}",
                         response ? "the status lacks it" : response.error().message);
  }
  co_return RaftPosition{response->raft_index, response->revision};
}

// One core and one connection limit a response, so the pages after the first are requested
// concurrently. A listing of the keys alone gives their boundaries.
Task<Result<KeyValueList>> EtcdStore::list(std::string prefix) {
  const uint32_t page_key_count = state_->options.page_key_count;
  Result<EtcdResponse> first_page = co_await state_->list_page(prefix, prefix, 0, false);
  FIRN_CO_RETURN_IF_ERROR(first_page);
  KeyValueList list{std::move(first_page->entries), first_page->revision};
  for (bool more = first_page->more && !list.entries.empty(); more;) {
    const Result<EtcdResponse> keys =
        co_await state_->list_page(prefix, list.entries.back().key + '\0', list.revision, true);
    FIRN_CO_RETURN_IF_ERROR(keys);
    std::vector<std::vector<KeyValue>> pages(
        divide_rounding_up(keys->entries.size(), page_key_count));
    const std::function<Task<Result<void>>(size_t)> read_page =
        [&](size_t index) -> Task<Result<void>> {
      Result<EtcdResponse> page = co_await state_->list_page(
          prefix, keys->entries[index * page_key_count].key, list.revision, false);
      FIRN_CO_RETURN_IF_ERROR(page);
      pages[index] = std::move(page->entries);
      co_return {};
    };
    FIRN_CO_RETURN_IF_ERROR(
        co_await run_in_parallel(pages.size(), kConcurrentPageCountMax, read_page));
    for (std::vector<KeyValue>& page : pages) {
      std::ranges::move(page, std::back_inserter(list.entries));
    }
    more = keys->more && !pages.empty();
  }
  co_return list;
}

Task<Result<Revision>> EtcdStore::compare_and_swap(std::string key, Revision expected_revision,
                                                   std::optional<std::string> value) {
  return commit_writes({{std::move(key), std::move(value), expected_revision}});
}

Task<Result<Revision>> EtcdStore::commit_writes(std::vector<KeyValue> writes) {
  // A leader whose renewal waited behind its own work would lose its term, and repeat that work.
  const bool is_renewal = writes.size() == 1 && writes[0].key == get_record_key<ControllerRecord>(
                                                                     ControllerRecord::kLeaderName);
  const Result<EtcdResponse> response =
      co_await state_->send_transaction(writes, is_renewal ? Priority::High : Priority::Normal);
  FIRN_CO_RETURN_IF_ERROR(response);
  if (!response->succeeded) {
    std::string causes;
    for (const KeyValue& write : writes) {
      causes += fmt::format("{}key {} is no longer at revision {}", causes.empty() ? "" : ", or ",
                            write.key, write.revision);
    }
    co_return make_error(ErrorCode::Conflict, "metadata {}", causes);
  }
  co_return response->revision;
}

Task<Result<KeyValueList>> EtcdStore::wait_for_changes(std::string prefix,
                                                       Revision after_revision) {
  if (state_->is_partitioned()) {
    co_return make_error(ErrorCode::Unavailable, "injected network partition");
  }
  // A watch does not say why it is refused, so a read validates the token.
  if (!state_->options.user.empty() && !state_->idle_watches.contains(prefix)) {
    FIRN_CO_RETURN_IF_ERROR(co_await get(prefix));
  }
  Watch watch = state_->open_watch(prefix, after_revision);
  Result<KeyValueList> changes = co_await state_->receive_changes(watch);
  if (!changes && is_transient(changes.error())) {
    state_->abandon_endpoint(watch.endpoint_index);
    co_return state_->make_unavailable_error(watch.endpoint_index, changes.error());
  }
  if (state_->is_watch_obsolete(watch)) {
    state_->last_watch_move_time = state_->clock.get_time();
  } else if (changes) {
    watch.revision = changes->revision;
    state_->idle_watches.insert_or_assign(prefix, std::move(watch));
  }
  co_return changes;
}

}  // namespace firn
