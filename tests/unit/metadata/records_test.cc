#include "metadata/records.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "metadata/rebuild_state.h"
#include "metadata/record_store.h"
#include "simulation/sim/world.h"

namespace firn {
namespace {

using testing::HasSubstr;

VolumeRecord make_volume() {
  return {.name = "volume",
          .id = UINT64_MAX,
          .lifecycle = VolumeLifecycle::Deleting,
          .size_bytes = 8 * kTiB,
          .stripe_width = 128,
          .layout_seed = 0xfedcba9876543210,
          .extent_blocks = 2048,
          .flush_mode = FlushMode::Durable,
          .generation = 7,
          .lease_wait_pending = true,
          .attachment = AttachmentRecord{5, "agent0", 2, true, "host:1:/dev/shm/firn", 9},
          .ended_attachments = {{4, 8}},
          .columns = {{3, {{1, MemberState::Active}, {2, MemberState::Joining}}},
                      {4, {{3, MemberState::Absent}}}},
          .live_bytes = 10,
          .stored_bytes = 20};
}

template <typename Record>
void expect_round_trip(const Record& record) {
  EXPECT_EQ(decode_record<Record>(encode_record(record)).value(), record);
}

TEST(RecordsTest, PreservesEveryField) {
  expect_round_trip(make_volume());
  expect_round_trip(VolumeRecord());
  expect_round_trip(DiskRecord{1, "s/d", "s", "rack", "host:1", kTiB, 16, DiskState::Failed});
  expect_round_trip(
      AgentRecord{"a\"\\\n", {"host:1", "host:2"}, UINT64_MAX, "/dev/shm/firn", 2, 1});
}

TEST(RecordsTest, KeepsTheHighestSavedEpochOfRecentAttachments) {
  VolumeRecord volume;
  for (AttachmentId id = 1; id <= kEndedAttachmentCountMax + 1; ++id) {
    volume.add_ended_attachment(id, 5);
  }
  volume.add_ended_attachment(2, 0);
  volume.add_ended_attachment(3, 7);
  EXPECT_EQ(volume.find_saved_epoch(1), std::nullopt);
  EXPECT_EQ(volume.find_saved_epoch(2), 5);
  EXPECT_EQ(volume.find_saved_epoch(3), 7);
}

TEST(RecordsTest, KeepsTheStoredFormat) {
  EXPECT_EQ(encode_record(ControllerRecord{"c", "host:1", 255, 3}),
            R"({"address":"host:1","format":1,"instance_id":"00000000000000ff","name":"c",)"
            R"("renewal_count":3})");
  EXPECT_THAT(encode_record(make_volume()),
              HasSubstr(R"("columns":["3 0000000000000001 0000000000000002:joining",)"));
}

// An earlier release drops the fields of an attachment that it does not know.
TEST(RecordsTest, GuestIdSurvivesARewriteByAnEarlierRelease) {
  VolumeRecord volume = make_volume();
  volume.attachment->guest_id = "mail";
  volume.incoming = AttachmentRecord{.id = 0xabc, .guest_id = "mail"};
  const std::string rewritten =
      absl::StrReplaceAll(encode_record(volume), {{R"("guest_id":"mail",)", ""}});
  ASSERT_NE(rewritten, encode_record(volume));
  EXPECT_EQ(encode_record(decode_record<VolumeRecord>(rewritten).value()), encode_record(volume));

  const std::string replaced = absl::StrReplaceAll(
      rewritten, {{R"("id":"0000000000000abc")", R"("id":"0000000000000def")"}});
  EXPECT_EQ(decode_record<VolumeRecord>(replaced).value().incoming->guest_id, "");
}

TEST(RecordsTest, NamesAnUnknownFormatVersion) {
  const auto record = decode_record<VolumeRecord>(R"({"format":2})");
  ASSERT_TRUE(has_error_code(record, ErrorCode::UnsupportedVersion));
  EXPECT_THAT(record.error().message, HasSubstr("version 2"));
}

TEST(RecordsTest, NamesAnInvalidField) {
  const std::string valid = encode_record(make_volume());
  const std::vector<std::array<std::string, 3>> cases{
      {":joining", ":other", ".columns"},
      {"\"3 0", "\"4294967296 0", ".columns"},
      {"\"3 0", "\"3 x", ".columns"},
      {"\"4 0000000000000003:absent\"", "\"\"", ".columns"},
      {"\"generation\":7", "\"generation\":4294967296", ".generation"},
      {"\"generation\":7", "\"generation\":-1", ".generation"},
      {"\"lost\":true", "\"lost\":1", ".attachment.lost"},
      {"\"ffffffffffffffff\"", "1", ".id"},
      {"\"stripe_width\"", "\"other\"", ".stripe_width"}};
  for (const auto& [original, replacement, path] : cases) {
    const auto record =
        decode_record<VolumeRecord>(absl::StrReplaceAll(valid, {{original, replacement}}));
    ASSERT_TRUE(has_error_code(record, ErrorCode::Corrupt)) << replacement;
    EXPECT_THAT(record.error().message, HasSubstr("field " + path + " "));
  }
  for (size_t size = 0; size < valid.size(); ++size) {
    EXPECT_TRUE(
        has_error_code(decode_record<VolumeRecord>(valid.substr(0, size)), ErrorCode::Corrupt));
  }
}

TEST(RecordsTest, RewritePreservesFieldsOfALaterRelease) {
  const std::string later =
      R"({"later_field":{"limit":5},)" + encode_record(make_volume()).substr(1);
  VolumeRecord record = decode_record<VolumeRecord>(later).value();
  ++record.generation;
  EXPECT_THAT(encode_record(record), HasSubstr(R"("later_field":{"limit":5})"));
  EXPECT_EQ(decode_record<VolumeRecord>(encode_record(record)).value(), record);
}

TEST(RecordsTest, AddedFieldMayBeMissingButNotInvalid) {
  const std::string valid = encode_record(DiskRecord{.id = 1, .draining = true});
  const auto replace_field = [&](const char* replacement) {
    return decode_record<DiskRecord>(
        absl::StrReplaceAll(valid, {{R"("draining":true,)", replacement}}));
  };
  EXPECT_EQ(replace_field("").value(), DiskRecord{.id = 1});
  EXPECT_TRUE(has_error_code(replace_field(R"("draining":1,)"), ErrorCode::Corrupt));
}

TEST(RecordsTest, ValidatesNames) {
  for (const std::string& name : std::vector<std::string>{"a", "_A.b-9", std::string(63, 'x')}) {
    EXPECT_TRUE(validate_name("volume", name)) << name;
  }
  for (const std::string& name : std::vector<std::string>{"",
                                                          ".a",
                                                          "-a",
                                                          "a/b",
                                                          "a b",
                                                          "a@b",
                                                          "\xc3\xa9",
                                                          "\xff",
                                                          "a\xc6",
                                                          {'a', '\0'},
                                                          std::string(64, 'x')}) {
    EXPECT_TRUE(has_error_code(validate_name("volume", name), ErrorCode::InvalidArgument)) << name;
  }
}

TEST(RecordsTest, SpreadsNamesOverShardsWithAFixedHash) {
  std::array<size_t, 4> counts{};
  for (int index = 0; index < 400; ++index) {
    ++counts.at(get_shard_index(fmt::format("volume{}", index), counts.size()));
  }
  EXPECT_THAT(counts, testing::Each(testing::Gt(70)));
  EXPECT_EQ(get_shard_index("123456789", 1000), 402);
}

TEST(RecordStoreTest, ResolvesAnUnknownOutcomeByReading) {
  for (const auto outcome : {sim::UnknownOutcome::Applied, sim::UnknownOutcome::NotApplied,
                             sim::UnknownOutcome::AppliedLate}) {
    sim::World world;
    MetadataStore& store = world.add_process("client").get_metadata_store();
    EXPECT_TRUE(has_error_code(world.run(get_volume(store, "volume")), ErrorCode::Unavailable));
    ASSERT_TRUE(world.run(set_rebuild_incomplete(store, false)));
    EXPECT_TRUE(has_error_code(world.run(get_volume(store, "volume")), ErrorCode::NotFound));
    sim::MetadataService& service = world.get_metadata_service();
    const auto revision =
        service.compare_and_swap("volumes/volume", 0, encode_record(make_volume()));
    service.inject_unknown_outcome(outcome);
    const auto set_generation = [](VolumeRecord& volume) {
      volume.generation = 8;
      return Result<void>();
    };
    EXPECT_EQ(world.run(update_volume(store, "volume", set_generation)).value().generation, 8);
    world.run_for(10s);
    EXPECT_EQ(service.get_revision(), revision.value() + 1);
  }
}

}  // namespace
}  // namespace firn
