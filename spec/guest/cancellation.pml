/* A guest arrives on a destination whose incoming attachment is cancelled, and writes to another
 * volume there. QEMU's migration does not know of the cancellation, so the source's guest can flush
 * after it, and arrive later. */
#include "invariants.pml"

#ifndef WITHOUT_SAVE_AFTER_CLOSE
#define WITHOUT_SAVE_AFTER_CLOSE 0
#endif
#ifndef WITHOUT_SAVE_AFTER_CUT
#define WITHOUT_SAVE_AFTER_CUT 0
#endif
#ifndef WITHOUT_REPEATED_SAVE
#define WITHOUT_REPEATED_SAVE 0
#endif
#ifndef WITHOUT_SEAL_LEASE
#define WITHOUT_SEAL_LEASE 0
#endif
#ifndef WITHOUT_GROUP_SAVE
#define WITHOUT_GROUP_SAVE 0
#endif
#ifndef WITHOUT_GROUP_AFTER_EXIT
#define WITHOUT_GROUP_AFTER_EXIT 0
#endif
#ifndef WITHOUT_GROUP_END
#define WITHOUT_GROUP_END 0
#endif
#ifndef WITHOUT_GROUP_UNTIL_DETACH
#define WITHOUT_GROUP_UNTIL_DETACH 0
#endif
#ifndef WITHOUT_SAVE_AFTER_PARTIAL_SEAL
#define WITHOUT_SAVE_AFTER_PARTIAL_SEAL 0
#endif
#ifndef WITHOUT_SAVE_OF_SOURCE_HOST
#define WITHOUT_SAVE_OF_SOURCE_HOST 0
#endif
#ifndef WITHOUT_RESTORABLE_END
#define WITHOUT_RESTORABLE_END 0
#endif
/* The flushes are those of an unplugged volume, and the source has release 77667fd. Its seal and its
 * saves then omit them, and only a sync of its host's volumes covers them. */
#ifndef EARLIER_SOURCE
#define EARLIER_SOURCE 0
#endif
#define FLUSH_COUNT 2

/* The destination's connection to the incoming attachment. Its process closes it only after the
 * guest has arrived, and its agent cuts it when it learns of the cancellation. */
mtype = { OPEN, CLOSED, CUT };
mtype connection = OPEN;
byte flushed, stored, seen_flushed; /* Of the source. */
byte flush_stage, arrived_seen_flushed;
bool has_seal_flag, is_cancelled, is_source_lost, has_arrived;
bool has_source_ended, is_end_saved; /* A detach that saves the migrating volume. */
bool is_lease_expired; /* The destination trusts a seal only briefly after it has read etcd. */
byte seal_stage, seal_target; /* 1: flag set. 2: sampled. 3: confirmed. */
bool has_other_volume;
byte save_stage, save_target; /* 1: requested. 2: sampled. 3: confirmed. */
/* With GROUP, a second process of the guest writes, and the first can exit after the cut. */
bool has_first_exited;
bool is_writer_connected;
bool is_other_detached; /* Until then, a further process of the guest can connect to it. */
bool has_group = true; /* Of the incoming attachment's slot. */

#define IS_SEALED (seal_stage == 3)
#define HAS_LEASE (IS_SEALED && !is_lease_expired)
#define IS_PARTIAL (EARLIER_SOURCE && !WITHOUT_SAVE_AFTER_PARTIAL_SEAL)
#define FIRST_OWES_SAVE (!is_end_saved && \
                         ((connection == CLOSED && (!IS_SEALED || IS_PARTIAL) && !WITHOUT_SAVE_AFTER_CLOSE) || \
                          (connection == CUT && !WITHOUT_SAVE_AFTER_CUT) || \
                          (connection == OPEN && (is_lease_expired || IS_PARTIAL))))
