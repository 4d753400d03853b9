#include "client/host_probe.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "rpc/version_message.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kProbeTimeout = 1s;

bool indicates_silence(const Error& error) {
  constexpr std::array kErrorNumbers{EHOSTUNREACH, ENETUNREACH, ETIMEDOUT};
  return error.code == ErrorCode::Timeout ||
         std::ranges::any_of(kErrorNumbers, [&](int error_number) {
           return error.message.contains(std::generic_category().message(error_number));
         });
}

}  // namespace

Task<HostResponse> probe_host(RpcClient& rpc, std::string address) {
  Runtime& runtime = rpc.get_runtime();
  const GetVersionRequest request;
  const auto version =
      co_await run_with_timeout(runtime, kProbeTimeout, rpc.call(address, request));
  if (version) {
    co_return HostResponse::DaemonAnswers;
  }
  const auto stream = co_await run_with_timeout(runtime, kProbeTimeout, runtime.connect(address));
  if (!stream && stream.error().message.starts_with("cannot resolve host")) {
    co_return HostResponse::NameUnresolved;
  }
  co_return !stream && indicates_silence(stream.error()) ? HostResponse::Silent
                                                         : HostResponse::HostAnswers;
}

}  // namespace firn
