#include "metadata/record_cache.h"

#include <gmock/gmock.h>

#include "metadata/record_views.h"
#include "metadata/shared_watch.h"
#include "simulation/sim/metadata_service.h"
#include "simulation/sim/world.h"

namespace firn {
namespace {

using testing::Key;

TEST(RecordCacheTest, FollowsARestoredStoreThatHasPassedItsRevision) {
  sim::World world(1);
  sim::MetadataService& service = world.get_metadata_service();
  sim::Process& process = world.add_host("host").add_process("process");
  const auto create_record = [&](const std::string& name) {
    ASSERT_TRUE(service.compare_and_swap(get_record_key<AgentRecord>(name), 0,
                                         encode_record(AgentRecord{name})));
  };
  const KeyValueList snapshot = service.list_values("");
  create_record("lost");
  const RecordCache<AgentRecord> cache(process, process.get_metadata_store());
  world.run_for(1s);
  ASSERT_THAT(cache.get_records(), testing::ElementsAre(Key("lost")));

  service.restore_values(snapshot);
  create_record("first");
  create_record("second");
  world.run_for(2s);
  EXPECT_THAT(cache.get_records(), testing::ElementsAre(Key("first"), Key("second")));
}

TEST(RecordCacheTest, ReportsOnlyTheRecordsThatDifferAlsoAfterAReload) {
  sim::World world(1);
  sim::MetadataService& service = world.get_metadata_service();
  sim::Process& process = world.add_host("host").add_process("process");
  const auto create_record = [&](const std::string& name) {
    ASSERT_TRUE(service.compare_and_swap(get_record_key<AgentRecord>(name), 0,
                                         encode_record(AgentRecord{name})));
  };
  create_record("kept");
  const KeyValueList snapshot = service.list_values("");
  RecordCache<AgentRecord> cache(process, process.get_metadata_store());
  world.run_for(1s);
  std::vector<std::string> changes;
  const RecordCache<AgentRecord>::Subscription subscription(
      cache, [&](const AgentRecord* previous, const AgentRecord* current) {
        changes.push_back(current != nullptr ? "+" + current->name : "-" + previous->name);
      });
  create_record("lost");
  world.run_for(1s);
  service.restore_values(snapshot);
  world.run_for(2s);
  EXPECT_THAT(changes, testing::ElementsAre("+kept", "+lost", "-lost"));
}

class SharedWatchTest : public testing::Test {
 protected:
  SharedWatchTest() { feed_.spawn(watch_.follow_store(process_, process_.get_metadata_store())); }

  void write_record(const AgentRecord& record) {
    const std::string key = get_record_key<AgentRecord>(record.name);
    ASSERT_TRUE(
        service_.compare_and_swap(key, service_.get_value(key).revision, encode_record(record)));
  }

  sim::World world_{1};
  sim::MetadataService& service_ = world_.get_metadata_service();
  sim::Process& process_ = world_.add_host("host").add_process("process");
  SharedWatch watch_{std::string(AgentRecord::kPrefix)};
  SharedWatch::Store store_{watch_, process_, process_.get_metadata_store(),
                            [](const std::function<void()>& function) { function(); }};
  RecordCache<AgentRecord> cache_{process_, store_};
  TaskScope feed_;
};

TEST_F(SharedWatchTest, CacheFollowsChangesAndARollback) {
  write_record({"kept"});
  const KeyValueList snapshot = service_.list_values("");
  world_.run_for(1s);
  write_record({"lost"});
  world_.run_for(1s);
  ASSERT_THAT(cache_.get_records(), testing::ElementsAre(Key("kept"), Key("lost")));

  service_.restore_values(snapshot);
  write_record({"other"});
  write_record({"second"});
  world_.run_for(3s);
  EXPECT_THAT(cache_.get_records(), testing::ElementsAre(Key("kept"), Key("other"), Key("second")));
}

TEST_F(SharedWatchTest, CacheCatchesUpAfterMoreChangesThanTheWatchKeeps) {
  world_.run_for(1s);
  for (int index = 0; index < 5000; ++index) {
    write_record({std::to_string(index)});
  }
  world_.run_for(3s);
  EXPECT_EQ(cache_.get_records().size(), 5000);
}

TEST_F(SharedWatchTest, ViewsFollowTheCache) {
  write_record({"first"});
  write_record({.name = "second", .boot_id = 1});
  world_.run_for(1s);
  const RecordSelection<AgentRecord> booted(
      cache_, [](const AgentRecord& agent) { return agent.boot_id != 0; });
  ChangedRecords<AgentRecord> changed(cache_);
  EXPECT_THAT(booted.get_records(), testing::ElementsAre(Key("second")));
  EXPECT_EQ(changed.take_records().size(), 2);
  write_record({"second"});
  world_.run_for(1s);
  EXPECT_TRUE(booted.get_records().empty());
  EXPECT_THAT(changed.take_records(),
              testing::ElementsAre(testing::Field(&AgentRecord::name, "second")));
  EXPECT_TRUE(changed.take_records().empty());
}

}  // namespace
}  // namespace firn
