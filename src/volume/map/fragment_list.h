// The fragments of one resident map page.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "volume/map/fragment_merge.h"

namespace firn {

// Ascending, disjoint and without holes. A long list has several segments, so that a change moves
// only the fragments of one.
class FragmentList {
 public:
  FragmentList() = default;
  explicit FragmentList(std::vector<Fragment> fragments);

  size_t size() const { return size_; }
  uint64_t get_allocated_bytes() const { return uint64_t{capacity_} * sizeof(Fragment); }
  std::vector<Fragment> copy_fragments() const;

  // Calls `visit(Fragment)` for each whole fragment that overlaps [start, end), in ascending order.
  template <typename Visitor>
  void visit_range(uint32_t start, uint32_t end, Visitor visit) const {
    for (size_t index = find_segment(start);
         index < segments_.size() && segments_[index].range.start < end; ++index) {
      const auto& [range, fragments] = segments_[index];
      for (size_t position = find_first_overlap(fragments, std::max(start, range.start), range);
           position < fragments.size() && fragments[position].get_start() < end; ++position) {
        visit(fragments[position]);
      }
    }
  }

  // Starts to load the fragments around `sector` into the cache.
  void prefetch_sector(uint32_t sector) const;
  void apply_change(Fragment change, ReplacementVisitor visit);
  // Frees the memory of a list that has become much shorter.
  void release_excess_capacity();

 private:
  struct Segment {
    SectorRange range;  // Contains the fragments.
    std::vector<Fragment> fragments;
  };

  // Returns the index of the segment whose range contains `sector`.
  size_t find_segment(uint32_t sector) const;
  void merge_next_segment(size_t index);
  void split_long_segment(size_t index);

  absl::InlinedVector<Segment, 1> segments_{Segment{}};  // Their ranges partition the page.
  uint32_t size_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace firn
