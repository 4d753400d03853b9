// A preloaded library that ends the agent with SIGKILL at a step of a vhost-user message. The file
// FIRN_STEP_COUNTER has the number of steps that remain, or 0 for no limit.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int* remaining_count;
static int has_peeked;

__attribute__((constructor)) static void map_counter(void) {
  const int file = open(getenv("FIRN_STEP_COUNTER"), O_RDWR | O_CLOEXEC);
  remaining_count = mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

static void count_step(void) {
  if (*remaining_count > 0 && --*remaining_count == 0) {
    raise(SIGKILL);
  }
}

ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  const ssize_t size = syscall(SYS_recvmsg, socket, message, flags);
  if (size > 0 && (flags & MSG_PEEK) != 0) {
    has_peeked = 1;
    count_step();  // Peeked.
  }
  return size;
}

ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  const ssize_t size = syscall(SYS_sendmsg, socket, message, flags);
  if (size > 0 && has_peeked && message->msg_controllen != 0) {
    count_step();  // A descriptor is stored.
  }
  return size;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags,
             struct timespec* timeout) {
  count_step();  // Committed.
  const int result = (int)syscall(SYS_recvmmsg, socket, messages, count, flags, timeout);
  count_step();  // Consumed.
  return result;
}

int sendmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags) {
  const int result = (int)syscall(SYS_sendmmsg, socket, messages, count, flags);
  count_step();  // Replied.
  return result;
}
