#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>

namespace firn {

CommandOutput make_field_output(const Json& document) {
  return {document, format_fields(document)};
}

void set_action(CLI::App& command, CommandContext& context,
                std::function<Result<CommandOutput>()> action) {
  command.callback([&command, &context, action = std::move(action)] {
    if (!command.get_subcommands().empty()) {
      return;
    }
    const Result<CommandOutput> output = action();
    if (!output) {
      report_error(context, output.error());
      return;
    }
    context.exit_status = output->exit_status;
    std::cout << (context.json_output && !output->is_text_json ? format_json(output->json)
                                                               : output->text)
              << std::flush;
    if (!std::cout) {
      std::cerr << "firn: the command completed, but writing its output failed\n";
      context.exit_status = 1;
    }
  });
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

void report_error(CommandContext& context, const Error& error) {
  context.exit_status = 1;
  std::cerr << "firn: " << error.message << '\n';
  if (context.json_output) {
    std::cout << format_json(describe_error(error));
  }
}

Result<void> confirm_action(const std::string& consequence, bool assume_yes) {
  if (assume_yes) {
    std::cerr << consequence << '\n';
    return {};
  }
  if (::isatty(STDIN_FILENO) == 1) {
    std::cerr << consequence << "\nContinue? [yes/no] ";
    std::string answer;
    std::getline(std::cin, answer);
    answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
    if (answer == "yes" || answer == "y") {
      return {};
    }
    return make_error(ErrorCode::InvalidArgument, "not confirmed; nothing was changed");
  }
  return make_error(ErrorCode::InvalidArgument, "{} Nothing was changed; pass --yes to confirm.",
                    consequence);
}

void add_yes_flag(CLI::App& command, bool& assume_yes) {
  command.add_flag("--yes", assume_yes, "Do not ask for confirmation");
}

}  // namespace firn
