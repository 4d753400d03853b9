/* How a standby of two volumes receives snapshots, and is promoted (src/mirror/standby_*.cc).
 *
 * Each volume is one block. A writer that is descheduled stands for a controller that has lost its
 * leadership, and for a request that is delayed after its sender has given up.
 */
#define WRITER_COUNT 2
#define LAST_SNAPSHOT 2
#define PROMOTER (WRITER_COUNT + 1)
#define SOURCE(snapshot, volume) ((source >> (2 * (snapshot) + (volume))) & 1)
#define IS_COMPLETE(snapshot) (catalog[0] & catalog[1] & (1 << (snapshot)))
#define NEWEST (IS_COMPLETE(2) -> 2 : (IS_COMPLETE(1) -> 1 : 0))

byte source; /* The primary's snapshots. A block may return to an earlier value. */

/* The records. */
byte transfer_id;
bool is_promoting;
byte progress_base, progress_target, progress_mask; /* Never cleared, as after a restore of etcd. */
byte attachment[2];
bool is_deletion_recorded; /* Of the incomplete snapshot. */

/* The disks, and the agents' buffers. */
bit saved[2], current[2];
bit partial[2]; /* The snapshot that the recorded progress names. */
byte catalog[2] = 1;
bool has_incomplete_snapshot; /* The first volume's snapshot 1 of the initial state. */

/* A deletion names a snapshot id, so it does not affect a later snapshot of the same name. */
inline apply_deletion() {
  if
  :: is_deletion_recorded && has_incomplete_snapshot ->
     catalog[0] = catalog[0] & ~2; has_incomplete_snapshot = false
  :: else
  fi
}

/* A promotion that was replaced and then refused. Its claim has the id 0. */
proctype replaced_promoter() {
  atomic {
#ifndef WITHOUT_CLAIM_IN_DELETION
    transfer_id == 0 ->
#endif
    is_deletion_recorded = true
  }
  atomic { apply_deletion() }
}

inline end_attachment(volume) {
  /* The agent may have lost its buffer. */
  if :: saved[volume] = current[volume] :: current[volume] = saved[volume] fi;
  attachment[volume] = 0
}

inline roll_back(volume, snapshot, value) {
#ifdef WITHOUT_CLAIM_IN_ROLLBACK
  attachment[volume] == 0 && (catalog[volume] & (1 << snapshot)) ->
#else
  transfer_id == id && attachment[volume] == 0 && (catalog[volume] & (1 << snapshot)) ->
#endif
  saved[volume] = value; current[volume] = saved[volume]
}

proctype writer(byte id) {
  byte base, target, written_mask, volume;
  bool is_resuming;
  bit start[2];
  atomic {
    !is_promoting ->
    if :: base = 0 :: base = 1 fi;
    if :: base == 0 -> target = 1 :: target = 2 fi;
    transfer_id = id;
#ifndef WITHOUT_DELETION_AT_CLAIM
    apply_deletion();
#endif
    is_resuming = progress_base == base && progress_target == target;
    written_mask = (is_resuming -> progress_mask : 0);
    start[0] = (is_resuming -> partial[0] : SOURCE(base, 0));
    start[1] = (is_resuming -> partial[1] : SOURCE(base, 1))
  }
  for (volume : 0 .. 1) {
    atomic { attachment[volume] <= id -> end_attachment(volume) }
  }
  IS_COMPLETE(base) && target > NEWEST;
  for (volume : 0 .. 1) {
#if defined(WITHOUT_ROLLBACK_TO_PARTIAL)
    if :: is_resuming :: !is_resuming -> atomic { roll_back(volume, base, start[volume]) } fi;
#elif !defined(WITHOUT_ROLLBACK_TO_BASE)
    atomic { roll_back(volume, base, start[volume]); start[volume] = 0 }
#endif
    atomic { transfer_id == id && attachment[volume] == 0 -> attachment[volume] = id }
  }
transfer:
  volume = 0;
  for (volume : 0 .. 1) {
    if
    :: (written_mask & (1 << volume)) || SOURCE(base, volume) == SOURCE(target, volume)
    :: atomic {
#ifndef WITHOUT_ATTACHMENT_IN_WRITE
         attachment[volume] == id &&
#endif
         SOURCE(base, volume) != SOURCE(target, volume) ->
         current[volume] = SOURCE(target, volume)
       }
    fi;
    written_mask = written_mask | (1 << volume);
    if
    :: skip
    :: atomic {
         attachment[0] == id && attachment[1] == id && transfer_id == id ->
         saved[0] = current[0]; saved[1] = current[1]; partial[0] = saved[0]; partial[1] = saved[1];
         progress_base = base; progress_target = target; progress_mask = written_mask
       }
    fi
  }
  for (volume : 0 .. 1) {
    atomic {
#ifdef WITHOUT_ATTACHMENT_IN_SNAPSHOT
      skip;
#else
      attachment[volume] == id ->
#endif
      bool snapshot_is_exact = (catalog[volume] & (1 << target)) || current[volume] == SOURCE(target, volume);
      assert(snapshot_is_exact);
      saved[volume] = current[volume];
      catalog[volume] = catalog[volume] | (1 << target)
    }
#ifdef WITHOUT_TARGET_BEFORE_DELETION
    catalog[volume] = catalog[volume] & ~((1 << target) - 1)
#endif
  }
  transfer_id == id;
  for (volume : 0 .. 1) {
    atomic { attachment[volume] == id -> catalog[volume] = catalog[volume] & ~((1 << target) - 1) }
  }
  if
  :: atomic { target < LAST_SNAPSHOT -> base = target; target++; written_mask = 0; goto transfer }
  :: atomic { else -> base = 0; target = 0; written_mask = 0; is_resuming = false }
  fi
}

proctype promoter() {
  byte id = PROMOTER;
  byte volume, snapshot;
  atomic {
    is_promoting = true; transfer_id = id;
#ifndef WITHOUT_DELETION_AT_CLAIM
    apply_deletion()
#endif
  }
  for (volume : 0 .. 1) {
    atomic { end_attachment(volume) }
  }
  atomic {
    bool standby_has_a_snapshot = (catalog[0] & catalog[1]) != 0;
    assert(standby_has_a_snapshot);
    snapshot = NEWEST
  }
#ifndef WITHOUT_ROLLBACK_AT_PROMOTION
  for (volume : 0 .. 1) {
    atomic { roll_back(volume, snapshot, SOURCE(snapshot, volume)) }
  }
#endif
  /* At any later time. */
  bool promoted_state_is_a_snapshot = current[0] == SOURCE(snapshot, 0) && current[1] == SOURCE(snapshot, 1);
  assert(promoted_state_is_a_snapshot)
}

/* A writer that has stopped for good is no deadlock. */
active proctype idle() {
  do :: timeout od
}

init {
  byte id;
  atomic {
    /* Two bits for each snapshot: 0, 3, 1 and 0, 1, 2. */
    if :: source = 28 :: source = 36 fi;
    /* An earlier writer may have saved the first volume's part of snapshot 1, or committed it. */
    if
    :: progress_target = 1; progress_mask = 1; partial[0] = SOURCE(1, 0);
       saved[0] = partial[0]; current[0] = saved[0]
    :: catalog[0] = 3; has_incomplete_snapshot = true; run replaced_promoter()
    :: skip
    fi;
    run promoter()
  }
  /* Claims are made in the order of their ids. */
  for (id : 1 .. WRITER_COUNT) {
    atomic { transfer_id == id - 1 -> run writer(id) }
  }

}
