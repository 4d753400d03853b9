// Two sites that switch roles under faults. A guest writes two volumes of one mirror, and flushes
// each write before the next, so the states that it can have produced are the prefixes of one list.
#include <gmock/gmock.h>

#include "agent/ownership.h"
#include "controller/snapshot_metadata.h"
#include "metadata/record_store.h"
#include "mirror/mirror_commands.h"
#include "mirror/mirror_messages.h"
#include "mirror/standby_claim.h"
#include "rpc/rpc_server.h"
#include "simulation/cluster/nbd_connection.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/scenarios/simulated_site.h"

namespace firn::sim {
namespace {

constexpr size_t kVolumeCount = 2;
constexpr size_t kBlockCount = 48;
constexpr uint32_t kGuestBlockBytes = 64 * kKiB;
constexpr Duration kSettleTimeout = 3min;

// By volume and block: the seed of its content, or 0 for zeros.
using GuestState = std::array<std::array<uint64_t, kBlockCount>, kVolumeCount>;

Buffer make_block(uint64_t seed) {
  Buffer block = Buffer::allocate_zeroed(kGuestBlockBytes);
  SeededRandom random(seed);
  for (size_t offset = 0; seed != 0 && offset < block.size(); offset += sizeof(uint64_t)) {
    encode_into(offset == 0 ? seed : random.generate(), block.data() + offset);
  }
  return block;
}

// Has both volumes attached to agent0 of one site.
class MirroredGuest {
 public:
  MirroredGuest(World& world, SimulatedSite& site) : world_(world), site_(site) {
    Node& agent = site.cluster.get_node(Role::Agent, 0);
    agent.guest_process->act_as_process(fmt::format("guest-{}", world.get_event_count()));
    for (size_t index = 0; index < kVolumeCount; ++index) {
      const AttachVolumeRequest request{get_volume_name(index)};
      const auto reply = world.run(site.cluster.call(agent, request));
      EXPECT_TRUE(is_success(reply));
      connections_[index] =
          world
              .run(NbdConnection::connect(*agent.guest_process, reply.value().socket_path,
                                          reply->export_name))
              .value();
    }
    states_.push_back(read_state());
  }

  // Starts with the state at the attach.
  const std::vector<GuestState>& get_states() const { return states_; }
  void start_writes() { writes_.spawn(write_blocks()); }

  void detach_volumes() {
    is_stopping_ = true;
    ASSERT_TRUE(world_.run_until([this] { return writes_.empty(); }, kSettleTimeout));
    for (size_t index = 0; index < kVolumeCount; ++index) {
      connections_[index].reset();
      const DetachVolumeRequest request{get_volume_name(index), true};
      EXPECT_TRUE(is_success(
          world_.run(site_.cluster.call(site_.cluster.get_node(Role::Agent, 0), request))));
    }
  }

 private:
  Task<Buffer> run_request(size_t volume_index, nbd::Request request, Buffer payload = {}) {
    connections_[volume_index]->send_request(request, std::move(payload));
    const Result<NbdReply> reply = co_await connections_[volume_index]->receive_reply();
    FIRN_CHECK(reply && reply->status == nbd::Status::Ok);
    co_return reply->data;
  }

  GuestState read_state() {
    GuestState state{};
    for (size_t volume = 0; volume < kVolumeCount; ++volume) {
      for (size_t block = 0; block < kBlockCount; ++block) {
        const nbd::Request request{nbd::Command::Read, 0, 1, block * kGuestBlockBytes,
                                   kGuestBlockBytes};
        const Buffer data = world_.run(run_request(volume, request));
        state[volume][block] = decode_value<uint64_t>(data.get_span()).value();
        EXPECT_TRUE(
            std::ranges::equal(data.get_span(), make_block(state[volume][block]).get_span()));
      }
    }
    return state;
  }

  Task<> write_blocks() {
    while (!is_stopping_) {
      const size_t volume = world_.draw_integer(0, kVolumeCount - 1);
      const size_t block = world_.draw_integer(0, kBlockCount - 1);
      const uint64_t seed = world_.draw_boolean(0.25) ? 0 : world_.get_random().generate();
      states_.emplace_back(states_.back())[volume][block] = seed;
      const nbd::Request write{seed == 0 ? nbd::Command::Trim : nbd::Command::Write, 0, 1,
                               block * kGuestBlockBytes, kGuestBlockBytes};
      const Buffer payload = seed == 0 ? Buffer() : make_block(seed);
      co_await run_request(volume, write, payload);
      const nbd::Request flush{nbd::Command::Flush};
      const Buffer no_payload;
      co_await run_request(volume, flush, no_payload);
      const Duration pause = world_.draw_boolean(0.01) ? 4s : world_.draw_delay({0ms, 100ms});
      co_await site_.cluster.get_client().sleep_for(pause);
    }
  }

  World& world_;
  SimulatedSite& site_;
  std::array<std::unique_ptr<NbdConnection>, kVolumeCount> connections_;
  std::vector<GuestState> states_;
  bool is_stopping_ = false;
  TaskScope writes_;
};

class MirrorTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    std::vector<VolumeRecord> volumes;
    for (size_t index = 0; index < kVolumeCount; ++index) {
      const CreateVolumeRequest request{get_volume_name(index), kBlockCount * kGuestBlockBytes};
      ASSERT_TRUE(is_success(world_.run(first_.cluster.call_controller(request))));
      volumes.push_back(world_.run(get_volume(first_.get_store(), request.name)).value());
    }
    ASSERT_TRUE(is_success(world_.run(record_new_mirror(
        first_.cluster.get_client(), first_.get_store(), volumes, "remote", 1s))));
    ASSERT_NO_FATAL_FAILURE(wait_for_copy());
  }

  // The hosts' clocks differ. The third round from now has begun after the call.
  void wait_for_copy() {
    const auto read_time = [this] {
      return standby_->read_mirror().value_or(MirrorRecord()).copied_unix_ms;
    };
    for (int count = 0; count < 3; ++count) {
      const std::optional<uint64_t> time = read_time();
      ASSERT_TRUE(wait_until([&] { return read_time() != time; }))
          << primary_->read_mirror()->error;
    }
  }

  bool wait_until(const std::function<bool()>& predicate) {
    const Duration deadline = world_.get_elapsed_time() + kSettleTimeout;
    while (!predicate() && world_.get_elapsed_time() < deadline) {
      world_.run_for(50ms);
    }
    return predicate();
  }

