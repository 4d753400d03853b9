#include "base/quantities.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <array>
#include <limits>
#include <optional>
#include <span>

namespace firn {
namespace {

struct Unit {
  const char* suffix;
  uint64_t multiplier;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"B", 1},
                                                 {"K", kKiB},
                                                 {"M", kMiB},
                                                 {"G", kGiB},
                                                 {"T", kTiB},
                                                 {"KiB", kKiB},
                                                 {"MiB", kMiB},
                                                 {"GiB", kGiB},
                                                 {"TiB", kTiB},
                                                 {"KB", 1'000},
                                                 {"MB", 1'000'000},
                                                 {"GB", 1'000'000'000},
                                                 {"TB", 1'000'000'000'000}});

constexpr auto kDurationUnits = std::to_array<Unit>({{"us", Duration(1us).count()},
                                                     {"ms", Duration(1ms).count()},
                                                     {"s", Duration(1s).count()},
                                                     {"m", Duration(1min).count()},
                                                     {"min", Duration(1min).count()},
                                                     {"h", Duration(1h).count()},
                                                     {"d", Duration(24h).count()}});

// Keeps the product of the digits and any multiplier within 128 bits.
constexpr size_t kDigitCountMax = 20;

// Case is ignored, except where it makes a suffix mean bits, as in "Mb", or months, as in "M".
bool is_unit_suffix(const std::string& suffix, const Unit& unit) {
  const bool is_bits = suffix.ends_with('b') && absl::ascii_isupper(suffix.front());
  const bool is_months = suffix == "M" && unit.suffix != suffix;
  return absl::EqualsIgnoreCase(suffix, unit.suffix) && !is_bits && !is_months;
}

// Returns no value if `text` is malformed, has a fraction without a larger unit, would be rounded
// to 0, or exceeds the range of int64_t.
std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const std::string stripped(absl::StripAsciiWhitespace(std::string(text)));
  absl::uint128 digits = 0;
  absl::uint128 divisor = 1;
  size_t digit_count = 0;
  bool in_fraction = false;
  size_t index = 0;
  for (; index < stripped.size(); ++index) {
    if (stripped[index] == '.' && !in_fraction) {
      in_fraction = true;
    } else if (absl::ascii_isdigit(stripped[index])) {
      digits = digits * 10 + (stripped[index] - '0');
      divisor *= in_fraction ? 10 : 1;
      ++digit_count;
    } else {
      break;
    }
  }
  if (digit_count == 0 || digit_count > kDigitCountMax) {
    return std::nullopt;
  }
  const std::string suffix(absl::StripAsciiWhitespace(stripped.substr(index)));
  for (const Unit& unit : units) {
    const absl::uint128 value = digits * unit.multiplier / divisor;
    const bool is_misread =
        value == 0 ? digits != 0 : unit.multiplier == 1 && digits % divisor != 0;
    if (is_unit_suffix(suffix, unit) && !is_misread &&
        value <= std::numeric_limits<int64_t>::max()) {
      return absl::Uint128Low64(value);
    }
  }
  return std::nullopt;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  if (const auto bytes = parse_quantity(text, kSizeUnits)) {
    return *bytes;
  }
  return make_error(ErrorCode::InvalidArgument,
                    "invalid size '{}': expected a number with an optional unit (K, M, G, T, KiB, "
                    "MiB, GiB, TiB, KB, MB, GB or TB), below 2^63 bytes",
                    text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") {
    return Duration::zero();
  }
  if (const auto nanoseconds = parse_quantity(text, kDurationUnits)) {
    return Duration(*nanoseconds);
  }
  return make_error(ErrorCode::InvalidArgument,
                    "invalid duration '{}': expected a number and a unit (us, ms, s, min, h or d)",
                    text);
}

Result<uint64_t> parse_integer(std::string_view text, uint64_t minimum, uint64_t maximum) {
  uint64_t value = 0;
  if (!absl::SimpleAtoi(std::string(text), &value) || value < minimum || value > maximum) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid value '{}': expected an integer from {} to {}", text, minimum,
                      maximum);
  }
  return value;
}

std::string format_size(uint64_t bytes) {
  if (bytes < kKiB) {
    return fmt::format("{} B", bytes);
  }
  constexpr std::array kSuffixes = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  double value = static_cast<double>(bytes) / kKiB;
  size_t index = 0;
  for (; value >= kKiB; ++index) {
    value /= kKiB;
  }
  return fmt::format("{:.1f} {}", value, kSuffixes.at(index));
}

}  // namespace firn
