#include "runtime/uring/peer_process.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>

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

}  // namespace
}  // namespace firn
