// The checks of nbd_protocol.h that stand between a decoded request and the BlockDevice.
#include <optional>

#include "frontend/nbd_protocol.h"

namespace firn::nbd {
namespace {

// Returns nothing for an unknown command. FUA is valid on every command.
std::optional<uint16_t> get_allowed_flags(Command command, const Session& session) {
  switch (command) {
    case Command::Read:
      return kFlagFua | (session.structured_replies ? kFlagDontFragment : 0U);
    case Command::WriteZeroes:
      return kFlagFua | kFlagNoHole | kFlagFastZero;
    case Command::BlockStatus:
      return kFlagFua | kFlagRequestOne;
    case Command::Write:
    case Command::Disconnect:
    case Command::Flush:
    case Command::Trim:
      return kFlagFua;
  }
  return std::nullopt;
}

std::unexpected<RequestError> reject_request(const Request& request, Status status,
                                             std::string_view cause) {
  return std::unexpected(
      RequestError{status, fmt::format("{}: command={} flags={:#x} offset={} length={}", cause,
                                       std::to_underlying(request.command), request.flags,
                                       request.offset, request.size)});
}

std::expected<void, RequestError> validate_range(const Request& request, const Session& session) {
  const ExportInfo& info = session.info;
  const bool is_read = request.command == Command::Read;
  const bool is_write = request.command == Command::Write;
  if (request.offset > info.size || request.size > info.size - request.offset) {
    const bool stores_data = is_write || request.command == Command::WriteZeroes;
    return reject_request(request, stores_data ? Status::NoSpace : Status::Invalid,
                          fmt::format("range exceeds the export size of {} bytes", info.size));
  }
  if (request.size == 0) {
    return reject_request(request, Status::Invalid, "length must be positive");
  }
  if (request.offset % kSectorBytes != 0 || request.size % kSectorBytes != 0) {
    return reject_request(request, Status::Invalid,
                          fmt::format("offset and length must be multiples of {}", kSectorBytes));
  }
  if ((is_read || is_write) && request.size > info.payload_bytes_max) {
    return reject_request(
        request, is_read && session.structured_replies ? Status::Overflow : Status::Invalid,
        fmt::format("length exceeds the maximum payload of {} bytes", info.payload_bytes_max));
  }
  return {};
}

}  // namespace

std::expected<void, RequestError> validate_request(const Request& request, const Session& session) {
  const std::optional<uint16_t> allowed_flags = get_allowed_flags(request.command, session);
  if (!allowed_flags) {
    return reject_request(request, Status::Invalid, "unsupported command");
  }
  if ((request.flags | *allowed_flags) != *allowed_flags) {
    return reject_request(request, Status::Invalid, "flags do not apply to the command");
  }
  if (request.command == Command::Flush || request.command == Command::Disconnect) {
    if (request.offset != 0 || request.size != 0) {
      return reject_request(request, Status::Invalid, "offset and length must be 0");
    }
    return {};
  }
  if ((session.info.flags & kReadOnly) != 0 && request.command != Command::Read &&
      request.command != Command::BlockStatus) {
    return reject_request(request, Status::NotPermitted, "the export is read-only");
  }
  if (request.command == Command::BlockStatus && !session.allocation_context &&
      !session.dirty_bitmap_context) {
    return reject_request(request, Status::Invalid, "no metadata context was negotiated");
  }
  return validate_range(request, session);
}

Status convert_error_code(ErrorCode code) {
  return code == ErrorCode::Closed || code == ErrorCode::Fenced ? Status::Shutdown : Status::Io;
}

}  // namespace firn::nbd
