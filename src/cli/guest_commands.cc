// `firn volume confirm-migration`, `cancel-migration`, `block-migration`, `unblock-migration` and
// `record-save`, with which a hypervisor's hook reports what happens to a guest.
#include <CLI/CLI.hpp>

#include "agent/guest_guards.h"
#include "agent/ownership.h"
#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"

namespace firn {
namespace {

// Each subcommand uses some of these.
struct GuestArguments {
  std::string name;
  std::string attachment_id;
  std::string begin_unix_us;
  std::string end_unix_us;
};

template <auto kUpdateRecord>
CommandTask run_attachment_update(ClusterClient& client, const GuestArguments& arguments) {
  const Result<AttachmentId> attachment_id = parse_id(arguments.attachment_id);
  FIRN_CO_RETURN_IF_ERROR(attachment_id);
  const Result<void> updated =
      co_await kUpdateRecord(*client.metadata, arguments.name, *attachment_id);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return make_field_output(
      {{"name", arguments.name}, {"attachment_id", format_id(*attachment_id)}});
}

CommandTask run_record_save(ClusterClient& client, const GuestArguments& arguments) {
  const auto begin_unix_us = parse_integer(arguments.begin_unix_us, 0, INT64_MAX);
  FIRN_CO_RETURN_IF_ERROR(begin_unix_us);
  const auto end_unix_us = parse_integer(arguments.end_unix_us, 0, INT64_MAX);
  FIRN_CO_RETURN_IF_ERROR(end_unix_us);
  const MemorySave save{*begin_unix_us, *end_unix_us};
  const Result<void> recorded = co_await record_memory_save(*client.metadata, arguments.name, save);
  FIRN_CO_RETURN_IF_ERROR(recorded);
  co_return make_field_output({{"name", arguments.name},
                               {"begin_unix_us", save.begin_unix_us},
                               {"end_unix_us", save.end_unix_us}});
}

}  // namespace

void add_guest_commands(CLI::App& volume_group, CommandContext& context) {
  const auto arguments = std::make_shared<GuestArguments>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = volume_group.add_subcommand(name, description);
    command->add_option("NAME", arguments->name, "Name of the volume")->required();
    set_cluster_action(*command, context, arguments, action);
    return command;
  };
  for (CLI::App* command :
       {add_command("confirm-migration", "Let a provisional attachment take the volume",
                    run_attachment_update<confirm_incoming>),
        add_command("cancel-migration", "End an incoming attachment unless it owns the volume",
                    run_attachment_update<cancel_incoming>),
        add_command("block-migration", "Refuse migrations while a guest is being resumed",
                    run_attachment_update<block_migration>),
        add_command("unblock-migration", "Allow migrations again",
                    run_attachment_update<unblock_migration>)}) {
    command->add_option("--attachment", arguments->attachment_id, "The attachment's id")
        ->required();
  }
  CLI::App* command =
      add_command("record-save", "Record when a guest's memory was saved", run_record_save);
  command->add_option("--begin", arguments->begin_unix_us, "Unix time in microseconds")->required();
  command->add_option("--end", arguments->end_unix_us, "Unix time in microseconds")->required();
}

}  // namespace firn
