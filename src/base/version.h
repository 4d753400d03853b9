// The identity of the running executable.
#pragma once

#include <string>

namespace firn {

// Returns "<release>+<8 digits of the linker's build id>", so two builds of one release differ.
std::string get_build_version();

}  // namespace firn
