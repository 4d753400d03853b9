#include "config/settings.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/ids.h"
#include "base/quantities.h"
#include "base/text.h"
#include "frontend/block_device.h"
#include "metadata/records.h"

namespace firn {
namespace {

using Settings = std::map<std::string, Setting>;

constexpr uint64_t kUnlimited = std::numeric_limits<int64_t>::max();
constexpr Duration kDurationMax = 3650 * 24h;
constexpr size_t kHostLengthMax = 253;

template <typename Field, typename Parser>
Setting bind_value(Field& field, Parser parse) {
  return {[&field, parse](const std::string& text) -> Result<void> {
    auto value = parse(text);
    FIRN_RETURN_IF_ERROR(value);
    field = static_cast<Field>(std::move(*value));
    return {};
  }};
}

template <typename Element, typename Parser>
Setting bind_list(std::vector<Element>& list, Parser parse) {
  return {[&list, parse](const std::string& text) {
            return bind_value(list.emplace_back(), parse).assign(text);
          },
          [&list] { list.clear(); }};
}

Setting mark_as_identifier(Setting setting) {
  setting.is_identifier = true;
  return setting;
}

template <typename Integer>
Setting bind_integer(Integer& field, uint64_t minimum, uint64_t maximum) {
  return bind_value(field,
                    [=](const std::string& text) { return parse_integer(text, minimum, maximum); });
}

Setting bind_size(uint64_t& field, uint64_t minimum, uint64_t maximum = kUnlimited) {
  return bind_value(field, [=](const std::string& text) -> Result<uint64_t> {
    auto bytes = parse_size(text);
    if (bytes && (*bytes < minimum || *bytes > maximum)) {
      return make_error(ErrorCode::InvalidArgument, "'{}' is out of range: expected at {} {} bytes",
                        text, *bytes < minimum ? "least" : "most",
                        std::clamp(*bytes, minimum, maximum));
    }
    return bytes;
  });
}

template <typename Field>
Setting bind_duration(Field& field, Duration minimum, Duration maximum = kDurationMax) {
  return bind_value(field, [=](const std::string& text) -> Result<Duration> {
    auto duration = parse_duration(text);
    if (duration && (*duration < minimum || *duration > maximum)) {
      return make_error(ErrorCode::InvalidArgument, "'{}' is out of range: expected at {} {} s",
                        text, *duration < minimum ? "least" : "most",
                        to_seconds(std::clamp(*duration, minimum, maximum)));
    }
    return duration;
  });
}

template <typename Enum>
Setting bind_choice(Enum& field, std::map<std::string, Enum> choices) {
  return bind_value(field, [choices](const std::string& text) -> Result<Enum> {
    if (const auto choice = choices.find(text); choice != choices.end()) {
      return choice->second;
    }
    return make_error(ErrorCode::InvalidArgument, "invalid value '{}': expected one of {}", text,
                      fmt::join(std::views::keys(choices), ", "));
  });
}

Result<double> parse_space_ratio(const std::string& text) {
  double ratio = 0;
  if (absl::SimpleAtod(text, &ratio) && ratio >= 1.05 && ratio <= 100) {
    return ratio;
  }
  return make_error(ErrorCode::InvalidArgument,
                    "invalid ratio '{}': expected a number from 1.05 to 100", text);
}

Result<std::string> parse_name(std::string_view kind, const std::string& text) {
  FIRN_RETURN_IF_ERROR(validate_name(kind, text));
  return text;
}

Result<std::string> parse_host(const std::string& text) {
  const bool is_bracketed = text.starts_with('[') && text.ends_with(']');
  // The resolver would take a bare port for an IPv4 address.
  if (text.find_first_not_of("0123456789") == std::string::npos || text.size() > kHostLengthMax ||
      text.find_first_of(is_bracketed ? " /" : " /:") != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid host {}: expected a host name of at most {} characters, an IPv4 "
                      "address or an IPv6 address in brackets",
                      quote_text(text), kHostLengthMax);
  }
  return text;
}

// Accepts HOST or HOST:PORT.
Result<void> assign_listen_address(DaemonConfig& daemon, const std::string& text) {
  const size_t colon_index = text.ends_with(']') ? std::string::npos : text.rfind(':');
  FIRN_RETURN_IF_ERROR(
      bind_value(daemon.listen_host, parse_host).assign(text.substr(0, colon_index)));
  if (colon_index == std::string::npos) {
    return {};
  }
  return bind_integer(daemon.listen_port, 1, 65536 - kThreadCountMax)
      .assign(text.substr(colon_index + 1));
}

Result<std::string> parse_endpoint(const std::string& text) {
  if (!text.starts_with("http://") && !text.starts_with("https://")) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid endpoint '{}': expected http://HOST:PORT or https://HOST:PORT",
                      text);
  }
  return text;
}

