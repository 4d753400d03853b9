// The terminal of an interactive command.
#pragma once

#include <termios.h>

#include <cstddef>
#include <optional>

namespace firn {

// Returns the number of columns of stdout, or SIZE_MAX if that is no terminal or states none.
size_t get_terminal_width();

// While it exists, a terminal on stdin delivers each key at once and does not echo it.
class KeyboardInput {
 public:
  KeyboardInput();
  KeyboardInput(const KeyboardInput&) = delete;
  KeyboardInput& operator=(const KeyboardInput&) = delete;
  ~KeyboardInput();

  // Consumes the pending input, and returns whether it had `key`. Never blocks.
  bool has_received_key(char key) const;

 private:
  std::optional<termios> original_settings_;
};

}  // namespace firn
