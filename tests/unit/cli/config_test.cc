#include "config/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace firn {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kPath = "/etc/firn/firn.toml";

// The first line of `text` is line 4 of the result.
std::string add_cluster_section(std::string_view text) {
  return fmt::format("[cluster]\nid = \"00000000000000ab\"\nkey_file = \"cluster.key\"\n{}", text);
}

std::string get_error_message(std::string_view text,
                              const std::vector<ConfigOverride>& overrides = {}) {
  const auto config = parse_config(add_cluster_section(text), kPath, overrides);
  return config ? "no error" : config.error().message;
}

TEST(ConfigTest, DefaultsUseLoopbackAndPathsStartAtTheFile) {
  const Config config = parse_config(add_cluster_section(""), kPath).value();
  EXPECT_EQ(config.key_file, "/etc/firn/cluster.key");
  EXPECT_EQ(config.etcd.key_prefix, "/firn/00000000000000ab/");
  EXPECT_EQ(config.controller.get_listen_address(0), "127.0.0.1:7400");
  EXPECT_EQ(config.server.get_listen_address(1), "127.0.0.1:7411");
  EXPECT_EQ(config.agent.get_advertised_address(2), "127.0.0.1:7512");
}

TEST(ConfigTest, TlsIsOnUnlessItIsTurnedOff) {
  EXPECT_TRUE(parse_config(add_cluster_section(""), kPath).value().requires_tls);
  EXPECT_FALSE(parse_config(add_cluster_section(""), kPath, {{"cluster.tls", {"false"}}})
                   .value()
                   .requires_tls);
}

TEST(ConfigTest, ReadsTheSameWithByteOrderMarkAndCrlf) {
  const std::string text = add_cluster_section(R"([server]
listen = "[::]:8000"
advertise_host = "storage1"
disks = ["/dev/sdb", "second=/mnt/a=b", "./x=y/disk0.img"]
[agent]
idle_delay = "1.5s"
space_slack_bytes = 4096
busy_space_ratio = 3
cleaning = "agent"
cleaning_policy = "greedy"
replication = "fan-out"
)");
  for (const std::string& variant :
       {text, "\xEF\xBB\xBF" + text, absl::StrReplaceAll(text, {{"\n", "\r\n"}})}) {
    const Config config = parse_config(variant, kPath).value();
    EXPECT_EQ(config.server.get_listen_address(1), "[::]:8001");
    EXPECT_EQ(config.server.get_advertised_address(1), "storage1:8001");
    std::vector<std::string> disks;
    disks.reserve(config.storage.disks.size());
    for (const StorageDiskOptions& disk : config.storage.disks) {
      disks.push_back(disk.name + " " + disk.path);
    }
    EXPECT_THAT(disks,
                ElementsAre("sdb /dev/sdb", "second /mnt/a=b", "disk0 /etc/firn/./x=y/disk0.img"));
    EXPECT_EQ(config.volume.idle_delay, 1500ms);
    EXPECT_EQ(config.volume.space_slack_bytes, 4096);
    EXPECT_EQ(config.volume.busy_space_ratio, 3);
    EXPECT_EQ(config.volume.cleaning, CleaningMode::Agent);
    EXPECT_EQ(config.volume.cleaning_policy, CleaningPolicy::Greedy);
    EXPECT_EQ(config.volume.replication, ReplicationMode::FanOut);
  }
}

