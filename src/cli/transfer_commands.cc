// `firn volume import` and `firn volume export`.
#include <absl/time/clock.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "controller/snapshot_metadata.h"
#include "controller/volume_size.h"
#include "metadata/lost_column.h"
#include "metadata/unverified_import.h"
#include "metadata/volume_identity.h"
#include "operations/daemon_query.h"
#include "operations/initial_settings.h"
#include "operations/snapshots.h"
#include "operations/transfers.h"
#include "operations/volume_label.h"
#include "support/image_input.h"
#include "support/image_output.h"
#include "support/progress_bar.h"
#include "support/rbd_export.h"
#include "transfer/backup_stream.h"
#include "transfer/rbd_diff.h"
#include "transfer/volume_export.h"
#include "transfer/volume_import.h"

namespace firn {
namespace {

struct TransferArguments {
  const CommandContext* context = nullptr;
  std::string name;
  std::string path;
  std::string agent_name;
  std::string format;
  std::optional<std::string> size;
  std::optional<std::string> base_snapshot_name;
  uint32_t stripe_width = 0;
  std::optional<std::string> flush_mode;
  bool apply = false;
  bool runs_rbd = false;
  bool copies_whole_objects = false;
  bool replace = false;
  bool assume_base = false;
  bool assume_yes = false;
};

// An RbdDiff is supplied, and an RbdExport comes from an `rbd` that this command runs.
enum class SourceFormat : uint8_t { Raw, Backup, RbdDiff, RbdExport };

struct ImageSource {
  SourceFormat format = SourceFormat::Raw;
  ImageDescription image;
  ChunkSource read_chunk;  // A copy has its own position in a stream.
  std::optional<VolumeSettings> settings;
};

CommandOutput describe_transfer(const TransferArguments& arguments, const ImageDescription& image,
                                const TransferProgress& progress, double seconds) {
  const auto describe_id = [](SnapshotId id) { return id == 0 ? Json() : Json(format_id(id)); };
  const Json document = {{"name", arguments.name},
                         {"size_bytes", image.size_bytes},
                         {"data_bytes", progress.data_bytes},
                         {"zeroed_bytes", progress.zeroed_bytes},
                         {"snapshot_id", describe_id(image.snapshot_id)},
                         {"base_snapshot_id", describe_id(image.base_snapshot_id)},
                         {"seconds", seconds}};
  return {document, format_fields(document)};
}

// A raw image is tenant data, so its first bytes never select another format.
Result<ImageDescription> describe_raw_input(const ImageInput& input,
                                            const TransferArguments& arguments) {
  if (arguments.format.empty()) {
    FIRN_RETURN_IF_ERROR(input.check_raw_format());
  }
  if (!arguments.size && !input.get_size()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the size of '{}' is unknown; pass its exact size as --size", arguments.path);
  }
  const uint64_t input_bytes = input.get_size().value_or(0);
  const Result<uint64_t> size_bytes =
      arguments.size ? parse_size(*arguments.size) : round_up(input_bytes, kSectorBytes);
  FIRN_RETURN_IF_ERROR(size_bytes);
  FIRN_RETURN_IF_ERROR(validate_volume_size(*size_bytes));
  if (*size_bytes < input_bytes) {
    return make_error(ErrorCode::InvalidArgument, "--size is {} bytes, but '{}' has {} bytes",
                      *size_bytes, arguments.path, input_bytes);
  }
  return ImageDescription{.size_bytes = *size_bytes};
}

Result<ImageSource> open_raw_image(ImageInput& input, const TransferArguments& arguments) {
  const Result<ImageDescription> image = describe_raw_input(input, arguments);
  FIRN_RETURN_IF_ERROR(image);
  const auto read_chunk = [&input, &arguments, size_bytes = image->size_bytes]() -> Result<Chunk> {
    Result<Chunk> chunk = input.read_raw_chunk(size_bytes);
    if (chunk && chunk->end_offset == size_bytes && arguments.format.empty()) {
      FIRN_RETURN_IF_ERROR(input.check_raw_format());
    }
    return chunk;
  };
  return ImageSource{SourceFormat::Raw, *image, read_chunk};
}

Result<ImageSource> open_stream(ImageInput& input, const TransferArguments& arguments) {
  const ReadFunction read_input = [&input](std::span<uint8_t> bytes) { return input.read(bytes); };
  if (input.get_prefix().starts_with(kRbdDiffBanner)) {
    Result<RbdDiffReader> reader = RbdDiffReader::open(read_input, {});
    FIRN_RETURN_IF_ERROR(reader);
    return ImageSource{SourceFormat::RbdDiff, reader->get_image(),
                       [copy = *reader]() mutable { return copy.read_chunk(); }};
  }
  Result<BackupReader> reader = BackupReader::open(read_input);
  if (!reader) {
    return make_error(reader.error().code,
                      "'{}' is not a valid backup stream or the output of `rbd export-diff`: {}",
                      arguments.path, reader.error().message);
  }
  if (input.is_block_device()) {
    reader->allow_trailing_bytes();
  }
  return ImageSource{SourceFormat::Backup, reader->get_image(),
                     [copy = *reader]() mutable { return copy.read_chunk(); },
                     reader->get_settings()};
}

// Reads a seekable stream with a copy of its source, and keeps the position of `input`.
Result<void> verify_stream(ImageSource source, ImageInput& input,
                           const TransferArguments& arguments) {
  const uint64_t input_offset = input.get_offset();
  ProgressBar progress_bar("verify", source.image.size_bytes);
  for (uint64_t offset = 0, data_bytes = 0; offset < source.image.size_bytes;) {
    const Result<Chunk> chunk = source.read_chunk();
    if (!chunk) {
      return make_error(chunk.error().code, "'{}': {}; nothing was changed", arguments.path,
                        chunk.error().message);
    }
    offset = chunk->end_offset;
    progress_bar.update(offset, data_bytes += chunk->data.size());
  }
  input.set_offset(input_offset);
  return {};
}

// A backup of format version 1 does not state its flush mode, and only durable is safe for any.
VolumeSettings select_settings(const TransferArguments& arguments, const ImageSource& source) {
  VolumeSettings settings;
  if (source.settings) {
    settings = *source.settings;
  } else if (source.format == SourceFormat::Backup && source.image.base_snapshot_id == 0 &&
             !arguments.flush_mode) {
    settings.flush_mode = FlushMode::Durable;
    fmt::print(
        stderr,
        "This backup of release 0.1.0 has no settings, so the volume gets flush mode durable "
        "and the default rate limits. `firn volume set` changes both.\n");
  }
  if (arguments.flush_mode) {
    settings.flush_mode = arguments.flush_mode == "fast" ? FlushMode::Fast : FlushMode::Durable;
  }
  return settings;
}

// Saves the content that --replace is about to overwrite, and returns the snapshot's name.
Task<Result<std::string>> save_previous_content(ClusterClient& client, VolumeRecord volume) {
  const SnapshotName name{volume.name, absl::FormatTime("before-import-%Y%m%dT%H%M%E3SZ",
                                                        absl::Now(), absl::UTCTimeZone())};
  const Result<SnapshotInfo> snapshot = co_await create_snapshot(client, volume, name.snapshot_name,
                                                                 client.runtime->generate_random());
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  fmt::print(stderr, "`firn snapshot rollback {}` undoes this import, also if it fails.\n",
             name.format());
  co_return name.format();
}

// Without the label, a rebuild of the metadata could find the import incomplete.
Task<Result<void>> store_completed_import(ClusterClient& client, std::string name) {
  const Result<VolumeRecord> volume = co_await get_volume(*client.metadata, name);
  // A rename or a deletion has followed, and stores its own result.
  if (has_error_code(volume, ErrorCode::NotFound)) {
    co_return Result<void>();
  }
  if (!volume) {
    co_return make_error(ErrorCode::Unavailable,
                         "the import of volume '{}' is complete, but a loss of etcd could revert "
                         "it: {}; repeat the command if `firn volume list` then shows it as "
                         "importing",
                         name, volume.error().message);
  }
  co_return co_await store_volume_label(client, *volume);
}

// Whether an earlier import has given `volume` the content of `source`. Does not consume `source`
// unless it returns true, or check_importable() refuses the import.
Result<bool> holds_source(const VolumeRecord& volume, const ImageSource& source,
                          const TransferArguments& arguments) {
  const ImageDescription& image = source.image;
  if (!holds_snapshot(volume, image.snapshot_id) ||
      (arguments.replace && image.base_snapshot_id == 0)) {
    return false;
  }
  if (source.format != SourceFormat::RbdDiff) {
    return true;
  }
  // Equal names of rbd snapshots do not prove equal content.
  if (arguments.assume_base || image.base_snapshot_id == image.snapshot_id ||
      image.base_snapshot_id != volume.import->base_snapshot_id) {
    return false;
  }
  uint32_t checksum = 0;
  for (uint64_t offset = 0; offset < image.size_bytes;) {
    const Result<Chunk> chunk = source.read_chunk();
    FIRN_RETURN_IF_ERROR(chunk);
    checksum = extend_image_checksum(checksum, *chunk);
    offset = chunk->end_offset;
  }
  return volume.import->image_checksum == checksum;
}

CommandOutput report_import(Json document, bool needs_verification) {
  document["unverified"] = needs_verification;
  if (needs_verification) {
    fmt::print(stderr,
               "An rbd diff has no checksum and names no image, so the volume cannot be attached "
               "yet. After the last diff, run `firn volume verify {} --sha256 DIGEST` with the "
               "digest of `rbd export IMAGE@SNAPSHOT -`.\n",
               document["name"].get<std::string>());
  }
  return make_field_output(document);
}

CommandTask import_image(ClusterClient& client, const TransferArguments& arguments,
                         ImageInput& input, const ImageSource& source) {
  const ImageDescription& image = source.image;
  const VolumeSettings settings = select_settings(arguments, source);
  const auto create_volume = [&](CreateVolumeRequest request) -> Task<Result<EmptyReply>> {
    const Result<VolumeSettings> initial = co_await select_initial_settings(client, settings);
    FIRN_CO_RETURN_IF_ERROR(initial);
    request.stripe_width = arguments.stripe_width;
    request.flush_mode = arguments.flush_mode ? settings.flush_mode : initial->flush_mode;
    request.rate_limits = initial->rate_limits;
    co_return co_await call_controller(client, request);
  };
  ImportOptions options{arguments.name, image, arguments.assume_base, create_volume};
  options.needs_verification = source.format == SourceFormat::RbdDiff;
  // An existing volume gains the protections that it lacks, and loses none without --flush-mode.
  // The limits of a full backup also replace other limits.
  options.change_settings = [&](VolumeRecord& volume) {
    if (arguments.flush_mode || settings.flush_mode == FlushMode::Durable) {
      volume.flush_mode = settings.flush_mode;
    }
    if (volume.rate_limits == RateLimits() ||
        (image.base_snapshot_id == 0 && settings.rate_limits != RateLimits())) {
      volume.rate_limits = settings.rate_limits;
    }
  };
  const Result<void> complete = co_await check_records_complete(*client.metadata);
  const auto existing = co_await find_confirmed_volume(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(existing);
  // A volume that takes the name later is neither confirmed nor saved in a snapshot.
  options.replaces_content = arguments.replace && *existing;
  options.confirmed_volume = *existing;
  const Result<bool> is_repetition =
      *existing ? holds_source(**existing, source, arguments) : false;
  FIRN_CO_RETURN_IF_ERROR(is_repetition);
  if (*is_repetition) {
    if (arguments.flush_mode && (*existing)->flush_mode != settings.flush_mode) {
      co_return make_error(ErrorCode::Conflict,
                           "volume '{0}' already holds this backup, with another flush mode; run "
                           "`firn volume set {0} --flush-mode {1}`",
                           arguments.name, *arguments.flush_mode);
    }
    // The command that imported it may have ended before this step.
    FIRN_CO_RETURN_IF_ERROR(co_await store_volume_label(client, **existing));
    fmt::print(stderr, "Volume '{}' already holds snapshot '{}@{}'.\n", arguments.name,
               image.volume_name, image.snapshot_name);
    co_return report_import(describe_transfer(arguments, image, {}, 0).json,
                            is_unverified(**existing));
  }
  if (!*existing && image.base_snapshot_id != 0) {
    FIRN_CO_RETURN_IF_ERROR(complete);
    co_return make_error(ErrorCode::NotFound,
                         "volume '{}' does not exist, and '{}' holds only the changes since "
                         "'{}@{}'; apply the full backup first",
                         arguments.name, arguments.path, image.volume_name,
                         image.base_snapshot_name);
  }
  if (*existing) {
    FIRN_CO_RETURN_IF_ERROR(check_importable(**existing, options));
    // The import checks this too, but only after the prompt and the snapshot.
    VolumeRecord grown = **existing;
    grown.size_bytes = std::max(grown.size_bytes, image.size_bytes);
    if (is_project_growth(*existing, grown)) {
      FIRN_CO_RETURN_IF_ERROR(co_await check_project_growth(*client.metadata, *existing, grown));
    }
  }
  const bool saves_content = *existing && arguments.replace && !(*existing)->is_importing();
  if (*existing && arguments.replace && !arguments.assume_base) {
    FIRN_CO_RETURN_IF_ERROR(
        confirm_action(fmt::format("This replaces the content of volume '{}'{}.", arguments.name,
                                   saves_content ? ", after saving it in a snapshot"
                                                 : ", whose import is incomplete"),
                       arguments.assume_yes));
  }
  if (*existing && arguments.assume_base) {
    FIRN_CO_RETURN_IF_ERROR(confirm_action(
        fmt::format("This overwrites ranges of volume '{}', and corrupts it unless it equals "
                    "snapshot '{}@{}'.",
                    arguments.name, image.volume_name, image.base_snapshot_name),
        arguments.assume_yes));
  }
  // Damage that is found halfway would cost the base too, unless a snapshot keeps that.
  const bool has_base = *existing && (!(*existing)->is_importing() || is_unverified(**existing));
  if (has_base && !saves_content && !input.get_size()) {
    FIRN_CO_RETURN_IF_ERROR(input.spool_pipe());
  }
  if (*existing && source.format != SourceFormat::Raw && input.get_size()) {
    FIRN_CO_RETURN_IF_ERROR(verify_stream(source, input, arguments));
  }
  const auto agent_name = co_await select_agent(client, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent_name);
  // The prompt and the verification may have outlasted a rollback of etcd.
  FIRN_CO_RETURN_IF_ERROR(co_await find_confirmed_volume(client, arguments.name));
  if (saves_content) {
    const auto previous_snapshot = co_await save_previous_content(client, **existing);
    FIRN_CO_RETURN_IF_ERROR(previous_snapshot);
    options.previous_snapshot_name = *previous_snapshot;
  }
  ProgressBar progress_bar("import", image.size_bytes);
  const TransferEnvironment environment =
      make_transfer_environment(client, *agent_name, progress_bar);
  const auto progress = co_await import_volume(environment, options, source.read_chunk);
  if (!progress) {
    co_await publish_volume_label(client, arguments.name);
    co_return forward_error(progress);
  }
  progress_bar.update(progress->offset, progress->data_bytes);
  FIRN_CO_RETURN_IF_ERROR(co_await store_completed_import(client, arguments.name));
  Json document =
      describe_transfer(arguments, image, *progress, progress_bar.get_elapsed_seconds()).json;
  if (saves_content) {
    document["previous_snapshot"] = options.previous_snapshot_name;
  }
  co_return report_import(document, options.needs_verification);
}

// Returns the snapshot of `rbd` from which the import continues, or none for the whole image.
Result<std::optional<RbdExport::Snapshot>> select_rbd_base(
    const RbdExport& rbd, const std::optional<VolumeRecord>& volume,
    const TransferArguments& arguments) {
  const std::vector<RbdExport::Snapshot>& snapshots = rbd.get_earlier_snapshots();
  if (const std::optional<std::string>& name = arguments.base_snapshot_name) {
    const auto base = std::ranges::find(snapshots, *name, &RbdExport::Snapshot::name);
    if (base == snapshots.end()) {
      return make_error(ErrorCode::NotFound, "'{}' has no earlier snapshot '{}'", arguments.path,
                        *name);
    }
    return *base;
  }
  if (!volume || arguments.replace || holds_snapshot(*volume, rbd.get_snapshot().id)) {
    return std::nullopt;
  }
  const ImportRecord import = volume->import.value_or(ImportRecord());
  const bool is_interrupted = volume->is_importing() && !is_unverified(*volume);
  const SnapshotId base_id = is_interrupted ? import.base_snapshot_id : import.snapshot_id;
  if (is_interrupted && base_id == 0) {
    return std::nullopt;
  }
  const auto base = std::ranges::find(snapshots, base_id, &RbdExport::Snapshot::id);
  if (base == snapshots.end()) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' exists, and its last import with --rbd was of no snapshot that "
                      "precedes '{}' in that image; import to another name, or pass --replace",
                      volume->name, arguments.path);
  }
  return *base;
}

CommandTask import_from_rbd(ClusterClient& client, const TransferArguments& arguments) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", arguments.name));
  RbdExport rbd;
  FIRN_CO_RETURN_IF_ERROR(rbd.find_snapshot(arguments.path));
  const auto existing = co_await find_record<VolumeRecord>(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(existing);
  const auto base = select_rbd_base(rbd, *existing, arguments);
  FIRN_CO_RETURN_IF_ERROR(base);
  FIRN_CO_RETURN_IF_ERROR(rbd.start(*base, arguments.copies_whole_objects));
  const ImageSource source{SourceFormat::RbdExport, rbd.get_image(), rbd.make_source()};
  co_return co_await import_image(client, arguments, rbd.get_input(), source);
}

CommandTask run_import(ClusterClient& client, const TransferArguments& arguments) {
  if (arguments.assume_base && !arguments.apply && !arguments.base_snapshot_name) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "--assume-base requires --apply, or --rbd with --since");
  }
  if (arguments.runs_rbd) {
    co_return co_await import_from_rbd(client, arguments);
  }
  Result<ImageInput> input = ImageInput::open(arguments.path);
  FIRN_CO_RETURN_IF_ERROR(input);
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", arguments.name));
  const Result<ImageSource> source =
      arguments.apply ? open_stream(*input, arguments) : open_raw_image(*input, arguments);
  FIRN_CO_RETURN_IF_ERROR(source);
  co_return co_await import_image(client, arguments, *input, *source);
}

