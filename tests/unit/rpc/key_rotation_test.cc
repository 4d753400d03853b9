#include "rpc/key_messages.h"
#include "unit/rpc/rpc_fixture.h"

namespace firn {
namespace {

class KeyRotationTest : public RpcTest {
 protected:
  Result<EchoRequest> call_server(RpcClient& caller) {
    return world.run(caller.call(address, EchoRequest{}));
  }

  const std::string old_key = credentials.keys.get_keys().front();
  const std::string new_key = "new key";
  KeyRing server_keys = credentials.keys;
  KeyRing client_keys = old_key;
};

TEST_F(KeyRotationTest, ConnectionSurvivesEveryOrderOfUpdates) {
  for (int variant = 0; variant < 8; ++variant) {
    SCOPED_TRACE(variant);
    server_keys.set_keys({old_key});
    client_keys.set_keys({old_key});
    const RpcCredentials client_credentials{credentials.cluster_id, client_keys,
                                            (variant & 4) != 0};
    RpcClient connected_client(client_process, client_credentials);
    BackgroundTask slow_call(connected_client.call(address, EchoRequest{7, 60'000}));
    ASSERT_TRUE(call_server(connected_client));
    const auto update_keys = [&](bool server_first, const std::vector<std::string>& keys) {
      for (const bool is_server : {server_first, !server_first}) {
        (is_server ? server_keys : client_keys).set_keys(keys);
        RpcClient new_client(client_process, client_credentials);
        EXPECT_TRUE(call_server(new_client));
        EXPECT_TRUE(call_server(connected_client));
      }
    };
    update_keys((variant & 1) != 0, {old_key, new_key});
    update_keys((variant & 2) != 0, {new_key});
    EXPECT_FALSE(slow_call.is_finished());
    EXPECT_TRUE(world.run(slow_call.take_result()));
  }
}

TEST_F(KeyRotationTest, ConnectionThatWasUnusedDuringTheRotationSurvives) {
  RpcClient connected_client(client_process, {credentials.cluster_id, client_keys});
  ASSERT_TRUE(call_server(connected_client));
  server_keys.set_keys({new_key});
  client_keys.set_keys({new_key});
  EXPECT_TRUE(call_server(connected_client));
}

TEST_F(KeyRotationTest, RetiredKeyLosesItsOpenConnection) {
  RpcClient outdated_client(client_process, {credentials.cluster_id, client_keys});
  ASSERT_TRUE(call_server(outdated_client));
  server_keys.set_keys({new_key});
  EXPECT_FALSE(call_server(outdated_client));
  EXPECT_TRUE(has_error_code(call_server(outdated_client), ErrorCode::Unauthenticated));
  EXPECT_EQ(service->started_values.size(), 1);
}

TEST_F(KeyRotationTest, ServerListsItsKeyIds) {
  server_keys.set_keys({old_key, new_key});
  const auto reply = world.run(client.call(address, ListKeysRequest{})).value();
  ASSERT_EQ(reply.key_ids, compute_key_ids({old_key, new_key}));
  EXPECT_NE(reply.key_ids[0], reply.key_ids[1]);
}

}  // namespace
}  // namespace firn
