#include "transfer/volume_verification.h"

#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <memory>

#include "metadata/unverified_import.h"
#include "metadata/volume_identity.h"
#include "transfer/volume_export.h"

namespace firn {
namespace {

// Hashes the first `source_bytes` of a full image, with zeros for what its chunks leave out.
class ImageDigest {
 public:
  explicit ImageDigest(uint64_t source_bytes)
      : source_bytes_(source_bytes), unhashed_bytes_(source_bytes) {
    EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr);
  }

  // Passes the offset that it has reached to `report_offset` between the pieces of a long gap.
  Result<void> add_chunk(const Chunk& chunk,
                         const std::function<Result<void>(uint64_t)>& report_offset) {
    ByteSpan data = chunk.data.get_span();
    for (const ChangedRange& range : fill_gaps(chunk)) {
      if (range.allocated) {
        add_bytes(data.first(range.size));
        data = data.subspan(range.size);
        continue;
      }
      for (uint64_t size = std::min(range.size, unhashed_bytes_); size != 0;) {
        const ByteSpan zeros = ByteSpan(zeros_).first(std::min<uint64_t>(size, zeros_.size()));
        add_bytes(zeros);
        size -= zeros.size();
        FIRN_RETURN_IF_ERROR(report_offset(source_bytes_ - unhashed_bytes_));
      }
    }
    return {};
  }

  bool has_data_after_source() const { return has_data_after_source_; }

  std::string finish() {
    std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
    EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr);
    return fmt::format("{:02x}", fmt::join(digest, ""));
  }

 private:
  void add_bytes(ByteSpan bytes) {
    const uint64_t size = std::min<uint64_t>(bytes.size(), unhashed_bytes_);
    EVP_DigestUpdate(context_.get(), bytes.data(), size);
    unhashed_bytes_ -= size;
    has_data_after_source_ |=
        std::ranges::any_of(bytes.subspan(size), [](uint8_t byte) { return byte != 0; });
  }

  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(),
                                                                   EVP_MD_CTX_free};
  std::vector<uint8_t> zeros_ = std::vector<uint8_t>(kMiB);
  uint64_t source_bytes_;
  uint64_t unhashed_bytes_;
  bool has_data_after_source_ = false;
};

// Replaces the import of `volume` with `next`.
Task<Result<VolumeRecord>> replace_import(MetadataStore& metadata, VolumeRecord volume,
                                          ImportRecord next) {
  const auto replace = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_id(record, volume.id));
    if (record.import != volume.import && record.import != next) {
      return make_error(ErrorCode::Conflict,
                        "another command has continued the import of volume '{}'", volume.name);
    }
    record.import = next;
    return {};
  };
  co_return co_await update_volume(metadata, volume.name, replace);
}

}  // namespace

Task<Result<void>> verify_volume(TransferEnvironment environment, VolumeRecord volume,
                                 uint64_t source_bytes, std::string expected_digest) {
  // Only the transfer that owns the import may attach the volume.
  const ExportPreparation take_over_import =
      [&](uint64_t transfer_id) -> Task<Result<std::optional<AttachmentRecord>>> {
    if (!is_unverified(volume)) {
      co_return std::optional<AttachmentRecord>();
    }
    ImportRecord next = *volume.import;
    next.transfer_id = transfer_id;
    const Result<VolumeRecord> owned = co_await replace_import(environment.metadata, volume, next);
    FIRN_CO_RETURN_IF_ERROR(owned);
    volume = *owned;
    co_return volume.attachment;
  };
  ImageDigest digest(source_bytes);
  const ChunkSink sink = [&](const Chunk& chunk) {
    return digest.add_chunk(chunk,
                            [&](uint64_t offset) { return environment.report_progress({offset}); });
  };
  const ImageDescription image{.size_bytes = volume.size_bytes, .volume_name = volume.name};
  FIRN_CO_RETURN_IF_ERROR(
      co_await export_volume(environment, image, sink, volume.id, take_over_import));
  if (const std::string actual_digest = digest.finish(); actual_digest != expected_digest) {
    co_return make_error(ErrorCode::Corrupt,
                         "volume '{}' differs from its source: its first {} bytes have sha256={}; "
                         "check the digest and --size, or import the whole image again",
                         volume.name, source_bytes, actual_digest);
  }
  if (digest.has_data_after_source()) {
    co_return make_error(ErrorCode::Corrupt,
                         "volume '{}' differs from its source: it has data after byte {}",
                         volume.name, source_bytes);
  }
  co_return co_await accept_import(environment.metadata, volume);
}

Task<Result<void>> accept_import(MetadataStore& metadata, VolumeRecord volume) {
  if (is_unverified(volume)) {
    ImportRecord next = *volume.import;
    next.complete = true;
    FIRN_CO_RETURN_IF_ERROR(co_await replace_import(metadata, volume, next));
  }
  co_return Result<void>();
}

}  // namespace firn
