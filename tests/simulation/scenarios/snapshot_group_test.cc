// One snapshot of the volumes `log` and `data`, whose guest commits to them in turn.
#include "format/snapshot_catalog.h"
#include "metadata/snapshot_group_record.h"
#include "rpc/snapshot_group_messages.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/cross_volume_fixture.h"

namespace firn::sim {
namespace {

class SnapshotGroupTest : public CrossVolumeTest {
 protected:
  // The volumes have different agents, so that the steps reach them at different times.
  SnapshotGroupTest() {
    attach(data_volume, 1);
    tasks.spawn(run_commits());
  }

  // Writes the same counter to `log` and then to `data`. A failed write is repeated.
  Task<> run_commits() {
    for (uint32_t counter = 1;; ++counter) {
      co_await commit_counter(log_volume, client, counter);
      co_await commit_counter(data_volume, destination_client, counter);
      committed_counter = counter;
      co_await client.sleep_for(commit_interval);
    }
  }

  Task<> commit_counter(CounterVolume& target, Process& process, uint32_t counter) {
    const Buffer payload = Buffer::allocate_zeroed(kSectorBytes);
    encode_into(counter, payload.data());
    nbd::Request request{.command = nbd::Command::Write, .size = kSectorBytes};
    request.flags = nbd::kFlagFua;
    for (const TimePoint start_time = client.get_time();; co_await client.sleep_for(50ms)) {
      if (!target.connection) {
        std::ignore = co_await open_connection(target, process);
        continue;
      }
      const Result<void> written = co_await run_request(*target.connection, request, payload);
      if (written) {
        longest_commit = std::max(longest_commit, client.get_time() - start_time);
        co_return;
      }
      target.connection.reset();
    }
  }

  CreateSnapshotGroupRequest make_request(const std::string& name) {
    CreateSnapshotGroupRequest request{.request_id = client.generate_random()};
    for (const VolumeRecord& record : cluster.list_records<VolumeRecord>()) {
      if (record.name != "volume") {
        request.members.push_back({record.name, record.id, name});
      }
    }
    return request;
  }

  Task<Result<void>> create_group(CreateSnapshotGroupRequest request) {
    const auto reply = co_await cluster.call(get_controller(), request, 1min);
    FIRN_CO_RETURN_IF_ERROR(reply);
    co_return Result<void>();
  }

  Node& get_controller() { return cluster.get_node(Role::Controller, 0); }

  bool has_snapshot(const CounterVolume& target, const std::string& name) {
    const auto list = world.run(list_snapshots(cluster, target.name)).value();
    return std::ranges::count(list.snapshots, name, &SnapshotInfo::name) != 0;
  }

  uint32_t read_counter(const CounterVolume& target, const std::string& name) {
    const AttachSnapshotRequest request{target.name, name};
    CounterVolume snapshot{name, world.run(cluster.call(get_agent(0), request)).value()};
    connect(snapshot, reader);
    snapshot.connection->send_request({.command = nbd::Command::Read, .size = kSectorBytes});
    const Buffer content = world.run(snapshot.connection->receive_reply()).value().data;
    return decode_value<uint32_t>(content.get_span().first(sizeof(uint32_t))).value();
  }

  void expect_one_state(const std::string& name, uint32_t counter_min) {
    const uint32_t data_counter = read_counter(data_volume, name);
    EXPECT_GE(data_counter, counter_min) << name;
    EXPECT_THAT(read_counter(log_volume, name), testing::AnyOf(data_counter, data_counter + 1))
        << name;
  }

  ~SnapshotGroupTest() override { tasks.cancel(); }

