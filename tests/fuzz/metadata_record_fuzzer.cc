// The records in the metadata store, their backups, and responses of etcd.
#include "controller/metadata_backup.h"
#include "fuzz/support/fuzzer.h"
#include "metadata/etcd_messages.h"
#include "metadata/records.h"

namespace firn::fuzz {
namespace {

template <typename Record>
bool decode_and_encode(std::string_view text) {
  const Result<Record> record = decode_record<Record>(text);
  if (record) {
    FIRN_CHECK(decode_record<Record>(encode_record(*record)).value() == *record);
  }
  return record.has_value();
}

Buffer copy_text(std::string_view text) {
  return Buffer::copy_from(as_byte_span(text));
}

}  // namespace

bool run_input(ByteSpan input) {
  const std::string_view text = as_string_view(input);
  const std::array results{decode_and_encode<VolumeRecord>(text),
                           decode_and_encode<DiskRecord>(text),
                           decode_and_encode<AgentRecord>(text),
                           decode_and_encode<ControllerRecord>(text),
                           decode_metadata_backup(text).has_value(),
                           decode_etcd_response(text, "p/").has_value(),
                           decode_etcd_list(text, "0", "", "p/").has_value()};
  return std::ranges::count(results, true) != 0;
}

std::vector<Buffer> generate_seeds() {
  const VolumeRecord volume{
      .name = "volume",
      .id = 1,
      .size_bytes = 512,
      .stripe_width = 3,
      .extent_blocks = 8,
      .attachment = AttachmentRecord{2, "agent"},
      .columns = {{1, {{1}, {2, MemberState::Joining}, {3, MemberState::Absent}}}}};
  const DiskRecord disk{1, "server/disk", "server", "rack", "server:7000", 4096, 8};
  return {
      copy_text(encode_record(volume)),
      copy_text(encode_record(disk)),
      copy_text(encode_metadata_backup({1, {{{"key", "value", 2}}, 3}})),
      copy_text(encode_record(AgentRecord{"agent", {"agent:7000"}})),
      copy_text(encode_record(ControllerRecord{"controller", "controller:7000", 1, 1})),
      copy_text(std::string(4, '\0') + "\x10\x0a\x02\x18\x03\x12\x0a\x0a\x03p/k\x18\x02\x2a\x01v"),
      copy_text(R"({"header":{"revision":"3"},"succeeded":true,)"
                R"("kvs":[{"key":"cC9r","value":"dg==","mod_revision":"2"}]})"),
      copy_text(R"({"result":{"header":{"revision":"3"},)"
                R"("events":[{"type":"DELETE","kv":{"key":"cC9r","mod_revision":"3"}}]}})")};
}

}  // namespace firn::fuzz
