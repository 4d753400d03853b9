#include "config/cluster_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "base/byte_order_mark.h"
#include "base/ids.h"
#include "support/output.h"

namespace firn {
namespace {

constexpr size_t kKeyCharacterCountMin = 32;
constexpr size_t kKeyCharacterCountMax = 1024;

std::string generate_hexadecimal(size_t byte_count) {
  std::vector<uint8_t> bytes(byte_count);
  FIRN_CHECK(RAND_bytes(bytes.data(), static_cast<int>(bytes.size())) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace

Result<std::string> read_private_file(std::string_view key, const Path& path) {
  auto content = read_file(path);
  if (!content) {
    return make_error(ErrorCode::InvalidArgument,
                      "{}: {}; copy the file from a host of the cluster, make the daemons' user "
                      "its owner (`chown firn`), and run commands as that user or as root",
                      key, content.error().message);
  }
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    return make_file_error("inspect", path, errno);
  }
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(ErrorCode::InvalidArgument,
                      "{}: other users can access the file (mode {:o}); run `chmod 600 {}`", key,
                      status.st_mode & 0777, quote_shell_word(path.string()));
  }
  return content;
}

Result<std::vector<std::string>> read_cluster_keys(const Path& path) {
  const auto content = read_private_file("cluster.key_file", path);
  FIRN_RETURN_IF_ERROR(content);
  std::vector<std::string> keys;
  std::vector<std::string> lines = absl::StrSplit(remove_byte_order_mark(*content), '\n');
  for (size_t index = 0; index < lines.size(); ++index) {
    std::string& key = lines[index];
    absl::StripAsciiWhitespace(&key);
    if (key.empty()) {
      continue;
    }
    // A comment must never become a key.
    if (key.size() < kKeyCharacterCountMin || key.size() > kKeyCharacterCountMax ||
        key.starts_with('#') || !std::ranges::all_of(key, absl::ascii_isgraph)) {
      return make_error(ErrorCode::InvalidArgument,
                        "{}:{}: invalid key of {} characters: expected {} to {} ASCII characters, "
                        "without spaces or comments; copy the file from a host of the cluster",
                        path.string(), index + 1, key.size(), kKeyCharacterCountMin,
                        kKeyCharacterCountMax);
    }
    keys.push_back(std::move(key));
  }
  if (keys.empty() || keys.size() > kClusterKeyCountMax) {
    return make_error(
        ErrorCode::InvalidArgument,
        "'{}' has {} keys, expected 1 to {}; copy the file from a host of the cluster",
        path.string(), keys.size(), kClusterKeyCountMax);
  }
  return keys;
}

Result<bool> reload_cluster_keys(const Path& path, KeyRing& ring) {
  const auto keys = read_cluster_keys(path);
  FIRN_RETURN_IF_ERROR(keys);
  if (*keys == ring.get_keys()) {
    return false;
  }
  ring.set_keys(*keys);
  return true;
}

Result<void> replace_cluster_keys(const Path& path, const std::vector<std::string>& keys) {
  std::error_code error;
  const Path target = std::filesystem::canonical(path, error);
  if (error) {
    return make_file_error("resolve", path, error.value());
  }
  return write_private_file(target, fmt::format("{}\n", fmt::join(keys, "\n")));
}

std::string generate_cluster_key() {
  return generate_hexadecimal(32);
}

std::string generate_cluster_id() {
  return generate_hexadecimal(sizeof(uint64_t));
}

Result<RpcCredentials> load_credentials(const Config& config) {
  const auto keys = read_cluster_keys(config.key_file);
  FIRN_RETURN_IF_ERROR(keys);
  if (!config.etcd.key_file.empty()) {
    FIRN_RETURN_IF_ERROR(read_private_file("etcd.key_file", config.etcd.key_file));
  }
  RpcCredentials credentials{.cluster_id = config.cluster_id, .requires_tls = config.requires_tls};
  credentials.keys.set_keys(*keys);
  return credentials;
}

}  // namespace firn
