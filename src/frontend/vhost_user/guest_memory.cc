#include "frontend/vhost_user/guest_memory.h"

#include <algorithm>

namespace firn::vhost_user {
namespace {

constexpr uint64_t kLogPageBytes = 4096;

}  // namespace

Result<void> GuestMemory::set_regions(std::span<const MemoryRegion> regions,
                                      std::span<const FileDescriptor> files) {
  std::vector<MappedRegion> mapped_regions;
  for (size_t index = 0; index < regions.size(); ++index) {
    const MemoryRegion& region = regions[index];
    if (region.size > UINT64_MAX - std::max(region.guest_address, region.frontend_address)) {
      return make_error(ErrorCode::Corrupt,
                        "a memory region overflows: guest_address={:#x} size={}",
                        region.guest_address, region.size);
    }
    // Every reset of the device repeats the table, and unmapping a large guest is slow.
    const auto previous = std::ranges::find(regions_, region, &MappedRegion::region);
    if (previous != regions_.end() && previous->mapping->is_mapping_of(files[index])) {
      mapped_regions.push_back(*previous);
      continue;
    }
    auto mapping = PeerMapping::create(files[index], region.file_offset, region.size);
    FIRN_RETURN_IF_ERROR(mapping);
    mapped_regions.push_back({region, std::move(*mapping)});
  }
  regions_ = std::move(mapped_regions);
  return {};
}

Result<void> GuestMemory::set_log(const FileDescriptor& file, LogRange range) {
  auto mapping = PeerMapping::create(file, range.file_offset, range.size);
  FIRN_RETURN_IF_ERROR(mapping);
  log_ = std::move(*mapping);
  return {};
}

void GuestMemory::set_logging(bool is_logging) {
  is_logging_ = is_logging;
  if (!is_logging) {
    set_log_tagged(false);
  }
}

void GuestMemory::set_log_tagged(bool is_tagged) const {
  for (const MappedRegion& mapped : regions_) {
    mapped.mapping->set_log_tagged(is_tagged);
  }
}

bool GuestMemory::is_file_log_tagged() const {
  return std::ranges::any_of(
      regions_, [](const MappedRegion& mapped) { return mapped.mapping->is_file_log_tagged(); });
}

void GuestMemory::mark_all_dirty() const {
  for (const MappedRegion& mapped : regions_) {
    mark_dirty(mapped.mapping->get_bytes());
  }
}

uint64_t GuestMemory::get_identity(uint64_t frontend_address) const {
  for (const auto& [region, mapping] : regions_) {
    if (frontend_address - region.frontend_address < region.size) {
      return boot_id_ + mapping->get_file_number() + frontend_address;
    }
  }
  return boot_id_;
}

bool GuestMemory::has_faulted() const {
  return (log_ && log_->has_faulted()) ||
         std::ranges::any_of(
             regions_, [](const MappedRegion& mapped) { return mapped.mapping->has_faulted(); });
}

bool GuestMemory::detect_fault() const {
  for (const MappedRegion& mapped : regions_) {
    mapped.mapping->check_file_size();
  }
  return has_faulted();
}

std::span<uint8_t> GuestMemory::find_range(uint64_t MemoryRegion::* start, uint64_t address,
                                           uint64_t size) const {
  for (const auto& [region, mapping] : regions_) {
    if (const uint64_t offset = address - region.*start; offset < region.size) {
      return mapping->get_bytes().subspan(offset, std::min(size, region.size - offset));
    }
  }
  return {};
}

void GuestMemory::log_pages(ByteSpan bytes) const {
  const std::span<uint8_t> log = log_->get_bytes();
  for (const auto& [region, mapping] : regions_) {
    const uint64_t offset = reinterpret_cast<uintptr_t>(bytes.data()) -
                            reinterpret_cast<uintptr_t>(mapping->get_bytes().data());
    if (offset >= region.size || bytes.empty()) {
      continue;
    }
    const uint64_t address = region.guest_address + offset;
    const uint64_t last_page = (address + bytes.size() - 1) / kLogPageBytes;
    for (uint64_t page = address / kLogPageBytes; page <= last_page && page / 8 < log.size();) {
      const uint64_t page_count = std::min(8 - (page % 8), last_page - page + 1);
      std::atomic_ref(log[page / 8]).fetch_or(((1U << page_count) - 1) << (page % 8));
      page += page_count;
    }
  }
}

}  // namespace firn::vhost_user
