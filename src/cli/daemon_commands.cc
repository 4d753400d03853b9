// `firn server`, `firn agent`, `firn holder` and `firn controller`.
#include <CLI/CLI.hpp>

#include "cli/command_tree.h"
#include "cli/config_flags.h"
#include "daemon/daemons.h"
#include "daemon/holder_daemon.h"

namespace firn {
namespace {

using DaemonFunction = Result<void> (*)(const Config&, const DevelopmentOptions&);

void set_daemon_action(CLI::App& command, CommandContext& context,
                       const std::shared_ptr<ConfigFlags>& flags,
                       const std::function<Result<void>(const Config&)>& run_daemon) {
  const std::string role = command.get_name();
  set_action(command, context, [=, &context]() -> Result<CommandOutput> {
    const auto overrides = flags->get_overrides();
    FIRN_RETURN_IF_ERROR(overrides);
    const auto config = load_config(context.config_path, *overrides);
    FIRN_RETURN_IF_ERROR(config);
    FIRN_RETURN_IF_ERROR(run_daemon(*config));
    return CommandOutput{{{"role", role}, {"stopped", true}}, ""};
  });
}

std::shared_ptr<ConfigFlags> add_daemon(CLI::App& app, CommandContext& context,
                                        const std::string& role, const std::string& description,
                                        DaemonFunction run_daemon) {
  CLI::App& command = *app.add_subcommand(role, description);
  auto flags = std::make_shared<ConfigFlags>(command);
  flags->add_flag("--name", role + ".name", "Unique among the cluster's " + role + "s");
  flags->add_flag("--listen", role + ".listen", "HOST or HOST:PORT");
  flags->add_flag("--advertise-host", role + ".advertise_host", "How other hosts reach this one");
  flags->add_list_flag("--etcd", "etcd.endpoints", "URL of an etcd member");

  const auto development = std::make_shared<DevelopmentOptions>();
  command.add_option("--dev-fault-address", development->fault_address)->group("");
  command.add_option("--dev-ready-descriptor", development->ready_descriptor)->group("");

  set_daemon_action(command, context, flags,
                    [=](const Config& config) { return run_daemon(config, *development); });
  return flags;
}

void add_holder(CLI::App& app, CommandContext& context) {
  CLI::App& command =
      *app.add_subcommand("holder", "Keep guests connected while this host's agent restarts");
  const auto flags = std::make_shared<ConfigFlags>(command);
  flags->add_flag("--socket-directory", "agent.socket_directory", "That of the agent");
  flags->add_flag("--outage-timeout", "holder.outage_timeout", "Then disconnect the guests");
  const auto ready_descriptor = std::make_shared<int>(-1);
  command.add_option("--dev-ready-descriptor", *ready_descriptor)->group("");
  set_daemon_action(command, context, flags,
                    [=](const Config& config) { return run_holder(config, *ready_descriptor); });
}

}  // namespace

void add_daemon_commands(CLI::App& app, CommandContext& context) {
  const auto server = add_daemon(app, context, "server", "Run a storage server", run_server);
  server->add_list_flag("--disk", "server.disks", "[NAME=]PATH of a block device or file");
  server->add_flag("--disk-size", "server.disk_size", "Create missing disk files of this size");
  server->add_flag("--state-directory", "server.state_directory", "Records added disks");
  server->add_flag("--rack", "server.rack", "Failure domain label");
  server->add_flag("--threads", "server.threads", "Each uses one port");

  const auto agent = add_daemon(app, context, "agent", "Run this host's agent", run_agent);
  agent->add_flag("--threads", "agent.threads", "Each uses one port");
  agent->add_flag("--buffer-directory", "agent.buffer_directory", "For write buffers; on tmpfs");
  agent->add_flag("--socket-directory", "agent.socket_directory", "For NBD sockets");

  add_holder(app, context);
  add_daemon(app, context, "controller", "Run a controller", run_controller);
}

}  // namespace firn
