#include "bench/vhost_user_pipeline.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <atomic>

#include "bench/nbd_socket.h"
#include "bench/sector_pattern.h"
#include "bench/vhost_user_connection.h"

namespace firn::bench {
namespace {

constexpr uint32_t kQueueSize = vhost_user::kQueueSizeMax;
constexpr uint32_t kSegmentCountMax = 126;
constexpr uint64_t kBaseAddress = kGiB;
constexpr uint64_t kPageBytes = 4 * kKiB;
// While it polls, the driver checks the socket after this many empty polls.
constexpr uint32_t kPollsPerSocketCheck = 1U << 16U;

// The start of the shared memory.
struct Rings {
  std::array<vring_desc, kQueueSize> descriptors;
  struct alignas(kPageBytes) {
    uint16_t flags;
    uint16_t index;
    std::array<uint16_t, kQueueSize> heads;
    uint16_t used_event;
  } available;
  struct alignas(kPageBytes) {
    uint16_t flags;
    uint16_t index;
    std::array<vring_used_elem, kQueueSize> elements;
    uint16_t available_event;
  } used;
};

// One per cookie, followed by the data.
struct alignas(kPageBytes) RequestPage {
  virtio_blk_outhdr header;
  virtio_blk_discard_write_zeroes range;
  uint8_t status;
  std::array<vring_desc, kSegmentCountMax + 2> descriptors;
};

uint32_t get_segment_count_max(const VhostUserConnection& connection) {
  return std::clamp(connection.get_config().seg_max, 1U, kSegmentCountMax);
}

nbd::ExportInfo describe_device(const VhostUserConnection& connection) {
  const virtio_blk_config& config = connection.get_config();
  nbd::ExportInfo info{.size = config.capacity * kSectorBytes, .flags = nbd::kCanMultiConn};
  info.flags |= connection.has_feature(VIRTIO_BLK_F_RO) ? nbd::kReadOnly : 0;
  info.flags |= connection.has_feature(VIRTIO_BLK_F_FLUSH) ? nbd::kSendFlush : 0;
  info.flags |= connection.has_feature(VIRTIO_BLK_F_DISCARD) ? nbd::kSendTrim : 0;
  if (connection.has_feature(VIRTIO_BLK_F_BLK_SIZE)) {
    info.minimum_block_size = std::max<uint32_t>(config.blk_size, kSectorBytes);
  }
  if (connection.has_feature(VIRTIO_BLK_F_SIZE_MAX) && config.size_max >= kPageBytes) {
    info.payload_bytes_max = std::min(kRequestBytesMax, config.size_max / kPageBytes * kPageBytes *
                                                            get_segment_count_max(connection));
  }
  return info;
}

class VhostUserPipeline final : public RequestPipeline {
 public:
  VhostUserPipeline(VhostUserConnection connection, const BenchOptions& options)
      : RequestPipeline(describe_device(connection), options),
        connection_(std::move(connection)),
        is_polling_(options.busy_poll),
        segment_bytes_(std::min(
            options.segment_size,
            get_export_info().payload_bytes_max / uint64_t{get_segment_count_max(connection_)})),
        slot_bytes_(sizeof(RequestPage) +
                    (divide_rounding_up(get_payload_bytes_max(), kPageBytes) * kPageBytes)),
        requests_(options.depth) {}

