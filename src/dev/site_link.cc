#include "dev/site_link.h"

#include "config/cluster_key.h"
#include "config/site_files.h"
#include "dev/port_block.h"

namespace firn {
namespace {

// The last port of the cluster's block.
Result<std::string> get_site_address(const DevLayout& layout) {
  if (layout.get_port_count() >= kPortBlockSize) {
    return make_error(ErrorCode::Conflict, "the cluster in '{}' uses all of its {} ports",
                      layout.directory.string(), kPortBlockSize);
  }
  return fmt::format("127.0.0.1:{}", layout.parameters.first_port + kPortBlockSize - 1);
}

Result<void> add_dev_site(const DevLayout& layout, SiteConnection connection) {
  const Result<Config> config = load_config(layout.get_config_path());
  FIRN_RETURN_IF_ERROR(config);
  SiteFile file = read_site_file(*config, kDevSiteName).value_or(SiteFile());
  file.connection = std::move(connection);
  return write_site_file(*config, kDevSiteName, file);
}

}  // namespace

Result<void> link_dev_clusters(const DevLayout& first, const DevLayout& second) {
  if (first.directory == second.directory) {
    return make_error(ErrorCode::InvalidArgument,
                      "'{}' is this cluster; start another one with `firn dev up --dir DIR`",
                      second.directory.string());
  }
  const Result<std::string> first_address = get_site_address(first);
  FIRN_RETURN_IF_ERROR(first_address);
  const Result<std::string> second_address = get_site_address(second);
  FIRN_RETURN_IF_ERROR(second_address);
  const std::string token = generate_cluster_key();
  FIRN_RETURN_IF_ERROR(
      add_dev_site(first, {{*second_address}, *first_address, *first_address, token}));
  return add_dev_site(second, {{*first_address}, *second_address, *second_address, token});
}

}  // namespace firn
