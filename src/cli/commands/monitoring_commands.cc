// `firn top` and `firn exporter`.
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/commands/cluster_action.h"
#include "cli/commands/command_tree.h"
#include "cli/commands/config_flags.h"
#include "cli/daemon/exporter.h"
#include "cli/monitoring/activity.h"
#include "cli/operations/diagnosis.h"

namespace firn {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

struct TopArguments {
  const CommandContext& context;
  std::string interval = "2s";
  std::string order = "rate";
  size_t row_count_max = 8;
  bool once = false;
};

const std::map<std::string, VolumeOrder>& get_volume_orders() {
  static const std::map<std::string, VolumeOrder> orders{
      {"rate", VolumeOrder::Rate}, {"latency", VolumeOrder::Latency}, {"lag", VolumeOrder::Lag}};
  return orders;
}

std::string format_activity(const Json& activity) {
  return fmt::format(
      "health: {}   read: {}/s, {}/s   write: {}/s, {}/s\n\n{}\n{}",
      activity["health"].get<std::string>(), activity["read_iops"].get<uint64_t>(),
      format_size(activity["read_rate_bytes"]), activity["write_iops"].get<uint64_t>(),
      format_size(activity["write_rate_bytes"]),
      format_table(activity["volumes"],
                   {"volume", "agent", "read_iops", "write_iops", "write_rate_bytes", "read_ms",
                    "write_ms", "flush_ms", "lag_p99_ms", "backpressure"}),
      format_table(activity["disks"], {"disk", "read_iops", "append_iops", "read_ms", "append_ms",
                                       "p99_ms", "pending"}));
}

CommandTask run_top(ClusterClient& client, const TopArguments& arguments) {
  const Result<Duration> interval = parse_duration(arguments.interval);
  FIRN_CO_RETURN_IF_ERROR(interval);
  if (*interval < 100ms || *interval > 1h) {
    co_return make_error(ErrorCode::InvalidArgument, "--interval {} is not between 100ms and 1h",
                         arguments.interval);
  }
  const bool repeats =
      !arguments.once && !arguments.context.json_output && ::isatty(STDOUT_FILENO) != 0;
  Runtime& runtime = *client.runtime;
  std::optional<ClusterHealth> earlier;
  for (TimePoint earlier_time;; co_await runtime.sleep_until(earlier_time + *interval)) {
    const TimePoint start_time = runtime.get_time();
    Result<ClusterHealth> cluster = co_await diagnose_cluster(
        *client.runtime, client.config.etcd, *client.metadata, *client.rpc, kProbeTimeout);
    FIRN_CO_RETURN_IF_ERROR(cluster);
    if (earlier) {
      const Json activity =
          describe_activity(*earlier, *cluster, start_time - earlier_time,
                            get_volume_orders().at(arguments.order), arguments.row_count_max);
      if (!repeats) {
        co_return CommandOutput{activity, format_activity(activity)};
      }
      fmt::print("{}{}", kClearScreen, format_activity(activity));
    }
    earlier = std::move(*cluster);
    earlier_time = start_time;
  }
}

}  // namespace

void add_monitoring_commands(CLI::App& app, CommandContext& context) {
  CLI::App& top = *app.add_subcommand("top", "Show the busiest volumes and the slowest disks");
  const auto arguments = std::make_shared<TopArguments>(context);
  top.add_option("--interval", arguments->interval, "Between samples")->capture_default_str();
  top.add_option("--sort", arguments->order, "Order of the volumes")
      ->check(CLI::IsMember(get_volume_orders()))
      ->capture_default_str();
  top.add_option("--rows", arguments->row_count_max, "Of each table")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  top.add_flag("--once", arguments->once, "Print one sample, as without a terminal or with --json");
  set_cluster_action(top, context, arguments, run_top);

  CLI::App& exporter = *app.add_subcommand("exporter", "Serve the cluster's Prometheus metrics");
  const auto flags = std::make_shared<ConfigFlags>(exporter);
  flags->add_flag("--listen", "exporter.listen", "HOST or HOST:PORT");
  flags->add_flag("--interval", "exporter.interval", "Between collections");
  set_action(exporter, context, [flags, &context]() -> Result<CommandOutput> {
    const auto overrides = flags->get_overrides();
    FIRN_RETURN_IF_ERROR(overrides);
    const auto config = load_config(context.config_path, *overrides);
    FIRN_RETURN_IF_ERROR(config);
    FIRN_RETURN_IF_ERROR(run_exporter(*config));
    return CommandOutput{{{"role", "exporter"}, {"stopped", true}}, ""};
  });
}

}  // namespace firn
