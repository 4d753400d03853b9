// A guest with the volumes `log` and `data` in fast mode.
#pragma once

#include <gmock/gmock.h>

#include "metadata/record_store.h"
#include "rpc/migration_messages.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {

// A volume whose first sector holds a counter.
struct CounterVolume {
  std::string name;
  AttachVolumeRequest::Reply attachment;
  std::unique_ptr<NbdConnection> connection;
};

inline Task<Result<void>> run_request(NbdConnection& connection, nbd::Request request,
                                      Buffer payload) {
  connection.send_request(request, std::move(payload));
  const Result<NbdReply> reply = co_await connection.receive_reply();
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (reply->status != nbd::Status::Ok) {
    co_return make_error(ErrorCode::Closed, "{}", reply->error_message);
  }
  co_return Result<void>();
}

inline Task<Result<void>> write_counter(CounterVolume& volume, uint8_t counter,
                                        uint16_t flags = 0) {
  Buffer payload = Buffer::allocate(kSectorBytes);
  std::ranges::fill(payload.get_span(), counter);
  nbd::Request request{.command = nbd::Command::Write, .size = kSectorBytes};
  request.flags = flags;
  return run_request(*volume.connection, request, std::move(payload));
}

inline Task<Result<void>> flush(CounterVolume& volume) {
  return run_request(*volume.connection, {.command = nbd::Command::Flush}, {});
}

inline Task<Result<void>> open_connection(CounterVolume& volume, Process& process) {
  auto connection = co_await NbdConnection::connect(process, volume.attachment.socket_path,
                                                    volume.attachment.export_name);
  FIRN_CO_RETURN_IF_ERROR(connection);
  volume.connection = std::move(*connection);
  co_return Result<void>();
}

// A new process waits in its handshake, and a known one in its write.
inline Task<Result<void>> connect_and_write(CounterVolume& volume, Process& process) {
  const Result<void> opened = co_await open_connection(volume, process);
  FIRN_CO_RETURN_IF_ERROR(opened);
  co_return co_await write_counter(volume, 1);
}

class CrossVolumeTest : public testing::Test, protected Scenario {
 protected:
  using Outcome = std::optional<Result<void>>;

  // With one column per volume, `log_volume` and `data_volume` can stall independently.
  CrossVolumeTest() : Scenario(get_default_options(12)) {
    for (CounterVolume* created : {&log_volume, &data_volume}) {
      const CreateVolumeRequest request{
          .name = created->name, .size_bytes = kMiB, .stripe_width = 3};
      FIRN_CHECK(world.run(cluster.call_controller(request)));
      attach(*created, 0);
    }
  }

  void attach(CounterVolume& target, size_t agent_index) {
    const AttachVolumeRequest request{.name = target.name, .force = true, .guest_id = guest_id};
    target.attachment = world.run(cluster.call(get_agent(agent_index), request)).value();
  }

  void connect(CounterVolume& target, Process& process) {
    ASSERT_TRUE(is_success(world.run(open_connection(target, process))));
  }

  void expect_refusal_after_loss(CounterVolume& target, Process& process) {
    const Result<void> opened = world.run(open_connection(target, process));
    ASSERT_FALSE(opened);
    EXPECT_THAT(opened.error().message, testing::HasSubstr("has lost a flushed write"));
  }

