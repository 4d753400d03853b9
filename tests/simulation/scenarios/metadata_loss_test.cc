// Attachments whose metadata store is lost and rebuilt.
#include "agent/ownership.h"
#include "controller/disk_administration.h"
#include "controller/label_publisher.h"
#include "controller/metadata_rebuild.h"
#include "simulation/cluster/migration.h"
#include "simulation/scenarios/scenario.h"
#include "volume/volume.h"

namespace firn::sim {
namespace {

class MetadataLossTest : public testing::Test, protected Scenario {
 protected:
  MetadataLossTest() : Scenario(get_default_options(3)) { world.run_for(2s); }

  void restart_node(Node& node) {
    Cluster::kill_node(node);
    cluster.start_node(node);
  }

  void erase_and_rebuild_metadata() {
    world.get_metadata_service().erase_values();
    for (size_t index = 0; index < 3; ++index) {
      restart_node(get_server(index));
    }
    world.run(cluster.wait_until_registered());
    Process& client = cluster.get_client();
    const auto report =
        world.run(rebuild_metadata(client, client.get_metadata_store(), cluster.get_rpc(), {}));
    ASSERT_TRUE(report.value().restored_volumes.at(0).is_attached());
  }

  Node& owner = get_agent(0);
};

TEST_F(MetadataLossTest, StoppedAgentResumesWithItsUndurableWrites) {
  world.get_network().isolate_host(owner.get_host());
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  Cluster::kill_node(owner);
  world.get_network().heal_partitions();
  erase_and_rebuild_metadata();
  cluster.start_node(owner);
  EXPECT_TRUE(verify_and_sync(guest));
  EXPECT_TRUE(verify_recovery());
}

TEST_F(MetadataLossTest, RunningWriterIsFencedAndResumesInANewGeneration) {
  guest.allow_end();
  world.get_network().isolate_host(owner.get_host());
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  erase_and_rebuild_metadata();
  const Generation rebuilt_generation = volume.read_record().generation;
  world.get_network().heal_partitions();
  world.run_for(10s);
  EXPECT_TRUE(verify_and_sync(guest));
  EXPECT_GT(world.run(guest.get_status()).value().generation, rebuilt_generation);
  EXPECT_TRUE(verify_recovery());
}

TEST_F(MetadataLossTest, SourceResumesIfTheDestinationWroteNoCheckpoint) {
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  Migration migration(cluster, volume, guest, get_agent(1));
  ASSERT_TRUE(is_success(world.run(migration.open_destination())));
  Guest& successor = *world.run(migration.switch_over()).value();
  ASSERT_TRUE(is_success(world.run(successor.wait_until_idle(1s))));
  successor.submit_request({nbd::Command::Write, 8, 8});
  ASSERT_TRUE(world.run_until([&] { return !migration.is_pending(); }, 5s));
  ASSERT_EQ(volume.get_guest(), &successor);
  volume.allow_ends();
  Cluster::kill_node(owner);
  erase_and_rebuild_metadata();
  volume.follow_replaced_metadata();
  cluster.start_node(owner);
  ASSERT_EQ(volume.get_guest(), &guest);
  ASSERT_TRUE(verify_and_sync(guest));
  EXPECT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  EXPECT_FALSE(world.run(successor.wait_until_idle(10s)));
  EXPECT_TRUE(verify_recovery());
}

TEST_F(MetadataLossTest, DeletedParentRemainsForACloneWithoutALabel) {
  guest.submit_request({nbd::Command::Write, 0, kSectorsPerMiB});
  ASSERT_TRUE(verify_and_sync(guest));
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  const VolumeRecord parent = volume.read_record();
  const ChangeSnapshotsRequest snapshot{
      parent.name, parent.id, {SnapshotAction::Create, 0, "a", 1}};
  Node& controller = cluster.get_node(Role::Controller, 0);
  const SnapshotId snapshot_id = world.run(cluster.call(controller, snapshot)).value().snapshot->id;
  CreateVolumeRequest creation{.name = "clone", .size_bytes = parent.size_bytes, .stripe_width = 3};
  creation.origin = {
      .volume_id = parent.id, .volume_name = parent.name, .snapshot_id = snapshot_id};
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
  // The record that a rebuild derives. The auditor then ignores the replicas of the first column.
  const auto remove_label = [](VolumeRecord& record) -> Result<void> {
    record.origin.reset();
    record.layout_seed = 0;
    record.column_version_min = record.columns[0].version + 1;
    record.columns[0] = {.version = 0};
    return {};
  };
  MetadataStore& metadata = cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(world.run(update_volume(metadata, "clone", remove_label))));
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(DeleteVolumeRequest{parent.name}))));
  world.run_for(1min);
  EXPECT_TRUE(is_success(world.run(get_volume(metadata, get_retired_name(parent.id)))));
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(DeleteVolumeRequest{"clone"}))));
  world.run_for(1min);
  EXPECT_TRUE(cluster.list_records<VolumeRecord>().empty());
}

