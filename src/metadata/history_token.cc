#include "metadata/history_token.h"

#include <absl/strings/numbers.h>

#include "base/ids.h"

namespace firn {

int64_t parse_counter(const std::string& text) {
  int64_t counter = 0;
  return absl::SimpleAtoi(text.substr(0, text.find(' ')), &counter) ? counter : 0;
}

bool lacks_token(const std::string& stored_token, const std::string& saved_token) {
  const int64_t saved_counter = parse_counter(saved_token);
  return saved_counter != 0 && stored_token != saved_token &&
         parse_counter(stored_token) <= saved_counter;
}

std::string generate_next_token(Runtime& runtime, const std::string& stored_token) {
  return fmt::format("{} {}", parse_counter(stored_token) + 1,
                     format_id(runtime.generate_random()));
}

std::string generate_store_id(Runtime& runtime) {
  constexpr int kRandomBitCount = 20;
  const auto unix_ms = static_cast<uint64_t>(runtime.get_unix_time() / 1ms);
  return format_id((unix_ms << kRandomBitCount) |
                   (runtime.generate_random() >> (64 - kRandomBitCount)));
}

}  // namespace firn
