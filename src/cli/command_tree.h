// The subcommands of `firn`. The function add_NAME is defined in NAME.cc.
#pragma once

#include "cli/command.h"

namespace firn {

// Calls all of the following.
void add_command_tree(CLI::App& app, CommandContext& context);

void add_volume_commands(CLI::App& volume_group, CommandContext& context);
void add_attachment_commands(CLI::App& volume_group, CommandContext& context);
void add_host_commands(CLI::App& volume_group, CommandContext& context);
void add_guest_commands(CLI::App& volume_group, CommandContext& context);
void add_transfer_commands(CLI::App& volume_group, CommandContext& context);
void add_verify_command(CLI::App& volume_group, CommandContext& context);
void add_salvage_command(CLI::App& volume_group, CommandContext& context);
void add_snapshot_commands(CLI::App& snapshot_group, CLI::App& volume_group,
                           CommandContext& context);
void add_diff_command(CLI::App& snapshot_group, CommandContext& context);
void add_mirror_commands(CLI::App& app, CommandContext& context);
void add_site_commands(CLI::App& app, CommandContext& context);
void add_setup_commands(CLI::App& cluster, CommandContext& context);
void add_key_commands(CLI::App& cluster, CommandContext& context);
void add_project_commands(CLI::App& app, CLI::App& cluster, CommandContext& context);
void add_api_commands(CLI::App& app, CommandContext& context);
void add_daemon_commands(CLI::App& app, CommandContext& context);
void add_server_commands(CLI::App& server, CommandContext& context);
void add_inventory_commands(CLI::App& server, CLI::App& agent, CommandContext& context);
void add_evacuate_command(CLI::App& agent, CommandContext& context);
void add_inspection_commands(CLI::App& app, CommandContext& context);
void add_disk_commands(CLI::App& app, CommandContext& context);
void add_metadata_commands(CLI::App& app, CommandContext& context);
void add_monitoring_commands(CLI::App& app, CommandContext& context);
void add_dev_commands(CLI::App& app, CommandContext& context);

}  // namespace firn
