// The record layer that replaces that of TLS after the handshake: AES-128-OCB
// (docs/internals/rpc.md). It does no I/O.
#pragma once

#include <array>
#include <memory>

#include "base/buffer.h"
#include "base/units.h"
#include "runtime/job_receiver.h"
#include "runtime/send_encoder.h"

struct gcry_cipher_handle;

namespace firn {

inline constexpr size_t kOcbRecordBytesMax = 16 * kKiB;  // Of plaintext.
inline constexpr size_t kOcbHeaderBytes = 4;
inline constexpr size_t kOcbTagBytes = 16;

// Belongs to one direction of one connection.
using OcbSecret = std::array<uint8_t, 32>;

// The key and the nonce of one direction.
class OcbCipher {
 public:
  explicit OcbCipher(const OcbSecret& secret);

  // Returns the cipher, set up for the next record.
  gcry_cipher_handle* begin_record(bool updates_key);
  uint64_t get_record_count() const { return record_count_; }

 private:
  void update_key();

  OcbSecret secret_;  // Of the next key.
  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> handle_;
  uint64_t record_count_ = 0;
};

class OcbEncrypter final : public SendEncoder {
 public:
  OcbEncrypter(const OcbSecret& secret, uint64_t records_per_key_max)
      : cipher_(secret), records_per_key_max_(records_per_key_max) {}

  // Writes one record of 1 to kOcbRecordBytesMax bytes to `destination`, and returns its end.
  uint8_t* encrypt_record(std::span<const ByteSpan> plaintext, uint8_t* destination);
  // Divides `input` into records.
  size_t encode_bytes(std::span<const ByteSpan> input,
                      std::span<uint8_t, kOutputBytesMax> output) override;

 private:
  OcbCipher cipher_;
  uint64_t records_per_key_max_;
};

class OcbDecrypter {
 public:
  // `buffer` is empty, and holds at least one record.
  OcbDecrypter(const OcbSecret& secret, Buffer buffer)
      : cipher_(secret), buffer_(std::move(buffer)) {}

  // The space for the next ciphertext. It is not empty after decrypt_records() has returned 0.
  Buffer reserve_input();
  void commit_input(size_t size) { end_ += size; }
  // Fills a prefix of `destination` from verified records, and returns its size, which is 0 if no
  // record is complete. After an error, `destination` is undefined and no call may follow. It holds
  // unverified bytes during the call, so no guest or other reader may have access to it.
  Result<size_t> decrypt_records(std::span<uint8_t> destination);
  // After decrypt_records() has returned 0, alternates it with `reader` until `destination` is full
  // or `reader` has no bytes. Any thread may call it while no other uses this object.
  Result<size_t> read_records(const JobReceiver::Reader& reader, std::span<uint8_t> destination);

 private:
  OcbCipher cipher_;
  Buffer buffer_;
  ByteSpan plaintext_;  // In `buffer_`: the rest of a record that exceeded its destination.
  size_t begin_ = 0;    // Of the ciphertext in `buffer_`.
  size_t end_ = 0;
};

}  // namespace firn
