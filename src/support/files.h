// Blocking file operations for commands and daemon start-up.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/uring/posix.h"

namespace firn {

using Path = std::filesystem::path;

// Returns "cannot <action> '<path>': <errno text>". ENOENT maps to ErrorCode::NotFound.
std::unexpected<Error> make_file_error(std::string_view action, const Path& path, int error_number);

// Always adds O_CLOEXEC.
Result<FileDescriptor> open_file(const Path& path, int flags, mode_t mode = 0644);
// Fails for a file of more than `bytes_max`.
Result<std::string> read_file(const Path& path, size_t bytes_max = size_t{16} << 20);
enum class SyncMode : uint8_t { Synced, Unsynced };
// Replaces `path` atomically.
Result<void> write_file(const Path& path, std::string_view content, mode_t mode = 0644,
                        SyncMode sync_mode = SyncMode::Synced);
// Like write_file with mode 0600. For root, the file gets the owner of the file that it replaces,
// or else of its directory, so that an unprivileged daemon can read it.
Result<void> write_private_file(const Path& path, std::string_view content);
// Renames `temporary_path`, which is open as `file`, to `path`.
Result<void> commit_file(const FileDescriptor& file, const Path& temporary_path, const Path& path,
                         SyncMode sync_mode = SyncMode::Synced);
Result<void> sync_directory(const Path& path);
bool path_exists(const Path& path);
Path make_absolute(const Path& path);
// Creates missing parents too. `mode` applies only to a newly created last component.
Result<void> ensure_directory(const Path& path, mode_t mode = 0755);
// Removes a file or a directory tree. Succeeds if `path` is missing.
Result<void> remove_path(const Path& path);
// Moves the regular files of `source` to `destination`, across file systems, and keeps their holes.
// An interruption leaves each file complete in at least one of the directories.
Result<void> move_sparse_files(const Path& source, const Path& destination);

enum class LockMode : uint8_t { Wait, FailIfLocked };
// Takes an exclusive lock, until the result is closed. FailIfLocked returns ErrorCode::Conflict.
Result<FileDescriptor> lock_directory(const Path& path, LockMode mode);

}  // namespace firn
