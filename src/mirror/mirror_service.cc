#include "mirror/mirror_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/record_cache.h"
#include "mirror/mirror_receiver.h"
#include "mirror/mirror_sender.h"
#include "mirror/role_repair.h"
#include "mirror/space_guard.h"
#include "mirror/space_monitor.h"
#include "mirror/standby_release.h"
#include "rpc/transient_error.h"

namespace firn {
namespace {

constexpr Duration kLeadershipPollInterval = 250ms;
constexpr Duration kSiteReloadInterval = 1s;
constexpr Duration kCommandPollInterval = 100ms;
constexpr Duration kRoundRetryDelay = 1s;
// A round that fails although its site responds is repeated after a part of the failure's duration.
constexpr int kRoundRetryDivisor = 8;
constexpr Duration kRoundRetryDelayMax = 10s;
// A standby whose lag is unknown asks for a round this often, if the interval is longer.
constexpr Duration kRoundRequestInterval = 10s;
// Between two rounds, a primary checks this often that its standby still has the copy.
constexpr Duration kStandbyCheckInterval = 30s;

struct SiteLink {
  SiteLink(MirrorContext& context, Site settings, MirrorReceiver::RoundRequester request_round)
      : site(std::move(settings)),
        client(context.runtime, site),
        receiver(context, site, std::move(request_round)) {}

  Site site;
  SiteClient client;
  MirrorReceiver receiver;
  std::string listen_error;
};

// Everything that runs during one term of the controller. Destroying it cancels all of it.
class MirrorDriver {
 public:
  MirrorDriver(Runtime& runtime, MetadataStore& metadata, const MirrorServiceOptions& options)
      : options_(options),
        context_(runtime, metadata, options.credentials, options.controller_address,
                 options.volume),
        mirrors_(runtime, metadata),
        subscription_(mirrors_, std::bind_front(&MirrorDriver::notice_change, this)),
        space_monitor_(context_, mirrors_,
                       {std::bind_front(&MirrorDriver::can_release_space, this),
                        std::bind_front(&MirrorDriver::get_uncommitted_bytes, this),
                        std::bind_front(&MirrorDriver::request_space_release, this)}) {}

  // Returns when the term has ended, or when a site's connection has changed.
  Task<> run() {
    while (options_.is_leader() && update_sites()) {
      std::erase_if(workers_, [](const auto& entry) { return entry.second.task.empty(); });
      for (const auto& [name, mirror] : mirrors_.get_records()) {
        if (Worker& worker = workers_.try_emplace(name, context_).first->second;
            worker.task.empty()) {
          worker.task.spawn(run_mirror(name, worker));
        }
      }
      co_await context_.runtime.wait_for(mirror_added_, kSiteReloadInterval);
    }
  }

 private:
  struct Worker {
    explicit Worker(MirrorContext& context) : guard(context) {}

    SpaceGuard guard;
    Condition interrupted;
    bool is_round_requested = false;
    TaskScope task;
  };

  bool update_sites() {
    const std::vector<Site> sites = options_.load_sites();
    for (const auto& [name, link] : links_) {
      const auto site = std::ranges::find(sites, name, &Site::name);
      if (site == sites.end() || site->connection != link.site.connection) {
        return false;
      }
    }
    for (const Site& site : sites) {
      SiteLink& link = links_
                           .try_emplace(site.name, context_, site,
                                        std::bind_front(&MirrorDriver::request_round, this))
                           .first->second;
      link.site.bandwidth_limit = site.bandwidth_limit;
      link.site.restore_rules = site.restore_rules;
      link.site.project = site.project;
      if (const Result<void> listening = link.receiver.listen();
          !listening && listening.error().message != link.listen_error) {
        link.listen_error = listening.error().message;
        spdlog::warn("cannot accept site '{}': {}", site.name, link.listen_error);
      }
    }
    return true;
  }

  void notice_change(const MirrorRecord* previous, const MirrorRecord* current) {
    if (previous == nullptr) {
      mirror_added_.notify_all();
    } else if (const auto worker = workers_.find(previous->get_name());
               worker != workers_.end() &&
               (current == nullptr || !is_same_task(*current, *previous))) {
      worker->second.interrupted.notify_all();
    }
  }

  void request_round(const std::string& mirror_name) {
    if (const auto worker = workers_.find(mirror_name); worker != workers_.end()) {
      worker->second.is_round_requested = true;
      worker->second.interrupted.notify_all();
    }
  }

  bool can_release_space(const MirrorRecord& mirror) const {
    const auto worker = workers_.find(mirror.get_name());
    return worker != workers_.end() && !worker->second.guard.is_triggered(mirror) &&
           !worker->second.guard.is_paused(mirror);
  }

