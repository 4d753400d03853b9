#include "daemon/exporter.h"

#include <prometheus/exposer.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "monitoring/metrics.h"
#include "operations/cluster_client.h"
#include "operations/diagnosis.h"

namespace firn {
namespace {

using Families = std::vector<prometheus::MetricFamily>;

// A scrape is not authenticated, so it returns the latest collection and causes no request.
class LatestMetrics : public prometheus::Collectable {
 public:
  Families Collect() const override {
    const std::scoped_lock lock(mutex_);
    return families_;
  }
  void replace_families(Families families) {
    const std::scoped_lock lock(mutex_);
    families_.swap(families);
  }

 private:
  mutable std::mutex mutex_;
  Families families_;
};

class ExporterShard : public Shard {
 public:
  ExporterShard(const ShardContext& context, const Config& config)
      : runtime_(context.event_loop),
        metadata_(context.metadata),
        rpc_(context.runtime, context.credentials),
        config_(config) {}

  Task<Result<void>> start() override {
    const std::string address = config_.exporter.get_listen_address(0);
    try {
      exposer_.emplace(address);
    } catch (const std::exception&) {
      co_return make_error(ErrorCode::Conflict,
                           "cannot listen on {}; set exporter.listen or --listen to a free port "
                           "of an address of this host",
                           address);
    }
    exposer_->RegisterCollectable(metrics_);
    tasks_.spawn(run_collections());
    co_return Result<void>();
  }

 private:
  Task<> run_collections() {
    while (true) {
      const TimePoint start_time = runtime_.get_time();
      co_await collect_metrics();
      co_await runtime_.sleep_until(start_time + config_.collection_interval);
    }
  }

  Task<> collect_metrics() {
    const TimePoint start_time = runtime_.get_time();
    const Result<ClusterHealth> cluster =
        co_await diagnose_cluster(runtime_, config_.etcd, metadata_, rpc_, kProbeTimeout);
    if (std::exchange(was_available_, cluster.has_value()) && !cluster) {
      spdlog::warn("{}", cluster.error().message);
    }
    metrics_->replace_families(build_metrics(cluster, runtime_.get_time() - start_time));
  }

  UringRuntime& runtime_;
  MetadataStore& metadata_;
  RpcClient rpc_;
  const Config& config_;
  bool was_available_ = true;
  std::shared_ptr<LatestMetrics> metrics_ = std::make_shared<LatestMetrics>();
  std::optional<prometheus::Exposer> exposer_;
  TaskScope tasks_;
};

}  // namespace

Result<void> run_exporter(const Config& config) {
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  spdlog::info("serving metrics at http://{}/metrics", config.exporter.get_listen_address(0));
  return run_shards(config, {}, {"exporter", config.exporter.name}, 1, {},
                    [&](const ShardContext& context) {
                      return std::make_unique<ExporterShard>(context, config);
                    });
}

}  // namespace firn
