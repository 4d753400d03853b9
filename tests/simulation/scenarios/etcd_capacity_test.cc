// The load that operations put on a metadata store of limited capacity.
#include "client/history_confirmation.h"
#include "client/record_confirmation.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr size_t kServerCount = 24;
constexpr size_t kDisksPerServer = 4;

ClusterOptions get_wide_options() {
  ClusterOptions options = Scenario::get_default_options(kServerCount);
  options.disks_per_server = kDisksPerServer;
  options.controller_count = 2;
  options.saves_history = true;
  return options;
}

class EtcdCapacityTest : public testing::Test, protected Scenario {
 protected:
  EtcdCapacityTest() : Scenario(get_wide_options()) { world.run_for(10s); }

  // Returns the requests during `operation` and after it, less those of the idle cluster.
  int64_t count_added_requests(const std::function<void()>& operation) {
    constexpr Duration kWindow = 10s;  // A multiple of the daemons' intervals.
    const size_t first_count = etcd.get_request_count();
    world.run_for(kWindow);
    const size_t second_count = etcd.get_request_count();
    const TimePoint end_time = cluster.get_client().get_time() + kWindow;
    operation();
    world.run_for(end_time - cluster.get_client().get_time());
    return static_cast<int64_t>((etcd.get_request_count() - second_count) -
                                (second_count - first_count));
  }

  static CreateVolumeRequest make_creation(size_t index) {
    return {.name = fmt::format("new{}", index), .size_bytes = 4 * kMiB};
  }

  // Returns the number of failures.
  size_t create_volumes_concurrently(size_t count, Duration retry_duration) {
    size_t failure_count = 0;
    const auto create_volume = [&](size_t index) -> Task<Result<void>> {
      const CreateVolumeRequest request = make_creation(index);
      const auto reply = co_await cluster.call_controller(request, retry_duration);
      failure_count += reply ? 0 : 1;
      co_return {};
    };
    EXPECT_TRUE(world.run(run_in_parallel(count, count, create_volume)));
    return failure_count;
  }

  bool has_unfinished_creation() const {
    return std::ranges::count(cluster.list_records<VolumeRecord>(), VolumeLifecycle::Creating,
                              &VolumeRecord::lifecycle) != 0;
  }

  MetadataService& etcd = world.get_metadata_service();
};

// Each bound is below the stripe width of 96. The servers of two columns renew their tokens.
TEST_F(EtcdCapacityTest, CreationCostsFewRequests) {
  const auto create_volume = [&] {
    ASSERT_TRUE(is_success(world.run(cluster.call_controller(make_creation(0)))));
  };
  EXPECT_LE(count_added_requests(create_volume), 60);
}

TEST_F(EtcdCapacityTest, ForcedAttachCostsFewRequests) {
  const auto attach_volume = [&] {
    Process& client = cluster.get_client();
    ASSERT_TRUE(is_success(world.run(
        get_confirmed_volume(client, client.get_metadata_store(), cluster.get_rpc(), "volume"))));
    ASSERT_TRUE(verify_recovery());
  };
  EXPECT_LE(count_added_requests(attach_volume), 80);
}

TEST_F(EtcdCapacityTest, ConfirmationByAMajorityCostsFewRequests) {
  const auto confirm_store = [&] {
    Process& client = cluster.get_client();
    ASSERT_TRUE(is_success(world.run(
        confirm_history(client, client.get_metadata_store(), make_history_query(cluster.get_rpc()),
                        make_majority_quorum(cluster.list_records<DiskRecord>())))));
  };
  EXPECT_LT(count_added_requests(confirm_store), kServerCount / 2);
}

TEST_F(EtcdCapacityTest, IdleClusterCostsLessThanARequestPerServerAndSecond) {
  const size_t first_count = etcd.get_request_count();
  world.run_for(1min);
  EXPECT_LE(etcd.get_request_count() - first_count, 60 * kServerCount);
}

TEST_F(EtcdCapacityTest, ConcurrentCreationsFinishOnASlowStore) {
  etcd.get_conditions().service_time = 4ms;
  EXPECT_EQ(create_volumes_concurrently(200, 30s), 0);
  EXPECT_FALSE(has_unfinished_creation());
}

// N1391.
TEST_F(EtcdCapacityTest, ClonesOfAHungAgentDelayNoOtherCreation) {
  const VolumeRecord parent = volume.read_record();
  const SnapshotChange change{
      .action = SnapshotAction::Create, .snapshot_id = 1, .snapshot_name = "base"};
  ASSERT_TRUE(is_success(world.run(change_snapshots(cluster, parent, change))));
  get_agent(0).process.pause();
  const auto create_clone = [&](size_t index) -> Task<> {
    CreateVolumeRequest request = make_creation(index);
    request.origin.emplace();
    request.origin->volume_name = parent.name;
    request.origin->volume_id = parent.id;
    request.origin->snapshot_name = change.snapshot_name;
    request.origin->snapshot_id = change.snapshot_id;
    co_await cluster.call_controller(request);
  };
  TaskScope clones;
  for (size_t index = 1; index <= 128; ++index) {
    clones.spawn(create_clone(index));
  }
  world.run_for(20s);
  ASSERT_TRUE(has_unfinished_creation());
  const TimePoint start_time = cluster.get_client().get_time();
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(make_creation(0)))));
  EXPECT_LT(cluster.get_client().get_time() - start_time, 2s);
}

TEST_F(EtcdCapacityTest, CreationsFinishAfterAnOverload) {
  etcd.get_conditions().service_time = 30ms;
  create_volumes_concurrently(200, 20s);
  etcd.get_conditions().service_time = 4ms;
  world.run_for(2min);
  EXPECT_GT(cluster.list_records<VolumeRecord>().size(), 1);
  EXPECT_FALSE(has_unfinished_creation());
  EXPECT_TRUE(verify_recovery());
}

}  // namespace
}  // namespace firn::sim
