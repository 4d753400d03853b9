#include "rpc/request_memory.h"

namespace firn {
namespace {

// A stalled client cannot shrink when its share does, so only this fraction of the share is used.
constexpr uint64_t kUsableShareDivisor = 4;

class ChargedOwner final : public BufferOwner {
 public:
  ChargedOwner(Buffer payload, std::unique_ptr<RequestMemory::Charge> charge)
      : charge_(std::move(charge)), payload_(std::move(payload)) {}

 private:
  void release() override { delete this; }
  std::unique_ptr<RequestMemory::Charge> charge_;
  Buffer payload_;
};

}  // namespace

RequestMemory::Charge::Charge(std::shared_ptr<Connection> connection, uint64_t bytes)
    : connection_(std::move(connection)), bytes_(bytes) {
  RequestMemory& memory = *connection_->memory;
  connection_->charged_bytes += bytes_;
  memory.charged_bytes_ += bytes_;
  memory.update_allowance(memory.charged_bytes_);
}

RequestMemory::Charge::~Charge() {
  RequestMemory& memory = *connection_->memory;
  connection_->charged_bytes -= bytes_;
  memory.charged_bytes_ -= bytes_;
  memory.update_allowance(memory.charged_bytes_);
  connection_->charge_ended.notify_all();
}

RequestMemory::RequestMemory(std::shared_ptr<MemoryBudget> budget, uint64_t guaranteed_bytes,
                             Estimator estimator)
    : budget_(std::move(budget)),
      account_(*budget_),
      guaranteed_bytes_(guaranteed_bytes),
      estimator_(std::move(estimator)) {}

bool RequestMemory::request_bytes(const Connection& connection, uint64_t bytes) {
  const uint64_t required_bytes = charged_bytes_ + bytes;
  return connection.charged_bytes == 0 || connection.charged_bytes + bytes <= guaranteed_bytes_ ||
         required_bytes <= update_allowance(required_bytes);
}

Buffer RequestMemory::attach_charge(Buffer payload, std::unique_ptr<Charge> charge) {
  const std::span<uint8_t> bytes = payload.get_span();
  return {*new ChargedOwner(std::move(payload), std::move(charge)), bytes};
}

uint64_t RequestMemory::update_allowance(uint64_t required_bytes) {
  return account_.update(charged_bytes_, kUsableShareDivisor * required_bytes) /
         kUsableShareDivisor;
}

}  // namespace firn
