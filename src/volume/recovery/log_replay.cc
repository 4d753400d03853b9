#include "volume/recovery/log_replay.h"

#include <algorithm>
#include <map>

#include "base/threshold.h"

namespace firn {
namespace {

constexpr Threshold kEntriesPerSlice(64);

// One extent, as all members listed it.
struct MergedExtent {
  struct Record {
    const ListedRecord* listed = nullptr;
    size_t member_count = 0;
  };
  struct CorruptCopy {
    bool is_contiguous = false;  // All damage lies after its last valid record.
    uint32_t end_block = 0;      // See ListedExtent::corrupt_end_block.
  };
  uint64_t nonce = 0;
  std::map<uint32_t, Record> records;  // By first block.
  bool has_corrupt_copy = false;
  std::vector<CorruptCopy> corrupt_copies;  // Of the authoritative members.

  // Whether a record at or after `known_block` may be damaged on all `member_count`
  // authoritative members.
  bool may_lack_record(size_t member_count, uint32_t known_block) const {
    if (corrupt_copies.size() < member_count) {
      return false;
    }
    uint32_t end_block = 0;
    for (const auto& [first_block, record] : records) {
      if (first_block > std::max(end_block, known_block)) {
        return true;
      }
      end_block = first_block + get_record_block_count(record.listed->record_bytes);
    }
    return std::ranges::all_of(corrupt_copies, [&](const CorruptCopy& copy) {
      return copy.end_block != 0 ? copy.end_block > std::max(end_block, known_block)
                                 : copy.is_contiguous && end_block >= known_block;
    });
  }
};

struct EntryCopy {
  EntryHeader header;
  Location payload_location;
  bool replicated = false;
  bool in_corrupt_extent = false;  // On any member.
};

std::map<ExtentId, MergedExtent> merge_listings(const ColumnTail& tail) {
  std::map<ExtentId, MergedExtent> extents;
  for (const TailListing& listing : tail.listings) {
    for (const ListedExtent& listed : listing.extents) {
      MergedExtent& merged = extents[listed.extent_id];
      merged.nonce = listed.nonce;
      uint32_t end_block = 0;
      bool contiguous = true;
      for (const ListedRecord& record : listed.records) {
        MergedExtent::Record& merged_record = merged.records[record.first_block];
        merged_record = {&record, merged_record.member_count + 1};
        contiguous &= record.first_block == end_block;
        end_block = record.first_block + get_record_block_count(record.record_bytes);
      }
      merged.has_corrupt_copy |= listed.corrupt;
      if (listed.corrupt && listing.is_authoritative) {
        merged.corrupt_copies.push_back({contiguous, listed.corrupt_end_block});
      }
    }
  }
  return extents;
}

class LogReplay {
 public:
  LogReplay(VolumeStore& store, const Root& root)
      : store_(store), root_(root), saved_sequence_(root.end_sequence), outcome_{root.start} {
    outcome_.write_unix_us = root.write_unix_us;
    outcome_.unreplicated_pages.resize(store.map.get_page_count());
    for (uint32_t index = 0; index < store.extents.get_extents().size(); ++index) {
      if (const Extent& extent = store.extents.get(index);
          extent.exists && !store.extents.is_inherited(extent) &&
          extent.id.generation == root.stamp.generation) {
        extent_indexes_.emplace(extent.id, index);
      }
    }
  }

  Result<void> add_column(uint32_t column_index, const ColumnTail& tail) {
    if (!tail.has_quorum) {
      outcome_.completeness =
          make_error(ErrorCode::DataLoss, "column {} did not answer", column_index);
    }
    const size_t authoritative_count =
        std::ranges::count(tail.listings, true, &TailListing::is_authoritative);
    for (const auto& [extent_id, merged] : merge_listings(tail)) {
      if (extent_id.generation != root_.stamp.generation) {
        continue;
      }
      const auto [known, is_new] = extent_indexes_.try_emplace(extent_id);
      if (is_new) {
        known->second = store_.extents.add(
            {.id = extent_id, .nonce = merged.nonce, .column_index = column_index});
      }
      const auto make_damage_error = [&, id = extent_id] {
        return make_error(ErrorCode::DataLoss,
                          "log extent {}.{} is corrupt on every complete member of column {}",
                          id.generation, id.counter, column_index);
      };
      if (tail.has_quorum &&
          merged.may_lack_record(authoritative_count,
                                 store_.extents.get(known->second).stored_blocks)) {
        outcome_.completeness = make_damage_error();
      } else if (tail.has_quorum && merged.may_lack_record(authoritative_count, 0)) {
        stored_block_integrity_ = make_damage_error();
      }
      FIRN_RETURN_IF_ERROR(add_records(known->second, merged, tail));
    }
    return {};
  }

  Task<Result<ReplayOutcome>> apply_entries() {
    uint64_t entry_index = root_.first_entry_index;
    for (auto entry = entries_.begin(); entry != entries_.end() && entry->first == entry_index;
         entry = entries_.erase(entry)) {
      FIRN_CO_RETURN_IF_ERROR(apply_entry(entry->second));
      if (++entry_index % kEntriesPerSlice.get() == 0) {
        co_await store_.environment.runtime.yield();
      }
    }
    // The first missing entry may be the damaged record, although it follows E.
    if (entry_index < root_.entry_end_index && !stored_block_integrity_) {
      outcome_.completeness = stored_block_integrity_;
    }
    if (outcome_.cut.sequence < saved_sequence_) {
      outcome_.completeness = make_error(
          ErrorCode::DataLoss, "log entry {} is missing: recovered_sequence={} saved_sequence={}",
          entry_index, outcome_.cut.sequence, saved_sequence_);
    }
    co_return std::move(outcome_);
  }

