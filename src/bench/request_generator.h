// Draws the command, size and offset of benchmark requests from a seed.
#pragma once

#include "base/random.h"
#include "bench/bench_options.h"
#include "frontend/nbd_protocol.h"

namespace firn::bench {

// Draws rank k of [1, count] with a probability proportional to k^-exponent, by rejection-inversion
// (Hörmann and Derflinger, 1996): constant time and memory for any count.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t count, double exponent);
  uint64_t generate_rank(SeededRandom& random) const;

 private:
  double integrate_density(double bound) const;
  double invert_integral(double integral) const;

  uint64_t count_;
  double exponent_;
  double integral_min_;
  double integral_max_;
};

class RequestGenerator {
 public:
  // `options` must outlive the generator. `region` starts at a multiple of the alignment and is at
  // least as large as every request size, unless the pattern is sequential.
  RequestGenerator(const BenchOptions& options, Region region, uint64_t seed);
  nbd::Request generate_request();

 private:
  nbd::Command generate_command();
  Region generate_shuffled_piece();
  uint64_t generate_random_position(uint64_t size);

  const BenchOptions& options_;
  Region region_;
  SeededRandom random_;
  uint64_t block_count_;
  ZipfDistribution zipf_;
  uint64_t rank_stride_;  // Coprime to `block_count_`, so ranks map to distinct, scattered blocks.
  uint64_t sequential_position_ = 0;
  // The shuffled pattern divides the region into pieces that have each of the sizes in turn.
  uint64_t size_sum_;
  uint64_t piece_count_;
  uint64_t piece_stride_;  // Coprime to `piece_count_`.
  uint64_t piece_index_ = 0;
};

}  // namespace firn::bench
