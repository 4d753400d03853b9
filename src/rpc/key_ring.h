// The cluster keys that a process accepts. There are several during a rotation (docs/security.md).
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace firn {

inline constexpr size_t kClusterKeyCountMax = 4;

// A thread-safe handle: copies share their keys.
class KeyRing {
 public:
  KeyRing() : KeyRing("") {}
  // NOLINTBEGIN(google-explicit-constructor): one key is the usual ring.
  KeyRing(const char* key) : KeyRing(std::string(key)) {}
  KeyRing(std::string key);
  // NOLINTEND(google-explicit-constructor)
  // There is no move, so no ring is ever empty.
  KeyRing(const KeyRing& other);
  KeyRing& operator=(const KeyRing& other);
  ~KeyRing();

  // Oldest first.
  std::vector<std::string> get_keys() const;
  // `keys` has 1 to kClusterKeyCountMax elements.
  void set_keys(std::vector<std::string> keys);
  // Increases with every set_keys(). Takes no lock.
  uint64_t get_version() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Returns 8 hexadecimal digits for each key, which identify it without revealing it.
std::vector<std::string> compute_key_ids(const std::vector<std::string>& keys);

}  // namespace firn
