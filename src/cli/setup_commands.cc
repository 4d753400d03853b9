// `firn cluster init`, `firn cluster issue-certificates` and `firn cluster check-config`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/address.h"
#include "base/ids.h"
#include "cli/command_tree.h"
#include "cli/config_flags.h"
#include "config/cluster_key.h"
#include "config/cluster_setup.h"
#include "config/etcd_setup.h"
#include "config/host_check.h"

namespace firn {
namespace {

// Completes HOST and HOST:PORT to an https URL.
std::string complete_endpoint(const std::string& text) {
  if (text.contains("://")) {
    return text;
  }
  return "https://" + text + (text.ends_with(']') || !text.contains(':') ? ":2379" : "");
}

bool is_unprotected(std::string_view endpoint) {
  return !endpoint.starts_with("https://") && !is_loopback_url(endpoint);
}

Result<CommandOutput> run_init(const Path& config_path, const ConfigFlags& flags,
                               Path etcd_directory) {
  auto overrides = flags.get_overrides();
  FIRN_RETURN_IF_ERROR(overrides);
  bool uses_https = false;
  bool has_own_certificates = false;
  for (auto& [key, values] : *overrides) {
    has_own_certificates |= key.starts_with("etcd.") && key.ends_with("_file");
    if (key == "etcd.endpoints") {
      std::ranges::transform(values, values.begin(), complete_endpoint);
      uses_https = std::ranges::any_of(values, [](auto& url) { return url.starts_with("https:"); });
    }
  }
  etcd_directory = uses_https && !has_own_certificates ? make_absolute(etcd_directory) : Path();
  const auto config = initialize_cluster(config_path, std::move(*overrides), etcd_directory);
  FIRN_RETURN_IF_ERROR(config);
  if (std::ranges::any_of(config->etcd.endpoints, is_unprotected)) {
    fmt::print(stderr,
               "Warning: anyone who reaches an http endpoint can change the cluster's metadata. "
               "With --etcd HOST, this command sets up TLS.\n");
  }
  const Json document = {
      {"cluster_id", format_id(config->cluster_id)},
      {"config_file", make_absolute(config_path).string()},
      {"key_file", config->key_file},
      {"etcd_directory", etcd_directory.empty() ? Json() : Json(etcd_directory.string())}};
  std::string text = format_fields(document) +
                     fmt::format("Copy the files in {} to every host. Keep the keys secret.\n",
                                 make_absolute(config_path).parent_path().string());
  if (!etcd_directory.empty()) {
    text += "Give each etcd member its subdirectory of etcd_directory; see install.md.\n";
  }
  return CommandOutput{document, text};
}

Result<CommandOutput> run_issue_certificates(const Path& config_path, const Path& etcd_directory) {
  const auto config = load_config(config_path);
  FIRN_RETURN_IF_ERROR(config);
  FIRN_RETURN_IF_ERROR(issue_etcd_certificates(*config, etcd_directory));
  const Json document = {{"certificate_file", config->etcd.certificate_file},
                         {"key_file", config->etcd.key_file},
                         {"etcd_directory", make_absolute(etcd_directory).string()}};
  return make_field_output(document);
}

Result<CommandOutput> run_check_config(const Path& config_path) {
  const auto config = load_config(config_path);
  FIRN_RETURN_IF_ERROR(config);
  const auto credentials = load_credentials(*config);
  FIRN_RETURN_IF_ERROR(credentials);
  Json document = {{"cluster_id", format_id(config->cluster_id)},
                   {"key_ids", compute_key_ids(credentials->keys.get_keys())},
                   {"tls", config->requires_tls},
                   {"etcd_endpoints", config->etcd.endpoints},
                   {"controller_listen", config->controller.get_listen_address(0)},
                   {"agent_listen", config->agent.get_listen_address(0)},
                   {"server_listen", config->server.get_listen_address(0)},
                   {"rack", config->storage.rack},
                   {"disks", Json::array()}};
  for (const StorageDiskOptions& disk : config->storage.disks) {
    document["disks"].push_back(disk.name + "=" + disk.path);
  }
  CommandOutput output{document, format_fields(document)};
  const std::vector<std::string> warnings = check_host(*config);
  output.json["warnings"] = warnings;
  for (const std::string& warning : warnings) {
    output.text += fmt::format("Warning: {}\n", warning);
  }
  return output;
}

}  // namespace

void add_setup_commands(CLI::App& cluster, CommandContext& context) {
  const auto etcd_directory = std::make_shared<std::string>("firn-etcd");
  CLI::App& init = *cluster.add_subcommand(
      "init",
      "Write a new configuration (--config), its key, and etcd's certificates and settings");
  const auto flags = std::make_shared<ConfigFlags>(init);
  flags->add_list_flag("--etcd", "etcd.endpoints", "HOST or URL of an etcd member");
  set_action(init, context,
             [=, &context] { return run_init(context.config_path, *flags, *etcd_directory); });

  CLI::App& issue = *cluster.add_subcommand(
      "issue-certificates", "Write new certificates for etcd's members and clients");
  set_action(issue, context, [=, &context] {
    return run_issue_certificates(context.config_path, *etcd_directory);
  });
  for (CLI::App* command : {&init, &issue}) {
    command->add_option("--etcd-directory", *etcd_directory, "For the authority and etcd's files")
        ->type_name("DIR")
        ->capture_default_str();
  }

  set_action(*cluster.add_subcommand("check-config", "Validate the configuration and key files"),
             context, [&context] { return run_check_config(context.config_path); });
}

}  // namespace firn
