// Another cluster, with which this one exchanges mirrors.
#pragma once

#include <string>
#include <vector>

#include "mirror/restore_points.h"
#include "rpc/message.h"

namespace firn {

struct SiteConnection {
  std::vector<std::string> addresses;  // Of that site's controllers.
  // Only that site connects here, so the port identifies it.
  std::string listen_address;
  std::string advertised_address;  // What that site has in its `addresses`.
  std::string token;               // The same at both sites.
  bool operator==(const SiteConnection&) const = default;

  // The protocol is that of a cluster whose id is fixed and whose key is the token.
  RpcCredentials make_credentials() const {
    constexpr uint64_t kSiteProtocolId = 0x6d6972726f72;
    return {kSiteProtocolId, token, /*requires_tls=*/true};
  }
};

struct Site {
  std::string name;
  SiteConnection connection;
  uint64_t bandwidth_limit = 0;  // Compressed bytes per second to that site. 0 for none.
  // These two apply to the standbys that this cluster keeps for that site.
  std::vector<RestoreRule> restore_rules;
  std::string project;
};

}  // namespace firn
