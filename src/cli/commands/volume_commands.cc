// `firn volume`.
#include <absl/strings/ascii.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/commands/cluster_action.h"
#include "cli/commands/rate_limit_options.h"
#include "cli/commands/snapshot_commands.h"
#include "cli/operations/attachment.h"
#include "cli/operations/daemon_query.h"
#include "cli/operations/reports.h"
#include "cli/support/guest_config.h"
#include "controller/volume_size.h"
#include "rpc/migration_messages.h"

namespace firn {
namespace {

// A smaller number without a unit was probably meant as MiB, the default unit of `rbd`.
constexpr uint64_t kUnitlessSizeMin = 8 * kMiB;

// Each subcommand uses some of these.
struct VolumeArguments {
  std::string name;
  std::string destination_name;
  std::string size;
  uint32_t stripe_width = 0;
  std::optional<std::string> flush_mode;
  RateLimitOptions rate_limits;
  std::optional<std::string> source_id;
  std::string agent_name;
  std::string base_snapshot_name;
  uint32_t max_connections = 1;
  std::string export_alias;
  std::string output_format = "text";
  std::string disk_target = "vda";
  std::optional<std::string> attachment_id;
  std::optional<std::string> epoch;
  std::optional<std::string> timeout;
  bool force = false;
  bool disconnect_clients = false;
  bool assume_yes = false;
};

using CommandTask = Task<Result<CommandOutput>>;

CommandOutput make_field_output(const Json& document) {
  return {document, format_fields(document)};
}

FlushMode get_flush_mode(const VolumeArguments& arguments) {
  return arguments.flush_mode == "durable" ? FlushMode::Durable : FlushMode::Fast;
}

Result<std::optional<AttachmentId>> parse_optional_id(const std::optional<std::string>& text) {
  if (!text) {
    return std::nullopt;
  }
  return parse_id(*text);
}

Result<void> check_not_attached(const VolumeRecord& record) {
  if (record.is_attached()) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' is attached to agent '{}'; run `firn volume detach {}` first",
                      record.name, record.attachment->agent_name, quote_shell_word(record.name));
  }
  return {};
}

CommandTask run_create(ClusterClient& client, const VolumeArguments& arguments) {
  const auto size_bytes = parse_size(arguments.size);
  FIRN_CO_RETURN_IF_ERROR(size_bytes);
  const auto rate_limits = apply_rate_limit_options(arguments.rate_limits, {});
  FIRN_CO_RETURN_IF_ERROR(rate_limits);
  const CreateVolumeRequest request{arguments.name,         *size_bytes,
                                    arguments.stripe_width, get_flush_mode(arguments),
                                    std::nullopt,           *rate_limits};
  const auto reply = co_await call_controller(client, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  const auto record = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (*size_bytes < kUnitlessSizeMin && absl::ascii_isdigit(arguments.size.back())) {
    fmt::print(
        stderr,
        "A size without a unit is in bytes. For MiB, run `firn volume resize {} --size {}M`.\n",
        arguments.name, arguments.size);
  }
  co_return make_field_output(describe_volume_settings(*record));
}

CommandTask run_attach(ClusterClient& client, const VolumeArguments& arguments) {
  const std::string agent_name =
      arguments.agent_name.empty() ? get_local_agent_name(client.config) : arguments.agent_name;
  const AttachVolumeRequest request{arguments.name, arguments.force, arguments.max_connections,
                                    arguments.export_alias};
  const auto source_id = parse_optional_id(arguments.source_id);
  FIRN_CO_RETURN_IF_ERROR(source_id);
  const OpenIncomingRequest incoming_request{arguments.name, source_id->value_or(0),
                                             arguments.max_connections};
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
                                    agent_name, arguments.max_connections)
              : *source_id ? attach_volume(client, agent_name, incoming_request)
                           : attach_volume(client, agent_name, request);
  const auto reply = co_await task;
  FIRN_CO_RETURN_IF_ERROR(reply);
  Json document = {{"uri", format_nbd_uri(reply->export_name, reply->socket_path)},
                   {"agent", agent_name},
                   {"attachment_id", format_id(reply->attachment_id)},
                   {"generation", reply->generation},
                   {"recovery_seconds", reply->recovery_seconds}};
  if (reply->recovered_epoch) {
    document["recovered_epoch"] = *reply->recovered_epoch;
    document["recovered_attachment_id"] = format_id(reply->recovered_attachment_id);
  }
  CommandOutput output = make_field_output(document);
  output.json["socket_path"] = reply->socket_path;
  output.json["export_name"] = reply->export_name;
  const GuestDisk disk{reply->export_name, reply->socket_path, is_snapshot_name(arguments.name)};
  const auto qemu_arguments =
      format_qemu_arguments(disk, "firn-" + format_id(reply->attachment_id));
  output.json["qemu_arguments"] = qemu_arguments;
  output.json["libvirt_xml"] = format_libvirt_disk(disk, arguments.disk_target);
  if (arguments.output_format == "qemu") {
    output.text = format_shell_words(qemu_arguments) + "\n";
  } else if (arguments.output_format == "libvirt") {
    output.text = output.json["libvirt_xml"];
  }
  co_return output;
}

