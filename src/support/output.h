// Text and JSON forms of command results.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace firn {

using Json = nlohmann::ordered_json;

// docs/commands.md lists the codes.
// Whether the UTF-8 `text` has one of U+0080 to U+009F, which a terminal takes as commands.
bool has_c1_control(std::string_view text);

Json describe_error(const Error& error);

// Replaces invalid UTF-8, which paths may contain.
std::string format_json(const Json& document);

// Returns one "key: value" line per member of `object`. Keys that end in "_bytes" also show a
// rounded size. Null values, empty strings and empty lists are left out.
std::string format_fields(const Json& object);

// Returns a table with one row per element of `objects` and one column per key.
std::string format_table(const Json& objects, const std::vector<std::string>& keys);

std::string format_nbd_uri(std::string_view export_name, std::string_view socket_path);
std::string format_vhost_user_uri(std::string_view socket_path);

// Returns `text` as one word of a POSIX shell command.
std::string quote_shell_word(std::string_view text);

}  // namespace firn
