#include "rpc/key_ring.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <atomic>
#include <mutex>

#include "base/buffer.h"

namespace firn {

struct KeyRing::State {
  std::atomic<uint64_t> version = 0;
  std::mutex mutex;
  std::vector<std::string> keys;  // Guarded by `mutex`.
};

KeyRing::KeyRing(std::string key) : state_(std::make_shared<State>()) {
  set_keys({std::move(key)});
}

KeyRing::KeyRing(const KeyRing& other) = default;
KeyRing& KeyRing::operator=(const KeyRing& other) = default;
KeyRing::~KeyRing() = default;

std::vector<std::string> KeyRing::get_keys() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->keys;
}

void KeyRing::set_keys(std::vector<std::string> keys) {
  FIRN_CHECK(!keys.empty() && keys.size() <= kClusterKeyCountMax);
  const std::scoped_lock lock(state_->mutex);
  state_->keys = std::move(keys);
  ++state_->version;
}

uint64_t KeyRing::get_version() const {
  return state_->version;
}

std::vector<std::string> compute_key_ids(const std::vector<std::string>& keys) {
  std::vector<std::string> ids;
  for (const std::string& key : keys) {
    const std::string input = "firn key id " + key;
    std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
    SHA256(as_byte_span(input).data(), input.size(), digest.data());
    ids.push_back(fmt::format("{:02x}", fmt::join(std::span(digest).first(4), "")));
  }
  return ids;
}

}  // namespace firn
