#include "metadata/etcd_store.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <pthread.h>

#include <csignal>
#include <cstdlib>

#include "metadata/etcd_messages.h"
#include "metadata/record_cache.h"
#include "runtime/uring/uring_runtime.h"
#include "unit/metadata/etcd_cluster.h"

namespace firn {
namespace {

using testing::HasSubstr;

Task<> sleep_for(Clock& clock, Duration duration) {
  co_await clock.sleep_for(duration);
}

class EtcdStoreTest : public testing::Test {
 protected:
  void start_cluster(size_t member_count, bool use_tls = false) {
    cluster_.emplace(member_count, use_tls);
    options_ = {.endpoints = cluster_->get_endpoints(), .key_prefix = "/firn/a/"};
    if (use_tls) {
      options_.ca_file = options_.certificate_file = cluster_->get_directory() / "client.pem";
      options_.key_file = cluster_->get_directory() / "client.key";
    }
    // Each member must have joined before a test stops another.
    for (const std::string& endpoint : cluster_->get_endpoints()) {
      EtcdOptions options = options_;
      options.endpoints = {endpoint};
      options.operation_timeout = 60s;
      const Result<KeyValue> entry = runtime_->run(create_store(options)->get("key"));
      ASSERT_TRUE(entry) << entry.error().message;
    }
    store_ = create_store(options_);
  }

  std::unique_ptr<EtcdStore> create_store(const EtcdOptions& options) {
    return EtcdStore::create(*runtime_, options).value();
  }

  Revision write_value(const std::string& key, Revision expected_revision,
                       const std::optional<std::string>& value) {
    const auto revision = runtime_->run(store_->compare_and_swap(key, expected_revision, value));
    EXPECT_TRUE(revision) << revision.error().message;
    return revision.value_or(0);
  }

  bool wait_until(const std::function<bool()>& predicate) {
    const TimePoint deadline = runtime_->get_time() + 60s;
    while (!predicate() && runtime_->get_time() < deadline) {
      runtime_->run(sleep_for(*runtime_, 10ms));
    }
    return runtime_->get_time() < deadline;
  }

  // Retries, as an election may outlast one operation.
  void expect_propagation(RecordCache<AgentRecord>& cache, const std::string& name) {
    const RecordMutation<AgentRecord> create = [&](std::optional<AgentRecord>& record) {
      record = {name};
      return Result<void>();
    };
    ASSERT_TRUE(wait_until(
        [&] { return runtime_->run(update_record(*store_, name, create)).has_value(); }));
    EXPECT_TRUE(wait_until([&] { return cache.get_records().contains(name); })) << name;
  }

