#include "agent/client_directory.h"

#include <absl/strings/str_split.h>

#include <array>

namespace firn {
namespace {

// The smallest size with which Runtime creates a file. No page of it is allocated.
constexpr uint64_t kFileBytes = 1;
// Indexed by MarkerKind. Earlier releases ignore the last four.
constexpr std::array<std::string_view, 6> kSuffixes{"writer",  "early_flush", "connection",
                                                    "blocked", "lost_flush",  "barrier"};
constexpr int kCreationAttemptCountMax = 8;
// Earlier releases take it for a client without markers.
constexpr const char* kActiveFileName = "active";

std::string get_file_name(const std::string& path) {
  return path.substr(path.rfind('/') + 1);
}

}  // namespace

Result<void> ClientDirectory::add_attachment(AttachmentId attachment_id) {
  return create_file(get_index_path(kActiveFileName, attachment_id));
}

Result<bool> ClientDirectory::has_attachment_ended(AttachmentId attachment_id) const {
  const auto paths = runtime_.list_shared_memory(path_ + "/" + format_id(attachment_id));
  FIRN_RETURN_IF_ERROR(paths);
  return paths->empty();
}

Result<void> ClientDirectory::add_marker(const std::string& client_id, const ClientMarker& marker) {
  FIRN_RETURN_IF_ERROR(create_file(get_index_path(client_id, marker.attachment_id)));
  return create_file(get_marker_path(client_id, marker));
}

void ClientDirectory::remove_marker(const std::string& client_id, const ClientMarker& marker) {
  remove_file(get_marker_path(client_id, marker));
}

Result<std::vector<ClientMarker>> ClientDirectory::list_markers(
    const std::string& client_id) const {
  const auto paths = runtime_.list_shared_memory(path_ + "/" + client_id);
  FIRN_RETURN_IF_ERROR(paths);
  std::vector<ClientMarker> markers;
  for (const std::string& path : *paths) {
    const std::vector<std::string> parts = absl::StrSplit(get_file_name(path), '.');
    const auto* const suffix = std::ranges::find(kSuffixes, parts.back());
    if (parts.size() != 3 || suffix == kSuffixes.end()) {
      continue;
    }
    const Result<VolumeId> volume_id = parse_id(parts[0]);
    const Result<AttachmentId> attachment_id = parse_id(parts[1]);
    if (volume_id && attachment_id) {
      markers.push_back(
          {*volume_id, *attachment_id, static_cast<MarkerKind>(suffix - kSuffixes.begin())});
    }
  }
  return markers;
}

Result<std::vector<std::string>> ClientDirectory::list_clients(AttachmentId attachment_id) const {
  auto paths = runtime_.list_shared_memory(path_ + "/" + format_id(attachment_id));
  FIRN_RETURN_IF_ERROR(paths);
  std::ranges::transform(*paths, paths->begin(), get_file_name);
  std::erase(*paths, kActiveFileName);
  return paths;
}

void ClientDirectory::remove_client(const std::string& client_id, AttachmentId attachment_id) {
  const std::vector<ClientMarker> markers = list_own_markers(client_id, attachment_id);
  const bool has_lost_flushes =
      std::ranges::count(markers, MarkerKind::EarlyFlush, &ClientMarker::kind) != 0;
  for (const ClientMarker& marker : markers) {
    if (!has_lost_flushes ||
        (marker.kind != MarkerKind::EarlyFlush && marker.kind != MarkerKind::Connection)) {
      remove_marker(client_id, marker);
    }
  }
  remove_file(get_index_path(client_id, attachment_id));
}

void ClientDirectory::remove_attachment(AttachmentId attachment_id) {
  for (const std::string& client_id :
       list_clients(attachment_id).value_or(std::vector<std::string>())) {
    remove_client(client_id, attachment_id);
  }
  remove_file(get_index_path(kActiveFileName, attachment_id));
}

void ClientDirectory::remove_early_flush_markers(AttachmentId attachment_id) {
  for (const std::string& client_id :
       list_clients(attachment_id).value_or(std::vector<std::string>())) {
    for (const ClientMarker& marker : list_own_markers(client_id, attachment_id)) {
      if (marker.kind == MarkerKind::EarlyFlush) {
        remove_marker(client_id, marker);
      }
    }
  }
}

std::string ClientDirectory::get_marker_path(const std::string& client_id,
                                             const ClientMarker& marker) const {
  return fmt::format("{}/{}/{}.{}.{}", path_, client_id, format_id(marker.volume_id),
                     format_id(marker.attachment_id),
                     kSuffixes.at(std::to_underlying(marker.kind)));
}

std::string ClientDirectory::get_index_path(const std::string& client_id,
                                            AttachmentId attachment_id) const {
  return fmt::format("{}/{}/{}", path_, format_id(attachment_id), client_id);
}

// Empty after a failure. A marker that is then not removed can only make its client wait.
std::vector<ClientMarker> ClientDirectory::list_own_markers(const std::string& client_id,
                                                            AttachmentId attachment_id) const {
  std::vector<ClientMarker> markers = list_markers(client_id).value_or(std::vector<ClientMarker>());
  std::erase_if(markers,
                [&](const ClientMarker& marker) { return marker.attachment_id != attachment_id; });
  return markers;
}

Result<void> ClientDirectory::create_file(const std::string& path) {
  auto file = runtime_.open_shared_memory(path, kFileBytes);
  // Another thread may remove the empty parent directory.
  for (int count = 1; !file && count < kCreationAttemptCountMax; ++count) {
    file = runtime_.open_shared_memory(path, kFileBytes);
  }
  FIRN_RETURN_IF_ERROR(file);
  return {};
}

// Also removes the parent directory if it is empty.
void ClientDirectory::remove_file(const std::string& path) {
  runtime_.remove_shared_memory(path);
  runtime_.remove_shared_memory(path.substr(0, path.rfind('/')));
}

}  // namespace firn
