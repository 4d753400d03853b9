#include "metadata/etcd_messages.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "base/text.h"

namespace firn {
namespace {

using Json = nlohmann::json;

constexpr size_t kQuotedBodyBytesMax = 200;

// gRPC status codes.
constexpr int kInvalidArgumentStatus = 3;
constexpr int kPermissionDeniedStatus = 7;
constexpr int kOutOfRangeStatus = 11;
constexpr int kUnauthenticatedStatus = 16;

// etcd sends these with other status codes.
constexpr auto kCredentialErrors =
    std::to_array<std::string_view>({"user name is empty", "authentication failed",
                                     "revision of auth store is old", "revision in header is old"});

// A gRPC message follows a compression flag and its big-endian size.
constexpr size_t kGrpcHeaderBytes = 5;

// Field numbers of the messages in etcd's rpc.proto and kv.proto.
// RangeRequest
constexpr protozero::pbf_tag_type kFirstKeyField = 1;
constexpr protozero::pbf_tag_type kRangeEndField = 2;
constexpr protozero::pbf_tag_type kLimitField = 3;
constexpr protozero::pbf_tag_type kRevisionField = 4;
constexpr protozero::pbf_tag_type kKeysOnlyField = 8;
// RangeResponse
constexpr protozero::pbf_tag_type kHeaderField = 1;
constexpr protozero::pbf_tag_type kEntryField = 2;
constexpr protozero::pbf_tag_type kMoreField = 3;
// ResponseHeader
constexpr protozero::pbf_tag_type kStoreRevisionField = 3;
// KeyValue
constexpr protozero::pbf_tag_type kKeyField = 1;
constexpr protozero::pbf_tag_type kModificationRevisionField = 3;
constexpr protozero::pbf_tag_type kValueField = 5;

constexpr auto kVarint = protozero::pbf_wire_type::varint;
constexpr auto kBytes = protozero::pbf_wire_type::length_delimited;

std::string encode_grpc_header(size_t message_bytes) {
  std::string header(kGrpcHeaderBytes, '\0');
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&header[1]), message_bytes);
  return header;
}

std::string encode_base64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

// Returns the first key after all keys with `prefix`. To etcd, "\0" is the end of the key space.
std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (end.empty()) {
    return {'\0'};
  }
  end.back() = static_cast<char>(end.back() + 1);
  return end;
}

// The gateway omits fields with default values, so a missing field reads as null.
const Json& get_field(const Json& object, const char* key) {
  static const Json null_value;
  const auto field = object.find(key);
  return field == object.end() ? null_value : *field;
}

std::string get_string(const Json& object, const char* key) {
  const Json& field = get_field(object, key);
  return field.is_string() ? field.get<std::string>() : "";
}

// 64-bit integers are JSON strings.
Revision get_revision(const Json& object, const char* key) {
  Revision revision = 0;
  return absl::SimpleAtoi(get_string(object, key), &revision) ? revision : 0;
}

Error decode_error(const Json& status, const std::string& message) {
  ErrorCode code = ErrorCode::Unavailable;
  if (message == "etcdserver: no leader" || message == "etcdserver: too many requests") {
    code = ErrorCode::Busy;
  } else if (message.ends_with("database space exceeded")) {
    return {ErrorCode::NoSpace,
            "etcd is out of space; compact and defragment it, then run `etcdctl alarm disarm`"};
  } else if (status == kOutOfRangeStatus) {
    code = ErrorCode::Compacted;
  } else if (status == kPermissionDeniedStatus || status == kUnauthenticatedStatus ||
             std::ranges::any_of(kCredentialErrors,
                                 [&](std::string_view text) { return message.contains(text); })) {
    code = ErrorCode::Unauthenticated;
  } else if (status == kInvalidArgumentStatus) {
    code = ErrorCode::InvalidArgument;
  }
  return {code, message};
}

std::unexpected<Error> make_invalid_entry_error() {
  return make_error(ErrorCode::Unavailable, "etcd response has an invalid key-value entry");
}

Result<KeyValue> remove_key_prefix(KeyValue entry, std::string_view key_prefix) {
  if (!entry.key.starts_with(key_prefix) || entry.revision <= 0) {
    return make_invalid_entry_error();
  }
  entry.key.erase(0, key_prefix.size());
  return entry;
}

Result<KeyValue> decode_entry(const Json& json, std::string_view key_prefix) {
  KeyValue entry{.revision = get_revision(json, "mod_revision")};
  if (!absl::Base64Unescape(get_string(json, "key"), &entry.key) ||
      !absl::Base64Unescape(get_string(json, "value"), &entry.value.emplace())) {
    return make_invalid_entry_error();
  }
  return remove_key_prefix(std::move(entry), key_prefix);
}

