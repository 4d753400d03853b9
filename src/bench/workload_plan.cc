#include "bench/workload_plan.h"

#include <algorithm>
#include <numeric>
#include <random>

namespace firn::bench {
namespace {

template <typename... Arguments>
std::unexpected<Error> reject_option(fmt::format_string<Arguments...> format,
                                     Arguments&&... arguments) {
  return make_error(ErrorCode::InvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Result<void> validate_capabilities(const BenchOptions& options, const nbd::ExportInfo& info) {
  if (options.read_percent < 100 && (info.flags & nbd::kReadOnly) != 0) {
    return reject_option("the export is read-only; use --read-percent 100");
  }
  if (options.flush_interval != 0 && (info.flags & nbd::kSendFlush) == 0) {
    return reject_option("the export does not support flushes; omit --flush-interval");
  }
  if (options.discard_percent > 0 && (info.flags & nbd::kSendTrim) == 0) {
    return reject_option("the export does not support discards; omit --discard-percent");
  }
  if (options.connection_count > 1 && (info.flags & nbd::kCanMultiConn) == 0) {
    return reject_option(
        "--connections={}: the export allows one connection; attach a Firn volume with "
        "--max-connections",
        options.connection_count);
  }
  if (std::ranges::max(options.sizes) > info.payload_bytes_max) {
    return reject_option("--sizes: {} exceeds the export's maximum payload of {} bytes",
                         std::ranges::max(options.sizes), info.payload_bytes_max);
  }
  if (options.region_offset % options.alignment != 0 || options.region_offset > info.size) {
    return reject_option(
        "--offset={} must be a multiple of --alignment={} within the export size of {} bytes",
        options.region_offset, options.alignment, info.size);
  }
  if (options.region_size > info.size - options.region_offset) {
    return reject_option("--region={} exceeds the export size of {} bytes after --offset",
                         options.region_size, info.size - options.region_offset);
  }
  return {};
}

}  // namespace

Result<void> validate_options(const BenchOptions& options) {
  for (const uint64_t size : options.sizes) {
    if (size == 0 || size % kSectorBytes != 0 || size > kRequestBytesMax) {
      return reject_option("--sizes: {} is not a multiple of {} between {} and {}", size,
                           kSectorBytes, kSectorBytes, kRequestBytesMax);
    }
  }
  if (options.alignment == 0 || options.alignment % kSectorBytes != 0 ||
      options.region_size % kSectorBytes != 0) {
    return reject_option("--alignment={} and --region={} must be positive multiples of {}",
                         options.alignment, options.region_size, kSectorBytes);
  }
  if (options.read_percent + options.discard_percent > 100) {
    return reject_option("--read-percent={:g} and --discard-percent={:g} add up to more than 100",
                         options.read_percent, options.discard_percent);
  }
  if (options.byte_count == 0) {
    return reject_option("--bytes=0: expected a positive size");
  }
  if (options.expect_filled && options.discard_percent > 0) {
    return reject_option("--expect-filled cannot check discarded data; omit --discard-percent");
  }
  return {};
}

Result<std::vector<WorkerOptions>> plan_workers(const BenchOptions& options,
                                                const nbd::ExportInfo& info) {
  FIRN_RETURN_IF_ERROR(validate_capabilities(options, info));
  const uint64_t total_size =
      options.region_size != 0 ? options.region_size
                               : (info.size - options.region_offset) / kSectorBytes * kSectorBytes;
  const uint64_t share_size =
      total_size / options.connection_count / options.alignment * options.alignment;
  const bool is_sequential = options.pattern == OffsetPattern::Sequential;
  if (share_size < (is_sequential ? kSectorBytes : std::ranges::max(options.sizes))) {
    return reject_option(
        "a region of {} bytes is too small for --connections={}, --alignment={} and --sizes={}",
        total_size, options.connection_count, options.alignment, std::ranges::max(options.sizes));
  }
  uint64_t block_size = std::gcd(total_size, options.alignment);
  for (const uint64_t size : options.sizes) {
    block_size = std::gcd(block_size, size);
  }
  if (block_size % info.minimum_block_size != 0) {
    return reject_option(
        "--sizes, --alignment and --region must be multiples of the export's block size of {}",
        info.minimum_block_size);
  }
  if (options.verify && total_size / block_size > kVerifiedBlockCountMax) {
    return reject_option("--verify tracks at most {} blocks of {} bytes; use --region {} or less",
                         kVerifiedBlockCountMax, block_size, kVerifiedBlockCountMax * block_size);
  }

  std::random_device random;
  std::vector<WorkerOptions> workers;
  workers.reserve(options.connection_count);
  for (uint32_t index = 0; index < options.connection_count; ++index) {
    workers.push_back(
        {.connection_index = index,
         .region = {.offset = options.region_offset + (index * share_size), .size = share_size},
         .block_size = block_size,
         .tag_base = std::uniform_int_distribution<uint64_t>()(random)});
  }
  workers.back().region.size = options.region_offset + total_size - workers.back().region.offset;
  return workers;
}

}  // namespace firn::bench
