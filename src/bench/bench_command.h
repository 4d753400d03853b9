// The `firn bench` command: a load generator for any NBD URI.
#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <string>

namespace firn {

// Adds the subcommand `bench` to `app`. Its callback reads `json_output` and sets `exit_status`, so
// both must outlive parsing. A load that writes runs only with --yes, or if `confirm` is empty or
// accepts its consequence.
void add_bench_command(CLI::App& app, const bool& json_output, int& exit_status,
                       std::function<bool(const std::string&)> confirm = {});

}  // namespace firn
