#include "runtime/uring/peer_process.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

#include "runtime/uring/posix.h"

namespace firn {
namespace {

TEST(PeerProcessTest, DescriptorLimitGivesNoSecondIdentityAndEndsNoProcess) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  const FileDescriptor socket(descriptors[0]);
  const FileDescriptor peer(descriptors[1]);
  const std::string process_id = identify_peer_process(socket.get());
  ASSERT_FALSE(process_id.empty());
  EXPECT_FALSE(has_peer_process_ended(process_id));
  EXPECT_TRUE(has_peer_process_ended("pid-0"));

  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const std::string limited_id = identify_peer_process(socket.get());
  const bool has_ended = has_peer_process_ended(process_id);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original), 0);
  EXPECT_THAT(limited_id, testing::AnyOf(process_id, ""));
  EXPECT_FALSE(has_ended);
}

// Until the calling thread ends, it finds every directory empty.
void hide_directory_entries() {
  std::array<sock_filter, 4> instructions{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getdents64, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST(PeerProcessTest, OneScanServesAllRunningProcesses) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  const FileDescriptor socket(descriptors[0]);
  const FileDescriptor peer(descriptors[1]);
  const std::string process_id = identify_peer_process(socket.get());
  const std::jthread thread([&] {
    EXPECT_TRUE(has_peer_process_ended("pid-0"));
    hide_directory_entries();
    EXPECT_FALSE(has_peer_process_ended(process_id));
  });
}

}  // namespace
}  // namespace firn
