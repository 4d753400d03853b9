#include "frontend/kept_exports.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "frontend/vhost_user/server.h"

namespace firn {
namespace {

using holder::Key;

constexpr Duration kSuspensionPollInterval = 1ms;

Result<ExportDescription> read_description(const FileDescriptor& file) {
  const Result<Buffer> bytes = read_memory_file(file);
  FIRN_RETURN_IF_ERROR(bytes);
  if (const uint32_t version = decode_value<uint32_t>(bytes->get_span()).value_or(0);
      version != ExportDescription::kVersion) {
    return make_error(ErrorCode::UnsupportedVersion, "its state has version={}: expected {}",
                      version, ExportDescription::kVersion);
  }
  return decode_value<ExportDescription>(bytes->get_span());
}

void shut_down_sockets(const holder::DescriptorMap& descriptors) {
  for (const auto& [key, descriptor] : descriptors) {
    if (key.descriptor_id == Key::kSocket) {
      ::shutdown(descriptor->get(), SHUT_RDWR);
    }
  }
}

bool has_socket_file(const ExportDescription& description) {
  return find_socket_file(description.socket_path) == description.socket_inode;
}

}  // namespace

struct KeptExports::Export {
  ExportDescription description;
  bool is_claimed = false;
  std::optional<vhost_user::Server> vhost_user;
  std::optional<NbdServer> nbd;  // Only while it is claimed.
};

class KeptExports::ExportServer final : public FrontendServer {
 public:
  ExportServer(KeptExports& owner, BlockDevice& device, Identity identity, NbdExportOptions options)
      : owner_(owner),
        device_(device),
        identity_(std::move(identity)),
        options_(std::move(options)) {}
  ~ExportServer() override {
    if (export_ != nullptr) {
      owner_.release_export(identity_.export_id);
    }
  }

  Result<void> listen() override {
    FIRN_RETURN_IF_ERROR(owner_.claim_export(device_, identity_, options_));
    export_ = owner_.exports_.at(identity_.export_id).get();
    return {};
  }

  void announce_size(bool may_disconnect) override {
    if (export_ != nullptr && export_->nbd) {
      export_->nbd->announce_size(may_disconnect);
    } else if (export_ != nullptr && export_->vhost_user) {
      if (std::exchange(export_->description.size_bytes, device_.get_size()) !=
          device_.get_size()) {
        // The next agent also announces the size once the volume has resumed.
        std::ignore = owner_.store_description(identity_.export_id, *export_);
      }
      export_->vhost_user->announce_size();
    }
  }

  uint32_t get_connection_count() const override {
    if (export_ != nullptr && export_->nbd) {
      return export_->nbd->get_connection_count();
    }
    return export_ != nullptr && export_->vhost_user ? export_->vhost_user->get_connection_count()
                                                     : 0;
  }

