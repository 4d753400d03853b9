#include "base/checksum.h"
#include "format/block.h"
#include "rpc/compaction_messages.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

constexpr TestRecord kSource{1, 0, 15};
constexpr TestRecord kDestination{2};

class CompactionTest : public testing::Test, protected TestCluster {
 protected:
  CompactionTest() { store_source(); }
  explicit CompactionTest(TestRecord source) : source_(source) {
    add_server(kGiB, kExtentBlocksMax);
    store_source();
  }

  void store_source() {
    create_column(1);
    append_to_servers({0}, source_);
  }

  CompactRequest make_request(std::vector<SourceRange> ranges, uint32_t first_block = 0) const {
    return {get_target(0),
            kDestination.get_extent_id(),
            kDestination.get_nonce(),
            first_block,
            {kSource.get_extent_id(), kSource.get_nonce(), std::move(ranges)}};
  }

  Result<Message<EmptyReply>> read_destination(uint32_t first_block, uint32_t block_count) {
    const ReadBlocksRequest request{servers[0].disk_id, kTestColumnId, kDestination.get_extent_id(),
                                    first_block, block_count};
    return world.run(rpc.call_with_payload(servers[0].options.listen_address, request, {}));
  }

  void expect_stored(const CompactRequest& request, const Result<CompactRequest::Reply>& reply) {
    ASSERT_TRUE(is_success(reply));
    BufferChain parts;
    const Buffer payload = source_.make_payload();
    for (const SourceRange& range : request.source.ranges) {
      parts.push_back(payload.slice(range.offset, range.size));
    }
    const Buffer expected = concatenate_buffers(parts);
    EXPECT_EQ(reply->checksum, compute_checksum(expected.get_span()));
    const auto blocks =
        read_destination(request.first_block, get_record_block_count(expected.size()));
    ASSERT_TRUE(is_success(blocks));
    const Buffer actual = Buffer::allocate(expected.size());
    ASSERT_TRUE(is_success(extract_data(blocks->payload.get_span(), request.nonce,
                                        request.first_block, 0, actual.get_span())));
    EXPECT_TRUE(std::ranges::equal(expected.get_span(), actual.get_span()));
  }

  void expect_declined(const CompactRequest& request) {
    const auto reply = call(0, request);
    ASSERT_TRUE(is_success(reply));
    EXPECT_EQ(reply->checksum, std::nullopt);
    EXPECT_TRUE(has_error_code(read_destination(0, 1), ErrorCode::NotFound));
  }

  TestRecord source_ = kSource;
};

