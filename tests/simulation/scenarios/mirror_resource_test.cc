// What mirrors may take from the rest of their cluster: space on full disks, and requests beside a
// dead site.
#include <gmock/gmock.h>

#include <cstring>

#include "mirror/mirror_commands.h"
#include "simulation/cluster/nbd_connection.h"
#include "simulation/scenarios/simulated_site.h"

namespace firn::sim {
namespace {

constexpr uint64_t kSmallSiteDiskBytes = 64 * kMiB;

// An attachment to agent0 of a site.
class VolumeConnection {
 public:
  VolumeConnection(SimulatedSite& site, std::string name)
      : cluster_(site.cluster), world_(cluster_.get_world()), name_(std::move(name)) {
    const auto reply = world_.run(cluster_.call(agent_, AttachVolumeRequest{name_})).value();
    connection_ = world_
                      .run(NbdConnection::connect(*agent_.guest_process, reply.socket_path,
                                                  reply.export_name))
                      .value();
  }

  // Fills the range with `value`. Fails if one request takes over `timeout`.
  Result<void> write_range(uint64_t offset, uint64_t size, int value, Duration timeout = 30s) {
    for (uint64_t position = offset; position < offset + size; position += kRequestBytes) {
      Buffer data = Buffer::allocate(kRequestBytes);
      std::memset(data.data(), value, kRequestBytes);
      const nbd::Request request{nbd::Command::Write, 0, 1, position, kRequestBytes};
      FIRN_RETURN_IF_ERROR(run_request(request, data, timeout));
    }
    FIRN_RETURN_IF_ERROR(run_request({nbd::Command::Flush}, {}, timeout));
    return {};
  }

  void trim_range(uint64_t offset, uint32_t size) {
    EXPECT_TRUE(is_success(run_request({nbd::Command::Trim, 0, 1, offset, size})));
  }

  bool has_content(uint64_t offset, uint64_t size, int value) {
    for (uint64_t position = offset; position < offset + size; position += kRequestBytes) {
      const Buffer data = run_request({nbd::Command::Read, 0, 1, position, kRequestBytes}).value();
      if (std::ranges::count(data.get_span(), value) != kRequestBytes) {
        return false;
      }
    }
    return true;
  }

  void detach_volume() {
    connection_.reset();
    EXPECT_TRUE(is_success(world_.run(cluster_.call(agent_, DetachVolumeRequest{name_, true}))));
  }

 private:
  static constexpr uint32_t kRequestBytes = 64 * kKiB;

  Result<Buffer> run_request(nbd::Request request, Buffer payload = {}, Duration timeout = 30s) {
    connection_->send_request(request, std::move(payload));
    const Result<NbdReply> reply =
        world_.run(run_with_timeout(*agent_.guest_process, timeout, connection_->receive_reply()));
    FIRN_RETURN_IF_ERROR(reply);
    FIRN_CHECK(reply->status == nbd::Status::Ok);
    return reply->data;
  }

  Cluster& cluster_;
  World& world_;
  Node& agent_ = cluster_.get_node(Role::Agent, 0);
  std::string name_;
  std::unique_ptr<NbdConnection> connection_;
};

class MirrorResourceTest : public testing::TestWithParam<uint64_t> {
 protected:
  MirrorResourceTest() {
    for (SimulatedSite* site : {&small_, &large_}) {
      site->site.bandwidth_limit = 0;
      site->site.restore_rules = {{3600, 24}};
    }
  }

  static ClusterOptions get_site_options(uint64_t disk_bytes) {
    ClusterOptions options = Scenario::get_default_options(3);
    options.disk_bytes = disk_bytes;
    options.volume.space_slack_bytes = kMiB;
    return options;
  }

  void create_volume(SimulatedSite& site, const std::string& name, uint64_t size_bytes) {
    EXPECT_TRUE(is_success(
        world_.run(site.cluster.call_controller(CreateVolumeRequest{name, size_bytes}))));
  }

  // Its first `data_bytes` have the value 1.
  VolumeConnection create_filled_volume(SimulatedSite& site, const std::string& name,
                                        uint64_t size_bytes, uint64_t data_bytes) {
    create_volume(site, name, size_bytes);
    VolumeConnection connection(site, name);
    EXPECT_TRUE(is_success(connection.write_range(0, data_bytes, 1)));
    return connection;
  }