 private:
  KeptExports& owner_;
  BlockDevice& device_;
  Identity identity_;
  NbdExportOptions options_;
  Export* export_ = nullptr;  // Set by listen().
};

KeptExports::KeptExports(Runtime& runtime)
    : runtime_(runtime), store_(std::make_unique<holder::DescriptorStore>(runtime)) {}

KeptExports::~KeptExports() {
  for (const auto& [export_id, kept] : exports_) {
    if (!store_->has_holder() && kept->vhost_user && has_socket_file(kept->description)) {
      ::unlink(kept->description.socket_path.c_str());
    }
  }
}

Task<> KeptExports::follow_holder(std::string socket_directory,
                                  std::function<bool(std::string_view)> is_own_volume) {
  is_own_volume_ = std::move(is_own_volume);
  return store_->follow_holder(holder::get_holder_path(socket_directory),
                               std::bind_front(&KeptExports::adopt_exports, this));
}

// The holder may have missed releases while it was unresponsive.
void KeptExports::adopt_exports(Descriptors listed) {
  while (!listed.empty()) {
    const Key export_key{listed.begin()->first.export_id};
    const Descriptors descriptors =
        holder::extract_range(listed, export_key, export_key.get_last_of_export());
    Export* kept = adopt_export(export_key.export_id, descriptors);
    if (kept == nullptr) {
      continue;
    }
    for (const auto& [key, descriptor] : descriptors) {
      if (store_->find_descriptor(key)) {
        continue;
      }
      if (key.descriptor_id == Key::kSocket && key.connection_id != 0) {
        adopt_connection(*kept, key, descriptors);
      } else {
        store_->release_range(key, key);
      }
    }
  }
  export_adopted_.notify_all();
}

KeptExports::Export* KeptExports::adopt_export(uint64_t export_id, const Descriptors& listed) {
  if (const auto known = exports_.find(export_id); known != exports_.end()) {
    return known->second.get();
  }
  const Key key{export_id};
  const SharedDescriptor file = holder::find_descriptor(listed, key.with_descriptor(Key::kState));
  if (!file) {
    return nullptr;  // Another thread is storing it, or the holder's timeout releases it.
  }
  const Result<ExportDescription> description = read_description(*file);
  if (description && !is_own_volume_(description->volume_name)) {
    return nullptr;
  }
  const SharedDescriptor listener = holder::find_descriptor(listed, key);
  const bool is_vhost_user = description && description->protocol != FrontendProtocol::Nbd;
  if (!description || (is_vhost_user && (!listener || has_poll_event(*listener, 0)))) {
    spdlog::warn("cannot continue the connections of attachment {:016x}: {}", export_id,
                 description ? "it has no listener" : description.error().message);
    shut_down_sockets(listed);
    store_->release_range(key, key.get_last_of_export());
    return nullptr;
  }
  Export& kept = *(exports_[export_id] = std::make_unique<Export>(*description));
  store_->store_descriptor(key.with_descriptor(Key::kState), file);
  if (is_vhost_user) {
    store_->store_descriptor(key, listener);
    // After a failure, the claim tries again.
    std::ignore =
        kept.vhost_user.emplace(runtime_, *store_, export_id, kept.description).start_accepting();
  }
  return &kept;
}

void KeptExports::adopt_connection(Export& kept, Key key, const Descriptors& listed) {
  const SharedDescriptor state = holder::find_descriptor(listed, key.with_descriptor(Key::kState));
  // Other NBD connections may have passed the requests of this one.
  if (!state || get_file_size(*state) == 0 || kept.nbd) {
    ::shutdown(listed.at(key)->get(), SHUT_RDWR);
    store_->release_range(key, key.get_last_of_connection());
    return;
  }
  for (auto entry = listed.find(key); entry != listed.upper_bound(key.get_last_of_connection());
       ++entry) {
    store_->store_descriptor(entry->first, entry->second);
  }
  spdlog::info("volume {}: continuing a connection of attachment {:016x}",
               kept.description.volume_name, key.export_id);
  if (kept.vhost_user) {
    kept.vhost_user->add_connection(key);
  }
}

std::unique_ptr<FrontendServer> KeptExports::create_server(BlockDevice& device, Identity identity,
                                                           NbdExportOptions options) {
  return std::make_unique<ExportServer>(*this, device, std::move(identity), std::move(options));
}

Result<void> KeptExports::claim_export(BlockDevice& device, const Identity& identity,
                                       const NbdExportOptions& options) {
  const uint64_t export_id = identity.export_id;
  if (const auto known = exports_.find(export_id); known != exports_.end()) {
    if (known->second->is_claimed) {
      return make_error(ErrorCode::Conflict, "{} is in use", options.socket_path);
    }
  } else {
    exports_[export_id] = std::make_unique<Export>();
  }
  Export& claimed = *exports_[export_id];
  claimed.description = {.protocol = identity.protocol,
                         .volume_name = identity.volume_name,
                         .serial = identity.serial,
                         .socket_path = options.socket_path,
                         .socket_inode = claimed.description.socket_inode,
                         .max_connections = options.max_connections,
                         .size_bytes = std::max(claimed.description.size_bytes, device.get_size()),
                         .is_read_only = device.is_read_only()};
  const Result<void> listening = identity.protocol == FrontendProtocol::Nbd
                                     ? claimed.nbd.emplace(runtime_, device, options).listen()
                                     : listen_for_vhost_user(export_id, claimed);
  if (!listening) {
    close_export(export_id);
    return listening;
  }
  claimed.is_claimed = true;
  if (claimed.vhost_user && !is_stopping_) {
    claimed.vhost_user->set_device(&device);
  } else if (claimed.nbd && store_->find_descriptor({export_id, 0, Key::kState})) {
    tasks_.spawn(continue_nbd_connections(export_id));
  }
  return {};
}

Result<void> KeptExports::listen_for_vhost_user(uint64_t export_id, Export& claimed) {
  ExportDescription& description = claimed.description;
  const std::string& path = description.socket_path;
  if (!store_->find_descriptor({export_id}) || !has_socket_file(description)) {
    // An unresponsive holder may still have a listener there.
    if (find_socket_file(path)) {
      ::unlink(path.c_str());
    }
    Result<FileDescriptor> listener = listen_on_path(path, SOCK_STREAM, get_socket_mode(path));
    FIRN_RETURN_IF_ERROR(listener);
    description.socket_inode = find_socket_file(path).value_or(0);
    store_->store_descriptor({export_id}, std::make_shared<FileDescriptor>(std::move(*listener)));
  }
  FIRN_RETURN_IF_ERROR(store_description(export_id, claimed));
  if (!claimed.vhost_user) {
    claimed.vhost_user.emplace(runtime_, *store_, export_id, description);
  }
  return claimed.vhost_user->start_accepting();
}

Result<void> KeptExports::store_description(uint64_t export_id, const Export& described) {
  const Result<SharedDescriptor> file =
      create_memory_file(encode_value(described.description).get_span());
  FIRN_RETURN_IF_ERROR(file);
  store_->store_descriptor({export_id, 0, Key::kState}, *file);
  return {};
}

Task<> KeptExports::prepare_stop(Duration timeout) {
  // No successor can continue such a connection. The other clients are served meanwhile.
  co_await wait_for_nbd_servers(timeout, &NbdServer::is_disconnecting);
  is_stopping_ = true;
  if (!store_->has_holder()) {
    co_return;
  }
  for (const auto& [export_id, kept] : exports_) {
    if (kept->nbd) {
      kept->nbd->suspend_connections(
          std::bind_front(&KeptExports::keep_nbd_connection, this, export_id));
    }
  }
  co_await wait_for_nbd_servers(timeout, &NbdServer::is_suspending);
}

Task<> KeptExports::wait_for_nbd_servers(Duration timeout, bool (NbdServer::*is_busy)() const) {
  const auto has_busy_server = [is_busy](const auto& entry) {
    return entry.second->nbd && std::invoke(is_busy, *entry.second->nbd);
  };
  for (const TimePoint deadline = runtime_.get_time() + timeout;
       std::ranges::any_of(exports_, has_busy_server) && runtime_.get_time() < deadline;) {
    co_await runtime_.sleep_for(kSuspensionPollInterval);
  }
}

// After a failure, the connection closes with this process.
void KeptExports::keep_nbd_connection(uint64_t export_id, int socket, ByteSpan state) {
  const Result<SharedDescriptor> file = create_memory_file(state);
  auto copy = std::make_shared<FileDescriptor>(duplicate_descriptor(socket));
  if (file && copy->is_open() && store_description(export_id, *exports_.at(export_id))) {
    const Key key{export_id, runtime_.generate_random() | 1};
    store_->store_descriptor(key.with_descriptor(Key::kState), *file);
    store_->store_descriptor(key, std::move(copy));
  }
}

Task<> KeptExports::continue_nbd_connections(uint64_t export_id) {
  co_await runtime_.yield();  // The caller of listen() may still prepare the device.
  const auto claimed = exports_.find(export_id);
  if (is_stopping_ || claimed == exports_.end() || !claimed->second->nbd) {
    co_return;
  }
  for (const Key key : list_connections(export_id)) {
    holder::KeptConnection connection(*store_, key);
    const Result<Buffer> state = read_memory_file(connection.get_state_file());
    // The state is outdated as soon as this process receives a byte.
    connection.release_connection();
    const Result<void> continued =
        state ? claimed->second->nbd->continue_connection(*connection.get_socket(), *state)
              : forward_error(state);
    if (!continued) {
      spdlog::warn("cannot continue a connection of attachment {:016x}: {}", export_id,
                   continued.error().message);
      connection.close_connection();
    }
  }
  store_->release_range({export_id}, Key{export_id}.get_last_of_export());
}

void KeptExports::release_export(uint64_t export_id) {
  if (!is_stopping_) {
    close_export(export_id);
    return;
  }
  Export& released = *exports_.at(export_id);
  released.is_claimed = false;
  released.nbd.reset();
  if (released.vhost_user) {
    released.vhost_user->set_device(nullptr);
  }
}

void KeptExports::close_export(uint64_t export_id) {
  const ExportDescription description = exports_.at(export_id)->description;
  exports_.erase(export_id);
  const Key key{export_id};
  if (const SharedDescriptor listener = store_->find_descriptor(key)) {
    ::shutdown(listener->get(), SHUT_RDWR);
    if (has_socket_file(description)) {
      ::unlink(description.socket_path.c_str());
    }
  }
  for (const Key connection_key : list_connections(export_id)) {
    holder::KeptConnection(*store_, connection_key).close_connection();
  }
  store_->release_range(key, key.get_last_of_export());
}

std::vector<Key> KeptExports::list_connections(uint64_t export_id) const {
  std::vector<Key> keys = store_->list_keys({export_id, 1}, Key{export_id}.get_last_of_export());
  std::erase_if(keys, [](Key key) { return key.descriptor_id != Key::kSocket; });
  return keys;
}

Task<std::map<uint64_t, std::string>> KeptExports::wait_for_unclaimed_exports() {
  while (true) {
    std::map<uint64_t, std::string> volume_names;
    for (const auto& [export_id, kept] : exports_) {
      if (!kept->is_claimed) {
        volume_names[export_id] = kept->description.volume_name;
      }
    }
    if (!volume_names.empty()) {
      co_return volume_names;
    }
    co_await export_adopted_.wait();
  }
}

void KeptExports::close_unclaimed_export(uint64_t export_id) {
  if (const auto kept = exports_.find(export_id);
      kept != exports_.end() && !kept->second->is_claimed) {
    spdlog::warn("volume {}: closing the connections of attachment {:016x}, which has ended",
                 kept->second->description.volume_name, export_id);
    close_export(export_id);
  }
}

}  // namespace firn
