#include "daemon/mirror_shard.h"

#include <spdlog/spdlog.h>

#include <set>

#include "config/site_files.h"
#include "mirror/mirror_service.h"

namespace firn {
namespace {

class MirrorShard : public Shard {
 public:
  MirrorShard(const ShardContext& context, const Config& config, const std::atomic<bool>& is_leader)
      : config_(config),
        service_(context.runtime, context.metadata,
                 {context.credentials, config.controller.get_advertised_address(0), config.volume,
                  [&is_leader] { return is_leader.load(); }, [this] { return load_sites(); }}) {}
  Task<Result<void>> start() override { co_return Result<void>(); }

 private:
  // A site whose file is invalid has no access.
  std::vector<Site> load_sites() {
    std::vector<Site> sites;
    std::set<std::string> errors;
    const auto files = read_site_files(config_);
    if (!files) {
      errors.insert(files.error().message);
    }
    for (const auto& [name, file] : files.value_or(decltype(files)::value_type())) {
      if (Result<Site> site = file ? parse_site(name, *file) : forward_error(file)) {
        sites.push_back(std::move(*site));
      } else {
        errors.insert(site.error().message);
      }
    }
    for (const std::string& error : errors) {
      if (!logged_errors_.contains(error)) {
        spdlog::error("ignoring a site: {}", error);
      }
    }
    logged_errors_ = std::move(errors);
    return sites;
  }

  const Config& config_;
  std::set<std::string> logged_errors_;
  MirrorService service_;
};

}  // namespace

std::unique_ptr<Shard> create_mirror_shard(const ShardContext& context, const Config& config,
                                           const std::atomic<bool>& is_leader) {
  return std::make_unique<MirrorShard>(context, config, is_leader);
}

}  // namespace firn
