// `firn cluster`.
#include <CLI/CLI.hpp>

#include "cli/commands/command.h"

namespace firn {

void add_cluster_commands(CLI::App& app, CommandContext& context) {
  CLI::App& cluster = add_command_group(app, "cluster", "Set up a cluster and manage its keys");
  add_setup_commands(cluster, context);
  add_key_commands(cluster, context);
}

}  // namespace firn
