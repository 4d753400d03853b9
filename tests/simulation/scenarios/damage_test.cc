// Missing and corrupt copies: in the log's tail on one replica, and beyond the promises on all.
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include <algorithm>

#include "controller/volume_rename.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kDamagedSector = 3001;

// Returns the number of copies that it found.
size_t corrupt_sector(Disk& disk, const SectorImage& image, uint32_t sector) {
  const Buffer pattern = encode_sectors(image[sector], sector, 1).slice(0, 16);
  size_t copy_count = 0;
  for (const uint64_t offset : disk.list_written_offsets()) {
    const Buffer block = disk.read_bytes(offset, Disk::kBlockBytes);
    if (const size_t position =
            as_string_view(block.get_span()).find(as_string_view(pattern.get_span()));
        position != std::string_view::npos) {
      disk.corrupt_byte(offset + position);
      ++copy_count;
    }
  }
  return copy_count;
}

class UnreadableSectorTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(is_success(world_.run(scenario_.guest.write_sequentially(1s))));
    ASSERT_TRUE(is_success(world_.run(scenario_.volume.detach_volume())));
    image_ = scenario_.guest.get_history().get_applied_image();
    for (size_t index = 0; index < 3; ++index) {
      ASSERT_GE(corrupt_sector(*scenario_.get_server(index).disks[0], image_, kDamagedSector), 1);
    }
  }

  // Bypasses the history, for which an unreadable sector is a violation.
  std::unique_ptr<NbdConnection> attach_and_connect(const std::string& name) {
    const auto reply =
        world_.run(scenario_.cluster.call(agent_, AttachVolumeRequest{name})).value();
    return world_
        .run(NbdConnection::connect(*agent_.guest_process, reply.socket_path, reply.export_name))
        .value();
  }

  NbdReply read_sectors(NbdConnection& connection, uint32_t first_sector, uint32_t sector_count) {
    connection.send_request({.command = nbd::Command::Read,
                             .offset = first_sector * kSectorBytes,
                             .size = static_cast<uint32_t>(sector_count * kSectorBytes)});
    return world_.run(connection.receive_reply()).value();
  }

  Scenario scenario_{Scenario::get_default_options(3)};
  World& world_ = scenario_.world;
  Node& agent_ = scenario_.get_agent(1);
  SectorImage image_;
};

TEST_F(UnreadableSectorTest, ReadFailsWithEioAndStatusNamesTheRange) {
  const std::unique_ptr<NbdConnection> connection = attach_and_connect("volume");
  EXPECT_EQ(read_sectors(*connection, kDamagedSector, 1).status, nbd::Status::Io);
  EXPECT_THAT(decode_sectors(read_sectors(*connection, 0, 2048).data.get_span(), 0),
              testing::ElementsAreArray(image_.data(), 2048));
  const Result<ClusterHealth> health = world_.run(scenario_.cluster.get_health());
  EXPECT_EQ(health->health, Health::Error);
  EXPECT_THAT(health->problems.front().volumes, testing::ElementsAre("volume"));
  EXPECT_THAT(health->volumes.front().status->unreadable_ranges,
              testing::ElementsAre(ByteRange{kDamagedSector * kSectorBytes, kSectorBytes}));
}

TEST_F(UnreadableSectorTest, SalvageCopiesTheRestAndListsWhatIsMissing) {
  const CreateVolumeRequest creation{.name = "copy", .size_bytes = 4 * kMiB};
  ASSERT_TRUE(is_success(world_.run(scenario_.cluster.call_controller(creation))));
  const auto reply =
      world_.run(scenario_.cluster.call(agent_, SalvageVolumeRequest{"volume", "copy"}));
  ASSERT_TRUE(is_success(reply));
  EXPECT_FALSE(reply->log_truncated);
  ASSERT_EQ(reply->missing_ranges.size(), 1);
  const ByteRange missing = reply->missing_ranges.front();
  EXPECT_LT(kDamagedSector * kSectorBytes - missing.offset, missing.size);
  EXPECT_LE(missing.size, 8 * kKiB);

  std::fill_n(image_.begin() + missing.offset / kSectorBytes, missing.size / kSectorBytes, 0);
  const NbdReply content = read_sectors(*attach_and_connect("copy"), 0, image_.size());
  EXPECT_EQ(decode_sectors(content.data.get_span(), 0), image_);
}

