#include "transfer/volume_import.h"

#include "base/checksum.h"
#include "client/project_growth_store.h"
#include "metadata/mirror_records.h"
#include "metadata/unverified_import.h"
#include "metadata/volume_identity.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

Result<void> check_repeatable(const VolumeRecord& volume, const ImportOptions& options) {
  const ImageDescription& image = options.image;
  const ImportRecord& import = *volume.import;
  if (import.base_snapshot_id != image.base_snapshot_id ||
      (import.base_snapshot_id != 0 && import.snapshot_id != image.snapshot_id) ||
      (options.replaces_content ? volume.size_bytes < image.size_bytes
                                : volume.size_bytes != image.size_bytes)) {
    return make_error(
        ErrorCode::Conflict,
        "volume '{}' has an incomplete import of another image (size_bytes={} "
        "snapshot_id={} base_snapshot_id={}); repeat that import, or import a full image with "
        "--replace",
        volume.name, volume.size_bytes, format_id(import.snapshot_id),
        format_id(import.base_snapshot_id));
  }
  return {};
}

Result<void> check_base(const VolumeRecord& volume, const ImageDescription& image) {
  if (holds_snapshot(volume, image.base_snapshot_id)) {
    return {};
  }
  std::string cause;
  if (!volume.import || volume.import->snapshot_id == 0) {
    cause =
        "was not restored from the backup stream of a snapshot (a raw image has no snapshot id)";
  } else if (volume.import->snapshot_id != image.base_snapshot_id) {
    cause = "was last restored to snapshot id " + format_id(volume.import->snapshot_id);
  } else {
    cause = "may have been written since it was restored";
  }
  return make_error(ErrorCode::Conflict,
                    "the backup applies to snapshot '{}@{}' (id {}), but volume '{}' {}; apply the "
                    "full backup to a new volume and then each incremental one in order, or pass "
                    "--assume-base if the volume has exactly that snapshot's content",
                    image.volume_name, image.base_snapshot_name, format_id(image.base_snapshot_id),
                    volume.name, cause);
}

Result<void> check_confirmation(const VolumeRecord& volume, const ImportOptions& options) {
  if (!options.confirmed_volume) {
    return {};
  }
  FIRN_RETURN_IF_ERROR(check_volume_id(volume, options.confirmed_volume->id));
  if (!volume.is_importing() &&
      volume.get_last_attachment_id() != options.confirmed_volume->get_last_attachment_id()) {
    return make_error(
        ErrorCode::Conflict,
        "volume '{}' was attached after the import was requested; nothing was changed",
        volume.name);
  }
  return {};
}

// A volume that existed before the import may have snapshots, which its deletion would destroy.
std::string describe_reversal(const ImportOptions& options) {
  if (!options.previous_snapshot_name.empty()) {
    return fmt::format("undo it with `firn snapshot rollback {}`", options.previous_snapshot_name);
  }
  return options.confirmed_volume
             ? "return to a snapshot of the volume, if it has one, with `firn snapshot rollback`"
             : "delete the volume";
}

class Import {
 public:
  Import(TransferEnvironment environment, ImportOptions options, ChunkSource source)
      : transfer_(std::move(environment), options.volume_name),
        metadata_(transfer_.get_environment().metadata),
        options_(std::move(options)),
        source_(std::move(source)) {}

  Task<Result<TransferProgress>> run() {
    const Result<void> found = co_await transfer_.find_agent();
    FIRN_CO_RETURN_IF_ERROR(found);
    const Result<VolumeRecord> volume = co_await begin_import();
    FIRN_CO_RETURN_IF_ERROR(volume);
    Result<void> result = co_await transfer_.run_with_progress(write_image(*volume));
    const Result<void> detached = co_await transfer_.detach_volume();
    result = result ? detached : result;
    if (result) {
      result = co_await complete_import();
    }
    if (!result) {
      // The advice to repeat the command or delete the volume would then destroy newer data.
      const Result<void> current = co_await check_current_import(volume->id);
      if (has_error_code(current, ErrorCode::Conflict)) {
        co_return forward_error(current);
      }
      co_return make_error(result.error().code,
                           "{}; volume '{}' cannot be attached while its import is incomplete: "
                           "repeat the command, or {}",
                           result.error().message, options_.volume_name,
                           describe_reversal(options_));
    }
    co_return transfer_.get_progress();
  }