  Result<void> start_queue(uint64_t request_bytes_max) {
    const uint64_t size = sizeof(Rings) + (requests_.size() * slot_bytes_);
    const FileDescriptor file(::memfd_create("firn-bench", MFD_CLOEXEC | MFD_ALLOW_SEALING));
    // As with QEMU's memory-backend-memfd, the back end then need not check the file's size.
    if (!kick_event_.is_open() || !call_event_.is_open() ||
        ::ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
        ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
      return make_system_error("creating shared memory");
    }
    auto memory = vhost_user::PeerMapping::create(file, 0, size);
    FIRN_RETURN_IF_ERROR(memory);
    memory_ = std::move(*memory);
    rings_ = reinterpret_cast<Rings*>(memory_->get_bytes().data());
    // The memory of a running guest has its pages.
    for (uint64_t cookie = 0; cookie < requests_.size(); ++cookie) {
      std::memset(&get_page(cookie), 0,
                  sizeof(RequestPage) + std::min(request_bytes_max, get_payload_bytes_max()));
    }
    disable_interrupts();
    return connection_.start_queue(
        {.memory_file = file.get(),
         .base_address = kBaseAddress,
         .memory_bytes = size,
         .queue_size = kQueueSize,
         .addresses = {.descriptor_table = get_address(rings_),
                       .used_ring = get_address(&rings_->used),
                       .available_ring = get_address(&rings_->available)},
         .kick_event = kick_event_.get(),
         .call_event = call_event_.get()});
  }

  uint64_t submit_request(nbd::Request request, uint64_t tag) override {
    request.cookie = allocate_cookie();
    requests_[request.cookie] = request;
    if (request.command == nbd::Command::Write) {
      generate_sectors(tag, request.offset, get_data(request));
    }
    build_chain(request);
    const uint16_t previous_index = available_index_++;
    rings_->available.heads[previous_index % kQueueSize] = request.cookie;
    std::atomic_ref(rings_->available.index).store(available_index_);
    if (std::atomic_ref(rings_->used.available_event).load() == previous_index) {
      ::eventfd_write(kick_event_.get(), 1);
    }
    return request.cookie;
  }

  Result<void> transfer_bytes(Duration timeout) override {
    if (!has_completion() && (!is_polling_ || ++empty_poll_count_ % kPollsPerSocketCheck == 0)) {
      FIRN_RETURN_IF_ERROR(wait_for_interrupt(timeout));
    }
    while (has_completion()) {
      const uint32_t cookie = rings_->used.elements[used_index_++ % kQueueSize].id;
      const std::optional<nbd::Request> request =
          cookie < requests_.size() ? std::exchange(requests_[cookie], std::nullopt) : std::nullopt;
      if (!request) {
        return make_error(ErrorCode::Corrupt, "completion of no request: head={}", cookie);
      }
      if (const uint8_t status = get_page(cookie).status; status != VIRTIO_BLK_S_OK) {
        return make_error(ErrorCode::Io, "request failed: command={} offset={} length={} status={}",
                          std::to_underlying(request->command), request->offset, request->size,
                          status);
      }
      complete_request(*request,
                       request->command == nbd::Command::Read ? get_data(*request) : ByteSpan());
    }
    if (is_polling_) {
      disable_interrupts();
    }
    return {};
  }

  Result<void> disconnect() override { return connection_.stop_queue(); }

 private:
  uint64_t get_address(const void* pointer) const {
    return kBaseAddress + (static_cast<const uint8_t*>(pointer) - memory_->get_bytes().data());
  }
  RequestPage& get_page(uint64_t cookie) const {
    return *reinterpret_cast<RequestPage*>(
        &memory_->get_bytes()[sizeof(Rings) + (cookie * slot_bytes_)]);
  }
  std::span<uint8_t> get_data(const nbd::Request& request) const {
    return {reinterpret_cast<uint8_t*>(&get_page(request.cookie) + 1), request.size};
  }
  bool has_completion() const { return std::atomic_ref(rings_->used.index).load() != used_index_; }

  // Keeps the event index far ahead, and changes it rarely, because the back end reads it.
  void disable_interrupts() {
    constexpr uint16_t kStep = 0x4000;
    const std::atomic_ref event(rings_->available.used_event);
    if (const uint16_t index = ((used_index_ / kStep) + 2) * kStep; event.load() != index) {
      event.store(index);
    }
  }

