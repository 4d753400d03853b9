#include "metadata/project_quota.h"

#include <gmock/gmock.h>

#include <deque>

#include "controller/volume_rename.h"
#include "controller/volume_size.h"
#include "metadata/rebuild_state.h"
#include "rpc/rpc_server.h"
#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr uint64_t kQuotaBytes = 64 * kMiB;
constexpr int kVolumeNameCount = 24;

class ProjectQuotaTest : public ClusterFixture {
 protected:
  explicit ProjectQuotaTest(uint64_t seed = 1) : ClusterFixture(seed) {
    store_value("projects/acme", encode_record(ProjectRecord{"acme", 7, kQuotaBytes}));
  }

  void store_value(const std::string& key, const std::optional<std::string>& value) {
    ASSERT_TRUE(service_.compare_and_swap(key, service_.get_value(key).revision, value));
  }

  // Is independent of the product's sum.
  uint64_t sum_sizes() const {
    uint64_t size_bytes = 0;
    for (const KeyValue& entry : service_.list_values("volumes/").entries) {
      const VolumeRecord volume = decode_record<VolumeRecord>(*entry.value).value();
      size_bytes += volume.project == "acme" ? volume.size_bytes : 0;
    }
    return size_bytes;
  }

  Result<EmptyReply> create_in_project(const std::string& name, uint64_t size_bytes) {
    const CreateVolumeRequest request{
        .name = name, .size_bytes = size_bytes, .project = "acme", .project_id = 7};
    return call_address("controller0:7000", request);
  }

  Result<VolumeRecord> resize(const std::string& name, uint64_t size_bytes) {
    return world_.run(resize_volume(client_.get_metadata_store(), name, size_bytes));
  }

  sim::MetadataService& service_ = world_.get_metadata_service();
};

// Creates, grows, moves, renames and deletes records.
Task<> change_random_volumes(sim::Process& process, int& refusal_count) {
  MetadataStore& metadata = process.get_metadata_store();
  const auto draw_name = [&] {
    return fmt::format("volume{}", process.generate_random() % kVolumeNameCount);
  };
  while (true) {
    const uint64_t choice = process.generate_random() % 8;
    const uint64_t size_bytes = (1 + (process.generate_random() % 16)) * kMiB;
    const std::string name = draw_name();
    const RecordMutation<VolumeRecord> mutate = [&](std::optional<VolumeRecord>& record) {
      if (!record) {
        record = VolumeRecord{name, process.generate_random(), VolumeLifecycle::Ready, size_bytes};
        record->set_project({"acme", 7});
      } else if (choice == 0) {
        record.reset();
      } else if (choice <= 4) {
        record->set_project(choice == 1 ? ProjectIdentity() : ProjectIdentity{"acme", 7});
      } else {
        record->size_bytes = std::max(record->size_bytes, size_bytes);
      }
      return Result<void>();
    };
    const auto record = co_await update_record(metadata, name, mutate);
    refusal_count += has_error_code(record, ErrorCode::QuotaExceeded) ? 1 : 0;
    if (record && *record && choice == 7) {
      const std::string new_name = draw_name();
      co_await rename_volume(metadata, **record, new_name);
    }
  }
}

class RandomProjectQuotaTest : public testing::WithParamInterface<uint64_t>,
                               public ProjectQuotaTest {
 protected:
  RandomProjectQuotaTest() : ProjectQuotaTest(GetParam()) {}
};

TEST_P(RandomProjectQuotaTest, IsExactUnderConcurrencyCrashesAndUnknownOutcomes) {
  uint64_t peak_bytes = 0;
  service_.set_change_handler([&] { peak_bytes = std::max(peak_bytes, sum_sizes()); });
  service_.get_conditions().unknown_outcome_probability = 0.2;
  service_.get_conditions().late_apply_delay = {1ms, 50ms};
  int refusal_count = 0;
  std::deque<sim::Process*> processes;
  for (int index = 0; index < 40; ++index) {
    processes.push_back(&world_.add_process(fmt::format("command{}", index)));
    processes.back()->spawn(change_random_volumes(*processes.back(), refusal_count));
    if (processes.size() > 6) {
      world_.run_for(50ms);
      processes.front()->kill();
      processes.pop_front();
    }
  }
  std::ranges::for_each(processes, [](sim::Process* process) { process->kill(); });
  world_.run_for(1s);
  service_.set_change_handler({});
  service_.get_conditions().unknown_outcome_probability = 0;
  EXPECT_LE(peak_bytes, kQuotaBytes);
  EXPECT_GT(refusal_count, 0);

  // No crash has left a charge behind.
  VolumeRecord last{"last", 1, VolumeLifecycle::Ready, 0};
  last.set_project({"acme", 7});
  store_value("volumes/last", encode_record(last));
  const uint64_t free_bytes = kQuotaBytes - sum_sizes();
  EXPECT_TRUE(has_error_code(resize("last", free_bytes + 512), ErrorCode::QuotaExceeded));
  EXPECT_TRUE(free_bytes == 0 || resize("last", free_bytes));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomProjectQuotaTest, testing::Range<uint64_t>(1, 11));

