#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

struct PeerTimeoutTest : testing::Test, TestCluster {};

TEST_F(PeerTimeoutTest, CopyWaitsForSourcesThatAreSlowerThanTheTimeout) {
  create_column(2);
  append_to_servers({0, 1}, {});
  const size_t index = add_joining_server();
  servers[index].options.peer_timeout = 1s;
  restart_server(index);
  servers[0].disk.get_conditions().latency = {1500ms, 1500ms};
  servers[1].disk.get_conditions().latency = {1500ms, 1500ms};
  ASSERT_TRUE(is_success(call(index, CopyColumnRequest{get_target(index)})));
  EXPECT_TRUE(is_success(verify_record(index, {})));
}

}  // namespace
}  // namespace firn::storage
