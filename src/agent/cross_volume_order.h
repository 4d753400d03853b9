// Orders the writes of a client process across its volumes: no write is admitted on one volume
// while a flush that the process saw complete on another volume is not durable.
//
// A volume acknowledges a flush early only under an EarlyFlush marker, which it keeps only while
// the client has no Writer marker of another volume. A volume admits a client's writes only under
// a Writer marker, and after the EarlyFlush markers of the other volumes are gone. Each side adds
// its marker before it lists the others, so at least one of the two sees the conflict.
//
// The EarlyFlush marker of an attachment that has lost its flushes stays. It holds back the
// client's writes to other volumes, on each connection until the client itself closes that.
//
// The guest of the last client to leave may continue in another process, after a migration or a
// restore. So the attachment remembers such a client until another one writes or migrates. A mere
// connection may be a probe or a reader.
//
// The Connection marker of another volume does not prove that the guest still has that volume: its
// agent may not have seen the close. So whenever a guest may continue elsewhere, a Barrier marker
// makes all other volumes save its early flushes, which count as unsaved until then.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "agent/client_directory.h"
#include "agent/owner_client.h"
#include "volume/volume.h"

namespace firn {

// The state of a client's flushes of the other volumes that it has closed or lost. Worst last.
enum class ClosedVolumeFlushes : uint8_t { Saved, Unsaved, Lost };

// One per attachment. A request counts as one of every connected client. Destroying the object
// leaves the markers, for the next agent process.
class CrossVolumeOrder {
 public:
  CrossVolumeOrder(Runtime& runtime, ClientDirectory directory, const VolumeRecord& volume,
                   AttachmentId attachment_id);

  // Reads the markers of an earlier agent process. Precedes the first connection.
  Result<void> restore_clients();
  // The clients continue those of `source`, and so have seen its flushes complete.
  void set_source(std::shared_ptr<OwnerClient> source) { source_ = std::move(source); }
  // `volume` must stay valid until release_volume(), stop() or destruction.
  void set_volume(Volume& volume);
  // Keeps the markers for the next set_volume().
  void release_volume();
  // For an attachment that has saved everything and accepts no more writes.
  void stop();

  Result<void> add_connection(const std::string& client_id);
  void remove_connection(const std::string& client_id);
  // The client has closed all its connections, whose last requests may wait indefinitely.
  void record_disconnect(const std::string& client_id);
  // A migration continues the clients that are connected at its start, if there are any.
  void record_migration_start();
  // Call it before the agent ends a connection of that client.
  void expect_reconnection(const std::string& client_id) {
    clients_.at(client_id).may_reconnect = true;
  }
  // Counts the running processes, except `client_id`, whose connections the agent has ended and
  // that have not reconnected.
  uint32_t count_absent_clients(const std::string& client_id = {});
  // Fails if those processes leave no connection for `client_id`.
  Result<void> check_free_slot(const std::string& client_id, uint32_t connection_count,
                               uint32_t max_connections);

  // For a stop of the agent. Until the resume, other volumes acknowledge no flush of the current
  // clients early, because a reboot may make this attachment restorable.
  void prepare_agent_stop();
  // For a handover, after which this attachment cannot see its clients leave.
  void add_barriers() { add_barriers(/*includes_connected=*/true); }
  // Restarts the minimum duration of the current barriers, even if no flush is pending.
  void extend_barriers() { last_barrier_time_ = runtime_.get_time(); }
  // For the clients that have not reconnected, and so may have left unnoticed.
  void add_barriers_of_absent_clients() { add_barriers(/*includes_connected=*/false); }

  // The worst state among the current clients and the last that has left. A process that continues
  // their guest learns only of the early flushes of volumes that it opens.
  ClosedVolumeFlushes get_closed_volume_flushes() const;
  bool may_write() const { return may_write_; }
  // Returns when may_write() is true, or there is no volume. One call at a time.
  Task<> wait_until_writable();
  // Call it just before a flush or a FUA write starts on the volume or the source. Returns
  // whether it may be acknowledged before it is durable.
  bool prepare_flush();
  // Removes the EarlyFlush markers now if every acknowledged flush is durable.
  void remove_markers_of_saved_flushes();
  // Removes them for a paused and drained volume, whose queued flushes then wait for durability.
  void remove_markers_after_drain();
  // For a cancelled incoming attachment. Keeps the markers of clients that have flushed, or write
  // to other volumes.
  void remove_markers_of_closed_clients();