  // Affects neither the guest's agent nor more than one server of a site.
  void inject_fault() {
    SimulatedSite& site = world_.draw_boolean(0.5) ? *primary_ : *standby_;
    const size_t index = world_.draw_integer(0, kServiceCount - 1);
    const auto restart_node = [&](Node& node) {
      Cluster::cut_power(node);
      world_.run_for(world_.draw_delay({0s, 2s}));
      site.cluster.start_node(node);
    };
    switch (world_.draw_integer(0, 7)) {
      case 0:
        site.start_service(index);
        break;
      case 1:
        site.leads[index] = !site.leads[index];
        site.leads[1 - index] |= !site.leads[index];
        break;
      case 2:
        site.services[index]->pause();
        site.services[1 - index]->resume();
        site.leads[1 - index] = true;
        break;
      case 3:
        site.services[index]->resume();
        world_.get_network().heal_partitions();
        break;
      case 4:
        world_.get_network().reset_connections(site.services[index]->get_host(), 0.5);
        break;
      case 5:
        world_.get_network().isolate_host(site.services[index]->get_host());
        site.leads[1 - index] = true;
        break;
      case 6:
        restart_node(
            site.cluster.get_node(world_.draw_boolean(0.5) ? Role::Controller : Role::Server, 0));
        break;
      default:
        restart_node(site.has_role(MirrorRole::Primary) ? site.cluster.get_node(Role::Agent, 1)
                                                        : site.cluster.draw_node(Role::Agent));
    }
  }

  void run_faults(size_t count) {
    for (SimulatedSite* site : {primary_, standby_}) {
      site->metadata_service.get_conditions().unknown_outcome_probability = 0.02;
    }
    for (size_t index = 0; index < count; ++index) {
      world_.run_for(world_.draw_delay({0s, count > 3 ? 3s : 200ms}));
      inject_fault();
    }
    for (SimulatedSite* site : {primary_, standby_}) {
      site->metadata_service.get_conditions().unknown_outcome_probability = 0;
    }
  }

  // The former leader continues for a moment.
  void end_faults(SimulatedSite& site) {
    world_.get_network().heal_partitions();
    std::ranges::for_each(site.services, &Process::resume);
    site.leads = {true, false};
  }

  // Repeats a refused promotion, whose query a fault may have hit.
  void run_command(SimulatedSite& site, MirrorCommand command, MirrorRole expected_role) {
    for (int attempt = 0; attempt < 10 && !site.has_role(expected_role); ++attempt) {
      ASSERT_TRUE(is_success(world_.run(record_mirror_command(
          site.cluster.get_client(), site.get_store(), *site.read_mirror(), command))));
      run_faults(attempt == 0 ? 2 : 0);
      end_faults(*primary_);
      end_faults(*standby_);
      ASSERT_TRUE(wait_until([&] {
        return site.has_role(MirrorRole::Primary) || site.has_role(MirrorRole::Standby);
      })) << site.read_mirror()->error;
      world_.run_for(site.has_role(expected_role) ? 0s : 1s);
    }
    ASSERT_TRUE(site.has_role(expected_role)) << site.read_mirror()->refusal;
  }

  World world_{get_mirror_seed(GetParam())};
  SimulatedLog log_{world_, std::getenv("FIRN_TEST_LOG") != nullptr ? spdlog::level::debug
                                                                    : spdlog::level::critical};
  SimulatedSite first_{world_, "a-", "b-"};
  SimulatedSite second_{world_, "b-", "a-"};
  SimulatedSite* primary_ = &first_;
  SimulatedSite* standby_ = &second_;
};

TEST_P(MirrorTest, PromotionsUnderFaultsYieldPrefixes) {
  auto guest = std::make_unique<MirroredGuest>(world_, *primary_);
  for (int round = 0; round < 4; ++round) {
    guest->start_writes();
    world_.run_for(1s);
    const size_t copied_count = guest->get_states().size() - 1;
    ASSERT_NO_FATAL_FAILURE(wait_for_copy());
    run_faults(12);
    const bool is_forced = world_.draw_boolean(0.6);
    if (is_forced) {
      ASSERT_NO_FATAL_FAILURE(
          run_command(*standby_, MirrorCommand::ForcePromote, MirrorRole::Primary));
    }
    guest->detach_volumes();
    ASSERT_NO_FATAL_FAILURE(run_command(*primary_, MirrorCommand::Demote, MirrorRole::Standby));
    ASSERT_NO_FATAL_FAILURE(run_command(*standby_, MirrorCommand::Promote, MirrorRole::Primary));
    EXPECT_EQ(primary_->read_mirror()->diverged_snapshot_name.empty(), !is_forced);
    std::swap(primary_, standby_);
    // The agent may just have restarted.
    world_.run_for(6s);
    const std::vector<GuestState> states = guest->get_states();
    guest = std::make_unique<MirroredGuest>(world_, *primary_);
    const auto first =
        is_forced ? states.begin() + std::max<ptrdiff_t>(copied_count - 1, 0) : states.end() - 1;
    ASSERT_NE(std::find(first, states.end(), guest->get_states().front()), states.end())
        << "round=" << round << " is_forced=" << is_forced;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorTest, testing::Range<uint64_t>(1, 7));

// Faults after which a mirror must go on, or its command must finish.
class MirrorProgressTest : public MirrorTest {};

TEST_P(MirrorProgressTest, AgentWithoutLinksToTheServersBlocksNoForcedPromotion) {
  MirroredGuest guest(world_, *primary_);
  guest.start_writes();
  ASSERT_NO_FATAL_FAILURE(wait_for_copy());
  // The standby's agent has unsaved writes of a transfer when its links fail.
  Cluster& cluster = standby_->cluster;
  for (const Node& node : cluster.get_nodes()) {
    for (Disk* disk : node.disks) {
      disk->get_conditions().latency = {100ms, 100ms};
    }
  }
  const VolumeRecord volume =
      world_.run(get_volume(standby_->get_store(), get_volume_name(0))).value();
  const bool is_first_agent =
      volume.attachment.value().agent_name == cluster.get_node(Role::Agent, 0).get_name();
  Node& agent = cluster.get_node(Role::Agent, is_first_agent ? 0 : 1);
  ASSERT_TRUE(wait_until([&] {
    const auto status = world_.run(cluster.call(agent, GetVolumeStatusRequest{volume.name}));
    return status && status->undurable_bytes > 0;
  }));
  for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
    const Host& host = cluster.get_node(Role::Server, index).get_host();
    world_.get_network().block_link(agent.get_host(), host);
    world_.get_network().block_link(host, agent.get_host());
  }
  guest.detach_volumes();
  ASSERT_TRUE(is_success(
      world_.run(record_mirror_command(cluster.get_client(), standby_->get_store(),
                                       *standby_->read_mirror(), MirrorCommand::ForcePromote))));
  const Duration start_time = world_.get_elapsed_time();
  EXPECT_TRUE(wait_until([&] { return standby_->has_role(MirrorRole::Primary); }));
  EXPECT_LT(world_.get_elapsed_time() - start_time, 30s);
}

