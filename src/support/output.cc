#include "support/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/quantities.h"
#include "base/text.h"

namespace firn {
namespace {

bool is_size(std::string_view key, const Json& value) {
  return key.ends_with("_bytes") && value.is_number();
}

std::string format_value(std::string_view key, const Json& value) {
  if (value.is_null()) {
    return "-";
  }
  if (is_size(key, value)) {
    return format_size(value.get<uint64_t>());
  }
  if (value.is_number_float()) {
    return fmt::format("{:.{}f}", value.get<double>(), key.ends_with("_percent") ? 1 : 3);
  }
  if (value.is_array() && std::ranges::all_of(value, &Json::is_string)) {
    return value.empty() ? "-"
                         : fmt::to_string(fmt::join(value.get<std::vector<std::string>>(), ","));
  }
  const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  return has_c1_control(text) ? quote_text(text) : text;
}

bool is_unreserved_or_slash(char character) {
  return absl::ascii_isalnum(character) || std::string_view("-._~/").contains(character);
}

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    if (is_unreserved_or_slash(character)) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

const char* format_error_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::InvalidArgument:
      return "invalid_argument";
    case ErrorCode::NotFound:
      return "not_found";
    case ErrorCode::AlreadyExists:
      return "already_exists";
    case ErrorCode::Conflict:
      return "conflict";
    case ErrorCode::Unavailable:
      return "unavailable";
    case ErrorCode::Timeout:
      return "timeout";
    case ErrorCode::Busy:
      return "busy";
    case ErrorCode::NoSpace:
      return "no_space";
    case ErrorCode::Corrupt:
      return "corrupt";
    case ErrorCode::UnsupportedVersion:
      return "unsupported_version";
    case ErrorCode::Unauthenticated:
      return "unauthenticated";
    case ErrorCode::Fenced:
      return "fenced";
    case ErrorCode::DataLoss:
      return "data_loss";
    case ErrorCode::Closed:
      return "closed";
    case ErrorCode::PermissionDenied:
      return "permission_denied";
    case ErrorCode::QuotaExceeded:
      return "quota_exceeded";
    case ErrorCode::Io:
      return "io";
    default:
      return "internal";
  }
}

}  // namespace

bool has_c1_control(std::string_view text) {
  return std::ranges::adjacent_find(text, [](uint8_t first, uint8_t second) {
           return first == 0xC2 && second >= 0x80 && second <= 0x9F;
         }) != text.end();
}

Json describe_error(const Error& error) {
  return {{"error", error.message}, {"code", format_error_code(error.code)}};
}

std::string format_json(const Json& document) {
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_fields(const Json& object) {
  size_t key_width = 0;
  for (const auto& [key, value] : object.items()) {
    key_width = std::max(key_width, key.size());
  }
  std::string text;
  for (const auto& [key, value] : object.items()) {
    std::string formatted = format_value(key, value);
    if (value.empty() || formatted.empty()) {
      continue;
    }
    if (is_size(key, value) && value.get<uint64_t>() >= kKiB) {
      formatted = fmt::format("{} ({})", value.get<uint64_t>(), formatted);
    }
    text += fmt::format("{:<{}} {}\n", key + ":", key_width + 1, formatted);
  }
  return text;
}

std::string format_table(const Json& objects, const std::vector<std::string>& keys) {
  std::vector<std::string> lines(objects.size() + 1);
  for (const std::string& key : keys) {
    std::vector<std::string> cells = {absl::AsciiStrToUpper(absl::StripSuffix(key, "_bytes"))};
    for (const Json& object : objects) {
      cells.push_back(format_value(key, object.value(key, Json())));
    }
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < lines.size(); ++index) {
      lines[index] += fmt::format("{:<{}}  ", cells[index], width);
    }
  }
  std::string text;
  for (std::string& line : lines) {
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + "\n";
  }
  return text;
}

std::string format_nbd_uri(std::string_view export_name, std::string_view socket_path) {
  return fmt::format("nbd+unix:///{}?socket={}", percent_encode(export_name),
                     percent_encode(socket_path));
}

std::string format_vhost_user_uri(std::string_view socket_path) {
  return fmt::format("vhost-user-blk:///?socket={}", percent_encode(socket_path));
}

std::string quote_shell_word(std::string_view text) {
  const auto is_literal = [](char character) {
    return is_unreserved_or_slash(character) || character == ',' || character == '=';
  };
  if (!text.empty() && std::ranges::all_of(text, is_literal)) {
    return std::string(text);
  }
  return "'" + absl::StrReplaceAll(std::string(text), {{"'", "'\\''"}}) + "'";
}

}  // namespace firn
