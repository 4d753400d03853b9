// Copies verified blocks from other members of a column to the local replica.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "storage/disk.h"
#include "storage/flow_control.h"
#include "storage/peer_client.h"

namespace firn::storage {

struct MissingBlocks {
  ExtentIdentity identity;
  BlockSet blocks;
  std::vector<DiskId> sources;
  // Set if a source could not be asked, so it may have a valid copy of `blocks`.
  std::optional<Error> source_error;
  // By source, the blocks whose reads failed with ErrorCode::Io. They may be valid there.
  std::map<DiskId, BlockSet> unreadable_blocks;
};

// Serves one repair operation, during which it does not ask an unresponsive source again.
class BlockFetcher {
 public:
  BlockFetcher(Disk& disk, Column& column, PeerClient& peers, BackgroundThrottle& throttle,
               SpaceUse space_use)
      : disk_(disk), column_(column), peers_(peers), throttle_(throttle), space_use_(space_use) {}

  // Leaves in `extents` only the blocks of undeleted extents of which no source returned a valid
  // copy. The others are durable on return. Fails only for a local cause.
  Task<Result<void>> fetch_extents(std::vector<MissingBlocks>& extents);
  // Lets a copy that waits in vain for space use the part of the reserve that writes may use.
  void allow_reserve() { may_use_reserve_ = true; }
  uint64_t get_fetched_block_count() const { return fetched_block_count_; }

 private:
  struct Piece {
    BlockRange range;
    Buffer bytes;
    BlockSet missing_blocks;
  };

  Task<Result<void>> fetch_extent(MissingBlocks& missing);
  // Sets `extent` when it first writes, and adds the written blocks to `written_blocks`.
  Task<Result<void>> fetch_range(MissingBlocks& missing, BlockRange range,
                                 std::shared_ptr<Extent>& extent, BlockSet& written_blocks);
  // Returns whether the sources have supplied all of its blocks.
  Task<bool> read_piece(MissingBlocks& missing, Piece& piece);
  // Active members come first, and among them the one with the fewest reads in flight, so each
  // source supplies blocks in proportion to its speed.
  std::vector<DiskId> sort_sources(std::vector<DiskId> sources);
  // Returns false if the source reported a read error within `range`.
  Task<bool> read_from_source(MissingBlocks& missing, DiskId source, BlockRange range,
                              Piece& piece);

  Disk& disk_;
  Column& column_;
  PeerClient& peers_;
  BackgroundThrottle& throttle_;
  SpaceUse space_use_;
  bool may_use_reserve_ = false;
  bool is_using_reserve_ = false;
  std::map<DiskId, Error> unresponsive_sources_;
  std::map<DiskId, uint32_t> read_counts_;  // In flight.
  uint64_t fetched_block_count_ = 0;
  TimePoint allocation_time_ = TimePoint::min();  // When a range last got its destination.
  std::optional<TimePoint>
      due_time_;  // From then on, a wait for space slows the writes of volumes.
};

}  // namespace firn::storage