CommandTask run_libvirt_xml(ClusterClient& client, const VolumeArguments& arguments) {
  const auto record = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::string xml = format_libvirt_disk(get_hook_disk(record->name), arguments.disk_target);
  co_return CommandOutput{{{"name", record->name}, {"libvirt_xml", xml}}, xml};
}

CommandTask run_detach(ClusterClient& client, const VolumeArguments& arguments) {
  const auto attachment_id = parse_optional_id(arguments.attachment_id);
  FIRN_CO_RETURN_IF_ERROR(attachment_id);
  if (is_snapshot_name(arguments.name)) {
    co_return co_await detach_snapshot(client, arguments.name, arguments.agent_name, *attachment_id,
                                       arguments.force);
  }
  const auto attachment =
      co_await detach_volume(client, arguments.name, arguments.force, *attachment_id);
  FIRN_CO_RETURN_IF_ERROR(attachment);
  CommandOutput output{{{"name", arguments.name}, {"state", "detached"}, {"was_lost", false}},
                       fmt::format("Volume '{}' was not attached.\n", arguments.name)};
  if (!*attachment && *attachment_id) {
    output.text = fmt::format("Attachment {} of volume '{}' had already ended.\n",
                              format_id(**attachment_id), arguments.name);
  }
  if (*attachment) {
    output.json["was_lost"] = (*attachment)->lost;
    output.text =
        fmt::format("Detached volume '{}'. {}\n", arguments.name,
                    (*attachment)->lost ? "Its attachment was lost, with any undurable writes."
                                        : "Every acknowledged write is saved.");
  }
  if (*attachment_id) {
    const auto record = co_await get_volume(*client.metadata, arguments.name);
    FIRN_CO_RETURN_IF_ERROR(record);
    if (record->attachment) {
      output.json["state"] = record->is_attached() ? "attached" : "lost";
      output.text =
          fmt::format("Attachment {} has ended. Volume '{}' has attachment {} on agent '{}'.\n",
                      format_id(**attachment_id), arguments.name, format_id(record->attachment->id),
                      record->attachment->agent_name);
    }
  }
  co_return output;
}

CommandTask run_status(ClusterClient& client, const VolumeArguments& arguments) {
  if (is_snapshot_name(arguments.name)) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "'{}' names a snapshot; `firn snapshot list VOLUME` describes those",
                         arguments.name);
  }
  const auto document = co_await report_volume(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(document);
  Json fields = *document;
  fields.erase("durability_lag_buckets");
  if (fields.erase("columns") == 0) {
    fmt::print(stderr, "etcd did not respond in time; this status is from the local agent alone\n");
  }
  co_return CommandOutput{*document, format_fields(fields)};
}

