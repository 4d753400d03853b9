#include "daemon/holder_daemon.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include "frontend/holder/holder.h"
#include "support/daemon_process.h"
#include "support/files.h"

namespace firn {

Result<void> run_holder(const Config& config, int ready_descriptor) {
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  const sigset_t stop_signals = prepare_daemon_process();
  start_log_thread();
  const FileDescriptor stop_event(::signalfd(-1, &stop_signals, SFD_CLOEXEC));
  FIRN_RETURN_IF_ERROR(ensure_directory(config.socket_directory, 0750));
  if (struct stat status{};
      ::stat(config.socket_directory.c_str(), &status) != 0 || status.st_uid != ::geteuid()) {
    return make_error(ErrorCode::Conflict,
                      "'{}' belongs to another user; run the holder as the agent's user, as "
                      "`systemctl start firn-holder` does, or change agent.socket_directory",
                      config.socket_directory);
  }
  // A client of this socket gets the memory of all guests, so the directory's group has no access.
  const std::string path = holder::get_holder_path(config.socket_directory);
  Result<FileDescriptor> listener = listen_on_path(path, SOCK_SEQPACKET, 0600);
  FIRN_RETURN_IF_ERROR(listener);
  const std::optional<ino_t> socket_inode = find_socket_file(path);
  spdlog::info("holder is ready: socket={} outage_timeout={:g} s", path,
               to_seconds(config.outage_timeout));
  ::sd_notify(0, "READY=1");
  if (const FileDescriptor ready_pipe(ready_descriptor);
      ready_pipe.is_open() && ::write(ready_pipe.get(), "\n", 1) < 0) {
    spdlog::debug("no process waits for the ready notification");
  }
  holder::Holder holder(std::move(*listener), config.outage_timeout);
  while (!has_poll_event(stop_event, POLLIN)) {
    holder.handle_events(stop_event);
    // No agent could get the connections back, and their clients would wait in vain.
    if (find_socket_file(path) != socket_inode) {
      return make_error(ErrorCode::NotFound, "the holder's socket '{}' was removed", path);
    }
  }
  ::unlink(path.c_str());
  return {};
}

}  // namespace firn
