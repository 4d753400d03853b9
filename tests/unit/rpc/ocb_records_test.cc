#include "rpc/ocb_records.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <random>

#include "base/codec.h"

namespace firn {
namespace {

constexpr OcbSecret kTestSecret{1, 2, 3};

std::string encrypt_text(OcbEncrypter& encrypter, const std::vector<std::string>& pieces) {
  std::vector<ByteSpan> chain;
  chain.reserve(pieces.size());
  for (const std::string& piece : pieces) {
    chain.push_back(as_byte_span(piece));
  }
  const Buffer record = Buffer::allocate(kOcbHeaderBytes + get_total_size(chain) + kOcbTagBytes);
  EXPECT_EQ(encrypter.encrypt_record(chain, record.data()), record.data() + record.size());
  return std::string(as_string_view(record.get_span()));
}

// Returns what the decrypter releases before its first error, and then "<error>".
std::string decrypt_text(std::string_view ciphertext, size_t step_size = 5) {
  OcbDecrypter decrypter(kTestSecret, Buffer::allocate(2 * kOcbRecordBytesMax));
  const Buffer destination = Buffer::allocate(step_size);
  for (std::string text;;) {
    const Result<size_t> size = decrypter.decrypt_records(destination.get_span());
    if (!size) {
      return text + "<error>";
    }
    text += as_string_view(destination.get_span().first(*size));
    if (*size == 0 && ciphertext.empty()) {
      return text;
    }
    if (*size == 0) {
      const Buffer input = decrypter.reserve_input();
      const size_t count = std::min({ciphertext.size(), input.size(), step_size});
      copy_bytes(as_byte_span(ciphertext.substr(0, count)), input.data());
      decrypter.commit_input(count);
      ciphertext.remove_prefix(count);
    }
  }
}

OcbSecret compute_hmac(const OcbSecret& key, std::string_view label) {
  OcbSecret result{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), as_byte_span(label).data(),
       label.size(), result.data(), nullptr);
  return result;
}

// The ciphertext and tag as docs/internals/rpc.md defines them, from another library.
std::string encrypt_with_openssl(uint64_t key_index, uint64_t record_index, std::string_view text) {
  OcbSecret secret = kTestSecret;
  for (uint64_t index = 0; index < key_index; ++index) {
    secret = compute_hmac(secret, "next");
  }
  std::array<uint8_t, 12> nonce{};
  encode_into(record_index, nonce.data());
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  const Buffer output = Buffer::allocate(text.size() + kOcbTagBytes);
  int size = 0;
  EXPECT_TRUE(EVP_EncryptInit(context.get(), EVP_aes_128_ocb(), compute_hmac(secret, "key").data(),
                              nonce.data()) == 1 &&
              EVP_EncryptUpdate(context.get(), output.data(), &size, as_byte_span(text).data(),
                                static_cast<int>(text.size())) == 1 &&
              EVP_EncryptFinal(context.get(), output.data() + size, &size) == 1 &&
              EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kOcbTagBytes,
                                  output.data() + text.size()) == 1);
  return std::string(as_string_view(output.get_span()));
}

TEST(OcbRecordsTest, MatchAnotherImplementationForEveryDivisionIntoBuffers) {
  constexpr uint64_t kRecordsPerKey = 7;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  OcbEncrypter encrypter(kTestSecret, kRecordsPerKey);
  std::string all_text;
  std::string all_records;
  for (uint64_t index = 0; index < 300; ++index) {
    std::vector<std::string> pieces(1 + (random() % 4));
    std::string text;
    for (std::string& piece : pieces) {
      piece.resize(std::array{1 + (random() % 40), 1 + (random() % 4096), 4096UL}[random() % 3]);
      std::ranges::generate(piece, [&] { return static_cast<char>(random()); });
      text += piece;
    }
    const std::string record = encrypt_text(encrypter, pieces);
    ASSERT_TRUE(record.substr(kOcbHeaderBytes) ==
                encrypt_with_openssl(index / kRecordsPerKey, index, text))
        << index;
    all_text += text;
    all_records += record;
  }
  for (const size_t step_size : {1, 1000, 100'000}) {
    EXPECT_TRUE(decrypt_text(all_records, step_size) == all_text) << step_size;
  }
}

class OcbAlterationTest : public testing::Test {
 protected:
  OcbEncrypter encrypter{kTestSecret, 2};
  const std::string first = encrypt_text(encrypter, {"first record"});
  const std::string second = encrypt_text(encrypter, {"second record"});
  const std::string third = encrypt_text(encrypter, {"third record"});
};

TEST_F(OcbAlterationTest, AlteredBitReleasesNothingOfItsRecord) {
  const std::string padding(kOcbRecordBytesMax, '\0');  // Completes a record of a larger size.
  for (size_t bit = 0; bit < 8 * second.size(); ++bit) {
    std::string altered = second;
    altered[bit / 8] =
        static_cast<char>(static_cast<uint8_t>(altered[bit / 8]) ^ (1U << (bit % 8)));
    EXPECT_EQ(decrypt_text(first + altered.append(third).append(padding)), "first record<error>")
        << bit;
  }
}

TEST_F(OcbAlterationTest, RepeatedOmittedOrReorderedRecordFails) {
  EXPECT_EQ(decrypt_text(first + second + third), "first recordsecond recordthird record");
  EXPECT_EQ(decrypt_text(first + first), "first record<error>");
  EXPECT_EQ(decrypt_text(first + third), "first record<error>");
  EXPECT_EQ(decrypt_text(second + first), "<error>");
}

TEST_F(OcbAlterationTest, TruncatedRecordReleasesNothing) {
  EXPECT_EQ(decrypt_text(first + second.substr(0, second.size() - 1)), "first record");
}

}  // namespace
}  // namespace firn
