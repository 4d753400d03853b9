// `firn volume activate`, `deactivate`, `map` and `unmap`, which act on the agent of this host.
#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>

#include "agent/ownership.h"
#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "mapping/mapped_device.h"
#include "mapping/mapper.h"
#include "operations/activation.h"
#include "operations/constant_path.h"
#include "operations/snapshots.h"

namespace firn {
namespace {

// Each subcommand uses some of these.
struct HostArguments {
  std::string name;
  std::string guest_id;
  std::string export_alias;
  std::optional<std::string> takeover_after;
  uint32_t max_connections = 1;
  bool has_constant_path = false;
  bool refuses_migration = false;
};

CommandTask run_activate(ClusterClient& client, const HostArguments& arguments) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", arguments.name));
  FIRN_CO_RETURN_IF_ERROR(validate_name("guest", arguments.guest_id));
  AttachVolumeRequest request{.name = arguments.name,
                              .max_connections = arguments.max_connections,
                              .export_alias = arguments.export_alias,
                              .guest_id = arguments.guest_id};
  if (arguments.takeover_after) {
    const Result<Duration> silence = parse_duration(*arguments.takeover_after);
    FIRN_CO_RETURN_IF_ERROR(silence);
    request.takeover_after_ms = std::chrono::ceil<std::chrono::milliseconds>(*silence).count();
  }
  const std::string agent_name = get_local_agent_name(client.config);
  const auto activate = arguments.has_constant_path ? activate_with_constant_path : activate_volume;
  const MigrationPolicy policy =
      arguments.refuses_migration ? MigrationPolicy::Refuse : MigrationPolicy::Allow;
  const auto reply = co_await activate(client, agent_name, request, policy);
  FIRN_CO_RETURN_IF_ERROR(reply);
  const Json document = describe_attachment(*reply, agent_name, /*is_read_only=*/false, "vda");
  co_return CommandOutput{document, document["uri"].get<std::string>() + "\n"};
}

// Whether a device or the constant path of this host refers to an attachment that has ended, and is
// not known to have saved every write. After a takeover, the record no longer names this host.
Task<Result<bool>> has_lost_attachment(ClusterClient& client, std::string name) {
  std::vector<AttachmentId> attachment_ids;
  for (const MappedDevice& mapped : list_mapped_devices()) {
    if (mapped.identity.name == name) {
      attachment_ids.push_back(mapped.identity.attachment_id);
    }
  }
  if (const std::optional<AttachmentId> linked_id = find_linked_attachment(client, name)) {
    attachment_ids.push_back(*linked_id);
  }
  if (attachment_ids.empty() || is_snapshot_name(name)) {
    co_return false;
  }
  const Result<VolumeRecord> record = co_await get_volume(*client.metadata, name);
  if (has_error_code(record, ErrorCode::NotFound)) {
    co_return false;  // remove_device() also removes the devices of a deleted volume.
  }
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return std::ranges::any_of(attachment_ids, [&](AttachmentId id) {
    return !has_live_attachment(*record, id) && !has_incoming_attachment(*record, id) &&
           !has_saved_all_writes(*record, id);
  });
}

CommandTask run_deactivate(ClusterClient& client, const HostArguments& arguments) {
  const Result<bool> has_lost = co_await has_lost_attachment(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(has_lost);
  const auto device = co_await remove_device(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(device);
  const std::string agent_name = get_local_agent_name(client.config);
  bool was_lost = *has_lost;
  if (is_snapshot_name(arguments.name)) {
    const auto count = co_await detach_snapshot(client, arguments.name, agent_name, std::nullopt,
                                                /*force=*/false);
    FIRN_CO_RETURN_IF_ERROR(count);
  } else {
    const auto ended = co_await deactivate_volume(client, agent_name, arguments.name);
    FIRN_CO_RETURN_IF_ERROR(ended);
    FIRN_CO_RETURN_IF_ERROR(remove_constant_path(client, arguments.name));
    was_lost |= *ended && (*ended)->lost;
  }
  co_return CommandOutput{
      {{"name", arguments.name},
       {"device", *device ? Json(**device) : Json()},
       {"was_lost", was_lost}},
      fmt::format("This host no longer serves '{}'.{}\n", arguments.name,
                  was_lost ? " Its attachment was lost, with any undurable writes." : "")};
}

// Writes the encoded error, or else the document, to `pipe`, and detaches from the terminal.
[[noreturn]] void run_mapper_process(const CommandContext& context, const MapRequest& request,
                                     FileDescriptor pipe) {
  ::setsid();
  const auto report = [&pipe](const Result<Json>& outcome) {
    const std::string text =
        (outcome ? *outcome
                 : Json::array({std::to_underlying(outcome.error().code), outcome.error().message}))
            .dump(-1, ' ', false, Json::error_handler_t::replace);
    std::ignore = ::write(pipe.get(), text.data(), text.size());
    pipe = FileDescriptor();
    const FileDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC));
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
      ::dup2(null_device.get(), stream);
    }
    std::ignore = ::chdir("/");
    spdlog::set_default_logger(spdlog::syslog_logger_mt("firn-map"));
  };
  if (auto client = ClusterClient::create(context.config_path)) {
    run_mapper(*client, request, report);
  } else {
    report(forward_error(client));
  }
  ::_exit(0);
}