// The three servers of the last column are lost together with the store.
class LostColumnTest : public testing::Test, protected Scenario {
 protected:
  LostColumnTest() : Scenario(get_default_options(7), 16 * kMiB) {}

  void SetUp() override {
    for (uint32_t index = 0; index < 16; ++index) {
      guest.submit_request({nbd::Command::Write, index * kSectorsPerMiB, kSectorsPerMiB});
    }
    ASSERT_TRUE(verify_and_sync(guest));
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    world.run_for(10s);
    const ColumnMembership column = volume.read_record().columns.back();
    Cluster::kill_node(cluster.get_node(Role::Controller, 0));
    ASSERT_NO_FATAL_FAILURE(prepare_disks());
    world.get_metadata_service().erase_values();
    for (size_t index = 0; index < 7; ++index) {
      Node& server = get_server(index);
      Cluster::kill_node(server);
      if (column.find_member(server.disk_ids[0]) != nullptr) {
        lost_servers.push_back(&server);
      } else {
        cluster.start_node(server);
      }
    }
    for (size_t index = 0; index < 2; ++index) {
      Cluster::kill_node(get_agent(index));
      cluster.start_node(get_agent(index));
    }
    world.run_for(5s);
    for (const Node* server : lost_servers) {
      const RebuildReport report = run_rebuild();
      ASSERT_EQ(report.deferred_volumes.size(), 1);
      ASSERT_TRUE(report.required_disk_ids.contains(server->disk_ids[0]));
      ASSERT_TRUE(is_success(world.run(declare_disk_lost(metadata, server->disk_ids[0], true))));
    }
    ASSERT_TRUE(run_rebuild().is_complete);
    cluster.start_node(cluster.get_node(Role::Controller, 0));
    world.run_for(1min);
  }

  virtual void prepare_disks() {}

  RebuildReport run_rebuild() {
    return world.run(rebuild_metadata(cluster.get_client(), metadata, cluster.get_rpc(), {}))
        .value();
  }

  Result<SalvageVolumeRequest::Reply> salvage_volume() {
    const CreateVolumeRequest creation{.name = "copy", .size_bytes = 16 * kMiB};
    FIRN_RETURN_IF_ERROR(world.run(cluster.call_controller(creation)));
    return world.run(cluster.call(get_agent(1), SalvageVolumeRequest{"volume", "copy"}));
  }

  MetadataStore& metadata = cluster.get_client().get_metadata_store();
  std::vector<Node*> lost_servers;
};

TEST_F(LostColumnTest, AttachFailsAndSalvageCopiesTheOtherColumns) {
  EXPECT_FALSE(world.run(volume.attach_volume(get_agent(1), false)));
  const auto reply = salvage_volume();
  ASSERT_TRUE(is_success(reply));
  EXPECT_GT(reply->copied_bytes, 8 * kMiB);
  EXPECT_LT(reply->copied_bytes, 16 * kMiB);
}

// Without their records, the disks are those of servers that the rebuild did not know.
TEST_F(LostColumnTest, ColumnIsRestoredWhenItsServersAppear) {
  ASSERT_TRUE(is_success(salvage_volume()));
  const auto mark_outdated = [](VolumeRecord& record) -> Result<void> {
    record.is_outdated = true;
    return {};
  };
  ASSERT_TRUE(is_success(world.run(update_volume(metadata, "volume", mark_outdated))));
  ASSERT_TRUE(run_rebuild().is_complete);
  const RecordMutation<DiskRecord> remove_record = [](std::optional<DiskRecord>& record) {
    record.reset();
    return Result<void>();
  };
  for (Node* server : lost_servers) {
    ASSERT_TRUE(is_success(
        world.run(update_record(metadata, format_id(server->disk_ids[0]), remove_record))));
    cluster.start_node(*server);
    world.run_for(1min);
  }
  ASSERT_TRUE(wait_until_repaired());
  EXPECT_TRUE(verify_recovery());
}

struct WideningRemains {
  bool is_label_older = false;  // It does not count the lost column.
  bool has_unused_replica = false;
};

