// What a checkpoint makes a disk journal.
#include "simulation/scenarios/scenario.h"
#include "storage/journal_reader.h"

namespace firn::sim {
namespace {

// Stops `server`, and returns the records in the current journal segment of its first disk.
std::vector<storage::JournalRecord> read_journal_records(Scenario& scenario, Node& server) {
  Cluster::kill_node(server);
  World& world = scenario.world;
  const auto file = server.process.open_disk("/dev/disk0", 0).value();
  const storage::Superblock superblock =
      world.run(storage::inspect_disk(*file, server.credentials.cluster_id)).value().value();
  const storage::JournalContent content = world.run(read_journal(*file, superblock)).value();
  std::vector<storage::JournalRecord> records;
  for (const Buffer& batch : content.batches) {
    const auto decoded = storage::decode_journal_records(batch.get_span()).value();
    records.insert(records.end(), decoded.begin(), decoded.end());
  }
  return records;
}

TEST(ManifestDeltaTest, JournalsOnlyTheChangedRowsOfALargeColumn) {
  Scenario scenario(Scenario::get_default_options(3), 16 * kMiB);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  scenario.world.run_for(20s);
  const uint64_t checkpoint_count =
      scenario.world.run(scenario.guest.get_status()).value().checkpoint_count;
  scenario.guest.submit_request({nbd::Command::Write, 0, kSectorsPerMiB / 4});
  scenario.world.run_for(20s);
  ASSERT_GT(scenario.world.run(scenario.guest.get_status()).value().checkpoint_count,
            checkpoint_count);

  const auto records = read_journal_records(scenario, scenario.get_server(0));
  const auto last = std::find_if(records.rbegin(), records.rend(), [](const auto& record) {
    return std::holds_alternative<storage::ManifestRecord>(record) ||
           std::holds_alternative<storage::ManifestDeltaRecord>(record);
  });
  ASSERT_NE(last, records.rend());
  const auto* record = std::get_if<storage::ManifestDeltaRecord>(&*last);
  ASSERT_NE(record, nullptr);
  // The volume has at least 64 extents.
  EXPECT_LE(record->delta.changes.extents.size() + record->delta.removed_ids.size(), 8U);
}

}  // namespace
}  // namespace firn::sim
