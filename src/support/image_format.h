// Recognizes the files that are mistaken for raw disk images: other image formats, compressed files
// and archives.
#pragma once

#include <string_view>

#include "base/result.h"

namespace firn {

// `first_sector` and `last_sector` are up to 512 bytes of the input `path`; either may be empty.
// Fails with ErrorCode::InvalidArgument, and the command that converts the input, if they have the
// signature of another format.
Result<void> check_raw_signature(std::string_view path, std::string_view first_sector,
                                 std::string_view last_sector);

}  // namespace firn
