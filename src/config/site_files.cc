#include "config/site_files.h"

#include "base/quantities.h"
#include "base/text.h"
#include "config/cluster_key.h"
#include "metadata/records.h"

namespace firn {
namespace {

constexpr std::string_view kSiteFilePrefix = "site-";
constexpr std::string_view kSiteFileExtension = ".json";
constexpr size_t kTokenLengthMin = 32;
// A chunk then waits for at most 16 s per chunk that precedes it.
constexpr uint64_t kBandwidthLimitMin = 64 * kKiB;

Path get_site_directory(const Config& config) {
  return Path(config.key_file).parent_path();
}

Path get_site_path(const Config& config, const std::string& name) {
  return get_site_directory(config) /
         fmt::format("{}{}{}", kSiteFilePrefix, name, kSiteFileExtension);
}

Result<void> validate_address(const std::string& address, bool allows_wildcard) {
  const size_t colon_index = address.rfind(':');
  if (colon_index == 0 || colon_index == std::string::npos || address.contains('/') ||
      !parse_integer(std::string_view(address).substr(colon_index + 1), 1, UINT16_MAX)) {
    return make_error(ErrorCode::InvalidArgument, "invalid address {}: expected HOST:PORT",
                      quote_text(address));
  }
  if (!allows_wildcard && (address.starts_with("0.0.0.0:") || address.starts_with("[::]:"))) {
    return make_error(ErrorCode::InvalidArgument,
                      "no site can connect to the wildcard address {}; with such a --listen, pass "
                      "--advertise",
                      address);
  }
  return {};
}

}  // namespace

Result<Site> parse_site(const std::string& name, const SiteFile& file) {
  const SiteConnection& connection = file.connection;
  FIRN_RETURN_IF_ERROR(validate_name("site", name));
  if (connection.addresses.empty() || connection.token.size() < kTokenLengthMin) {
    return make_error(ErrorCode::InvalidArgument,
                      "site '{}' needs an address, and a token of at least {} characters", name,
                      kTokenLengthMin);
  }
  for (const std::string& address : connection.addresses) {
    FIRN_RETURN_IF_ERROR(validate_address(address, /*allows_wildcard=*/false));
  }
  FIRN_RETURN_IF_ERROR(validate_address(connection.listen_address, /*allows_wildcard=*/true));
  FIRN_RETURN_IF_ERROR(validate_address(connection.advertised_address, /*allows_wildcard=*/false));
  if (file.bandwidth_limit != 0 && file.bandwidth_limit < kBandwidthLimitMin) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid bandwidth limit {}: expected 0 or at least {} bytes per second",
                      file.bandwidth_limit, kBandwidthLimitMin);
  }
  if (!file.project.empty()) {
    FIRN_RETURN_IF_ERROR(validate_name("project", file.project));
  }
  const auto rules = parse_restore_schedule(file.restore_schedule);
  FIRN_RETURN_IF_ERROR(rules);
  return Site{name, connection, file.bandwidth_limit, *rules, file.project};
}

Json describe_site(const std::string& name, const SiteFile& file) {
  return {{"name", name},
          {"addresses", file.connection.addresses},
          {"listen", file.connection.listen_address},
          {"advertise", file.connection.advertised_address},
          {"bandwidth_limit", file.bandwidth_limit},
          {"restore_points", file.restore_schedule},
          {"project", file.project}};
}

Result<SiteFile> read_site_file(const Config& config, const std::string& name) {
  FIRN_RETURN_IF_ERROR(validate_name("site", name));
  const Path path = get_site_path(config, name);
  if (!path_exists(path)) {
    return make_error(ErrorCode::NotFound,
                      "site '{}' does not exist on this host; `firn site list` shows the sites",
                      name);
  }
  const Result<std::string> text = read_private_file("site file", path);
  FIRN_RETURN_IF_ERROR(text);
  try {
    const Json json = Json::parse(*text);
    return SiteFile{{json.at("addresses").get<std::vector<std::string>>(), json.at("listen"),
                     json.at("advertise"), json.at("token")},
                    json.at("bandwidth_limit"),
                    json.at("restore_points"),
                    json.at("project")};
  } catch (const Json::exception& error) {
    // The library's message would quote the token.
    return make_error(ErrorCode::Corrupt,
                      "site file '{}' is invalid (JSON error {}); remove the site and add it again",
                      path.string(), error.id);
  }
}

Result<std::map<std::string, Result<SiteFile>>> read_site_files(const Config& config) {
  std::map<std::string, Result<SiteFile>> files;
  const Path directory = get_site_directory(config);
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (const std::string stem = entry.path().stem();
        stem.starts_with(kSiteFilePrefix) && entry.path().extension() == kSiteFileExtension) {
      const std::string name = stem.substr(kSiteFilePrefix.size());
      files.emplace(name, read_site_file(config, name));
    }
  }
  if (error) {
    return make_file_error("list", directory, error.value());
  }
  return files;
}

Result<void> write_site_file(const Config& config, const std::string& name, const SiteFile& file) {
  FIRN_RETURN_IF_ERROR(parse_site(name, file));
  Json json = describe_site(name, file);
  json.erase("name");
  json["token"] = file.connection.token;
  return write_private_file(get_site_path(config, name), format_json(json));
}

Result<void> remove_site_file(const Config& config, const std::string& name) {
  if (const Result<SiteFile> file = read_site_file(config, name);
      has_error_code(file, ErrorCode::NotFound) || !validate_name("site", name)) {
    return forward_error(file);
  }
  FIRN_RETURN_IF_ERROR(remove_path(get_site_path(config, name)));
  return sync_directory(get_site_directory(config));
}

}  // namespace firn