  uint64_t get_uncommitted_bytes(const MirrorRecord& mirror) const {
    const auto link = links_.find(mirror.site);
    return link == links_.end() ? 0
                                : link->second.receiver.get_uncommitted_bytes(mirror.get_name());
  }

  void request_space_release(const MirrorRecord& mirror) {
    Worker& worker = workers_.at(mirror.get_name());
    worker.guard.request_release(mirror);
    worker.interrupted.notify_all();
  }

  // A query between rounds.
  Task<Result<QueryMirrorRequest::Reply>> query_site(MirrorRecord mirror) {
    const auto link = links_.find(mirror.site);
    if (link == links_.end()) {
      co_return make_error(ErrorCode::Unavailable, "site '{}' is unknown", mirror.site);
    }
    FIRN_CO_RETURN_IF_ERROR(co_await link->second.client.check_reachable());
    const auto volumes = co_await context_.get_volumes(mirror);
    FIRN_CO_RETURN_IF_ERROR(volumes);
    const QueryMirrorRequest query{describe_mirrored_volumes(mirror, *volumes), mirror.interval_ms,
                                   mirror.role == MirrorRole::Primary};
    co_return co_await link->second.client.query_mirror(query);
  }

  // Any query starts a round at the primary.
  Task<> request_remote_round(MirrorRecord mirror) {
    co_await query_site(mirror);
    co_await context_.runtime.sleep_for(kRoundRequestInterval);
  }

  // Requests a round once the other site no longer has the recorded copy.
  Task<> watch_standby(std::string name) {
    while (true) {
      co_await context_.runtime.sleep_for(kStandbyCheckInterval);
      const MirrorRecord* cached = find_cached_mirror(name);
      if (cached == nullptr || cached->role != MirrorRole::Primary) {
        co_return;
      }
      const MirrorRecord mirror = *cached;
      const auto reply = co_await query_site(mirror);
      if (reply ? std::ranges::count(reply->snapshot_names, mirror.snapshot_name) == 0
                : !is_transient(reply.error())) {
        request_round(name);
      }
    }
  }

  static bool is_same_task(const MirrorRecord& first, const MirrorRecord& second) {
    return first.revision == second.revision && first.role == second.role;
  }

  const MirrorRecord* find_cached_mirror(const std::string& name) const {
    const auto entry = mirrors_.get_records().find(name);
    return entry == mirrors_.get_records().end() ? nullptr : &entry->second;
  }

  bool is_current_task(const MirrorRecord& mirror) const {
    const MirrorRecord* cached = find_cached_mirror(mirror.get_name());
    return cached != nullptr && is_same_task(*cached, mirror);
  }

  Task<> run_mirror(std::string name, Worker& worker) {
    Runtime& runtime = context_.runtime;
    MirrorSender sender(context_);
    SpaceGuard& guard = worker.guard;
    std::optional<TimePoint> failure_time;  // Of the first of consecutive failures.
    TaskScope round_request;
    // Spreads the rounds of all mirrors over their interval.
    const uint64_t phase = runtime.generate_random();
    while (const MirrorRecord* cached = find_cached_mirror(name)) {
      const MirrorRecord mirror = *cached;
      const bool was_triggered = guard.is_triggered(mirror);
      if (mirror.role == MirrorRole::Standby && !was_triggered) {
        failure_time.reset();
        // The first copy needs no request.
        if (round_request.empty() && !mirror.snapshot_name.empty() &&
            mirror.get_interval() > kRoundRequestInterval &&
            !mirror.get_lag(context_.get_boot_time())) {
          round_request.spawn(request_remote_round(mirror));
        }
        co_await repair_mirror_role(context_, mirror);
        co_await check_standby_not_lost(context_, mirror);
        if (is_current_task(mirror) && !guard.is_triggered(mirror)) {
          co_await runtime.wait_for(worker.interrupted, kRoundRetryDelay);
        }
        continue;
      }
      worker.is_round_requested = false;
      const Duration interval = std::max(mirror.get_interval(), kMirrorIntervalMin);
      const TimePoint start_time = runtime.get_time();
      const auto start_ns = static_cast<uint64_t>(start_time.time_since_epoch().count());
      TimePoint next_time =
          start_time + interval - Duration((start_ns + phase / 2) % interval.count());
      const auto is_interrupted = [&] {
        return !is_current_task(mirror) || (!was_triggered && guard.is_triggered(mirror));
      };
      std::optional<Result<bool>> is_current;
      {
        Condition finished;
        TaskScope step;
        step.spawn(store_result(run_step(mirror, sender, guard), is_current, finished));
        while (!is_current && (!is_interrupted() || sender.is_creating_snapshot())) {
          co_await runtime.wait_for(finished, kCommandPollInterval);
        }
      }
      if (is_current && !*is_current) {
        co_await report_error(mirror, is_current->error());
        next_time = runtime.get_time() + compute_retry_delay(mirror, failure_time);
      } else {
        failure_time.reset();
        if (is_current && !**is_current) {
          continue;
        }
      }
      TaskScope standby_watch;
      standby_watch.spawn(watch_standby(name));
      while (!is_interrupted() && runtime.get_time() < next_time) {
        if (worker.is_round_requested) {
          next_time = std::min(next_time, start_time + kMirrorIntervalMin);
        }
        co_await runtime.wait_until(worker.interrupted, next_time);
      }
      if (!is_current_task(mirror)) {
        failure_time.reset();
      }
    }
  }

