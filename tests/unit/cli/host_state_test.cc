// Files, processes and ports, on the real operating system.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "config/cluster_key.h"
#include "config/cluster_setup.h"
#include "dev/port_block.h"
#include "dev/process.h"
#include "support/machine_id.h"

namespace firn {
namespace {

using testing::HasSubstr;

class HostStateTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "firn cli XXXXXX";
    ASSERT_NE(::mkdtemp(pattern.data()), nullptr);
    directory = std::filesystem::canonical(pattern);
  }
  void TearDown() override { EXPECT_TRUE(remove_path(directory)); }

  Path directory;
};

TEST_F(HostStateTest, MachineIdOfACloneDiffersByItsNetworkAdapter) {
  const auto write_host_file = [this](const Path& path, const std::string& content) {
    ASSERT_TRUE(ensure_directory((directory / path).parent_path()));
    ASSERT_TRUE(write_file(directory / path, content));
  };
  write_host_file("etc/machine-id", "1\n");
  write_host_file("sys/class/net/eth0/device/vendor", "");
  write_host_file("sys/class/net/eth0/addr_assign_type", "0\n");
  write_host_file("sys/class/net/eth0/address", "00:00:5e:00:53:01\n");
  const std::string original_id = read_machine_id(directory);

  write_host_file("sys/class/net/tap0/addr_assign_type", "0\n");
  write_host_file("sys/class/net/tap0/address", "00:00:5e:00:53:02\n");
  write_host_file("sys/class/net/eth0/addr_assign_type", "3\n");
  write_host_file("sys/class/net/eth0/address", "00:00:5e:00:53:03\n");
  write_host_file("sys/class/net/eth0/bonding_slave/perm_hwaddr", "00:00:5e:00:53:01\n");
  EXPECT_EQ(read_machine_id(directory), original_id);

  write_host_file("sys/class/net/eth0/bonding_slave/perm_hwaddr", "00:00:5e:00:53:04\n");
  EXPECT_NE(read_machine_id(directory), original_id);
}

TEST_F(HostStateTest, InitializationNeverReplacesAKey) {
  const Config config = initialize_cluster(directory / "firn.toml", {}).value();
  const RpcCredentials credentials = load_credentials(config).value();
  EXPECT_EQ(credentials.keys.get_keys().at(0).size(), 64);
  EXPECT_EQ(credentials.cluster_id, load_config(directory / "firn.toml")->cluster_id);
  for (const char* name : {"firn.toml", "other.toml"}) {
    EXPECT_TRUE(has_error_code(initialize_cluster(directory / name, {}), ErrorCode::AlreadyExists));
  }
  EXPECT_EQ(load_credentials(config)->keys.get_keys(), credentials.keys.get_keys());
  const Config other_config = initialize_cluster(directory / "other/firn.toml", {}).value();
  EXPECT_NE(load_credentials(other_config)->keys.get_keys(), credentials.keys.get_keys());
}

TEST_F(HostStateTest, RefusesKeyThatIsShortOrAccessibleToOthers) {
  const Config config{.key_file = directory / "key"};
  const std::string key(64, 'a');
  ASSERT_TRUE(write_file(config.key_file, key + "\r\n", 0600));
  EXPECT_EQ(load_credentials(config).value().keys.get_keys(), std::vector{key});
  ASSERT_EQ(::chmod(config.key_file.c_str(), 0640), 0);
  EXPECT_THAT(load_credentials(config).error().message, HasSubstr("chmod 600"));
  ASSERT_TRUE(write_file(config.key_file, "secret", 0600));
  EXPECT_THAT(load_credentials(config).error().message, HasSubstr("6 characters"));
}

TEST_F(HostStateTest, KeyFileHasOneToFourKeysAndNoComment) {
  const Path path = directory / "key";
  const std::string key(64, 'a');
  ASSERT_TRUE(write_private_file(path, fmt::format("\n{0} \r\n\r\n{0}b", key)));
  EXPECT_EQ(read_cluster_keys(path).value(), (std::vector{key, key + "b"}));
  for (const std::string& content : {std::string("\n"), fmt::format("{0}\n#{0}", key),
                                     fmt::format("{0}\n{0}\n{0}\n{0}\n{0}", key)}) {
    ASSERT_TRUE(write_private_file(path, content));
    EXPECT_FALSE(read_cluster_keys(path)) << content;
  }
}