TEST_F(CompactionTest, RecordSurvivesPowerLoss) {
  const CompactRequest request = make_request({{100, 512}, {4000, 1024}, {50'000, 9000}});
  const auto reply = call(0, request);
  servers[0].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
  restart_server(0);
  expect_stored(request, reply);
}

TEST_F(CompactionTest, ReadsSmallGapsAndSkipsLargeOnes) {
  const uint64_t previous_bytes = probe_disk(0).read_bytes;
  ASSERT_TRUE(is_success(
      call(0, make_request({{0, 8}, {2 * kBlockDataBytes, 8}, {14 * kBlockDataBytes, 8}}))));
  EXPECT_EQ(probe_disk(0).read_bytes - previous_bytes, 4 * kBlockBytes);
}

class LargeCompactionTest : public CompactionTest {
 protected:
  LargeCompactionTest() : CompactionTest({kSource.extent_counter, 0, 400}) {}
};

TEST_F(LargeCompactionTest, ReadsABlockOnceIfConsecutiveReadsNeedIt) {
  // Each range starts in the last block of its predecessor. The third exceeds the size of a read.
  const CompactRequest request =
      make_request({{100, 100 * kBlockDataBytes},
                    {(100 * kBlockDataBytes) + 200, 8},
                    {(100 * kBlockDataBytes) + 300, 140 * kBlockDataBytes},
                    {(240 * kBlockDataBytes) + 400, 8},
                    {(240 * kBlockDataBytes) + 500, kBlockDataBytes},
                    {390 * kBlockDataBytes, 8}});
  const uint64_t previous_bytes = probe_disk(0).read_bytes;
  const auto reply = call(0, request);
  EXPECT_EQ(probe_disk(0).read_bytes - previous_bytes, 243 * kBlockBytes);
  expect_stored(request, reply);
}

TEST_F(CompactionTest, PipelinedRequestsAreAdmittedInOrder) {
  std::vector<CompactRequest> requests;
  std::vector<std::shared_ptr<std::optional<Result<CompactRequest::Reply>>>> replies;
  for (uint32_t index = 0; index < 16; ++index) {
    requests.push_back(make_request({{index * 100, 50}, {55'000 + index, 50}}, index));
    replies.push_back(start_request(send(0, requests.back())));
  }
  world.run_for(1s);
  for (size_t index = 0; index < requests.size(); ++index) {
    expect_stored(requests[index], replies[index]->value());
  }
}

TEST_F(CompactionTest, DeclinesMissingAndCorruptSources) {
  CompactRequest request = make_request({{0, 512}});
  ++request.source.nonce;
  expect_declined(request);
  request.source = {{1, 9}, kSource.get_nonce(), {{0, 512}}};
  expect_declined(request);
  expect_declined(make_request({{15 * kBlockDataBytes, 512}}));

  corrupt_block(0, kSource.extent_counter, 1);
  expect_declined(make_request({{4000, 512}}));
  request = make_request({{0, 512}, {2 * kBlockDataBytes, 512}});
  expect_stored(request, call(0, request));
}

TEST_F(CompactionTest, JoiningMemberReadsTheSourceFromAnActiveMember) {
  const size_t joining = add_joining_server();
  CompactRequest request = make_request({{512, 1024}, {13 * kBlockDataBytes, 4096}});
  const auto active_reply = call(0, request);
  expect_stored(request, active_reply);
  request.target = get_target(joining);
  EXPECT_EQ(call(joining, request).value().checksum, active_reply.value().checksum);
  EXPECT_FALSE(verify_record(joining, kSource));
}

TEST_F(CompactionTest, JoiningMemberDeclinesCorruptAndMissingSourcesOfAnActiveMember) {
  const size_t joining = add_joining_server();
  corrupt_block(0, kSource.extent_counter, 0);
  CompactRequest request = make_request({{512, 1024}});
  request.target = get_target(joining);
  EXPECT_EQ(call(joining, request).value().checksum, std::nullopt);
  ++request.source.extent_id.counter;
  EXPECT_EQ(call(joining, request).value().checksum, std::nullopt);
}

TEST_F(CompactionTest, FenceDuringSourceReadRejectsRequest) {
  servers[0].disk.stall(1s);
  const auto reply = start_request(send(0, make_request({{0, 512}})));
  world.run_for(100ms);
  ++state.generation;
  ASSERT_TRUE(is_success(call(0, FenceRequest{get_target(0)})));
  world.run_for(1s);
  EXPECT_EQ(reply->value().value().status.newer_state.value().generation, 2);
  EXPECT_EQ(reply->value().value().checksum, std::nullopt);
  EXPECT_TRUE(has_error_code(read_destination(0, 1), ErrorCode::NotFound));
}

TEST_F(CompactionTest, AppliesExtentRulesOfAppend) {
  EXPECT_TRUE(has_error_code(call(0, make_request({{0, 512}}, 1)), ErrorCode::Conflict));
  ASSERT_TRUE(
      is_success(call(0, PutManifestRequest{get_target(0), make_manifest(1, 3, {kSource})})));
  EXPECT_TRUE(has_error_code(call(0, make_request({{0, 512}})), ErrorCode::Conflict));
}

TEST_F(CompactionTest, RejectsInvalidRanges) {
  const std::vector<std::vector<SourceRange>> cases = {
      {}, {{0, 0}}, {{0, 10}, {9, 10}}, {{16 * kBlockDataBytes, 1}}, {{0xffff'ffff, 2}}};
  for (const std::vector<SourceRange>& ranges : cases) {
    EXPECT_TRUE(has_error_code(call(0, make_request(ranges)), ErrorCode::InvalidArgument));
  }
}

}  // namespace
}  // namespace firn::storage