Task<Result<ImageDescription>> describe_snapshot_export(ClusterClient& client,
                                                        const TransferArguments& arguments) {
  const Result<SnapshotName> name = parse_snapshot_name(arguments.name);
  FIRN_CO_RETURN_IF_ERROR(name);
  const Result<SnapshotInfo> snapshot = co_await find_snapshot(client, *name);
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  ImageDescription image{.size_bytes = snapshot->size_bytes,
                         .snapshot_id = snapshot->id,
                         .volume_name = name->volume_name,
                         .snapshot_name = snapshot->name};
  if (arguments.base_snapshot_name) {
    const SnapshotName base_name{name->volume_name,
                                 name->remove_volume_prefix(*arguments.base_snapshot_name)};
    FIRN_CO_RETURN_IF_ERROR(validate_name("snapshot", base_name.snapshot_name));
    const Result<SnapshotInfo> base = co_await find_snapshot(client, base_name);
    FIRN_CO_RETURN_IF_ERROR(base);
    if (base->size_bytes > snapshot->size_bytes) {
      co_return make_error(
          ErrorCode::InvalidArgument,
          "snapshot '{}' is larger than '{}', and a restored volume cannot shrink; "
          "make a full backup",
          base_name.format(), name->format());
    }
    image.base_snapshot_id = base->id;
    image.base_snapshot_name = base->name;
  }
  co_return image;
}

