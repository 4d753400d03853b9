// Recovery and use of a volume whose root, directory, map pages and log entries have valid
// checksums but arbitrary content. Input: a VolumeImage.
#include "fuzz/support/fuzzer.h"
#include "fuzz/support/inputs.h"
#include "fuzz/support/simulation.h"
#include "rpc/relay_messages.h"
#include "rpc/rpc_server.h"
#include "volume/volume.h"

namespace firn::fuzz {
namespace {

constexpr const char* kAddress = "host:7000";
constexpr VolumeId kVolumeId = 1;
constexpr uint64_t kVolumeBytes = 32 * kMiB;
constexpr uint64_t kNonce = 7;
// Larger valid indexes only make the extent table large and the run slow.
constexpr uint32_t kExtentIndexMax = 1024;

struct ImagePage {
  uint32_t page_index = 0;
  std::vector<uint64_t> fragments;
  FIRN_FIELDS(page_index, fragments)
};

struct ImageEntry {
  uint8_t disk_mask = 0;  // Bit N: disk N lists the entry.
  bool is_extent_corrupt = false;
  ExtentId extent_id;
  uint32_t first_block = 0;
  EntryHeader header;
  FIRN_FIELDS(disk_mask, is_extent_corrupt, extent_id, first_block, header)
};

// Every extent has the same content: the directory in block 0, and page N in block N + 1.
struct VolumeImage {
  Root root;
  Directory directory;
  std::vector<ImagePage> pages;
  std::vector<ImageEntry> entries;
  FIRN_FIELDS(root, directory, pages, entries)
};

Buffer encode_page(const ImagePage& page) {
  const Buffer fragments = encode_value(page.fragments).slice(sizeof(uint32_t));
  return seal_envelope(PageChunk::kFormat,
                       concatenate_buffers({encode_value(page.page_index), fragments}).get_span());
}

Buffer build_extent(const VolumeImage& image) {
  const Buffer content = Buffer::allocate_zeroed(kExtentBlocks * kBlockDataBytes);
  for (size_t index = 0; index <= image.pages.size() && index < kExtentBlocks; ++index) {
    const Buffer bytes =
        index == 0 ? encode_envelope(image.directory) : encode_page(image.pages[index - 1]);
    std::copy_n(bytes.data(), std::min<size_t>(bytes.size(), kBlockDataBytes),
                content.data() + (index * kBlockDataBytes));
  }
  return frame_blocks(content.get_span(), 0, kNonce, 0);
}

ListTailRequest::Reply list_entries(const VolumeImage& image, DiskId disk_id) {
  ListTailRequest::Reply reply;
  for (const ImageEntry& entry : image.entries) {
    if (((entry.disk_mask >> disk_id) & 1) == 0) {
      continue;
    }
    if (reply.extents.empty() || reply.extents.back().extent_id != entry.extent_id) {
      reply.extents.push_back({entry.extent_id, kNonce, {}, entry.is_extent_corrupt});
    }
    const Buffer header = encode_entry_header(entry.header);
    ListedRecord record{entry.first_block, static_cast<uint32_t>(header.size()), header};
    for (const OperationPiece& piece : entry.header.pieces) {
      record.record_bytes += piece.get_payload_bytes();
    }
    reply.extents.back().records.push_back(record);
  }
  return reply;
}

template <typename... Requests>
void acknowledge_requests(RpcServer& server) {
  (server.add_handler<Requests>([](Requests) -> Task<Result<typename Requests::Reply>> {
    co_return typename Requests::Reply{};
  }),
   ...);
}

void serve_image(RpcServer& server, const VolumeImage& image) {
  acknowledge_requests<ProbeDiskRequest, HeartbeatRequest, AppendRequest, WriteRootRequest,
                       PutManifestRequest, RepairExtentRequest>(server);
  server.add_handler<RelayAppendRequest>(
      [](RelayAppendRequest) -> Task<Result<RelayAppendRequest::Reply>> {
        co_return RelayAppendRequest::Reply{.progress = AppendProgress::Synced};
      });
  server.add_handler<FenceRequest>([&](FenceRequest) -> Task<Result<FenceRequest::Reply>> {
    co_return FenceRequest::Reply{.root = {{image.root.stamp, encode_envelope(image.root)}}};
  });
  server.add_handler<ListTailRequest>(
      [&](ListTailRequest request) -> Task<Result<ListTailRequest::Reply>> {
        co_return list_entries(image, request.target.disk_id);
      });
  const auto read_blocks = [extent = build_extent(image)](
                               ReadBlocksRequest request,
                               Buffer) -> Task<Result<Message<EmptyReply>>> {
    if (uint64_t{request.first_block} + request.block_count > kExtentBlocks) {
      co_return make_error(ErrorCode::InvalidArgument, "read exceeds the extent");
    }
    co_return Message<EmptyReply>{
        {}, extent.slice(request.first_block * kBlockBytes, request.block_count * kBlockBytes)};
  };
  server.add_payload_handler<ReadBlocksRequest>(read_blocks);
  // The reader repeats the parts of a batch whose reply is too short.
  server.add_payload_handler<ReadBatchRequest>(
      [read_blocks](const ReadBatchRequest& request, const Buffer& payload) {
        return read_blocks(request.reads.front(), payload);
      });
  FIRN_CHECK(server.listen(kAddress).has_value());
}

template <typename Record>
void store_record(sim::World& world, MetadataStore& metadata, const std::string& name,
                  const Record& record) {
  const auto key = get_record_key<Record>(name);
  FIRN_CHECK(world.run(metadata.compare_and_swap(key, 0, encode_record(record))).has_value());
}

VolumeRecord register_volume(sim::World& world, MetadataStore& metadata) {
  VolumeRecord record{.name = "volume",
                      .id = kVolumeId,
                      .lifecycle = VolumeLifecycle::Ready,
                      .size_bytes = kVolumeBytes,
                      .stripe_width = 3,
                      .extent_blocks = kExtentBlocks,
                      .generation = 2,
                      .columns = {{1, {{1}, {2}}}}};
  store_record(world, metadata, record.name, record);
  for (const ColumnMember& member : record.columns[0].members) {
    const DiskRecord disk{.id = member.disk_id,
                          .name = "host/disk",
                          .server_name = "host",
                          .address = kAddress,
                          .extent_blocks = kExtentBlocks};
    store_record(world, metadata, format_id(disk.id), disk);
  }
  return record;
}

}  // namespace

bool run_input(ByteSpan input) {
  const Result<VolumeImage> image = decode_value<VolumeImage>(input);
  if (!image || std::ranges::any_of(image->directory.extents, [](const DirectoryExtent& extent) {
        return extent.extent_index > kExtentIndexMax && extent.extent_index < kExtentCountMax;
      })) {
    return false;
  }
  sim::World world;
  sim::Process& process = world.add_process("host");
  MetadataStore& metadata = process.get_metadata_store();
  RpcServer server(process, make_credentials());
  serve_image(server, *image);
  const VolumeRecord record = register_volume(world, metadata);

  RpcClient rpc(process, make_credentials());
  DiskClient disks(process, metadata, rpc);
  const VolumeOptions options{.undurable_bytes_max = 16 * kKiB,
                              .undurable_operations_max = 16,
                              .buffer_segment_bytes = 8 * kKiB};
  WorkScheduler scheduler(process, options.work_slice);
  Volume volume({process, metadata, disks, options, scheduler}, record,
                WriteBuffer::create(process, "/buffer", kVolumeId, 2, options).value());
  if (!world.run(volume.recover())) {
    return false;
  }
  std::ignore = world.run(volume.read(0, 16 * kKiB));
  FIRN_CHECK(
      world.run(volume.write_zeroes(0, kVolumeBytes / 2, true, kSoleConnectionId)).has_value());
  FIRN_CHECK(world.run(volume.drain()).has_value());
  world.run(volume.write_final_checkpoint(1s));
  return true;
}

std::vector<Buffer> generate_seeds() {
  const ImagePage page{0, {std::bit_cast<uint64_t>(Fragment(0, 4, {0, 3 * kBlockDataBytes}))}};
  VolumeImage image{.root = {.volume_id = kVolumeId, .stamp = {1, 1}, .attachment_id = 1},
                    .pages = {page}};
  image.directory.extents = {{0, {1, 1}, kNonce, 0, kExtentBlocks, ExtentKind::Map}};
  image.directory.chunks = {
      {0, {{0, kBlockDataBytes}, static_cast<uint32_t>(encode_page(page).size())}}};
  image.root.tail_extent_counters = {2};
  image.root.directory = {.extent_id = {1, 1},
                          .nonce = kNonce,
                          .size = static_cast<uint32_t>(encode_envelope(image.directory).size())};
  image.entries = {
      {0b110, false, {1, 2}, 0, {kVolumeId, 1, 0, 0, {{1, 1, 2, 4, OperationKind::Write, true}}}},
      {0b010, false, {1, 2}, 1, {kVolumeId, 1, 1, 1, {{2, 1, 8, 2, OperationKind::Write, true}}}},
      {0b110, false, {1, 3}, 0, {kVolumeId, 1, 2, 1, {{3, 1, 1, 1, OperationKind::Zero, true}}}}};
  return {encode_value(image)};
}

}  // namespace firn::fuzz
