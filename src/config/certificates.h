// Creates X.509 certificates with ECDSA P-256 keys.
#pragma once

#include <string>

#include "base/result.h"

namespace firn {

struct PemCertificate {
  std::string certificate;
  std::string private_key;
};

// Valid for 20 years.
Result<PemCertificate> create_authority(const std::string& common_name);

// Valid for 10 years, for a client. With `host`, a DNS name or an IP address without brackets, it
// is also valid for a server at that host.
Result<PemCertificate> issue_certificate(const PemCertificate& authority,
                                         const std::string& common_name, const std::string& host);

bool is_ip_address(const std::string& host);

}  // namespace firn
