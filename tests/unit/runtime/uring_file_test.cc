#include <sys/stat.h>

#include <thread>

#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

constexpr size_t kBlockBytes = 4096;

uint64_t get_allocated_bytes(const std::string& path) {
  struct stat status{};
  EXPECT_EQ(stat(path.c_str(), &status), 0);
  return status.st_blocks * kSectorBytes;
}

class UringDiskTest : public UringTest {
 protected:
  std::string path = get_path("disk");
  std::unique_ptr<DiskFile> disk = runtime->open_disk(path, 8 * kMiB).value();
};

TEST_F(UringDiskTest, ReopeningKeepsSizeAndContent) {
  ASSERT_TRUE(runtime->run(disk->write(kMiB, make_filled_buffer(kMiB, 7))));
  ASSERT_TRUE(runtime->run(disk->sync()));
  disk.reset();
  disk = runtime->open_disk(path, 2 * kMiB).value();
  EXPECT_EQ(disk->get_size(), 8 * kMiB);
  EXPECT_TRUE(is_filled_with(read_disk(*disk, 0, kMiB).get_span(), 0));
  EXPECT_TRUE(is_filled_with(read_disk(*disk, kMiB, kMiB).get_span(), 7));
}

TEST_F(UringDiskTest, RefusesOpenAndMissingDisks) {
  EXPECT_TRUE(has_error_code(runtime->open_disk(path, 0), ErrorCode::Conflict));
  EXPECT_TRUE(has_error_code(runtime->open_disk(get_path("missing"), 0), ErrorCode::NotFound));
}

TEST_F(UringDiskTest, RejectsUnalignedAndOutOfRangeAccess) {
  const Buffer bytes = make_filled_buffer(2 * kBlockBytes, 1);
  const auto is_rejected = [&](uint64_t offset, const Buffer& source) {
    return has_error_code(runtime->run(disk->write(offset, source)), ErrorCode::InvalidArgument);
  };
  EXPECT_TRUE(is_rejected(512, bytes));
  EXPECT_TRUE(is_rejected(0, bytes.slice(0, 512)));
  EXPECT_TRUE(is_rejected(0, bytes.slice(512, kBlockBytes)));
  EXPECT_TRUE(is_rejected(8 * kMiB - kBlockBytes, bytes));
}

TEST_F(UringDiskTest, ReadBeyondTruncatedFileFails) {
  std::filesystem::resize_file(path, kBlockBytes);
  const Buffer bytes = Buffer::allocate_aligned(2 * kBlockBytes);
  EXPECT_TRUE(has_error_code(runtime->run(disk->read(0, bytes)), ErrorCode::Io));
}

TEST_F(UringDiskTest, DiscardReleasesSpace) {
  ASSERT_TRUE(runtime->run(disk->write(0, make_filled_buffer(4 * kMiB, 1))));
  ASSERT_GE(get_allocated_bytes(path), 4 * kMiB);
  ASSERT_TRUE(runtime->run(disk->discard(0, 4 * kMiB)));
  EXPECT_LT(get_allocated_bytes(path), kMiB);
}

TEST_F(UringDiskTest, CompletesMoreOperationsThanQueuesHold) {
  constexpr size_t kWriteCount = 500;
  disk.reset();
  runtime =
      UringRuntime::create({.submission_queue_entries = 2, .completion_queue_entries = 4}).value();
  disk = runtime->open_disk(path, 0).value();
  const auto write_block = [&](size_t index) {
    return disk->write(index * kBlockBytes, make_filled_buffer(kBlockBytes, index));
  };
  ASSERT_TRUE(runtime->run(run_in_parallel(kWriteCount, kWriteCount, write_block)));
  for (size_t index = 0; index < kWriteCount; ++index) {
    ASSERT_TRUE(
        is_filled_with(read_disk(*disk, index * kBlockBytes, kBlockBytes).get_span(), index));
  }
}

TEST_F(UringDiskTest, DestroyingRuntimeFinishesCancelledWrite) {
  {
    const BackgroundTask write(disk->write(0, make_filled_buffer(kMiB, 9)));
  }
  disk.reset();
  runtime = UringRuntime::create().value();
  disk = runtime->open_disk(path, 0).value();
  EXPECT_TRUE(is_filled_with(read_disk(*disk, 0, kMiB).get_span(), 9));
}

