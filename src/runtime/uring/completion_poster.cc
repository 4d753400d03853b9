#include "runtime/uring/completion_poster.h"

#include <cerrno>
#include <thread>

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
  // The kernel refuses a submission, or fails the message, while it cannot allocate memory.
  do {
    io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
    io_uring_prep_msg_ring(entry, ring_descriptor_, result, user_data, 0);
    io_uring_sqe_set_data64(entry, user_data);
    entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
    for (int submitted = 0; (submitted = io_uring_submit(&ring_)) != 1; std::this_thread::yield()) {
      FIRN_CHECK(submitted == 0 || submitted == -EAGAIN || submitted == -EINTR);
    }
  } while (take_failure(user_data));
}

bool CompletionPoster::take_failure(uint64_t user_data) {
  io_uring_cqe* failure = nullptr;
  if (io_uring_peek_cqe(&ring_, &failure) != 0) {
    return false;
  }
  // A late failure of an earlier message would leave its operation waiting forever.
  FIRN_CHECK(failure->user_data == user_data &&
             (failure->res == -EOVERFLOW || failure->res == -ENOMEM));
  io_uring_cqe_seen(&ring_, failure);
  return true;
}

}  // namespace firn
