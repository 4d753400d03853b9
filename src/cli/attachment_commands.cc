// `firn volume attach`, `libvirt-xml`, `detach`, `sync` and `wait`.
#include <CLI/CLI.hpp>

#include "agent/ownership.h"
#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "client/record_confirmation.h"
#include "metadata/lost_column.h"
#include "metadata/outdated_record.h"
#include "operations/attachment.h"
#include "operations/snapshots.h"
#include "rpc/migration_messages.h"
#include "support/guest_config.h"

namespace firn {
namespace {

// Each subcommand uses some of these.
struct AttachmentArguments {
  std::string name;
  std::string agent_name;
  std::optional<std::string> source_id;
  std::optional<std::string> request_id;
  std::string base_snapshot_name;
  uint32_t max_connections = 1;
  std::string protocol_name;
  std::string export_alias;
  std::optional<std::string> guest_id;
  std::string output_format = "text";
  std::string disk_target = "vda";
  std::optional<std::string> attachment_id;
  std::optional<std::string> epoch;
  std::optional<std::string> timeout;
  std::optional<std::string> takeover_after;
  std::optional<std::string> qemu_version;
  bool force = false;
  bool discards_writes = false;
  bool forbids_restore = false;
  bool is_provisional = false;
};

Result<std::optional<AttachmentId>> parse_optional_id(const std::optional<std::string>& text) {
  if (!text) {
    return std::nullopt;
  }
  return parse_id(*text);
}

CommandTask run_attach(ClusterClient& client, const AttachmentArguments& arguments) {
  const std::string agent_name =
      arguments.agent_name.empty() ? get_local_agent_name(client.config) : arguments.agent_name;
  AttachVolumeRequest request{arguments.name, arguments.force, arguments.max_connections,
                              arguments.export_alias};
  request.protocol = find_protocol(arguments.protocol_name);
  Result<QemuVersion> qemu_version =
      arguments.qemu_version ? parse_qemu_version(*arguments.qemu_version) : QemuVersion();
  FIRN_CO_RETURN_IF_ERROR(qemu_version);
  if (arguments.takeover_after) {
    const Result<Duration> silence = parse_duration(*arguments.takeover_after);
    FIRN_CO_RETURN_IF_ERROR(silence);
    request.takeover_after_ms = std::chrono::ceil<std::chrono::milliseconds>(*silence).count();
  }
  if (arguments.guest_id) {
    if (is_snapshot_name(arguments.name)) {
      co_return make_error(ErrorCode::InvalidArgument,
                           "--guest requires a volume: a snapshot has no writes to order");
    }
    FIRN_CO_RETURN_IF_ERROR(validate_name("guest", *arguments.guest_id));
    request.guest_id = *arguments.guest_id;
  }
  if (request.protocol != FrontendProtocol::Nbd &&
      !(arguments.export_alias.empty() && arguments.base_snapshot_name.empty())) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "--export-alias and --since require --protocol nbd");
  }
  // A delayed or repeated request must not reach a volume that has taken the name since, or fence
  // an attachment that began after this command.
  if (!is_snapshot_name(arguments.name)) {
    if (arguments.force) {
      // Marks the record as outdated if it lacks the attachment that the command must replace.
      co_await get_confirmed_volume(*client.runtime, *client.metadata, *client.rpc, arguments.name,
                                    SilentDiskPolicy::Ignore);
      co_await wait_for_restoration(*client.runtime, *client.metadata, arguments.name);
    }
    const auto record = co_await get_volume(*client.metadata, arguments.name);
    // The agent waits for an outdated record, and knows its own attachments without etcd.
    if (!record && (arguments.force || !is_transient(record.error()))) {
      co_return forward_error(record);
    }
    request.volume_id = record ? std::optional(record->id) : std::nullopt;
    if (arguments.force) {
      request.replaced_attachment_id = record->attachment ? record->attachment->id : 0;
    }
  }
  const auto source_id = parse_optional_id(arguments.source_id);
  FIRN_CO_RETURN_IF_ERROR(source_id);
  const OpenIncomingRequest incoming_request{.name = arguments.name,
                                             .source_id = source_id->value_or(0),
                                             .max_connections = arguments.max_connections,
                                             .is_provisional = arguments.is_provisional,
                                             .request_id = compute_request_id(arguments.request_id),
                                             .guest_id = request.guest_id};
  if (!arguments.base_snapshot_name.empty() && !is_snapshot_name(arguments.name)) {
    co_return make_error(ErrorCode::InvalidArgument, "--since requires a snapshot: VOLUME@NAME");
  }
  if (is_snapshot_name(arguments.name) && (*source_id || !arguments.export_alias.empty())) {
    co_return make_error(
        ErrorCode::InvalidArgument,
        "a snapshot has no export alias and is not migrated: attach it on each agent");
  }
  auto task = is_snapshot_name(arguments.name)
                  ? attach_snapshot(client, arguments.name, arguments.base_snapshot_name,
                                    agent_name, arguments.max_connections, request.protocol)
              : *source_id ? attach_volume(client, agent_name, incoming_request)
                           : attach_volume(client, agent_name, request);
  const auto reply = co_await task;
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (!arguments.protocol_name.empty() && reply->protocol != request.protocol) {
    co_return make_error(ErrorCode::Conflict,
                         "attachment {} uses protocol {}, because {}; end it with `firn volume "
                         "detach {} --attachment {}`",
                         format_id(reply->attachment_id), get_protocol_name(reply->protocol),
                         *source_id ? "its source does" : "its agent needs an upgrade",
                         quote_shell_word(arguments.name), format_id(reply->attachment_id));
  }
  if (!arguments.qemu_version && reply->protocol == FrontendProtocol::VhostUserBlk) {
    qemu_version = get_installed_qemu_version();
  }
  const Json document = describe_attachment(*reply, agent_name, is_snapshot_name(arguments.name),
                                            arguments.disk_target, *qemu_version);
  Json fields = document;
  for (const char* key :
       {"socket_path", "export_name", "protocol", "qemu_arguments", "libvirt_xml"}) {
    fields.erase(key);
  }
  CommandOutput output{document, format_fields(fields)};
  if (arguments.output_format == "qemu") {
    output.text = format_shell_words(document["qemu_arguments"]) + "\n";
  } else if (arguments.output_format == "libvirt") {
    output.text = output.json["libvirt_xml"];
  }
  co_return output;
}

