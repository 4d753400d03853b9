// The cluster key file.
#pragma once

#include "config/config.h"
#include "rpc/message.h"

namespace firn {

// Refuses a file that its group or others can access. `key` names the setting in errors.
Result<std::string> read_private_file(std::string_view key, const Path& path);
// Returns the keys in `path`, one per line and oldest first. Refuses a file that its group or
// others can access. Ignores empty lines and surrounding whitespace.
Result<std::vector<std::string>> read_cluster_keys(const Path& path);
inline constexpr std::chrono::seconds kKeyReloadInterval{1};
// Returns whether the keys have changed. An invalid file, such as one that is being copied, leaves
// them as they are.
Result<bool> reload_cluster_keys(const Path& path, KeyRing& ring);
// Replaces the existing file atomically, and keeps its owner.
Result<void> replace_cluster_keys(const Path& path, const std::vector<std::string>& keys);
std::string generate_cluster_key();
std::string generate_cluster_id();

// Also checks the permissions of etcd.key_file.
Result<RpcCredentials> load_credentials(const Config& config);

}  // namespace firn
