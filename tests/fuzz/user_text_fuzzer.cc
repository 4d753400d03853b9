// The parsers of configuration files, names, command-line values and NBD URIs. Input: the text.
#include "base/quantities.h"
#include "bench/nbd_uri.h"
#include "config/config.h"
#include "fuzz/support/fuzzer.h"
#include "metadata/records.h"

namespace firn::fuzz {
namespace {

constexpr const char* kConfigPath = "/firn.toml";
constexpr std::string_view kConfigText = R"([cluster]
id = "0000000000000001"
key_file = "cluster.key"
[etcd]
endpoints = ["http://127.0.0.1:2379"]
)";

}  // namespace

bool run_input(ByteSpan input) {
  const std::string_view text = as_string_view(input);
  const Result<ConfigOverride> assignment = parse_override(text);
  const std::array results{assignment && parse_config(kConfigText, kConfigPath, {*assignment}),
                           parse_config(text, kConfigPath).has_value(),
                           validate_name("volume", text).has_value(),
                           parse_size(text).has_value(),
                           parse_duration(text).has_value(),
                           bench::parse_nbd_uri(text).has_value()};
  return std::ranges::count(results, true) != 0;
}

std::vector<Buffer> generate_seeds() {
  std::vector<Buffer> seeds;
  for (const std::string_view text : std::initializer_list<std::string_view>{
           kConfigText, "agent.stop_timeout=5s", "1.5GiB", "250ms", "nbd://127.0.0.1:10809/a%20b",
           "nbd+unix:///volume?socket=/nbd.sock"}) {
    seeds.push_back(Buffer::copy_from(as_byte_span(text)));
  }
  return seeds;
}

}  // namespace firn::fuzz