  void enable_mirror(SimulatedSite& site, const std::string& name,
                     const std::string& site_name = "remote") {
    const VolumeRecord volume = world_.run(get_volume(site.get_store(), name)).value();
    EXPECT_TRUE(is_success(world_.run(
        record_new_mirror(site.cluster.get_client(), site.get_store(), {volume}, site_name, 5s))));
  }

  void record_command(SimulatedSite& site, const std::string& name, MirrorCommand command) {
    EXPECT_TRUE(is_success(world_.run(record_mirror_command(
        site.cluster.get_client(), site.get_store(), *site.read_mirror(name), command))));
  }

  bool wait_until(const std::function<bool()>& predicate, Duration timeout) {
    const Duration deadline = world_.get_elapsed_time() + timeout;
    while (!predicate() && world_.get_elapsed_time() < deadline) {
      world_.run_for(100ms);
    }
    return predicate();
  }

  // Until the standby has every earlier write.
  testing::AssertionResult wait_for_copy(SimulatedSite& site, const std::string& name) {
    const TimePoint start_time = site.services[0]->get_time();
    const auto is_current = [&] {
      const std::optional<Duration> lag = site.read_mirror(name)->get_lag(site.get_boot_time());
      return lag && *lag < site.services[0]->get_time() - start_time;
    };
    return testing::AssertionResult(wait_until(is_current, 3min)) << site.read_mirror(name)->error;
  }

  testing::AssertionResult wait_for_role(SimulatedSite& site, const std::string& name,
                                         MirrorRole role, Duration timeout = 30s) {
    const auto has_role = [&] { return site.read_mirror(name)->role == role; };
    return testing::AssertionResult(wait_until(has_role, timeout)) << site.read_mirror(name)->error;
  }

  void stop_services(SimulatedSite& site) {
    site.leads = {false, false};
    world_.run_for(2s);
  }

