// Moves a serving attachment to a new generation, whose extent and checkpoint counters start again,
// and which uses the columns that the volume has gained.
// It is a resume from the write buffer, as after a restart, except that clients stay connected.
#include <spdlog/spdlog.h>

#include "agent/attachment_manager.h"
#include "rpc/backpressure_reason.h"
#include "volume/recovery/map_preloader.h"

namespace firn {
namespace {

// After this time the attachment serves again, and the renewal is repeated later.
constexpr Duration kQuiescenceTimeout = 1s;
constexpr Duration kRequestPollInterval = 1ms;
// Without the checkpoint, the resume replays the log.
constexpr Duration kCheckpointTimeout = 2s;
constexpr Duration kRenewalRetryInterval = 5s;

Task<Result<void>> wait_until_quiescent(Clock& clock, Volume& volume) {
  while (volume.has_queries()) {
    co_await clock.sleep_for(kRequestPollInterval);
  }
  co_return co_await volume.drain();
}

// A full store refuses this transaction. Any other fails its comparison, and changes nothing.
Task<bool> accepts_changes(MetadataStore& store, VolumeRecord record) {
  const Result<Revision> revision =
      co_await store.compare_and_swap(get_record_key<VolumeRecord>(record.name),
                                      std::numeric_limits<int64_t>::max(), encode_record(record));
  co_return has_error_code(revision, ErrorCode::Conflict);
}

// Keeps the retry interval from delaying the destruction of an attachment that has ended.
Task<Result<void>> wait_for_failure(Volume& volume) {
  co_await volume.wait_for_failure();
  co_return volume.check_health();
}

}  // namespace

Task<> AttachmentManager::renew_when_due(std::string name, std::shared_ptr<Attachment> attachment) {
  co_await attachment->get_volume().wait_for_renewal();
  while (attachment->get_volume().check_health()) {
    const SlotReference slot(*this, name);
    if (co_await end_generation(name, *slot, *attachment)) {
      const BufferDirectory::File file{name, attachment->get_record().id};
      // Releases the lock of the write buffer.
      attachment.reset();
      co_await resume_until_settled(name);
      if (!slot->attachment || slot->attachment->get_record().id != file.attachment_id) {
        if (slot->renewal.attachment_id == file.attachment_id) {
          slot->renewal = {};
        }
        co_await buffers_.remove_file_if_ended(file);
      }
      co_return;
    }
    co_await run_with_timeout(environment_.runtime, kRenewalRetryInterval,
                              wait_for_failure(attachment->get_volume()));
  }
}

Task<bool> AttachmentManager::end_generation(std::string name, Slot& slot, Attachment& attachment) {
  Runtime& runtime = environment_.runtime;
  Volume& volume = attachment.get_volume();
  // The resume needs the metadata store and every column, which the current writer does not.
  const Result<VolumeRecord> record = co_await get_volume(environment_.metadata, name);
  bool can_resume = false;
  if (record) {
    can_resume = co_await probe_disks(environment_, *record);
  }
  if (can_resume) {
    can_resume = co_await accepts_changes(environment_.metadata, *record);
  }
  const Semaphore::Permit permit = co_await slot.mutex.acquire();
  if (!record || record->is_outdated || slot.attachment.get() != &attachment) {
    co_return false;
  }
  if (volume.is_generation_exhausted() ||
      (can_resume && volume.get_status().whole_column_count == volume.get_column_count())) {
    attachment.set_suspended(true);
    const Result<void> quiescent = co_await run_with_timeout(runtime, kQuiescenceTimeout,
                                                             wait_until_quiescent(runtime, volume));
    // Writes that wait for space, which may be on the new columns, do not hold the renewal back.
    const bool is_out_of_space =
        volume.get_status().backpressure_reason == get_reason_name(BackpressureReason::ClusterFull);
    if (quiescent) {
      co_await volume.write_handover_checkpoint(kCheckpointTimeout);
    }
    if (slot.attachment.get() != &attachment) {
      co_return false;
    }
    const bool keeps_clients = (quiescent || is_out_of_space || volume.is_generation_exhausted()) &&
                               volume.check_health() && attachment.is_serving() &&
                               !volume.has_queries();
    if (volume.is_generation_exhausted() || keeps_clients) {
      spdlog::info("volume {}: renewing generation {}: keeps_clients={}", name, record->generation,
                   keeps_clients);
      slot.renewal = {.attachment_id = attachment.get_record().id,
                      .sweep_state = volume.get_sweep_state()};
      if (keeps_clients) {
        slot.renewal.endpoint = attachment.take_endpoint();
        slot.renewal.endpoint->release_device();
      }
      slot.attachment.reset();
      slot.resume_error = {ErrorCode::Unavailable, "a new generation is starting"};
      attachment.stop_serving();
      volume.interrupt_operations(
          {ErrorCode::Unavailable, fmt::format("volume {} is starting a new generation", name)});
      while (keeps_clients && volume.has_requests()) {
        co_await runtime.sleep_for(kRequestPollInterval);
      }
      co_return true;
    }
    attachment.set_suspended(false);
  }
  co_return false;
}

}  // namespace firn
