#include "config/config.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <limits>
#include <set>
#include <sstream>

#include "base/ids.h"
#include "base/text.h"
#include "config/cgroup_limit.h"
#include "config/settings.h"
#include "runtime/uring/job_pool.h"

namespace firn {
namespace {

using Settings = std::map<std::string, Setting>;

// Where each key was set: "FILE:LINE" or "command line".
using Locations = std::map<std::string, std::string>;

constexpr size_t kQuotedBytesMax = 80;
constexpr size_t kValueBytesMax = 4096;
constexpr size_t kLineDotCountMax = 4096;
constexpr size_t kDisksPerServerThread = 4;
constexpr uint32_t kDefaultAgentThreadCountMax = 4;
constexpr uint32_t kProcessorsPerReadThread = 4;
constexpr uint32_t kDefaultReadThreadCountMax = 4;
constexpr uint32_t kProcessorsPerSendThread = 4;
constexpr uint32_t kDefaultSendThreadCountMax = 8;

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::unexpected<Error> add_location(const Error& error, std::string_view location,
                                    std::string_view key) {
  return make_error(ErrorCode::InvalidArgument, "{}: {}: {}", location, key, error.message);
}

Result<const Setting*> find_setting(const Settings& settings, const std::string& key) {
  if (const auto setting = settings.find(key); setting != settings.end()) {
    return &setting->second;
  }
  const std::string prefix = key.substr(0, key.find('.')) + ".";
  std::set<std::string> sections;
  std::vector<std::string> section_keys;
  for (const auto& [name, setting] : settings) {
    sections.insert(name.substr(0, name.find('.')));
    if (name.starts_with(prefix)) {
      section_keys.push_back(name.substr(prefix.size()));
    }
  }
  if (section_keys.empty()) {
    return make_error(ErrorCode::InvalidArgument, "unknown key; every key belongs to one of [{}]",
                      fmt::join(sections, "], ["));
  }
  return make_error(ErrorCode::InvalidArgument, "unknown key; expected one of {}",
                    fmt::join(section_keys, ", "));
}

Result<std::string> get_scalar_text(const toml::node& node) {
  if (const auto* text = node.as_string()) {
    return text->get();
  }
  if (const auto* integer = node.as_integer()) {
    return std::to_string(integer->get());
  }
  if (const auto* number = node.as_floating_point()) {
    return fmt::to_string(number->get());
  }
  if (const auto* flag = node.as_boolean()) {
    return flag->get() ? "true" : "false";
  }
  return make_error(ErrorCode::InvalidArgument, "expected a string or a number");
}

Result<void> assign_values(const Setting& setting, const std::vector<std::string>& values) {
  if (setting.clear_list) {
    setting.clear_list();
  }
  for (const std::string& value : values) {
    if (value.size() > kValueBytesMax) {
      return make_error(ErrorCode::InvalidArgument, "the value has {} bytes, expected at most {}",
                        value.size(), kValueBytesMax);
    }
    FIRN_RETURN_IF_ERROR(setting.assign(value));
  }
  return {};
}

Result<void> apply_node(const Settings& settings, const std::string& key, const toml::node& node) {
  const auto setting = find_setting(settings, key);
  FIRN_RETURN_IF_ERROR(setting);
  if ((*setting)->is_identifier && !node.is_string()) {
    return make_error(ErrorCode::InvalidArgument, "expected a string; put the value in quotes");
  }
  const bool is_list = (*setting)->clear_list && node.is_array();
  std::vector<std::string> values;
  for (size_t index = 0; index < (is_list ? node.as_array()->size() : 1); ++index) {
    const auto text = get_scalar_text(is_list ? (*node.as_array())[index] : node);
    FIRN_RETURN_IF_ERROR(text);
    values.push_back(*text);
  }
  return assign_values(**setting, values);
}

Result<void> apply_document(Config& config, const toml::table& document, const Path& path,
                            Locations& locations) {
  const Settings settings = bind_settings(config, path.parent_path());
  std::vector<std::pair<std::string, const toml::node*>> entries;
  for (const auto& [section_name, section] : document) {
    const std::string prefix = fmt::format("{}.", section_name.str());
    const auto first_setting = settings.lower_bound(prefix);
    const bool is_known =
        first_setting != settings.end() && first_setting->first.starts_with(prefix);
    if (is_known && !section.is_table()) {
      return make_error(ErrorCode::InvalidArgument, "{0}:{1}: {2}: expected one section [{2}]",
                        path.string(), section.source().begin.line, section_name.str());
    }
    if (!section.is_table() || (!is_known && section.as_table()->empty())) {
      entries.emplace_back(section_name.str(), &section);
      continue;
    }
    for (const auto& [key, node] : *section.as_table()) {
      entries.emplace_back(fmt::format("{}.{}", section_name.str(), key.str()), &node);
    }
  }
  for (const auto& [key, node] : entries) {
    locations[key] = fmt::format("{}:{}", path.string(), node->source().begin.line);
    if (const auto applied = apply_node(settings, key, *node); !applied) {
      return add_location(applied.error(), locations[key], key);
    }
  }
  return {};
}

Result<void> apply_overrides(Config& config, const std::vector<ConfigOverride>& overrides,
                             Locations& locations) {
  const Settings settings = bind_settings(config, {});
  for (const auto& [key, values] : overrides) {
    const auto setting = find_setting(settings, key);
    const auto applied = setting ? assign_values(**setting, values) : forward_error(setting);
    locations[key] = "command line";
    if (!applied) {
      return add_location(applied.error(), locations[key], key);
    }
  }
  return {};
}

Result<void> validate_config(const Config& config, const Path& path, const Locations& locations) {
  const auto reject_key = [&](const std::string& key, std::string message) {
    return add_location({.message = std::move(message)},
                        locations.contains(key) ? locations.at(key) : path.string(), key);
  };
  if (config.cluster_id == 0 || config.key_file.empty()) {
    return reject_key(config.cluster_id == 0 ? "cluster.id" : "cluster.key_file",
                      "required; `firn cluster init` writes a complete configuration");
  }
  if (config.etcd.endpoints.empty()) {
    return reject_key("etcd.endpoints", "expected at least one endpoint");
  }
  const EtcdOptions& etcd = config.etcd;
  if (etcd.certificate_file.empty() != etcd.key_file.empty()) {
    return reject_key(etcd.key_file.empty() ? "etcd.certificate_file" : "etcd.key_file",
                      "etcd.certificate_file and etcd.key_file must be set together");
  }
  for (const std::string& endpoint : etcd.endpoints) {
    if (!endpoint.starts_with("https://") && !(etcd.ca_file + etcd.certificate_file).empty()) {
      return reject_key("etcd.endpoints",
                        fmt::format("'{}' must use https, because TLS files are set", endpoint));
    }
  }
  if (config.volume.idle_space_ratio > config.volume.busy_space_ratio) {
    return reject_key(locations.contains("agent.idle_space_ratio") ? "agent.idle_space_ratio"
                                                                   : "agent.busy_space_ratio",
                      fmt::format("agent.idle_space_ratio={} exceeds agent.busy_space_ratio={}",
                                  config.volume.idle_space_ratio, config.volume.busy_space_ratio));
  }
  std::set<std::string> disk_names;
  for (const StorageDiskOptions& disk : config.storage.disks) {
    if (!disk_names.insert(disk.name).second) {
      return reject_key("server.disks",
                        fmt::format("two disks are named '{}'; use NAME=PATH", disk.name));
    }
  }
  return {};
}

Result<toml::table> parse_document(std::string_view text, const Path& path) {
  // toml++ recurses once per part of a dotted key, and a key cannot span lines.
  size_t dot_count = 0;
  size_t line_count = 1;
  for (const char character : text) {
    line_count += character == '\n' ? 1 : 0;
    dot_count = character == '\n' ? 0 : dot_count + (character == '.' ? 1 : 0);
    if (dot_count > kLineDotCountMax) {
      return make_error(ErrorCode::InvalidArgument, "{}:{}: the line has more than {} dots",
                        path.string(), line_count, kLineDotCountMax);
    }
  }
  try {
    return toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
    const size_t line_number = std::clamp<size_t>(error.source().begin.line, 1, lines.size());
    return make_error(ErrorCode::InvalidArgument, "{}:{}: invalid TOML in UTF-8 at {}: {}",
                      path.string(), line_number,
                      quote_text(lines[line_number - 1].substr(0, kQuotedBytesMax)),
                      error.description());
  }
}

uint32_t get_processor_count() {
  cpu_set_t processors{};
  ::sched_getaffinity(0, sizeof(processors), &processors);
  return CPU_COUNT(&processors);
}

// With fewer, a thread that polls or helps takes a processor from one that has work.
bool has_spare_processors() {
  return get_processor_count() >= 8;
}

uint32_t get_send_thread_count(const Config& config) {
  return config.send_thread_count.value_or(std::min<uint32_t>(
      get_processor_count() / kProcessorsPerSendThread, kDefaultSendThreadCountMax));
}

Duration get_agent_poll_duration(const Config& config) {
  return config.poll_duration.value_or(has_spare_processors() ? 200us : 0us);
}

}  // namespace

std::string DaemonConfig::get_listen_address(size_t thread_index) const {
  return fmt::format("{}:{}", listen_host, listen_port + thread_index);
}

std::string DaemonConfig::get_advertised_address(size_t thread_index) const {
  return fmt::format("{}:{}", advertise_host.empty() ? listen_host : advertise_host,
                     listen_port + thread_index);
}

Result<ConfigOverride> parse_override(std::string_view assignment) {
  const size_t equals_index = assignment.find('=');
  if (equals_index == std::string_view::npos) {
    return make_error(ErrorCode::InvalidArgument, "invalid --set '{}': expected section.key=value",
                      assignment);
  }
  const std::string key(assignment.substr(0, equals_index));
  std::string value(assignment.substr(equals_index + 1));
  if (value.size() >= 2 && value.starts_with('"') && value.ends_with('"')) {
    value = value.substr(1, value.size() - 2);
  }
  Config unused;
  const Settings settings = bind_settings(unused, {});
  if (settings.contains(key) && settings.at(key).clear_list) {
    return ConfigOverride{key, absl::StrSplit(value, ',')};
  }
  return ConfigOverride{key, {value}};
}

Result<Config> parse_config(std::string_view text, const Path& path,
                            const std::vector<ConfigOverride>& overrides) {
  const auto document = parse_document(text, path);
  FIRN_RETURN_IF_ERROR(document);
  Config config;
  config.etcd.endpoints = {"http://127.0.0.1:2379"};
  share_etcd_session(config.etcd);
  config.server.name = config.agent.name = config.controller.name = get_host_name();
  Locations locations;
  FIRN_RETURN_IF_ERROR(apply_document(config, *document, path, locations));
  FIRN_RETURN_IF_ERROR(apply_overrides(config, overrides, locations));
  FIRN_RETURN_IF_ERROR(validate_config(config, path, locations));
  config.etcd.key_prefix = fmt::format("/firn/{}/", format_id(config.cluster_id));
  return config;
}

Result<Config> load_config(const Path& path, const std::vector<ConfigOverride>& overrides) {
  const auto text = read_file(path);
  if (!text && ::access(path.c_str(), R_OK) != 0 && errno == EACCES) {
    return make_error(ErrorCode::InvalidArgument,
                      "{}; run the command as root or as the daemons' user", text.error().message);
  }
  if (!text) {
    return make_error(ErrorCode::InvalidArgument,
                      "{}; select a configuration with --config or FIRN_CONFIG, or create one with "
                      "`firn cluster init` or `firn dev up --dir DIR`",
                      text.error().message);
  }
  return parse_config(*text, path, overrides);
}

Result<std::string> edit_config(std::string_view text, const Path& path,
                                const std::vector<ConfigOverride>& overrides) {
  FIRN_RETURN_IF_ERROR(parse_config(text, path, overrides));
  toml::table document = *parse_document(text, path);
  Config unused;
  const Settings settings = bind_settings(unused, {});
  for (const auto& [key, values] : overrides) {
    const std::pair<std::string, std::string> names = absl::StrSplit(key, '.');
    toml::table& section = *document.emplace<toml::table>(names.first).first->second.as_table();
    if (settings.at(key).clear_list) {
      toml::array list;
      list.insert(list.cend(), values.begin(), values.end());
      section.insert_or_assign(names.second, std::move(list));
    } else {
      section.insert_or_assign(names.second, values.at(0));
    }
  }
  std::ostringstream output;
  output << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return output.str();
}

std::string get_default_disk_name(const Path& path) {
  return path.extension() == ".img" ? path.stem() : path.filename();
}

uint32_t get_server_thread_count(const Config& config, size_t disk_count) {
  const uint64_t requested_count = config.server.thread_count != 0
                                       ? config.server.thread_count
                                       : divide_rounding_up(disk_count, kDisksPerServerThread);
  return std::min<uint64_t>({requested_count, disk_count, kThreadCountMax});
}

uint32_t get_agent_thread_count(const Config& config) {
  if (config.agent.thread_count != 0) {
    return config.agent.thread_count;
  }
  return std::clamp<uint32_t>(get_processor_count() / 2, 1, kDefaultAgentThreadCountMax);
}

uint32_t get_read_thread_count(const Config& config) {
  return config.read_thread_count.value_or(std::min<uint32_t>(
      get_processor_count() / kProcessorsPerReadThread, kDefaultReadThreadCountMax));
}

uint32_t get_fill_thread_count(const Config& config) {
  return get_agent_poll_duration(config) == 0ns ? 0 : get_send_thread_count(config) / 2;
}

uint64_t get_agent_memory_limit(const Config& config) {
  // The guests need the rest.
  constexpr uint64_t kHostMemoryDivisor = 8;
  // A cgroup also charges what lies outside the limit, and what the allocator has not returned.
  constexpr uint64_t kCgroupMemoryDivisor = 4;
  if (config.memory_limit != 0) {
    return config.memory_limit;
  }
  const uint64_t host_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const uint64_t cgroup_bytes =
      read_cgroup_memory_limit(read_file("/proc/self/cgroup").value_or(""));
  return std::min(host_bytes / kHostMemoryDivisor, cgroup_bytes / kCgroupMemoryDivisor);
}

// journal/server-job-threads.md has the gain and the cost of each kind of job.
UringOptions get_server_loop_options(const Config& config, size_t loop_count) {
  constexpr size_t kJobThreadsPerLoop = 2;
  // The jobs of a loop can need as much time as the loop, so fewer threads would limit the loops.
  const size_t thread_count =
      get_processor_count() < 2 * loop_count
          ? 0
          : std::min(kJobThreadsPerLoop * loop_count, get_processor_count() - loop_count);
  return {.job_pool = std::make_shared<JobPool>("firn-job", thread_count),
          .job_load_thresholds = {.large_send = 0.55,
                                  .small_send = std::numeric_limits<double>::infinity(),
                                  .other = 0.85},
          .disk_poll_duration =
              config.disk_poll_duration.value_or(has_spare_processors() ? 250us : 0us)};
}

UringOptions get_agent_loop_options(const Config& config) {
  return {.job_pool = std::make_shared<JobPool>("firn-send", get_send_thread_count(config)),
          .poll_duration = get_agent_poll_duration(config)};
}

}  // namespace firn