CommandTask run_libvirt_xml(ClusterClient& client, const AttachmentArguments& arguments) {
  const auto record = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::string xml = format_libvirt_disk(
      get_hook_disk(record->name, find_protocol(arguments.protocol_name)), arguments.disk_target);
  co_return CommandOutput{{{"name", record->name}, {"libvirt_xml", xml}}, xml};
}

CommandOutput describe_snapshot_detach(const std::string& name, size_t detached_count) {
  return {{{"name", name}, {"state", "detached"}, {"detached_count", detached_count}},
          detached_count == 0 ? fmt::format("Snapshot '{}' was not attached.\n", name)
                              : fmt::format("Detached snapshot '{}'.\n", name)};
}

Task<Result<void>> forbid_restore(ClusterClient& client, std::string name,
                                  AttachmentId attachment_id) {
  const auto forbid = [attachment_id](VolumeRecord& record) -> Result<void> {
    for (EndedAttachment& ended : record.ended_attachments) {
      ended.has_current_content &= ended.id != attachment_id;
    }
    return {};
  };
  const auto updated = co_await update_volume(*client.metadata, name, forbid);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return Result<void>();
}

// The agent cannot recover a volume with a lost column, and so never completes its detach. Returns
// false, and changes nothing, if the volume has no such column or another attachment by now.
Task<Result<bool>> end_unrecoverable_attachment(ClusterClient& client, std::string name,
                                                AttachmentId attachment_id) {
  const auto record = co_await get_volume(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(record);
  const auto disks = co_await list_records<DiskRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const std::set<DiskId> lost_ids = list_lost_disk_ids(*disks);
  const auto is_lost = [&](const auto& column) { return is_column_lost(column, lost_ids); };
  if (!has_live_attachment(*record, attachment_id) ||
      std::ranges::none_of(record->columns, is_lost)) {
    co_return false;
  }
  const Result<void> ended =
      co_await end_unbuffered_attachment(*client.metadata, name, attachment_id);
  FIRN_CO_RETURN_IF_ERROR(ended);
  co_return true;
}

Task<Result<std::optional<AttachmentRecord>>> detach_or_discard(
    ClusterClient& client, const AttachmentArguments& arguments,
    std::optional<AttachmentId> attachment_id) {
  std::optional<AttachmentId> discarded_id;
  if (arguments.discards_writes) {
    const auto record = co_await get_volume(*client.metadata, arguments.name);
    FIRN_CO_RETURN_IF_ERROR(record);
    if (record->is_attached() && !record->incoming) {
      discarded_id = attachment_id.value_or(record->attachment->id);
    }
  }
  auto attachment = co_await detach_volume(client, arguments.name, arguments.force, attachment_id);
  if (attachment || !discarded_id) {
    co_return attachment;
  }
  const Result<bool> has_ended =
      co_await end_unrecoverable_attachment(client, arguments.name, *discarded_id);
  FIRN_CO_RETURN_IF_ERROR(has_ended);
  if (!*has_ended) {
    co_return attachment;
  }
  co_return co_await detach_volume(client, arguments.name, arguments.force, discarded_id);
}

CommandTask run_detach(ClusterClient& client, const AttachmentArguments& arguments) {
  const auto attachment_id = parse_optional_id(arguments.attachment_id);
  FIRN_CO_RETURN_IF_ERROR(attachment_id);
  if (is_snapshot_name(arguments.name)) {
    const Result<size_t> detached_count = co_await detach_snapshot(
        client, arguments.name, arguments.agent_name, *attachment_id, arguments.force);
    FIRN_CO_RETURN_IF_ERROR(detached_count);
    co_return describe_snapshot_detach(arguments.name, *detached_count);
  }
  const auto attachment = co_await detach_or_discard(client, arguments, *attachment_id);
  FIRN_CO_RETURN_IF_ERROR(attachment);
  CommandOutput output{{{"name", arguments.name}, {"state", "detached"}},
                       fmt::format("Volume '{}' was not attached.\n", arguments.name)};
  output.json["was_lost"] = *attachment && (*attachment)->lost;
  if (*attachment_id && (!*attachment || (*attachment)->agent_name.empty())) {
    output.text = fmt::format("Attachment {} of volume '{}' had already ended{}.\n",
                              format_id(**attachment_id), arguments.name,
                              *attachment ? ", and is not known to have saved every write" : "");
  } else if (*attachment) {
    output.text =
        fmt::format("Detached volume '{}'. {}\n", arguments.name,
                    (*attachment)->lost ? "Its attachment was lost, with any undurable writes."
                                        : "Every acknowledged write is saved.");
  }
  if (*attachment_id && arguments.forbids_restore) {
    const Result<void> forbidden = co_await forbid_restore(client, arguments.name, **attachment_id);
    FIRN_CO_RETURN_IF_ERROR(forbidden);
  }
  if (*attachment_id) {
    const auto record = co_await get_volume(*client.metadata, arguments.name);
    FIRN_CO_RETURN_IF_ERROR(record);
    if (record->attachment) {
      output.json["state"] = record->is_attached() ? "attached" : "lost";
      output.text = fmt::format(
          "Attachment {} {}. Volume '{}' has attachment {} on agent '{}'.\n",
          format_id(**attachment_id),
          *attachment && (*attachment)->lost ? "was lost, with any undurable writes" : "has ended",
          arguments.name, format_id(record->attachment->id), record->attachment->agent_name);
    }
  }
  co_return output;
}

// Serves both `sync` and `wait`.
CommandTask run_wait(ClusterClient& client, const AttachmentArguments& arguments) {
  const auto attachment_id = parse_optional_id(arguments.attachment_id);
  FIRN_CO_RETURN_IF_ERROR(attachment_id);
  std::optional<uint64_t> epoch;
  if (arguments.epoch) {
    const auto parsed_epoch = parse_integer(*arguments.epoch, 0, INT64_MAX);
    FIRN_CO_RETURN_IF_ERROR(parsed_epoch);
    epoch = *parsed_epoch;
  }
  auto task = wait_until_durable(client, arguments.name, *attachment_id, epoch);
  if (arguments.timeout) {
    const auto timeout = parse_duration(*arguments.timeout);
    FIRN_CO_RETURN_IF_ERROR(timeout);
    task = run_with_timeout(*client.runtime, *timeout, std::move(task));
  }
  const TimePoint start_time = client.runtime->get_time();
  const auto reply = co_await task;
  const std::chrono::duration<double> wait_time = client.runtime->get_time() - start_time;
  if (has_error_code(reply, ErrorCode::Timeout)) {
    co_return make_error(ErrorCode::Timeout,
                         "durability was not confirmed ({}); `firn volume status {}` shows the "
                         "last closed and the last durable epoch",
                         reply.error().message, quote_shell_word(arguments.name));
  }
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return make_field_output({{"attachment_id", format_id(reply->attachment_id)},
                               {"durable_epoch", reply->durable_epoch},
                               {"wait_seconds", wait_time.count()}});
}

}  // namespace

