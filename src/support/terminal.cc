#include "support/terminal.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdint>

namespace firn {

size_t get_terminal_width() {
  winsize size{};
  return ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : SIZE_MAX;
}

KeyboardInput::KeyboardInput() {
  if (termios settings{}; ::tcgetattr(STDIN_FILENO, &settings) == 0) {
    original_settings_ = settings;
    settings.c_lflag &= ~static_cast<tcflag_t>(ICANON | ECHO);
    settings.c_cc[VMIN] = 1;
    settings.c_cc[VTIME] = 0;
    ::tcsetattr(STDIN_FILENO, TCSANOW, &settings);
  }
}

KeyboardInput::~KeyboardInput() {
  if (original_settings_) {
    ::tcsetattr(STDIN_FILENO, TCSANOW, &*original_settings_);
  }
}

bool KeyboardInput::has_received_key(char key) const {
  pollfd input{STDIN_FILENO, POLLIN, 0};
  for (char character = 0; original_settings_ && ::poll(&input, 1, 0) == 1 &&
                           ::read(STDIN_FILENO, &character, 1) == 1;) {
    if (character == key) {
      return true;
    }
  }
  return false;
}

}  // namespace firn
