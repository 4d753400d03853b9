// `firn dev`.
#include <CLI/CLI.hpp>
#include <random>

#include "base/quantities.h"
#include "cli/command_tree.h"
#include "cli/config_flags.h"
#include "dev/dev_cluster.h"
#include "dev/faults.h"
#include "dev/site_link.h"
#include "dev/supervisor.h"

namespace firn {
namespace {

// Each subcommand uses some of these.
struct DevArguments {
  std::string directory;
  DevUpOptions up;
  std::optional<std::string> disk_size;
  std::string target;
  double seconds = 0;
  double milliseconds = 0;
  uint32_t megabytes_per_second = 1;
  uint64_t seed = std::random_device()();
  uint32_t block_interval = 16;

  Duration get_duration() const {
    return std::chrono::duration_cast<Duration>(seconds * 1s + milliseconds * 1ms);
  }
};

// Returns details of the fault as a JSON object.
using FaultAction = std::function<Result<Json>(DevLayout&, const DevArguments&)>;

Path get_directory(const CommandContext& context, const DevArguments& arguments) {
  return arguments.directory.empty() ? make_absolute(context.config_path).parent_path()
                                     : Path(arguments.directory);
}

Json describe_processes(const DevLayout& layout) {
  Json list = Json::array();
  for (const DevProcess& process : layout.list_processes()) {
    // Its host has not run one since its last power loss.
    if (process.role == Role::Holder && !path_exists(layout.get_pid_path(process))) {
      continue;
    }
    const auto running = find_running(layout, process);
    list.push_back({{"name", process.name},
                    {"role", format_role(process.role)},
                    {"pid", running ? Json(running->get_pid()) : Json()},
                    {"running", running.has_value()},
                    {"paused", running && running->is_paused()},
                    {"address", layout.get_address(process)},
                    {"log", layout.get_log_path(process).string()}});
  }
  return list;
}

Result<CommandOutput> run_up(DevArguments& arguments, const ConfigFlags& flags) {
  if (arguments.disk_size) {
    const auto disk_bytes = parse_size(*arguments.disk_size);
    FIRN_RETURN_IF_ERROR(disk_bytes);
    arguments.up.disk_bytes = *disk_bytes;
  }
  const auto settings = flags.get_overrides();
  FIRN_RETURN_IF_ERROR(settings);
  arguments.up.settings = *settings;
  const auto layout = start_dev_cluster(arguments.directory, arguments.up);
  FIRN_RETURN_IF_ERROR(layout);
  const DevParameters& parameters = layout->parameters;
  const std::string config_path = layout->get_config_path();
  return CommandOutput{{{"config", config_path}, {"processes", describe_processes(*layout)}},
                       fmt::format("# Ready: {} servers with {} disks of {} each, {} agents.\n"
                                   "export FIRN_CONFIG={}\n",
                                   parameters.server_count, parameters.disks_per_server,
                                   format_size(parameters.disk_bytes), parameters.agent_count,
                                   quote_shell_word(config_path))};
}

Result<CommandOutput> run_ps(const Path& directory) {
  const auto layout = DevLayout::load(directory);
  FIRN_RETURN_IF_ERROR(layout);
  const Json processes = describe_processes(*layout);
  return CommandOutput{
      processes, format_table(processes, {"name", "role", "pid", "running", "paused", "address"})};
}

Result<CommandOutput> run_down(const Path& directory) {
  const auto layout = DevLayout::load(directory);
  FIRN_RETURN_IF_ERROR(layout);
  FIRN_RETURN_IF_ERROR(stop_dev_cluster(*layout));
  return CommandOutput{{{"directory", layout->directory.string()}, {"running", false}},
                       fmt::format("Stopped. The data stays in {}.\n", layout->directory.string())};
}

Result<CommandOutput> run_link(const Path& directory, const Path& other_directory) {
  const auto layout = DevLayout::load(directory);
  FIRN_RETURN_IF_ERROR(layout);
  const auto other = DevLayout::load(other_directory);
  FIRN_RETURN_IF_ERROR(other);
  FIRN_RETURN_IF_ERROR(link_dev_clusters(*layout, *other));
  return CommandOutput{{{"site", kDevSiteName}, {"directory", other->directory.string()}},
                       fmt::format("Each cluster is now the other's site '{}'.\n", kDevSiteName)};
}

Result<Json> add_empty_details(const Result<void>& result) {
  FIRN_RETURN_IF_ERROR(result);
  return Json::object();
}

Result<Json> run_kill(DevLayout& layout, const DevArguments& arguments) {
  const auto process = layout.find_process(arguments.target);
  FIRN_RETURN_IF_ERROR(process);
  return add_empty_details(kill_process(layout, *process));
}

Result<Json> run_power_loss(DevLayout& layout, const DevArguments& arguments) {
  const auto summary = cut_power(layout, arguments.target, arguments.seed);
  FIRN_RETURN_IF_ERROR(summary);
  if (layout.find_process(arguments.target)->role != Role::Server) {
    return Json::object();
  }
  return Json{{"seed", arguments.seed},
              {"kept_block_count", summary->kept_block_count},
              {"dropped_block_count", summary->dropped_block_count},
              {"torn_block_count", summary->torn_block_count}};
}

Result<Json> run_corrupt(DevLayout& layout, const DevArguments& arguments) {
  const auto block_count = corrupt_disk(layout, arguments.target, arguments.block_interval);
  FIRN_RETURN_IF_ERROR(block_count);
  return Json{{"corrupted_block_count", *block_count}};
}

// Adapts a function of the layout and the target's name.
template <typename Function>
FaultAction bind_target(Function function) {
  return [function](DevLayout& layout, const DevArguments& arguments) {
    return add_empty_details(function(layout, arguments.target));
  };
}

FaultAction bind_disk_fault(FaultKind kind) {
  return [kind](DevLayout& layout, const DevArguments& arguments) {
    return add_empty_details(
        inject_disk_fault(layout, arguments.target, kind, arguments.get_duration()));
  };
}

Result<Json> run_throttle(DevLayout& layout, const DevArguments& arguments) {
  return add_empty_details(inject_disk_fault(layout, arguments.target, FaultKind::Throttle,
                                             Duration(1s) / arguments.megabytes_per_second));
}

Result<Json> run_jitter(DevLayout& layout, const DevArguments& arguments) {
  return add_empty_details(inject_jitter(layout, arguments.target, arguments.get_duration()));
}

Result<Json> run_heal(DevLayout& layout, const DevArguments& /*arguments*/) {
  return add_empty_details(heal_faults(layout));
}

void add_directory_option(CLI::App& command, DevArguments& arguments) {
  command.add_option("--dir", arguments.directory, "Default: the directory of --config");
}

void add_fault_commands(CLI::App& dev, CommandContext& context,
                        const std::shared_ptr<DevArguments>& arguments) {
  CLI::App& group = add_command_group(dev, "fault", "Inject a fault");
  const auto add_fault = [&](const char* name, const char* target_type, const char* description,
                             const FaultAction& action) {
    CLI::App* command = group.add_subcommand(name, description);
    if (target_type != nullptr) {
      command->add_option(target_type, arguments->target)->required();
    }
    add_directory_option(*command, *arguments);
    set_action(*command, context, [=, &context]() -> Result<CommandOutput> {
      auto layout = DevLayout::load(get_directory(context, *arguments));
      FIRN_RETURN_IF_ERROR(layout);
      const auto details = action(*layout, *arguments);
      FIRN_RETURN_IF_ERROR(details);
      Json document = {{"fault", name}, {"target", arguments->target}};
      document.update(*details);
      return CommandOutput{document, format_fields(*details)};
    });
    return command;
  };
  const auto duration_range = CLI::Range(0.0, 1e6);

  add_fault("kill", "PROCESS", "Send SIGKILL", run_kill);
  add_fault("pause", "PROCESS", "Send SIGSTOP", bind_target(pause_process));
  add_fault("resume", "PROCESS", "Send SIGCONT", bind_target(resume_process));
  add_fault("restart", "PROCESS", "Kill if running, then start", bind_target(restart_dev_process));
  add_fault("power-loss", "PROCESS", "Kill, and lose unsynced writes or write buffers",
            run_power_loss)
      ->add_option("--seed", arguments->seed, "Selects the lost writes (default: random)");
  add_fault("wipe", "TARGET", "Empty a server's disks, or one disk, at its next restart",
            bind_target(wipe_disks));
  add_fault("corrupt", "DISK", "Change bytes in stored data", run_corrupt)
      ->add_option("--every", arguments->block_interval, "Interval in 4 KiB blocks (default: 16)")
      ->check(CLI::Range(1, 1 << 30));
  add_fault("fail", "DISK", "Fail writes and syncs with EIO", bind_disk_fault(FaultKind::Fail));
  add_fault("stall", "DISK", "Hold all I/O for a time", bind_disk_fault(FaultKind::Stall))
      ->add_option("--seconds", arguments->seconds)
      ->required()
      ->check(duration_range);
  add_fault("slow", "DISK", "Delay every I/O", bind_disk_fault(FaultKind::Slow))
      ->add_option("--delay-ms", arguments->milliseconds)
      ->required()
      ->check(duration_range);
  add_fault("throttle", "DISK", "Limit the write bandwidth", run_throttle)
      ->add_option("--megabytes-per-second", arguments->megabytes_per_second)
      ->required()
      ->check(CLI::Range(1, 1'000'000));
  add_fault("jitter", "TARGET", "Randomly delay what a process, or \"all\", sends", run_jitter)
      ->add_option("--max-ms", arguments->milliseconds)
      ->required()
      ->check(duration_range);
  add_fault("partition", "PROCESS", "Hold all TCP traffic", bind_target(partition_process));
  add_fault("heal", nullptr, "End stalls, slowness, I/O errors, jitter and partitions", run_heal);
}

}  // namespace

void add_dev_commands(CLI::App& app, CommandContext& context) {
  CLI::App& dev = add_command_group(app, "dev", "Run a development cluster on this host");
  const auto arguments = std::make_shared<DevArguments>();
  const auto count_range = CLI::Range(1, 64);

  CLI::App& up = *dev.add_subcommand("up", "Create a cluster, or restart what is down");
  up.add_option("--dir", arguments->directory, "Holds configuration, disks and logs")->required();
  up.add_option("--servers", arguments->up.server_count, "Default: 4")->check(count_range);
  up.add_option("--disks-per-server", arguments->up.disks_per_server, "Default: 2")
      ->check(CLI::Range(1, 128));
  up.add_option("--disk-size", arguments->disk_size, "Of each sparse disk file (default: 8G)");
  up.add_option("--agents", arguments->up.agent_count, "Default: 2")->check(count_range);
  up.add_flag_function(
      "--faults,!--no-faults", [arguments](int64_t sum) { arguments->up.faults_enabled = sum > 0; },
      "With --no-faults, daemons run as in production, for benchmarks");
  const auto flags = std::make_shared<ConfigFlags>(up);
  set_action(up, context, [arguments, flags] { return run_up(*arguments, *flags); });

  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App& command = *dev.add_subcommand(name, description);
    add_directory_option(command, *arguments);
    set_action(command, context,
               [=, &context] { return action(get_directory(context, *arguments)); });
    return &command;
  };
  add_command("ps", "List the processes", run_ps);
  add_command("down", "Stop all processes and keep the data", run_down);
  add_command("link", "Make this and another cluster each other's site for mirrors",
              [arguments](const Path& directory) { return run_link(directory, arguments->target); })
      ->add_option("OTHER_DIR", arguments->target, "The directory of the other cluster")
      ->required();
  add_fault_commands(dev, context, arguments);
}

}  // namespace firn
