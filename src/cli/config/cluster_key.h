// The cluster key file, and the creation of a new cluster's identity.
#pragma once

#include "cli/config/config.h"
#include "rpc/message.h"

namespace firn {

// Returns the keys in `path`, one per line and oldest first. Refuses a file that its group or
// others can access. Ignores empty lines and surrounding whitespace.
Result<std::vector<std::string>> read_cluster_keys(const Path& path);
// Replaces the existing file atomically, and keeps its owner.
Result<void> replace_cluster_keys(const Path& path, const std::vector<std::string>& keys);
std::string generate_cluster_key();

// Also checks the permissions of etcd.key_file.
Result<RpcCredentials> load_credentials(const Config& config);

// Writes a configuration with a random cluster id and `overrides` to `config_path`, and a random
// key to the file that it names. Never replaces a file (ErrorCode::AlreadyExists). If
// `etcd_directory` is not empty, also creates an authority there and calls issue_etcd_certificates.
Result<Config> initialize_cluster(const Path& config_path, std::vector<ConfigOverride> overrides,
                                  const Path& etcd_directory = {});

}  // namespace firn
