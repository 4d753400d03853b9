#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include "base/random.h"
#include "runtime/fault/fault_runtime.h"
#include "runtime/fault/undo_log.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

constexpr size_t kBlockBytes = 4096;
constexpr size_t kBlockCount = 64;
constexpr size_t kDiskBytes = kBlockCount * kBlockBytes;
constexpr Duration kUnlockTimeout = 60s;

class PowerLossTest : public UringTest {
 protected:
  // Writes each block separately, so that each has its own outcome.
  void write_all_blocks(uint8_t value) {
    for (size_t offset = 0; offset < kDiskBytes; offset += kBlockBytes) {
      ASSERT_TRUE(runtime->run(disk->write(offset, make_filled_buffer(kBlockBytes, value))));
    }
  }

  void reopen_disk() {
    disk.reset();
    disk = faulty.open_disk(path, kDiskBytes).value();
  }

  PowerLossSummary lose_power(uint64_t seed) {
    disk.reset();
    const PowerLossSummary summary = runtime->run(apply_power_loss(*runtime, path, seed)).value();
    reopen_disk();
    return summary;
  }

  // Returns the distinct values in a range. Each sector must have one value.
  std::set<int> read_values(uint64_t offset = 0, size_t size = kDiskBytes) {
    const Buffer bytes = read_disk(*disk, offset, size);
    std::set<int> values;
    for (size_t position = 0; position < size; position += kSectorBytes) {
      const ByteSpan sector = bytes.get_span().subspan(position, kSectorBytes);
      EXPECT_TRUE(is_filled_with(sector, sector[0]));
      values.insert(sector[0]);
    }
    return values;
  }

  FaultControl control;
  FaultRuntime faulty{*runtime, control};
  std::string path = get_path("disk");
  std::unique_ptr<DiskFile> disk = faulty.open_disk(path, kDiskBytes).value();
};

using testing::ElementsAre;

TEST_F(PowerLossTest, DropsTearsAndReordersUnsyncedWrites) {
  write_all_blocks(1);
  ASSERT_TRUE(runtime->run(disk->sync()));
  write_all_blocks(2);
  const PowerLossSummary summary = lose_power(1);
  std::string outcomes;
  for (size_t offset = 0; offset < kDiskBytes; offset += kBlockBytes) {
    const std::set<int> values = read_values(offset, kBlockBytes);
    outcomes += values.size() == 2 ? 't' : values.contains(1) ? 'd' : 'k';
  }
  EXPECT_THAT(read_values(), ElementsAre(1, 2));
  EXPECT_THAT(outcomes, testing::HasSubstr("t"));
  EXPECT_THAT(outcomes, testing::HasSubstr("dk")) << "a later write survives an earlier one";
  EXPECT_EQ(std::ranges::count(outcomes, 'd'), summary.dropped_block_count);
  EXPECT_EQ(std::ranges::count(outcomes, 't'), summary.torn_block_count);
}

TEST_F(PowerLossTest, KeepsSyncedWrites) {
  write_all_blocks(1);
  write_all_blocks(2);
  ASSERT_TRUE(runtime->run(disk->sync()));
  lose_power(1);
  EXPECT_THAT(read_values(), ElementsAre(2));
}

TEST_F(PowerLossTest, RestartKeepsUnsyncedWritesAndLeavesThemUnsynced) {
  write_all_blocks(1);
  reopen_disk();
  EXPECT_THAT(read_values(), ElementsAre(1));
  write_all_blocks(2);
  lose_power(1);
  EXPECT_THAT(read_values(), ElementsAre(0, 1, 2));
}

TEST_F(PowerLossTest, SyncAfterRestartCoversEarlierWrites) {
  write_all_blocks(1);
  reopen_disk();
  ASSERT_TRUE(runtime->run(disk->sync()));
  lose_power(1);
  EXPECT_THAT(read_values(), ElementsAre(1));
}

