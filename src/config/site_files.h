// The other sites of a cluster. Each is a file beside the cluster key on the controllers' hosts.
// They are not in etcd, so that neither its backups hold a token, nor its restore revives a revoked
// one.
#pragma once

#include <map>

#include "config/config.h"
#include "mirror/site.h"
#include "support/output.h"

namespace firn {

// A site as the operator states it.
struct SiteFile {
  SiteConnection connection;
  uint64_t bandwidth_limit = 0;
  std::string restore_schedule{kRestoreScheduleDefault};
  std::string project;
};

// Fails if a value is invalid.
Result<Site> parse_site(const std::string& name, const SiteFile& file);

// Without the token.
Json describe_site(const std::string& name, const SiteFile& file);

Result<SiteFile> read_site_file(const Config& config, const std::string& name);
// By name.
Result<std::map<std::string, Result<SiteFile>>> read_site_files(const Config& config);
// These two are durable on return.
Result<void> write_site_file(const Config& config, const std::string& name, const SiteFile& file);
Result<void> remove_site_file(const Config& config, const std::string& name);

}  // namespace firn