TEST_F(HostStateTest, MovesFileWithItsHoles) {
  ASSERT_TRUE(ensure_directory(directory / "source"));
  std::string expected_content(8 * kMiB, '\0');
  {
    const FileDescriptor file = open_file(directory / "source/buffer", O_WRONLY | O_CREAT).value();
    ASSERT_EQ(::ftruncate(file.get(), 8 * kMiB), 0);
    for (const off_t offset : {0L, 5'000'000L}) {
      ASSERT_EQ(::pwrite(file.get(), "data", 4, offset), 4);
      expected_content.replace(offset, 4, "data");
    }
  }
  ASSERT_TRUE(move_sparse_files(directory / "source", directory / "destination"));
  EXPECT_FALSE(path_exists(directory / "source/buffer"));
  EXPECT_TRUE(read_file(directory / "destination/buffer").value() == expected_content);
  struct stat status{};
  ASSERT_EQ(::stat((directory / "destination/buffer").c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * kSectorBytes, expected_content.size());
}

TEST_F(HostStateTest, DirectoryLockIsExclusive) {
  auto lock = lock_directory(directory, LockMode::FailIfLocked);
  ASSERT_TRUE(lock);
  EXPECT_TRUE(
      has_error_code(lock_directory(directory, LockMode::FailIfLocked), ErrorCode::Conflict));
  *lock = FileDescriptor();
  EXPECT_TRUE(lock_directory(directory, LockMode::FailIfLocked));
}

TEST_F(HostStateTest, FindsProcessOnlyByPidAndStartTime) {
  const Path pid_path = directory / "pid";
  const Process process =
      Process::start({"sh", "-c", "echo ready >&3; exec sleep 60"}, directory / "log", pid_path)
          .value();
  EXPECT_EQ(process.read_ready_line(60s).value_or(""), "ready\n");
  EXPECT_TRUE(Process::find(pid_path));

  // The same pid with another start time is what a pid file holds after the pid was reused.
  std::string identity = read_file(pid_path).value();
  identity.insert(identity.find(' ') + 1, "1");
  EXPECT_TRUE(write_file(directory / "stale", identity));
  EXPECT_FALSE(Process::find(directory / "stale"));

  process.send_signal(SIGKILL);
  ASSERT_TRUE(process.wait_for_exit(60s));
  EXPECT_FALSE(Process::find(pid_path));
}

TEST_F(HostStateTest, ClustersNeverShareAPortBlock) {
  ASSERT_TRUE(ensure_directory(directory / "copy"));
  DevLayout original{directory};
  ASSERT_TRUE(acquire_port_block(original));
  const uint32_t first_port = original.parameters.first_port;
  EXPECT_TRUE(acquire_port_block(original));
  EXPECT_EQ(DevLayout::load(directory).value().parameters.first_port, first_port);

  DevLayout copy{directory / "copy", original.parameters};
  EXPECT_TRUE(release_port_block(copy));
  EXPECT_TRUE(acquire_port_block(copy));
  EXPECT_NE(copy.parameters.first_port, first_port);
  EXPECT_TRUE(owns_port_block(original));
  EXPECT_TRUE(release_port_block(copy));
  EXPECT_TRUE(release_port_block(original));
  EXPECT_FALSE(owns_port_block(original));
}

TEST_F(HostStateTest, CopyOfRunningClusterIsRefused) {
  DevLayout original{directory};
  ASSERT_TRUE(initialize_cluster(original.get_config_path(), {}));
  ASSERT_TRUE(ensure_directory(directory / "copy"));
  ASSERT_TRUE(acquire_port_block(original));
  DevLayout copy{directory / "copy", original.parameters};
  std::filesystem::copy_file(original.get_config_path(), copy.get_config_path());
  EXPECT_TRUE(has_error_code(acquire_port_block(copy), ErrorCode::Conflict));
  EXPECT_TRUE(release_port_block(original));
  EXPECT_TRUE(acquire_port_block(copy));
  EXPECT_TRUE(release_port_block(copy));
}

}  // namespace
}  // namespace firn
