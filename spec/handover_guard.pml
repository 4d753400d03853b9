// The end of a migration under libvirt, when the reply to its Finish call may be lost: the
// destination's guest runs, and libvirt resumes the source too. The source's agent asks the guard
// (packaging/libvirt/firn_guests/handover_guard.py) before it hands the volume over.

mtype = { Stopped, Cancelled, Running, Suspended }  // The domain in libvirt's status file.
mtype = { Serving, Asking, Approved, Ended }

mtype status = Stopped
mtype agent_phase = Serving
bool has_incoming = true
bool is_guard_listening = true
bool is_source_running
bool has_source_written  // Since the switchover.

#ifdef WITHOUT_PAUSE_BEFORE_GUARD
#define IS_ANSWERING (agent_phase == Serving || agent_phase == Asking)
#else
#define IS_ANSWERING (agent_phase == Serving)
#endif

active proctype source_libvirt() {
#ifndef WITHOUT_CANCELLED_PHASE
  status = Cancelled
#endif
end:
  do
  :: is_source_running = true
     status = Running
     is_source_running = false  // An operator or an I/O error.
#ifdef WITHOUT_PAUSE_REASON
     status = Stopped
#else
     status = Suspended
#endif
     status = Running
  od
}

active proctype source_guest() {
end:
  atomic { is_source_running && IS_ANSWERING -> has_source_written = true }
}

active proctype service() {
end:
  do
  :: is_guard_listening = !is_guard_listening
  :: is_guard_listening && status == Running -> has_incoming = false
  od
}

active proctype source_agent() {
  bool is_approved, destination_has_current_memory
end:
  do
  :: agent_phase = Asking
#ifdef WITHOUT_GUARD_MARKER
     is_approved = !is_guard_listening || status == Stopped
#else
     is_approved = is_guard_listening && status == Stopped
#endif
     agent_phase = (is_approved -> Approved : Serving)
     if
     :: atomic {
          agent_phase == Approved && has_incoming ->
          agent_phase = Ended
          destination_has_current_memory = !has_source_written
          assert(destination_has_current_memory)
        }
        break
     :: agent_phase = Serving  // A refusal, a cancellation, a timeout or a restart.
     fi
  od
}
