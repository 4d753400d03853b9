#include "cli/command_tree.h"

#include <CLI/CLI.hpp>

namespace firn {

// The order is that of --help.
void add_command_tree(CLI::App& app, CommandContext& context) {
  CLI::App& volume = add_command_group(app, "volume", "Create, attach, inspect and delete volumes");
  add_volume_commands(volume, context);
  add_attachment_commands(volume, context);
  add_host_commands(volume, context);
  add_guest_commands(volume, context);
  add_transfer_commands(volume, context);
  add_verify_command(volume, context);
  add_salvage_command(volume, context);

  CLI::App& snapshot = add_command_group(app, "snapshot", "Keep and restore states of volumes");
  add_snapshot_commands(snapshot, volume, context);
  add_diff_command(snapshot, context);
  add_mirror_commands(app, context);
  add_site_commands(app, context);

  CLI::App& cluster = add_command_group(app, "cluster", "Set up a cluster and manage its keys");
  add_setup_commands(cluster, context);
  add_key_commands(cluster, context);
  add_project_commands(app, cluster, context);
  add_api_commands(app, context);

  // Without a subcommand, these two run the daemon.
  add_daemon_commands(app, context);
  CLI::App& server = *app.get_subcommand("server")->require_subcommand(0, 1);
  CLI::App& agent = *app.get_subcommand("agent")->require_subcommand(0, 1);
  add_server_commands(server, context);
  add_evacuate_command(agent, context);
  add_inventory_commands(server, agent, context);

  add_inspection_commands(app, context);
  add_disk_commands(app, context);
  add_metadata_commands(app, context);
  add_monitoring_commands(app, context);
  add_dev_commands(app, context);
}

}  // namespace firn