TEST_F(UringDiskTest, ReopeningWaitsForCancelledWrite) {
  {
    const BackgroundTask write(disk->write(0, make_filled_buffer(kMiB, 9)));
  }
  disk.reset();
  disk = runtime->open_disk(path, 0).value();
  EXPECT_TRUE(is_filled_with(read_disk(*disk, 0, kMiB).get_span(), 9));
}

class UringSharedMemoryTest : public UringTest {
 protected:
  std::string path = get_path("buffers/b");
  std::unique_ptr<SharedMemory> memory = runtime->open_shared_memory(path, 8 * kMiB).value();
};

TEST_F(UringSharedMemoryTest, ContentOutlivesMappingButNotRecreation) {
  ASSERT_TRUE(memory->allocate(0, kBlockBytes));
  memory->get_bytes()[5] = 42;
  EXPECT_TRUE(has_error_code(runtime->open_shared_memory(path, 0), ErrorCode::Conflict));
  EXPECT_TRUE(has_error_code(runtime->open_shared_memory(path, kMiB), ErrorCode::Conflict));
  memory.reset();
  EXPECT_EQ(runtime->open_shared_memory(path, 0).value()->get_bytes()[5], 42);
  EXPECT_EQ(runtime->open_shared_memory(path, kMiB).value()->get_bytes()[5], 0);
}

TEST_F(UringSharedMemoryTest, IsPrivateAndSparse) {
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_LT(get_allocated_bytes(path), kMiB);
  ASSERT_TRUE(memory->allocate(kMiB, 2 * kMiB));
  EXPECT_GE(get_allocated_bytes(path), 2 * kMiB);
  memory->deallocate(kMiB, 2 * kMiB);
  EXPECT_LT(get_allocated_bytes(path), kMiB);
}

TEST_F(UringSharedMemoryTest, AllocatesAPrefaultedRangeThatWasDeallocatedMeanwhile) {
  for (const bool is_during_prefault : {false, true}) {
    TaskScope prefault;
    prefault.spawn(memory->prefault(kMiB, 2 * kMiB));
    while (get_allocated_bytes(path) < 2 * kMiB) {
      std::this_thread::yield();
    }
    if (!is_during_prefault) {
      runtime->run(prefault.join());
    }
    memory->deallocate(kMiB, 2 * kMiB);
    runtime->run(prefault.join());
    ASSERT_TRUE(memory->allocate(kMiB, 2 * kMiB));
    EXPECT_GE(get_allocated_bytes(path), 2 * kMiB);
    memory->deallocate(kMiB, 2 * kMiB);
  }
}

TEST_F(UringSharedMemoryTest, ALargeFileCanBeOpenedWhileItIsBeingUnmapped) {
  memory = runtime->open_shared_memory(get_path("large"), 64 * kMiB).value();
  ASSERT_TRUE(memory->allocate(0, 8 * kMiB));
  std::ranges::fill(memory->get_bytes().first(8 * kMiB), 42);
  memory.reset();
  memory = runtime->open_shared_memory(get_path("large"), 0).value();
  EXPECT_TRUE(is_filled_with(memory->get_bytes().first(8 * kMiB), 42));
}

TEST_F(UringSharedMemoryTest, ListsAndRemovesFiles) {
  ASSERT_TRUE(runtime->open_shared_memory(get_path("buffers/a"), kMiB));
  EXPECT_THAT(runtime->list_shared_memory(get_path("buffers")).value(),
              testing::ElementsAre(get_path("buffers/a"), path));
  runtime->remove_shared_memory(path);
  EXPECT_TRUE(has_error_code(runtime->open_shared_memory(path, 0), ErrorCode::NotFound));
  EXPECT_TRUE(runtime->list_shared_memory(get_path("missing")).value().empty());
  EXPECT_FALSE(runtime->list_shared_memory(get_path("buffers/a")));
}

}  // namespace
}  // namespace firn