  Process& reader = get_agent(0).get_host().add_process("reader");
  Duration commit_interval = 100us;
  uint32_t committed_counter = 0;
  Duration longest_commit{};
};

TEST_F(SnapshotGroupTest, DelaysNoFlushByTenMilliseconds) {
  world.run_for(200ms);
  longest_commit = 0ns;
  for (const char* name : {"a", "b", "c"}) {
    const uint32_t counter_min = committed_counter;
    ASSERT_TRUE(is_success(world.run(create_group(make_request(name)))));
    expect_one_state(name, counter_min);
  }
  EXPECT_LT(longest_commit, 10ms);
  EXPECT_THAT(cluster.list_records<SnapshotGroupRecord>(), testing::IsEmpty());
}

// The first attempts expire, and many commits fit between the steps of the two volumes.
TEST_F(SnapshotGroupTest, IsOneStateWithSlowController) {
  world.run_for(200ms);
  world.get_network().set_extra_delay(get_controller().get_host(), {0ms, 12ms});
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
    const uint32_t counter_min = committed_counter;
    ASSERT_TRUE(is_success(world.run(create_group(make_request(name)))));
    expect_one_state(name, counter_min);
  }
}

TEST_F(SnapshotGroupTest, CreatesAllOrNoneThroughCrashes) {
  commit_interval = 3ms;
  world.run_for(200ms);
  world.get_network().set_extra_delay(get_controller().get_host(), {0ms, 1ms});
  for (int index = 0; index < 16; ++index) {
    const std::string name = fmt::format("snapshot{}", index);
    const uint32_t counter_min = committed_counter;
    const CreateSnapshotGroupRequest request = make_request(name);
    Outcome& outcome = outcomes.emplace_back();
    tasks.spawn(store_result(create_group(request), outcome, finished));
    ASSERT_TRUE(
        world.run_until([&] { return !cluster.list_records<SnapshotGroupRecord>().empty(); }, 10s));
    world.run_for(world.draw_delay({0ms, 6ms}));
    // Without the controller, the agents must end the hold themselves.
    Node& crashed = index % 2 == 0 ? get_controller() : get_agent(index / 2 % 2);
    Cluster::kill_node(crashed);
    longest_commit = 0ns;
    world.run_for(300ms);
    EXPECT_TRUE(index % 2 != 0 || longest_commit < 10ms) << name;
    cluster.start_node(crashed);
    commit_interval = 100ms;
    world.run_for(20s);
    ASSERT_TRUE(outcome);
    EXPECT_THAT(cluster.list_records<SnapshotGroupRecord>(), testing::IsEmpty());
    const bool is_created = has_snapshot(log_volume, name);
    EXPECT_EQ(has_snapshot(data_volume, name), is_created) << name;
    EXPECT_TRUE(is_created || !*outcome) << name;
    commit_interval = 3ms;
    world.run_for(100ms);
    ASSERT_TRUE(is_success(world.run(create_group(request))));
    expect_one_state(name, counter_min);
  }
}

// N1114. The record returns as with an undetected copy of the store.
TEST_F(SnapshotGroupTest, OldRecordKeepsTheRemainderOfAGroup) {
  commit_interval = 100ms;
  uint64_t unix_seconds = 0;
  const auto create_and_delete_from_log = [&](const std::string& name) {
    CreateSnapshotGroupRequest request = make_request(name);
    request.created_unix_seconds = ++unix_seconds;
    const auto reply = world.run(cluster.call(get_controller(), request, 1min)).value();
    const auto log =
        std::ranges::find(request.members, log_volume.name, &SnapshotGroupMember::volume_name);
    ChangeSnapshotsRequest deletion{log->volume_name, log->volume_id};
    deletion.change = {SnapshotAction::Delete, reply.snapshots[log - request.members.begin()].id,
                       name};
    EXPECT_TRUE(is_success(world.run(cluster.call(get_controller(), deletion, 1min))));
    return SnapshotGroupRecord{request.request_id, request.members};
  };
  const auto resolve_group = [&](const SnapshotGroupRecord& group) {
    ASSERT_TRUE(world.get_metadata_service().compare_and_swap(
        get_record_key<SnapshotGroupRecord>("old"), 0, encode_record(group)));
    ASSERT_TRUE(
        world.run_until([&] { return cluster.list_records<SnapshotGroupRecord>().empty(); }, 20s));
  };
  const SnapshotGroupRecord group = create_and_delete_from_log("first");
  resolve_group(group);
  EXPECT_TRUE(has_snapshot(data_volume, "first"));
  for (size_t index = 0; index < kDeletedSnapshotCountMax; ++index) {
    create_and_delete_from_log(fmt::format("later{}", index));
  }
  resolve_group(group);
  EXPECT_TRUE(has_snapshot(data_volume, "first"));

  // A later group that only `data` has is still undone.
  CreateSnapshotGroupRequest partial = make_request("partial");
  partial.created_unix_seconds = ++unix_seconds;
  const SnapshotGroupRecord failed_group{partial.request_id, partial.members};
  const auto data =
      std::ranges::find(partial.members, data_volume.name, &SnapshotGroupMember::volume_name);
  partial.members = {*data};
  ASSERT_TRUE(is_success(world.run(create_group(partial))));
  resolve_group(failed_group);
  EXPECT_FALSE(has_snapshot(data_volume, "partial"));
}

TEST_F(SnapshotGroupTest, DeletesTheSnapshotOfOneVolumeAfterFailover) {
  commit_interval = 20ms;
  world.run_for(200ms);
  world.get_network().set_extra_delay(get_controller().get_host(), {1ms, 1ms});
  // Some partitions begin between the hold and the release of `data`.
  int partial_count = 0;
  for (int index = 0; index < 10; ++index) {
    const std::string name = fmt::format("snapshot{}", index);
    tasks.spawn(store_result(create_group(make_request(name)), outcomes.emplace_back(), finished));
    ASSERT_TRUE(
        world.run_until([&] { return !cluster.list_records<SnapshotGroupRecord>().empty(); }, 10s));
    world.run_for(index * 1ms);
    world.get_network().block_link(get_controller().get_host(), get_agent(1).get_host());
    world.run_for(1s);
    const bool is_complete = has_snapshot(data_volume, name);
    partial_count += has_snapshot(log_volume, name) && !is_complete ? 1 : 0;
    Cluster::kill_node(get_controller());
    world.get_network().heal_partitions();
    cluster.start_node(get_controller());
    world.run_for(15s);
    EXPECT_EQ(has_snapshot(log_volume, name), is_complete) << name;
    EXPECT_EQ(has_snapshot(data_volume, name), is_complete) << name;
  }
  EXPECT_GT(partial_count, 0);
}

}  // namespace
}  // namespace firn::sim