Result<std::string> parse_log_level(const std::string& text) {
  const std::vector<std::string> levels = {"debug", "info", "warning", "error"};
  if (std::ranges::count(levels, text) == 0) {
    return make_error(ErrorCode::InvalidArgument, "invalid level '{}': expected one of {}", text,
                      fmt::join(levels, ", "));
  }
  return text;
}

Result<std::string> parse_path(const Path& base_directory, const std::string& text) {
  if (text.empty() || text.contains('\0')) {
    return make_error(ErrorCode::InvalidArgument, "the path is empty or contains a NUL byte");
  }
  return make_absolute(base_directory / text).string();
}

Setting bind_path(std::string& field, const Path& base_directory) {
  return bind_value(field, std::bind_front(parse_path, base_directory));
}

// Accepts PATH or NAME=PATH. The default name is the file name without the extension ".img".
Result<StorageDiskOptions> parse_disk(const Path& base_directory, const std::string& text) {
  const size_t equals_index = text.find('=');
  const bool has_name = equals_index < text.find('/');
  const Path path = has_name ? text.substr(equals_index + 1) : text;
  const auto absolute_path = parse_path(base_directory, path);
  FIRN_RETURN_IF_ERROR(absolute_path);
  const auto name =
      parse_name("disk", has_name ? text.substr(0, equals_index) : get_default_disk_name(path));
  if (!name) {
    return make_error(name.error().code, "{}; NAME=PATH sets the name", name.error().message);
  }
  return StorageDiskOptions{.name = *name, .path = *absolute_path};
}

Settings bind_cluster_settings(Config& config, const Path& base_directory) {
  return {
      {"id", mark_as_identifier(bind_value(config.cluster_id, parse_id))},
      {"tls", bind_choice(config.requires_tls, {{"false", false}, {"true", true}})},
      {"key_file", bind_path(config.key_file, base_directory)},
      {"log_level", bind_value(config.log_level, parse_log_level)},
  };
}

Settings bind_etcd_settings(EtcdOptions& etcd, const Path& base_directory) {
  return {
      {"endpoints", bind_list(etcd.endpoints, parse_endpoint)},
      {"ca_file", bind_path(etcd.ca_file, base_directory)},
      {"certificate_file", bind_path(etcd.certificate_file, base_directory)},
      {"key_file", bind_path(etcd.key_file, base_directory)},
      {"user", bind_value(etcd.user, std::bind_front(parse_name, "etcd user"))},
      {"password_file", bind_path(etcd.password_file, base_directory)},
  };
}

Settings bind_daemon_settings(DaemonConfig& daemon) {
  return {
      {"name", mark_as_identifier(bind_value(daemon.name, std::bind_front(parse_name, "daemon")))},
      {"listen", mark_as_identifier({std::bind_front(assign_listen_address, std::ref(daemon))})},
      {"advertise_host", bind_value(daemon.advertise_host, parse_host)},
  };
}

Settings bind_server_settings(Config& config, const Path& base_directory) {
  StorageServerOptions& storage = config.storage;
  return {
      {"rack", mark_as_identifier(bind_value(storage.rack, std::bind_front(parse_name, "rack")))},
      {"threads", bind_integer(config.server.thread_count, 1, kThreadCountMax)},
      {"disks", bind_list(storage.disks, std::bind_front(parse_disk, base_directory))},
      {"disk_size", bind_size(config.disk_create_size, kMiB)},
      {"state_directory", bind_path(config.state_directory, base_directory)},
      {"extent_blocks", bind_integer(storage.extent_blocks, 16, 2048)},
      {"repair_bytes_per_second", bind_size(storage.repair_bytes_per_second, 0)},
      {"scrub_bytes_per_second", bind_size(storage.scrub_bytes_per_second, 0)},
      {"disk_poll_duration", bind_duration(config.disk_poll_duration, 0s, 10ms)},
      {"disk_window", bind_size(storage.disk_window_bytes, 0)},
      {"discard_delay", bind_duration(storage.discard_delay, 0s)},
  };
}

