#include "simulation/random/guest_run.h"

#include "agent/ownership.h"
#include "rpc/migration_messages.h"
#include "simulation/cluster/multi_volume_guest.h"
#include "simulation/sim/simulated_log.h"

namespace firn::sim {
namespace {

constexpr size_t kGuestCount = 3;
constexpr size_t kVolumeCount = MultiVolumeGuest::kVolumeCount;
constexpr DelayRange kStepInterval{0ms, 800ms};

// One guest from its boot to the failure of all hosts. A step returns false if the guest cannot
// take further ones, for example because an operation was refused. It may still run.
class GuestLifetime {
 public:
  GuestLifetime(Cluster& cluster, size_t guest_index)
      : cluster_(cluster), world_(cluster.get_world()), report_(cluster.get_report()) {
    for (size_t index = 0; index < kVolumeCount; ++index) {
      disks_[index] = {.index = index, .name = fmt::format("guest{}-{}", guest_index, index)};
    }
    name_ = fmt::format("guest{}", guest_index);
    guest_id_ = world_.draw_boolean(0.5) ? name_ : "";
    has_process_per_volume_ = !guest_id_.empty() && world_.draw_boolean(0.3);
  }

  void run_lifetime() {
    boot_guest();
    bool is_intact = true;
    for (uint64_t count = world_.draw_integer(1, 8); is_intact && count > 0; --count) {
      run_interval();
      is_intact = run_step();
    }
    report_.increment_counter(is_intact ? "guest.intact" : "guest.interrupted");
    if (is_intact && world_.draw_boolean(0.3)) {
      check_liveness();
    }
    run_interval();
    fail_hosts_and_check();
  }

 private:
  struct GuestDisk {
    size_t index = 0;
    std::string name;
    Node* agent = nullptr;
    AttachVolumeRequest::Reply attachment;
    bool is_plugged = false;
  };
  using Connections = std::array<std::unique_ptr<NbdConnection>, kVolumeCount>;

  void run_interval() { world_.run_for(world_.draw_delay(kStepInterval)); }
  GuestDisk& draw_disk() { return disks_[world_.draw_integer(0, kVolumeCount - 1)]; }
  Node& get_other_host() { return cluster_.get_node(Role::Agent, 1 - host_->index); }
  void record_step(std::string_view name) {
    spdlog::info("{}: {}", name_, name);
    report_.increment_counter(fmt::format("guest.step.{}", name));
  }
  VolumeRecord get_record(const GuestDisk& disk) const {
    const auto records = cluster_.list_records<VolumeRecord>();
    return *std::ranges::find(records, disk.name, &VolumeRecord::name);
  }

  void boot_guest() {
    host_ = &cluster_.draw_node(Role::Agent);
    for (GuestDisk& disk : disks_) {
      const CreateVolumeRequest request{
          .name = disk.name,
          .size_bytes = MultiVolumeGuest::kSectorCount * kSectorBytes,
          .stripe_width = 3,
          .flush_mode = world_.draw_boolean(0.1) ? FlushMode::Durable : FlushMode::Fast};
      FIRN_CHECK(world_.run(cluster_.call_controller(request)));
      // The first call after a host's failure can find a reset connection.
      FIRN_CHECK(attach_disk(disk, *host_, false) || attach_disk(disk, *host_, false));
      disk.is_plugged = world_.draw_boolean(std::array{1.0, 0.8, 0.4}.at(disk.index));
    }
    if (!connect_plugged_disks()) {
      report_.add_violation("liveness: {} cannot boot", name_);
    }
    guest_.set_paused(false);
  }

  bool attach_disk(GuestDisk& disk, Node& agent, bool force) {
    const AttachVolumeRequest request{.name = disk.name, .force = force, .guest_id = guest_id_};
    const auto reply = world_.run(cluster_.call(agent, request, 1min));
    if (reply) {
      disk.agent = &agent;
      disk.attachment = *reply;
    }
    return reply.has_value();
  }

  bool detach_disk(const GuestDisk& disk) {
    const DetachVolumeRequest request{disk.name, false, disk.attachment.attachment_id};
    return world_.run(cluster_.call(*disk.agent, request, 5s)).has_value();
  }