 private:
  bool is_own_import(const VolumeRecord& volume) const {
    return volume.import && volume.import->transfer_id == transfer_.get_id();
  }

  Result<void> check_own_import(const VolumeRecord& volume) const {
    if (!is_own_import(volume)) {
      return make_error(ErrorCode::Conflict,
                        "another command has replaced this import of volume '{}'", volume.name);
    }
    return {};
  }

  Task<Result<void>> check_current_import(VolumeId volume_id) {
    const Result<VolumeRecord> volume = co_await get_volume(metadata_, options_.volume_name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    FIRN_CO_RETURN_IF_ERROR(check_volume_id(*volume, volume_id));
    co_return check_own_import(*volume);
  }

  Task<Result<VolumeRecord>> begin_import() {
    const ImageDescription& image = options_.image;
    const auto existing = co_await find_record<VolumeRecord>(metadata_, options_.volume_name);
    FIRN_CO_RETURN_IF_ERROR(existing);
    if (image.base_snapshot_id == 0 &&
        (!*existing || (*existing)->lifecycle != VolumeLifecycle::Ready)) {
      const CreateVolumeRequest request{
          .name = options_.volume_name, .size_bytes = image.size_bytes, .importing = true};
      const Result<EmptyReply> created = co_await options_.create_volume(request);
      FIRN_CO_RETURN_IF_ERROR(created);
    }
    const auto begin = [&](VolumeRecord& volume) -> Result<void> {
      if (!is_own_import(volume)) {
        FIRN_RETURN_IF_ERROR(check_importable(volume, options_));
        FIRN_RETURN_IF_ERROR(check_confirmation(volume, options_));
        if (options_.change_settings) {
          options_.change_settings(volume);
        }
        volume.size_bytes = std::max(volume.size_bytes, image.size_bytes);
        volume.import = {transfer_.get_id(), image.base_snapshot_id, image.snapshot_id};
      }
      return {};
    };
    const TransferEnvironment& environment = transfer_.get_environment();
    ProjectGrowthStore store(environment.runtime, metadata_, environment.rpc);
    co_return co_await update_volume(store, options_.volume_name, begin);
  }

  // All requests are disjoint and idempotent, so their order and their repetitions do not matter.
  Task<Result<void>> write_image(VolumeRecord volume) {
    const auto attachment_id = co_await transfer_.attach_volume(volume.attachment, volume.id);
    FIRN_CO_RETURN_IF_ERROR(attachment_id);
    // The agent finds the volume by its name, and the attach may have outlasted this import. An
    // import that begins after this check ends the attachment.
    const auto check_identity = [&] { return check_current_import(volume.id); };
    const Result<void> identified = co_await transfer_.retry(check_identity);
    FIRN_CO_RETURN_IF_ERROR(identified);
    // The volume may have content, also from an earlier attempt with another image.
    const bool zero_gaps =
        options_.image.base_snapshot_id == 0 && (volume.generation != 0 || volume.origin);
    Result<void> outcome;
    Condition worker_ended;
    TaskScope workers;
    size_t worker_count = kChunksInFlightMax;
    const auto run_worker = [&]() -> Task<> {
      const Result<void> written = co_await write_chunks(*attachment_id, zero_gaps);
      outcome = outcome ? written : outcome;
      --worker_count;
      worker_ended.notify_all();
    };
    for (size_t index = 0; index < kChunksInFlightMax && outcome; ++index) {
      workers.spawn(run_worker());
    }
    while (outcome && worker_count != 0) {
      co_await worker_ended.wait();
    }
    FIRN_CO_RETURN_IF_ERROR(outcome);
    if (const uint64_t image_bytes = options_.image.size_bytes; volume.size_bytes > image_bytes) {
      WriteVolumeChunkRequest zeroing{options_.volume_name, *attachment_id};
      zeroing.ranges.push_back({image_bytes, volume.size_bytes - image_bytes, false});
      zeroing.data_checksum = compute_checksum(ByteSpan());
      const auto zeroed = co_await transfer_.call_agent(zeroing);
      FIRN_CO_RETURN_IF_ERROR(zeroed);
    }
    const SyncVolumeRequest request{options_.volume_name, *attachment_id};
    const auto saved = co_await transfer_.call_agent(request);
    FIRN_CO_RETURN_IF_ERROR(saved);
    co_return Result<void>();
  }

  Task<Result<void>> write_chunks(AttachmentId attachment_id, bool zero_gaps) {
    while (!has_source_failed_ && transfer_.get_progress().offset < options_.image.size_bytes) {
      const Result<Chunk> chunk = source_();
      has_source_failed_ = !chunk;
      FIRN_CO_RETURN_IF_ERROR(chunk);
      transfer_.add_progress(*chunk);
      image_checksum_ = extend_image_checksum(image_checksum_, *chunk);
      const WriteVolumeChunkRequest request{options_.volume_name, attachment_id,
                                            zero_gaps ? fill_gaps(*chunk) : chunk->ranges,
                                            chunk->data_checksum};
      if (request.ranges.empty()) {
        co_await transfer_.get_environment().runtime.yield();
        continue;
      }
      const auto written = co_await transfer_.call_agent(request, chunk->data);
      FIRN_CO_RETURN_IF_ERROR(written);
    }
    co_return Result<void>();
  }

  Task<Result<void>> complete_import() {
    const auto complete = [this](VolumeRecord& volume) -> Result<void> {
      FIRN_RETURN_IF_ERROR(check_own_import(volume));
      volume.import->complete = !options_.needs_verification;
      volume.import->image_checksum = image_checksum_;
      return {};
    };
    const auto attempt = [&] { return update_volume(metadata_, options_.volume_name, complete); };
    const Result<VolumeRecord> volume = co_await transfer_.retry(attempt);
    FIRN_CO_RETURN_IF_ERROR(volume);
    co_return Result<void>();
  }

  Transfer transfer_;
  MetadataStore& metadata_;
  ImportOptions options_;
  ChunkSource source_;
  uint32_t image_checksum_ = 0;
  bool has_source_failed_ = false;
};

}  // namespace

