// Provisional incoming attachments, blocked migrations and recorded saves.
#include "agent/guest_guards.h"

#include "rpc/migration_messages.h"
#include "simulation/cluster/migration.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class GuestGuardsTest : public testing::Test, protected Scenario {
 protected:
  GuestGuardsTest() : Scenario(get_default_options(4)) {}

  void SetUp() override { ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s)))); }

  AttachmentId get_incoming_id() { return volume.read_record().incoming.value().id; }

  MetadataStore& metadata = cluster.get_client().get_metadata_store();
  const AttachmentId source_id = guest.get_history().get_id();
  Migration migration{cluster, volume, guest, get_agent(1)};
};

TEST_F(GuestGuardsTest, WriteOfProvisionalAttachmentWaitsForConfirmation) {
  ASSERT_TRUE(is_success(world.run(migration.open_destination(/*is_provisional=*/true))));
  const AttachmentId incoming_id = get_incoming_id();
  Guest& successor = *world.run(migration.switch_over()).value();
  ASSERT_TRUE(is_success(world.run(successor.wait_until_idle(1s))));
  successor.submit_request({nbd::Command::Write, 8, 8});
  world.run_for(5s);
  EXPECT_EQ(volume.read_record().attachment.value().id, source_id);

  ASSERT_TRUE(is_success(world.run(confirm_incoming(metadata, "volume", incoming_id))));
  EXPECT_TRUE(verify_and_sync(successor));
  EXPECT_EQ(volume.read_record().attachment.value().id, incoming_id);
  EXPECT_TRUE(is_success(world.run(confirm_incoming(metadata, "volume", incoming_id))));
}

TEST_F(GuestGuardsTest, SourceRefusesHandoverToProvisionalAttachment) {
  ASSERT_TRUE(is_success(world.run(migration.open_destination(/*is_provisional=*/true))));
  EXPECT_TRUE(has_error_code(world.run(migration.force_handover()), ErrorCode::Conflict));
  EXPECT_TRUE(verify_and_sync(guest));
}

TEST_F(GuestGuardsTest, DetachOfSourceCancelsProvisionalAttachment) {
  ASSERT_TRUE(is_success(world.run(migration.open_destination(/*is_provisional=*/true))));
  const AttachmentId incoming_id = get_incoming_id();
  ASSERT_TRUE(is_success(world.run(migration.detach_source())));
  EXPECT_FALSE(volume.read_record().attachment);
  EXPECT_TRUE(has_error_code(world.run(confirm_incoming(metadata, "volume", incoming_id)),
                             ErrorCode::Conflict));
}

TEST_F(GuestGuardsTest, ProvisionalOpenRefusesConfirmedAttachment) {
  ASSERT_TRUE(is_success(world.run(migration.open_destination())));
  EXPECT_TRUE(has_error_code(world.run(migration.open_destination(/*is_provisional=*/true)),
                             ErrorCode::Conflict));
}

TEST_F(GuestGuardsTest, BlockAndOpenExcludeEachOther) {
  ASSERT_TRUE(is_success(world.run(block_migration(metadata, "volume", source_id))));
  EXPECT_TRUE(has_error_code(world.run(migration.open_destination()), ErrorCode::Conflict));
  ASSERT_TRUE(is_success(world.run(unblock_migration(metadata, "volume", source_id))));
  ASSERT_TRUE(is_success(world.run(migration.open_destination())));
  EXPECT_TRUE(has_error_code(world.run(block_migration(metadata, "volume", source_id)),
                             ErrorCode::Conflict));
  ASSERT_TRUE(is_success(world.run(migration.detach_source())));
  EXPECT_TRUE(has_error_code(world.run(block_migration(metadata, "volume", source_id)),
                             ErrorCode::Conflict));
}

TEST_F(GuestGuardsTest, RecordKeepsEachOfTheLatestSavesOnce) {
  for (uint64_t index = 0; index < 40; ++index) {
    const MemorySave save{index / 2, index / 2 + 1};
    ASSERT_TRUE(is_success(world.run(record_memory_save(metadata, "volume", save))));
  }
  const std::vector<MemorySave> saves = volume.read_record().memory_saves;
  ASSERT_EQ(saves.size(), 16);
  EXPECT_EQ(saves.front(), (MemorySave{4, 5}));
  EXPECT_EQ(saves.back(), (MemorySave{19, 20}));
}

}  // namespace
}  // namespace firn::sim