  void build_chain(const nbd::Request& request) {
    RequestPage& page = get_page(request.cookie);
    uint16_t count = 0;
    const auto add_buffer = [&](const void* start, size_t size, uint16_t flags) {
      page.descriptors[count] = {get_address(start), static_cast<uint32_t>(size), flags,
                                 static_cast<uint16_t>(count + 1)};
      ++count;
    };
    add_buffer(&page.header, sizeof(page.header), VRING_DESC_F_NEXT);
    const uint64_t sector = request.offset / kSectorBytes;
    if (request.command == nbd::Command::Flush) {
      page.header = {.type = VIRTIO_BLK_T_FLUSH};
    } else if (request.command == nbd::Command::Trim) {
      page.header = {.type = VIRTIO_BLK_T_DISCARD};
      page.range = {sector, static_cast<uint32_t>(request.size / kSectorBytes), 0};
      add_buffer(&page.range, sizeof(page.range), VRING_DESC_F_NEXT);
    } else {
      const bool is_read = request.command == nbd::Command::Read;
      page.header = {.type = is_read ? uint32_t{VIRTIO_BLK_T_IN} : VIRTIO_BLK_T_OUT,
                     .sector = sector};
      const std::span<uint8_t> data = get_data(request);
      const uint64_t segment_bytes = std::max(
          segment_bytes_, divide_rounding_up(data.size(), get_segment_count_max(connection_)));
      for (uint64_t offset = 0; offset < data.size(); offset += segment_bytes) {
        add_buffer(&data[offset], std::min(segment_bytes, data.size() - offset),
                   VRING_DESC_F_NEXT | (is_read ? VRING_DESC_F_WRITE : 0));
      }
    }
    page.status = UINT8_MAX;
    add_buffer(&page.status, 1, VRING_DESC_F_WRITE);
    rings_->descriptors[request.cookie] = {get_address(page.descriptors.data()),
                                           static_cast<uint32_t>(count * sizeof(vring_desc)),
                                           VRING_DESC_F_INDIRECT, 0};
  }

  Result<void> wait_for_interrupt(Duration timeout) {
    if (!is_polling_) {
      std::atomic_ref(rings_->available.used_event).store(used_index_);
    }
    if (has_completion()) {
      return {};
    }
    std::array entries{pollfd{.fd = call_event_.get(), .events = POLLIN},
                       pollfd{.fd = connection_.get_descriptor(), .events = POLLIN}};
    const timespec limit = absl::ToTimespec(absl::FromChrono(is_polling_ ? 0ns : timeout));
    if (::ppoll(entries.data(), entries.size(), &limit, nullptr) < 0 && errno != EINTR) {
      return make_system_error("ppoll");
    }
    if (entries[1].revents != 0) {
      return make_error(ErrorCode::Closed, "the server closed the connection");
    }
    if (eventfd_t count = 0; entries[0].revents != 0) {
      ::eventfd_read(call_event_.get(), &count);
    }
    return {};
  }

  VhostUserConnection connection_;
  bool is_polling_;
  uint64_t segment_bytes_;
  uint64_t slot_bytes_;
  std::vector<std::optional<nbd::Request>> requests_;  // Those in flight, by cookie.
  FileDescriptor kick_event_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  FileDescriptor call_event_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::shared_ptr<vhost_user::PeerMapping> memory_;
  Rings* rings_ = nullptr;
  uint16_t available_index_ = 0;
  uint16_t used_index_ = 0;
  uint32_t empty_poll_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<RequestPipeline>> open_vhost_user_pipeline(const std::string& socket_path,
                                                                  const BenchOptions& options) {
  if (options.depth > kQueueSize) {
    return make_error(ErrorCode::InvalidArgument, "--depth={} exceeds the queue size of {}",
                      options.depth, kQueueSize);
  }
  Result<VhostUserConnection> connection =
      VhostUserConnection::connect(socket_path, options.timeout);
  FIRN_RETURN_IF_ERROR(connection);
  auto pipeline = std::make_unique<VhostUserPipeline>(std::move(*connection), options);
  FIRN_RETURN_IF_ERROR(pipeline->start_queue(std::ranges::max(options.sizes)));
  return pipeline;
}

}  // namespace firn::bench