Result<CommandOutput> run_map(const CommandContext& context, const HostArguments& arguments) {
  if (!arguments.guest_id.empty()) {
    FIRN_RETURN_IF_ERROR(validate_name("guest", arguments.guest_id));
  }
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_system_error(errno, "create", "a pipe");
  }
  const FileDescriptor input(descriptors[0]);
  FileDescriptor output(descriptors[1]);
  const pid_t pid = ::fork();
  if (pid < 0) {
    return make_system_error(errno, "start", "the process of the device");
  }
  if (pid == 0) {
    // An inherited descriptor may hold a lock of the caller.
    constexpr int kPipeDescriptor = STDERR_FILENO + 1;
    ::dup2(output.get(), kPipeDescriptor);
    ::closefrom(kPipeDescriptor + 1);
    run_mapper_process(context, {arguments.name, arguments.guest_id},
                       FileDescriptor(kPipeDescriptor));
  }
  output = FileDescriptor();
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(::fdopen(::dup(input.get()), "r"), ::fclose);
  FIRN_CHECK(stream);
  const Json outcome = Json::parse(stream.get(), nullptr, false);
  if (outcome.is_array()) {
    return std::unexpected(Error{outcome[0].get<ErrorCode>(), outcome[1]});
  }
  if (!outcome.is_object()) {
    return make_error(ErrorCode::Io, "the process of the device has ended without a result");
  }
  return CommandOutput{outcome, outcome["device"].get<std::string>() + "\n"};
}

}  // namespace

void add_host_commands(CLI::App& volume_group, CommandContext& context) {
  const auto arguments = std::make_shared<HostArguments>();
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* command = volume_group.add_subcommand(name, description);
    command->add_option("NAME", arguments->name, "Name of the volume")->required();
    return command;
  };

  CLI::App* command =
      add_command("activate", "Attach, migrate or take over, as the owner's state requires");
  command->add_option("--guest", arguments->guest_id, "The same id on every host")->required();
  CLI::Option* alias_option =
      command->add_option("--export-alias", arguments->export_alias, "A second NBD export name");
  command
      ->add_flag("--constant-path", arguments->has_constant_path,
                 "Print a URI that is the same for every attachment, and serves only this one "
                 "until `volume deactivate`")
      ->excludes(alias_option);
  command->add_option("--takeover-after", arguments->takeover_after, "As for `volume attach`")
      ->type_name("DURATION");
  command->add_option("--max-connections", arguments->max_connections, "As for `volume attach`");
  command->add_flag("--no-migration", arguments->refuses_migration,
                    "Fail if the volume has a client on another host");
  set_cluster_action(*command, context, arguments, run_activate);
  set_cluster_action(*add_command("deactivate", "End this host's attachment, and no other"),
                     context, arguments, run_deactivate);

  command = add_command("map", "Serve a volume or VOLUME@SNAPSHOT as a block device of this host");
  command->add_option("--guest", arguments->guest_id, "As for `volume attach`");
  set_action(*command, context, [&context, arguments] { return run_map(context, *arguments); });
  set_cluster_action(*add_command("unmap", "Remove an unused block device, and detach"), context,
                     arguments, run_deactivate);
}

}  // namespace firn
