#include "volume/log/log_writer.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/checksum.h"
#include "volume/log/entry_deadline.h"

namespace firn {
namespace {

// Keeps the header of an entry below a quarter of the payload limit.
constexpr uint32_t kPayloadBytesPerPiece = 256;
// Paced writes arrive one at a time, and an entry for each would fill the disks with padding.
constexpr double kPacedEntryBytes = 256 * kKiB;
// Such an entry stays open for 3/4 of the latency of the others, and at most for this time.
constexpr Duration kPacedEntryDelayMax = 250ms;
// After a request has waited for an entry, further ones are expected to wait for this long.
constexpr Duration kAwaitedDuration = 1s;
// The first credit of a burst returns when its first entry is stored, which takes 0.1 s for 1 MiB
// on a slow disk. So an entry is full at this size, or at what the volume has lately written in
// this time.
constexpr double kFirstEntryBytes = 128 * kKiB;
constexpr Duration kFullEntryDuration = 20ms;
// Under overload, one such entry fills the window of a disk, and the other members wait for it.
constexpr Duration kOverloadedLatencyMin = 100ms;
constexpr Duration kOverloadedFullEntryDuration = 5ms;
// A stalled entry holds back thousands of pieces, and each takes the map about 1 µs. So the
// watermark advances by entries until it has passed this many, and then lets requests run.
constexpr size_t kAdvancePieceCount = 24;
// Of the thread's time, for each fragment that a zeroing removes from the map.
constexpr Duration kFragmentCost = 55ns;

// Replay costs time per piece as well as per byte.
uint64_t get_replay_cost(const OperationPiece& piece) {
  return std::max<uint64_t>(piece.get_payload_bytes(), kBlockBytes);
}

void advance_position(LogPosition& position, const OperationPiece& piece) {
  position.byte_count += get_replay_cost(piece);
  if (piece.ends_operation) {
    position.watermark.sequence = piece.sequence;
  }
  if (piece.ends_epoch) {
    position.watermark.epoch = piece.epoch;
  }
}

}  // namespace

LogWriter::LogWriter(Access store, WriteBuffer& buffer, LogPosition durable_position)
    : store_(store),
      buffer_(buffer),
      entry_bytes_max_(std::min(store.environment.options.entry_bytes_max,
                                uint64_t{store.extents.get_record_payload_limit()})),
      durable_(durable_position),
      appended_(durable_position),
      last_append_time_(store.environment.runtime.get_time()) {
  tasks_.spawn(run_entry_timer());
}

void LogWriter::append(BufferedPiece buffered, TimePoint append_time, bool has_credit,
                       bool exceeds_byte_limit) {
  const size_t payload_bytes = buffered.payload.size();
  const auto estimate_entry_bytes = [&] {
    return kEnvelopeHeaderBytes + sizeof(EntryHeader) + open_payload_bytes_ + payload_bytes +
           ((open_piece_count_ + 1) * sizeof(OperationPiece));
  };
  if (open_payload_bytes_ + payload_bytes > entry_bytes_max_ ||
      (payload_bytes > 0 && estimate_entry_bytes() > open_extent_bytes_)) {
    send_open_entry();
  }
  if (open_piece_count_++ == 0) {
    // An entry that did not fit would leave the rest of its extent unused, up to an eighth of it.
    const uint64_t free_bytes = store_.writer.get_free_log_bytes(appended_.entry_index);
    open_extent_bytes_ = estimate_entry_bytes() <= free_bytes ? free_bytes : UINT64_MAX;
    const double write_rate = current_write_rate_.get_rate(append_time);
    const std::chrono::duration<double> fill_time(kPacedEntryBytes / get_write_rate_limit());
    // Only of stored entries: during a stall, the working members should get the writes soon.
    const Duration latency =
        drain_meter_.get_queue_latency(/*has_entry_in_flight=*/false, append_time);
    const Duration offset = get_tick_offset(store_.environment);
    open_entry_deadline_ = std::max(
        compute_entry_deadline(append_time + offset, store_.environment.options.entry_delay,
                               write_rate, /*is_awaited=*/append_time < awaited_end_time_) -
            offset,
        append_time + std::min({std::chrono::ceil<Duration>(fill_time), latency * 3 / 4,
                                kPacedEntryDelayMax}));
    const Duration full_duration =
        latency >= kOverloadedLatencyMin ? kOverloadedFullEntryDuration : kFullEntryDuration;
    const double full_bytes_min = std::clamp(drain_meter_.get_write_rate() * to_seconds(latency),
                                             kFirstEntryBytes, kPacedEntryBytes);
    open_entry_bytes_max_ = std::min<uint64_t>(
        entry_bytes_max_,
        std::llround(std::max(full_bytes_min, write_rate * to_seconds(full_duration))));
    open_entry_changed_.notify_all();
  }
  open_payload_bytes_ += payload_bytes;
  if (has_credit) {
    if (credited_bytes_ == 0) {
      store_.writer.set_credited_backlog_time(pieces_.empty() ? append_time
                                                              : pieces_.front().append_time);
    }
    credited_bytes_ = compute_piece_bytes(payload_bytes);
    credited_entry_end_index_ = appended_.entry_index + 1;
  }
  const uint64_t range_bytes = exceeds_byte_limit ? 0 : buffered.piece.sector_count * kSectorBytes;
  undurable_range_bytes_ += range_bytes;
  undurable_bytes_ += payload_bytes;
  unstored_bytes_ += payload_bytes;
  last_append_time_ = append_time;
  if (buffered.piece.ends_operation && buffered.piece.sector_count != 0) {
    last_write_time_ = append_time;
  }
  advance_position(appended_, buffered.piece);
  pieces_.push_back(
      {std::move(buffered), append_time, has_credit, appended_.entry_index, range_bytes});
  if (open_payload_bytes_ >= open_entry_bytes_max_ ||
      open_piece_count_ >= entry_bytes_max_ / kPayloadBytesPerPiece) {
    send_open_entry();
  }
}

void LogWriter::request_send() {
  awaited_end_time_ = store_.environment.runtime.get_time() + kAwaitedDuration;
  open_entry_deadline_ = TimePoint::min();
  open_entry_changed_.notify_all();
}

void LogWriter::add_barrier() {
  send_open_entry();
  barrier_entry_index_ = appended_.entry_index;
  are_flushes_held_ = true;
}

void LogWriter::release_flushes() {
  are_flushes_held_ = false;
  durable_advanced_.notify_all();
}

void LogWriter::remove_barrier() {
  release_flushes();
  tasks_.spawn(pass_barrier());
}

Task<> LogWriter::pass_barrier() {
  const uint64_t entry_index = std::exchange(barrier_entry_index_, UINT64_MAX);
  if (entry_index != UINT64_MAX) {
    co_await store_.environment.runtime.yield();
    advance_watermark();
  }
}

// Each entry is padded to whole blocks. Extents may be only half full, or hold redirected copies.
uint64_t LogWriter::estimate_required_space(uint64_t payload_bytes) const {
  const uint64_t added_count =
      (payload_bytes /
       std::min<uint64_t>(store_.writer.get_payload_bytes_max(), entry_bytes_max_)) +
      1;
  const uint64_t entry_count = entries_.size() + (open_piece_count_ > 0 ? 1 : 0) + added_count;
  return 2 * (undurable_bytes_ + payload_bytes + (entry_count * kBlockBytes) +
              ((pieces_.size() + added_count) * sizeof(OperationPiece)));
}

std::optional<TimePoint> LogWriter::get_oldest_undurable_time() const {
  return pieces_.empty() ? std::nullopt : std::optional(pieces_.front().append_time);
}

Duration LogWriter::get_acknowledged_lag(TimePoint now) const {
  const auto oldest = std::ranges::find(pieces_, true, &PendingPiece::has_credit);
  return oldest == pieces_.end() ? 0ns : now - oldest->append_time;
}

bool LogWriter::is_idle() const {
  return pieces_.empty() && store_.environment.runtime.get_time() - last_append_time_ >=
                                store_.environment.options.idle_delay;
}

// Entries that are stored behind a delayed one are undurable, but in no queue that pacing shortens.
double LogWriter::get_write_rate_limit() const {
  const TimePoint now = store_.environment.runtime.get_time();
  const Duration latency = drain_meter_.get_queue_latency(has_entry_in_flight(), now);
  if (latency == 0ns) {
    return std::numeric_limits<double>::infinity();
  }
  const RecentGrants& grants = store_.columns.get_recent_grants();
  const DrainMeter::Sharing sharing{grants.get_mean_write_rate(), grants.get_device_latency(),
                                    store_.environment.disks.get_link_share_bytes()};
  return drain_meter_.get_write_rate_limit(sharing, unstored_bytes_, latency);
}

// Indexing on demand costs a workload without reads nothing.
const PendingIndex& LogWriter::get_pending_index() {
  for (; indexed_piece_count_ < pieces_.size(); ++indexed_piece_count_) {
    pending_index_.insert(pieces_[indexed_piece_count_].buffered);
  }
  return pending_index_;
}

Task<> LogWriter::run_entry_timer() {
  Runtime& runtime = store_.environment.runtime;
  while (true) {
    if (open_piece_count_ == 0) {
      co_await open_entry_changed_.wait();
    } else if (runtime.get_time() < open_entry_deadline_) {
      co_await runtime.wait_until(open_entry_changed_, open_entry_deadline_);
    } else {
      send_open_entry();
    }
  }
}

void LogWriter::send_open_entry() {
  if (open_piece_count_ == 0) {
    return;
  }
  const TimePoint now = store_.environment.runtime.get_time();
  mean_write_rate_.add_amount(open_payload_bytes_, now);
  current_write_rate_.add_amount(open_payload_bytes_, now);
  EntryHeader header{store_.id, store_.columns.get_generation(), appended_.entry_index++,
                     durable_.watermark.sequence};
  if (TimePoint time = std::exchange(last_write_time_, TimePoint::min());
      time != TimePoint::min()) {
    // The write buffer does not state when a previous process acknowledged its operations, and the
    // result must not be earlier than any of them.
    time = std::max(time, creation_time_);
    appended_.write_unix_us = (store_.environment.runtime.get_unix_time() - (now - time)) / 1us;
  }
  header.write_unix_us = appended_.write_unix_us;
  header.pieces.reserve(open_piece_count_);
  OutgoingRecord record{.kind = ExtentKind::Log, .entry_index = header.entry_index};
  record.bytes.reserve(open_piece_count_ + 1);
  record.bytes.emplace_back();
  uint32_t payload_checksum = 0;
  for (size_t index = pieces_.size() - open_piece_count_; index < pieces_.size(); ++index) {
    const BufferedPiece& buffered = pieces_[index].buffered;
    header.pieces.push_back(buffered.piece);
    if (!buffered.payload.empty()) {
      record.bytes.push_back(buffered.payload);
      payload_checksum =
          combine_checksums(payload_checksum, buffered.checksum, buffered.payload.size());
    }
  }
  record.bytes[0] = encode_entry_header(header);
  record.header_bytes = record.bytes[0].size();
  record.checksum = combine_checksums(compute_checksum(record.bytes[0].get_span()),
                                      payload_checksum, std::exchange(open_payload_bytes_, 0));
  if (located_entry_count_ == entries_.size()) {
    drain_meter_.start_draining(store_.environment.runtime.get_time());
  }
  entries_.push_back({static_cast<uint32_t>(std::exchange(open_piece_count_, 0)),
                      record.header_bytes, now, header.write_unix_us, appended_.watermark.epoch});
  const auto is_flush = [](const OperationPiece& piece) {
    return piece.kind == OperationKind::Flush;
  };
  if (std::ranges::all_of(header.pieces, is_flush) && flush_entry_handler_ &&
      flush_entry_handler_(appended_)) {
    return;
  }
  store_.writer.get_replicator().set_write_rate(drain_meter_.get_write_rate());
  tasks_.spawn(store_entry(std::move(record)));
}

Task<> LogWriter::store_entry(OutgoingRecord record) {
  const uint64_t entry_index = record.entry_index;
  const uint64_t payload_bytes = get_total_size(record.bytes) - record.header_bytes;
  StoredRecord stored = co_await store_.writer.write_record(std::move(record));
  complete_entry(entry_index, payload_bytes, std::move(stored));
}

void LogWriter::complete_entry(uint64_t entry_index, uint64_t payload_bytes, StoredRecord stored) {
  const TimePoint now = store_.environment.runtime.get_time();
  const TimePoint send_time = entries_[entry_index - durable_.entry_index].send_time;
  drain_meter_.record_stored_entry(payload_bytes, now - send_time, now);
  unstored_bytes_ -= payload_bytes;
  entries_[entry_index - durable_.entry_index].stored = std::move(stored);
  if (!is_advance_deferred_) {
    advance_watermark();
  }
}

Task<> LogWriter::continue_advance() {
  is_advance_deferred_ = true;
  co_await store_.environment.runtime.yield();
  if (is_entry_partly_applied_) {
    co_await unmap_work_.wait_for_slice();
  }
  is_advance_deferred_ = false;
  advance_watermark();
}

void LogWriter::advance_watermark() {
  const TimePoint now = store_.environment.runtime.get_time();
  const uint64_t previous_sequence = durable_.watermark.sequence;
  for (size_t piece_count = 0; is_entry_ready(located_entry_count_); ++located_entry_count_) {
    if (piece_count >= kAdvancePieceCount) {
      tasks_.spawn(continue_advance());
      break;
    }
    SentEntry& entry = entries_[located_entry_count_];
    if (!locate_pieces(entry, now)) {
      is_entry_partly_applied_ = true;
      advance_stored_epoch();
      tasks_.spawn(continue_advance());
      break;
    }
    // A checkpoint that waits for the end of this entry starts before the next one.
    piece_count +=
        std::exchange(is_entry_partly_applied_, false) ? kAdvancePieceCount : entry.piece_count;
  }
  const uint64_t first_entry_index =
      pieces_.empty() ? appended_.entry_index : pieces_.front().entry_index;
  for (; durable_.entry_index < first_entry_index; ++durable_.entry_index) {
    entries_.pop_front();
    --located_entry_count_;
  }
  if (durable_.watermark.sequence != previous_sequence) {
    store_.writer.set_credited_backlog_time(credited_bytes_ > 0 ? get_oldest_undurable_time()
                                                                : std::nullopt);
    durable_advanced_.notify_all();
  }
}

bool LogWriter::locate_pieces(SentEntry& entry, TimePoint now) {
  if (entry.located_count == 0) {
    mark_entry_durable(entry);
  }
  for (; entry.located_count < entry.piece_count; ++entry.located_count) {
    if (const size_t ahead = located_piece_count_ + BlockMap::kPrefetchDistance;
        ahead < pieces_.size()) {
      store_.map.prefetch_sector(pieces_[ahead].buffered.piece.sector);
    }
    PendingPiece& pending = pieces_[located_piece_count_];
    const OperationPiece& piece = pending.buffered.piece;
    // The zero blocks of a write are limited by its size.
    if (piece.kind == OperationKind::Zero && piece.ends_operation && located_piece_count_ == 0 &&
        !unmap_sectors(piece)) {
      return false;
    }
    ++located_piece_count_;
    pending.location = entry.stored->location;
    pending.location.offset += entry.header_bytes + entry.located_payload_bytes;
    entry.located_payload_bytes += pending.buffered.payload.size();
    if (piece.ends_operation) {
      latest_lag_ = now - pending.append_time;
      lag_histogram_.record_lag(pending.has_credit ? latest_lag_ : 0ns);
      apply_first_operation();
    }
  }
  durable_.write_unix_us = entry.write_unix_us;
  return true;
}

// Reads find the zeroing among the pending pieces until it is complete.
bool LogWriter::unmap_sectors(const OperationPiece& piece) {
  while (unmapped_sector_count_ < piece.sector_count) {
    if (unmap_work_.must_wait()) {
      return false;
    }
    const uint64_t sector = piece.sector + unmapped_sector_count_;
    const uint32_t sector_count = std::min<uint64_t>(piece.sector_count - unmapped_sector_count_,
                                                     kPageSectors - (sector % kPageSectors));
    if (const MapPage* page = store_.map.find_page(sector / kPageSectors)) {
      unmap_work_.add_cost(kFragmentCost *
                           std::min<uint64_t>(sector_count, page->fragments.size() + 1));
    }
    store_.map.assign(sector, sector_count, std::nullopt);
    unmapped_sector_count_ += sector_count;
  }
  return true;
}

// The guest's other volumes wait for its flushes to be stored, and need not wait for the map.
void LogWriter::advance_stored_epoch() {
  const uint64_t previous_epoch = get_durable_epoch();
  for (size_t index = located_entry_count_; is_entry_ready(index); ++index) {
    stored_epoch_ = entries_[index].epoch;
  }
  if (stored_epoch_ > previous_epoch) {
    durable_advanced_.notify_all();
  }
}

// `entry` is the first one that is not located. Its last operation may continue in the next.
void LogWriter::mark_entry_durable(const SentEntry& entry) {
  const OperationPiece& last = pieces_[located_piece_count_ + entry.piece_count - 1].buffered.piece;
  buffer_.set_durable_sequence(last.ends_operation ? last.sequence : last.sequence - 1);
}

void LogWriter::apply_first_operation() {
  for (; located_piece_count_ > 0; --located_piece_count_) {
    const PendingPiece& pending = pieces_.front();
    const OperationPiece& piece = pending.buffered.piece;
    if (std::exchange(unmapped_sector_count_, 0) == 0) {
      store_.map.apply_piece(piece, pending.location);
    }
    if (indexed_piece_count_ > 0) {
      pending_index_.remove(piece);
      --indexed_piece_count_;
    }
    undurable_bytes_ -= pending.buffered.payload.size();
    undurable_range_bytes_ -= pending.range_bytes;
    credited_bytes_ -=
        std::min(credited_bytes_, pending.buffered.payload.size() + sizeof(OperationPiece));
    advance_position(durable_, piece);
    pieces_.pop_front();
  }
}

}  // namespace firn
