// Answers the requests of transfer_messages.h.
#pragma once

#include "agent/attachment_manager.h"
#include "rpc/rpc_server.h"

namespace firn {

// `attachments` must outlive `server`.
void add_transfer_handlers(RpcServer& server, AttachmentManager& attachments);

}  // namespace firn
