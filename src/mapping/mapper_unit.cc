#include "mapping/mapper_unit.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <sys/mount.h>
#include <systemd/sd-bus.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "mapping/device_users.h"

namespace firn {
namespace {

constexpr const char* kManagerService = "org.freedesktop.systemd1";
constexpr const char* kManagerPath = "/org/freedesktop/systemd1";
constexpr const char* kManagerInterface = "org.freedesktop.systemd1.Manager";
constexpr const char* kUnitInterface = "org.freedesktop.systemd1.Unit";
constexpr Duration kUnitStartTimeout = 10s;
// By default, systemd kills a service 90 s after it has begun to stop it.
constexpr Duration kUserStopTimeout = 120s;
constexpr Duration kUnitPollInterval = 100ms;

std::atomic<bool> has_received_sigterm = false;

using Bus = std::unique_ptr<sd_bus, sd_bus* (*)(sd_bus*)>;
using CString = std::unique_ptr<char, void (*)(void*)>;

Result<Bus> open_system_bus() {
  sd_bus* bus = nullptr;
  if (const int status = ::sd_bus_open_system(&bus); status < 0) {
    return make_system_error(-status, "connect to", "the system D-Bus");
  }
  return Bus(bus, ::sd_bus_flush_close_unref);
}

// Returns an empty string on failure.
std::string read_property(const Bus& bus, const std::string& path, const char* interface,
                          const char* name) {
  char* value = nullptr;
  ::sd_bus_get_property_string(bus.get(), kManagerService, path.c_str(), interface, name, nullptr,
                               &value);
  const CString owner(value, ::free);
  return owner ? value : "";
}

std::string get_unit_path(const std::string& unit_name) {
  char* path = nullptr;
  FIRN_CHECK(::sd_bus_path_encode("/org/freedesktop/systemd1/unit", unit_name.c_str(), &path) >= 0);
  return CString(path, ::free).get();
}

std::string read_active_state(const Bus& bus, const std::string& unit_name) {
  return read_property(bus, get_unit_path(unit_name), kUnitInterface, "ActiveState");
}

// See "String Escaping for Inclusion in Unit Names" in systemd.unit(5).
std::string get_mount_unit_name(const Path& mount_point) {
  const std::string path = mount_point.relative_path();
  std::string name;
  for (const char character : path) {
    if (character == '/') {
      name += '-';
    } else if (absl::ascii_isalnum(character) || character == ':' || character == '_' ||
               (character == '.' && !name.empty())) {
      name += character;
    } else {
      name += fmt::format("\\x{:02x}", static_cast<uint8_t>(character));
    }
  }
  return name + ".mount";
}

// Such a service, as one with RequiresMountsFor=, may need the mount without having a file open.
bool has_running_dependent(const Bus& bus, const Path& mount_point) {
  char** names = nullptr;
  ::sd_bus_get_property_strv(bus.get(), kManagerService,
                             get_unit_path(get_mount_unit_name(mount_point)).c_str(),
                             kUnitInterface, "Before", nullptr, &names);
  const CString owner(reinterpret_cast<char*>(names), ::free);
  bool is_running = false;
  for (char** entry = names; entry != nullptr && *entry != nullptr; ++entry) {
    const CString name(*entry, ::free);
    if (std::string_view(name.get()).ends_with(".service")) {
      const std::string state = read_active_state(bus, name.get());
      is_running |= state != "inactive" && state != "failed";
    }
  }
  return is_running;
}

// Returns whether the device is unused.
bool unmount_unused_file_systems(const Result<Bus>& bus, const NbdDevice& device) {
  for (const Path& mount_point : list_mount_points(device.get_name())) {
    if (!bus || !has_running_dependent(*bus, mount_point)) {
      ::umount2(mount_point.c_str(), UMOUNT_NOFOLLOW);
    }
  }
  return !has_disk_users(device.get_name());
}

}  // namespace

Result<void> enter_mapper_unit(const NbdDevice& device) {
  if (::sd_booted() <= 0) {
    return {};
  }
  const Result<Bus> bus = open_system_bus();
  FIRN_RETURN_IF_ERROR(bus);
  const auto pid = static_cast<uint32_t>(::getpid());
  const std::string name = fmt::format("firn-map-{}-{}.scope", device.get_name(), pid);
  const std::string description = "Firn block device " + device.get_path();
  sd_bus_error error{};
  const absl::Cleanup free_error = [&error] { ::sd_bus_error_free(&error); };
  // clang-format off
  if (::sd_bus_call_method(
          bus->get(), kManagerService, kManagerPath, kManagerInterface, "StartTransientUnit",
          &error, nullptr, "ssa(sv)a(sa(sv))", name.c_str(), "fail", 6,
          "Description", "s", description.c_str(),
          "PIDs", "au", 1, pid,
          "CollectMode", "s", "inactive-or-failed",
          "TimeoutStopUSec", "t", static_cast<uint64_t>((kReleaseTimeout + 60s) / 1us),
          "After", "as", 2, "firn-agent.service", "dbus.service",
          // As in firn-agent.service.
          "Before", "as", 6, "libvirtd.service", "virtqemud.service", "libvirt-guests.service",
                             "pve-storage.target", "pve-ha-lrm.service", "pve-guests.service",
          0) < 0) {
    // clang-format on
    return make_error(ErrorCode::Io, "systemd cannot start {}: {}", name, error.message);
  }
  std::ignore = std::signal(SIGTERM, [](int) { has_received_sigterm = true; });
  // The caller may stop its own unit as soon as the command has returned.
  for (Duration elapsed{}; read_active_state(*bus, name) != "active";
       elapsed += kUnitPollInterval) {
    if (elapsed >= kUnitStartTimeout) {
      return make_error(ErrorCode::Timeout, "systemd has not started {}", name);
    }
    std::this_thread::sleep_for(kUnitPollInterval);
  }
  return {};
}

bool is_mapper_stop_requested() {
  return has_received_sigterm;
}

bool is_host_shutting_down() {
  const Result<Bus> bus = open_system_bus();
  return bus && read_property(*bus, kManagerPath, kManagerInterface, "SystemState") == "stopping";
}

Result<void> release_device(const std::stop_token& stop_token, const NbdDevice& device) {
  const Result<Bus> bus = open_system_bus();
  const auto deadline = std::chrono::steady_clock::now() + kUserStopTimeout;
  while (!unmount_unused_file_systems(bus, device)) {
    if (stop_token.stop_requested() || std::chrono::steady_clock::now() >= deadline) {
      FIRN_RETURN_IF_ERROR(sync_disk(device.get_name()));
      return make_error(ErrorCode::Conflict, "{} is still in use", device.get_path());
    }
    std::this_thread::sleep_for(5 * kUnitPollInterval);
  }
  return sync_disk(device.get_name());
}

}  // namespace firn
