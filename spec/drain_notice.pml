/* A forced attach whose agent cannot reach the owner leaves a notice at the disks. The owner then
 * acknowledges only stored writes, and reports when the earlier ones are stored. One disk stands for
 * a member of each column; all clocks advance in common ticks. Run check_model.py to verify it. */

#define LEASE_TICKS 2
#define NOTICE_TICKS 3   /* The lifetime of a notice at the disk. */
#define FENCE_TICKS 2    /* The longest time from the end of the wait to the fence. */
#define LATE_TICKS (NOTICE_TICKS + FENCE_TICKS + 1)
#define TIMEOUT_TICKS 4  /* The successor's wait without progress. */
#define NOTICE_COUNT 2
#define WRITE_COUNT 3
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

bool is_connected = true; /* The owner has run, and reached the disk within its lease, throughout. */
byte appended_count;
byte early_count;         /* The writes up to this one may be acknowledged and not stored. */
byte stored_count;
byte late_ticks;
byte seen_notice_id;
byte report_id;           /* The notice of a report in flight, which says that all is saved. */

byte silence;
byte notice_id;
byte notice_ticks;
bool is_reported;
bool is_fenced;

mtype = {idle, waiting, fencing};
mtype phase = idle;
byte phase_ticks;
bool has_timed_out;
bool acknowledged_writes_survive = true;

inline receive_reply() {
  silence = 0;
  if :: notice_ticks > 0 -> seen_notice_id = notice_id; late_ticks = LATE_TICKS :: else fi
}

active proctype owner() {
end:
  do
  :: d_step {
       is_connected && !is_fenced && appended_count < WRITE_COUNT ->
       appended_count++;
#ifdef WITHOUT_LATE_ACKNOWLEDGEMENT
       early_count = appended_count
#else
       early_count = (late_ticks == 0 -> appended_count : early_count)
#endif
     }
  :: d_step {
       is_connected && !is_fenced && stored_count < appended_count ->
       /* Only the acknowledged writes are progress, so a guest cannot extend the wait for ever. */
       phase_ticks = (phase == waiting && late_ticks > 0 && stored_count < early_count -> 0 : phase_ticks);
       stored_count++;
       receive_reply()
     }
  :: d_step { is_connected && !is_fenced -> receive_reply() }
  :: d_step {
#ifndef WITHOUT_SAVE_BEFORE_REPORT
       stored_count >= early_count &&
#endif
       is_connected && late_ticks > 0 -> report_id = seen_notice_id
     }
  :: d_step { /* It restarts while the notice lasts, and its own fence has a reply. */
       is_connected && !is_fenced && notice_ticks > 0 ->
       late_ticks = 0;
#ifndef WITHOUT_NOTICE_IN_FENCE_REPLY
       receive_reply()
#endif
     }
  :: is_connected = false
  od
}

active proctype disk_and_successor() {
end:
  do
  :: d_step { /* A report arrives, after any delay. */
       report_id != 0 ->
#ifdef WITHOUT_NOTICE_ID
       is_reported = true;
#else
       is_reported = is_reported || report_id == notice_id;
#endif
       report_id = 0
     }
  :: d_step {
       phase == idle && !is_fenced && (notice_ticks > 0 || notice_id < NOTICE_COUNT) ->
       if :: notice_ticks == 0 -> notice_id++; notice_ticks = NOTICE_TICKS; is_reported = false :: else fi;
       phase = waiting;
       phase_ticks = 0
     }
  :: d_step { phase == waiting -> phase = idle; phase_ticks = 0 } /* It is abandoned, or polls again. */
  :: d_step {
       phase == waiting && ((is_reported && notice_ticks > 0) || phase_ticks == TIMEOUT_TICKS ||
#ifdef WITHOUT_LEASE_OF_SILENCE
                            silence >= LEASE_TICKS - 1) ->
#else
                            silence >= LEASE_TICKS) ->
#endif
       has_timed_out = phase_ticks == TIMEOUT_TICKS;
       phase = fencing;
       phase_ticks = 0
     }
  :: d_step {
       phase == fencing ->
       is_fenced = true;
       phase = idle;
       acknowledged_writes_survive = !is_connected || has_timed_out || stored_count >= early_count;
       assert(acknowledged_writes_survive)
     }
  :: d_step {
       !is_fenced && !(is_connected && silence == LEASE_TICKS - 1) &&
           !(phase == waiting && phase_ticks == TIMEOUT_TICKS) &&
           !(phase == fencing && phase_ticks == FENCE_TICKS) ->
       silence = MIN(silence + 1, LEASE_TICKS);
       phase_ticks = (phase == idle -> 0 : phase_ticks + 1);
       DECREMENT(notice_ticks);
       DECREMENT(late_ticks)
     }
  od
}
