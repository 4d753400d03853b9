// What all subcommands share: global options, output and confirmation.
#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <string>

#include "base/result.h"
#include "support/output.h"

namespace firn {

struct CommandContext {
  std::string config_path = "/etc/firn/firn.toml";
  bool json_output = false;
  int exit_status = 0;
};

struct CommandOutput {
  Json json;
  std::string text;
  int exit_status = 0;
  bool is_text_json = false;  // `text` is the formatted document, and `json` is unused.
};

// The text has one line per member of `document`.
CommandOutput make_field_output(const Json& document);

// Runs `action` when `command` is selected without a subcommand, prints its result and sets the
// exit status.
void set_action(CLI::App& command, CommandContext& context,
                std::function<Result<CommandOutput>()> action);

// Adds a subcommand that only groups other subcommands.
CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description);

// Prints `error` on stderr, and with --json also as the document on stdout.
void report_error(CommandContext& context, const Error& error);

// Prints `consequence`. Unless `assume_yes` is set, fails without the answer "yes" on a terminal.
Result<void> confirm_action(const std::string& consequence, bool assume_yes);
void add_yes_flag(CLI::App& command, bool& assume_yes);

}  // namespace firn
