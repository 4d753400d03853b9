// The tokens of the management API. Each is a file on the API's host, named by the SHA-256 digest
// of its secret. They are not in etcd, so that no rollback or restore of it revives a revoked one.
#pragma once

#include <string>
#include <vector>

#include "support/files.h"
#include "support/output.h"

namespace firn {

struct ApiToken {
  std::string name;
  bool is_writable = false;
  std::string project;  // Empty for the whole cluster.
  uint64_t project_id = 0;
  std::string creation_time;
};

Json describe_token(const ApiToken& token);

// Returns the secret, which is stored nowhere.
Result<std::string> create_token(const Path& directory, const ApiToken& token);
Result<std::vector<ApiToken>> list_tokens(const Path& directory);
// The removal is durable on return.
Result<void> revoke_token(const Path& directory, const std::string& name);
// Fails with ErrorCode::NotFound for an unknown or revoked secret.
Result<ApiToken> find_token(const Path& directory, std::string_view secret);

}  // namespace firn