TEST_F(PowerLossTest, SyncDoesNotCoverWritesThatCompleteAfterItsStart) {
  write_all_blocks(1);
  {
    BackgroundTask write(disk->write(0, make_filled_buffer(kDiskBytes, 2)));
    control.slow_disk(path, 1h);
    BackgroundTask sync(disk->sync());
    ASSERT_TRUE(runtime->run(write.take_result()));
    control.heal();
    ASSERT_TRUE(runtime->run(sync.take_result()));
  }
  const PowerLossSummary summary = lose_power(1);
  EXPECT_EQ(summary.kept_block_count + summary.dropped_block_count + summary.torn_block_count,
            kBlockCount);
  EXPECT_THAT(read_values(), testing::IsSubsetOf({1, 2}));
}

TEST_F(PowerLossTest, FailedSyncCoversNothing) {
  write_all_blocks(1);
  control.fail_disk(path, /*fail_writes=*/false, /*fail_syncs=*/true);
  ASSERT_FALSE(runtime->run(disk->sync()));
  lose_power(1);
  EXPECT_THAT(read_values(), ElementsAre(0, 1));
}

TEST_F(PowerLossTest, DurableWriteCoversOnlyItself) {
  constexpr size_t kHalfBytes = kDiskBytes / 2;
  for (size_t offset = 0; offset < kHalfBytes; offset += kBlockBytes) {
    ASSERT_TRUE(runtime->run(disk->write(offset, make_filled_buffer(kBlockBytes, 1))));
  }
  for (size_t offset = kHalfBytes; offset < kDiskBytes; offset += kBlockBytes) {
    ASSERT_TRUE(runtime->run(disk->write_durably(offset, make_filled_buffer(kBlockBytes, 2))));
  }
  lose_power(1);
  EXPECT_THAT(read_values(0, kHalfBytes), ElementsAre(0, 1));
  EXPECT_THAT(read_values(kHalfBytes, kHalfBytes), ElementsAre(2));
}

TEST_F(PowerLossTest, DurableWriteOverUnsyncedWritesIsKept) {
  write_all_blocks(1);
  ASSERT_TRUE(runtime->run(disk->write_durably(0, make_filled_buffer(kDiskBytes, 2))));
  lose_power(1);
  EXPECT_THAT(read_values(), ElementsAre(2));
}

TEST_F(PowerLossTest, FailedDurableWriteStaysUnsynced) {
  control.fail_disk(path, /*fail_writes=*/false, /*fail_syncs=*/true);
  for (size_t offset = 0; offset < kDiskBytes; offset += kBlockBytes) {
    ASSERT_FALSE(runtime->run(disk->write_durably(offset, make_filled_buffer(kBlockBytes, 1))));
  }
  lose_power(1);
  EXPECT_THAT(read_values(), ElementsAre(0, 1));
}

TEST_F(PowerLossTest, UndoLogUsesAllFreeBlocksWhenFragmented) {
  UndoLog log = UndoLog::open(*runtime, get_path("log"), /*create=*/true).value();
  std::array<Buffer, 4> reservations;
  for (Buffer& reservation : reservations) {
    reservation = log.reserve_blocks(UndoLog::kBlockCountMax / 4 * kBlockBytes);
  }
  const size_t reservation_bytes = reservations[0].size();
  reservations[0] = reservations[2] = {};
  const Buffer first = log.reserve_blocks(2 * reservation_bytes);
  const Buffer second = log.reserve_blocks(2 * reservation_bytes);
  EXPECT_EQ(first.size(), reservation_bytes);
  EXPECT_EQ(second.data(), reservations[1].data() + reservation_bytes);
  EXPECT_TRUE(log.reserve_blocks(kBlockBytes).empty());
}

TEST_F(PowerLossTest, WipedDiskDoesNotInheritUndoLog) {
  write_all_blocks(1);
  write_all_blocks(2);
  std::filesystem::remove(path);
  reopen_disk();
  lose_power(1);
  EXPECT_THAT(read_values(), ElementsAre(0));
}

TEST_F(PowerLossTest, RefusesOpenDisk) {
  EXPECT_TRUE(
      has_error_code(runtime->run(apply_power_loss(*runtime, path, 1)), ErrorCode::Conflict));
}

