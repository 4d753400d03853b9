/* A copy from a survivor is promoted on the evidence of a witness: an active member whose device
 * is down, and whose server still has its index in memory. Run check_model.py to verify it.
 *
 * Generation 1 has one write, and generation 2 one recovery. No step is forced, so any member may
 * be silent and return, and the first writer may be stale. etcd returns once to any earlier state,
 * and no server notices that. survivor.pml covers old images, which concern the survivor's proof. */

#define REPLICAS_PER_COLUMN 4
#include "state.pml"

#define etcd metadata[0]
#define HAS_WRITE(r) (replicas[r].record_set != 0)
#define IS_SAME_MEMBERSHIP(left, right) \
  (left.version == right.version && left.active_set == right.active_set && \
   left.joining_set == right.joining_set)
/* A replica rejects a lower version in any generation, and other members in its own version. */
#define ADMITS(r, request_state) \
  (request_state.generation >= replicas[r].state.generation && \
   (request_state.version > replicas[r].state.version || \
    IS_SAME_MEMBERSHIP(request_state, replicas[r].state)))
#define MAY_CHANGE (change_count < CHANGE_COUNT && !has_served)
/* The disks that may take each role. */
#ifndef SURVIVOR_SET
#define SURVIVOR_SET 1
#endif
#ifndef WITNESS_SET
#define WITNESS_SET 2
#endif
#ifndef TARGET_SET
#define TARGET_SET 8
#endif

ColumnState etcd_snapshot;
bool has_snapshot, is_etcd_old;

bool is_write_saved, has_served, is_write_served;
hidden byte member_index, saved_data_survives, stale_writer_saves_nothing;

/* The controller's evidence ends with each change of the membership. */
mtype = { Idle, Proven, Witnessed, Copied };
mtype copy_phase = Idle;
byte survivor, witness;
byte skip_count; /* The consecutive steps of prepare_promotion() that led to the current version. */

inline clear_copy() {
  copy_phase = Idle;
  survivor = 0;
  witness = 0;
  skip_count = 0
}

inline set_initial_state(target) {
  target.generation = 1;
  target.version = 0;
  target.active_set = INITIAL_ACTIVE_SET;
  target.joining_set = 0
}

/* The writer of generation 1. The device of STALLING_DISK may complete an append at any time. */

#define STALLING_DISK 1
ColumnState writer_state;
byte append_reply_set;
bool has_pending_append, is_reply_awaited;
#define IS_DRAINED(r) (r != STALLING_DISK || !has_pending_append)
#define MAY_APPEND(r) \
  (!is_write_saved && CONTAINS(WRITE_SET(writer_state) & ~append_reply_set, r) && \
   ADMITS(r, writer_state))

inline count_append_reply(r) {
  append_reply_set = append_reply_set | BIT(r);
  if
  :: IS_SUBSET(WRITE_SET(writer_state), append_reply_set) ->
    stale_writer_saves_nothing = !has_served || is_write_served;
    assert(stale_writer_saves_nothing);
    is_write_saved = true;
    append_reply_set = 0;
    clear_state(writer_state)
  :: else
  fi
}

inline send_append(r) {
  d_step {
    MAY_APPEND(r);
    assign_state(replicas[r].state, writer_state);
    if
    :: r == STALLING_DISK && !HAS_WRITE(r) -> has_pending_append = true; is_reply_awaited = true
    :: else -> replicas[r].record_set = 1; count_append_reply(r)
    fi
  }
}

inline complete_pending_append() {
  d_step {
    has_pending_append;
    has_pending_append = false;
    replicas[STALLING_DISK].record_set = 1;
    if
    :: is_reply_awaited && !is_write_saved -> count_append_reply(STALLING_DISK)
    :: else
    fi;
    is_reply_awaited = false
  }
}

inline adopt_membership() {
  d_step {
    !is_write_saved && !is_etcd_old && !has_served && IS_OLDER(writer_state, etcd);
    assign_state(writer_state, etcd);
    append_reply_set = 0;
    is_reply_awaited = false
  }
}

