// Shows that the simulator's checker accepts valid histories and rejects each kind of violation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/checker/volume_history.h"
#include "simulation/sim/simulated_log.h"

namespace firn::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

class HistoryCheckerTest : public testing::Test {
 protected:
  // Acknowledges the writes [1 1 . .], [. 2 2 .] and [. . . 3], with a flush after the second.
  HistoryCheckerTest() {
    volume_.check_image(writer_, {0, 0, 0, 0});
    acknowledge_operation({0, 2, 1});
    acknowledge_operation({1, 2, 2});
    acknowledge_operation({.closes_epoch = true});
    acknowledge_operation({3, 1, 3});
  }

  void acknowledge_operation(const Operation& operation) {
    writer_.record_acknowledgement(writer_.record_request(operation));
  }
  void recover_image(const SectorImage& image, Generation generation = 2) {
    volume_.check_image(volume_.add_attachment(generation, generation), image);
  }
  void expect_violation(const std::string& promise) {
    EXPECT_THAT(report_.get_violations(), ElementsAre(StartsWith(promise)));
  }

  Scheduler scheduler_{1};
  SimulatedLog log_{scheduler_, spdlog::level::off};
  Report report_{scheduler_};
  VolumeHistory volume_{report_,
                        {.undurable_bytes_max = 5 * kSectorBytes, .undurable_age_max = 2s}};
  AttachmentHistory& writer_ = volume_.add_attachment(1, 1);
};

TEST_F(HistoryCheckerTest, AcceptsPrefix) {
  recover_image({1, 1, 0, 0});
  EXPECT_THAT(report_.get_violations(), IsEmpty());
}

TEST_F(HistoryCheckerTest, RejectsAllocatedZerosOfADestinationAfterItsFirstWrite) {
  acknowledge_operation({0, 1, 0});
  AttachmentHistory& destination = volume_.add_incoming(2, writer_);
  destination.mark_migration_destination();
  destination.check_read(destination.begin_read(0, 1), {std::nullopt});
  volume_.record_handover(writer_, destination);
  destination.record_acknowledgement(destination.record_request({1, 1, 4}));
  EXPECT_THAT(report_.get_violations(), IsEmpty());
  scheduler_.run_for(1ms);
  destination.check_read(destination.begin_read(0, 1), {std::nullopt});
  expect_violation("P4");
}

TEST_F(HistoryCheckerTest, CountsOnlyTheFirstExemptionOfAFailedCheck) {
  EXPECT_FALSE(report_.evaluate_check("example", false, {{"first", true}, {"second", true}}));
  EXPECT_FALSE(report_.evaluate_check("example", true, {{"first", true}, {"second", true}}));
  EXPECT_TRUE(report_.evaluate_check("example", true, {{"first", false}, {"second", false}}));
  EXPECT_EQ(report_.get_counters().at("check.example"), 3);
  EXPECT_EQ(report_.get_counters().at("exemption.example/first"), 1);
  EXPECT_EQ(report_.get_counters().at("exemption.example/second"), 0);
}

TEST_F(HistoryCheckerTest, RejectsDroppedWrite) {
  recover_image({1, 1, 0, 3});
  expect_violation("P1");
}

TEST_F(HistoryCheckerTest, RejectsTornWrite) {
  recover_image({1, 2, 0, 0});
  expect_violation("P1");
}

TEST_F(HistoryCheckerTest, RejectsReorderedWrites) {
  recover_image({1, 1, 2, 3});
  expect_violation("P1");
}

TEST_F(HistoryCheckerTest, RejectsChangeOfServedPrefix) {
  recover_image({1, 1, 0, 0});
  recover_image({1, 2, 2, 0}, 3);
  expect_violation("P1");
}

TEST_F(HistoryCheckerTest, RejectsLossOfDurableEpoch) {
  writer_.record_acknowledged_epoch(4, 1);
  writer_.record_durable_epoch(1);
  recover_image({1, 1, 0, 0});
  expect_violation("P2");
}

TEST_F(HistoryCheckerTest, RejectsStaleWriterThatSavesBeyondRecoveredPrefix) {
  recover_image({1, 2, 2, 0});
  writer_.record_saved_count(4);
  expect_violation("P2");
}

