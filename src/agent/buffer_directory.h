// The write buffer files of one agent thread.
#pragma once

#include <string>
#include <vector>

#include "agent/agent.h"
#include "agent/guest_host.h"
#include "metadata/record_store.h"
#include "rpc/rpc_client.h"

namespace firn {

class BufferDirectory {
 public:
  struct File {
    std::string volume_name;
    AttachmentId attachment_id = 0;
  };

  BufferDirectory(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
                  const AgentOptions& options, GuestHost& guests)
      : runtime_(runtime), metadata_(metadata), rpc_(rpc), options_(options), guests_(guests) {}

  std::string get_path(const File& file) const;
  // Identifies the directory among those of all agents.
  std::string get_location() const;
  // Also accepts this directory's location without a machine id, as release 0.1.0 recorded it.
  bool is_own_location(std::string_view location) const;
  Result<std::vector<File>> list_files() const;
  // Also true if the directory cannot be listed.
  bool has_file(const File& file) const;
  // Also releases the slot of the attachment, which must be one of this agent.
  void remove_file(const File& file);
  // Removes `file`, which this process no longer uses, if the metadata store proves that its
  // attachment has ended. A missing record is no proof: the store may be wiped, outdated or that of
  // another cluster. Waits for the metadata store.
  Task<> remove_file_if_ended(File file);
  // Returns false only if `file` is readable and holds no undurable operation.
  bool may_hold_undurable_writes(const File& file) const;

 private:
  struct Summary {
    VolumeId volume_id = 0;
    bool has_undurable_writes = false;
  };

  Result<Summary> read_summary(const File& file) const;
  Task<Result<bool>> has_attachment_ended(File file);

  Runtime& runtime_;
  MetadataStore& metadata_;
  RpcClient& rpc_;
  const AgentOptions& options_;
  GuestHost& guests_;
};

}  // namespace firn