TEST_F(PowerLossTest, WritesSucceedWhileUndoLogIsFull) {
  const Buffer bytes = make_filled_buffer(kDiskBytes, 1);
  for (size_t count = 0; count < UndoLog::kBlockCountMax; count += kBlockCount) {
    ASSERT_TRUE(runtime->run(disk->write(0, bytes)));
  }
  write_all_blocks(2);
  ASSERT_TRUE(runtime->run(disk->sync()));
  lose_power(1);
  EXPECT_THAT(read_values(), ElementsAre(2));
}

// Shared with a child process, which fills each block with increasing version numbers.
struct WriterProgress {
  std::array<std::atomic<uint64_t>, kBlockCount> issued_versions;
  std::array<std::atomic<uint64_t>, kBlockCount> synced_versions;
  std::atomic<uint64_t> sync_count;
};

// Several of these run at once on separate blocks, so that syncs overlap writes and other syncs.
Task<Result<void>> write_versions(DiskFile& disk, WriterProgress& progress, size_t block_index) {
  for (uint64_t count = 1;; ++count) {
    const uint64_t version = ++progress.issued_versions[block_index];
    const Buffer block = Buffer::allocate_aligned(kBlockBytes);
    std::fill_n(reinterpret_cast<uint64_t*>(block.data()), kBlockBytes / sizeof(version), version);
    const Result<void> written = co_await disk.write(block_index * kBlockBytes, block);
    FIRN_CO_RETURN_IF_ERROR(written);
    if (count % (1 + block_index) == 0) {
      const Result<void> synced = co_await disk.sync();
      FIRN_CO_RETURN_IF_ERROR(synced);
      progress.synced_versions[block_index] = version;
      ++progress.sync_count;
    }
  }
}

[[noreturn]] void run_writer_process(const std::string& path, WriterProgress& progress) {
  const auto runtime = UringRuntime::create().value();
  const FaultControl control;
  FaultRuntime faulty(*runtime, control);
  const auto disk = faulty.open_disk(path, kDiskBytes).value();
  const auto write_block = [&](size_t index) { return write_versions(*disk, progress, index); };
  std::ignore = runtime->run(run_in_parallel(kBlockCount, kBlockCount, write_block));
  _exit(1);
}

// The kernel closes the files of an io_uring some time after its process has exited.
void wait_until_unlocked(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const auto deadline = std::chrono::steady_clock::now() + kUnlockTimeout;
  while (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK || std::chrono::steady_clock::now() >= deadline) {
      ADD_FAILURE() << "cannot lock " << path << ": errno=" << errno;
      break;
    }
    std::this_thread::sleep_for(1ms);
  }
  close(descriptor);
}

TEST_F(PowerLossTest, KillAtAnyInstantLosesOnlyUnsyncedWrites) {
  void* memory = mmap(nullptr, sizeof(WriterProgress), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  WriterProgress& progress = *new (memory) WriterProgress;
  SeededRandom random(1);
  uint64_t lost_block_count = 0;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    disk.reset();
    progress.sync_count = 0;
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      run_writer_process(path, progress);
    }
    const uint64_t sync_count = 1 + random.generate_below(40);
    while (progress.sync_count < sync_count) {
      ASSERT_EQ(waitpid(child, nullptr, WNOHANG), 0);
      std::this_thread::sleep_for(100us);
    }
    if (seed % 2 == 0) {
      kill(child, SIGSTOP);
      waitpid(child, nullptr, WUNTRACED);
    }
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    wait_until_unlocked(path);
    wait_until_unlocked(get_undo_log_path(path));

    const PowerLossSummary summary = lose_power(seed);
    lost_block_count += summary.dropped_block_count + summary.torn_block_count;
    const Buffer bytes = read_disk(*disk, 0, kDiskBytes);
    for (size_t offset = 0; offset < kDiskBytes; offset += kSectorBytes) {
      const uint64_t version = *reinterpret_cast<const uint64_t*>(bytes.data() + offset);
      ASSERT_GE(version, progress.synced_versions[offset / kBlockBytes]) << "seed=" << seed;
      ASSERT_LE(version, progress.issued_versions[offset / kBlockBytes]) << "seed=" << seed;
    }
  }
  EXPECT_GT(lost_block_count, 0);
  munmap(memory, sizeof(WriterProgress));
}

}  // namespace
}  // namespace firn
