#include "bench/request_generator.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace firn::bench {
namespace {

// Returns a value in [0, 1).
double generate_fraction(SeededRandom& random) {
  return static_cast<double>(random.generate() >> 11U) * 0x1p-53;
}

uint64_t find_coprime_stride(uint64_t count) {
  auto stride = static_cast<uint64_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) {
    ++stride;
  }
  return stride;
}

}  // namespace

ZipfDistribution::ZipfDistribution(uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      integral_min_(integrate_density(1.5) - 1),
      integral_max_(integrate_density(static_cast<double>(count) + 0.5)) {}

uint64_t ZipfDistribution::generate_rank(SeededRandom& random) const {
  while (true) {
    const double integral = std::lerp(integral_min_, integral_max_, generate_fraction(random));
    const double rank =
        std::clamp(std::round(invert_integral(integral)), 1.0, static_cast<double>(count_));
    if (integral >= integrate_density(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank);
    }
  }
}

// The integral of x^-exponent from 1 to `bound`.
double ZipfDistribution::integrate_density(double bound) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(bound) : std::expm1(power * std::log(bound)) / power;
}

double ZipfDistribution::invert_integral(double integral) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? integral : std::log1p(std::max(power * integral, -1.0)) / power);
}

RequestGenerator::RequestGenerator(const BenchOptions& options, Region region, uint64_t seed)
    : options_(options),
      region_(region),
      random_(seed),
      block_count_(divide_rounding_up(region.size, options.alignment)),
      zipf_(block_count_, options.zipf_exponent),
      rank_stride_(find_coprime_stride(block_count_)),
      size_sum_(std::reduce(options.sizes.begin(), options.sizes.end())),
      piece_count_(divide_rounding_up(region.size, size_sum_) * options.sizes.size()),
      piece_stride_(find_coprime_stride(piece_count_)) {}

nbd::Request RequestGenerator::generate_request() {
  uint64_t size = options_.sizes[random_.generate_below(options_.sizes.size())];
  uint64_t position = sequential_position_;
  if (options_.pattern == OffsetPattern::Sequential) {
    size = std::min(size, region_.size - position);
    sequential_position_ = (position + size) % region_.size;
  } else if (options_.pattern == OffsetPattern::Shuffled) {
    const Region piece = generate_shuffled_piece();
    position = piece.offset;
    size = piece.size;
  } else {
    position = generate_random_position(size);
  }
  return {.command = generate_command(),
          .offset = region_.offset + position,
          .size = static_cast<uint32_t>(size)};
}

nbd::Command RequestGenerator::generate_command() {
  const double percent = 100 * generate_fraction(random_);
  if (percent < options_.read_percent) {
    return nbd::Command::Read;
  }
  return percent < options_.read_percent + options_.discard_percent ? nbd::Command::Trim
                                                                    : nbd::Command::Write;
}

Region RequestGenerator::generate_shuffled_piece() {
  const std::vector<uint64_t>& sizes = options_.sizes;
  while (true) {
    piece_index_ = (piece_index_ + piece_stride_) % piece_count_;
    const auto size = sizes.begin() + static_cast<ptrdiff_t>(piece_index_ % sizes.size());
    const uint64_t position =
        std::reduce(sizes.begin(), size, piece_index_ / sizes.size() * size_sum_);
    if (position < region_.size) {
      return {position, std::min(*size, region_.size - position)};
    }
  }
}

uint64_t RequestGenerator::generate_random_position(uint64_t size) {
  const uint64_t last_block = (region_.size - size) / options_.alignment;
  if (options_.pattern == OffsetPattern::Uniform) {
    return random_.generate_below(last_block + 1) * options_.alignment;
  }
  const auto block = static_cast<uint64_t>(static_cast<__uint128_t>(zipf_.generate_rank(random_)) *
                                           rank_stride_ % block_count_);
  return std::min(block, last_block) * options_.alignment;
}

}  // namespace firn::bench