  World world_{get_mirror_seed(GetParam())};
  SimulatedLog log_{world_, std::getenv("FIRN_TEST_LOG") != nullptr ? spdlog::level::info
                                                                    : spdlog::level::critical};
  SimulatedSite small_{world_, "a-", "b-", get_site_options(kSmallSiteDiskBytes)};
  SimulatedSite large_{world_, "b-", "a-", get_site_options(4 * kGiB)};
};

// With an even parameter, the mirror is being demoted.
TEST_P(MirrorResourceTest, OnlyTheMirrorThatPinsSpaceYieldsItToAnotherGuest) {
  const bool is_demoting = GetParam() % 2 == 0;
  VolumeConnection rewritten = create_filled_volume(small_, "rewritten", 16 * kMiB, 16 * kMiB);
  const VolumeConnection idle = create_filled_volume(small_, "idle", 4 * kMiB, 4 * kMiB);
  for (const std::string name : {"rewritten", "idle"}) {
    enable_mirror(small_, name);
    ASSERT_TRUE(wait_for_copy(small_, name));
  }
  stop_services(large_);
  const std::string idle_snapshot_name = small_.load_catalog("idle").get_newest_name();
  ASSERT_TRUE(is_success(rewritten.write_range(0, 16 * kMiB, 2)));
  rewritten.detach_volume();
  if (is_demoting) {
    record_command(small_, "rewritten", MirrorCommand::Demote);
  }
  create_volume(small_, "neighbour", 24 * kMiB);
  ASSERT_TRUE(is_success(VolumeConnection(small_, "neighbour").write_range(0, 24 * kMiB, 3)));
  EXPECT_EQ(small_.load_catalog("rewritten").get_newest_name(), "");
  EXPECT_EQ(small_.load_catalog("idle").get_newest_name(), idle_snapshot_name);

  large_.leads = {true, false};
  ASSERT_TRUE(is_demoting ? wait_for_role(small_, "rewritten", MirrorRole::Standby)
                          : wait_for_copy(small_, "rewritten"));
  record_command(large_, "rewritten", MirrorCommand::ForcePromote);
  ASSERT_TRUE(wait_for_role(large_, "rewritten", MirrorRole::Primary));
  EXPECT_TRUE(VolumeConnection(large_, "rewritten").has_content(0, 16 * kMiB, 2));
}

// With an even parameter, it is the first copy.
TEST_P(MirrorResourceTest, OversizedTransferStopsNoGuestAndIsSuperseded) {
  const bool has_copy = GetParam() % 2 != 0;
  VolumeConnection data = create_filled_volume(large_, "data", 96 * kMiB, 4 * kMiB);
  if (has_copy) {
    enable_mirror(large_, "data");
    ASSERT_TRUE(wait_for_copy(large_, "data"));
  }
  stop_services(large_);
  const auto list_restore_points = [&] {
    std::vector<std::string> names;
    const MirrorCatalog catalog = small_.load_catalog("data");
    for (const SnapshotInfo& snapshot : catalog.snapshots.front()) {
      if (parse_restore_point_name(snapshot.name)) {
        names.push_back(snapshot.name);
      }
    }
    return names;
  };
  const auto restore_points = has_copy ? list_restore_points() : std::vector<std::string>();
  ASSERT_TRUE(is_success(data.write_range(4 * kMiB, 64 * kMiB, 2)));
  // The standby takes partial snapshots meanwhile.
  world_.get_network().set_send_rate(small_.services[0]->get_host(), 8 * kMiB);
  enable_mirror(large_, "data");
  large_.leads = {true, false};
  ASSERT_TRUE(
      wait_until([&] { return large_.read_mirror("data")->error.contains("not fit"); }, 1min))
      << large_.read_mirror("data")->error;
  create_volume(small_, "local", 16 * kMiB);
  VolumeConnection local(small_, "local");
  for (uint64_t offset = 0; offset < 16 * kMiB; offset += kMiB) {
    ASSERT_TRUE(is_success(local.write_range(offset, kMiB, 3)));
    world_.run_for(3s);
  }
  for (const SimulatedSite* site : {&small_, &large_}) {
    EXPECT_GT(site->read_mirror("data")->get_lag(site->get_boot_time()).value_or(1h), 45s);
  }
  data.trim_range(4 * kMiB, 64 * kMiB);
  ASSERT_TRUE(wait_for_copy(large_, "data"));
  EXPECT_THAT(list_restore_points(), testing::IsSupersetOf(restore_points));
  record_command(small_, "data", MirrorCommand::ForcePromote);
  ASSERT_TRUE(wait_for_role(small_, "data", MirrorRole::Primary));
  VolumeConnection promoted(small_, "data");
  EXPECT_TRUE(promoted.has_content(0, 4 * kMiB, 1));
  EXPECT_TRUE(promoted.has_content(4 * kMiB, 64 * kMiB, 0));
}

// A guest of the standbys' site fills its disks. With an even parameter, transfers follow.
TEST_P(MirrorResourceTest, StandbysOnFullDisksArePromoted) {
  constexpr size_t kStandbyCount = 12;
  std::vector<VolumeConnection> guests;
  for (size_t index = 0; index < kStandbyCount; ++index) {
    guests.push_back(create_filled_volume(large_, get_volume_name(index), 4 * kMiB, kMiB));
    enable_mirror(large_, get_volume_name(index));
    ASSERT_TRUE(wait_for_copy(large_, get_volume_name(index)));
  }
  create_volume(small_, "filler", kSmallSiteDiskBytes);
  VolumeConnection filler(small_, "filler");
  ASSERT_FALSE(filler.write_range(0, kSmallSiteDiskBytes, 3));
  for (size_t index = 0; index < kStandbyCount && GetParam() % 2 == 0; ++index) {
    guests[index].trim_range(0, 64 * kKiB);
    ASSERT_TRUE(is_success(guests[index].write_range(512 * kKiB, kMiB, 2)));
  }
  world_.run_for(world_.draw_delay({5s, 30s}));
  stop_services(large_);
  for (size_t index = 0; index < kStandbyCount; ++index) {
    record_command(small_, get_volume_name(index), MirrorCommand::ForcePromote);
  }
  const Duration deadline = world_.get_elapsed_time() + 30s;
  for (size_t index = 0; index < kStandbyCount; ++index) {
    const std::string name = get_volume_name(index);
    ASSERT_TRUE(
        wait_for_role(small_, name, MirrorRole::Primary, deadline - world_.get_elapsed_time()));
  }
  std::vector<VolumeConnection> promoted;
  for (size_t index = 0; index < kStandbyCount; ++index) {
    EXPECT_TRUE(promoted.emplace_back(small_, get_volume_name(index)).has_content(0, kMiB, 1));
  }
  // The promotions have left the reserve that freeing space needs.
  filler.detach_volume();
  ASSERT_TRUE(
      is_success(world_.run(small_.cluster.call_controller(DeleteVolumeRequest{"filler"}))));
  for (VolumeConnection& connection : promoted) {
    EXPECT_TRUE(is_success(connection.write_range(0, kMiB, 4)));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorResourceTest, testing::Range<uint64_t>(1, 3));

class DeadSiteTest : public MirrorResourceTest {};

TEST_P(DeadSiteTest, SixHundredMirrorsCostAlmostNothing) {
  constexpr size_t kMirrorCount = 600;
  constexpr Duration kMeasurementTime = 1min;
  Site& dead_site = large_.other_sites.emplace_back(large_.site);
  dead_site.name = "dead";
  dead_site.connection.listen_address = large_.services[0]->get_name() + ":7421";
  dead_site.connection.addresses = {small_.services[0]->get_name() + ":7421"};
  VolumeConnection guest = create_filled_volume(large_, "healthy", kMiB, kMiB);
  enable_mirror(large_, "healthy");
  ASSERT_TRUE(wait_for_copy(large_, "healthy"));

  struct Load {
    uint64_t read_count = 0;
    uint64_t metadata_request_count = 0;
    uint64_t sent_bytes = 0;  // By the host of the mirrors.
    Duration lag_max{};
  };
  const auto read_counters = [&] {
    Load load{0, large_.metadata_service.get_request_count(),
              world_.get_network().get_sent_bytes(large_.services[0]->get_host())};
    for (const Node& node : large_.cluster.get_nodes()) {
      for (const Disk* disk : node.disks) {
        load.read_count += disk->get_counters().data_read_count;
      }
    }
    return load;
  };
  const auto measure_load = [&] {
    world_.run_for(20s);
    const Load initial = read_counters();
    Duration lag_max{};
    for (Duration time{}; time < kMeasurementTime; time += 500ms) {
      EXPECT_TRUE(is_success(guest.write_range(0, 64 * kKiB, 2)));
      world_.run_for(500ms);
      lag_max = std::max(lag_max, *large_.read_mirror("healthy")->get_lag(large_.get_boot_time()));
    }
    const Load total = read_counters();
    const Load load{total.read_count - initial.read_count,
                    total.metadata_request_count - initial.metadata_request_count,
                    total.sent_bytes - initial.sent_bytes, lag_max};
    fmt::print("reads={} metadata_requests={} sent_bytes={} lag_max={:.2f} s\n", load.read_count,
               load.metadata_request_count, load.sent_bytes, to_seconds(lag_max));
    return load;
  };

  for (size_t index = 0; index < kMirrorCount; ++index) {
    create_volume(large_, get_volume_name(index), kMiB);
  }
  const Load baseline = measure_load();
  for (size_t index = 0; index < kMirrorCount; ++index) {
    enable_mirror(large_, get_volume_name(index), "dead");
  }
  const Load load = measure_load();
  // Less than one of each for every mirror, in a minute.
  EXPECT_LT(load.read_count, baseline.read_count + kMirrorCount);
  EXPECT_LT(load.metadata_request_count, baseline.metadata_request_count + kMirrorCount);
  EXPECT_LT(load.sent_bytes, baseline.sent_bytes + (kMirrorCount * 200));
  EXPECT_LT(load.lag_max, 7s);
  for (size_t index = 0; index < kMirrorCount; ++index) {
    EXPECT_THAT(large_.read_mirror(get_volume_name(index))->error,
                testing::HasSubstr("site 'dead'"));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeadSiteTest, testing::Values(1));

}  // namespace
}  // namespace firn::sim