CommandTask run_list(ClusterClient& client, const VolumeArguments& arguments) {
  if (!arguments.agent_name.empty()) {
    const auto address = co_await find_agent_address(client, arguments.agent_name, "");
    FIRN_CO_RETURN_IF_ERROR(address);
  }
  auto volumes = co_await report_volumes(client);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  std::erase_if(volumes->get_ref<Json::array_t&>(), [&](const Json& volume) {
    return !arguments.agent_name.empty() && volume["agent"] != arguments.agent_name;
  });
  Json rows = *volumes;
  for (Json& row : rows) {
    if (row["lifecycle"] != "ready") {
      row["state"] = row["lifecycle"];
    } else if (row["importing"] == true) {
      row["state"] = "importing";
    } else if (!row["status_error"].is_null()) {
      row["state"] = "attached (no status from the agent)";
    }
  }
  co_return CommandOutput{*volumes, format_table(rows, {"name", "size_bytes", "live_bytes",
                                                        "flush_mode", "agent", "state"})};
}

// Serves both `sync` and `wait`.
CommandTask run_wait(ClusterClient& client, const VolumeArguments& arguments) {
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

// Makes the attachment of `record`, if any, adopt the stored `setting`.
CommandTask reload_attachment(ClusterClient& client, VolumeRecord record, std::string setting,
                              bool disconnect_clients = false) {
  if (record.is_attached()) {
    const ReloadVolumeRequest request{record.name, disconnect_clients};
    const auto attempt = [&] {
      return call_agent(client, record.attachment->agent_name, request.name, request);
    };
    const auto reply = co_await retry_for(*client.runtime, kAgentStartTimeout, attempt);
    if (!reply) {
      co_return make_error(reply.error().code,
                           "{} is stored, but the attachment may still use the previous value: {}; "
                           "repeat the command when the agent responds",
                           setting, reply.error().message);
    }
  }
  co_return make_field_output(describe_volume_settings(record));
}

CommandTask run_resize(ClusterClient& client, const VolumeArguments& arguments) {
  const auto size_bytes = parse_size(arguments.size);
  FIRN_CO_RETURN_IF_ERROR(size_bytes);
  const auto record = co_await resize_volume(*client.metadata, arguments.name, *size_bytes);
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::string setting = fmt::format("size_bytes={}", *size_bytes);
  auto output = co_await reload_attachment(client, *record, setting, arguments.disconnect_clients);
  if (output && record->is_attached()) {
    output->text +=
        arguments.disconnect_clients
            ? "Tell a running guest the new size with `virsh blockresize` or QMP block_resize.\n"
            : "A connected client keeps the old size. For a running guest, repeat with "
              "--reconnect.\n";
  }
  co_return output;
}

CommandTask run_set(ClusterClient& client, const VolumeArguments& arguments) {
  if (!arguments.flush_mode && arguments.rate_limits == RateLimitOptions()) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "no setting was given; `firn volume set --help` lists them");
  }
  const auto change_settings = [&](VolumeRecord& record) -> Result<void> {
    const auto rate_limits = apply_rate_limit_options(arguments.rate_limits, record.rate_limits);
    FIRN_RETURN_IF_ERROR(rate_limits);
    record.rate_limits = *rate_limits;
    record.flush_mode = arguments.flush_mode ? get_flush_mode(arguments) : record.flush_mode;
    return {};
  };
  const auto record = co_await update_volume(*client.metadata, arguments.name, change_settings);
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::string setting = "the setting";
  co_return co_await reload_attachment(client, *record, setting);
}

CommandTask run_delete(ClusterClient& client, const VolumeArguments& arguments) {
  const auto record = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(check_not_attached(*record));
  FIRN_CO_RETURN_IF_ERROR(confirm_action(
      fmt::format("This permanently destroys volume '{}' ({}), all of its data and its snapshots.",
                  record->name, format_size(record->size_bytes)),
      arguments.assume_yes));
  const DeleteVolumeRequest request{arguments.name};
  const auto reply = co_await call_controller(client, request);
  // A repeated request finds no volume if the reply to the first one was lost.
  if (!reply && reply.error().code != ErrorCode::NotFound) {
    co_return forward_error(reply);
  }
  co_return CommandOutput{{{"name", record->name}, {"deleted", true}},
                          fmt::format("Deleted volume '{}'.\n", record->name)};
}

