// The exports of one agent thread, whose connections the holder keeps while the agent restarts:
// those of vhost-user-blk always, and those of NBD from an orderly stop to the next start.
#pragma once

#include <functional>
#include <map>

#include "frontend/export_description.h"
#include "frontend/nbd_server.h"

namespace firn {

namespace holder {
class DescriptorStore;
struct Key;
}  // namespace holder

// An export that an earlier process has left is *unclaimed* until a server with its id listens. Its
// admitted vhost-user connections get replies meanwhile, but no request starts.
class KeptExports {
 public:
  struct Identity {
    uint64_t export_id = 0;  // The attachment's id.
    FrontendProtocol protocol = FrontendProtocol::Nbd;
    std::string volume_name;
    std::string serial;  // Of a vhost-user-blk disk.
  };

  explicit KeptExports(Runtime& runtime);
  ~KeptExports();

  // Continues the holder's exports of the volumes whose names `is_own_volume` accepts. Returns
  // after the first attempt to reach the holder.
  Task<> follow_holder(std::string socket_directory,
                       std::function<bool(std::string_view)> is_own_volume);
  // The server must not outlive this object. With vhost-user-blk, the export names are unused.
  std::unique_ptr<FrontendServer> create_server(BlockDevice& device, Identity identity,
                                                NbdExportOptions options);
  // From now on, destroying a server leaves its connections to the next process. Waits up to
  // `timeout` for the started NBD requests; a connection that still has one then is not kept.
  // Before that, it waits as long for the requests of clients that have disconnected.
  Task<> prepare_stop(Duration timeout);

  // Returns the volume names by export id, as soon as there is one.
  Task<std::map<uint64_t, std::string>> wait_for_unclaimed_exports();
  // Disconnects the clients for good, unless the export has been claimed meanwhile.
  void close_unclaimed_export(uint64_t export_id);

 private:
  struct Export;
  class ExportServer;
  using Descriptors = std::map<holder::Key, std::shared_ptr<FileDescriptor>>;

  void adopt_exports(Descriptors listed);
  // Returns null if the export is not this thread's, or has ended.
  Export* adopt_export(uint64_t export_id, const Descriptors& listed);
  void adopt_connection(Export& kept, holder::Key key, const Descriptors& listed);
  Result<void> claim_export(BlockDevice& device, const Identity& identity,
                            const NbdExportOptions& options);
  Result<void> listen_for_vhost_user(uint64_t export_id, Export& claimed);
  Result<void> store_description(uint64_t export_id, const Export& described);
  Task<> wait_for_nbd_servers(Duration timeout, bool (NbdServer::*is_busy)() const);
  void keep_nbd_connection(uint64_t export_id, int socket, ByteSpan state);
  Task<> continue_nbd_connections(uint64_t export_id);
  void release_export(uint64_t export_id);
  void close_export(uint64_t export_id);
  std::vector<holder::Key> list_connections(uint64_t export_id) const;

  Runtime& runtime_;
  std::unique_ptr<holder::DescriptorStore> store_;
  std::function<bool(std::string_view)> is_own_volume_;
  std::map<uint64_t, std::unique_ptr<Export>> exports_;
  bool is_stopping_ = false;
  Condition export_adopted_;
  TaskScope tasks_;
};

}  // namespace firn
