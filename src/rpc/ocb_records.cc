#include "rpc/ocb_records.h"

#include <gcrypt.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <cstring>

#include "base/codec.h"

namespace firn {
namespace {

constexpr size_t kOcbKeyBytes = 16;
constexpr size_t kOcbNonceBytes = 12;
constexpr size_t kOcbBlockBytes = 16;
constexpr uint32_t kKeyUpdateFlag = 1U << 31U;
// A smaller buffer is copied, because that costs less than a further call of the cipher.
constexpr size_t kDirectBytesMin = kKiB;

gcry_cipher_hd_t open_ocb_cipher() {
  // The package's dependency sets the minimum version, which may be below that of the header.
  static const bool is_initialized = gcry_check_version(nullptr) != nullptr &&
                                     gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
  gcry_cipher_hd_t handle = nullptr;
  FIRN_CHECK(is_initialized &&
             gcry_cipher_open(&handle, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0) == 0);
  return handle;
}

// `function` encrypts or decrypts. libgcrypt forbids overlapping buffers, and takes a null source
// for an operation in place.
void apply_cipher(decltype(gcry_cipher_encrypt)& function, gcry_cipher_hd_t handle, ByteSpan source,
                  uint8_t* destination) {
  const bool is_in_place = source.data() == destination;
  FIRN_CHECK(function(handle, destination, source.size(), is_in_place ? nullptr : source.data(),
                      is_in_place ? 0 : source.size()) == 0);
}

OcbSecret derive_secret(const OcbSecret& secret, std::string_view label) {
  OcbSecret result{};
  FIRN_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                  as_byte_span(label).data(), label.size(), result.data(), nullptr) != nullptr);
  return result;
}

}  // namespace

OcbCipher::OcbCipher(const OcbSecret& secret)
    : secret_(secret), handle_(open_ocb_cipher(), gcry_cipher_close) {
  update_key();
}

void OcbCipher::update_key() {
  OcbSecret key = derive_secret(secret_, "key");
  FIRN_CHECK(gcry_cipher_setkey(handle_.get(), key.data(), kOcbKeyBytes) == 0);
  OPENSSL_cleanse(key.data(), key.size());
  secret_ = derive_secret(secret_, "next");
}

gcry_cipher_handle* OcbCipher::begin_record(bool updates_key) {
  if (updates_key) {
    update_key();
  }
  std::array<uint8_t, kOcbNonceBytes> nonce{};
  encode_into(record_count_++, nonce.data());
  FIRN_CHECK(gcry_cipher_setiv(handle_.get(), nonce.data(), nonce.size()) == 0);
  return handle_.get();
}

// All calls of the cipher but the last take whole blocks. So the bytes around a buffer's whole
// blocks are copied to their position in the record, and are encrypted there.
uint8_t* OcbEncrypter::encrypt_record(std::span<const ByteSpan> plaintext, uint8_t* destination) {
  const size_t size = get_total_size(plaintext);
  FIRN_CHECK(size != 0 && size <= kOcbRecordBytesMax);
  const uint64_t record_count = cipher_.get_record_count();
  const bool updates_key = record_count != 0 && record_count % records_per_key_max_ == 0;
  encode_into(static_cast<uint32_t>(size) | (updates_key ? kKeyUpdateFlag : 0), destination);
  gcry_cipher_handle* const handle = cipher_.begin_record(updates_key);
  uint8_t* encrypted_end = destination + kOcbHeaderBytes;
  uint8_t* copied_end = encrypted_end;
  const auto encrypt_bytes = [&](ByteSpan bytes) {
    apply_cipher(gcry_cipher_encrypt, handle, bytes, encrypted_end);
    copied_end = encrypted_end += bytes.size();
  };
  for (ByteSpan bytes : plaintext) {
    if (bytes.size() >= kDirectBytesMin) {
      if (const size_t copied_size = copied_end - encrypted_end; copied_size != 0) {
        const size_t missing_size = round_up(copied_size, kOcbBlockBytes) - copied_size;
        encrypt_bytes({encrypted_end, copy_bytes(bytes.first(missing_size), copied_end)});
        bytes = bytes.subspan(missing_size);
      }
      const size_t whole_size = bytes.size() / kOcbBlockBytes * kOcbBlockBytes;
      encrypt_bytes(bytes.first(whole_size));
      bytes = bytes.subspan(whole_size);
    }
    copied_end = copy_bytes(bytes, copied_end);
  }
  FIRN_CHECK(gcry_cipher_final(handle) == 0);
  encrypt_bytes({encrypted_end, copied_end});
  FIRN_CHECK(gcry_cipher_gettag(handle, encrypted_end, kOcbTagBytes) == 0);
  return encrypted_end + kOcbTagBytes;
}

