// Starts a storage server on a disk with an arbitrary superblock and journal. Input: a DiskImage.
#include "fuzz/support/fuzzer.h"
#include "fuzz/support/inputs.h"
#include "fuzz/support/simulation.h"
#include "storage/journal_format.h"
#include "storage/superblock.h"

namespace firn::fuzz {
namespace {

using namespace storage;

constexpr DiskId kDiskId = 5;
constexpr size_t kBatchCountMax = 16;

struct ImageBatch {
  bool is_in_second_area = false;
  bool is_mirrored = true;
  JournalBatch batch;
  FIRN_FIELDS(is_in_second_area, is_mirrored, batch)
};

struct DiskImage {
  Superblock superblock;
  std::vector<ImageBatch> batches;
  std::vector<Corruption> corruptions;
  FIRN_FIELDS(superblock, batches, corruptions)
};

void write_if_within(sim::Disk& disk, uint64_t offset, const Buffer& bytes) {
  if (offset <= kDiskBytes && bytes.size() <= kDiskBytes - offset) {
    disk.write_bytes(offset, bytes.get_span());
  }
}

void write_image(sim::Disk& disk, const DiskImage& image) {
  for (const uint64_t offset : kSuperblockOffsets) {
    write_if_within(disk, offset, encode_envelope(image.superblock));
  }
  for (const ImageBatch& entry : image.batches) {
    for (uint32_t mirror = 0; mirror < (entry.is_mirrored ? kJournalMirrorCount : 1); ++mirror) {
      const uint64_t area_offset =
          image.superblock.get_journal_offset(entry.is_in_second_area ? 1 : 0, mirror);
      write_if_within(disk, area_offset + entry.batch.offset, encode_envelope(entry.batch));
    }
  }
  for (const Corruption& corruption : image.corruptions) {
    const uint64_t offset = corruption.offset % kDiskBytes;
    const Buffer byte = disk.read_bytes(offset, 1);
    byte.data()[0] ^= corruption.mask;
    disk.write_bytes(offset, byte.get_span());
  }
}

ImageBatch make_batch(uint64_t offset, BatchKind kind, const std::vector<JournalRecord>& records) {
  std::vector<uint8_t> bytes;
  for (const JournalRecord& record : records) {
    append_journal_record(record, bytes);
  }
  return {.batch = {kDiskId, {1, 1}, offset, kind, Buffer::copy_from(bytes)}};
}

}  // namespace

bool run_input(ByteSpan input) {
  std::ignore = decode_journal_records(input);
  const Result<DiskImage> image = decode_value<DiskImage>(input);
  if (!image || image->batches.size() > kBatchCountMax) {
    return false;
  }
  sim::World world;
  SimulatedServer server(world);
  write_image(server.get_disk(), *image);
  const Result<DiskId> disk_id = server.restart();
  world.run_for(100ms);  // Lets the server write a new snapshot of what it has read.
  return disk_id == image->superblock.disk_id;
}

std::vector<Buffer> generate_seeds() {
  const ColumnId column_id{1, 0};
  const ColumnState state{1, {1, {{kDiskId}, {6}}}};
  const ReplicaExtent extent{{1, 1}, 7, ExtentKind::Log, {{0, 2}}};
  const Manifest manifest{{1, 1}, {1, 2}, {{.extent_id = {1, 1}, .nonce = 7, .block_count = 2}}};
  const DiskImage image{
      .superblock = {kClusterId, kDiskId, true, kExtentBlocks, 8, 4, 4},
      .batches = {
          make_batch(0, BatchKind::SnapshotEnd,
                     {ColumnStateRecord{column_id, state}, ColumnStateRecord{{2, 0}, state},
                      RootRecord{column_id, {{1, 1}, generate_pattern(8)}}}),
          make_batch(
              kBlockBytes, BatchKind::Update,
              {SlotExtentRecord{column_id, extent, 1, 4},
               ExtentRecord{
                   column_id, {{1, 2}, 8, ExtentKind::Log, {{0, 2}}}, {0b11, 0b11, {5, 0}}, 8},
               BackedChunksRecord{{3, 1}}, DiscardRecord{1, 1}, ManifestRecord{column_id, manifest},
               DropColumnRecord{{2, 0}}})}};
  return {encode_value(image)};
}

}  // namespace firn::fuzz
