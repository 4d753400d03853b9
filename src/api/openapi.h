// Routes and validates requests by openapi.json, so that the server cannot depart from the
// document.
#pragma once

#include <map>
#include <string>

#include "api/https_server.h"
#include "support/output.h"

namespace firn {

struct ApiRequest {
  std::string operation_id;
  // The operation's "x-scope". "cluster" refuses the token of a project, and "shared" also accepts
  // it for the shared volumes of other projects.
  std::string scope;
  std::map<std::string, std::string> parameters;  // Of the path and the query.
  Json body = Json::object();                     // Conforms to the operation's schema.
};

std::string_view get_openapi_text();

// Fails with ErrorCode::NotFound for an unknown operation, or with ErrorCode::InvalidArgument.
Result<ApiRequest> parse_api_request(const HttpRequest& request);

}  // namespace firn
