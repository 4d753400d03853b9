#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "runtime/concurrency.h"
#include "runtime/uring/ring.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

// Opening a FIFO without a writer blocks a kernel worker, as a request to a hung device does.
TEST_F(UringTest, BlockedKernelWorkersDelayNoOtherDisk) {
  const auto path = std::make_shared<std::string>(get_path("fifo"));
  ASSERT_EQ(::mkfifo(path->c_str(), 0600), 0);
  const auto disk = runtime->open_disk(get_path("disk"), kMiB).value();
  const auto block_worker = [&]() -> Task<> {
    Ring::Operation operation(runtime->get_ring(), CancelPolicy::Interrupt, path);
    io_uring_prep_openat(operation.get_entry(), AT_FDCWD, path->c_str(), O_RDONLY | O_CLOEXEC, 0);
    operation.get_entry()->flags |= IOSQE_ASYNC;
    co_await operation;
  };
  TaskScope blocked_requests;
  for (unsigned index = 0; index <= 4 * std::thread::hardware_concurrency(); ++index) {
    blocked_requests.spawn(block_worker());
  }
  run_for(100ms);
  EXPECT_TRUE(runtime->run(run_with_timeout(*runtime, 20s, disk->sync())));
}

}  // namespace
}  // namespace firn