Task<Result<ImageDescription>> describe_export(ClusterClient& client,
                                               const TransferArguments& arguments,
                                               const VolumeRecord& volume) {
  if (is_snapshot_name(arguments.name)) {
    co_return co_await describe_snapshot_export(client, arguments);
  }
  if (arguments.base_snapshot_name) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "--since needs a snapshot as the source: VOLUME@SNAPSHOT");
  }
  if (volume.is_attached() && !volume.is_importing()) {
    co_return make_error(ErrorCode::Conflict,
                         "volume '{0}' is attached to agent '{1}'{2}; detach it, or run `firn "
                         "snapshot create {0}@NAME` and export that snapshot",
                         volume.name, volume.attachment->agent_name,
                         volume.attachment->transfer_id != 0 ? " for another export" : "");
  }
  co_return ImageDescription{.size_bytes = volume.size_bytes, .volume_name = volume.name};
}

Result<void> check_export_arguments(const TransferArguments& arguments) {
  if (arguments.base_snapshot_name && arguments.format == "raw") {
    return make_error(ErrorCode::InvalidArgument,
                      "--since writes a backup stream; omit --format raw");
  }
  if (is_standard_output(arguments.path) && arguments.context->json_output) {
    return make_error(ErrorCode::InvalidArgument,
                      "stdout cannot carry both the image and --json; name a file");
  }
  std::error_code error;
  const auto status = std::filesystem::status(arguments.path, error);
  if (!is_standard_output(arguments.path) && (is_regular_file(status) || is_block_file(status))) {
    return confirm_action(fmt::format("This replaces the content of '{}'.", arguments.path),
                          arguments.assume_yes);
  }
  return {};
}