void add_attachment_commands(CLI::App& volume_group, CommandContext& context) {
  const auto arguments = std::make_shared<AttachmentArguments>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = volume_group.add_subcommand(name, description);
    command->add_option("NAME", arguments->name, "Name of the volume")->required();
    set_cluster_action(*command, context, arguments, action);
    return command;
  };
  const auto add_wait_options = [&](CLI::App* command) {
    command->add_option("--timeout", arguments->timeout, "Fail after this time, such as 10s");
    return command->add_option("--attachment", arguments->attachment_id, "The attachment's id");
  };
  const auto add_disk_options = [&](CLI::App* command) {
    command->add_option("--protocol", arguments->protocol_name, "The front end (default: nbd)")
        ->check(CLI::IsMember(std::vector<std::string>(kFrontendProtocolNames.begin(),
                                                       kFrontendProtocolNames.end())));
    command->add_option("--target", arguments->disk_target, "Device in the XML (default: vda)");
  };

  CLI::App* command =
      add_command("attach", "Serve a volume, or read-only a VOLUME@SNAPSHOT", run_attach);
  command->add_option("--agent", arguments->agent_name, "Default: the agent of this host");
  command->add_flag("--force", arguments->force,
                    "Fence the current attachment; its undurable writes may be lost");
  command
      ->add_option("--migrate-from", arguments->source_id,
                   "Open the volume for a guest that migrates from the attachment with this id")
      ->excludes("--force");
  command
      ->add_option("--takeover-after", arguments->takeover_after,
                   "Like --force if the owner's host has been silent for this long; 0 never is")
      ->type_name("DURATION")
      ->excludes("--force", "--migrate-from");
  command
      ->add_flag("--provisional", arguments->is_provisional,
                 "Take the volume from the source only after `volume confirm-migration`")
      ->needs("--migrate-from");
  command
      ->add_option("--request-id", arguments->request_id,
                   "Unique text of this migration, with which a repetition also succeeds after the "
                   "destination has written")
      ->needs("--migrate-from");
  command->add_option("--max-connections", arguments->max_connections, "Clients (default: 1)")
      ->check(CLI::Range(1, 65535));
  command->add_option("--since", arguments->base_snapshot_name,
                      "For a snapshot: export the changes since this one as a dirty bitmap");
  command->add_option("--guest", arguments->guest_id,
                      "Keep the write order with this host's other volumes that have this id");
  command->add_option("--export-alias", arguments->export_alias, "A second NBD export name")
      ->excludes("--migrate-from");
  command->add_option("--format", arguments->output_format, "Print QEMU arguments or disk XML")
      ->check(CLI::IsMember({"text", "qemu", "libvirt"}));
  command
      ->add_option("--qemu-version", arguments->qemu_version,
                   "The QEMU that takes the printed arguments (default: that of this host)")
      ->type_name("MAJOR.MINOR");
  add_disk_options(command);
  add_disk_options(
      add_command("libvirt-xml", "Print disk XML for the libvirt hook", run_libvirt_xml));

  command = add_command("detach", "Save every acknowledged write and stop serving", run_detach);
  command->add_flag("--force", arguments->force, "Disconnect clients");
  command
      ->add_flag("--discard-writes", arguments->discards_writes,
                 "If that fails and a column is lost, give up the undurable writes")
      ->needs("--force");
  command->add_option("--agent", arguments->agent_name, "For a snapshot. Default: every agent");
  command->add_option("--attachment", arguments->attachment_id,
                      "End only the attachment with this id, if it has not ended");
  command
      ->add_flag("--no-restore", arguments->forbids_restore,
                 "No saved memory of that attachment's guest may be restored")
      ->needs("--attachment");

  add_wait_options(add_command("sync", "Wait until every acknowledged write is saved", run_wait));

  command = add_command("wait", "Wait until an epoch is durable", run_wait);
  add_wait_options(command)->required();
  command->add_option("--epoch", arguments->epoch, "An epoch of that attachment")->required();
}

}  // namespace firn
