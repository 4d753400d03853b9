// Charges the large requests and replies of an RpcServer to a MemoryBudget.
#pragma once

#include <functional>
#include <memory>

#include "rpc/frame.h"
#include "runtime/memory_budget.h"
#include "runtime/task.h"

namespace firn {

// Belongs to one thread, and to a std::shared_ptr. A client decides how long its charges last, so
// each connection has a guaranteed amount and waits only for its own charges
// (journal/transfer-memory.md).
class RequestMemory : public std::enable_shared_from_this<RequestMemory> {
 public:
  // Returns the bytes that a request needs until its reply is sent, or 0 if they are negligible.
  using Estimator = std::function<uint64_t(const FrameHeader&)>;

  // The charges of one connection.
  struct Connection {
    std::shared_ptr<RequestMemory> memory;
    uint64_t charged_bytes = 0;
    Condition charge_ended;
  };

  class Charge {
   public:
    Charge(std::shared_ptr<Connection> connection, uint64_t bytes);
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge();

   private:
    std::shared_ptr<Connection> connection_;
    uint64_t bytes_;
  };

  // A connection may always have one request, or several of up to `guaranteed_bytes` together.
  RequestMemory(std::shared_ptr<MemoryBudget> budget, uint64_t guaranteed_bytes,
                Estimator estimator);

  uint64_t estimate_bytes(const FrameHeader& header) const { return estimator_(header); }
  // Returns whether `connection` may be charged `bytes` more.
  bool request_bytes(const Connection& connection, uint64_t bytes);
  // Returns `payload` as a buffer whose last reference ends `charge`.
  static Buffer attach_charge(Buffer payload, std::unique_ptr<Charge> charge);

 private:
  // Returns the bytes that all connections together may use.
  uint64_t update_allowance(uint64_t required_bytes);

  std::shared_ptr<MemoryBudget> budget_;
  MemoryBudget::Account account_;
  uint64_t guaranteed_bytes_;
  Estimator estimator_;
  uint64_t charged_bytes_ = 0;
};

}  // namespace firn