// The export would otherwise repeat a recovery that cannot succeed.
Task<Result<void>> check_no_lost_column(ClusterClient& client, VolumeRecord volume) {
  const auto disks = co_await list_records<DiskRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const std::set<DiskId> lost_ids = list_lost_disk_ids(*disks);
  for (size_t index = 0; index < volume.columns.size(); ++index) {
    if (is_column_lost(volume.columns[index], lost_ids)) {
      co_return make_error(ErrorCode::DataLoss, "{}", describe_lost_column(volume.name, index));
    }
  }
  co_return Result<void>();
}

CommandTask run_export(ClusterClient& client, const TransferArguments& arguments) {
  Result<SnapshotName> name = SnapshotName{arguments.name};
  if (is_snapshot_name(arguments.name)) {
    name = parse_snapshot_name(arguments.name);
    FIRN_CO_RETURN_IF_ERROR(name);
  }
  const auto volume = co_await get_volume(*client.metadata, name->volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  if (volume->lifecycle == VolumeLifecycle::Ready && !volume->is_attached()) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_no_lost_column(client, *volume));
  }
  const Result<ImageDescription> image = co_await describe_export(client, arguments, *volume);
  FIRN_CO_RETURN_IF_ERROR(image);
  FIRN_CO_RETURN_IF_ERROR(check_export_arguments(arguments));
  FIRN_CO_RETURN_IF_ERROR(co_await check_volume_exists(*client.metadata, *volume));
  const auto agent_name = co_await select_agent(client, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent_name);
  const bool is_stream = arguments.format == "stream" || arguments.base_snapshot_name;
  const bool uses_stdout = is_standard_output(arguments.path);
  ImageOutput output(uses_stdout ? "-" : arguments.path);
  FIRN_CO_RETURN_IF_ERROR(output.open(is_stream ? 0 : image->size_bytes));
  const BackupHeader header{client.runtime->generate_random(), *image,
                            get_inherited_settings(*volume, name->snapshot_name)};
  if (is_stream) {
    FIRN_CO_RETURN_IF_ERROR(output.write(encode_envelope(header).get_span()));
  }
  const ChunkSink sink = [&](const Chunk& chunk) -> Result<void> {
    if (!is_stream) {
      return output.write_raw_chunk(chunk);
    }
    FIRN_RETURN_IF_ERROR(output.write(encode_chunk_header(header.stream_id, chunk).get_span()));
    return output.write(chunk.data.get_span());
  };
  ProgressBar progress_bar("export", image->size_bytes);
  const TransferEnvironment environment =
      make_transfer_environment(client, *agent_name, progress_bar);
  const auto progress = co_await export_volume(environment, *image, sink, volume->id);
  if (image->snapshot_id == 0) {
    co_await publish_volume_label(client, volume->name);
  }
  FIRN_CO_RETURN_IF_ERROR(progress);
  FIRN_CO_RETURN_IF_ERROR(output.commit());
  progress_bar.update(progress->offset, progress->data_bytes);
  CommandOutput result =
      describe_transfer(arguments, *image, *progress, progress_bar.get_elapsed_seconds());
  if (uses_stdout) {
    result.text.clear();
  }
  co_return result;
}

}  // namespace