// A widening has added the lost column.
class LostAddedColumnTest : public LostColumnTest,
                            public testing::WithParamInterface<WideningRemains> {
 protected:
  static constexpr uint32_t kAbortedVersion = 9;

  template <typename Request>
  void call_disk(DiskId disk_id, Request request) {
    Node& server = *std::ranges::find(cluster.get_nodes(), std::vector{disk_id}, &Node::disk_ids);
    ASSERT_TRUE(is_success(world.run(cluster.call(server, std::move(request)))));
  }

  void prepare_disks() override {
    VolumeRecord record = volume.read_record();
    for (ColumnMembership& column : record.columns) {
      column.version = record.column_version_min = kAbortedVersion + 1;
    }
    const ColumnId lost_id{record.id, static_cast<uint32_t>(record.columns.size() - 1)};
    VolumeRecord labeled = record;
    if (GetParam().is_label_older) {
      labeled.columns.pop_back();
      labeled.column_version_min = 0;
    }
    const VolumeLabel label =
        make_volume_label(labeled, world.get_metadata_service().list_values("").revision + 1);
    std::set<DiskId> remaining_ids;
    for (const ReplicaTarget& target : list_replica_targets(record)) {
      call_disk(target.disk_id, HeartbeatRequest{target});
      if (target.column_id.index < kLabeledColumnCount) {
        call_disk(target.disk_id, PutLabelRequest{target.disk_id, target.column_id, label});
      }
      if (record.columns.back().find_member(target.disk_id) == nullptr) {
        remaining_ids.insert(target.disk_id);
      }
    }
    if (GetParam().has_unused_replica) {
      ColumnMembership aborted = record.columns.back();
      aborted.version = kAbortedVersion;
      const DiskId disk_id = aborted.members[0].disk_id = *remaining_ids.begin();
      CreateColumnRequest request{{disk_id, lost_id, {0, aborted}}};
      request.root.emplace().bytes = encode_envelope(Root());
      call_disk(disk_id, request);
    }
  }
};

TEST_P(LostAddedColumnTest, SalvageCopiesTheOtherColumns) {
  const VolumeRecord record = volume.read_record();
  EXPECT_FALSE(record.is_outdated);
  EXPECT_TRUE(record.columns.back().members.empty());
  EXPECT_EQ(run_rebuild().current_volume_count, 1);
  EXPECT_FALSE(world.run(volume.attach_volume(get_agent(1), false)));
  const auto reply = salvage_volume();
  ASSERT_TRUE(is_success(reply));
  EXPECT_GT(reply->copied_bytes, 8 * kMiB);
  EXPECT_LT(reply->copied_bytes, 16 * kMiB);
  EXPECT_TRUE(is_success(world.run(cluster.call_controller(DeleteVolumeRequest{"volume"}))));
}

INSTANTIATE_TEST_SUITE_P(Remains, LostAddedColumnTest,
                         testing::Values(WideningRemains{true, false}, WideningRemains{false, true},
                                         WideningRemains{true, true}));

// An agent usually closes the connection first, so this test uses the writer directly.
TEST_F(MetadataLossTest, BufferCannotResumeAfterRefusedWrite) {
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  Process& process = world.add_process("writer");
  MetadataStore& metadata = process.get_metadata_store();
  RpcClient rpc(process, cluster.get_client_credentials());
  DiskClient disks(process, metadata, rpc);
  const VolumeOptions options;
  WorkScheduler scheduler(process, options.work_slice);
  const VolumeRecord record = volume.read_record();
  const auto fence_and_open_buffer = [&](bool writes_after_fence) {
    {
      const VolumeRecord claimed = world.run(claim_generation(metadata, "volume")).value();
      Volume writer(
          {process, metadata, disks, options, scheduler}, claimed,
          WriteBuffer::create(process, "/buffer", record.id, claimed.generation, options).value());
      EXPECT_TRUE(is_success(world.run(writer.recover())));
      EXPECT_TRUE(
          is_success(world.run(writer.write_zeroes(0, kSectorBytes, false, kSoleConnectionId))));
      writer.fail({ErrorCode::Fenced, "a rebuild has fenced the writer"});
      if (writes_after_fence) {
        EXPECT_FALSE(world.run(writer.write_zeroes(0, kSectorBytes, false, kSoleConnectionId)));
      }
    }
    world.run_for(1s);
    return WriteBuffer::open(process, "/buffer", record.id, volume.read_record().generation,
                             record.size_bytes);
  };
  EXPECT_TRUE(is_success(fence_and_open_buffer(false)));
  EXPECT_TRUE(has_error_code(fence_and_open_buffer(true), ErrorCode::Corrupt));
}

}  // namespace
}  // namespace firn::sim
