// Creates the configuration and the secrets of a new cluster.
#pragma once

#include "config/config.h"

namespace firn {

// Writes a configuration with a random cluster id and `overrides` to `config_path`, and a random
// key to the file that it names. Never replaces a file (ErrorCode::AlreadyExists). If
// `etcd_directory` is not empty, also creates an authority there and calls issue_etcd_certificates.
Result<Config> initialize_cluster(const Path& config_path, std::vector<ConfigOverride> overrides,
                                  const Path& etcd_directory = {});

}  // namespace firn
