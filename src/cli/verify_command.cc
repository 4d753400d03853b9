// `firn volume verify`.
#include <absl/strings/ascii.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "base/text.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "metadata/unverified_import.h"
#include "operations/daemon_query.h"
#include "operations/transfers.h"
#include "operations/volume_label.h"
#include "transfer/volume_verification.h"

namespace firn {
namespace {

constexpr size_t kDigestDigitCount = 64;

struct VerifyArguments {
  std::string name;
  std::string digest;
  std::optional<std::string> size;
  std::string agent_name;
  bool waive = false;
  bool assume_yes = false;
};

// Accepts a whole line of `sha256sum`.
Result<std::string> parse_digest(const std::string& text) {
  std::string digest = absl::AsciiStrToLower(text.substr(0, text.find_first_of(" \t\r\n")));
  if (digest.size() != kDigestDigitCount || !std::ranges::all_of(digest, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid digest {}: pass --sha256 with {} hexadecimal digits, or --waive",
                      quote_text(text), kDigestDigitCount);
  }
  return digest;
}

Task<Result<void>> compare_digest(ClusterClient& client, const VerifyArguments& arguments,
                                  VolumeRecord volume) {
  const Result<std::string> digest = parse_digest(arguments.digest);
  FIRN_CO_RETURN_IF_ERROR(digest);
  const Result<uint64_t> source_bytes =
      arguments.size ? parse_size(*arguments.size) : volume.size_bytes;
  FIRN_CO_RETURN_IF_ERROR(source_bytes);
  if (*source_bytes == 0 || *source_bytes > volume.size_bytes) {
    co_return make_error(ErrorCode::InvalidArgument, "--size is {} bytes, but volume '{}' has {}",
                         *source_bytes, volume.name, volume.size_bytes);
  }
  const auto agent_name = co_await select_agent(client, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent_name);
  ProgressBar progress_bar("verify", volume.size_bytes);
  const TransferEnvironment environment =
      make_transfer_environment(client, *agent_name, progress_bar);
  co_return co_await verify_volume(environment, volume, *source_bytes, *digest);
}

Task<Result<void>> waive_digest(ClusterClient& client, const VerifyArguments& arguments,
                                VolumeRecord volume) {
  if (is_unverified(volume)) {
    if (volume.is_attached()) {
      co_return make_error(ErrorCode::Conflict,
                           "a verification of volume '{0}' runs or was killed; run `firn volume "
                           "detach {0}` first",
                           volume.name);
    }
    FIRN_CO_RETURN_IF_ERROR(confirm_action(
        fmt::format("This makes volume '{}' attachable, although it may differ from its source.",
                    volume.name),
        arguments.assume_yes));
  }
  co_return co_await accept_import(*client.metadata, volume);
}

CommandTask run_verify(ClusterClient& client, const VerifyArguments& arguments) {
  FIRN_CO_RETURN_IF_ERROR(co_await find_confirmed_volume(client, arguments.name));
  const Result<VolumeRecord> volume = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  if (volume->is_importing() && !is_unverified(*volume)) {
    co_return make_error(ErrorCode::Conflict,
                         "volume '{}' has an incomplete import; complete it first", volume->name);
  }
  auto task = arguments.waive ? waive_digest(client, arguments, *volume)
                              : compare_digest(client, arguments, *volume);
  if (const Result<void> verified = co_await task; !verified) {
    co_await publish_volume_label(client, arguments.name);
    co_return forward_error(verified);
  }
  // Otherwise a rebuild of the metadata could find the import incomplete.
  const Result<VolumeRecord> accepted = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(accepted);
  FIRN_CO_RETURN_IF_ERROR(co_await store_volume_label(client, *accepted));
  co_return CommandOutput{{{"name", arguments.name}, {"verified", !arguments.waive}},
                          fmt::format("Volume '{}' {}.\n", arguments.name,
                                      arguments.waive ? "can be attached" : "equals its source")};
}

}  // namespace

void add_verify_command(CLI::App& volume_group, CommandContext& context) {
  const auto arguments = std::make_shared<VerifyArguments>();
  CLI::App& command =
      *volume_group.add_subcommand("verify", "Compare a detached volume with its source's digest");
  command.add_option("NAME", arguments->name, "Name of the volume")->required();
  CLI::Option* digest =
      command.add_option("--sha256", arguments->digest, "Digest of the source as a raw image");
  command.add_option("--size", arguments->size, "Of the source. Default: that of the volume")
      ->needs(digest);
  command.add_flag("--waive", arguments->waive, "Accept an unverified import without a digest")
      ->excludes(digest);
  command.add_option("--agent", arguments->agent_name,
                     "Default: the agent of this host, or else any");
  add_yes_flag(command, arguments->assume_yes);
  set_cluster_action(command, context, arguments, run_verify);
}

}  // namespace firn
