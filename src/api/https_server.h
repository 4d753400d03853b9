// An HTTPS server on libmicrohttpd, with one thread per connection.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "api/connection_table.h"
#include "base/result.h"
#include "base/units.h"

struct MHD_Daemon;

namespace firn {

inline constexpr size_t kHttpBodyBytesMax = 64 * kKiB;
// A handler must return earlier, or its connection is closed.
inline constexpr Duration kHttpIdleTimeout = 75s;

struct HttpRequest {
  std::string client_address;
  std::string method;
  std::string path;  // Percent-decoded, like `query`.
  std::multimap<std::string, std::string> query;
  std::string authorization;
  std::string body;
  bool is_oversize = false;  // The body exceeds kHttpBodyBytesMax, and is missing.
};

struct HttpResponse {
  unsigned status = 200;
  std::string json;
  bool is_authenticated = false;  // The request had a valid token.
};

class HttpsServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  // Calls `handler` on several threads at once. The destructor waits for those calls.
  static Result<std::unique_ptr<HttpsServer>> start(const std::string& address,
                                                    const std::string& certificate_pem,
                                                    const std::string& key_pem, Handler handler);
  explicit HttpsServer(Handler handler);
  HttpsServer(const HttpsServer&) = delete;
  HttpsServer& operator=(const HttpsServer&) = delete;
  ~HttpsServer();

  // What the library's callbacks use.
  struct Context {
    Handler handler;
    ConnectionTable connections;
  };

 private:
  Context context_;
  MHD_Daemon* daemon_ = nullptr;
};

}  // namespace firn