  std::string get_process_id(const GuestDisk& disk, size_t process_number) const {
    return fmt::format("{}-{}-{}", name_, process_number, has_process_per_volume_ ? disk.index : 0);
  }

  std::unique_ptr<NbdConnection> connect_disk(const GuestDisk& disk, size_t process_number) {
    Process& process = *disk.agent->guest_process;
    process.act_as_process(get_process_id(disk, process_number));
    auto connection = world_.run(run_with_timeout(
        process, 15s,
        NbdConnection::connect(process, disk.attachment.socket_path, disk.attachment.export_name)));
    return connection ? std::move(*connection) : nullptr;
  }

  bool connect_plugged_disks() {
    return std::ranges::all_of(disks_, [this](const GuestDisk& disk) {
      if (disk.is_plugged) {
        guest_.set_connection(disk.index, connect_disk(disk, process_number_));
      }
      return !disk.is_plugged || guest_.is_connected(disk.index);
    });
  }

  // Like QEMU, it moves or saves only a guest without pending requests.
  bool pause_guest() {
    guest_.set_paused(true);
    const auto is_idle = [this] {
      return std::ranges::none_of(
          disks_, [this](const GuestDisk& disk) { return guest_.has_pending_request(disk.index); });
    };
    const bool has_paused = world_.run_until(is_idle, 500ms);
    guest_.set_paused(has_paused);
    return has_paused;
  }

  void end_process() {
    for (const GuestDisk& disk : disks_) {
      guest_.set_connection(disk.index, nullptr);
      host_->get_host().record_process_exit(get_process_id(disk, process_number_));
    }
    ++process_number_;
  }

  bool run_step() {
    switch (world_.draw_integer(0, 11)) {
      case 0:
      case 1:
        stall_disk(draw_disk());
        return true;
      case 2:
        record_step("heal");
        world_.get_network().heal_partitions();
        return true;
      case 3:
        return restart_agent();
      case 4:
      case 5:
        return toggle_disk(draw_disk());
      case 6:
      case 7:
        return save_and_restore();
      case 8:
        return lose_disk(draw_disk());
      default:
        return has_process_per_volume_ || migrate_guest();
    }
  }

  void stall_disk(const GuestDisk& disk) {
    record_step("stall");
    const VolumeRecord record = get_record(disk);
    for (const DiskRecord& member : cluster_.list_records<DiskRecord>()) {
      if (std::ranges::count(record.columns.at(0).members, member.id, &ColumnMember::disk_id) > 0) {
        const auto server =
            std::ranges::find(cluster_.get_nodes(), member.server_name, &Node::get_name);
        world_.get_network().block_link(disk.agent->get_host(), server->get_host());
      }
    }
  }

  // Leaves flushes unsaved just before the guest continues elsewhere. The other volumes are idle
  // meanwhile, because a write that waited for those flushes would prevent the pause.
  // Returns the stalled disk, or null.
  const GuestDisk* stall_briefly() {
    if (world_.draw_boolean(0.7)) {
      GuestDisk& disk = world_.draw_boolean(0.5) ? disks_[1] : draw_disk();
      stall_disk(disk);
      guest_.use_only_volume(disk.index);
      const uint32_t write_count = guest_.get_write_count(disk.index);
      world_.run_until([&] { return guest_.get_write_count(disk.index) > write_count; }, 500ms);
      if (disk.is_plugged && world_.draw_boolean(0.7)) {
        toggle_disk(disk);
      }
      return &disk;
    }
    return nullptr;
  }

  bool restart_agent() {
    record_step("restart");
    if (world_.draw_boolean(0.3)) {
      std::ignore = world_.run(host_->agent->stop(1s));
    }
    Cluster::kill_node(*host_);
    cluster_.start_node(*host_);
    world_.run_for(2s);
    bool are_all_connected = true;
    for (const GuestDisk& disk : disks_) {
      if (disk.is_plugged) {
        guest_.set_connection(disk.index, connect_disk(disk, process_number_));
        are_all_connected &= guest_.is_connected(disk.index);
      }
    }
    return are_all_connected;
  }

