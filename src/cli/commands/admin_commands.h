// The commands that docs/operations.md describes.
#pragma once

#include "cli/commands/cluster_action.h"

namespace firn {

// Prints on stderr, at most one line per interval.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(Clock& clock) : clock_(clock) {}
  void print_line(const std::string& line);

 private:
  Clock& clock_;
  std::string last_line_;
  TimePoint next_time_ = clock_.get_time() + 1s;
};

// `firn status`, `firn df`, `firn scrub` and `firn versions`.
void add_inspection_commands(CLI::App& app, CommandContext& context);
void add_disk_commands(CLI::App& app, CommandContext& context);
// Adds subcommands to the existing `firn server`.
void add_server_commands(CLI::App& app, CommandContext& context);
// Adds subcommands to the existing `firn server` and `firn agent`.
void add_inventory_commands(CLI::App& app, CommandContext& context);
void add_metadata_commands(CLI::App& app, CommandContext& context);

void add_admin_commands(CLI::App& app, CommandContext& context);

}  // namespace firn