#ifdef GROUP
#define OWES_SAVE (FIRST_OWES_SAVE && has_group && !WITHOUT_GROUP_SAVE)
#else
#define OWES_SAVE FIRST_OWES_SAVE
#endif
/* As in GuestTable::collect_ended_slots(): the group has no live slot. */
#define IS_GROUP_UNNEEDED (has_first_exited && !WITHOUT_GROUP_END && \
                           (is_other_detached || (WITHOUT_GROUP_AFTER_EXIT && has_other_volume) || \
                            (WITHOUT_GROUP_UNTIL_DETACH && has_other_volume && !is_writer_connected)))

active proctype run_source() {
end:
  do
  :: d_step { !has_arrived && !is_source_lost && !has_source_ended && flush_stage == 0 && flushed < FLUSH_COUNT -> flushed++; flush_stage = 1 }
  :: d_step { flush_stage == 1 && (!has_seal_flag || EARLIER_SOURCE || stored == flushed) -> seen_flushed = flushed; flush_stage = 0 }
  :: d_step { !is_source_lost && stored < flushed -> stored++ }
  :: d_step { !is_source_lost -> is_source_lost = true }
  :: d_step { !is_cancelled -> is_cancelled = true } /* In etcd, perhaps without the destination's agent. */
  :: d_step { has_seal_flag && is_cancelled && (is_lease_expired || WITHOUT_SEAL_LEASE) -> has_seal_flag = false }
  :: d_step { !is_source_lost && seal_stage == 0 && !is_cancelled && connection == OPEN -> has_seal_flag = true; seal_stage = 1 }
  :: d_step { seal_stage == 1 -> seal_target = (EARLIER_SOURCE -> 0 : flushed); seal_stage = 2 }
  :: d_step { seal_stage == 2 && stored >= seal_target && connection == OPEN -> seal_stage = 3 }
  :: d_step { is_cancelled && !has_source_ended && flush_stage == 0 -> has_source_ended = true;
       is_end_saved = stored == flushed || WITHOUT_RESTORABLE_END }
  :: d_step { save_stage == 1 && !has_source_ended ->
       save_target = (EARLIER_SOURCE && WITHOUT_SAVE_OF_SOURCE_HOST -> 0 : flushed); save_stage = 2 }
  :: d_step { save_stage == 2 && stored >= save_target -> save_stage = 3 }
  od
}

active proctype run_destination() {
end:
  do
  :: d_step { !has_arrived && flush_stage == 0 -> has_arrived = true; arrived_seen_flushed = seen_flushed }
  :: d_step { connection == OPEN && has_arrived -> connection = CLOSED; seal_stage = (HAS_LEASE -> 3 : 0) }
  :: d_step { !is_lease_expired -> is_lease_expired = true }
  :: d_step { is_lease_expired && !is_cancelled -> is_lease_expired = false }
  :: d_step { connection == OPEN && is_cancelled -> connection = CUT }
  :: d_step { !has_other_volume && (connection != OPEN || HAS_LEASE) -> has_other_volume = true }
  /* Each write requests its own save, so that request follows the guest's arrival. */
  :: d_step { save_stage == 0 && OWES_SAVE && (has_arrived || connection == CLOSED || WITHOUT_REPEATED_SAVE) -> save_stage = 1 }
#ifdef GROUP
  :: d_step { connection == CUT && !has_first_exited -> has_first_exited = true }
  :: d_step { has_other_volume && !is_other_detached -> is_writer_connected = !is_writer_connected }
  :: d_step { has_other_volume && !is_other_detached && !is_writer_connected -> is_other_detached = true }
  :: d_step { has_group && IS_GROUP_UNNEEDED -> has_group = false }
  /* A later guest's attachment collects ended slots before it adds its own. */
  :: d_step { has_first_exited && is_other_detached -> has_group = has_group && !IS_GROUP_UNNEEDED;
       CHECK(later_guest_is_independent, !OWES_SAVE) }
#else
  :: d_step { has_other_volume && !is_writer_connected -> is_writer_connected = true }
#endif
  :: d_step { has_arrived && is_writer_connected && (!OWES_SAVE || save_stage == 3) ->
       CHECK(dependency_is_saved, arrived_seen_flushed <= stored) }
  od
}
