// Gives a new volume the block map and extent table of a full, aged one, without the data.
// Reads of the synthetic fragments fail, so the volume is good only for bench/run_recovery.py.
#include <CLI/CLI.hpp>

#include "agent/ownership.h"
#include "base/random.h"
#include "operations/cluster_client.h"
#include "volume/checkpoint/checkpointer.h"
#include "volume/columns/column_monitor.h"
#include "volume/recovery/recovery.h"

namespace firn {
namespace {

constexpr double kSpaceRatio = 1.6;
// After the first checkpoint, so that pages have chains of changes as in a running volume.
constexpr int kCheckpointCount = 12;
constexpr uint64_t kOverwritesPerPage = 2;
constexpr uint64_t kFragmentsPerSlice = 65536;

struct MapShape {
  std::string volume_name;
  uint32_t fragment_sectors = 0;
};

class MapGenerator {
 public:
  MapGenerator(VolumeStore& store, uint32_t fragment_sectors)
      : store_(store), fragment_sectors_(fragment_sectors) {
    const uint64_t extent_bytes = uint64_t{store.extents.get_extent_blocks()} * kBlockBytes;
    const auto extent_count = static_cast<uint32_t>(
        kSpaceRatio * static_cast<double>(store.size_bytes) / static_cast<double>(extent_bytes));
    for (uint32_t counter = 0; counter <= extent_count; ++counter) {
      // No writer has generation 0.
      extent_indexes_.push_back(
          store.extents.add({.id = {0, counter},
                             .column_index = static_cast<uint32_t>(counter % store.columns.size()),
                             .kind = ExtentKind::Cold}));
    }
  }

  uint64_t get_fragment_count() const {
    return store_.size_bytes / kSectorBytes / fragment_sectors_;
  }

  void assign_fragment(uint64_t index) {
    const Location location{extent_indexes_[random_.generate_below(extent_indexes_.size())], 0};
    store_.map.assign(index * fragment_sectors_, fragment_sectors_, location);
  }

  void overwrite_fragments(uint64_t count) {
    for (; count > 0; --count) {
      assign_fragment(random_.generate_below(get_fragment_count()));
    }
  }

 private:
  VolumeStore& store_;
  uint32_t fragment_sectors_;
  std::vector<uint32_t> extent_indexes_;
  SeededRandom random_{1};
};

Task<Result<void>> write_synthetic_map(ClusterClient& client, MapShape shape) {
  Runtime& runtime = *client.runtime;
  const Result<VolumeRecord> record =
      co_await claim_generation(*client.metadata, shape.volume_name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (record->generation != 1) {
    co_return make_error(ErrorCode::Conflict, "volume {} is not new", record->name);
  }
  DiskClient disks(runtime, *client.metadata, *client.rpc);
  WorkScheduler scheduler(runtime, client.config.volume.work_slice);
  const VolumeEnvironment environment{runtime, *client.metadata, disks, client.config.volume,
                                      scheduler};
  VolumeStore store(environment, *record);
  const Result<RecoveredState> state = co_await recover_store(store, RecoveryMode::Exact);
  FIRN_CO_RETURN_IF_ERROR(state);
  const ColumnMonitor monitor(environment, store.columns);
  const std::string buffer_path =
      fmt::format("{}/{}.synthetic", client.config.buffer_directory, record->name);
  const auto buffer = WriteBuffer::create(runtime, buffer_path, record->id, 0, environment.options);
  FIRN_CO_RETURN_IF_ERROR(buffer);
  std::filesystem::remove(buffer_path);
  LogWriter log(store, **buffer, {});
  Checkpointer checkpointer(store, LogView(log), 0);

  MapGenerator generator(store, shape.fragment_sectors);
  for (uint64_t index = 0; index < generator.get_fragment_count(); ++index) {
    generator.assign_fragment(index);
    if (index % kFragmentsPerSlice == 0) {
      co_await runtime.yield();
    }
  }
  for (int count = 0; count <= kCheckpointCount; ++count) {
    generator.overwrite_fragments(kOverwritesPerPage * store.map.get_page_count());
    co_await checkpointer.write_checkpoint();
  }
  co_await checkpointer.wait_for_manifests();
  co_return Result<void>{};
}

int run_program(std::span<char*> arguments) {
  CLI::App app("Writes the block map of a full, aged volume without its data");
  std::string config_path;
  MapShape shape;
  app.add_option("--config", config_path, "Configuration file")->required();
  app.add_option("--fragment-sectors", shape.fragment_sectors, "Size of each fragment")
      ->required()
      ->check(CLI::Range(1U, kFragmentSectorsMax));
  app.add_option("NAME", shape.volume_name, "A volume that was never attached")->required();
  CLI11_PARSE(app, static_cast<int>(arguments.size()), arguments.data());

  Result<ClusterClient> client = ClusterClient::create(config_path);
  const Result<void> result =
      client ? client->runtime->run(write_synthetic_map(*client, shape)) : forward_error(client);
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
  }
  return result ? 0 : 1;
}

}  // namespace
}  // namespace firn

int main(int argument_count, char** arguments) {
  return firn::run_program({arguments, static_cast<size_t>(argument_count)});
}
