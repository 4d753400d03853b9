// Locates the agent thread that serves a volume.
#pragma once

#include <string>

#include "metadata/metadata_store.h"

namespace firn {

// Returns the address of the thread of `agent_name` that hosts `volume_name`.
Task<Result<std::string>> find_agent_address(MetadataStore& metadata, std::string agent_name,
                                             std::string volume_name);

}  // namespace firn