/* The recovery of generation 2 fences and lists two active members, in one step. Only the first
 * writer takes steps afterwards. */

inline recover(first, second) {
  d_step {
    !has_served && IS_SUBSET(BIT(first) | BIT(second), etcd.active_set) &&
        ADMITS(first, etcd) && ADMITS(second, etcd) && IS_DRAINED(first) && IS_DRAINED(second);
    replicas[first].state.generation = 2;
    replicas[second].state.generation = 2;
    has_served = true;
    is_write_served = HAS_WRITE(first) || HAS_WRITE(second);
    saved_data_survives = !is_write_saved || is_write_served;
    assert(saved_data_survives);
    clear_copy();
    clear_state(etcd);
    clear_state(etcd_snapshot);
    has_snapshot = true;
    is_etcd_old = true;
    change_count = 0
  }
}

/* The controller. */

inline add_joining_member(r) {
  d_step {
    MAY_CHANGE && etcd.joining_set == 0 && CONTAINS(TARGET_SET & ~etcd.active_set, r);
    commit_membership(0, etcd.active_set, BIT(r));
    clear_copy()
  }
}

/* By a writer or the controller. */
inline remove_member(r) {
  d_step {
    MAY_CHANGE && CONTAINS(WRITE_SET(etcd), r) && MAY_MARK_ABSENT(etcd, r);
    mark_absent(r);
    clear_copy()
  }
}

inline prove_survivor(r) {
  d_step {
    copy_phase == Idle && etcd.joining_set != 0 && CONTAINS(SURVIVOR_SET & etcd.active_set, r) &&
        ADMITS(r, etcd);
    assign_state(replicas[r].state, etcd);
    survivor = r;
    copy_phase = Proven
  }
}

#ifdef WITHOUT_WITNESS_PENDING_APPENDS
#define IS_LISTED_BY_WITNESS(r) HAS_WRITE(r)
#else
#define IS_LISTED_BY_WITNESS(r) (HAS_WRITE(r) || !IS_DRAINED(r))
#endif

#ifdef WITHOUT_WITNESS_COMPARISON
#define HAS_WITNESS_CONTENT(r) true
#else
#define HAS_WITNESS_CONTENT(r) (HAS_WRITE(survivor) || !IS_LISTED_BY_WITNESS(r))
#endif

/* The witness keeps the state when its device is opened again, because its server saves it. */
inline ask_witness(r) {
  d_step {
    copy_phase == Proven && r != survivor && CONTAINS(WITNESS_SET & etcd.active_set, r) &&
        ADMITS(r, etcd) && HAS_WITNESS_CONTENT(r);
#ifndef WITHOUT_SAVED_WITNESS_STATE
    assign_state(replicas[r].state, etcd);
#endif
    witness = r;
    copy_phase = Witnessed
  }
}

/* A lost history of etcd may have one skip that the witness has not seen, but no second one. */
#if defined(WITHOUT_SECOND_VERSION_SKIP) || defined(WITHOUT_VERSION_MARGIN)
#define SKIP_COUNT 1
#else
#define SKIP_COUNT 2
#endif

/* Lists the survivor after its comparison with the witness. */
inline copy_survivor(r) {
  d_step {
    copy_phase == Witnessed && skip_count == SKIP_COUNT && CONTAINS(etcd.joining_set, r) &&
        ADMITS(r, etcd) && ADMITS(survivor, etcd) && IS_DRAINED(survivor);
    assign_state(replicas[r].state, etcd);
    replicas[r].record_set = HAS_WRITE(r) || HAS_WRITE(survivor);
    copy_phase = Copied
  }
}

/* The third active member leaves, so that it is no quorum with the witness in any later snapshot of
 * etcd. The version exceeds all that a writer may have from a lost history of etcd. */
