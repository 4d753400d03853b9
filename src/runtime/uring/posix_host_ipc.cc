#include "runtime/uring/posix_host_ipc.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <array>

#include "runtime/uring/mapped_file.h"
#include "runtime/uring/posix.h"
#include "runtime/uring/ring.h"

namespace firn {
namespace {

// With O_RDWR, a read never finds the end of the file, and a write never raises SIGPIPE.
FileDescriptor open_fifo(const std::string& path) {
  return FileDescriptor(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC | O_NOFOLLOW));
}

class FifoEvent final : public HostEvent {
 public:
  FifoEvent(Ring& ring, std::string path, FileDescriptor fifo)
      : ring_(ring),
        path_(std::move(path)),
        fifo_(std::make_shared<FileDescriptor>(std::move(fifo))) {}
  ~FifoEvent() override { ::unlink(path_.c_str()); }

  Task<> wait() override {
    co_await ring_.wait_for_poll_events(fifo_, fifo_->get(), POLLIN);
    std::array<uint8_t, 256> signals{};
    std::ignore = ::read(fifo_->get(), signals.data(), signals.size());
  }

 private:
  Ring& ring_;
  std::string path_;
  std::shared_ptr<FileDescriptor> fifo_;
};

class PosixHostIpc final : public HostIpc {
 public:
  explicit PosixHostIpc(UringRuntime& runtime) : runtime_(runtime) {}

  Result<std::unique_ptr<SharedMemory>> map_file(const std::string& path, uint64_t size) override {
    return open_unlocked_mapped_file(runtime_, path, size);
  }

  Result<std::vector<std::string>> list_directories(const std::string& directory) override {
    return list_directory_entries(directory, std::filesystem::file_type::directory);
  }

  Result<std::unique_ptr<HostEvent>> create_event(const std::string& path) override {
    if (::mkfifo(path.c_str(), S_IRUSR | S_IWUSR) != 0 && errno != EEXIST) {
      return make_system_error(errno, "create FIFO", path);
    }
    FileDescriptor fifo = open_fifo(path);
    if (!fifo.is_open()) {
      return make_system_error(errno, "open FIFO", path);
    }
    return std::make_unique<FifoEvent>(runtime_.get_ring(), path, std::move(fifo));
  }

  void signal_event(const std::string& path) override {
    if (const FileDescriptor fifo = open_fifo(path); fifo.is_open()) {
      std::ignore = ::write(fifo.get(), "s", 1);
    }
  }

 private:
  UringRuntime& runtime_;
};

}  // namespace

std::unique_ptr<HostIpc> create_posix_host_ipc(UringRuntime& runtime) {
  return std::make_unique<PosixHostIpc>(runtime);
}

}  // namespace firn
