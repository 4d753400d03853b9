#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <span>

#include "base/version.h"
#include "bench/bench_command.h"
#include "cli/command_tree.h"

// Options of jemalloc. By default, it returns free pages to the kernel inside malloc() and free(),
// which blocks an event loop for milliseconds. journal/neighbours.md
const char* malloc_conf = "background_thread:true,max_background_threads:1";

namespace firn {
namespace {

// Returns the innermost subcommand that the arguments selected, such as "firn volume create".
std::string get_selected_command(const CLI::App& app) {
  const auto subcommands = app.get_subcommands();
  return app.get_name() + (subcommands.empty() ? "" : " " + get_selected_command(*subcommands[0]));
}

// Returns the cause of a parse error. If a subcommand may be missing, it lists the possible ones.
std::string explain_usage_error(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* selected = &app;
  while (!selected->get_subcommands().empty()) {
    selected = selected->get_subcommands().front();
  }
  std::vector<std::string> names;
  for (const CLI::App* command : selected->get_subcommands({})) {
    names.push_back(command->get_name());
  }
  const std::vector<std::string> unexpected = app.remaining(/*recurse=*/true);
  const std::string cause =
      unexpected.empty() ? error.what() : fmt::format("unexpected argument '{}'", unexpected[0]);
  const bool lacks_subcommand = unexpected.empty() ? selected->get_require_subcommand_min() != 0
                                                   : !unexpected[0].starts_with('-');
  return names.empty() || !lacks_subcommand
             ? cause
             : fmt::format("{}; expected one of {}", cause, fmt::join(names, ", "));
}

// CLI11 would read an integer with a leading zero as octal.
void use_decimal_integers(CLI::App& app) {
  const auto strip_leading_zeros = [](std::string text) {
    while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) {
      text.erase(0, 1);
    }
    return text;
  };
  for (CLI::Option* option : app.get_options()) {
    if (const std::string type = option->get_type_name();
        type.starts_with("UINT") || type.starts_with("INT")) {
      option->transform(strip_leading_zeros);
    }
  }
  for (CLI::App* command : app.get_subcommands({})) {
    use_decimal_integers(*command);
  }
}

// Scripts, which read the report from a pipe, are not asked.
bool confirm_benchmark(const std::string& consequence) {
  return ::isatty(STDOUT_FILENO) == 0 || ::isatty(STDIN_FILENO) == 0 ||
         confirm_action(consequence, false);
}

int run_firn(std::span<char*> arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("firn"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %l [%t] %v");
  spdlog::set_level(spdlog::level::err);

  CommandContext context;
  CLI::App app("Firn: a striped, replicated virtual block device", "firn");
  app.fallthrough()->require_subcommand(0, 1);
  app.footer("Every command takes --config FILE and --json.");
  app.set_version_flag("--version", "firn " + get_build_version());
  app.add_option("--config", context.config_path, "Configuration file")
      ->type_name("FILE")
      ->envname("FIRN_CONFIG")
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
      ->capture_default_str();
  app.add_flag("--json", context.json_output, "Print one JSON document on stdout");
  add_command_tree(app, context);
  add_bench_command(app, context.json_output, context.exit_status, confirm_benchmark);
  app.require_subcommand(1);
  use_decimal_integers(app);

  try {
    app.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    // Parsing may have ended before it stored the flag.
    context.json_output = std::ranges::count(arguments, std::string_view("--json")) != 0;
    const std::string cause = explain_usage_error(app, error);
    report_error(context, {ErrorCode::InvalidArgument,
                           fmt::format("{}; see `{} --help`", cause, get_selected_command(app))});
    return 2;
  }
  return context.exit_status;
}

}  // namespace
}  // namespace firn

int main(int argument_count, char** arguments) {
  return firn::run_firn({arguments, static_cast<size_t>(argument_count)});
}
