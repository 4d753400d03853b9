// The workload of one `firn bench` run. Each field is the flag of the same name; see
// docs/internals/bench.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace firn::bench {

enum class OffsetPattern : uint8_t { Sequential, Uniform, Zipf, Shuffled };

struct BenchOptions {
  std::string uri;
  uint32_t connection_count = 1;
  uint32_t depth = 32;  // Per connection.
  double rate = 0;      // Requests per second over all connections; 0 selects the closed loop.
  bool busy_poll = false;
  uint64_t segment_size = 256 * kKiB;

  std::vector<uint64_t> sizes{16 * kKiB, 32 * kKiB, 64 * kKiB};  // Each entry is equally likely.
  uint64_t alignment = 4 * kKiB;
  OffsetPattern pattern = OffsetPattern::Uniform;
  double zipf_exponent = 0.99;
  uint64_t region_size = 0;  // 0 selects the whole export.
  uint64_t region_offset = 0;
  double read_percent = 0;
  double discard_percent = 0;
  uint32_t flush_interval = 0;  // Writes per flush; 0 sends only the final flush.
  uint64_t seed = 0;

  // The run ends at the first limit that it reaches.
  std::optional<Duration> duration;
  std::optional<uint64_t> byte_count;
  bool fill = false;  // Writes the region once, sequentially.

  bool verify = false;
  bool expect_filled = false;
  std::string sync_command;
  Duration window = 1s;
  Duration timeout = 60s;
};

// The part of the export that one connection accesses.
struct Region {
  uint64_t offset = 0;
  uint64_t size = 0;
};

}  // namespace firn::bench
