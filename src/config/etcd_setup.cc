#include "config/etcd_setup.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/ids.h"
#include "base/quantities.h"
#include "config/certificates.h"

namespace firn {
namespace {

constexpr uint64_t kDefaultClientPort = 2379;

struct Member {
  std::string name;
  std::string host;  // Without brackets.
  uint64_t client_port = 0;

  uint64_t get_peer_port() const { return client_port + 1; }
};

std::string format_url(const std::string& host, uint64_t port) {
  return fmt::format("https://{}:{}", host.contains(':') ? "[" + host + "]" : host, port);
}

Result<std::vector<Member>> parse_members(const std::vector<std::string>& endpoints) {
  const std::regex pattern(
      R"(https://(?:([A-Za-z0-9][A-Za-z0-9.-]*)|\[([0-9A-Fa-f:]+)\]):(\d+)/?)");
  std::vector<Member> members;
  for (const std::string& endpoint : endpoints) {
    std::smatch match;
    std::regex_match(endpoint, match, pattern);
    const auto port = parse_integer(match.str(3), 1, 65534);
    const std::string host = match.str(1) + match.str(2);
    if (!port || (match[2].matched && !is_ip_address(host))) {
      return make_error(
          ErrorCode::InvalidArgument,
          "invalid etcd endpoint '{}': expected https://HOST:PORT, with one --etcd for each member",
          endpoint);
    }
    const std::string name = *port == kDefaultClientPort ? host : fmt::format("{}-{}", host, *port);
    if (std::ranges::count(members, name, &Member::name) != 0) {
      return make_error(ErrorCode::InvalidArgument, "etcd endpoint '{}' is listed twice", endpoint);
    }
    members.push_back({name, host, *port});
  }
  return members;
}

std::string format_settings(const Config& config, const std::vector<Member>& members,
                            const Member& member) {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const Member& peer : members) {
    peers.push_back(peer.name + "=" + format_url(peer.host, peer.get_peer_port()));
  }
  // etcd binds only to IP addresses.
  const std::string listen_host = is_ip_address(member.host) ? member.host : "0.0.0.0";
  return fmt::format(
      R"(# Install as /etc/default/etcd, and the other files of this directory in /etc/etcd.
ETCD_NAME={}
ETCD_DATA_DIR=/var/lib/etcd/firn
ETCD_LISTEN_CLIENT_URLS={}
ETCD_ADVERTISE_CLIENT_URLS={}
ETCD_LISTEN_PEER_URLS={}
ETCD_INITIAL_ADVERTISE_PEER_URLS={}
ETCD_INITIAL_CLUSTER={}
ETCD_INITIAL_CLUSTER_TOKEN=firn-{}
ETCD_CLIENT_CERT_AUTH=true
ETCD_TRUSTED_CA_FILE=/etc/etcd/ca.pem
ETCD_CERT_FILE=/etc/etcd/member.pem
ETCD_KEY_FILE=/etc/etcd/member.key
ETCD_PEER_CLIENT_CERT_AUTH=true
ETCD_PEER_TRUSTED_CA_FILE=/etc/etcd/ca.pem
ETCD_PEER_CERT_FILE=/etc/etcd/member.pem
ETCD_PEER_KEY_FILE=/etc/etcd/member.key
# Without compaction, old revisions fill the database and etcd refuses writes.
ETCD_AUTO_COMPACTION_MODE=periodic
ETCD_AUTO_COMPACTION_RETENTION=1h
ETCD_QUOTA_BACKEND_BYTES=8589934592
ETCD_LOGGER=zap
# With client certificates, etcd logs a warning for every request to its JSON gateway.
ETCD_LOG_LEVEL=error
)",
      member.name, format_url(listen_host, member.client_port),
      format_url(member.host, member.client_port), format_url(listen_host, member.get_peer_port()),
      format_url(member.host, member.get_peer_port()), fmt::join(peers, ","),
      format_id(config.cluster_id));
}

Result<void> write_certificate(const Result<PemCertificate>& pem, const Path& certificate_path,
                               const Path& key_path) {
  FIRN_RETURN_IF_ERROR(pem);
  FIRN_RETURN_IF_ERROR(write_private_file(key_path, pem->private_key));
  return write_file(certificate_path, pem->certificate);
}

Result<PemCertificate> load_authority(const Config& config, const Path& directory) {
  const auto certificate = read_file(directory / "ca.pem");
  const auto key = certificate ? read_file(directory / "ca.key") : certificate;
  if (!key) {
    return make_error(key.error().code,
                      "{}; pass the directory that `firn cluster init` wrote as --etcd-directory",
                      key.error().message);
  }
  if (!read_file(config.etcd.ca_file).value_or(*certificate).contains(*certificate)) {
    return make_error(ErrorCode::Conflict,
                      "the authority in '{}' is not the one in etcd.ca_file '{}'; pass this "
                      "cluster's directory as --etcd-directory",
                      directory.string(), config.etcd.ca_file);
  }
  return PemCertificate{*certificate, *key};
}

}  // namespace

Result<void> create_etcd_authority(const Config& config, const Path& directory) {
  FIRN_RETURN_IF_ERROR(parse_members(config.etcd.endpoints));
  FIRN_RETURN_IF_ERROR(ensure_directory(directory, 0700));
  return write_certificate(create_authority("Firn etcd authority " + format_id(config.cluster_id)),
                           directory / "ca.pem", directory / "ca.key");
}

Result<void> issue_etcd_certificates(const Config& config, const Path& directory) {
  const EtcdOptions& etcd = config.etcd;
  if (etcd.ca_file.empty() || etcd.certificate_file.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "set etcd.ca_file, etcd.certificate_file and etcd.key_file first");
  }
  const auto members = parse_members(etcd.endpoints);
  FIRN_RETURN_IF_ERROR(members);
  const auto authority = load_authority(config, directory);
  FIRN_RETURN_IF_ERROR(authority);
  for (const Member& member : *members) {
    const Path member_directory = directory / member.name;
    FIRN_RETURN_IF_ERROR(ensure_directory(member_directory, 0700));
    FIRN_RETURN_IF_ERROR(write_certificate(issue_certificate(*authority, "etcd", member.host),
                                           member_directory / "member.pem",
                                           member_directory / "member.key"));
    FIRN_RETURN_IF_ERROR(write_file(member_directory / "ca.pem", authority->certificate));
    FIRN_RETURN_IF_ERROR(
        write_file(member_directory / "etcd.env", format_settings(config, *members, member)));
  }
  if (!path_exists(etcd.ca_file)) {
    FIRN_RETURN_IF_ERROR(write_file(etcd.ca_file, authority->certificate));
  }
  return write_certificate(issue_certificate(*authority, "firn", ""), etcd.certificate_file,
                           etcd.key_file);
}

}  // namespace firn