// The mirror takes a snapshot of the detached volumes while one of them is salvaged.
TEST_P(MirrorProgressTest, SalvageIsNotFencedByTheMirror) {
  Cluster& cluster = primary_->cluster;
  const CreateVolumeRequest creation{"copy", kBlockCount * kGuestBlockBytes};
  ASSERT_TRUE(is_success(world_.run(cluster.call_controller(creation))));
  primary_->leads = {false, false};
  world_.run_for(5s);
  MirroredGuest guest(world_, *primary_);
  guest.start_writes();
  world_.run_for(10s);
  guest.detach_volumes();
  world_.run_for(30s);
  Node& agent = cluster.get_node(Role::Agent, 1);
  world_.get_network().set_receive_rate(agent.get_host(), 400'000);
  std::optional<Result<SalvageVolumeRequest::Reply>> reply;
  Condition replied;
  TaskScope tasks;
  const SalvageVolumeRequest salvage{get_volume_name(0), "copy"};
  tasks.spawn(store_result(cluster.call(agent, salvage), reply, replied));
  world_.run_for(1s);
  ASSERT_FALSE(reply);
  primary_->leads = {true, false};
  ASSERT_TRUE(wait_until([&] { return reply.has_value(); }));
  EXPECT_TRUE(is_success(*reply));
  ASSERT_NO_FATAL_FAILURE(wait_for_copy());
}

TEST_P(MirrorProgressTest, MirrorOutlastsTheSalvageOfADeadAgent) {
  primary_->leads = {false, false};
  world_.run_for(5s);
  MirroredGuest guest(world_, *primary_);
  guest.start_writes();
  world_.run_for(1s);
  guest.detach_volumes();
  world_.run_for(1min);
  MetadataStore& store = primary_->get_store();
  const Generation generation =
      world_.run(claim_generation(store, get_volume_name(0), std::nullopt)).value().generation;
  primary_->leads = {true, false};
  world_.run_for(1min);
  EXPECT_EQ(world_.run(get_volume(store, get_volume_name(0))).value().generation, generation);
  EXPECT_THAT(primary_->read_mirror()->error, testing::HasSubstr("salvage"));
  world_.run_for(primary_->cluster.get_options().controller.transfer_timeout);
  EXPECT_LT(primary_->get_lag().value(), 30s);
}

TEST_P(MirrorProgressTest, MirrorIsDisabledWhileItsAgentIsDead) {
  Cluster& cluster = primary_->cluster;
  const MirroredGuest guest(world_, *primary_);
  ASSERT_NO_FATAL_FAILURE(wait_for_copy());
  Node& agent = cluster.get_node(Role::Agent, 0);
  Cluster::kill_node(agent);
  ASSERT_TRUE(is_success(
      world_.run(record_mirror_command(cluster.get_client(), primary_->get_store(),
                                       *primary_->read_mirror(), MirrorCommand::Disable))));
  ASSERT_TRUE(wait_until([&] { return !primary_->read_mirror(); }));
  cluster.start_node(agent);
  world_.run_for(2min);
  for (size_t index = 0; index < kVolumeCount; ++index) {
    EXPECT_EQ(primary_->load_catalog(get_volume_name(index)).get_newest_name(), "");
  }
}

TEST_P(MirrorProgressTest, UnreachableSiteCausesNoRepeatedReadsOfIdleVolumes) {
  const auto count_reads = [&] {
    uint64_t read_count = 0;
    for (const Node& node : primary_->cluster.get_nodes()) {
      for (const Disk* disk : node.disks) {
        read_count += disk->get_counters().data_read_count;
      }
    }
    return read_count;
  };
  std::ranges::for_each(standby_->services, &Process::kill);
  world_.run_for(1min);
  const uint64_t initial_count = count_reads();
  world_.run_for(1min);
  EXPECT_LT(count_reads() - initial_count, 60);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorProgressTest, testing::Range<uint64_t>(1, 3));

// What the sites report. No fault occurs except those that a test names.
class MirrorReportTest : public MirrorTest {
 protected:
  void set_interval(Duration interval) {
    const std::vector<VolumeRecord> volumes{read_volume(*primary_, 0), read_volume(*primary_, 1)};
    ASSERT_TRUE(is_success(world_.run(record_new_mirror(
        primary_->cluster.get_client(), primary_->get_store(), volumes, "remote", interval))));
    world_.run_for(5s);
  }

  VolumeRecord read_volume(SimulatedSite& site, size_t index) {
    return world_.run(get_volume(site.get_store(), get_volume_name(index))).value();
  }

  void record_command(SimulatedSite& site, MirrorCommand command) {
    ASSERT_TRUE(is_success(world_.run(record_mirror_command(
        site.cluster.get_client(), site.get_store(), *site.read_mirror(), command))));
  }

  // Promotes, writes and demotes the standby, while the primary answers and starts no round.
  // Returns the state that the demotion has set aside.
  GuestState diverge_standby() {
    primary_->leads = {false, false};
    world_.run_for(2s);
    RpcServer primary(*primary_->services[0], primary_->site.connection.make_credentials());
    const auto report_role = [](QueryMirrorRequest) -> Task<Result<QueryMirrorRequest::Reply>> {
      const QueryMirrorRequest::Reply reply{MirrorRole::Primary, {1, 2}};
      co_return reply;
    };
    primary.add_handler<QueryMirrorRequest>(report_role);
    EXPECT_TRUE(is_success(primary.listen(standby_->site.connection.addresses[0])));
    change_role(*standby_, MirrorCommand::ForcePromote, MirrorRole::Primary);
    const GuestState state = write_volumes(*standby_);
    change_role(*standby_, MirrorCommand::Demote, MirrorRole::Standby);
    return state;
  }

  void change_role(SimulatedSite& site, MirrorCommand command, MirrorRole expected_role) {
    ASSERT_NO_FATAL_FAILURE(record_command(site, command));
    ASSERT_TRUE(wait_until([&] { return site.has_role(expected_role); }))
        << site.read_mirror()->error << site.read_mirror()->refusal;
  }

  // Returns the resulting state.
  GuestState write_volumes(SimulatedSite& site) {
    MirroredGuest guest(world_, site);
    guest.start_writes();
    // The guest may only trim empty blocks, and then pause.
    do {
      world_.run_for(1s);
    } while (guest.get_states().back() == guest.get_states().front());
    guest.detach_volumes();
    return guest.get_states().back();
  }

  GuestState read_promoted_standby() {
    change_role(*standby_, MirrorCommand::ForcePromote, MirrorRole::Primary);
    return MirroredGuest(world_, *standby_).get_states().front();
  }

  Result<SnapshotState> change_snapshots(SimulatedSite& site, size_t index, SnapshotChange change) {
    const VolumeRecord volume = read_volume(site, index);
    const ChangeSnapshotsRequest request{volume.name, volume.id, std::move(change)};
    return world_.run(site.cluster.call(site.cluster.get_node(Role::Controller, 0), request));
  }

  MirrorCatalog load_standby_catalog(size_t index) {
    return standby_->load_catalog(get_volume_name(index));
  }

  std::map<std::string, SnapshotId> list_restore_points(size_t index) {
    const MirrorCatalog catalog = load_standby_catalog(index);
    std::map<std::string, SnapshotId> points;
    for (const SnapshotInfo& snapshot : catalog.snapshots[0]) {
      if (parse_restore_point_name(snapshot.name)) {
        points[snapshot.name] = snapshot.id;
      }
    }
    return points;
  }
};

// The standby's process pauses, and then receives a request that was sent before the pause.
TEST_P(MirrorReportTest, DelayedRequestsAndSkewedClocksHideNoLag) {
  standby_->site.restore_rules.clear();
  primary_->services[0]->get_host().advance_clock(world_.draw_delay({0s, 1h}));
  MirroredGuest guest(world_, *primary_);
  if (GetParam() % 2 == 0) {
    guest.start_writes();
  }
  for (int round = 0; round < 10; ++round) {
    primary_->services[0]->resume();
    ASSERT_NO_FATAL_FAILURE(wait_for_copy());
    for (const SimulatedSite* site : {primary_, standby_}) {
      EXPECT_LT(site->get_lag().value(), 10s);
    }
    world_.run_for(world_.draw_delay({0s, 1s}));
    standby_->services[0]->pause();
    world_.run_for(2s);
    primary_->services[0]->pause();
    world_.run_for(20s);
    standby_->services[0]->resume();
    world_.run_for(1s);
    EXPECT_GT(standby_->get_lag().value(), 20s) << "round=" << round;
    EXPECT_TRUE(standby_->read_mirror()->is_behind(standby_->get_boot_time()));
  }
}

TEST_P(MirrorReportTest, LagIsUnknownOnAnotherClockUntilTheRequestedRound) {
  ASSERT_NO_FATAL_FAILURE(set_interval(24h));
  const Process& successor = *standby_->services[1];
  const auto is_behind = [&] {
    return standby_->read_mirror()->is_behind(
        make_boot_time(successor.get_boot_id(), successor.get_time()));
  };
  EXPECT_TRUE(is_behind());
  EXPECT_TRUE(standby_->read_mirror()->is_behind(std::nullopt));
  standby_->leads = {false, true};
  EXPECT_TRUE(wait_until(std::not_fn(is_behind)));
}

// The first attempt records the rollback, and fails before it is applied.
TEST_P(MirrorReportTest, RepeatedRollbackIsMirrored) {
  standby_->site.restore_rules.clear();
  const SnapshotId snapshot_id =
      change_snapshots(*primary_, 0, {SnapshotAction::Create, 0, "empty", 1}).value().snapshot->id;
  GuestState expected_state = write_volumes(*primary_);
  expected_state[0] = {};
  SnapshotChange rollback{SnapshotAction::Rollback, snapshot_id, "empty"};
  rollback.last_attachment_id = read_volume(*primary_, 0).get_last_attachment_id();
  const auto record_rollback = [&](VolumeRecord& volume) -> Result<void> {
    ++volume.generation;
    volume.add_ended_attachment(get_rollback_id(rollback), 0).has_saved_writes = true;
    volume.record_content_change();
    return {};
  };
  ASSERT_TRUE(
      world_.run(update_volume(primary_->get_store(), get_volume_name(0), record_rollback)));
  world_.run_for(10s);
  ASSERT_TRUE(is_success(change_snapshots(*primary_, 0, rollback)));
  ASSERT_NO_FATAL_FAILURE(wait_for_copy());
  EXPECT_EQ(read_promoted_standby(), expected_state);
}

TEST_P(MirrorReportTest, PromotionOmitsTheWritesThatADemotionSetAside) {
  const GuestState expected_state = write_volumes(*primary_);
  ASSERT_NO_FATAL_FAILURE(wait_for_copy());
  for (int round = 0; round < 2; ++round) {
    ASSERT_NE(diverge_standby(), expected_state);
    EXPECT_FALSE(standby_->get_lag());
  }
  EXPECT_EQ(read_promoted_standby(), expected_state);
}

TEST_P(MirrorReportTest, PromotionWithARestoredRecordOmitsTheDivergedWrites) {
  const MirrorRecord saved_mirror = *standby_->read_mirror();
  const GuestState expected_state = write_volumes(*primary_);
  ASSERT_NO_FATAL_FAILURE(wait_for_copy());
  ASSERT_NE(diverge_standby(), expected_state);
  const auto restore_record = [&](MirrorRecord& mirror) { mirror = saved_mirror; };
  ASSERT_TRUE(
      world_.run(update_mirror(standby_->get_store(), *standby_->read_mirror(), restore_record)));
  EXPECT_EQ(read_promoted_standby(), expected_state);
}

TEST_P(MirrorReportTest, PromotionWithARestoredRecordNeedsNoDivergedSnapshot) {
  const GuestState expected_state = write_volumes(*primary_);
  ASSERT_NO_FATAL_FAILURE(wait_for_copy());
  const MirrorRecord saved_mirror = *standby_->read_mirror();
  ASSERT_NE(diverge_standby(), expected_state);
  const std::string name = standby_->read_mirror()->diverged_snapshot_name;
  for (size_t index = 0; index < kVolumeCount; ++index) {
    const SnapshotId snapshot_id = load_standby_catalog(index).find_snapshot(0, name)->id;
    ASSERT_TRUE(is_success(
        change_snapshots(*standby_, index, {SnapshotAction::Delete, snapshot_id, name})));
  }
  const auto restore_record = [&](MirrorRecord& mirror) { mirror = saved_mirror; };
  ASSERT_TRUE(
      world_.run(update_mirror(standby_->get_store(), *standby_->read_mirror(), restore_record)));
  EXPECT_EQ(read_promoted_standby(), expected_state);
}

TEST_P(MirrorReportTest, DisablingKeepsTheWritesThatADemotionSetAside) {
  const GuestState expected_state = diverge_standby();
  ASSERT_NO_FATAL_FAILURE(record_command(*standby_, MirrorCommand::Disable));
  ASSERT_TRUE(wait_until([&] { return !standby_->read_mirror(); }));
  EXPECT_EQ(MirroredGuest(world_, *standby_).get_states().front(), expected_state);
}

TEST_P(MirrorReportTest, ConcurrentDemotionsSetNoWritesAside) {
  ASSERT_NO_FATAL_FAILURE(change_role(*standby_, MirrorCommand::ForcePromote, MirrorRole::Primary));
  const GuestState expected_state = write_volumes(*standby_);
  primary_->leads = standby_->leads = {false, false};
  world_.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(record_command(*primary_, MirrorCommand::Demote));
  ASSERT_NO_FATAL_FAILURE(record_command(*standby_, MirrorCommand::Demote));
  primary_->leads = standby_->leads = {true, false};
  world_.run_for(20s);
  for (const SimulatedSite* site : {primary_, standby_}) {
    EXPECT_TRUE(site->has_role(MirrorRole::Demoting));
    EXPECT_THAT(site->read_mirror()->error, testing::HasSubstr("is demoting too"));
  }
  EXPECT_EQ(read_promoted_standby(), expected_state);
  EXPECT_TRUE(wait_until([&] { return primary_->has_role(MirrorRole::Standby); }));
}

TEST_P(MirrorReportTest, PrimaryWithLongIntervalReportsADisabledStandby) {
  // The scheduled round has a random phase, and is within these 70 s once in about 1,200 runs.
  // Another interval has another phase, whereas an unscheduled round would recur.
  std::string snapshot_name;
  for (const Duration interval : {24h, 23h}) {
    ASSERT_NO_FATAL_FAILURE(set_interval(interval));
    snapshot_name = primary_->read_mirror()->snapshot_name;
    write_volumes(*primary_);
    world_.run_for(70s);
    ASSERT_TRUE(primary_->get_lag());
    if (primary_->read_mirror()->snapshot_name == snapshot_name) {
      break;
    }
  }
  EXPECT_EQ(primary_->read_mirror()->snapshot_name, snapshot_name);
  ASSERT_NO_FATAL_FAILURE(record_command(*standby_, MirrorCommand::Disable));
  world_.run_for(40s);
  EXPECT_FALSE(primary_->get_lag());
}

TEST_P(MirrorReportTest, PrimaryWithLongIntervalFollowsTheRoleOfTheOtherSite) {
  ASSERT_NO_FATAL_FAILURE(set_interval(24h));
  ASSERT_NO_FATAL_FAILURE(change_role(*standby_, MirrorCommand::ForcePromote, MirrorRole::Primary));
  ASSERT_TRUE(wait_until([&] { return primary_->read_mirror()->is_split_brain; }));
  EXPECT_FALSE(primary_->get_lag());
  ASSERT_NO_FATAL_FAILURE(change_role(*standby_, MirrorCommand::Demote, MirrorRole::Standby));
  ASSERT_TRUE(wait_until([&] { return primary_->get_lag() && standby_->get_lag(); }));
  EXPECT_FALSE(primary_->read_mirror()->is_split_brain);
}

TEST_P(MirrorReportTest, BothSitesAreBehindUntilADeletedStandbyIsCopiedAgain) {
  // The bandwidth limit does not delay the first chunk, so each volume needs data.
  const auto is_empty = [](const auto& seeds) { return std::ranges::max(seeds) == 0; };
  while (std::ranges::any_of(write_volumes(*primary_), is_empty)) {
  }
  primary_->leads = {false, false};
  world_.run_for(2s);  // The next term starts with the lower bandwidth limit.
  ASSERT_TRUE(
      world_.run(record_mirror_command(standby_->cluster.get_client(), standby_->get_store(),
                                       *standby_->read_mirror(), MirrorCommand::Disable)));
  ASSERT_TRUE(wait_until([&] { return !standby_->read_mirror(); }));
  for (size_t index = 0; index < kVolumeCount; ++index) {
    const DeleteVolumeRequest request{get_volume_name(index), read_volume(*standby_, index).id};
    ASSERT_TRUE(is_success(world_.run(standby_->cluster.call_controller(request))));
  }
  primary_->site.bandwidth_limit = 1000;
  primary_->leads = {true, false};
  ASSERT_TRUE(wait_until([&] { return standby_->read_mirror().has_value(); }));
  world_.run_for(2s);
  for (const SimulatedSite* site : {primary_, standby_}) {
    EXPECT_FALSE(site->get_lag());
    EXPECT_TRUE(site->read_mirror()->is_behind(site->get_boot_time()));
  }
}

// As after a restore of a record from before a switch of the roles.
TEST_P(MirrorReportTest, RepairedRoleEndsTheSplitBrain) {
  primary_->leads = {false, false};
  world_.run_for(2s);
  const auto restore_record = [](MirrorRecord& mirror) {
    mirror.role = MirrorRole::Primary;
    mirror.is_split_brain = true;
  };
  ASSERT_TRUE(
      world_.run(update_mirror(standby_->get_store(), *standby_->read_mirror(), restore_record)));
  ASSERT_TRUE(wait_until([&] { return standby_->has_role(MirrorRole::Standby); }));
  EXPECT_FALSE(standby_->read_mirror()->is_split_brain);
}

// As after a restore of a record from before the volumes were deleted and created again.
TEST_P(MirrorReportTest, MirrorOfDeletedVolumesIsRemoved) {
  const auto restore_record = [](MirrorRecord& mirror) {
    for (MirrorMember& member : mirror.volumes) {
      ++member.id;
    }
  };
  primary_->leads = {false, false};
  world_.run_for(2s);
  MetadataStore& store = primary_->get_store();
  ASSERT_TRUE(world_.run(update_mirror(store, *primary_->read_mirror(), restore_record)));
  ASSERT_NO_FATAL_FAILURE(set_interval(1s));
  EXPECT_EQ(primary_->read_mirror()->volumes[0].id, read_volume(*primary_, 0).id);
  ASSERT_TRUE(world_.run(update_mirror(store, *primary_->read_mirror(), restore_record)));
  primary_->leads = {true, false};
  EXPECT_TRUE(wait_until([&] { return !primary_->read_mirror(); }));
}

TEST_P(MirrorReportTest, DeletedRestorePointLeavesThoseOfOtherVolumes) {
  standby_->site.restore_rules = {{5, 100}};
  world_.run_for(30s);
  const auto expected_points = list_restore_points(0);
  for (const auto& [name, snapshot_id] : list_restore_points(1)) {
    ASSERT_TRUE(
        is_success(change_snapshots(*standby_, 1, {SnapshotAction::Delete, snapshot_id, name})));
  }
  world_.run_for(20s);
  EXPECT_THAT(list_restore_points(0), testing::IsSupersetOf(expected_points));
  standby_->site.restore_rules = {{5, 2}};
  world_.run_for(20s);
  primary_->leads = {false, false};
  world_.run_for(5s);
  EXPECT_EQ(list_restore_points(0).size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorReportTest, testing::Range<uint64_t>(1, 3));

// The test is the primary, and has the token.
class MirrorProtocolTest : public testing::Test {
 protected:
  void SetUp() override { world_.run_for(1s); }

  template <typename Request>
  Result<typename Request::Reply> call_standby(Request request) {
    return world_.run(rpc_.call("b-mirror0:7420", std::move(request)));
  }

  Result<QueryMirrorRequest::Reply> create_standby(std::vector<MirroredVolume> volumes) {
    return call_standby(QueryMirrorRequest{std::move(volumes), 1000, true});
  }

  World world_;
  SimulatedLog log_{world_, spdlog::level::critical};
  SimulatedSite standby_{world_, "b-", "a-"};
  RpcClient rpc_{world_.add_process("primary"), standby_.site.connection.make_credentials()};
  const std::vector<MirroredVolume> volumes_{{get_volume_name(0), 7, kMiB}};
};

TEST_F(MirrorProtocolTest, TokenReachesOnlyItsStandbys) {
  ASSERT_TRUE(world_.run(standby_.cluster.call_controller(CreateVolumeRequest{"local", kMiB})));
  EXPECT_TRUE(has_error_code(create_standby({{"local", 7, kMiB}}), ErrorCode::AlreadyExists));
  const std::string target_name = make_mirror_snapshot_name(1, 1);
  EXPECT_FALSE(call_standby(BeginMirrorTransferRequest{{{"local", 7, kMiB}}, "", target_name}));
  EXPECT_TRUE(
      has_error_code(call_standby(DeleteVolumeRequest{"local"}), ErrorCode::UnsupportedVersion));
  const std::string controller = standby_.cluster.get_node(Role::Controller, 0).get_address();
  EXPECT_FALSE(world_.run(rpc_.call(controller, DeleteVolumeRequest{"local"})));
  EXPECT_FALSE(world_.run(get_volume(standby_.get_store(), "local")).value().import);

  ASSERT_TRUE(is_success(create_standby(volumes_)));
  EXPECT_TRUE(
      has_error_code(create_standby({{get_volume_name(0), 8, kMiB}}), ErrorCode::AlreadyExists));
  EXPECT_FALSE(create_standby({{"other", 8, kMiB}, volumes_[0]}));
  standby_.site.name = "third";
  world_.run_for(3s);
  EXPECT_TRUE(has_error_code(create_standby(volumes_), ErrorCode::AlreadyExists));
}

TEST_F(MirrorProtocolTest, OnlyItsOwnSiteAdoptsAStandby) {
  ASSERT_TRUE(is_success(create_standby(volumes_)));
  const auto lose_record = [](MirrorState& state) -> Result<void> {
    state.mirror.reset();
    return {};
  };
  ASSERT_TRUE(
      world_.run(update_mirror_state(standby_.get_store(), {volumes_[0].name}, lose_record)));
  standby_.site.name = "third";
  world_.run_for(3s);
  EXPECT_TRUE(has_error_code(create_standby(volumes_), ErrorCode::AlreadyExists));
  standby_.site.name = "remote";
  world_.run_for(3s);
  EXPECT_TRUE(is_success(create_standby(volumes_)));
}

TEST_F(MirrorProtocolTest, DelayedCommitHidesNoLag) {
  world_.run_for(1min);
  ASSERT_TRUE(is_success(create_standby(volumes_)));
  const BeginMirrorTransferRequest begin{volumes_, "", make_mirror_snapshot_name(1, 1)};
  const uint64_t stream_id = call_standby(begin).value().stream_id;
  ASSERT_TRUE(call_standby(WriteMirrorChunkRequest{volumes_[0].name, stream_id, 0, 0, kMiB}));
  world_.run_for(30s);
  ASSERT_TRUE(call_standby(CommitMirrorTransferRequest{volumes_[0].name, stream_id, 10'000}));
  EXPECT_GT(standby_.get_lag().value(), 39s);
  EXPECT_LT(standby_.get_lag().value(), 45s);
}

TEST_F(MirrorProtocolTest, QueriesWriteToTheMetadataStoreAtALimitedRate) {
  standby_.metadata_service.get_conditions().latency = {50us, 100us};
  std::vector<MirroredVolume> volumes{volumes_[0]};
  while (volumes.size() < kMirrorVolumeCountMax) {
    volumes.push_back({fmt::format("volume1-{:050}", volumes.size()), 7, kMiB});
  }
  ASSERT_TRUE(is_success(create_standby(volumes)));
  // With a writer, a query reads no disk.
  const BeginMirrorTransferRequest begin{volumes, "", make_mirror_snapshot_name(1, 1)};
  ASSERT_TRUE(is_success(call_standby(begin)));
  const uint64_t record_bytes = encode_record(standby_.read_mirror().value()).size();
  const Duration end_time = world_.get_elapsed_time() + 10s;
  uint64_t write_count = 0;
  while (world_.get_elapsed_time() < end_time) {
    ASSERT_TRUE(call_standby(QueryMirrorRequest{volumes, 5000 + (++write_count % 2), true}));
  }
  EXPECT_GT(write_count * record_bytes, 8 * kMiB);
  EXPECT_LT(write_count * record_bytes, 14 * kMiB);
}

TEST_F(MirrorProtocolTest, FailingOpeningsDelayNoOtherMirror) {
  std::vector<MirroredVolume> volumes;
  while (volumes.size() < kMirrorVolumeCountMax) {
    volumes.push_back({fmt::format("failing{:02}", volumes.size()), 7, kMiB});
  }
  ASSERT_TRUE(is_success(create_standby(volumes)));
  ASSERT_TRUE(is_success(create_standby(volumes_)));
  // The standby lacks the base. 30 openings of 32 volumes are twice the burst.
  const BeginMirrorTransferRequest begin{volumes, make_mirror_snapshot_name(1, 1),
                                         make_mirror_snapshot_name(2, 1)};
  for (int attempt = 0; attempt < 30; ++attempt) {
    ASSERT_TRUE(has_error_code(call_standby(begin), ErrorCode::Unavailable));
    const Duration start_time = world_.get_elapsed_time();
    ASSERT_TRUE(is_success(create_standby(volumes_)));
    ASSERT_LT(world_.get_elapsed_time() - start_time, 1s) << "attempt=" << attempt;
  }
}

TEST_F(MirrorProtocolTest, PermanentlyFailingOpeningIsRepeatedWithBackoff) {
  ASSERT_TRUE(is_success(create_standby(volumes_)));
  const std::vector<std::string> names{volumes_[0].name};
  std::optional<ImportRecord> mark;
  const auto swap_mark = [&](MirrorState& state) -> Result<void> {
    std::swap(state.volumes[0].import, mark);
    return {};
  };
  mark = ImportRecord();
  ASSERT_TRUE(world_.run(update_mirror_state(standby_.get_store(), names, swap_mark)));
  const BeginMirrorTransferRequest begin{volumes_, "", make_mirror_snapshot_name(1, 1)};
  std::set<uint64_t> transfer_ids;  // Each opening draws one.
  for (int attempt = 0; attempt < 100; ++attempt) {
    ASSERT_TRUE(has_error_code(call_standby(begin), ErrorCode::Conflict));
    transfer_ids.insert(standby_.read_mirror()->transfer_id);
    world_.run_for(1s);
  }
  EXPECT_LT(transfer_ids.size(), 20);
  ASSERT_TRUE(world_.run(update_mirror_state(standby_.get_store(), names, swap_mark)));
  world_.run_for(60s);
  EXPECT_TRUE(is_success(call_standby(begin)));
}

TEST_F(MirrorProtocolTest, RequestsOfAllConnectionsShareOneMemoryLimit) {
  ASSERT_TRUE(is_success(create_standby(volumes_)));
  const QueryMirrorRequest oversized{volumes_, 1000, true, std::string(kMiB, 'x')};
  EXPECT_FALSE(call_standby(oversized));

  // The opening of the writer holds the standby's lock, and waits for the controller.
  standby_.cluster.get_node(Role::Controller, 0).process.pause();
  for (size_t index = 0; index < 2; ++index) {
    standby_.cluster.get_node(Role::Agent, index).process.pause();
  }
  Process& process = world_.add_process("flooder");
  std::deque<RpcClient> clients;
  std::map<ErrorCode, size_t> error_counts;
  TaskScope calls;
  const BufferChain payload{Buffer::allocate_zeroed(kMiB)};
  const auto send_request = [&](RpcClient& client) -> Task<> {
    const BeginMirrorTransferRequest request{volumes_, "", make_mirror_snapshot_name(1, 1)};
    const auto reply = co_await client.call_with_payload("b-mirror0:7420", request, payload);
    if (!reply) {
      ++error_counts[reply.error().code];
    }
  };
  while (clients.size() < 200) {
    calls.spawn(
        send_request(clients.emplace_back(process, standby_.site.connection.make_credentials())));
    if (clients.size() <= 50) {
      calls.spawn(send_request(clients.back()));
    }
  }
  world_.run_for(1500ms);
  EXPECT_GT(error_counts[ErrorCode::Busy], 0);
  EXPECT_GE(error_counts[ErrorCode::Unavailable], 70);
}

TEST_F(MirrorProtocolTest, RefusesInvalidRequests) {
  for (const std::vector<MirroredVolume>& volumes :
       std::vector<std::vector<MirroredVolume>>{{},
                                                {{"../a", 1, kMiB}},
                                                {{"a", 1, 0}},
                                                {{"a", 1, 513}},
                                                {{"b", 1, kMiB}, {"a", 1, kMiB}}}) {
    EXPECT_TRUE(has_error_code(create_standby(volumes), ErrorCode::InvalidArgument));
  }
  ASSERT_TRUE(is_success(create_standby(volumes_)));
  const std::string target_name = make_mirror_snapshot_name(2, 1);
  const std::string restore_name = make_restore_point_name(0);
  EXPECT_FALSE(call_standby(BeginMirrorTransferRequest{volumes_, "", restore_name}));
  EXPECT_FALSE(call_standby(BeginMirrorTransferRequest{volumes_, restore_name, target_name}));
  const std::string name = get_volume_name(0);
  const auto begin_stream = [&] {
    return call_standby(BeginMirrorTransferRequest{volumes_, "", target_name}).value().stream_id;
  };
  EXPECT_FALSE(call_standby(WriteMirrorChunkRequest{name, begin_stream(), 1, 0, kMiB}));
  EXPECT_FALSE(call_standby(WriteMirrorChunkRequest{name, begin_stream(), 0, 0, 2 * kMiB}));
  EXPECT_FALSE(
      call_standby(WriteMirrorChunkRequest{name, begin_stream(), 0, 0, kMiB, {{0, 512, true}}}));
  uint64_t stream_id = begin_stream();
  EXPECT_TRUE(call_standby(WriteMirrorChunkRequest{name, stream_id, 0, 512, kMiB}));
  EXPECT_FALSE(call_standby(CommitMirrorTransferRequest{name, stream_id}));
  EXPECT_TRUE(create_standby(volumes_).value().snapshot_names.empty());

  stream_id = begin_stream();
  EXPECT_TRUE(call_standby(WriteMirrorChunkRequest{name, stream_id, 0, 0, kMiB}));
  EXPECT_TRUE(is_success(call_standby(CommitMirrorTransferRequest{name, stream_id})));
  EXPECT_FALSE(call_standby(WriteMirrorChunkRequest{name, stream_id, 0, 0, kMiB}));
  EXPECT_FALSE(
      call_standby(BeginMirrorTransferRequest{volumes_, "", make_mirror_snapshot_name(1, 1)}));
  EXPECT_THAT(create_standby(volumes_).value().snapshot_names, testing::ElementsAre(target_name));
}

// Only the first of two volumes has the snapshot `target_name_`, as after an interrupted commit.
class IncompleteTargetTest : public MirrorProtocolTest {
 protected:
  void SetUp() override {
    MirrorProtocolTest::SetUp();
    ASSERT_TRUE(is_success(create_standby(group_)));
    transfer_snapshot("", base_name_);
    const StandbyClaim claim = world_.run(StandbyClaim::acquire(context_, read_mirror())).value();
    const StandbyAttachment attachment = world_.run(claim.attach_volume(0)).value();
    const ChangeStandbySnapshotsRequest creation{
        group_[0].name, attachment.id, {SnapshotAction::Create, 0, target_name_, 1}};
    target_id_ = world_.run(context_.call_agent(attachment.agent_name, group_[0].name, creation))
                     .value()
                     .snapshot->id;
  }

  MirrorRecord read_mirror() const { return standby_.read_mirror().value(); }

  MirrorCatalog load_catalog() {
    const auto volumes = world_.run(context_.get_volumes(read_mirror())).value();
    return world_.run(MirrorCatalog::load(context_, volumes)).value();
  }

  void transfer_snapshot(const std::string& base_name, const std::string& target_name) {
    const uint64_t stream_id =
        call_standby(BeginMirrorTransferRequest{group_, base_name, target_name}).value().stream_id;
    const std::string& name = group_[0].name;
    for (uint32_t index = 0; index < group_.size(); ++index) {
      EXPECT_TRUE(call_standby(WriteMirrorChunkRequest{name, stream_id, index, 0, kMiB}));
    }
    EXPECT_TRUE(is_success(call_standby(CommitMirrorTransferRequest{name, stream_id})));
  }

  MirrorContext make_context(const std::string& controller_address) {
    return {process_, process_.get_metadata_store(), standby_.cluster.get_client_credentials(),
            controller_address, standby_.cluster.get_options().volume};
  }

  const std::vector<MirroredVolume> group_{volumes_[0], {get_volume_name(1), 8, kMiB}};
  const std::string base_name_ = make_mirror_snapshot_name(1, 1);
  const std::string target_name_ = make_mirror_snapshot_name(2, 1);
  SnapshotId target_id_ = 0;
  Process& process_ = standby_.cluster.get_client();
  MirrorContext context_ =
      make_context(standby_.cluster.get_node(Role::Controller, 0).get_address());
};

TEST_F(IncompleteTargetTest, DelayedDeletionKeepsACompletedTarget) {
  const std::string proxy_address = process_.get_name() + ":7430";
  std::optional<ChangeSnapshotsRequest> delayed;
  const auto delay_request = [&](ChangeSnapshotsRequest request) -> Task<Result<SnapshotState>> {
    delayed = request;
    co_return make_error(ErrorCode::Timeout, "the request is delayed");
  };
  RpcServer proxy(process_, standby_.cluster.get_client_credentials());
  proxy.add_handler<ChangeSnapshotsRequest>(delay_request);
  ASSERT_TRUE(is_success(proxy.listen(proxy_address, proxy_address)));
  MirrorContext deposed = make_context(proxy_address);
  const StandbyClaim claim = world_.run(StandbyClaim::acquire(deposed, read_mirror())).value();
  MirrorCatalog catalog = load_catalog();
  const auto is_target = [&](const std::string& name) { return name == target_name_; };
  ASSERT_FALSE(world_.run(claim.roll_back(catalog, base_name_, is_target)));
  ASSERT_EQ(delayed.value().change.snapshot_id, target_id_);

  transfer_snapshot(base_name_, target_name_);
  EXPECT_TRUE(has_error_code(world_.run(context_.call_controller(*delayed)), ErrorCode::Conflict));
  EXPECT_THAT(load_catalog().list_complete_names(), testing::ElementsAre(target_name_));
}

// The controller has recorded the deletion under the earlier claim, and applies it late.
TEST_F(IncompleteTargetTest, RecordedDeletionKeepsACompletedTarget) {
  const auto record_deletion = [&](VolumeRecord& record) -> Result<void> {
    record.deleting_snapshot_ids.push_back(target_id_);
    return {};
  };
  world_.run_for(10s);  // No request for the SpaceReclaimer remains.
  const VolumeRecord volume =
      world_.run(update_volume(standby_.get_store(), group_[0].name, record_deletion)).value();
  transfer_snapshot(base_name_, target_name_);
  const ChangeSnapshotsRequest deletion{
      volume.name, volume.id, {SnapshotAction::Delete, target_id_}};
  ASSERT_TRUE(is_success(world_.run(context_.call_controller(deletion))));
  EXPECT_THAT(load_catalog().list_complete_names(), testing::ElementsAre(target_name_));
}

TEST_F(IncompleteTargetTest, DelayedAttachLeavesAPromotedVolumeDetached) {
  const StandbyClaim claim = world_.run(StandbyClaim::acquire(context_, read_mirror())).value();
  MetadataStore& store = standby_.get_store();
  ASSERT_TRUE(is_success(world_.run(
      record_mirror_command(process_, store, read_mirror(), MirrorCommand::ForcePromote))));
  ASSERT_TRUE(world_.run_until([&] { return standby_.has_role(MirrorRole::Primary); }, 1min));
  EXPECT_FALSE(world_.run(claim.attach_volume(0)));
  // The agent has read the record before the promotion.
  const AttachmentRecord attachment{
      .id = 1, .agent_name = "agent", .transfer_id = claim.get_mirror().transfer_id};
  EXPECT_FALSE(world_.run(claim_volume(store, claim.get_volumes()[1], attachment, false)));
  for (const MirroredVolume& volume : group_) {
    EXPECT_FALSE(world_.run(get_volume(store, volume.name)).value().attachment);
  }
}

}  // namespace
}  // namespace firn::sim
