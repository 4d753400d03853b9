#include "cli/commands/admin_commands.h"

#include <iostream>

namespace firn {

void ProgressPrinter::print_line(const std::string& line) {
  constexpr Duration kInterval = 2s;
  if (clock_.get_time() >= next_time_ && line != last_line_) {
    next_time_ = clock_.get_time() + kInterval;
    last_line_ = line;
    std::cerr << line << '\n';
  }
}

void add_admin_commands(CLI::App& app, CommandContext& context) {
  add_inspection_commands(app, context);
  add_disk_commands(app, context);
  add_server_commands(app, context);
  add_inventory_commands(app, context);
  add_metadata_commands(app, context);
}

}  // namespace firn
