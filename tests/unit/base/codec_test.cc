#include "base/codec.h"

#include <gmock/gmock.h>

#include "base/ids.h"

namespace firn {
namespace {

struct Sample {
  uint16_t number = 0;
  std::optional<std::string> text;
  std::vector<MemberState> states;
  FIRN_FIELDS(number, text, states)
  bool operator==(const Sample&) const = default;
};

Sample make_sample() {
  return {0x0102, "ab", {MemberState::Absent}};
}

TEST(CodecTest, UsesDocumentedLayout) {
  const Buffer bytes = encode_value(make_sample());
  EXPECT_THAT(std::vector(bytes.data(), bytes.data() + bytes.size()),
              testing::ElementsAre(2, 1, 1, 2, 0, 0, 0, 'a', 'b', 1, 0, 0, 0, 2));
  EXPECT_EQ(*decode_value<Sample>(bytes.get_span()), make_sample());
}

TEST(CodecTest, RejectsEveryTruncation) {
  const Buffer bytes = encode_value(make_sample());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_value<Sample>(bytes.get_span().first(size))) << size;
  }
}

TEST(CodecTest, RejectsInvalidBoolEnumeratorAndCount) {
  for (const size_t offset : {2, 12, 13}) {
    const Buffer bytes = encode_value(make_sample());
    bytes.data()[offset] = 0xff;
    EXPECT_FALSE(decode_value<Sample>(bytes.get_span())) << offset;
  }
}

struct FirstRelease {
  uint8_t number = 0;
  FIRN_FIELDS(number)
};

struct SecondRelease : FirstRelease {
  uint16_t limit = 7;
  FIRN_ADDED_FIELDS(limit)
};

struct ThirdRelease : SecondRelease {
  std::string text = "default";
  FIRN_ADDED_FIELDS(limit, text)
};

template <typename Receiver, typename Sender>
Receiver transfer_value(const Sender& value) {
  return decode_value<Receiver>(encode_value(value).get_span()).value();
}

TEST(CodecTest, AddedFieldsAreCompatibleInBothDirections) {
  const ThirdRelease third{{{1}, 2}, "sent"};
  EXPECT_EQ(transfer_value<ThirdRelease>(third).text, "sent");
  EXPECT_EQ(transfer_value<SecondRelease>(third).limit, 2);
  EXPECT_EQ(transfer_value<FirstRelease>(third).number, 1);
  EXPECT_EQ(transfer_value<ThirdRelease>(FirstRelease{1}).limit, 7);
  EXPECT_EQ(transfer_value<ThirdRelease>(SecondRelease{{1}, 2}).limit, 2);
  EXPECT_EQ(transfer_value<ThirdRelease>(SecondRelease{{1}, 2}).text, "default");
}

TEST(CodecTest, AddedFieldsOfNestedValuesAreCompatible) {
  const std::vector<ThirdRelease> newer{{{{1}, 2}, "a"}, {{{3}, 4}, "b"}};
  const auto older = transfer_value<std::vector<SecondRelease>>(newer);
  EXPECT_EQ(older.at(1).limit, 4);
  EXPECT_EQ(transfer_value<std::vector<ThirdRelease>>(older).at(1).number, 3);
}

TEST(CodecTest, RejectsTruncationInsideAddedFields) {
  const Buffer bytes = encode_value(ThirdRelease());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(decode_value<ThirdRelease>(bytes.get_span().first(size)).has_value(),
              size == get_encoded_size(FirstRelease()))
        << size;
  }
  bytes.data()[1] = 1;  // The size now ends inside `limit`.
  EXPECT_FALSE(decode_value<ThirdRelease>(bytes.get_span()));
}

}  // namespace
}  // namespace firn