TEST(ConfigTest, ErrorsNameFileLineAndKey) {
  const std::vector<std::pair<const char*, const char*>> cases = {
      {"[agent]\nthread = 2", "agent.thread: unknown key"},
      {"[agents]\nthreads = 2", "agents.threads: unknown key"},
      {"[agent]\nthreads = 0", "agent.threads: invalid value '0'"},
      {"[agent]\nthreads = [1]", "agent.threads: expected a string or a number"},
      {"[agent]\nidle_delay = 5", "agent.idle_delay: invalid duration '5'"},
      {"[agent]\nreplication = 'chain'", "agent.replication: invalid value 'chain'"},
      {"[agent]\nbusy_space_ratio = nan", "agent.busy_space_ratio: invalid ratio"},
      {"[agent]\ncleaning = 'off'", "agent.cleaning: invalid value 'off': expected one of agent"},
      {"[agent]\nlisten = '::1'", "agent.listen: invalid host"},
      {"[agent]\nlisten = 'host:65535'", "agent.listen: invalid value '65535'"},
      {"[server]\nname = 'a/b'", "server.name: invalid"},
      {"[etcd]\nendpoints = ['host:2379']", "etcd.endpoints: invalid endpoint"},
      {"[agent]\nlisten = '7510'", "agent.listen: invalid host"},
      {"[agent]\n[agents]", "agents: unknown key"},
      {"[agent]\n[[server]]", "server: expected one section [server]"},
      {"[server]\nrack = 1.10", "server.rack: expected a string"},
      {"[server]\ndisks = ['/a/d', '/b/d']", "server.disks: two disks"},
      {"[agent]\nbusy_space_ratio = 1.1", "agent.busy_space_ratio: agent.idle_space_ratio=1.2"},
      {"[etcd]\nkey_file = 'key'", "etcd.key_file: etcd.certificate_file and"},
      {"\ntls = 'yes'", "cluster.tls: invalid value 'yes'"},
      {"[server]\nrack = r1", R"(invalid TOML in UTF-8 at "rack = r1")"},
      {"[agent]\nthreads = ", "invalid TOML"}};
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(get_error_message(text),
                HasSubstr(fmt::format("{}:5: {}", kPath, expected_message)));
  }
}

TEST(ConfigTest, RejectsMissingAndContradictoryValues) {
  EXPECT_THAT(parse_config("", kPath).error().message,
              AllOf(HasSubstr("cluster.id"), HasSubstr("firn cluster init")));
  EXPECT_THAT(get_error_message("[etcd]\nendpoints = []"), HasSubstr("etcd.endpoints"));
  EXPECT_THAT(get_error_message("[server]\ndisks = ['/a/d', '/b/d']"), HasSubstr("NAME=PATH"));
  EXPECT_THAT(get_error_message("[agent]\nidle_space_ratio = 2.5"), HasSubstr("exceeds"));
}

TEST(ConfigTest, UndurableLimitsCanOnlyBeLowered) {
  EXPECT_EQ(get_error_message("[agent]\nundurable_bytes_max = '256MB'\nundurable_age_max = '1s'"),
            "no error");
  EXPECT_THAT(get_error_message("[agent]\nundurable_bytes_max = '256M'"),
              HasSubstr("at most 256000000 bytes"));
  EXPECT_THAT(get_error_message("[agent]\nundurable_bytes_max = '31M'"), HasSubstr("at least"));
  EXPECT_THAT(get_error_message("", {{"agent.undurable_age_max", {"2001ms"}}}),
              AllOf(HasSubstr("command line"), HasSubstr("at most 2 s")));
}

TEST(ConfigTest, OverridesReplaceValuesAndSurviveEditing) {
  const std::string text =
      add_cluster_section("[etcd]\nendpoints = ['http://old:1']\n[agent]\nthreads = 2");
  std::vector<ConfigOverride> overrides;
  for (const char* assignment :
       {"etcd.endpoints=http://a:1,http://b:2", "agent.checkpoint_bytes_min=\"4M\"",
        "server.name=007", R"(agent.socket_directory=/run/a "b", \c é)"}) {
    overrides.push_back(parse_override(assignment).value());
  }
  const std::string edited_text = edit_config(text, kPath, overrides).value();
  for (const Config& config :
       {parse_config(text, kPath, overrides).value(), parse_config(edited_text, kPath).value()}) {
    EXPECT_THAT(config.etcd.endpoints, ElementsAre("http://a:1", "http://b:2"));
    EXPECT_EQ(config.volume.checkpoint_bytes_min, 4 * kMiB);
    EXPECT_EQ(config.server.name, "007");
    EXPECT_EQ(config.socket_directory, R"(/run/a "b", \c é)");
    EXPECT_EQ(get_agent_thread_count(config), 2);
  }
  EXPECT_FALSE(parse_override("agent.threads"));
  EXPECT_FALSE(edit_config(text, kPath, {{"threads", {"1"}}}));
}

TEST(ConfigTest, ServerHasOneThreadPerFourDisksAndNoThreadWithoutDisk) {
  Config config;
  EXPECT_EQ(get_server_thread_count(config, 4), 1);
  EXPECT_EQ(get_server_thread_count(config, 5), 2);
  config.server.thread_count = 8;
  EXPECT_EQ(get_server_thread_count(config, 3), 3);
}

}  // namespace
}  // namespace firn
