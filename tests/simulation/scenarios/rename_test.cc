// Renames with unknown outcomes, and a metadata store that is rolled back to the previous names.
#include "controller/volume_rename.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class RenameTest : public testing::Test, protected Scenario {
 protected:
  RenameTest() : Scenario(get_default_options(3)) {
    FIRN_CHECK(world.run(guest.write_sequentially(200ms)));
    FIRN_CHECK(world.run(volume.detach_volume()));
  }

  VolumeRecord read_volume(const std::string& name) {
    return world.run(get_volume(store, name)).value();
  }

  void change_name(const std::string& name, const std::string& new_name) {
    ASSERT_TRUE(is_success(world.run(rename_volume(store, read_volume(name), new_name))));
  }

  void expect_saved_content() {
    const Result<Guest*> attached = world.run(volume.attach_volume(get_agent(1), false));
    ASSERT_TRUE(is_success(attached));
    EXPECT_TRUE(verify_and_sync(**attached));
  }

  MetadataService& metadata = world.get_metadata_service();
  MetadataStore& store = cluster.get_client().get_metadata_store();
};

TEST_F(RenameTest, VolumeHasOneRecordWithEveryUnknownOutcome) {
  metadata.set_change_handler([&] { EXPECT_EQ(cluster.list_records<VolumeRecord>().size(), 1); });
  for (const UnknownOutcome outcome :
       {UnknownOutcome::Applied, UnknownOutcome::NotApplied, UnknownOutcome::AppliedLate}) {
    metadata.inject_unknown_outcome(outcome);
    change_name("volume", "renamed");
    change_name("renamed", "volume");
    world.run_for(10s);
  }
  metadata.set_change_handler({});
  expect_saved_content();
}

TEST_F(RenameTest, RequestsForTheOldIdSpareTheNewOwnerOfTheName) {
  const VolumeRecord renamed = read_volume("volume");
  change_name("volume", "renamed");
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(CreateVolumeRequest{"volume", kMiB}))));
  const VolumeRecord successor = read_volume("volume");
  const AttachVolumeRequest request{.name = "volume", .volume_id = renamed.id};
  EXPECT_TRUE(has_error_code(world.run(cluster.call(get_agent(0), request)), ErrorCode::NotFound));
  EXPECT_TRUE(has_error_code(world.run(rename_volume(store, renamed, "x")), ErrorCode::NotFound));
  EXPECT_EQ(read_volume("volume"), successor);
}

TEST_F(RenameTest, ExchangedNamesAndProjectsAreRestoredAfterARollback) {
  change_name("volume", "other");
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(CreateVolumeRequest{"volume", kMiB}))));
  const VolumeId original_id = read_volume("other").id;
  const VolumeId other_id = read_volume("volume").id;
  world.run_for(2s);
  const KeyValueList saved = metadata.list_values("");
  change_name("volume", "temporary");
  change_name("other", "volume");
  change_name("temporary", "other");
  ASSERT_TRUE(
      metadata.compare_and_swap("projects/tenant", 0, encode_record(ProjectRecord{"tenant", 1})));
  const auto set_project = [](VolumeRecord& record) {
    record.project = "tenant";
    return Result<void>();
  };
  ASSERT_TRUE(is_success(world.run(update_volume(store, "volume", set_project))));
  world.run_for(2s);

  volume.allow_ends();
  Node& controller = cluster.get_node(Role::Controller, 0);
  Cluster::kill_node(controller);
  world.run_for(100ms);
  metadata.restore_values(saved);
  cluster.start_node(controller);
  world.run_for(30s);
  EXPECT_EQ(cluster.list_records<VolumeRecord>().size(), 2);
  EXPECT_EQ(read_volume("other").id, other_id);
  ASSERT_EQ(read_volume("volume").id, original_id);
  EXPECT_EQ(read_volume("volume").project, "tenant");
  expect_saved_content();
}

}  // namespace
}  // namespace firn::sim
