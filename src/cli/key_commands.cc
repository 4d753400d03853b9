// `firn cluster key`: the rotation of the cluster key (docs/security.md).
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "config/cluster_key.h"
#include "operations/cluster_summary.h"
#include "operations/daemon_list.h"
#include "rpc/key_messages.h"

namespace firn {
namespace {

constexpr size_t kProbeConcurrency = 256;
constexpr size_t kListedNameCountMax = 10;
// Daemons read the key file once a second.
constexpr Duration kKeyReloadTimeout = 2s;

struct KeyArguments {
  bool assume_yes = false;
  bool ignore_unreachable = false;
};

struct DaemonKeys {
  std::string role;
  std::string name;
  std::string address;
  Result<ListKeysRequest::Reply> reply;
};

Task<Result<void>> probe_daemon(ClusterClient& client, DaemonKeys& daemon) {
  const ListKeysRequest request;
  daemon.reply = co_await run_with_timeout(*client.runtime, kProbeTimeout,
                                           client.rpc->call(daemon.address, request));
  co_return Result<void>();
}

Task<Result<std::vector<DaemonKeys>>> probe_daemons(ClusterClient& client) {
  const auto registered = co_await list_daemons(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(registered);
  std::vector<DaemonKeys> daemons;
  for (const RegisteredDaemon& daemon : *registered) {
    daemons.push_back({daemon.role, daemon.name, daemon.address});
  }
  const auto probe = [&](size_t index) { return probe_daemon(client, daemons[index]); };
  std::ignore = co_await run_in_parallel(daemons.size(), kProbeConcurrency, probe);
  co_return daemons;
}

std::string format_names(const std::vector<std::string>& names) {
  return format_name_list(names, kListedNameCountMax);
}

// Fails with ErrorCode::Busy while a daemon lacks the key.
Task<Result<void>> check_key_is_everywhere(ClusterClient& client, std::string key_id,
                                           bool ignore_unreachable) {
  const auto daemons = co_await probe_daemons(client);
  FIRN_CO_RETURN_IF_ERROR(daemons);
  std::vector<std::string> outdated_names;
  std::vector<std::string> unreachable_names;
  for (const auto& [role, name, address, reply] : *daemons) {
    if (!reply && reply.error().code != ErrorCode::Unauthenticated) {
      unreachable_names.push_back(fmt::format("{} {}", role, name));
    } else if (!reply || std::ranges::count(reply->key_ids, key_id) == 0) {
      outdated_names.push_back(fmt::format("{} {}", role, name));
    }
  }
  if (!outdated_names.empty()) {
    co_return make_error(ErrorCode::Busy,
                         "the newest key {} is missing on {}; copy '{}' there, then repeat the "
                         "command",
                         key_id, format_names(outdated_names), client.config.key_file);
  }
  if (!unreachable_names.empty() && !ignore_unreachable) {
    co_return make_error(ErrorCode::Conflict,
                         "no answer from {}; start them, or pass --ignore-unreachable and copy "
                         "the key file to them before they return",
                         format_names(unreachable_names));
  }
  co_return Result<void>();
}

Result<CommandOutput> store_keys(const Config& config, const std::vector<std::string>& keys,
                                 std::string_view next_step) {
  FIRN_RETURN_IF_ERROR(replace_cluster_keys(config.key_file, keys));
  const Json document = {{"key_file", config.key_file}, {"key_ids", compute_key_ids(keys)}};
  return CommandOutput{document, fmt::format("{}{}\n", format_fields(document), next_step)};
}

CommandTask run_list(ClusterClient& client, const KeyArguments& /*arguments*/) {
  const auto daemons = co_await probe_daemons(client);
  FIRN_CO_RETURN_IF_ERROR(daemons);
  Json rows = Json::array();
  for (const auto& [role, name, address, reply] : *daemons) {
    rows.push_back({{"role", role},
                    {"name", name},
                    {"address", address},
                    {"key_ids", reply ? Json(reply->key_ids) : Json()},
                    {"tls", reply ? Json(reply->requires_tls) : Json()},
                    {"error", reply ? Json() : Json(reply.error().message)}});
  }
  co_return CommandOutput{
      rows, format_table(rows, {"role", "name", "address", "key_ids", "tls", "error"})};
}

Result<CommandOutput> run_add(const Path& config_path) {
  const auto config = load_config(config_path);
  FIRN_RETURN_IF_ERROR(config);
  auto keys = read_cluster_keys(config->key_file);
  FIRN_RETURN_IF_ERROR(keys);
  if (keys->size() == kClusterKeyCountMax) {
    return make_error(ErrorCode::Conflict,
                      "'{}' has the maximum of {} keys; run `firn cluster key retire` first",
                      config->key_file, kClusterKeyCountMax);
  }
  keys->push_back(generate_cluster_key());
  return store_keys(*config, *keys,
                    "Copy the file to every host, then run `firn cluster key retire`.");
}

CommandTask run_retire(ClusterClient& client, const KeyArguments& arguments) {
  const auto keys = read_cluster_keys(client.config.key_file);
  FIRN_CO_RETURN_IF_ERROR(keys);
  const std::vector<std::string> ids = compute_key_ids(*keys);
  if (keys->size() > 1) {
    const auto check = [&] {
      return check_key_is_everywhere(client, ids.back(), arguments.ignore_unreachable);
    };
    const Result<void> checked = co_await retry_for(*client.runtime, kKeyReloadTimeout, check);
    FIRN_CO_RETURN_IF_ERROR(checked);
    FIRN_CO_RETURN_IF_ERROR(confirm_action(
        fmt::format("This deletes key {}. A host without key {} can no longer connect.",
                    fmt::join(std::span(ids).first(ids.size() - 1), ", "), ids.back()),
        arguments.assume_yes));
    const auto current_keys = read_cluster_keys(client.config.key_file);
    FIRN_CO_RETURN_IF_ERROR(current_keys);
    if (*current_keys != *keys) {
      co_return make_error(ErrorCode::Conflict,
                           "'{}' has changed since this command read it; repeat the command",
                           client.config.key_file);
    }
  }
  co_return store_keys(
      client.config, {keys->back()},
      keys->size() > 1 ? "Copy the file to every host."
                       : "There is no older key. A rotation starts with `firn cluster key add`.");
}

}  // namespace

void add_key_commands(CLI::App& cluster, CommandContext& context) {
  CLI::App& key = add_command_group(cluster, "key", "Replace the cluster key without downtime");
  const auto arguments = std::make_shared<KeyArguments>();
  set_cluster_action(*key.add_subcommand("list", "Show the keys that each daemon accepts"), context,
                     arguments, run_list);
  set_action(*key.add_subcommand("add", "Add a new key to this host's key file"), context,
             [&context] { return run_add(context.config_path); });
  CLI::App& retire =
      *key.add_subcommand("retire", "Delete all keys but the newest from this host's key file");
  add_yes_flag(retire, arguments->assume_yes);
  retire.add_flag("--ignore-unreachable", arguments->ignore_unreachable,
                  "Proceed although some daemons do not answer");
  set_cluster_action(retire, context, arguments, run_retire);
}

}  // namespace firn