TEST_F(ProjectQuotaTest, RepeatedCreationIsChargedOnce) {
  start_cluster(3, 1);
  ASSERT_TRUE(create_in_project("first", kQuotaBytes / 2));
  service_.inject_unknown_outcome(sim::UnknownOutcome::Applied);
  EXPECT_TRUE(create_in_project("second", kQuotaBytes / 2));
  EXPECT_TRUE(create_in_project("second", kQuotaBytes / 2));
  EXPECT_TRUE(has_error_code(create_in_project("third", 512), ErrorCode::QuotaExceeded));
  ASSERT_TRUE(delete_volume("first"));
  EXPECT_TRUE(create_in_project("third", kQuotaBytes / 2));
}

TEST_F(ProjectQuotaTest, RefusesGrowthWhileTheChargeOrTheQuotaIsUnknown) {
  start_cluster(3, 1);
  ASSERT_TRUE(create_in_project("volume", kMiB));
  for (const auto& [key, value] :
       std::map<std::string, std::optional<std::string>>{{kRebuildStateKey, kRebuildIncomplete},
                                                         {"volumes/damaged", "{"},
                                                         {"projects/acme", std::nullopt}}) {
    const std::optional<std::string> previous = service_.get_value(key).value;
    store_value(key, value);
    EXPECT_FALSE(resize("volume", 2 * kMiB)) << key;
    store_value(key, previous);
  }
  EXPECT_TRUE(resize("volume", 2 * kMiB));
}

TEST_F(ProjectQuotaTest, HealthNamesAProjectThatAnEarlierReleaseHasGrown) {
  start_cluster(3, 1);
  ASSERT_TRUE(create_in_project("volume", kQuotaBytes));
  EXPECT_THAT(get_problem_codes(), testing::IsEmpty());
  VolumeRecord volume = read_volume();
  volume.size_bytes += kMiB;
  store_value("volumes/volume", encode_record(volume));
  EXPECT_THAT(get_problem_codes(), ElementsAre("project_over_quota"));
  EXPECT_EQ(get_health().health, Health::Ok);
}

// As commit 77667fd defines it.
struct LimitChargeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::LimitCharge;
  using Reply = EmptyReply;
  std::string name;
  AttachmentId attachment_id = 0;
  std::optional<uint64_t> charged_bytes_max;
  FIRN_FIELDS(name, attachment_id, charged_bytes_max)
};

Task<Result<EmptyReply>> set_charge_limit(LimitChargeRequest request, uint64_t& limit_bytes) {
  if (request.name == "volume" && request.attachment_id == 5) {
    limit_bytes = request.charged_bytes_max.value_or(limit_bytes);
  }
  co_return EmptyReply();
}

TEST_F(ProjectQuotaTest, ControllerRemovesTheWriteLimitsOfAnEarlierAgent) {
  start_cluster(3, 1);
  ASSERT_TRUE(create_in_project("volume", kQuotaBytes));
  uint64_t limit_bytes = 0;
  RpcServer agent(world_.add_process("agent"), credentials_);
  agent.add_handler<LimitChargeRequest>([&](LimitChargeRequest request) {
    return set_charge_limit(std::move(request), limit_bytes);
  });
  ASSERT_TRUE(agent.listen("agent:7100", "agent:7100"));
  store_value("agents/agent", encode_record(AgentRecord{"agent", {"agent:7100"}}));
  change_volume([](VolumeRecord& volume) { volume.attachment = {5, "agent"}; });
  for (int index = 0; index < 2; ++index) {
    limit_bytes = 1;
    EXPECT_TRUE(wait_until([&] { return limit_bytes == UINT64_MAX; }, 2s));
  }
}

TEST(ChargedVolumesTest, IncludeEachDeletedParentOfARemainingCloneOnce) {
  const auto make_record = [](VolumeId id, bool is_retired, VolumeId parent_id) {
    VolumeRecord record{is_retired ? get_retired_name(id) : fmt::format("volume{}", id), id};
    record.origin = parent_id == 0 ? std::nullopt : std::optional(CloneOrigin{parent_id});
    return record;
  };
  const std::vector<VolumeRecord> records = {
      make_record(1, true, 0),  make_record(2, true, 1),  make_record(3, false, 2),
      make_record(4, false, 2), make_record(5, true, 0),  make_record(6, true, 5),
      make_record(7, true, 0),  make_record(7, false, 0), make_record(8, false, 7)};
  std::vector<const VolumeRecord*> volumes;
  std::ranges::transform(records, std::back_inserter(volumes),
                         [](const VolumeRecord& record) { return &record; });
  std::vector<VolumeId> ids;
  std::ranges::transform(list_charged_volumes(volumes), std::back_inserter(ids), &VolumeRecord::id);
  EXPECT_THAT(ids, UnorderedElementsAre(1, 2, 3, 4, 7, 8));
}

}  // namespace
}  // namespace firn
