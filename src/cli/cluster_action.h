// Subcommands that talk to a running cluster.
#pragma once

#include "cli/command.h"
#include "operations/cluster_client.h"

namespace firn {

using CommandTask = Task<Result<CommandOutput>>;

// Like set_action. `action` runs on the client's event loop, with the parsed `arguments`.
template <typename Arguments>
void set_cluster_action(CLI::App& command, CommandContext& context,
                        std::shared_ptr<Arguments> arguments,
                        CommandTask (*action)(ClusterClient&, const Arguments&)) {
  set_action(command, context, [&context, arguments, action]() -> Result<CommandOutput> {
    auto client = ClusterClient::create(context.config_path);
    FIRN_RETURN_IF_ERROR(client);
    return client->runtime->run(action(*client, *arguments));
  });
}

}  // namespace firn
