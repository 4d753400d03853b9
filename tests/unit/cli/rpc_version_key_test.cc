#include "daemon/rpc_version_key.h"

#include <gtest/gtest.h>

#include "simulation/sim/world.h"

namespace firn {
namespace {

TEST(RpcVersionKeyTest, IsWrittenAfterAnOutageAndAfterALossOfTheStore) {
  sim::World world;
  sim::Process& process = world.add_process("host");
  sim::MetadataService& metadata = world.get_metadata_service();
  metadata.set_available(false);
  TaskScope tasks;
  tasks.spawn(maintain_rpc_version_key(process, process.get_metadata_store()));
  world.run_for(10s);
  metadata.set_available(true);
  world.run_for(4s);
  EXPECT_EQ(metadata.get_value("rpc/version_min").value, "2");
  metadata.erase_values();
  world.run_for(40s);
  EXPECT_EQ(metadata.get_value("rpc/version_min").value, "2");
}

}  // namespace
}  // namespace firn