// The parameter says whether another volume gets the old name.
class RenamedSalvageTest : public UnreadableSectorTest, public testing::WithParamInterface<bool> {};

TEST_P(RenamedSalvageTest, ContinuesAfterADamagedBlock) {
  for (const char* name : {"copy", "other"}) {
    const CreateVolumeRequest creation{.name = name, .size_bytes = 4 * kMiB};
    ASSERT_TRUE(is_success(world_.run(scenario_.cluster.call_controller(creation))));
  }
  MetadataStore& metadata = scenario_.cluster.get_client().get_metadata_store();
  const VolumeRecord other = world_.run(get_volume(metadata, "other")).value();
  std::optional<Result<SalvageVolumeRequest::Reply>> reply;
  Condition salvage_finished;
  TaskScope salvage;
  const auto start_and_rename = [&]() -> Task<Result<VolumeRecord>> {
    const SalvageVolumeRequest request{"volume", "copy"};
    salvage.spawn(store_result(scenario_.cluster.call(agent_, request), reply, salvage_finished));
    Result<VolumeRecord> record;
    while (record && !record->is_salvaging()) {
      record = co_await get_volume(metadata, "volume");
    }
    record = co_await rename_volume(metadata, record.value(), "renamed");
    if (record && GetParam()) {
      record = co_await rename_volume(metadata, other, "volume");
    }
    co_return record;
  };
  ASSERT_TRUE(is_success(world_.run(start_and_rename())));
  ASSERT_FALSE(reply);
  world_.run(salvage.join());
  ASSERT_TRUE(is_success(reply.value()));
  EXPECT_EQ(reply.value()->missing_ranges.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(NameReuse, RenamedSalvageTest, testing::Bool());

// The parameter is the time in ms from the request for a snapshot to the last write. The range
// covers every step of the snapshot's checkpoint (N1300).
class CheckpointDamageTest : public testing::TestWithParam<int>, protected Scenario {
 protected:
  CheckpointDamageTest() : Scenario(get_default_options(3), 4 * kMiB, FlushMode::Durable) {}
};

TEST_P(CheckpointDamageTest, DamageOfEveryCopyOfTheLastWriteNeverServesOldData) {
  guest.submit_request({nbd::Command::Write, kDamagedSector, 1});
  ASSERT_TRUE(verify_and_sync(guest));
  for (size_t index = 0; index < 3; ++index) {
    get_server(index).disks[0]->get_conditions().latency = {10ms, 10ms};
  }
  const SnapshotChange change{
      .action = SnapshotAction::Create, .snapshot_name = "first", .request_id = 1};
  std::optional<Result<SnapshotState>> state;
  Condition created;
  TaskScope creation;
  creation.spawn(
      store_result(change_snapshots(cluster, volume.read_record(), change), state, created));
  world.run_for(GetParam() * 1ms);
  guest.submit_request({nbd::Command::Write, kDamagedSector, 1, /*force_unit_access=*/true});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(10s))));
  world.run(creation.join());
  ASSERT_TRUE(is_success(state.value()));
  world.run_for(200ms);
  const SectorImage image = guest.get_history().get_applied_image();
  Cluster::cut_power(get_agent(0));
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_GE(corrupt_sector(*get_server(index).disks[0], image, kDamagedSector), 1);
  }
  const AttachVolumeRequest request{.name = "volume", .force = true};
  const auto reply = world.run(cluster.call(get_agent(1), request));
  if (!reply) {
    EXPECT_EQ(reply.error().code, ErrorCode::DataLoss);
    return;
  }
  // The checkpoint's map contains the write.
  const std::unique_ptr<NbdConnection> connection =
      world
          .run(NbdConnection::connect(*get_agent(1).guest_process, reply->socket_path,
                                      reply->export_name))
          .value();
  connection->send_request({.command = nbd::Command::Read,
                            .offset = kDamagedSector * kSectorBytes,
                            .size = kSectorBytes});
  EXPECT_EQ(world.run(connection->receive_reply()).value().status, nbd::Status::Io);
}

