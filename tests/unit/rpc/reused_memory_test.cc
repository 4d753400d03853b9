// A peer that reads after the sender has closed the connection and reused its memory.
#include "rpc/frame_stream.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

constexpr uint8_t kOriginalByte = 1;
constexpr uint8_t kReusedByte = 2;
constexpr size_t kPayloadBytes = 96 * kKiB;

// Retains every buffer, so that the test can overwrite it as a later owner of the memory would.
class RetainingStream final : public Stream {
 public:
  RetainingStream(std::unique_ptr<Stream> base, std::vector<Buffer>& retained)
      : base_(std::move(base)), retained_(retained) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    return base_->receive(std::move(destination));
  }
  void send_encoded(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder) override {
    base_->send_encoded(retained_.emplace_back(std::move(bytes)), encoder);
  }
  size_t get_queued_bytes() const override { return base_->get_queued_bytes(); }
  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    return base_->wait_until_sent(queued_bytes_max);
  }

 private:
  std::unique_ptr<Stream> base_;
  std::vector<Buffer>& retained_;
};

class ReusedMemoryTest : public UringTest {
 protected:
  Result<Frame> receive_request_after_reuse(RpcMethod method) {
    StreamPair pair = connect_pair(*runtime, *runtime, "127.0.0.1:0");
    std::vector<Buffer> retained;
    FrameStream sender(*runtime,
                       std::make_unique<RetainingStream>(std::move(pair.client), retained));
    sender.send_frame({.type = FrameType::Request, .method = std::to_underlying(method)},
                      make_filled_buffer(100, kOriginalByte),
                      {make_filled_buffer(kPayloadBytes, kOriginalByte)});
    EXPECT_TRUE(runtime->run(sender.get_stream().wait_until_sent(0)));
    for (const Buffer& buffer : retained) {
      std::ranges::fill(buffer.get_span(), kReusedByte);
    }
    FrameStream receiver(*runtime, std::move(pair.server));
    return runtime->run(receiver.receive_frame());
  }
};

TEST_F(ReusedMemoryTest, DoesNotChangeAnAppend) {
  const Result<Frame> frame = receive_request_after_reuse(RpcMethod::Append);
  ASSERT_TRUE(frame) << frame.error().message;
  EXPECT_TRUE(is_filled_with(frame->message.fields.get_span(), kOriginalByte));
  EXPECT_EQ(frame->message.payload.size(), kPayloadBytes);
  EXPECT_TRUE(is_filled_with(frame->message.payload.get_span(), kOriginalByte));
}

TEST_F(ReusedMemoryTest, DoesNotChangeThePayloadOfAnotherMethod) {
  const Result<Frame> frame = receive_request_after_reuse(RpcMethod::WriteVolumeChunk);
  ASSERT_TRUE(frame) << frame.error().message;
  EXPECT_TRUE(is_filled_with(frame->message.payload.get_span(), kOriginalByte));
}

}  // namespace
}  // namespace firn
