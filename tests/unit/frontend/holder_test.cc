#include "frontend/holder/holder.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace firn::holder {
namespace {

TEST(HolderTest, KeepsOtherDescriptorsWhenNoThreadCanCloseALargeFile) {
  FileDescriptor listener(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_bytes = sizeof(address);
  // The kernel selects an abstract name.
  ASSERT_EQ(::bind(listener.get(), generic_address, sizeof(sa_family_t)), 0);
  ASSERT_EQ(::getsockname(listener.get(), generic_address, &address_bytes), 0);
  ASSERT_EQ(::listen(listener.get(), 1), 0);
  const FileDescriptor client(::socket(AF_UNIX, SOCK_SEQPACKET, 0));
  ASSERT_EQ(::connect(client.get(), generic_address, address_bytes), 0);
  Holder holder(std::move(listener), 1h);

  const auto file = std::make_shared<FileDescriptor>(::memfd_create("guest", 0));
  ASSERT_EQ(::ftruncate(file->get(), kGiB), 0);
  const Key released_key{.export_id = 1};
  const Key kept_key{.export_id = 2};
  ASSERT_TRUE(send_message(client, {MessageType::Store, released_key}, file, 0));
  ASSERT_TRUE(send_message(client, {MessageType::Store, kept_key}, file, 0));
  ASSERT_TRUE(send_message(client, {MessageType::Release, released_key, released_key}, nullptr, 0));
  ASSERT_TRUE(send_message(client, {MessageType::List}, nullptr, 0));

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
  holder.handle_events(FileDescriptor(::eventfd(0, 0)));

  EXPECT_EQ(receive_message(client).value().value().key, kept_key);
  EXPECT_EQ(receive_message(client).value().value().type, MessageType::List);
}

}  // namespace
}  // namespace firn::holder
