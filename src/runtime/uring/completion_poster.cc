#include "runtime/uring/completion_poster.h"

#include "base/result.h"

namespace firn {

std::unique_ptr<CompletionPoster> CompletionPoster::create(int ring_descriptor) {
  io_uring ring{};
  if (io_uring_queue_init(1, &ring, 0) != 0) {
    return nullptr;
  }
  return std::unique_ptr<CompletionPoster>(new CompletionPoster(ring, ring_descriptor));
}

void CompletionPoster::post_completion(uint64_t user_data, int result) {
  io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
  io_uring_prep_msg_ring(entry, ring_descriptor_, result, user_data, 0);
  entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
  FIRN_CHECK(io_uring_submit(&ring_) == 1);
}

}  // namespace firn