INSTANTIATE_TEST_SUITE_P(WriteDelays, CheckpointDamageTest, testing::Range(0, 200, 10));

// Recovery rewrites the entries that server0 does not list, and reads them from any member.
class IncompleteTailTest : public testing::Test, protected Scenario {
 protected:
  static constexpr uint32_t kWriteCount = 24;
  static constexpr uint32_t kWriteSectors = 8;

  explicit IncompleteTailTest(size_t server_count = 3) : Scenario(get_tail_options(server_count)) {}

  static ClusterOptions get_tail_options(size_t server_count) {
    ClusterOptions options = get_default_options(server_count);
    options.volume.replication = ReplicationMode::FanOut;
    options.volume.redirect_deadline_min = 1s;
    options.volume.entry_delay = 1ms;  // Each write of write_tail() gets an entry.
    return options;
  }

  void write_tail() {
    for (uint32_t index = 0; index < kWriteCount; ++index) {
      guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
      ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
      world.run_for(5ms);
    }
  }

  std::vector<std::string> recover_and_list_damage_warnings() {
    const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
    spdlog::set_level(spdlog::level::warn);
    EXPECT_TRUE(verify_recovery());
    EXPECT_EQ(volume.get_guest()->get_history().get_base_image(),
              guest.get_history().get_applied_image());
    world.run_for(1s);
    std::vector<std::string> warnings = sink->last_formatted();
    std::erase_if(warnings,
                  [](const std::string& line) { return !line.contains("no valid copy"); });
    return warnings;
  }
};

TEST_F(IncompleteTailTest, EntriesInFlightAreNotReportedAsDamage) {
  world.get_network().block_link(get_agent(0).get_host(), get_server(0).get_host());
  write_tail();
  EXPECT_THAT(recover_and_list_damage_warnings(), testing::IsEmpty());
}

// With a whole column beside the others, the writer itself has no reason to change a membership.
struct WideIncompleteTailTest : IncompleteTailTest {
  WideIncompleteTailTest() : IncompleteTailTest(6) {}
};

TEST_F(WideIncompleteTailTest, SilentMemberIsAbsentBeforeTheRecoveredVolumeServes) {
  Cluster::kill_node(cluster.get_node(Role::Controller, 0));
  world.get_network().block_link(get_agent(0).get_host(), get_server(0).get_host());
  world.get_network().block_link(get_agent(1).get_host(), get_server(0).get_host());
  write_tail();
  ASSERT_EQ(volume.read_record().columns[0].count_members(MemberState::Active), 3);
  Cluster::cut_power(get_agent(0));
  ASSERT_TRUE(is_success(world.run(volume.attach_volume(get_agent(1), true))));
  for (const ColumnMembership& column : volume.read_record().columns) {
    const ColumnMember* member = column.find_member(get_server(0).disk_ids[0]);
    EXPECT_TRUE(member == nullptr || member->state == MemberState::Absent);
  }
}

TEST_F(IncompleteTailTest, CorruptEntriesAreReportedAndRewritten) {
  // Without the replies of server0, no entry's watermark shows that an earlier one was saved.
  world.get_network().block_link(get_server(0).get_host(), get_agent(0).get_host());
  write_tail();
  world.run_for(20ms);  // The agent may still hold the last entry.
  for (uint32_t index = 0; index < kWriteCount; ++index) {
    ASSERT_GE(corrupt_sector(*get_server(0).disks[0], guest.get_history().get_applied_image(),
                             index * kWriteSectors),
              1);
  }
  EXPECT_THAT(recover_and_list_damage_warnings(),
              testing::AllOf(testing::Not(testing::IsEmpty()),
                             testing::Each(testing::HasSubstr("server0"))));
  EXPECT_TRUE(wait_until_repaired());
}

}  // namespace
}  // namespace firn::sim