void add_transfer_commands(CLI::App& volume_group, CommandContext& context) {
  const auto arguments = std::make_shared<TransferArguments>();
  arguments->context = &context;
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = volume_group.add_subcommand(name, description);
    command->add_option("--agent", arguments->agent_name,
                        "Default: the agent of this host, or else any");
    add_yes_flag(*command, arguments->assume_yes);
    set_cluster_action(*command, context, arguments, action);
    return command;
  };

  CLI::App* command = add_command("import", "Copy a raw image or a backup to a volume", run_import);
  command->add_option("FILE", arguments->path, "File or block device; - for stdin")->required();
  command->add_option("NAME", arguments->name, "Name of the volume")->required();
  CLI::Option* apply = command->add_flag("--apply", arguments->apply,
                                         "FILE is a backup stream or from `rbd export-diff`");
  CLI::Option* rbd =
      command
          ->add_flag("--rbd", arguments->runs_rbd,
                     "FILE is Ceph's POOL/IMAGE@SNAPSHOT; copies what the volume lacks")
          ->excludes(apply);
  command
      ->add_option("--since", arguments->base_snapshot_name,
                   "Default: the rbd snapshot that the volume holds")
      ->needs(rbd);
  command
      ->add_flag("--whole-object", arguments->copies_whole_objects, "Passed to `rbd export-diff`")
      ->needs(rbd);
  command->add_flag("--replace", arguments->replace,
                    "Overwrite an existing, detached volume, after a snapshot of it");
  command->add_flag("--assume-base", arguments->assume_base, "Skip the check of the base snapshot");
  command->add_option("--format", arguments->format, "raw: whatever FILE looks like")
      ->check(CLI::IsMember({"raw"}))
      ->excludes(apply, rbd);
  command->add_option("--size", arguments->size, "Default: the size of FILE")->excludes(apply, rbd);
  command->add_option("--stripe-width", arguments->stripe_width, "As for `volume create`")
      ->check(CLI::Range(1, 65535));
  command
      ->add_option("--flush-mode", arguments->flush_mode,
                   "Default: durable if the backup is, or else the cluster's default")
      ->check(CLI::IsMember({"fast", "durable"}));

  command = add_command("export", "Copy a detached volume or a snapshot to a file", run_export);
  command->add_option("NAME", arguments->name, "VOLUME or VOLUME@SNAPSHOT")->required();
  command->add_option("FILE", arguments->path, "File or block device; - for stdout")->required();
  command->add_option("--format", arguments->format, "raw (default), or stream for a backup")
      ->check(CLI::IsMember({"raw", "stream"}));
  command->add_option("--since", arguments->base_snapshot_name,
                      "Write a stream of the changes since this snapshot");
}

}  // namespace firn