CommandOutput describe_salvage(const VolumeArguments& arguments,
                               const SalvageVolumeRequest::Reply& reply) {
  CommandOutput output{
      {{"name", arguments.destination_name},
       {"copied_bytes", reply.copied_bytes},
       {"missing_ranges", describe_ranges(reply.missing_ranges)},
       {"log_truncated", reply.log_truncated}},
      fmt::format("Copied {} from volume '{}' to volume '{}'.\n", format_size(reply.copied_bytes),
                  arguments.name, arguments.destination_name)};
  if (reply.log_truncated) {
    output.text += "The log has a gap: saved writes that follow it are missing.\n";
  }
  output.text += reply.missing_ranges.empty()
                     ? "No range was unreadable.\n"
                     : "These byte ranges were unreadable and now hold zeros:\n" +
                           format_table(output.json["missing_ranges"], {"offset", "size"});
  return output;
}

// Creates the destination of a salvage. Accepts an existing one only if it was never attached.
Task<Result<void>> create_destination(ClusterClient& client, VolumeRecord source,
                                      std::string name) {
  const auto existing = co_await find_record<VolumeRecord>(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(existing);
  if (*existing && ((*existing)->generation != 0 || name == source.name)) {
    co_return make_error(ErrorCode::AlreadyExists,
                         "volume '{}' exists and may hold data; salvage to an unused name", name);
  }
  const CreateVolumeRequest request{name, source.size_bytes, 0, source.flush_mode};
  const auto reply = co_await call_controller(client, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

// The controller would fence a salvage while it frees the volume's space. On a damaged volume it
// gives up and leaves the request in the record, so the wait is limited.
Task<Result<VolumeRecord>> wait_for_reclaim(ClusterClient& client, std::string name) {
  constexpr Duration kReclaimTimeout = 30s;
  const TimePoint deadline = client.runtime->get_time() + kReclaimTimeout;
  for (bool is_first = true;; is_first = false) {
    auto record = co_await get_volume(*client.metadata, name);
    if (!record || record->reclaim_request_count == 0 || record->is_attached() ||
        client.runtime->get_time() >= deadline) {
      co_return record;
    }
    if (is_first) {
      fmt::print(stderr, "Waiting while the controller frees space of volume '{}'...\n", name);
    }
    co_await client.runtime->sleep_for(kRetryInterval);
  }
}

CommandTask run_salvage(ClusterClient& client, const VolumeArguments& arguments) {
  const auto source = co_await wait_for_reclaim(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(source);
  FIRN_CO_RETURN_IF_ERROR(check_not_attached(*source));
  const auto agent_name = co_await select_agent(client, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent_name);
  const auto created = co_await create_destination(client, *source, arguments.destination_name);
  FIRN_CO_RETURN_IF_ERROR(created);
  const SalvageVolumeRequest request{arguments.name, arguments.destination_name};
  const auto reply = co_await call_agent(client, *agent_name, request.destination_name, request);
  if (!reply) {
    co_return make_error(reply.error().code,
                         "{}; volume '{}' is incomplete: delete it before repeating the command",
                         reply.error().message, arguments.destination_name);
  }
  co_return describe_salvage(arguments, *reply);
}

}  // namespace

void add_volume_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "volume", "Create, attach, inspect and delete volumes");
  const auto arguments = std::make_shared<VolumeArguments>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = group.add_subcommand(name, description);
    command->add_option("NAME", arguments->name, "Name of the volume")->required();
    set_cluster_action(*command, context, arguments, action);
    return command;
  };
  const auto add_settings = [&](CLI::App* command) {
    command
        ->add_option("--flush-mode", arguments->flush_mode,
                     "fast: a flush orders writes (default); durable: it also waits for the disks")
        ->check(CLI::IsMember({"fast", "durable"}));
    add_rate_limit_options(*command, arguments->rate_limits);
  };
  const auto add_agent = [&](CLI::App* command) {
    command->add_option("--agent", arguments->agent_name, "Default: the agent of this host");
  };
  const auto add_wait_options = [&](CLI::App* command) {
    command->add_option("--timeout", arguments->timeout, "Fail after this time, such as 10s");
    return command->add_option("--attachment", arguments->attachment_id, "The attachment's id");
  };
  const auto add_disk_target = [&](CLI::App* command) {
    command->add_option("--target", arguments->disk_target, "Device in the XML (default: vda)");
  };
  const auto positive = CLI::Range(1, 65535);

  CLI::App* command = add_command("create", "Create a thin volume", run_create);
  command->add_option("--size", arguments->size, "Such as 500G or 500GB")->required();
  command->add_option("--stripe-width", arguments->stripe_width, "Disks (default: up to 128)")
      ->check(positive);
  add_settings(command);

  command =
      add_command("attach", "Serve a volume, or read-only a VOLUME@SNAPSHOT, over NBD", run_attach);
  add_agent(command);
  command->add_flag("--force", arguments->force,
                    "Fence the current attachment; its undurable writes may be lost");
  command
      ->add_option("--migrate-from", arguments->source_id,
                   "Open the volume for a guest that migrates from the attachment with this id")
      ->excludes("--force");
  command->add_option("--max-connections", arguments->max_connections, "NBD clients (default: 1)")
      ->check(positive);
  command->add_option("--since", arguments->base_snapshot_name,
                      "For a snapshot: export the changes since this one as a dirty bitmap");
  command->add_option("--export-alias", arguments->export_alias, "A second NBD export name")
      ->excludes("--migrate-from");
  command->add_option("--format", arguments->output_format, "Print QEMU arguments or disk XML")
      ->check(CLI::IsMember({"text", "qemu", "libvirt"}));
  add_disk_target(command);
  add_disk_target(
      add_command("libvirt-xml", "Print disk XML for the libvirt hook", run_libvirt_xml));

  command = add_command("detach", "Save every acknowledged write and stop serving", run_detach);
  command->add_flag("--force", arguments->force, "Disconnect clients");
  command->add_option("--agent", arguments->agent_name, "For a snapshot. Default: every agent");
  command->add_option("--attachment", arguments->attachment_id,
                      "End only the attachment with this id, if it has not ended");
  add_command("status", "Show the attachment, durability and space of a volume", run_status);
  command = group.add_subcommand("list", "List volumes");
  command->add_option("--agent", arguments->agent_name, "Only those attached to this agent");
  set_cluster_action(*command, context, arguments, run_list);
  add_wait_options(add_command("sync", "Wait until every acknowledged write is saved", run_wait));

  command = add_command("wait", "Wait until an epoch is durable", run_wait);
  add_wait_options(command)->required();
  command->add_option("--epoch", arguments->epoch, "An epoch of that attachment")->required();

  add_settings(add_command("set", "Change the settings of a volume", run_set));
  command = add_command("resize", "Grow a volume; the added range reads as zeros", run_resize);
  command->add_option("--size", arguments->size, "The new size, such as 1T")->required();
  command->add_flag("--reconnect", arguments->disconnect_clients,
                    "Close NBD connections, so that QEMU reconnects and sees the new size");
  add_command("delete", "Destroy a detached volume", run_delete)
      ->add_flag("--yes", arguments->assume_yes, "Do not ask for confirmation");

  add_transfer_commands(group, context);

  command = add_command("salvage", "Copy what is readable to a new volume", run_salvage);
  command->add_option("NEW", arguments->destination_name, "Name of the new volume")->required();
  add_agent(command);
}

}  // namespace firn