#ifdef WITHOUT_THIRD_MEMBER_REMOVAL
#define PREPARED_ACTIVE_SET etcd.active_set
#else
#define PREPARED_ACTIVE_SET (BIT(survivor) | BIT(witness))
#endif
#ifdef WITHOUT_VERSION_MARGIN
#define VERSION_MARGIN 0
#else
#define VERSION_MARGIN CHANGE_COUNT
#endif

/* All skips of one promotion count as one change. */
inline prepare_promotion() {
  d_step {
    (MAY_CHANGE || skip_count > 0) && copy_phase == Witnessed && skip_count < SKIP_COUNT;
    change_count = change_count + (skip_count == 0);
    etcd.active_set = PREPARED_ACTIVE_SET;
    etcd.version = etcd.version + 1 + VERSION_MARGIN;
    i = skip_count;
    clear_copy();
    skip_count = i + 1
  }
}

/* In the worst case, the witness leaves at once. */
inline promote_member() {
  d_step {
    MAY_CHANGE && copy_phase == Copied;
    commit_membership(0, BIT(survivor) | etcd.joining_set, 0);
    clear_copy()
  }
}

inline take_snapshot() {
  d_step { !has_snapshot; has_snapshot = true; assign_state(etcd_snapshot, etcd) }
}

inline roll_back_etcd() {
  d_step {
    has_snapshot && !is_etcd_old && !has_served;
    is_etcd_old = true;
    assign_state(etcd, etcd_snapshot);
    clear_state(etcd_snapshot);
    clear_copy()
  }
}

/* A rebuild of the metadata finds two memberships in the highest version that the disks have. The
 * members that stay active must have the write. */
#ifdef WITHOUT_FORK_INTERSECTION
#define MERGED_ACTIVE_SET(left, right) (left.active_set | right.active_set)
#else
#define MERGED_ACTIVE_SET(left, right) (left.active_set & right.active_set)
#endif
#define HAS_HIGHEST_VERSION(r) \
  (replicas[r].state.version >= replicas[0].state.version && \
   replicas[r].state.version >= replicas[1].state.version && \
   replicas[r].state.version >= replicas[2].state.version && \
   replicas[r].state.version >= replicas[3].state.version)

inline check_merged_forks() {
  for (i : 0 .. REPLICA_COUNT - 1) {
    for (j : 0 .. REPLICA_COUNT - 1) {
      for (member_index : 0 .. REPLICA_COUNT - 1) {
        saved_data_survives =
            !is_write_saved || !HAS_HIGHEST_VERSION(i) || !HAS_HIGHEST_VERSION(j) ||
            IS_SAME_MEMBERSHIP(replicas[i].state, replicas[j].state) || HAS_WRITE(member_index) ||
            !CONTAINS(MERGED_ACTIVE_SET(replicas[i].state, replicas[j].state), member_index);
        assert(saved_data_survives)
      }
    }
  }
  skip
}

active proctype run_steps() {
  d_step {
    set_initial_state(etcd);
    set_initial_state(writer_state);
    for (i : 0 .. REPLICA_COUNT - 1) {
      set_initial_state(replicas[i].state)
    }
    skip
  }
end:
  do
  FOR_ANY_REPLICA(send_append)
  :: complete_pending_append()
  :: adopt_membership()
  :: recover(0, 1) :: recover(0, 2) :: recover(0, 3)
  :: recover(1, 2) :: recover(1, 3) :: recover(2, 3)
  FOR_ANY_REPLICA(add_joining_member)
  FOR_ANY_REPLICA(remove_member)
  FOR_ANY_REPLICA(prove_survivor)
  FOR_ANY_REPLICA(ask_witness)
  FOR_ANY_REPLICA(copy_survivor)
  :: prepare_promotion()
  :: promote_member()
#ifdef WITH_REBUILD
  :: d_step { is_write_saved && !has_served; check_merged_forks() }
#endif
  :: take_snapshot()
  :: roll_back_etcd()
  od
}