size_t OcbEncrypter::encode_bytes(std::span<const ByteSpan> input,
                                  std::span<uint8_t, kOutputBytesMax> output) {
  static_assert(kInputBytesMax / kOcbRecordBytesMax *
                    (kOcbHeaderBytes + kOcbRecordBytesMax + kOcbTagBytes) <=
                kOutputBytesMax);
  FIRN_CHECK(get_total_size(input) <= kInputBytesMax);
  uint8_t* end = output.data();
  absl::InlinedVector<ByteSpan, 16> record;
  size_t free_size = kOcbRecordBytesMax;
  for (ByteSpan bytes : input) {
    while (!bytes.empty()) {
      const size_t size = std::min(bytes.size(), free_size);
      record.push_back(std::exchange(bytes, bytes.subspan(size)).first(size));
      free_size -= size;
      if (free_size == 0) {
        end = encrypt_record(record, end);
        record.clear();
        free_size = kOcbRecordBytesMax;
      }
    }
  }
  return (record.empty() ? end : encrypt_record(record, end)) - output.data();
}

// Moving an incomplete record costs less than the receive that it would otherwise shorten.
Buffer OcbDecrypter::reserve_input() {
  FIRN_CHECK(plaintext_.empty());
  std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  return buffer_.slice(end_);
}

Result<size_t> OcbDecrypter::decrypt_records(std::span<uint8_t> destination) {
  std::span<uint8_t> space = destination;
  while (true) {
    const size_t copied_size = std::min(plaintext_.size(), space.size());
    copy_bytes(plaintext_.first(copied_size), space.data());
    plaintext_ = plaintext_.subspan(copied_size);
    space = space.subspan(copied_size);
    const std::span<uint8_t> input = buffer_.get_span().subspan(begin_, end_ - begin_);
    if (space.empty() || input.size() < kOcbHeaderBytes) {
      break;
    }
    const uint32_t header = *decode_value<uint32_t>(input.first(kOcbHeaderBytes));
    const size_t size = header & ~kKeyUpdateFlag;
    if (size == 0 || size > kOcbRecordBytesMax) {
      return make_error(ErrorCode::Corrupt, "invalid encrypted record: size={} (limit {})", size,
                        kOcbRecordBytesMax);
    }
    if (input.size() < kOcbHeaderBytes + size + kOcbTagBytes) {
      break;
    }
    begin_ += kOcbHeaderBytes + size + kOcbTagBytes;
    uint8_t* const ciphertext = input.data() + kOcbHeaderBytes;
    const bool has_room = size <= space.size();
    gcry_cipher_handle* const handle = cipher_.begin_record((header & kKeyUpdateFlag) != 0);
    FIRN_CHECK(gcry_cipher_final(handle) == 0);
    apply_cipher(gcry_cipher_decrypt, handle, {ciphertext, size},
                 has_room ? space.data() : ciphertext);
    if (gcry_cipher_checktag(handle, ciphertext + size, kOcbTagBytes) != 0) {
      return make_error(ErrorCode::Corrupt,
                        "decryption failed: the network has altered, inserted or removed a record");
    }
    if (has_room) {
      space = space.subspan(size);
    } else {
      plaintext_ = {ciphertext, size};
    }
  }
  return destination.size() - space.size();
}

Result<size_t> OcbDecrypter::read_records(const JobReceiver::Reader& reader,
                                          std::span<uint8_t> destination) {
  size_t total_size = 0;
  while (total_size < destination.size()) {
    const size_t input_size = reader(reserve_input().get_span());
    if (input_size == 0) {
      break;
    }
    commit_input(input_size);
    const Result<size_t> size = decrypt_records(destination.subspan(total_size));
    FIRN_RETURN_IF_ERROR(size);
    total_size += *size;
  }
  return total_size;
}

}  // namespace firn
