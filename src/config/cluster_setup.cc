#include "config/cluster_setup.h"

#include "config/cluster_key.h"
#include "config/etcd_setup.h"

namespace firn {
namespace {

Result<void> check_absent(const Path& path) {
  if (path_exists(path)) {
    return make_error(ErrorCode::AlreadyExists,
                      "'{}' already exists, and a cluster may depend on it; choose another "
                      "directory for a new cluster",
                      path.string());
  }
  return {};
}

}  // namespace

Result<Config> initialize_cluster(const Path& config_path, std::vector<ConfigOverride> overrides,
                                  const Path& etcd_directory) {
  FIRN_RETURN_IF_ERROR(check_absent(config_path));
  overrides.insert(overrides.begin(), {{"cluster.id", {generate_cluster_id()}},
                                       {"cluster.key_file", {"cluster.key"}}});
  if (!etcd_directory.empty()) {
    overrides.insert(overrides.begin(), {{"etcd.ca_file", {"etcd-ca.pem"}},
                                         {"etcd.certificate_file", {"etcd-client.pem"}},
                                         {"etcd.key_file", {"etcd-client.key"}}});
  }
  const auto text = edit_config("", config_path, overrides);
  FIRN_RETURN_IF_ERROR(text);
  auto config = parse_config(*text, config_path);
  FIRN_RETURN_IF_ERROR(config);
  FIRN_RETURN_IF_ERROR(check_absent(config->key_file));
  FIRN_RETURN_IF_ERROR(ensure_directory(make_absolute(config_path).parent_path()));
  if (!etcd_directory.empty()) {
    const EtcdOptions& etcd = config->etcd;
    for (const Path& path :
         std::vector<Path>{etcd_directory, etcd.ca_file, etcd.certificate_file, etcd.key_file}) {
      FIRN_RETURN_IF_ERROR(check_absent(path));
    }
    FIRN_RETURN_IF_ERROR(create_etcd_authority(*config, etcd_directory));
    FIRN_RETURN_IF_ERROR(issue_etcd_certificates(*config, etcd_directory));
  }
  FIRN_RETURN_IF_ERROR(write_private_file(config->key_file, generate_cluster_key() + "\n"));
  FIRN_RETURN_IF_ERROR(write_file(config_path, *text));
  return config;
}

}  // namespace firn