Settings bind_agent_settings(Config& config, const Path& base_directory) {
  const VolumeOptions defaults;
  VolumeOptions& volume = config.volume;
  return {
      {"threads", bind_integer(config.agent.thread_count, 1, kThreadCountMax)},
      {"send_threads", bind_integer(config.send_thread_count, 0, kThreadCountMax)},
      {"read_threads", bind_integer(config.read_thread_count, 0, kThreadCountMax)},
      {"poll_duration", bind_duration(config.poll_duration, 0s, 10ms)},
      {"buffer_directory", bind_path(config.buffer_directory, base_directory)},
      {"client_directory", bind_path(config.client_directory, base_directory)},
      {"socket_directory", bind_path(config.socket_directory, base_directory)},
      {"takeover_after", bind_duration(config.takeover_after, 0s)},
      {"stop_timeout", bind_duration(config.stop_timeout, 0s)},
      {"memory_limit", bind_size(config.memory_limit, kMiB)},
      // The defaults of these two are the documented bounds on data loss.
      {"undurable_bytes_max",
       bind_size(volume.undurable_bytes_max, kRequestBytesMax, defaults.undurable_bytes_max)},
      {"undurable_age_max",
       bind_duration(volume.undurable_age_max, 10ms, defaults.undurable_age_max)},
      {"entry_bytes_max", bind_size(volume.entry_bytes_max, 4 * kKiB, kMiB)},
      {"entry_delay", bind_duration(volume.entry_delay, 0s, 100ms)},
      {"replication", bind_choice(volume.replication, {{"auto", ReplicationMode::Auto},
                                                       {"fan-out", ReplicationMode::FanOut},
                                                       {"relay", ReplicationMode::Relay}})},
      {"redirect_deadline_min", bind_duration(volume.redirect_deadline_min, 1ms)},
      {"tail_bytes_max", bind_size(volume.tail_bytes_max, kMiB)},
      {"tail_entries_max", bind_integer(volume.tail_entries_max, 16, 1 << 24)},
      {"checkpoint_bytes_min", bind_size(volume.checkpoint_bytes_min, 4 * kKiB)},
      {"idle_delay", bind_duration(volume.idle_delay, 10ms)},
      {"busy_space_ratio", bind_value(volume.busy_space_ratio, parse_space_ratio)},
      {"idle_space_ratio", bind_value(volume.idle_space_ratio, parse_space_ratio)},
      {"space_slack_bytes", bind_size(volume.space_slack_bytes, 0)},
      {"cleaning", bind_choice(volume.cleaning, {{"auto", CleaningMode::Auto},
                                                 {"agent", CleaningMode::Agent},
                                                 {"server", CleaningMode::Server}})},
      {"cleaning_policy",
       bind_choice(volume.cleaning_policy, {{"cost-benefit", CleaningPolicy::CostBenefit},
                                            {"greedy", CleaningPolicy::Greedy}})},
      {"recovery_grace_period", bind_duration(volume.recovery_grace_period, 0s)},
      {"recovery_timeout", bind_duration(volume.recovery_timeout, 100ms)},
  };
}

Settings bind_controller_settings(ControllerOptions& control) {
  return {
      {"missing_timeout", bind_duration(control.missing_timeout, 2 * control.probe_interval)},
      {"lost_grace_period", bind_duration(control.lost_grace_period, 0s)},
      {"rack_lost_grace_period", bind_duration(control.rack_lost_grace_period, 0s)},
      {"scrub_interval", bind_duration(control.scrub_interval, 1s)},
      {"rebalance_interval", bind_duration(control.rebalance_interval, 0s)},
      {"widening_interval", bind_duration(control.widening_interval, 0s)},
      {"audit_interval", bind_duration(control.audit_interval, 1s)},
      {"copies_per_target_max", bind_integer(control.copies_per_target_max, 1, 1024)},
      {"copies_per_source_max", bind_integer(control.copies_per_source_max, 1, 1024)},
      {"copy_count_max", bind_integer(control.copy_count_max, 1, 65536)},
  };
}

}  // namespace

Settings bind_settings(Config& config, const Path& base_directory) {
  Settings settings;
  const auto add_section = [&settings](std::string_view section, const Settings& members) {
    for (const auto& [key, setting] : members) {
      settings.emplace(fmt::format("{}.{}", section, key), setting);
    }
  };
  add_section("cluster", bind_cluster_settings(config, base_directory));
  add_section("etcd", bind_etcd_settings(config.etcd, base_directory));
  add_section("server", bind_daemon_settings(config.server));
  add_section("server", bind_server_settings(config, base_directory));
  add_section("agent", bind_daemon_settings(config.agent));
  add_section("agent", bind_agent_settings(config, base_directory));
  add_section("holder", {{"outage_timeout", bind_duration(config.outage_timeout, 0s)}});
  add_section("controller", bind_daemon_settings(config.controller));
  add_section("controller", bind_controller_settings(config.control));
  add_section("exporter", {{"listen", bind_daemon_settings(config.exporter).at("listen")},
                           {"interval", bind_duration(config.collection_interval, 100ms, 1h)}});
  add_section("api", {{"listen", bind_daemon_settings(config.api).at("listen")},
                      {"certificate_file", bind_path(config.api_certificate_file, base_directory)},
                      {"key_file", bind_path(config.api_key_file, base_directory)},
                      {"token_directory", bind_path(config.token_directory, base_directory)}});
  return settings;
}

}  // namespace firn