 private:
  Result<void> add_records(uint32_t extent_index, const MergedExtent& merged,
                           const ColumnTail& tail) {
    for (const auto& [first_block, record] : merged.records) {
      const ListedRecord& listed = *record.listed;
      Result<EntryHeader> header =
          decode_entry_header(listed.header.get_span(), listed.record_bytes, store_.size_bytes);
      FIRN_RETURN_IF_ERROR(header);
      const uint64_t end_block =
          uint64_t{first_block} + get_record_block_count(listed.record_bytes);
      if (header->volume_id != store_.id || header->generation != root_.stamp.generation ||
          end_block > store_.extents.get_extent_blocks()) {
        return make_error(ErrorCode::Corrupt,
                          "log entry {} does not belong to volume {} generation {}",
                          header->entry_index, store_.name, root_.stamp.generation);
      }
      // The stored blocks of an extent are a prefix, so that scrub and repair need no list of
      // holes.
      const bool listed_by_all =
          tail.covers_write_set && record.member_count == tail.listings.size();
      if (listed_by_all && first_block <= store_.extents.get(extent_index).stored_blocks) {
        store_.extents.extend_stored_blocks(extent_index, end_block);
      }
      saved_sequence_ = std::max(saved_sequence_, header->durable_sequence);
      const uint64_t entry_index = header->entry_index;
      const auto existing = entries_.find(entry_index);
      if (entry_index >= root_.first_entry_index &&
          (existing == entries_.end() || !existing->second.replicated)) {
        const Location location{
            extent_index,
            static_cast<uint32_t>((first_block * kBlockDataBytes) + listed.header.size())};
        entries_[entry_index] = {std::move(*header), location,
                                 end_block <= store_.extents.get(extent_index).stored_blocks,
                                 merged.has_corrupt_copy};
      }
    }
    return {};
  }

  Result<void> apply_entry(const EntryCopy& entry) {
    outcome_.write_unix_us = entry.header.write_unix_us;
    Location location = entry.payload_location;
    if (!entry.replicated) {
      RelocationOffsets& offsets = outcome_.unreplicated_offsets;
      offsets.resize(store_.extents.get_extents().size(), kRelocateNothing);
      offsets[location.extent_index] =
          store_.extents.get(location.extent_index).stored_blocks * kBlockDataBytes;
      const auto is_saved = [this](const OperationPiece& piece) {
        return piece.sequence <= saved_sequence_;
      };
      if (!entry.in_corrupt_extent && !std::ranges::all_of(entry.header.pieces, is_saved)) {
        store_.reader.allow_missing_copies(store_.extents.get(location.extent_index).id,
                                           location.offset);
      }
    }
    for (const OperationPiece& piece : entry.header.pieces) {
      if (piece.sequence > root_.start.sequence) {
        FIRN_RETURN_IF_ERROR(apply_piece(piece, location));
      }
      location.offset += piece.get_payload_bytes();
      if (!entry.replicated && piece.kind == OperationKind::Write) {
        BlockMap::visit_page_ranges(piece.sector, piece.sector_count,
                                    [&](uint32_t page_index, uint32_t /*start*/, uint32_t /*end*/) {
                                      outcome_.unreplicated_pages.set(page_index);
                                    });
      }
    }
    return {};
  }

  Result<void> apply_piece(const OperationPiece& piece, Location location) {
    if (piece.sequence != outcome_.cut.sequence + 1) {
      return make_error(ErrorCode::Corrupt, "log sequence mismatch: expected={} actual={}",
                        outcome_.cut.sequence + 1, piece.sequence);
    }
    unfinished_pieces_.emplace_back(piece, location);
    if (piece.ends_operation) {
      for (const auto& [part, part_location] : unfinished_pieces_) {
        store_.map.apply_piece(part, part_location);
      }
      unfinished_pieces_.clear();
      outcome_.cut = {piece.sequence, piece.ends_epoch ? piece.epoch : outcome_.cut.epoch};
    }
    return {};
  }

  VolumeStore& store_;
  const Root& root_;
  uint64_t saved_sequence_;  // The highest watermark that the writer is known to have reached.
  ReplayOutcome outcome_;
  // An error if a record within the directory's stored blocks is damaged on every member.
  Result<void> stored_block_integrity_;
  std::map<ExtentId, uint32_t> extent_indexes_;
  std::map<uint64_t, EntryCopy> entries_;  // By entry index, from whichever column holds each.
  std::vector<std::pair<OperationPiece, Location>> unfinished_pieces_;
};

}  // namespace

Task<Result<ReplayOutcome>> replay_log(VolumeStore& store, const Root& root,
                                       std::vector<ColumnTail> tails) {
  LogReplay replay(store, root);
  for (uint32_t index = 0; index < tails.size(); ++index) {
    FIRN_CO_RETURN_IF_ERROR(replay.add_column(index, tails[index]));
    tails[index] = {};
    co_await store.environment.runtime.yield();
  }
  co_return co_await replay.apply_entries();
}

}  // namespace firn
