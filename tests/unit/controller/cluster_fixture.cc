#include "unit/controller/cluster_fixture.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "controller/cluster_context.h"
#include "format/block.h"

namespace firn {
namespace {

constexpr const char* kControllerAddress = "controller0:7000";
constexpr uint64_t kNonce = 77;

ExtentId get_extent_id(const VolumeRecord& volume, uint32_t column_index, uint32_t extent_index) {
  return {1, static_cast<uint32_t>(extent_index * volume.columns.size() + column_index + 1)};
}

}  // namespace

ClusterFixture::ClusterFixture(uint64_t seed) : world_(seed) {
  spdlog::set_level(spdlog::level::off);
  options_.credentials = credentials_;
  options_.lost_grace_period = 60s;
  options_.rack_lost_grace_period = 300s;
}

void ClusterFixture::start_cluster(size_t server_count, size_t disks_per_server,
                                   const std::vector<std::string>& racks) {
  for (size_t index = 0; index < server_count; ++index) {
    const std::string name = fmt::format("server{}", index);
    StorageServerOptions options{.server_name = name,
                                 .rack = racks.empty() ? "" : racks[index % racks.size()],
                                 .credentials = credentials_,
                                 .listen_address = name + ":7100",
                                 .extent_blocks = 16};
    for (size_t disk = 0; disk < disks_per_server; ++disk) {
      options.disks.push_back(
          {fmt::format("disk{}", disk), fmt::format("/disk{}", disk), disk_bytes_});
    }
    servers_.push_back({&world_.add_process(name), options});
    disk_ids_.emplace_back();
    start_server(index);
  }
  const Controller& controller = start_controller(controller_process_);
  ASSERT_TRUE(wait_until([&] { return controller.is_leader(); }, 1s));
}

void ClusterFixture::start_server(size_t index) {
  sim::Process& process = *servers_[index].process;
  auto& server = process.create_object<StorageServer>(process, process.get_metadata_store(),
                                                      servers_[index].options);
  const Result<void> started = world_.run(server.start());
  ASSERT_TRUE(started) << started.error().message;
  disk_ids_[index] = server.get_disk_ids();
}

Controller& ClusterFixture::start_controller(sim::Process& process) {
  ControllerOptions options = options_;
  options.name = process.get_name();
  options.listen_address = options.name + ":7000";
  auto& controller =
      process.create_object<Controller>(process, process.get_metadata_store(), options);
  EXPECT_TRUE(world_.run(controller.start()));
  return controller;
}

sim::Disk& ClusterFixture::get_disk(size_t server_index, size_t disk_index) {
  const Server& server = servers_[server_index];
  return *server.process->get_host().find_disk(server.options.disks[disk_index].path);
}

DiskId ClusterFixture::get_disk_id(size_t server_index, size_t disk_index) const {
  return disk_ids_[server_index][disk_index];
}

Result<EmptyReply> ClusterFixture::create_volume(const std::string& name, uint32_t stripe_width) {
  return call_address(kControllerAddress, CreateVolumeRequest{name, kGiB, stripe_width});
}

Result<EmptyReply> ClusterFixture::delete_volume(const std::string& name) {
  return call_address(kControllerAddress, DeleteVolumeRequest{name});
}

VolumeRecord ClusterFixture::read_volume(const std::string& name) {
  const KeyValue entry =
      world_.get_metadata_service().get_value(get_record_key<VolumeRecord>(name));
  return decode_record<VolumeRecord>(entry.value.value_or("")).value_or(VolumeRecord());
}

DiskRecord ClusterFixture::read_disk(DiskId disk_id) {
  const KeyValue entry =
      world_.get_metadata_service().get_value(get_record_key<DiskRecord>(format_id(disk_id)));
  return decode_record<DiskRecord>(entry.value.value()).value();
}

void ClusterFixture::change_volume(const std::function<void(VolumeRecord&)>& change) {
  sim::MetadataService& service = world_.get_metadata_service();
  const std::string key = get_record_key<VolumeRecord>("volume");
  VolumeRecord volume = read_volume();
  change(volume);
  ASSERT_TRUE(
      service.compare_and_swap(key, service.get_value(key).revision, encode_record(volume)));
}

void ClusterFixture::mark_absent(DiskId disk_id) {
  change_volume([&](VolumeRecord& volume) {
    for (ColumnMembership& column : volume.columns) {
      column.mark_absent(disk_id);
    }
  });
}

void ClusterFixture::append_extents() {
  change_volume([](VolumeRecord& volume) { volume.generation = 1; });
  const VolumeRecord volume = read_volume();
  const BufferChain payload{Buffer::allocate_zeroed(1000)};
  for (uint32_t index = 0; index < volume.columns.size(); ++index) {
    for (const ColumnMember& member : volume.columns[index].members) {
      if (member.is_in_write_set()) {
        const AppendRequest request{.target = make_replica_target(volume, index, member.disk_id),
                                    .extent_id = get_extent_id(volume, index, extent_count_),
                                    .nonce = kNonce,
                                    .checksum = compute_checksum(payload[0].get_span())};
        const auto reply =
            world_.run(rpc_.call_with_payload(read_disk(member.disk_id).address, request, payload));
        ASSERT_TRUE(reply) << reply.error().message;
        ASSERT_FALSE(reply->fields.status.newer_state);
      }
    }
  }
  ++extent_count_;
}

void ClusterFixture::expect_complete_replicas() {
  world_.run_for(2s);
  const VolumeRecord volume = read_volume();
  for (uint32_t index = 0; index < volume.columns.size(); ++index) {
    const ColumnId column_id{volume.id, index};
    for (const ColumnMember& member : volume.columns[index].members) {
      const std::string address = read_disk(member.disk_id).address;
      const auto columns =
          call_address(address, ListColumnsRequest{member.disk_id}).value().columns;
      const auto column = std::ranges::find(columns, column_id, &ColumnSummary::column_id);
      ASSERT_NE(column, columns.end());
      EXPECT_EQ(column->state.membership, volume.columns[index]);
      for (uint32_t extent_index = 0; extent_index < extent_count_; ++extent_index) {
        const ReadBlocksRequest request{member.disk_id, column_id,
                                        get_extent_id(volume, index, extent_index), 0, 1};
        const auto reply = world_.run(rpc_.call_with_payload(address, request, {}));
        ASSERT_TRUE(reply) << reply.error().message;
        EXPECT_TRUE(verify_block(reply->payload.get_span(), kNonce, 0));
      }
    }
  }
}

size_t ClusterFixture::count_columns(DiskId disk_id) {
  return call_address(read_disk(disk_id).address, ProbeDiskRequest{disk_id}).value().column_count;
}

bool ClusterFixture::wait_until_repaired(Duration timeout,
                                         const std::vector<DiskId>& excluded_ids) {
  const auto is_repaired = [&](const ColumnMembership& column) {
    return column.members.size() == 3 && column.count_members(MemberState::Active) == 3 &&
           std::ranges::none_of(excluded_ids,
                                [&](DiskId id) { return column.find_member(id) != nullptr; });
  };
  return wait_until([&] { return std::ranges::all_of(read_volume().columns, is_repaired); },
                    timeout);
}

bool ClusterFixture::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = world_.get_elapsed_time() + timeout;
  while (!predicate()) {
    if (world_.get_elapsed_time() >= deadline) {
      return false;
    }
    world_.run_for(50ms);
  }
  return true;
}

ClusterHealth ClusterFixture::get_health() {
  return world_.run(get_cluster_health(client_, client_.get_metadata_store(), rpc_)).value();
}

std::vector<std::string> ClusterFixture::get_problem_codes() {
  std::vector<std::string> codes;
  std::ranges::transform(get_health().problems, std::back_inserter(codes), &ClusterProblem::code);
  return codes;
}

}  // namespace firn
