#include "volume/map/fragment_list.h"

#include <algorithm>

namespace firn {
namespace {

// More than a page has after writes of 16 to 64 KiB.
constexpr size_t kSegmentFragmentCountMax = 1024;
constexpr size_t kSplitFragmentCount = 256;
constexpr size_t kFragmentsPerCacheLine = 64 / sizeof(Fragment);
constexpr size_t kPrefetchFragmentCount = 24;  // On each side.

}  // namespace

FragmentList::FragmentList(std::vector<Fragment> fragments)
    : size_(fragments.size()), capacity_(fragments.capacity()) {
  segments_[0].fragments = std::move(fragments);
  split_long_segment(0);
}

std::vector<Fragment> FragmentList::copy_fragments() const {
  std::vector<Fragment> fragments;
  fragments.reserve(size_);
  for (const Segment& segment : segments_) {
    fragments.insert(fragments.end(), segment.fragments.begin(), segment.fragments.end());
  }
  return fragments;
}

// Covers the first steps of find_first_overlap().
void FragmentList::prefetch_sector(uint32_t sector) const {
  const auto& [range, fragments] = segments_[find_segment(sector)];
  const size_t expected_index =
      fragments.size() * (sector - range.start) / (range.end - range.start);
  const size_t end_index = std::min(expected_index + kPrefetchFragmentCount + 1, fragments.size());
  for (size_t index = expected_index - std::min(expected_index, kPrefetchFragmentCount);
       index < end_index; index += kFragmentsPerCacheLine) {
    __builtin_prefetch(&fragments[index]);
  }
}

void FragmentList::apply_change(Fragment change, ReplacementVisitor visit) {
  // The change may join the fragment that ends at its start.
  const size_t index = find_segment(std::max(change.get_start(), 1U) - 1);
  while (segments_[index].range.end < change.get_end()) {
    merge_next_segment(index);
  }
  auto& [range, fragments] = segments_[index];
  size_ -= fragments.size();
  capacity_ -= fragments.capacity();
  firn::apply_change(fragments, change, visit, range);
  size_ += fragments.size();
  capacity_ += fragments.capacity();
  split_long_segment(index);
}

void FragmentList::release_excess_capacity() {
  if (capacity_ > 2 * size_) {
    *this = FragmentList(copy_fragments());
  }
}

size_t FragmentList::find_segment(uint32_t sector) const {
  const auto get_end = [](const Segment& segment) { return segment.range.end; };
  return std::ranges::upper_bound(segments_, sector, {}, get_end) - segments_.begin();
}

void FragmentList::merge_next_segment(size_t index) {
  auto& [range, fragments] = segments_[index];
  const Segment& next = segments_[index + 1];
  capacity_ -= fragments.capacity() + next.fragments.capacity();
  fragments.reserve(fragments.size() + next.fragments.size());
  fragments.insert(fragments.end(), next.fragments.begin(), next.fragments.end());
  capacity_ += fragments.capacity();
  range.end = next.range.end;
  segments_.erase(&next);
}

void FragmentList::split_long_segment(size_t index) {
  if (segments_[index].fragments.size() <= kSegmentFragmentCountMax) {
    return;
  }
  const Segment whole = std::move(segments_[index]);
  const std::span<const Fragment> fragments = whole.fragments;
  const size_t part_count = fragments.size() / kSplitFragmentCount;
  segments_.insert(&segments_[index], part_count - 1, Segment{});
  capacity_ -= whole.fragments.capacity();
  for (size_t part_index = 0; part_index < part_count; ++part_index) {
    const size_t first = fragments.size() * part_index / part_count;
    const size_t last = fragments.size() * (part_index + 1) / part_count;
    const std::span<const Fragment> part = fragments.subspan(first, last - first);
    const SectorRange range{
        first == 0 ? whole.range.start : fragments[first].get_start(),
        last == fragments.size() ? whole.range.end : fragments[last].get_start()};
    segments_[index + part_index] = {range, {part.begin(), part.end()}};
    capacity_ += segments_[index + part_index].fragments.capacity();
  }
}

}  // namespace firn
