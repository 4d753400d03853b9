#include "runtime/uring/file_system_id.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <sstream>

namespace firn {
namespace {

constexpr const char* kMountInfo = R"(20 1 8:1 / / rw shared:1 - ext4 /dev/disk/pci-0:1 rw
21 20 0:30 /a /mnt/a\040-\040b rw - btrfs /dev/sdb rw,subvol=/a
22 20 0:30 /b /mnt/b rw shared:2 master:3 - btrfs /dev/sdb rw,subvol=/b
23 20 0:31 / /mnt/c rw - nfs4 [fd00::1]:/export/c rw
24 20 0:32 / /mnt/d rw - nfs4 [fd00::1]:/export/d rw
25 20 0:33 / /mnt/e rw - nfs4 [fd00::2]:/export/c rw
26 20 0:34 / /mnt/f rw - cifs //files/f rw
27 20 0:35 / /mnt/g rw - cifs //files/g rw
28 20 0:36 / /mnt/h rw - zfs pool/h:1 rw
29 20 0:37 / /mnt/i rw - zfs pool rw
30 20 0:38 / /mnt/j rw - zfs other/h:1 rw
31 20 0:39 / /mnt/k rw - tmpfs  rw,mpol=bind:0
32 20 0:40 / /mnt/l rw - nfs4 files:/l rw,vers=4.2,clientaddr=10.0.0.7,addr=10.0.0.1
33 20 0:41 / /mnt/m rw - nfs files.example:/m rw,mountaddr=10.0.0.9,addr=10.0.0.1
34 20 0:42 / /mnt/n rw - nfs4 files:/l rw,addr=10.0.0.2,clientaddr=10.0.0.7
)";

FileSystemId get_id(uint64_t mount_id, uint64_t capacity_bytes = 1000) {
  std::istringstream mount_info(kMountInfo);
  return compute_file_system_id(find_mount_entry(mount_info, mount_id).value(), capacity_bytes);
}

TEST(FileSystemIdTest, IsTheDeviceNumberOfALocalFileSystem) {
  for (const auto& [mount_id, device_number] :
       {std::pair(20, makedev(8, 1)), std::pair(21, makedev(0, 30)), std::pair(22, makedev(0, 30)),
        std::pair(31, makedev(0, 39))}) {
    EXPECT_EQ(get_id(mount_id).value, device_number) << mount_id;
    EXPECT_FALSE(get_id(mount_id).is_remote) << mount_id;
  }
}

TEST(FileSystemIdTest, IsEqualForEquallyLargeExportsOfOneServer) {
  EXPECT_TRUE(get_id(23).is_remote && get_id(26).is_remote);
  EXPECT_EQ(get_id(23).value, get_id(24).value);
  EXPECT_EQ(get_id(26).value, get_id(27).value);
  EXPECT_NE(get_id(23).value, get_id(24, 2000).value);
  EXPECT_NE(get_id(23).value, get_id(25).value);
}

TEST(FileSystemIdTest, IsEqualForTwoNamesOfOneServerAddress) {
  EXPECT_EQ(get_id(32).value, get_id(33).value);
  EXPECT_NE(get_id(32).value, get_id(34).value);
}

TEST(FileSystemIdTest, IsEqualForTheDatasetsOfAPool) {
  EXPECT_FALSE(get_id(28).is_remote);
  EXPECT_EQ(get_id(28).value, get_id(29, 2000).value);
  EXPECT_NE(get_id(28).value, get_id(30).value);
}

TEST(FileSystemIdTest, UnknownMountHasNoEntry) {
  std::istringstream mount_info(kMountInfo);
  EXPECT_FALSE(find_mount_entry(mount_info, 1));
}

}  // namespace
}  // namespace firn
