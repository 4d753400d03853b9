// `firn site`.
#include <absl/strings/ascii.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "base/text.h"
#include "cli/command_tree.h"
#include "config/cluster_key.h"
#include "config/site_files.h"

namespace firn {
namespace {

// A setting without a value remains.
struct SiteArguments {
  std::string name;
  std::vector<std::string> addresses;
  std::optional<std::string> listen_address;
  std::optional<std::string> advertised_address;
  std::optional<std::string> token_file;
  std::optional<std::string> bandwidth_limit;
  std::optional<std::string> restore_schedule;
  std::optional<std::string> project;
};

// Stricter than parse_site(), which must accept a stored list if some of its addresses work.
Result<void> validate_address_syntax(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  if (!std::ranges::all_of(address, absl::ascii_isgraph) ||
      host.find_first_of(is_ipv6 ? ";" : ";:") != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid address {}: expected HOST:PORT or [IPV6]:PORT, separated by commas",
                      quote_text(address));
  }
  return {};
}

Result<void> apply_site_arguments(const SiteArguments& arguments, SiteFile& file) {
  SiteConnection& connection = file.connection;
  if (!arguments.addresses.empty()) {
    connection.addresses.clear();
    for (const std::string& text : arguments.addresses) {
      const std::string& address =
          connection.addresses.emplace_back(absl::StripAsciiWhitespace(text));
      FIRN_RETURN_IF_ERROR(validate_address_syntax(address));
    }
  }
  if (arguments.listen_address) {
    connection.listen_address = connection.advertised_address = *arguments.listen_address;
  }
  connection.advertised_address =
      arguments.advertised_address.value_or(connection.advertised_address);
  if (arguments.token_file) {
    const Result<std::string> text = read_file(*arguments.token_file, 4 * kKiB);
    FIRN_RETURN_IF_ERROR(text);
    connection.token = std::string(absl::StripAsciiWhitespace(*text));
    if (!std::ranges::all_of(connection.token, absl::ascii_isgraph)) {
      return make_error(ErrorCode::InvalidArgument,
                        "'{}' is not one word of ASCII; `firn site token` prints a token",
                        *arguments.token_file);
    }
  }
  if (arguments.bandwidth_limit) {
    const Result<uint64_t> limit = parse_size(*arguments.bandwidth_limit);
    FIRN_RETURN_IF_ERROR(limit);
    file.bandwidth_limit = *limit;
  }
  file.restore_schedule = arguments.restore_schedule.value_or(file.restore_schedule);
  file.project = arguments.project.value_or(file.project);
  return {};
}

Result<CommandOutput> store_site(const Config& config, const SiteArguments& arguments,
                                 SiteFile file) {
  FIRN_RETURN_IF_ERROR(apply_site_arguments(arguments, file));
  FIRN_RETURN_IF_ERROR(write_site_file(config, arguments.name, file));
  return make_field_output(describe_site(arguments.name, file));
}

Result<CommandOutput> run_add(const Config& config, const SiteArguments& arguments) {
  if (read_site_file(config, arguments.name)) {
    return make_error(ErrorCode::AlreadyExists,
                      "site '{0}' already exists; change it with `firn site set {0}`",
                      arguments.name);
  }
  return store_site(config, arguments, SiteFile());
}

Result<CommandOutput> run_set(const Config& config, const SiteArguments& arguments) {
  const Result<SiteFile> file = read_site_file(config, arguments.name);
  FIRN_RETURN_IF_ERROR(file);
  return store_site(config, arguments, *file);
}

Result<CommandOutput> run_list(const Config& config, const SiteArguments& /*arguments*/) {
  const auto files = read_site_files(config);
  FIRN_RETURN_IF_ERROR(files);
  Json rows = Json::array();
  for (const auto& [name, file] : *files) {
    FIRN_RETURN_IF_ERROR(file);
    rows.push_back(describe_site(name, *file));
  }
  return CommandOutput{rows, format_table(rows, {"name", "addresses", "listen", "bandwidth_limit",
                                                 "restore_points", "project"})};
}

Result<CommandOutput> run_remove(const Config& config, const SiteArguments& arguments) {
  FIRN_RETURN_IF_ERROR(remove_site_file(config, arguments.name));
  return CommandOutput{{{"name", arguments.name}, {"removed", true}},
                       fmt::format("Removed site '{}' on this host.\n", arguments.name)};
}

void add_site_options(CLI::App& command, SiteArguments& arguments, bool is_new) {
  command.add_option("NAME", arguments.name, "What this cluster calls the other")->required();
  command.add_option("--address", arguments.addresses, "HOST:PORT of each of its controllers")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required(is_new);
  command.add_option("--listen", arguments.listen_address, "HOST:PORT for that site alone")
      ->required(is_new);
  command.add_option("--advertise", arguments.advertised_address,
                     "HOST:PORT to which that site connects (default: --listen)");
  command.add_option("--token-file", arguments.token_file, "Has the output of `firn site token`")
      ->required(is_new);
  command.add_option("--bandwidth-limit", arguments.bandwidth_limit,
                     "Compressed bytes per second to that site (default: 0, no limit)");
  command.add_option("--restore-points", arguments.restore_schedule,
                     fmt::format("Of its standbys here: PERIOD:COUNT,... or none (default: {})",
                                 kRestoreScheduleDefault));
  // A bound std::optional would take an empty argument for none.
  command.add_option_function<std::string>(
      "--project", [&arguments](const std::string& name) { arguments.project = name; },
      "Of its new standbys here, which the project's quota then limits");
}

}  // namespace

void add_site_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group =
      add_command_group(app, "site", "Manage the other sites of this host's controller");
  const auto arguments = std::make_shared<SiteArguments>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = group.add_subcommand(name, description);
    set_action(*command, context, [=, &context]() -> Result<CommandOutput> {
      const Result<Config> config = load_config(context.config_path);
      FIRN_RETURN_IF_ERROR(config);
      return action(*config, *arguments);
    });
    return command;
  };
  set_action(*group.add_subcommand("token", "Print a new token for a pair of sites"), context,
             []() -> Result<CommandOutput> {
               const std::string token = generate_cluster_key();
               return CommandOutput{{{"token", token}}, token + "\n"};
             });
  add_site_options(*add_command("add", "Add a site", run_add), *arguments, /*is_new=*/true);
  add_site_options(*add_command("set", "Change a site", run_set), *arguments, /*is_new=*/false);
  add_command("list", "List sites", run_list);
  add_command("remove", "Revoke the access of a site", run_remove)
      ->add_option("NAME", arguments->name, "Name of the site")
      ->required();
}

}  // namespace firn