TEST_F(HistoryCheckerTest, RejectsLossAboveByteLimit) {
  acknowledge_operation({0, 1, 4});
  recover_image({0, 0, 0, 0});
  expect_violation("P3");
}

TEST_F(HistoryCheckerTest, RejectsLossAboveAgeLimit) {
  scheduler_.run_for(2100ms);
  acknowledge_operation({0, 1, 4});
  recover_image({1, 2, 2, 0});
  expect_violation("P3");
}

TEST_F(HistoryCheckerTest, AcceptsConcurrentWriteAndRejectsStaleRead) {
  const PendingRead read = writer_.begin_read(0, 2);
  writer_.record_request({0, 1, 4});
  writer_.check_read(read, {4, 2});
  EXPECT_THAT(report_.get_violations(), IsEmpty());
  writer_.check_read(read, {1, 1});
  expect_violation("P4");
}

TEST_F(HistoryCheckerTest, RejectsResumeWithoutAcknowledgedWrite) {
  volume_.check_image(writer_, {1, 2, 2, 0});
  expect_violation("P4");
}

TEST_F(HistoryCheckerTest, RejectsAcknowledgementAfterRefusal) {
  writer_.record_refusal(writer_.record_request({0, 1, 4}));
  acknowledge_operation({1, 1, 5});
  expect_violation("P5");
}

TEST_F(HistoryCheckerTest, RejectsAcknowledgementAfterRefusalAndReconnection) {
  writer_.record_request({0, 1, 4});
  writer_.record_refusal(writer_.record_request({0, 1, 5}));
  volume_.check_image(writer_, {1, 2, 2, 3});
  acknowledge_operation({1, 1, 6});
  expect_violation("P5");
}

TEST_F(HistoryCheckerTest, RejectsAnswerAfterSuccessorStarted) {
  recover_image({1, 2, 2, 3});
  acknowledge_operation({0, 1, 4});
  expect_violation("P6");
}

class RevertedHandoverTest : public HistoryCheckerTest {
 protected:
  RevertedHandoverTest() { volume_.record_handover(writer_, destination_); }

  AttachmentHistory& destination_ = volume_.add_incoming(2, writer_);
};

TEST_F(RevertedHandoverTest, RejectsAnswerOfSourceBeforeReversal) {
  writer_.check_read(writer_.begin_read(0, 1), {1});
  expect_violation("P6");
}

TEST_F(RevertedHandoverTest, AcceptsUnsavedWritesOfSource) {
  volume_.revert_handover(writer_, destination_);
  acknowledge_operation({0, 1, 4});
  acknowledge_operation({1, 1, 5});
  recover_image({4, 2, 2, 3});
  EXPECT_THAT(report_.get_violations(), IsEmpty());
}

TEST_F(RevertedHandoverTest, RejectsLossOfWritesThatTheHandoverSaved) {
  volume_.revert_handover(writer_, destination_);
  recover_image({1, 2, 2, 0});
  expect_violation("P2");
}

TEST_F(RevertedHandoverTest, RejectsEarlierWriteOfDestination) {
  destination_.record_acknowledgement(destination_.record_request({0, 1, 4}));
  volume_.revert_handover(writer_, destination_);
  expect_violation("P6");
}

TEST_F(RevertedHandoverTest, RejectsLateAcknowledgementOfDestination) {
  const size_t index = destination_.record_request({0, 1, 4});
  volume_.revert_handover(writer_, destination_);
  destination_.record_acknowledgement(index);
  expect_violation("P6");
}

TEST_F(RevertedHandoverTest, RejectsLaterReadOfDestination) {
  volume_.revert_handover(writer_, destination_);
  destination_.check_read(destination_.begin_read(0, 1), {1});
  expect_violation("P6");
}

TEST(SectorImageTest, DetectsCorruptAndMisplacedSectors) {
  const Buffer bytes = encode_sectors(7, 10, 2);
  EXPECT_THAT(decode_sectors(bytes.get_span(), 11), ElementsAre(kInvalidTag, kInvalidTag));
  bytes.data()[1000] ^= 1U;
  EXPECT_THAT(decode_sectors(bytes.get_span(), 10), ElementsAre(7, kInvalidTag));
}

}  // namespace
}  // namespace firn::sim
