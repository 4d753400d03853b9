// The certificates and settings of a cluster's etcd (docs/install.md).
#pragma once

#include "config/config.h"

namespace firn {

// Creates `directory` with ca.pem and ca.key. Changes nothing unless every element of
// etcd.endpoints is https://HOST:PORT.
Result<void> create_etcd_authority(const Config& config, const Path& directory);

// Uses the authority in `directory` to write the three TLS files that `config` names, and one
// subdirectory for each member. Replaces earlier certificates, which stay valid.
Result<void> issue_etcd_certificates(const Config& config, const Path& directory);

}  // namespace firn
