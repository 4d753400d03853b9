// Crashes at each step of an import. The random simulation combines imports with all other faults.
#include "base/checksum.h"
#include "simulation/scenarios/scenario.h"
#include "transfer/volume_export.h"
#include "transfer/volume_import.h"

namespace firn::sim {
namespace {

constexpr uint64_t kImageBytes = 64 * kKiB;

class ImportTest : public testing::Test {
 protected:
  TransferEnvironment make_environment() {
    return {cluster_.get_client(), metadata_, cluster_.get_rpc(), scenario_.get_agent(1).get_name(),
            [](const TransferProgress& /*progress*/) { return Result<void>(); }};
  }

  // Imports one chunk, and calls `before_write` when the volume is attached.
  Task<Result<TransferProgress>> import_image(std::string name,
                                              std::function<void()> before_write) {
    const auto create_volume = [this](CreateVolumeRequest request) {
      return cluster_.call_controller(std::move(request));
    };
    return import_volume(
        make_environment(), {name, {kImageBytes}, false, create_volume},
        [this, before_write]() -> Result<Chunk> {
          before_write();
          const Buffer data = Buffer::copy_from(as_byte_span(content_));
          return Chunk{
              0, kImageBytes, {{0, kImageBytes, true}}, compute_checksum(data.get_span()), data};
        });
  }

  void verify_content(const std::string& name) {
    std::string exported;
    const ChunkSink sink = [&](const Chunk& chunk) {
      exported += as_string_view(chunk.data.get_span());
      return Result<void>();
    };
    const ImageDescription image{.size_bytes = kImageBytes, .volume_name = name};
    ASSERT_TRUE(is_success(world_.run(export_volume(make_environment(), image, sink))));
    EXPECT_TRUE(exported == content_) << name;
  }

  void cut_all_power() {
    scenario_.guest.allow_end();
    std::ranges::for_each(cluster_.get_nodes(), [](Node& node) { Cluster::cut_power(node); });
    std::ranges::for_each(cluster_.get_nodes(), [this](Node& node) { cluster_.start_node(node); });
  }

  Scenario scenario_{Scenario::get_default_options(3)};
  World& world_ = scenario_.world;
  Cluster& cluster_ = scenario_.cluster;
  MetadataStore& metadata_ = cluster_.get_client().get_metadata_store();
  const std::string content_ = std::string(kImageBytes, 'x');
};

TEST_F(ImportTest, IsCompleteOrNotAttachableAfterPowerLossAtAnyTime) {
  size_t incomplete_count = 0;
  bool has_succeeded = false;
  for (Duration delay = 0us; !has_succeeded; delay += 500us) {
    const std::string name = fmt::format("volume{}", delay / 1us);
    const auto imported =
        world_.run(run_with_timeout(cluster_.get_client(), delay, import_image(name, [] {})));
    has_succeeded = imported.has_value();
    ASSERT_TRUE(has_succeeded || has_error_code(imported, ErrorCode::Timeout));
    cut_all_power();
    world_.run_for(8s);
    const Result<VolumeRecord> volume = world_.run(get_volume(metadata_, name));
    if (!volume || volume->is_importing()) {
      ASSERT_FALSE(has_succeeded);
      const AttachVolumeRequest request{.name = name, .force = true};
      EXPECT_FALSE(world_.run(cluster_.call(scenario_.get_agent(0), request)));
      ASSERT_TRUE(is_success(world_.run(import_image(name, [] {}))));
      incomplete_count += volume ? 1 : 0;
    }
    ASSERT_NO_FATAL_FAILURE(verify_content(name));
    ASSERT_TRUE(is_success(world_.run(cluster_.call_controller(DeleteVolumeRequest{name}))));
  }
  EXPECT_GE(incomplete_count, 5);
}

TEST_F(ImportTest, FailsIfAcknowledgedDataIsLost) {
  const auto stall_disks = [this] {
    for (const Node& node : cluster_.get_nodes()) {
      std::ranges::for_each(node.disks, [](Disk* disk) { disk->stall(2s); });
    }
  };
  std::optional<Result<TransferProgress>> imported;
  Condition finished;
  TaskScope command;
  command.spawn(store_result(import_image("imported", stall_disks), imported, finished));
  world_.run_for(1s);
  const auto status =
      world_.run(cluster_.call(scenario_.get_agent(1), GetVolumeStatusRequest{"imported"}));
  ASSERT_EQ(status.value().undurable_bytes, kImageBytes);
  cut_all_power();
  ASSERT_TRUE(world_.run_until([&] { return imported.has_value(); }, 2min));
  EXPECT_FALSE(*imported);
  EXPECT_TRUE(world_.run(get_volume(metadata_, "imported")).value().is_importing());
}

}  // namespace
}  // namespace firn::sim
