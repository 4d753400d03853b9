#include "agent/ownership.h"

#include <gtest/gtest.h>

#include "simulation/sim/world.h"

namespace firn {
namespace {

TEST(OwnershipTest, ForcedClaimReplacesOnlyTheAttachmentThatItRead) {
  sim::World world;
  MetadataStore& store = world.add_process("agent").get_metadata_store();
  const VolumeRecord detached{.name = "volume", .id = 1, .lifecycle = VolumeLifecycle::Ready};
  ASSERT_TRUE(world.run(
      store.compare_and_swap(get_record_key<VolumeRecord>("volume"), 0, encode_record(detached))));
  const Result<Claim> first = world.run(claim_volume(store, detached, {1, "first"}, true));
  ASSERT_TRUE(first);

  const Result<Claim> outdated = world.run(claim_volume(store, detached, {2, "second"}, true));
  EXPECT_TRUE(has_error_code(outdated, ErrorCode::Conflict));
  EXPECT_EQ(world.run(get_volume(store, "volume")).value(), first->record);

  const Result<Claim> current = world.run(claim_volume(store, first->record, {2, "second"}, true));
  ASSERT_TRUE(current);
  EXPECT_EQ(current->record.generation, 2);
  EXPECT_TRUE(current->record.lease_wait_pending);
}

// Returns whether a stopped attachment is restorable after a claim has replaced it.
bool is_restorable_after_claim(bool is_first_claim_abandoned) {
  sim::World world;
  MetadataStore& store = world.add_process("agent").get_metadata_store();
  VolumeRecord record{.name = "volume", .id = 1, .lifecycle = VolumeLifecycle::Ready};
  record.attachment = {.id = 1, .agent_name = "stopped", .stopped_epoch = 5};
  FIRN_CHECK(world.run(
      store.compare_and_swap(get_record_key<VolumeRecord>("volume"), 0, encode_record(record))));
  if (is_first_claim_abandoned) {
    const Claim abandoned = world.run(claim_volume(store, record, {2, "other"}, true)).value();
    FIRN_CHECK(world.run(abandon_claim(store, abandoned)));
    record = world.run(get_volume(store, "volume")).value();
  }
  const Claim claim = world.run(claim_volume(store, record, {3, "other"}, true)).value();
  return std::ranges::any_of(claim.record.ended_attachments, [](const EndedAttachment& ended) {
    return ended.id == 1 && ended.has_current_content;
  });
}

TEST(OwnershipTest, StoppedAttachmentStaysRestorableAfterAnAbandonedClaim) {
  ASSERT_TRUE(is_restorable_after_claim(false));
  EXPECT_TRUE(is_restorable_after_claim(true));
}

}  // namespace
}  // namespace firn