  bool toggle_disk(GuestDisk& disk) {
    if (disk.is_plugged) {
      if (std::ranges::count(disks_, true, &GuestDisk::is_plugged) > 1 &&
          !guest_.has_pending_request(disk.index)) {
        record_step("unplug");
        disk.is_plugged = false;
        guest_.set_connection(disk.index, nullptr);
      }
      return true;
    }
    record_step("plug");
    if (!move_disk(disk, *host_)) {
      return false;
    }
    disk.is_plugged = true;
    guest_.set_connection(disk.index, connect_disk(disk, process_number_));
    return guest_.is_connected(disk.index);
  }

  bool move_disk(GuestDisk& disk, Node& agent) {
    return disk.agent == &agent || (detach_disk(disk) && attach_disk(disk, agent, false));
  }

  bool save_and_restore() {
    const GuestDisk* const stalled_disk = stall_briefly();
    if (!pause_guest()) {
      return true;
    }
    end_process();
    // Otherwise the volumes stay attached, like hot-plugged ones.
    if (world_.draw_boolean(0.5)) {
      record_step("save_with_detach");
      Node& host = cluster_.draw_node(Role::Agent);
      for (GuestDisk& disk : disks_) {
        if (disk.is_plugged &&
            !(detach_disk(disk) && is_restorable(disk) && attach_disk(disk, host, false))) {
          return false;
        }
      }
      host_ = &host;
    }
    if (!connect_plugged_disks()) {
      return false;
    }
    record_step("restore");
    guest_.set_paused(false);
    // Only the handshake on another volume orders the writes to one that the old process lacked.
    return std::ranges::all_of(disks_, [&](GuestDisk& disk) {
      return disk.is_plugged || &disk == lost_disk_ || &disk == stalled_disk || toggle_disk(disk);
    });
  }

  bool is_restorable(const GuestDisk& disk) const {
    return std::ranges::count(get_record(disk).list_restorable_attachments(),
                              disk.attachment.attachment_id, &EndedAttachment::id) != 0;
  }

  // The guest keeps running, and may then try to continue elsewhere.
  bool lose_disk(GuestDisk& disk) {
    record_step("loss");
    stall_disk(disk);
    run_interval();
    GuestDisk successor = disk;
    attach_disk(successor, cluster_.get_node(Role::Agent, 1 - disk.agent->index), true);
    guest_.set_connection(disk.index, nullptr);
    disk.is_plugged = false;
    world_.get_network().heal_partitions();
    run_interval();
    if (std::ranges::any_of(disks_, &GuestDisk::is_plugged) && world_.draw_boolean(0.7)) {
      lost_disk_ = &disk;
      std::ignore = has_process_per_volume_ || world_.draw_boolean(0.5) ? save_and_restore()
                                                                        : migrate_guest();
    }
    return false;
  }

  bool migrate_guest() {
    if (world_.draw_boolean(0.5)) {
      stall_briefly();
    }
    Node& destination = get_other_host();
    std::array<GuestDisk, kVolumeCount> targets = disks_;
    Connections connections;
    for (GuestDisk& target : targets) {
      if (target.is_plugged) {
        const OpenIncomingRequest request{target.name, target.attachment.attachment_id};
        const auto reply = world_.run(cluster_.call(destination, request, 10s));
        if (!reply) {
          return false;
        }
        target.agent = &destination;
        target.attachment = *reply;
      } else if (&disks_[target.index] != lost_disk_ && world_.draw_boolean(0.3)) {
        // Only the destination's process has this volume.
        if (!move_disk(disks_[target.index], destination)) {
          return false;
        }
        target = disks_[target.index];
        target.is_plugged = true;
      }
      if (target.is_plugged) {
        connections[target.index] = connect_disk(target, process_number_ + 1);
        if (!connections[target.index]) {
          return false;
        }
      }
    }
    const bool is_cancelled = world_.draw_boolean(0.25) && cancel_migration(destination, targets);
    stall_briefly();
    if (!pause_guest()) {
      return false;
    }
    return switch_over(targets, std::move(connections)) && !is_cancelled;
  }

