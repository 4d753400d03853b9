#include "runtime/fault/power_loss.h"

#include <cstring>
#include <map>

#include "base/random.h"
#include "runtime/concurrency.h"
#include "runtime/fault/undo_log.h"

namespace firn {
namespace {

// Bit i of a sector mask selects sector i of a block.
constexpr uint64_t kSectorsPerBlock = UndoLog::kBlockBytes / kSectorBytes;
constexpr uint64_t kAllSectors = (1U << kSectorsPerBlock) - 1;

constexpr size_t kBlocksInFlightMax = 128;

enum class Outcome : uint8_t { Kept, Dropped, Torn };

Outcome draw_outcome(SeededRandom& random) {
  return static_cast<Outcome>(random.generate_below(3));
}

// Each block of a torn write is itself kept, dropped or torn.
uint64_t draw_lost_sectors(Outcome write_outcome, SeededRandom& random) {
  const Outcome outcome = write_outcome == Outcome::Torn ? draw_outcome(random) : write_outcome;
  if (outcome == Outcome::Torn) {
    return 1 + random.generate_below(kAllSectors - 1);
  }
  return outcome == Outcome::Dropped ? kAllSectors : 0;
}

struct Reversion {
  ByteSpan old_content;
  uint64_t sector_mask = 0;
};

// Applies `reversions` in order.
Task<Result<void>> revert_block(DiskFile& disk, uint64_t disk_offset,
                                const std::vector<Reversion>& reversions) {
  const Buffer block = Buffer::allocate_aligned(UndoLog::kBlockBytes);
  const Result<void> read = co_await disk.read(disk_offset, block);
  FIRN_CO_RETURN_IF_ERROR(read);
  for (const auto& [old_content, sector_mask] : reversions) {
    for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
      if ((sector_mask >> index & 1) != 0) {
        std::memcpy(block.data() + index * kSectorBytes, &old_content[index * kSectorBytes],
                    kSectorBytes);
      }
    }
  }
  co_return co_await disk.write(disk_offset, block);
}

// Going from the newest write to the oldest leaves each sector in a state that it once had.
Task<Result<PowerLossSummary>> revert_writes(DiskFile& disk, UndoLog& log, uint64_t seed) {
  SeededRandom random(seed);
  PowerLossSummary summary;
  uint64_t write_sequence = 0;
  Outcome write_outcome = Outcome::Kept;
  std::map<uint64_t, std::vector<Reversion>> blocks;  // By disk offset.
  const std::vector<UndoLog::Record> records = log.load_records();
  for (size_t count = records.size(); count > 0; --count) {
    const UndoLog::Record& record = records[count - 1];
    if (std::exchange(write_sequence, record.write_sequence) != record.write_sequence) {
      write_outcome = draw_outcome(random);
    }
    for (size_t offset = 0; offset < record.old_content.size(); offset += UndoLog::kBlockBytes) {
      const uint64_t lost_sectors = draw_lost_sectors(write_outcome, random);
      if (lost_sectors == 0) {
        ++summary.kept_block_count;
        continue;
      }
      ++(lost_sectors == kAllSectors ? summary.dropped_block_count : summary.torn_block_count);
      blocks[record.disk_offset + offset].push_back(
          {record.old_content.get_span().subspan(offset, UndoLog::kBlockBytes), lost_sectors});
    }
  }
  auto next_block = blocks.begin();
  const auto revert_next_block = [&](size_t /*index*/) {
    const auto& [disk_offset, reversions] = *next_block++;
    return revert_block(disk, disk_offset, reversions);
  };
  const Result<void> reverted =
      co_await run_in_parallel(blocks.size(), kBlocksInFlightMax, revert_next_block);
  FIRN_CO_RETURN_IF_ERROR(reverted);
  co_return summary;
}

}  // namespace

std::string get_undo_log_path(const std::string& disk_path) {
  return disk_path + ".undo";
}

Task<Result<PowerLossSummary>> apply_power_loss(Runtime& runtime, std::string disk_path,
                                                uint64_t seed) {
  const std::string log_path = get_undo_log_path(disk_path);
  const Result<std::unique_ptr<DiskFile>> disk = runtime.open_disk(disk_path, 0);
  if (has_error_code(disk, ErrorCode::NotFound)) {
    co_return PowerLossSummary{};
  }
  FIRN_CO_RETURN_IF_ERROR(disk);
  Result<UndoLog> log = UndoLog::open(runtime, log_path, /*create=*/false);
  if (has_error_code(log, ErrorCode::NotFound)) {
    co_return PowerLossSummary{};
  }
  FIRN_CO_RETURN_IF_ERROR(log);
  Result<PowerLossSummary> summary = co_await revert_writes(**disk, *log, seed);
  if (summary) {
    runtime.remove_shared_memory(log_path);
  }
  co_return summary;
}

}  // namespace firn
