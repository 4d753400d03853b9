// Encrypted records, damaged on their way to OcbDecrypter. Input: a Transfer.
#include "fuzz/support/fuzzer.h"
#include "fuzz/support/inputs.h"
#include "rpc/ocb_records.h"

namespace firn::fuzz {
namespace {

constexpr size_t kRecordCountMax = 16;

struct Transfer {
  uint8_t records_per_key = 1;
  uint16_t receive_bytes = 1;
  uint16_t destination_bytes = 1;
  std::vector<std::vector<uint16_t>> buffer_sizes;  // By record.
  std::vector<Corruption> corruptions;
  FIRN_FIELDS(records_per_key, receive_bytes, destination_bytes, buffer_sizes, corruptions)
};

// Returns what the decrypter releases before its first error.
std::string decrypt_all(const Transfer& transfer, ByteSpan ciphertext) {
  OcbDecrypter decrypter({}, Buffer::allocate(kOcbHeaderBytes + kOcbRecordBytesMax + kOcbTagBytes));
  const Buffer destination = Buffer::allocate(transfer.destination_bytes);
  std::string text;
  while (const Result<size_t> size = decrypter.decrypt_records(destination.get_span())) {
    text += as_string_view(destination.get_span().first(*size));
    if (*size != 0) {
      continue;
    }
    if (ciphertext.empty()) {
      break;
    }
    const Buffer input = decrypter.reserve_input();
    FIRN_CHECK(!input.empty());
    const size_t count =
        std::min({ciphertext.size(), input.size(), size_t{transfer.receive_bytes}});
    copy_bytes(ciphertext.first(count), input.data());
    decrypter.commit_input(count);
    ciphertext = ciphertext.subspan(count);
  }
  return text;
}

}  // namespace

bool run_input(ByteSpan input) {
  const Result<Transfer> transfer = decode_value<Transfer>(input);
  if (!transfer || transfer->records_per_key == 0 || transfer->receive_bytes == 0 ||
      transfer->destination_bytes == 0 || transfer->buffer_sizes.size() > kRecordCountMax) {
    return false;
  }
  OcbEncrypter encrypter({}, transfer->records_per_key);
  BufferChain texts;
  BufferChain records;
  for (const std::vector<uint16_t>& sizes : transfer->buffer_sizes) {
    BufferChain buffers;
    std::vector<ByteSpan> parts;
    size_t record_size = 0;
    for (const uint16_t size : sizes) {
      buffers.push_back(generate_pattern(std::min<size_t>(size, kOcbRecordBytesMax - record_size)));
      record_size += parts.emplace_back(buffers.back().get_span()).size();
    }
    if (record_size == 0) {
      return false;
    }
    texts.push_back(concatenate_buffers(buffers));
    records.push_back(Buffer::allocate(kOcbHeaderBytes + record_size + kOcbTagBytes));
    encrypter.encrypt_record(parts, records.back().data());
  }
  const Buffer ciphertext = concatenate_buffers(records);
  apply_corruptions(transfer->corruptions, ciphertext.get_span());

  // Only the records before the first damaged one may be released.
  std::string intact_text;
  size_t offset = 0;
  for (size_t index = 0; index < records.size(); offset += records[index++].size()) {
    if (!are_equal(records[index].get_span(),
                   ciphertext.get_span().subspan(offset, records[index].size()))) {
      break;
    }
    intact_text += as_string_view(texts[index].get_span());
  }
  const std::string text = decrypt_all(*transfer, ciphertext.get_span());
  const bool is_intact = offset == ciphertext.size();
  FIRN_CHECK(is_intact ? text == intact_text : intact_text.starts_with(text));
  return is_intact;
}

std::vector<Buffer> generate_seeds() {
  return {encode_value(Transfer{2, 5000, 3000, {{48, 70, 4096}, {1}, {20'000}}, {}})};
}

}  // namespace firn::fuzz
