// `firn api` and `firn token`.
#include <absl/time/clock.h>

#include <CLI/CLI.hpp>

#include "api/api_daemon.h"
#include "api/tokens.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "cli/config_flags.h"
#include "operations/projects.h"

namespace firn {
namespace {

struct TokenArguments {
  std::string name;
  std::string access = "read-only";
  std::optional<std::string> project;
};

CommandTask run_create(ClusterClient& client, const TokenArguments& arguments) {
  ApiToken token{
      .name = arguments.name,
      .is_writable = arguments.access == "read-write",
      .creation_time = absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::Now(), absl::UTCTimeZone())};
  if (arguments.project) {
    const Result<ProjectRecord> project =
        co_await get_project(*client.metadata, *arguments.project);
    FIRN_CO_RETURN_IF_ERROR(project);
    token.project = project->name;
    token.project_id = project->id;
  }
  const Result<std::string> secret = create_token(client.config.token_directory, token);
  FIRN_CO_RETURN_IF_ERROR(secret);
  Json document = describe_token(token);
  document["token"] = *secret;
  fmt::print(stderr, "The token is shown only once.\n");
  co_return make_field_output(document);
}

CommandTask run_list(ClusterClient& client, const TokenArguments& /*arguments*/) {
  const auto tokens = list_tokens(client.config.token_directory);
  FIRN_CO_RETURN_IF_ERROR(tokens);
  Json rows = Json::array();
  std::ranges::transform(*tokens, std::back_inserter(rows.get_ref<Json::array_t&>()),
                         describe_token);
  co_return CommandOutput{rows, format_table(rows, {"name", "access", "project", "created"})};
}

CommandTask run_revoke(ClusterClient& client, const TokenArguments& arguments) {
  FIRN_CO_RETURN_IF_ERROR(revoke_token(client.config.token_directory, arguments.name));
  co_return CommandOutput{{{"name", arguments.name}, {"revoked", true}},
                          fmt::format("Revoked token '{}' on this host.\n", arguments.name)};
}

}  // namespace

void add_api_commands(CLI::App& app, CommandContext& context) {
  CLI::App& api = *app.add_subcommand("api", "Serve the management API over HTTPS");
  const auto flags = std::make_shared<ConfigFlags>(api);
  flags->add_flag("--listen", "api.listen", "HOST or HOST:PORT");
  set_action(api, context, [flags, &context]() -> Result<CommandOutput> {
    const auto overrides = flags->get_overrides();
    FIRN_RETURN_IF_ERROR(overrides);
    const auto config = load_config(context.config_path, *overrides);
    FIRN_RETURN_IF_ERROR(config);
    FIRN_RETURN_IF_ERROR(run_api(*config));
    return CommandOutput{{{"role", "api"}, {"stopped", true}}, ""};
  });

  CLI::App& group = add_command_group(app, "token", "Manage the tokens of this host's API");
  const auto arguments = std::make_shared<TokenArguments>();
  CLI::App& create = *group.add_subcommand("create", "Create a token and print its secret");
  create.add_option("NAME", arguments->name, "Identifies the token in the log")->required();
  create.add_option("--access", arguments->access)
      ->check(CLI::IsMember({"read-only", "read-write"}))
      ->capture_default_str();
  // A bound std::optional would take an empty argument for the whole cluster.
  create.add_option_function<std::string>(
      "--project", [arguments](const std::string& name) { arguments->project = name; },
      "Limit it to this project");
  set_cluster_action(create, context, arguments, run_create);
  set_cluster_action(*group.add_subcommand("list", "List tokens"), context, arguments, run_list);
  CLI::App& revoke = *group.add_subcommand("revoke", "Refuse a token from the next request on");
  revoke.add_option("NAME", arguments->name, "Name of the token")->required();
  set_cluster_action(revoke, context, arguments, run_revoke);
}

}  // namespace firn
