#include "api/tokens.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <map>

#include "config/cluster_key.h"
#include "metadata/records.h"

namespace firn {
namespace {

constexpr std::string_view kExtension = ".json";

Path get_token_path(const Path& directory, std::string_view secret) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), digest.data());
  return directory / fmt::format("{:02x}{}", fmt::join(digest, ""), kExtension);
}

Result<ApiToken> read_token(const Path& path) {
  const Result<std::string> text = read_file(path);
  FIRN_RETURN_IF_ERROR(text);
  try {
    const Json json = Json::parse(*text);
    ApiToken token{.name = json.at("name"),
                   .is_writable = json.at("access") == "read-write",
                   .creation_time = json.at("created")};
    if (!json.at("project").is_null()) {
      token.project = json.at("project");
      token.project_id = parse_id(json.at("project_id").get<std::string>()).value_or(0);
    }
    return token;
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::Corrupt, "token file '{}' is invalid; remove it: {}",
                      path.string(), error.what());
  }
}

Result<std::map<Path, ApiToken>> read_tokens(const Path& directory) {
  std::map<Path, ApiToken> tokens;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == kExtension) {
      Result<ApiToken> token = read_token(entry.path());
      // Such a file authenticates nobody, and must not prevent a revocation.
      if (has_error_code(token, ErrorCode::Corrupt)) {
        fmt::print(stderr, "{}\n", token.error().message);
        continue;
      }
      FIRN_RETURN_IF_ERROR(token);
      tokens.emplace(entry.path(), std::move(*token));
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_file_error("list", directory, error.value());
  }
  return tokens;
}

}  // namespace

Json describe_token(const ApiToken& token) {
  return {{"name", token.name},
          {"access", token.is_writable ? "read-write" : "read-only"},
          {"project", token.project.empty() ? Json() : Json(token.project)},
          {"project_id", token.project.empty() ? Json() : Json(format_id(token.project_id))},
          {"created", token.creation_time}};
}

Result<std::string> create_token(const Path& directory, const ApiToken& token) {
  FIRN_RETURN_IF_ERROR(validate_name("token", token.name));
  FIRN_RETURN_IF_ERROR(ensure_directory(directory));
  const Result<FileDescriptor> lock = lock_directory(directory, LockMode::Wait);
  FIRN_RETURN_IF_ERROR(lock);
  const auto tokens = list_tokens(directory);
  FIRN_RETURN_IF_ERROR(tokens);
  if (std::ranges::count(*tokens, token.name, &ApiToken::name) != 0) {
    return make_error(ErrorCode::AlreadyExists,
                      "token '{}' already exists; choose another name, or revoke it first",
                      token.name);
  }
  std::string secret = "firn_" + generate_cluster_key();
  FIRN_RETURN_IF_ERROR(
      write_file(get_token_path(directory, secret), format_json(describe_token(token))));
  return secret;
}

Result<std::vector<ApiToken>> list_tokens(const Path& directory) {
  const auto files = read_tokens(directory);
  FIRN_RETURN_IF_ERROR(files);
  std::vector<ApiToken> tokens;
  for (const auto& [path, token] : *files) {
    tokens.push_back(token);
  }
  std::ranges::sort(tokens, {}, &ApiToken::name);
  return tokens;
}

Result<void> revoke_token(const Path& directory, const std::string& name) {
  FIRN_RETURN_IF_ERROR(validate_name("token", name));
  auto files = read_tokens(directory);
  FIRN_RETURN_IF_ERROR(files);
  // A directory that was merged from several hosts can have a name more than once.
  std::erase_if(*files, [&](const auto& file) { return file.second.name != name; });
  if (files->empty()) {
    return make_error(ErrorCode::NotFound,
                      "token '{}' does not exist in '{}'; run this command on each host of the API",
                      name, directory.string());
  }
  for (const auto& [path, token] : *files) {
    FIRN_RETURN_IF_ERROR(remove_path(path));
  }
  return sync_directory(directory);
}

Result<ApiToken> find_token(const Path& directory, std::string_view secret) {
  return read_token(get_token_path(directory, secret));
}

}  // namespace firn