  void reattach(CounterVolume& target) {
    const DetachVolumeRequest request{target.name, true};
    ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(0), request))));
    attach(target, 0);
  }

  Process& add_process(const std::string& name) {
    return get_agent(0).get_host().add_process(name);
  }

  VolumeStatus get_status(const CounterVolume& target) {
    return world.run(cluster.call(get_agent(0), GetVolumeStatusRequest{target.name})).value();
  }

  void block_log_disks() {
    for (const VolumeRecord& record : cluster.list_records<VolumeRecord>()) {
      for (const DiskRecord& disk : cluster.list_records<DiskRecord>()) {
        if (record.name == log_volume.name &&
            std::ranges::count(record.columns.at(0).members, disk.id, &ColumnMember::disk_id) > 0) {
          const auto server =
              std::ranges::find(cluster.get_nodes(), disk.server_name, &Node::get_name);
          world.get_network().block_link(get_agent(0).get_host(), server->get_host());
        }
      }
    }
  }

  // Starts `task`, and lets 200 ms pass. The outcome is empty while the task waits.
  const Outcome& start(Task<Result<void>> task) {
    Outcome& outcome = outcomes.emplace_back();
    tasks.spawn(store_result(std::move(task), outcome, finished));
    world.run_for(200ms);
    return outcome;
  }

  static bool has_succeeded(const Outcome& outcome) { return outcome && *outcome; }

  // Leaves a flush of `log_volume` that is acknowledged and cannot become durable.
  void flush_log_early() {
    connect(log_volume, client);
    block_log_disks();
    ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 1))));
    ASSERT_TRUE(has_succeeded(start(flush(log_volume))));
  }

  void write_to_both_volumes() {
    for (CounterVolume* target : {&log_volume, &data_volume}) {
      connect(*target, client);
      ASSERT_TRUE(has_succeeded(start(write_counter(*target, 0))));
    }
  }

  void restart_agent() {
    Cluster::kill_node(get_agent(0));
    cluster.start_node(get_agent(0));
    world.run_for(3s);
  }

  void expect_data_write_waits_for_log(Process& process) {
    const Outcome& written = start(connect_and_write(data_volume, process));
    world.run_for(1s);
    EXPECT_FALSE(written);
    world.get_network().heal_partitions();
    world.run_for(5s);
    EXPECT_TRUE(has_succeeded(written));
  }

  // The client then has no connection, and its flush of `log_volume` is unsaved or lost.
  void close_volumes_after_early_flush(bool is_lost) {
    connect(data_volume, client);
    flush_log_early();
    log_volume.connection.reset();
    if (is_lost) {
      lose_log();
    }
    data_volume.connection.reset();
    world.run_for(100ms);
    EXPECT_EQ(get_status(data_volume).closed_volume_flushes, is_lost ? "lost" : "unsaved");
  }

  VolumeRecord get_data_record() {
    const auto records = cluster.list_records<VolumeRecord>();
    return *std::ranges::find(records, data_volume.name, &VolumeRecord::name);
  }

  VolumeRecord detach_data() {
    const DetachVolumeRequest request{data_volume.name, false,
                                      data_volume.attachment.attachment_id};
    EXPECT_TRUE(is_success(world.run(cluster.call(get_agent(0), request))));
    return get_data_record();
  }

  void lose_log() {
    attach(log_volume, 1);
    world.get_network().heal_partitions();
    world.run_for(10s);
  }

  // Another process tries to open `data_volume`, like `qemu-img info`.
  void probe_data() {
    EXPECT_FALSE(world.run(open_connection(data_volume, add_process("probe"))));
    data_volume.connection.reset();
    world.run_for(100ms);
  }

  // The client keeps its connection to the source.
  void open_data_destination() {
    source_data_connection = std::move(data_volume.connection);
    const OpenIncomingRequest request{data_volume.name, data_volume.attachment.attachment_id};
    data_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  }

  // Connects the destination's process. The client keeps its connection to the source.
  void open_log_destination() {
    source_log.connection = std::move(log_volume.connection);
    const OpenIncomingRequest request{log_volume.name, log_volume.attachment.attachment_id};
    log_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
    connect(log_volume, destination_client);
  }

  void cancel_log_migration(bool force) {
    const DetachVolumeRequest cancel{log_volume.name, force, log_volume.attachment.attachment_id};
    ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(1), cancel))));
  }

  // The agent never learns that the client, which keeps running, has closed `log_volume`.
  void close_log_during_agent_restart() {
    connect(data_volume, client);
    flush_log_early();
    Cluster::kill_node(get_agent(0));
    log_volume.connection.reset();
    data_volume.connection.reset();
    cluster.start_node(get_agent(0));
    world.run_for(3s);
  }

  void start_log_flushes() {
    const auto repeat_flushes = [](Process& process, CounterVolume& target) -> Task<> {
      while (true) {
        const Result<void> written = co_await write_counter(target, 1, nbd::kFlagFua);
        EXPECT_TRUE(is_success(written));
        co_await process.sleep_for(10ms);
      }
    };
    connect(log_volume, client);
    tasks.spawn(repeat_flushes(client, log_volume));
    world.run_for(2s);
  }

  void reboot_host() {
    std::ignore = world.run(get_agent(0).agent->stop(10s));
    Cluster::cut_power(get_agent(0));
    world.get_network().heal_partitions();
    cluster.start_node(get_agent(0));
    world.run_for(30s);
  }

  uint8_t recover_counter(CounterVolume& target) {
    attach(target, 1);
    connect(target, destination_client);
    target.connection->send_request({.command = nbd::Command::Read, .size = kSectorBytes});
    return world.run(target.connection->receive_reply()).value().data.data()[0];
  }

  Process& client = get_agent(0).get_host().add_process("client");
  Process& destination_client = get_agent(1).get_host().add_process("destination_client");
  std::string guest_id;  // Of later attachments.
  CounterVolume log_volume{"log"};
  CounterVolume data_volume{"data"};
  CounterVolume source_log{"log"};
  std::unique_ptr<NbdConnection> source_data_connection;
  std::deque<Outcome> outcomes;
  Condition finished;
  TaskScope tasks;
};

}  // namespace firn::sim
