// The destination of a read, which may be scattered, as a guest's pages are.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstring>

#include "base/buffer.h"

namespace firn {

// A view that is consumed from the front. It never reads the destination, which another process may
// change at any time. Each function requires that `size` bytes remain.
class ScatterList {
 public:
  using Segment = std::span<uint8_t>;

  ScatterList() = default;
  template <std::convertible_to<Segment> Bytes>
  // NOLINTNEXTLINE(google-explicit-constructor,bugprone-forwarding-reference-overload)
  ScatterList(Bytes&& bytes) : current_(std::forward<Bytes>(bytes)), size_(current_.size()) {}
  // `segments` have at least `size` bytes together, and must outlive the list and its prefixes.
  ScatterList(std::span<const Segment> segments, size_t size)
      : next_segment_(segments.data()), size_(size) {}

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // Consumes `size` bytes, and passes each contiguous part of them to `visit`.
  template <typename Visitor>
  void visit_prefix(size_t size, Visitor visit) {
    FIRN_CHECK(size <= size_);
    size_ -= size;
    while (size != 0) {
      while (current_.empty()) {
        current_ = *next_segment_++;
      }
      const Segment part = current_.first(std::min(size, current_.size()));
      current_ = current_.subspan(part.size());
      size -= part.size();
      visit(part);
    }
  }

  ScatterList take_prefix(size_t size) {
    ScatterList prefix = *this;
    prefix.size_ = size;
    visit_prefix(size, [](Segment /*part*/) {});
    return prefix;
  }

  void write_bytes(ByteSpan bytes) {
    visit_prefix(bytes.size(), [&bytes](Segment part) {
      std::memcpy(part.data(), bytes.data(), part.size());
      bytes = bytes.subspan(part.size());
    });
  }

  void write_zeros(size_t size) {
    visit_prefix(size, [](Segment part) { std::memset(part.data(), 0, part.size()); });
  }

 private:
  Segment current_;  // May extend beyond `size_`.
  const Segment* next_segment_ = nullptr;
  size_t size_ = 0;
};

}  // namespace firn
