#include "api/openapi.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/text.h"

namespace firn {
namespace {

constexpr int kBodyDepthMax = 3;
constexpr size_t kParseMessageBytesMax = 256;
constexpr const char* kOpenApiText =
#include "openapi.inc"
    ;

const Json& get_document() {
  static const Json document = Json::parse(kOpenApiText);
  return document;
}

const Json& resolve_reference(const Json& object) {
  const std::string reference = object.value("$ref", "");
  return reference.empty() ? object : get_document().at(Json::json_pointer(reference.substr(1)));
}

// Every integer of a request is unsigned.
bool conforms_to_type(const Json& value, const Json& schema) {
  const Json& type = schema.at("type");
  if (type == "integer") {
    return value.is_number_unsigned() &&
           value.get<uint64_t>() <= schema.value("maximum", uint64_t{INT64_MAX});
  }
  if (value.is_array() && value.size() > schema.value("maxItems", SIZE_MAX)) {
    return false;
  }
  if (schema.contains("enum")) {
    return std::count(schema.at("enum").begin(), schema.at("enum").end(), value) != 0;
  }
  return type == value.type_name();
}

// Implements the keywords that the document uses for requests. `name` is the value's path.
Result<void> validate_value(const Json& value, const Json& reference, const std::string& name) {
  const Json& schema = resolve_reference(reference);
  if (value.is_null() && schema.value("nullable", false)) {
    return {};
  }
  if (!conforms_to_type(value, schema)) {
    Json expected = schema;
    for (const char* key : {"description", "properties", "additionalProperties"}) {
      expected.erase(key);
    }
    return make_error(ErrorCode::InvalidArgument, "{} is invalid: expected {}", quote_text(name),
                      expected.dump());
  }
  for (size_t index = 0; value.is_array() && index < value.size(); ++index) {
    FIRN_RETURN_IF_ERROR(
        validate_value(value[index], schema.at("items"), fmt::format("{}[{}]", name, index)));
  }
  if (!value.is_object()) {
    return {};
  }
  for (const std::string& key : schema.value("required", std::vector<std::string>())) {
    if (!value.contains(key)) {
      return make_error(ErrorCode::InvalidArgument, "\"{}.{}\" is required", name, key);
    }
  }
  for (const auto& [key, member] : value.items()) {
    const std::string member_name = fmt::format("{}.{}", name, key);
    const bool is_declared = schema.contains("properties") && schema.at("properties").contains(key);
    const Json& member_schema =
        is_declared ? schema.at("properties").at(key) : schema.at("additionalProperties");
    if (!member_schema.is_object()) {
      return make_error(ErrorCode::InvalidArgument, "{} is unknown", quote_text(member_name));
    }
    FIRN_RETURN_IF_ERROR(validate_value(member, member_schema, member_name));
  }
  return {};
}

// Stores the values of the placeholders of `pattern` in `parameters`.
bool match_path(const std::string& pattern, const std::string& path,
                std::map<std::string, std::string>& parameters) {
  const std::vector<std::string> expected = absl::StrSplit(pattern, '/');
  const std::vector<std::string> actual = absl::StrSplit(path, '/');
  parameters.clear();
  for (size_t index = 0; index < std::min(expected.size(), actual.size()); ++index) {
    if (const std::string& segment = expected[index]; segment.starts_with('{')) {
      parameters[segment.substr(1, segment.size() - 2)] = actual[index];
    } else if (segment != actual[index]) {
      return false;
    }
  }
  return expected.size() == actual.size();
}

Result<void> add_query_parameters(const HttpRequest& http, const Json& operation,
                                  ApiRequest& request) {
  const Json declared = operation.value("parameters", Json::array());
  for (const auto& entry : http.query) {
    const auto parameter = std::find_if(declared.begin(), declared.end(), [&](const Json& other) {
      return other.value("in", "") == "query" && other.at("name") == entry.first;
    });
    if (parameter == declared.end() || !request.parameters.insert(entry).second) {
      return make_error(ErrorCode::InvalidArgument, "query parameter {} is unknown or repeated",
                        quote_text(entry.first));
    }
    FIRN_RETURN_IF_ERROR(validate_value(entry.second, parameter->at("schema"), entry.first));
  }
  return {};
}

Result<Json> parse_body(const std::string& text, const Json& operation) {
  // Copying a deeply nested value would overflow the stack.
  bool is_too_deep = false;
  std::array<std::set<std::string>, kBodyDepthMax + 2> keys_by_depth;
  std::optional<std::string> repeated_key;
  const auto check_value = [&](int depth, Json::parse_event_t event, Json& value) {
    is_too_deep |= depth > kBodyDepthMax;
    if (!is_too_deep && event == Json::parse_event_t::object_start) {
      keys_by_depth.at(depth + 1).clear();
    } else if (!is_too_deep && event == Json::parse_event_t::key &&
               !keys_by_depth.at(depth).insert(value).second) {
      repeated_key = value;
    }
    return !is_too_deep;
  };
  Json body;
  try {
    body = Json::parse(text.empty() ? "{}" : text, check_value);
  } catch (const Json::exception& error) {
    // The library appends the input that it has read last, which may be of any size.
    const std::string_view message = error.what();
    return make_error(ErrorCode::InvalidArgument, "the body is not valid JSON: {}",
                      quote_text(message.substr(
                          0, std::min(message.find("; last read"), kParseMessageBytesMax))));
  }
  if (is_too_deep || !body.is_object()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the body is not a JSON object of at most {} levels", kBodyDepthMax);
  }
  if (repeated_key) {
    return make_error(ErrorCode::InvalidArgument, "the body repeats the key {}",
                      quote_text(*repeated_key));
  }
  const Json::json_pointer pointer("/requestBody/content/application~1json/schema");
  const Json empty_schema = {{"type", "object"}, {"additionalProperties", false}};
  FIRN_RETURN_IF_ERROR(validate_value(
      body, operation.contains("requestBody") ? operation.at(pointer) : empty_schema, "body"));
  return body;
}

}  // namespace

std::string_view get_openapi_text() {
  return kOpenApiText;
}

Result<ApiRequest> parse_api_request(const HttpRequest& request) {
  const std::string method = absl::AsciiStrToLower(request.method);
  ApiRequest parsed;
  for (const auto& [pattern, operations] : get_document().at("paths").items()) {
    if (operations.contains(method) && match_path(pattern, request.path, parsed.parameters)) {
      const Json& operation = operations.at(method);
      parsed.operation_id = operation.at("operationId");
      parsed.scope = operation.value("x-scope", "project");
      FIRN_RETURN_IF_ERROR(add_query_parameters(request, operation, parsed));
      Result<Json> body = parse_body(request.body, operation);
      FIRN_RETURN_IF_ERROR(body);
      parsed.body = std::move(*body);
      return parsed;
    }
  }
  return make_error(ErrorCode::NotFound, "{} {} is no operation; /v1/openapi.json lists them",
                    quote_text(request.method), quote_text(request.path));
}

}  // namespace firn
