#include "base/quantities.h"

#include <gmock/gmock.h>

namespace firn {
namespace {

TEST(QuantitiesTest, ParsesBinaryAndDecimalSizes) {
  const std::vector<std::pair<const char*, uint64_t>> cases = {{"0", 0},
                                                               {"512", 512},
                                                               {"512B", 512},
                                                               {"4K", 4096},
                                                               {"4k", 4096},
                                                               {"4KiB", 4096},
                                                               {"4KB", 4000},
                                                               {"3M", 3 * kMiB},
                                                               {"3MB", 3'000'000},
                                                               {"500GB", 500'000'000'000},
                                                               {"500 GiB", 500 * kGiB},
                                                               {" 2T ", 2 * kTiB},
                                                               {"2TB", 2'000'000'000'000},
                                                               {"1.5G", 1536 * kMiB},
                                                               {"0.1GB", 100'000'000},
                                                               {"9223372036854775807", INT64_MAX}};
  for (const auto& [text, expected_bytes] : cases) {
    EXPECT_EQ(parse_size(text).value_or(1), expected_bytes) << text;
  }
}

TEST(QuantitiesTest, RejectsMalformedAndOverflowingSizesByValue) {
  for (const char* text : {"", "G", ".", "-1G", "+1G", "1X", "1GG", "1,5G", "1.2.3", "1e3", "0x10",
                           "1 000", "9223372036854775808", "8388608T", "16777216T",
                           "340282366920938463463374607431768211457"}) {
    const auto bytes = parse_size(text);
    ASSERT_FALSE(bytes) << text;
    EXPECT_THAT(bytes.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(QuantitiesTest, ParsesDurations) {
  const std::vector<std::pair<const char*, Duration>> cases = {
      {"0", 0s},      {"250us", 250us},  {"20ms", 20ms}, {"1.5s", 1500ms},
      {"10m", 10min}, {"10 min", 10min}, {"4h", 4h},     {"7d", 168h}};
  for (const auto& [text, expected_duration] : cases) {
    EXPECT_EQ(parse_duration(text).value_or(-1s), expected_duration) << text;
  }
}

TEST(QuantitiesTest, RejectsDurationsWithoutUnitOrOutOfRange) {
  for (const char* text : {"", "5", "-1s", "s", "1w", "1h30m", "999999d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(QuantitiesTest, RejectsBitsMonthsAndFractionsOfBytes) {
  for (const char* text : {"100Mb", "1Gib", "0.5", "1.5", "1.5B", "0.0001K"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
  EXPECT_EQ(parse_size("10gb").value_or(0), 10'000'000'000);
  EXPECT_FALSE(parse_duration("1M"));
  EXPECT_EQ(parse_duration("1H").value_or(0s), 1h);
}

TEST(QuantitiesTest, ParsesOnlyDecimalIntegersInRange) {
  EXPECT_EQ(parse_integer("010", 1, 10).value_or(0), 10);
  for (const char* text : {"0", "11", "-1", "1.5", "0x2", ""}) {
    EXPECT_FALSE(parse_integer(text, 1, 10)) << text;
  }
}

TEST(QuantitiesTest, FormatsSizes) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16.0 EiB");
}

}  // namespace
}  // namespace firn