  // Whether wait_until_writable() is in progress.
  bool is_write_waiting() const { return is_write_waiting_; }
  // Whether flushes wait because a client also writes to another volume.
  bool has_multi_volume_client() const;

 private:
  struct Client {
    uint32_t connection_count = 0;
    // The agent has ended the connection. QEMU reconnects only at its next request.
    bool may_reconnect = false;
    bool is_retained = false;  // It was the last to leave, with early flushes of another volume.
    bool has_connection_marker = false;
    bool has_early_flush_marker = false;
    bool has_writer_marker = false;
    bool has_barrier = false;  // Also true if the marker could not be created.
    bool may_write = false;
    bool may_have_flushed = true;         // False from its first marker until a flush.
    std::optional<uint64_t> final_epoch;  // Covers its flushes, while it has no connection.
  };

  ClientMarker make_marker(MarkerKind kind) const { return {volume_id_, attachment_id_, kind}; }
  // Also true if the markers cannot be listed.
  bool has_foreign_marker(const std::string& client_id, MarkerKind kind) const;
  // Whether other volumes require that the client's flushes of this one wait for durability.
  bool requires_durable_flushes(const std::string& client_id) const;
  // Whether an attachment of another volume that has not ended may lack the client's flushes.
  bool has_pending_flushes(const std::string& client_id) const;
  // Whether a volume that the client has closed or lost may lack its flushes. During a barrier,
  // every other volume counts as closed.
  bool depends_on_closed_volume(const std::string& client_id, const Client& client) const;
  // Does nothing without pending flushes, or without a volume: set_volume() then adds it.
  void add_barrier(const std::string& client_id, Client& client);
  void add_barrier_marker(const std::string& client_id, Client& client);
  void add_barriers(bool includes_connected);
  // Runs while a client has a barrier.
  Task<> remove_completed_barriers();
  // Whether another volume has certainly ended without confirming the client's flushes.
  bool has_lost_flush(const std::string& client_id, const Client& client) const;
  // Precedes the removal of the Connection marker, by which other attachments report a loss.
  void retain_client(const std::string& client_id, Client& client);
  void release_retained_client(const std::string& client_id, Client& client);
  void release_retained_clients();
  // Releases `client_id`, and the other retained clients that depend on no closed volume.
  void release_independent_clients(const std::string& client_id);
  Result<void> add_connection_markers(const std::string& client_id, Client& client);
  // For a connection that the client itself opens or closes.
  Result<void> remove_ended_markers(const std::string& client_id, bool is_connecting);
  bool try_permit_writes(const std::string& client_id, Client& client);
  bool try_permit_early_flushes(const std::string& client_id, Client& client);
  Result<void> add_early_flush_marker(const std::string& client_id, Client& client);
  void remove_early_flush_markers();
  // The flushes of other clients can keep the volume from becoming idle.
  void remove_markers_of_saved_clients();
  // Removes the clients that have left, and recomputes `may_write_`.
  void update_clients();
  Task<> release_early_flush_markers();
  Task<> expire_writer_markers();
  bool has_connection() const;
  bool is_idle() const;
  bool has_saved_all_flushes() const;
  Task<Result<void>> wait_for_acknowledged_flushes();

  Runtime& runtime_;
  ClientDirectory directory_;
  std::string volume_name_;
  VolumeId volume_id_;
  AttachmentId attachment_id_;
  // At most one of these two is set.
  std::shared_ptr<OwnerClient> source_;
  Volume* volume_ = nullptr;
  std::map<std::string, Client> clients_;
  bool may_write_ = true;
  bool is_write_waiting_ = false;
  bool is_releasing_ = false;  // No marker is added or used until the current ones are removed.
  TimePoint last_flush_time_ = TimePoint::min();
  TimePoint last_barrier_time_ = TimePoint::min();
  TaskScope barrier_task_;
  TaskScope release_task_;
  TaskScope expiry_task_;
};

}  // namespace firn