Result<void> append_range_entries(const Json& range, std::string_view key_prefix,
                                  std::vector<KeyValue>& entries) {
  for (const Json& key_value : get_field(range, "kvs")) {
    Result<KeyValue> entry = decode_entry(key_value, key_prefix);
    FIRN_RETURN_IF_ERROR(entry);
    entries.push_back(std::move(*entry));
  }
  return {};
}

// This function and the next throw protozero::exception for a malformed message.
KeyValue read_entry(protozero::pbf_reader message) {
  KeyValue entry{.value = ""};
  while (message.next()) {
    switch (message.tag_and_type()) {
      case protozero::tag_and_type(kKeyField, kBytes):
        entry.key = message.get_string();
        break;
      case protozero::tag_and_type(kModificationRevisionField, kVarint):
        entry.revision = message.get_int64();
        break;
      case protozero::tag_and_type(kValueField, kBytes):
        entry.value = message.get_string();
        break;
      default:
        message.skip();
    }
  }
  return entry;
}

Result<EtcdResponse> read_range_response(protozero::pbf_reader message,
                                         std::string_view key_prefix) {
  EtcdResponse response;
  while (message.next()) {
    switch (message.tag_and_type()) {
      case protozero::tag_and_type(kHeaderField, kBytes):
        if (protozero::pbf_reader header = message.get_message();
            header.next(kStoreRevisionField, kVarint)) {
          response.revision = header.get_int64();
        }
        break;
      case protozero::tag_and_type(kEntryField, kBytes): {
        Result<KeyValue> entry = remove_key_prefix(read_entry(message.get_message()), key_prefix);
        FIRN_RETURN_IF_ERROR(entry);
        response.entries.push_back(std::move(*entry));
        break;
      }
      case protozero::tag_and_type(kMoreField, kVarint):
        response.more = message.get_uint64() != 0;
        break;
      default:
        message.skip();
    }
  }
  if (response.revision <= 0) {
    return make_error(ErrorCode::Unavailable, "etcd sent a listing without a revision");
  }
  return response;
}

void add_conditional_write(Json& transaction, std::string_view key, Revision expected_revision,
                           const std::optional<std::string>& value) {
  transaction["compare"].push_back({{"key", encode_base64(key)},
                                    {"target", "MOD"},
                                    {"result", "EQUAL"},
                                    {"mod_revision", std::to_string(expected_revision)}});
  Json& operation = transaction["success"].emplace_back();
  if (value) {
    operation["request_put"] = {{"key", encode_base64(key)}, {"value", encode_base64(*value)}};
  } else {
    operation["request_delete_range"] = {{"key", encode_base64(key)}};
  }
}

}  // namespace

std::string encode_etcd_authentication(const std::string& user, const std::string& password) {
  return Json{{"name", user}, {"password", password}}.dump(-1, ' ', false,
                                                           Json::error_handler_t::replace);
}

Result<std::string> decode_etcd_authentication(std::string_view body) {
  const Json document = Json::parse(body, nullptr, false);
  if (get_string(document, "message").ends_with("authentication is not enabled")) {
    return "";
  }
  FIRN_RETURN_IF_ERROR(decode_etcd_response(body, ""));
  std::string token = get_string(document, "token");
  if (!std::ranges::all_of(token, absl::ascii_isgraph)) {
    return make_error(ErrorCode::Unavailable, "etcd sent a token that is no valid header value");
  }
  return token;
}

std::string encode_etcd_get(std::string_view key) {
  return Json{{"key", encode_base64(key)}}.dump();
}

std::string encode_etcd_list(std::string_view prefix, std::string_view first_key,
                             uint32_t key_count_max, Revision revision, bool keys_only) {
  std::string message;
  protozero::pbf_writer writer(message);
  writer.add_bytes(kFirstKeyField, first_key.data(), first_key.size());
  writer.add_bytes(kRangeEndField, get_prefix_end(prefix));
  writer.add_int64(kLimitField, key_count_max);
  writer.add_int64(kRevisionField, revision);
  writer.add_bool(kKeysOnlyField, keys_only);
  return encode_grpc_header(message.size()) + message;
}

