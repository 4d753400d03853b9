/* A guest with three volumes continues in another process, by migration or (RESTORE=1) by a save
 * and restore. Writes are atomic here; order.pml checks their steps. Either host can crash in every
 * state, so each admitted write asserts that its dependencies are stored. */
#include "invariants.pml"

#ifndef RESTORE
#define RESTORE 0
#endif
#define REQUEST_COUNT 4
#ifndef WITHOUT_SEAL_REPLY
#define WITHOUT_SEAL_REPLY 0
#endif
#ifndef WITHOUT_SEAL_OF_RELATED
#define WITHOUT_SEAL_OF_RELATED 0
#endif
#ifndef WITHOUT_PUBLISH_BEFORE_SEAL_CHECK
#define WITHOUT_PUBLISH_BEFORE_SEAL_CHECK 0
#endif
#ifndef WITHOUT_SEAL_AFTER_RESTART
#define WITHOUT_SEAL_AFTER_RESTART 0
#endif
#ifndef WITHOUT_DURABLE_FORWARDED_FLUSH
#define WITHOUT_DURABLE_FORWARDED_FLUSH 0
#endif
#ifndef WITHOUT_RELATED_AT_HANDOVER
#define WITHOUT_RELATED_AT_HANDOVER 0
#endif
#ifndef WITHOUT_RELATED_AT_DETACH
#define WITHOUT_RELATED_AT_DETACH 0
#endif
#ifndef WITHOUT_JOIN_WAIT
#define WITHOUT_JOIN_WAIT 0
#endif
#ifndef WITHOUT_JOIN_WAIT_IN_BOTH_RECORDS
#define WITHOUT_JOIN_WAIT_IN_BOTH_RECORDS 0
#endif

/* MOVES: has an incoming attachment, or is detached at the save. UNPLUGGED: only the first process
 * opens it. ADDED: only the second. PLUGGED: stays attached through the save. */
mtype = { MOVES, UNPLUGGED, ADDED, PLUGGED };
mtype role[3];
byte buffered[3], stored[3], seen_flushed[3];
byte old_flushed[3], new_flushed[3]; /* The records of the first and the second process. */
bool has_moved[3], is_connected[3], has_seal_flag[3];
byte seal_stage[3]; /* 1: flag set. 2: record sampled. 3: confirmed. */
byte seal_target[9];
byte location; /* 0: first process. 1: paused. 2: second process. */
byte request_count, flush_stage, flush_volume;
bool is_flush_early;
hidden byte i;

#define IS_OLD_SAVED(w) (old_flushed[w] <= stored[w])
#define ARE_OLD_SAVED ((v == 0 || IS_OLD_SAVED(0)) && (v == 1 || IS_OLD_SAVED(1)) && (v == 2 || IS_OLD_SAVED(2)))
#define IS_NEW_SAVED(w) (w == v || new_flushed[w] <= stored[w])
#define ARE_NEW_SAVED (IS_NEW_SAVED(0) && IS_NEW_SAVED(1) && IS_NEW_SAVED(2))
#define IS_INCOMING(w) (!RESTORE && role[w] == MOVES && !has_moved[w])
#define IS_SEALED(w) (!IS_INCOMING(w) || seal_stage[w] == 3 || WITHOUT_SEAL_REPLY)
#define IS_PEER_SEALED(w) (!is_connected[w] || IS_SEALED(w))
#define HAS_FLAG (WITHOUT_SEAL_OF_RELATED -> has_seal_flag[v] : \
                  (has_seal_flag[0] || has_seal_flag[1] || has_seal_flag[2]))
#define IS_READY(w) (role[w] == UNPLUGGED || role[w] == ADDED || is_connected[w])
#define MAY_ISSUE (request_count < REQUEST_COUNT)
#define AT_OLD (location == 0 && role[v] != ADDED)
#define AT_NEW (location == 2 && is_connected[v])

inline admit_write() {
  for (i : 0 .. 2) { CHECK(dependency_is_saved, i == v || seen_flushed[i] <= stored[i]) }
  buffered[v]++; request_count++
}