  std::optional<EtcdCluster> cluster_;
  std::unique_ptr<UringRuntime> runtime_ = UringRuntime::create().value();
  EtcdOptions options_;
  std::unique_ptr<EtcdStore> store_;
};

TEST_F(EtcdStoreTest, GetsTheRaftPositionFromAnotherMember) {
  start_cluster(3);
  cluster_->kill_member(0);
  EXPECT_TRUE(wait_until([&] { return runtime_->run(store_->get_raft_position()).has_value(); }));
}

TEST_F(EtcdStoreTest, ComparesAndSwapsArbitraryBytes) {
  start_cluster(1);
  const std::string key{'k', '"', '\xff'};
  const std::string value{'\0', '\n', '\xfe'};
  EXPECT_FALSE(runtime_->run(store_->get(key)).value().value);
  const Revision revision = write_value(key, 0, value);
  EXPECT_TRUE(
      has_error_code(runtime_->run(store_->compare_and_swap(key, 0, "x")), ErrorCode::Conflict));
  const KeyValue entry = runtime_->run(store_->get(key)).value();
  EXPECT_EQ(std::tie(entry.key, entry.value, entry.revision), std::tie(key, value, revision));
  EXPECT_EQ(runtime_->run(store_->list(key)).value().entries.size(), 1);
  const Revision empty_revision = write_value(key, revision, "");
  EXPECT_EQ(runtime_->run(store_->get(key)).value().value, "");
  write_value(key, empty_revision, std::nullopt);
  EXPECT_EQ(runtime_->run(store_->get(key)).value().revision, 0);
}

TEST_F(EtcdStoreTest, CreatesKeyOnlyAfterObservingItsDeletion) {
  start_cluster(1);
  const std::unique_ptr<EtcdStore> other_store = create_store(options_);
  EXPECT_FALSE(runtime_->run(other_store->get("key")).value().value);
  write_value("key", write_value("key", 0, "1"), std::nullopt);
  EXPECT_TRUE(has_error_code(runtime_->run(other_store->compare_and_swap("key", 0, "2")),
                             ErrorCode::Unavailable));
  EXPECT_FALSE(runtime_->run(store_->get("key")).value().value);
  EXPECT_TRUE(runtime_->run(other_store->compare_and_swap("key", 0, "2")));
}

TEST_F(EtcdStoreTest, DeletionOfKeyWithSameMarkCausesNoError) {
  start_cluster(1);
  const auto get_mark_key = [](const std::string& key) {
    return get_deletion_marks({{key, "", 0}}).compared.begin()->first;
  };
  std::string other_key;
  for (int index = 0; other_key.empty() || get_mark_key(other_key) != get_mark_key("key");) {
    other_key = std::to_string(index++);
  }
  options_.request_timeout = 60s;
  const std::unique_ptr<EtcdStore> other_store = create_store(options_);
  const auto delete_and_create = [&] {
    write_value(other_key, write_value(other_key, 0, ""), std::nullopt);
    return runtime_->run(other_store->compare_and_swap("key", 0, ""));
  };
  const Result<Revision> revision = delete_and_create();
  ASSERT_TRUE(revision) << revision.error().message;
  EXPECT_TRUE(has_error_code(delete_and_create(), ErrorCode::Conflict));
  // One transaction may write a key only once.
  const Revision other_revision = write_value(other_key, 0, "");
  EXPECT_TRUE(runtime_->run(store_->commit_writes(
      {{"key", std::nullopt, *revision}, {other_key, std::nullopt, other_revision}})));
}

TEST_F(EtcdStoreTest, ListsPagesOfOneRevisionWithinTheClusterPrefix) {
  start_cluster(1);
  Revision revision = 0;
  for (int index = 0; index < 10; ++index) {
    revision = write_value(fmt::format("list/{}", index), 0, std::string(600 * kKiB, 'x'));
  }
  const Revision last_revision = write_value("list0", 0, "");
  EXPECT_EQ(runtime_->run(store_->list("list/")).value().entries.size(), 10);

  // The predicate runs before and after each request: it deletes the last key after one page.
  const std::unique_ptr<EtcdStore> writer = create_store(options_);
  std::optional<Result<Revision>> deletion;
  Condition finished;
  TaskScope scope;
  int call_count = 0;
  options_.page_key_count = 3;
  options_.is_partitioned = [&] {
    if (++call_count == 3) {
      scope.spawn(store_result(writer->compare_and_swap("list/9", revision, std::nullopt), deletion,
                               finished));
    }
    return call_count >= 3 && !deletion;
  };
  const KeyValueList list = runtime_->run(create_store(options_)->list("list/")).value();
  ASSERT_TRUE(deletion && *deletion);
  EXPECT_EQ(list.revision, last_revision);
  ASSERT_EQ(list.entries.size(), 10);
  EXPECT_EQ(list.entries.back().key, "list/9");

  options_.key_prefix = "/firn/b/";
  EXPECT_TRUE(runtime_->run(create_store(options_)->list("")).value().entries.empty());
}

TEST_F(EtcdStoreTest, ReportsChangesInOrderAndReportsCompaction) {
  start_cluster(1);
  const Revision first = write_value("watch/a", 0, "1");
  const Revision second = write_value("watch/b", 0, "2");
  const Revision third = write_value("watch/a", first, std::nullopt);
  const KeyValueList changes = runtime_->run(store_->wait_for_changes("watch/", first)).value();
  ASSERT_EQ(changes.entries.size(), 2);
  EXPECT_EQ(changes.entries[0].value, "2");
  EXPECT_EQ(changes.entries[1].key, "watch/a");
  EXPECT_FALSE(changes.entries[1].value);
  EXPECT_EQ(changes.revision, third);

  // A watch that started at the compacted revision would silently miss its deletion.
  ASSERT_TRUE(cluster_->compact_history(third));
  const auto watch = [&](Revision revision) {
    return runtime_->run(
        run_with_timeout(*runtime_, 20s, store_->wait_for_changes("watch/", revision)));
  };
  EXPECT_TRUE(has_error_code(watch(second), ErrorCode::Compacted));
  const Revision fourth = write_value("watch/c", 0, "3");
  EXPECT_EQ(watch(third).value().revision, fourth);
  const Revision fifth = write_value("watch/d", 0, "4");
  EXPECT_EQ(watch(fourth).value().entries.at(0).revision, fifth);
}

// etcd sends a backlog as one message, which here exceeds gRPC's default limit of 4 MiB.
TEST_F(EtcdStoreTest, ReportsALargeBacklogAndRefusesAnOversizedValue) {
  start_cluster(1);
  const Revision first = write_value("watch/a", 0, "");
  Revision last = first;
  for (int index = 0; index < 8; ++index) {
    last = write_value("watch/a", last, std::string(kMiB, 'x'));
  }
  EXPECT_EQ(runtime_->run(store_->wait_for_changes("watch/", first)).value().revision, last);
  const std::string oversized_value(3 * kMiB / 2, 'x');
  EXPECT_TRUE(has_error_code(runtime_->run(store_->compare_and_swap("large", 0, oversized_value)),
                             ErrorCode::InvalidArgument));
}

TEST_F(EtcdStoreTest, FollowsChangesWhileEachMemberIsKilledInTurn) {
  start_cluster(3);
  const std::unique_ptr<EtcdStore> watcher = create_store(options_);
  RecordCache<AgentRecord> cache(*runtime_, *watcher);
  for (size_t index = 0; index < 3; ++index) {
    expect_propagation(cache, fmt::format("before{}", index));
    cluster_->kill_member(index);
    expect_propagation(cache, fmt::format("during{}", index));
    cluster_->start_member(index);
  }
}

TEST_F(EtcdStoreTest, LeavesASilentMember) {
  start_cluster(3);
  options_.watch_check_interval = 500ms;
  const std::unique_ptr<EtcdStore> watcher = create_store(options_);
  RecordCache<AgentRecord> cache(*runtime_, *watcher);
  expect_propagation(cache, "before");
  cluster_->send_signal(0, SIGSTOP);
  // A write that may have reached the member is not repeated elsewhere.
  EXPECT_TRUE(has_error_code(runtime_->run(store_->compare_and_swap("key", 0, "value")),
                             ErrorCode::Unavailable));
  expect_propagation(cache, "during");
}

TEST_F(EtcdStoreTest, SendsAWriteToTheNextEndpointIfTheFirstRefusesConnections) {
  start_cluster(1);
  EtcdCluster stopped(1);
  stopped.kill_member(0);
  options_.endpoints.insert(options_.endpoints.begin(), stopped.get_endpoints()[0]);
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment meanwhile.
  setenv("http_proxy", stopped.get_endpoints()[0].c_str(), 1);
  unsetenv("no_proxy");
  unsetenv("NO_PROXY");
  EXPECT_TRUE(runtime_->run(create_store(options_)->compare_and_swap("key", 0, "value")));
  unsetenv("http_proxy");
  // NOLINTEND(concurrency-mt-unsafe)
}

TEST_F(EtcdStoreTest, FailsWithoutAQuorumAndRecovers) {
  start_cluster(3);
  options_.operation_timeout = 1s;
  const std::unique_ptr<EtcdStore> watcher = create_store(options_);
  RecordCache<AgentRecord> cache(*runtime_, *watcher);
  expect_propagation(cache, "before");
  cluster_->kill_member(1);
  cluster_->kill_member(2);
  const Result<KeyValue> entry = runtime_->run(watcher->get("key"));
  ASSERT_TRUE(has_error_code(entry, ErrorCode::Unavailable));
  EXPECT_THAT(entry.error().message, HasSubstr(options_.endpoints[2]));
  EXPECT_TRUE(has_error_code(runtime_->run(watcher->list("")), ErrorCode::Unavailable));
  cluster_->start_member(1);
  expect_propagation(cache, "after");
}

TEST_F(EtcdStoreTest, DeliversNothingDuringAnInjectedPartition) {
  start_cluster(1);
  bool partitioned = false;
  options_.is_partitioned = [&] { return partitioned; };
  options_.operation_timeout = 1s;
  const std::unique_ptr<EtcdStore> watcher = create_store(options_);
  RecordCache<AgentRecord> cache(*runtime_, *watcher);
  expect_propagation(cache, "before");
  partitioned = true;
  const Revision revision = write_value("agents/during", 0, encode_record(AgentRecord{"during"}));
  ASSERT_TRUE(cluster_->compact_history(revision));
  EXPECT_FALSE(runtime_->run(watcher->compare_and_swap("key", 0, "value")));
  EXPECT_FALSE(runtime_->run(store_->get("key")).value().value);
  EXPECT_FALSE(cache.get_records().contains("during"));
  partitioned = false;
  EXPECT_TRUE(wait_until([&] { return cache.get_records().contains("during"); }));
}

TEST_F(EtcdStoreTest, SurvivesCancellationAndDestructionWithRequestsInFlight) {
  start_cluster(1);
  for (int round = 0; round < 100; ++round) {
    const std::unique_ptr<EtcdStore> store = create_store(options_);
    const Duration timeout = round * 30us;
    const Result<KeyValue> entry =
        runtime_->run(run_with_timeout(*runtime_, timeout, store->get("key")));
    EXPECT_TRUE(entry || entry.error().code == ErrorCode::Timeout);
    EXPECT_TRUE(has_error_code(
        runtime_->run(run_with_timeout(*runtime_, timeout, store->wait_for_changes("key", 1))),
        ErrorCode::Timeout));
  }
  EXPECT_TRUE(runtime_->run(store_->get("key")));
}

TEST_F(EtcdStoreTest, AuthenticatesBothSidesWithTls) {
  start_cluster(1, true);
  {
    RecordCache<AgentRecord> cache(*runtime_, *store_);
    expect_propagation(cache, "first");
    expect_propagation(cache, "second");
  }
  options_.operation_timeout = 500ms;
  EtcdOptions without_authority = options_;
  without_authority.ca_file = "";
  EXPECT_FALSE(runtime_->run(create_store(without_authority)->get("key")));
  options_.certificate_file = options_.key_file = "";
  EXPECT_FALSE(runtime_->run(create_store(options_)->get("key")));
}

TEST_F(EtcdStoreTest, RejectsInvalidOptions) {
  const std::vector<EtcdOptions> cases{
      {},
      {.endpoints = {"127.0.0.1:1"}},
      {.endpoints = {"http://127.0.0.1:1"}, .ca_file = "/dev/null"},
      {.endpoints = {"https://127.0.0.1:1"}, .ca_file = "/dev/null/missing"},
      {.endpoints = {"https://127.0.0.1:1"}, .certificate_file = "/dev/null"}};
  for (const EtcdOptions& options : cases) {
    EXPECT_TRUE(has_error_code(EtcdStore::create(*runtime_, options), ErrorCode::InvalidArgument));
  }
}

TEST_F(EtcdStoreTest, ReportsAFailedThreadCreation) {
  pthread_attr_t original_attributes;
  pthread_attr_t attributes;
  ASSERT_EQ(::pthread_getattr_default_np(&original_attributes), 0);
  const absl::Cleanup restore_attributes = [&] {
    ::pthread_setattr_default_np(&original_attributes);
    ::pthread_attr_destroy(&original_attributes);
  };
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, size_t{1} << 60);  // Exceeds the address space.
  ASSERT_EQ(::pthread_setattr_default_np(&attributes), 0);
  EXPECT_TRUE(has_error_code(EtcdStore::create(*runtime_, {.endpoints = {"http://127.0.0.1:1"}}),
                             ErrorCode::Io));
}

TEST(EtcdMessagesTest, DecodesErrorsOfBothGatewayVersions) {
  for (const std::string_view body :
       {R"({"error":"compacted","message":"compacted","code":11})",
        R"({"error":{"grpc_code":11,"http_code":400,"message":"compacted"}})",
        R"({"code":11,"message":"compacted"})", R"({"error":{"code":11,"message":"compacted"}})"}) {
    EXPECT_TRUE(has_error_code(decode_etcd_response(body, "/"), ErrorCode::Compacted)) << body;
  }
}

TEST(EtcdMessagesTest, DecodesAListingAndRejectsEachTruncation) {
  // Revision 7, and the key "/k" with revision 5 and the value "v".
  const std::string message = "\x0a\x02\x18\x07\x12\x09\x0a\x02/k\x18\x05\x2a\x01v";
  const auto add_header = [](const std::string& bytes) {
    return std::string(4, '\0') + static_cast<char>(bytes.size()) + bytes;
  };
  const std::string body = add_header(message);
  const EtcdResponse response = decode_etcd_list(body, "0", "", "/").value();
  EXPECT_EQ(response.revision, 7);
  const KeyValue& entry = response.entries.at(0);
  EXPECT_EQ(std::tie(entry.key, entry.value, entry.revision), std::tuple("k", "v", 5));
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(decode_etcd_list(body.substr(0, size), "0", "", "/")) << size;
  }
  EXPECT_FALSE(decode_etcd_list(add_header(message.substr(0, message.size() - 1)), "0", "", "/"));
  EXPECT_FALSE(decode_etcd_list(body, "0", "", "/other"));
  EXPECT_TRUE(has_error_code(decode_etcd_list(body, "", "", "/"), ErrorCode::Unavailable));
  EXPECT_TRUE(has_error_code(decode_etcd_list("", "11", "compacted", "/"), ErrorCode::Compacted));
}

TEST(EtcdMessagesTest, RejectsMalformedResponses) {
  for (const std::string_view body :
       {"", "404 page not found", "[]", R"({"header":7})", R"({"result":[1]})",
        R"({"header":{"revision":"2"},"kvs":[{"key":"!","mod_revision":"1"}]})",
        R"({"header":{"revision":"2"},"events":[3]})"}) {
    EXPECT_TRUE(has_error_code(decode_etcd_response(body, "/"), ErrorCode::Unavailable)) << body;
  }
}

}  // namespace
}  // namespace firn