  // An attempt that waits for an unreachable site costs nothing, and a transition is urgent.
  Duration compute_retry_delay(const MirrorRecord& mirror,
                               std::optional<TimePoint>& failure_time) const {
    const auto link = links_.find(mirror.site);
    if ((mirror.role != MirrorRole::Primary && mirror.role != MirrorRole::Demoting) ||
        link == links_.end() || !link->second.client.has_responded()) {
      failure_time.reset();
      return kRoundRetryDelay;
    }
    const TimePoint now = context_.runtime.get_time();
    failure_time = failure_time.value_or(now);
    return std::clamp((now - *failure_time) / kRoundRetryDivisor, kRoundRetryDelay,
                      kRoundRetryDelayMax);
  }

  // Returns false if the next step is due at once.
  Task<Result<bool>> run_step(MirrorRecord mirror, MirrorSender& sender, SpaceGuard& guard) {
    const auto link = links_.find(mirror.site);
    SiteClient* const site = link == links_.end() ? nullptr : &link->second.client;
    if (mirror.role == MirrorRole::Promoting || mirror.role == MirrorRole::Disabling) {
      auto task = mirror.role == MirrorRole::Promoting ? promote_mirror(context_, mirror, site)
                                                       : disable_mirror(context_, mirror);
      const Result<void> finished = co_await task;
      FIRN_CO_RETURN_IF_ERROR(finished);
      co_return true;
    }
    if (mirror.role == MirrorRole::Standby) {
      auto task = site != nullptr ? link->second.receiver.abort_transfer(mirror)
                                  : free_partial_transfer(context_, mirror);
      const Result<void> freed = co_await task;
      guard.end_request();  // After a failure, the SpaceMonitor repeats it if writes still wait.
      spdlog::warn("mirror '{}': the disks are full, so its partial transfer is discarded{}",
                   mirror.get_name(), freed ? "" : ", which has failed: " + freed.error().message);
      co_return false;
    }
    FIRN_CO_RETURN_IF_ERROR(co_await repair_mirror_role(context_, mirror));
    if (guard.is_triggered(mirror)) {
      sender.forget_snapshots();
    }
    FIRN_CO_RETURN_IF_ERROR(co_await guard.check_space(mirror));
    if (site == nullptr) {
      co_return make_error(ErrorCode::NotFound,
                           "the leading controller does not know site '{0}'; run `firn site add "
                           "{0}` on the host of each controller",
                           mirror.site);
    }
    FIRN_CO_RETURN_IF_ERROR(co_await site->check_reachable());
    co_return co_await sender.run_round(mirror, *site);
  }

  Task<> report_error(MirrorRecord mirror, Error error) {
    if (const MirrorRecord* cached = find_cached_mirror(mirror.get_name());
        cached != nullptr && cached->error == error.message) {
      co_return;
    }
    const RecordMutation<MirrorRecord> set_error = [&](std::optional<MirrorRecord>& current) {
      if (current && is_same_task(*current, mirror) && current->error != error.message) {
        spdlog::warn("mirror '{}': {}", mirror.get_name(), error.message);
        current->error = error.message;
        current->is_error_permanent = !is_transient(error) && error.code != ErrorCode::Fenced;
      }
      return Result<void>();
    };
    co_await update_record(context_.metadata, mirror.get_name(), set_error);
  }

  const MirrorServiceOptions& options_;
  MirrorContext context_;
  std::map<std::string, SiteLink> links_;
  RecordCache<MirrorRecord> mirrors_;
  Condition mirror_added_;
  std::map<std::string, Worker> workers_;
  RecordCache<MirrorRecord>::Subscription subscription_;
  SpaceMonitor space_monitor_;
};

}  // namespace

MirrorService::MirrorService(Runtime& runtime, MetadataStore& metadata,
                             MirrorServiceOptions options)
    : runtime_(runtime), metadata_(metadata), options_(std::move(options)) {
  tasks_.spawn(run_terms());
}

Task<> MirrorService::run_terms() {
  while (true) {
    if (options_.is_leader()) {
      MirrorDriver driver(runtime_, metadata_, options_);
      co_await driver.run();
    }
    co_await runtime_.sleep_for(kLeadershipPollInterval);
  }
}

}  // namespace firn