proctype run_volume(byte v) {
end:
  do
  :: d_step { stored[v] < buffered[v] -> stored[v]++ }
  :: d_step { MAY_ISSUE && AT_OLD && ARE_OLD_SAVED && !(flush_stage && flush_volume == v) -> admit_write() }
  :: d_step { MAY_ISSUE && AT_OLD && flush_stage == 0 -> request_count++; flush_volume = v; flush_stage = 1;
       if :: WITHOUT_PUBLISH_BEFORE_SEAL_CHECK -> is_flush_early = !HAS_FLAG :: else -> old_flushed[v] = buffered[v] fi }
  :: d_step { flush_stage == 1 && flush_volume == v -> flush_stage = 2;
       if :: WITHOUT_PUBLISH_BEFORE_SEAL_CHECK -> old_flushed[v] = buffered[v] :: else -> is_flush_early = !HAS_FLAG fi }
  :: d_step { flush_stage == 2 && flush_volume == v && (is_flush_early || stored[v] == buffered[v]) ->
       seen_flushed[v] = buffered[v]; flush_stage = 0; flush_volume = 0; is_flush_early = false }
  /* Seal: set the flag, sample the record, reply when the sample is saved. */
  :: d_step { IS_INCOMING(v) && seal_stage[v] == 0 -> has_seal_flag[v] = true; seal_stage[v] = 1 }
  :: d_step { seal_stage[v] == 1 -> seal_stage[v] = 2;
       for (i : 0 .. 2) { seal_target[3 * v + i] = (WITHOUT_SEAL_OF_RELATED && i != v -> 0 : old_flushed[i]) }; skip }
  :: d_step { seal_stage[v] == 2 && seal_target[3 * v] <= stored[0] && seal_target[3 * v + 1] <= stored[1] &&
              seal_target[3 * v + 2] <= stored[2] ->
       seal_stage[v] = 3; for (i : 0 .. 2) { seal_target[3 * v + i] = 0 }; skip }
  :: d_step { WITHOUT_SEAL_AFTER_RESTART && has_seal_flag[v] -> has_seal_flag[v] = false }
  /* The second process opens its volumes one at a time. */
  :: d_step { !is_connected[v] && role[v] != UNPLUGGED &&
              (!RESTORE || (location != 0 && (role[v] != MOVES || has_moved[v]))) &&
              (role[v] != PLUGGED || (ARE_OLD_SAVED && IS_OLD_SAVED(v)) ||
               WITHOUT_JOIN_WAIT || WITHOUT_JOIN_WAIT_IN_BOTH_RECORDS) &&
              (!(is_connected[0] || is_connected[1] || is_connected[2]) ||
               (IS_SEALED(v) && IS_PEER_SEALED(0) && IS_PEER_SEALED(1) && IS_PEER_SEALED(2))) ->
       is_connected[v] = true;
       if :: role[v] == PLUGGED && WITHOUT_JOIN_WAIT_IN_BOTH_RECORDS -> new_flushed[v] = old_flushed[v] :: else fi }
  /* Handover, or a detach that is restorable. */
  :: d_step { role[v] == MOVES && !has_moved[v] && location != 0 && stored[v] == buffered[v] &&
              (ARE_OLD_SAVED || WITHOUT_RELATED_AT_HANDOVER || WITHOUT_RELATED_AT_DETACH) ->
       has_moved[v] = true; has_seal_flag[v] = false }
  :: d_step { MAY_ISSUE && AT_NEW && IS_INCOMING(v) && (stored[v] == buffered[v] || WITHOUT_DURABLE_FORWARDED_FLUSH) ->
       request_count++; seen_flushed[v] = buffered[v] }
  :: d_step { MAY_ISSUE && AT_NEW && !IS_INCOMING(v) ->
       request_count++; new_flushed[v] = buffered[v]; seen_flushed[v] = buffered[v] }
  :: d_step { MAY_ISSUE && AT_NEW && !IS_INCOMING(v) && ARE_NEW_SAVED &&
              (role[v] != PLUGGED || ARE_OLD_SAVED || !WITHOUT_JOIN_WAIT_IN_BOTH_RECORDS) -> admit_write() }
  :: d_step { v == 0 && location == 0 && flush_stage == 0 -> location = 1 }
  :: d_step { v == 0 && location == 1 && IS_READY(0) && IS_READY(1) && IS_READY(2) -> location = 2 }
  od
}

init {
  byte v;
  atomic {
    for (v : 0 .. 2) {
      if :: role[v] = MOVES
         :: RESTORE -> role[v] = PLUGGED
         :: v > 0 -> role[v] = UNPLUGGED
         :: v > 0 -> role[v] = ADDED
      fi
    }
    for (v : 0 .. 2) { run run_volume(v) }
  }
}
