// `firn top` and `firn exporter`.
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "cli/config_flags.h"
#include "daemon/exporter.h"
#include "monitoring/activity.h"
#include "operations/diagnosis.h"
#include "support/interruption.h"
#include "support/terminal.h"

namespace firn {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";
constexpr Duration kKeyPollInterval = 50ms;

struct TopArguments {
  const CommandContext& context;
  std::string interval = "2s";
  std::string order = "rate";
  std::string group_key = "volume";
  size_t row_count_max = 8;
  bool once = false;
};

const std::map<std::string, VolumeOrder>& get_volume_orders() {
  static const std::map<std::string, VolumeOrder> orders{
      {"rate", VolumeOrder::Rate}, {"latency", VolumeOrder::Latency}, {"lag", VolumeOrder::Lag}};
  return orders;
}

// Returns false at the key q, SIGINT or SIGTERM.
Task<bool> wait_for_refresh(Clock& clock, const KeyboardInput& keyboard, TimePoint deadline) {
  while (check_not_interrupted() && !keyboard.has_received_key('q')) {
    if (clock.get_time() >= deadline) {
      co_return true;
    }
    co_await clock.sleep_until(std::min(deadline, clock.get_time() + kKeyPollInterval));
  }
  co_return false;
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
  std::optional<KeyboardInput> keyboard;
  if (repeats) {
    catch_interruptions();
    keyboard.emplace();
  }
  for (TimePoint earlier_time;;) {
    const TimePoint start_time = runtime.get_time();
    Result<ClusterHealth> cluster = co_await diagnose_cluster(
        *client.runtime, client.config.etcd, *client.metadata, *client.rpc, kProbeTimeout);
    FIRN_CO_RETURN_IF_ERROR(cluster);
    if (earlier) {
      const Json activity =
          describe_activity(*earlier, *cluster, start_time - earlier_time,
                            get_volume_orders().at(arguments.order), arguments.row_count_max);
      if (!repeats) {
        co_return CommandOutput{
            activity, format_activity(activity, arguments.group_key, get_terminal_width())};
      }
      fmt::print("{}{}", kClearScreen,
                 format_activity(activity, arguments.group_key, get_terminal_width()));
    }
    earlier = std::move(*cluster);
    earlier_time = start_time;
    if (!keyboard) {
      co_await runtime.sleep_until(start_time + *interval);
      continue;
    }
    const bool continues = co_await wait_for_refresh(runtime, *keyboard, start_time + *interval);
    if (!continues) {
      co_return CommandOutput();
    }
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
  top.add_option("--by", arguments->group_key, "One row for each")
      ->check(CLI::IsMember({"volume", "project"}))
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