bool holds_snapshot(const VolumeRecord& volume, SnapshotId snapshot_id) {
  return snapshot_id != 0 && volume.import && (volume.import->complete || is_unverified(volume)) &&
         volume.import->snapshot_id == snapshot_id && !volume.import->writer_generation;
}

Result<void> check_importable(const VolumeRecord& volume, const ImportOptions& options) {
  const ImageDescription& image = options.image;
  const bool replaces_all = options.replaces_content && image.base_snapshot_id == 0;
  FIRN_RETURN_IF_ERROR(check_not_standby(volume));
  if (volume.lifecycle == VolumeLifecycle::Deleting) {
    return make_error(ErrorCode::Conflict, "volume '{}' is being deleted", volume.name);
  }
  if (volume.is_importing() && !is_unverified(volume)) {
    return replaces_all ? Result<void>() : check_repeatable(volume, options);
  }
  if (image.base_snapshot_id == 0 && !replaces_all) {
    return make_error(ErrorCode::AlreadyExists,
                      "volume '{}' already exists; import to another name, or pass --replace",
                      volume.name);
  }
  if (is_unverified(volume) && !replaces_all && !options.needs_verification) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' is unverified; run `firn volume verify` first", volume.name);
  }
  // The attachment of an unverified volume belongs to a verification.
  if (volume.is_attached() && !is_unverified(volume)) {
    return make_error(ErrorCode::Conflict,
                      "volume '{0}' is attached to agent '{1}'; run `firn volume detach {0}` first",
                      volume.name, volume.attachment->agent_name);
  }
  if (volume.size_bytes > image.size_bytes && !options.replaces_content) {
    return make_error(
        ErrorCode::Conflict,
        "volume '{}' has {} bytes and cannot shrink to the backup's {} bytes; restore "
        "to a new volume, or pass --replace to keep that size",
        volume.name, volume.size_bytes, image.size_bytes);
  }
  return options.assume_base || replaces_all ? Result<void>() : check_base(volume, image);
}

Task<Result<TransferProgress>> import_volume(TransferEnvironment environment, ImportOptions options,
                                             ChunkSource source) {
  Import import(std::move(environment), std::move(options), std::move(source));
  co_return co_await import.run();
}

}  // namespace firn