  // QEMU does not notice it, and the destination's agent may not either.
  bool cancel_migration(Node& destination, const std::array<GuestDisk, kVolumeCount>& targets) {
    record_step("cancel");
    const bool is_destination_paused = world_.draw_boolean(0.5);
    if (is_destination_paused) {
      destination.process.pause();
    }
    for (const GuestDisk& target : targets) {
      std::ignore = world_.run(cancel_incoming(cluster_.get_client().get_metadata_store(),
                                               target.name, target.attachment.attachment_id));
    }
    world_.run_for(world_.draw_delay({0s, 8s}));
    destination.process.resume();
    return true;
  }

  bool switch_over(std::array<GuestDisk, kVolumeCount> targets, Connections connections) {
    record_step("switchover");
    end_process();
    host_ = &get_other_host();
    for (const GuestDisk& target : targets) {
      guest_.set_connection(target.index, std::move(connections[target.index]));
    }
    guest_.set_paused(false);
    std::swap(disks_, targets);
    run_interval();
    // The source's detach passes on the volumes that the guest has not written.
    return std::ranges::all_of(targets, [this](const GuestDisk& source) {
      const AttachmentId attachment_id = source.attachment.attachment_id;
      if (attachment_id == disks_[source.index].attachment.attachment_id) {
        return true;
      }
      detach_disk(source);
      return !has_live_attachment(get_record(source), attachment_id);
    });
  }

  void check_liveness() {
    world_.get_network().heal_partitions();
    for (const GuestDisk& disk : disks_) {
      const uint32_t write_count =
          std::min(guest_.get_write_count(disk.index) + 2, MultiVolumeGuest::kSectorCount);
      const auto has_written = [&] { return guest_.get_write_count(disk.index) >= write_count; };
      if (disk.is_plugged &&
          report_.evaluate_check("guest_liveness", !world_.run_until(has_written, 1min))) {
        report_.add_violation("liveness: the guest cannot write to {} after healing", disk.name);
      }
    }
  }

  void fail_hosts_and_check() {
    end_process();
    for (Node& node : cluster_.get_nodes()) {
      if (node.role == Role::Agent) {
        Cluster::cut_power(node);
        cluster_.start_node(node);
      }
    }
    // Closes the connections in which a partition has held appends back.
    for (Node& node : cluster_.get_nodes()) {
      world_.get_network().reset_connections(node.get_host());
    }
    world_.get_network().heal_partitions();
    world_.run_for(1s);
    MultiVolumeGuest::WriteCounts counts{};
    for (GuestDisk& disk : disks_) {
      Result<uint32_t> count = make_error(ErrorCode::Unavailable, "cannot attach or connect");
      for (int attempt = 0; attempt < 5 && !count; ++attempt) {
        const auto connection =
            attach_disk(disk, *host_, true) ? connect_disk(disk, process_number_) : nullptr;
        count = connection ? world_.run(MultiVolumeGuest::count_writes(*connection)) : count;
      }
      if (!count) {
        report_.add_violation("cannot recover {}: {}", disk.name, count.error().message);
        return;
      }
      counts[disk.index] = *count;
      detach_disk(disk);
    }
    guest_.check_order(counts);
  }

  Cluster& cluster_;
  World& world_;
  Report& report_;
  std::string name_;
  std::string guest_id_;
  bool has_process_per_volume_ = false;
  Node* host_ = nullptr;
  size_t process_number_ = 0;
  std::array<GuestDisk, kVolumeCount> disks_;
  const GuestDisk* lost_disk_ = nullptr;  // The guest must not see its rollback.
  MultiVolumeGuest guest_{cluster_};
};

}  // namespace

RunResult run_guest_seed(uint64_t seed, spdlog::level::level_enum log_level) {
  World world(seed);
  const SimulatedLog log(world, log_level);
  // With one column per volume, most volumes can stall independently.
  ClusterOptions options{.server_count = 12, .disk_bytes = kGiB};
  options.server.extent_blocks = 64;
  Cluster cluster(world, options);
  Report& report = cluster.get_report();
  world.run(cluster.wait_until_registered());
  for (size_t index = 0; index < kGuestCount && report.get_violations().empty(); ++index) {
    GuestLifetime(cluster, index).run_lifetime();
  }
  return {report.get_violations(), report.get_counters(), world.get_trace_digest()};
}

}  // namespace firn::sim