std::string encode_etcd_transaction(const std::string& key_prefix,
                                    const std::vector<KeyValue>& writes, const DeletionMarks& marks,
                                    Revision observed_revision) {
  Json transaction;
  for (const KeyValue& write : writes) {
    add_conditional_write(transaction, key_prefix + write.key, write.revision, write.value);
  }
  for (const auto& [key, value] : marks.written) {
    transaction["success"].emplace_back()["request_put"] = {
        {"key", encode_base64(key_prefix + key)}, {"value", encode_base64(value)}};
  }
  for (const auto& [key, value] : marks.compared) {
    const std::string encoded_key = encode_base64(key_prefix + key);
    transaction["compare"].push_back({{"key", encoded_key},
                                      {"target", "MOD"},
                                      {"result", "LESS"},
                                      {"mod_revision", std::to_string(observed_revision + 1)}});
    transaction["failure"].emplace_back()["request_range"] = {{"key", encoded_key}};
  }
  return transaction.dump();
}

std::string encode_etcd_watch(std::string_view prefix, Revision first_revision) {
  Json request;
  request["create_request"] = {{"key", encode_base64(prefix)},
                               {"range_end", encode_base64(get_prefix_end(prefix))},
                               {"start_revision", std::to_string(first_revision)},
                               {"progress_notify", true}};
  return request.dump();
}

Result<EtcdResponse> decode_etcd_response(std::string_view body, std::string_view key_prefix) {
  if (body.starts_with("CommonName of client")) {
    return make_error(ErrorCode::Unauthenticated,
                      "with authentication, the client certificate must have no common name");
  }
  const Json document = Json::parse(body, nullptr, false);
  // A stream nests the status. Before etcd 3.6, a nested status names its code "grpc_code".
  const Json& nested_status = get_field(document, "error");
  const Json& status = nested_status.is_object() ? nested_status : document;
  if (status.contains("message")) {
    return std::unexpected(
        decode_error(get_field(status, status.contains("grpc_code") ? "grpc_code" : "code"),
                     get_string(status, "message")));
  }
  const Json& json = document.contains("result") ? get_field(document, "result") : document;
  if (get_field(json, "canceled") == true) {
    const Revision compacted_revision = get_revision(json, "compact_revision");
    return make_error(compacted_revision > 0 ? ErrorCode::Compacted : ErrorCode::Unavailable,
                      "etcd cancelled the watch: compact_revision={} cancel_reason='{}'",
                      compacted_revision, get_string(json, "cancel_reason"));
  }
  EtcdResponse response{.revision = get_revision(get_field(json, "header"), "revision"),
                        .succeeded = get_field(json, "succeeded") == true,
                        .created = get_field(json, "created") == true,
                        .raft_index = get_revision(json, "raftIndex")};
  if (response.revision <= 0) {
    return make_error(ErrorCode::Unavailable, "not an etcd v3 response: {}",
                      quote_text(body.substr(0, kQuotedBodyBytesMax)));
  }
  FIRN_RETURN_IF_ERROR(append_range_entries(json, key_prefix, response.entries));
  for (const Json& operation : get_field(json, "responses")) {
    FIRN_RETURN_IF_ERROR(
        append_range_entries(get_field(operation, "response_range"), key_prefix, response.entries));
  }
  for (const Json& event : get_field(json, "events")) {
    Result<KeyValue> entry = decode_entry(get_field(event, "kv"), key_prefix);
    FIRN_RETURN_IF_ERROR(entry);
    if (get_string(event, "type") == "DELETE") {
      entry->value.reset();
    }
    response.entries.push_back(std::move(*entry));
  }
  return response;
}

Result<EtcdResponse> decode_etcd_list(std::string_view body, std::string_view grpc_status,
                                      const std::string& grpc_message,
                                      std::string_view key_prefix) {
  int status = 0;
  if (!absl::SimpleAtoi({grpc_status.data(), grpc_status.size()}, &status)) {
    return make_error(ErrorCode::Unavailable, "not a gRPC response: {}",
                      quote_text(body.substr(0, kQuotedBodyBytesMax)));
  }
  if (status != 0) {
    return std::unexpected(decode_error(status, grpc_message));
  }
  const std::string_view message = body.substr(std::min(body.size(), kGrpcHeaderBytes));
  if (!body.starts_with(encode_grpc_header(message.size()))) {
    return make_error(ErrorCode::Unavailable, "etcd sent an incomplete listing: size={}",
                      body.size());
  }
  try {
    return read_range_response({message.data(), message.size()}, key_prefix);
  } catch (const protozero::exception& error) {
    return make_error(ErrorCode::Unavailable, "etcd sent a malformed listing: {}", error.what());
  }
}

}  // namespace firn
