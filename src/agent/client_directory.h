// Records which volumes each client process of this host uses, as empty files that all agents and
// agent threads of the host share. The files outlive an agent process, like the write buffers.
//
//   DIRECTORY/CLIENT/VOLUME.ATTACHMENT.KIND   a marker
//   DIRECTORY/ATTACHMENT/CLIENT               exists while the attachment maintains such markers
//   DIRECTORY/ATTACHMENT/active           exists from before its first marker until it ends
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace firn {

enum class MarkerKind : uint8_t {
  Writer,      // The client writes to the volume.
  EarlyFlush,  // The client may have seen flushes of the volume complete that are not durable.
  Connection,  // The client is connected, or the agent has ended its connection.
  Blocked,     // Another volume has lost the client's flushes, so that connection admits no write.
  LostFlush,   // The client was the last to leave, and another volume had lost its flushes.
  Barrier,     // The client's guest may continue elsewhere, so other volumes save its flushes.
};

struct ClientMarker {
  VolumeId volume_id = 0;
  AttachmentId attachment_id = 0;
  MarkerKind kind = MarkerKind::Writer;
  bool operator==(const ClientMarker&) const = default;
};

// `client_id` is a result of Stream::get_peer_process_id().
class ClientDirectory {
 public:
  ClientDirectory(Runtime& runtime, std::string path) : runtime_(runtime), path_(std::move(path)) {}

  // Precedes the attachment's first marker. remove_attachment() reverts it.
  Result<void> add_attachment(AttachmentId attachment_id);
  // For an attachment that has had a marker. Once it is true, the attachment changes no marker.
  Result<bool> has_attachment_ended(AttachmentId attachment_id) const;
  Result<void> add_marker(const std::string& client_id, const ClientMarker& marker);
  void remove_marker(const std::string& client_id, const ClientMarker& marker);
  Result<std::vector<ClientMarker>> list_markers(const std::string& client_id) const;
  // The clients for which the attachment maintains markers.
  Result<std::vector<std::string>> list_clients(AttachmentId attachment_id) const;
  // Removes the markers, except that an EarlyFlush marker stays, as evidence of lost writes, and
  // with it the Connection marker.
  void remove_client(const std::string& client_id, AttachmentId attachment_id);
  // For an attachment that has ended: calls remove_client() for each of its clients.
  void remove_attachment(AttachmentId attachment_id);
  // For an attachment that has stopped serving and has saved everything.
  void remove_early_flush_markers(AttachmentId attachment_id);

 private:
  std::string get_marker_path(const std::string& client_id, const ClientMarker& marker) const;
  std::string get_index_path(const std::string& client_id, AttachmentId attachment_id) const;
  std::vector<ClientMarker> list_own_markers(const std::string& client_id,
                                             AttachmentId attachment_id) const;
  Result<void> create_file(const std::string& path);
  void remove_file(const std::string& path);

  Runtime& runtime_;
  std::string path_;
};

}  // namespace firn
