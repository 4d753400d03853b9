/* A column is copied from one proven member, its survivor. Run check_model.py to verify it.
 *
 * Generation 1 has one write, and generation 2 one recovery. No step is forced, so any member may
 * be silent and return, and the first writer may be stale. One fault occurs: disk 0 returns to its
 * initial image, with or without a reopening, or etcd returns to its initial state.
 *
 * Firn promotes the copy only after it has a second source. WITHOUT_SECOND_SOURCE promotes it at
 * once, which shows that the copy is complete unless etcd is old. */

#define REPLICAS_PER_COLUMN 4
#include "state.pml"

#define FAULTY_DISK 0
#define HAS_WRITE(r) (replicas[r].record_set != 0)
#define OTHER_MEMBERS(r) (WRITE_SET(replicas[r].state) & ~BIT(r))
#define IS_SAME_MEMBERSHIP(left, right) \
  (left.version == right.version && left.active_set == right.active_set && \
   left.joining_set == right.joining_set)
/* A replica also rejects other members in its own version. */
#define ADMITS(r, request_state) \
  (!IS_OLDER(request_state, replicas[r].state) && \
   (IS_OLDER(replicas[r].state, request_state) || \
    IS_SAME_MEMBERSHIP(request_state, replicas[r].state)))

#define etcd metadata[0]
#define SERVER_COUNT 5 /* Disk r is on server r. */
/* Only the servers of the other two members have seen what an older etcd lacks. */
#define NEWER_SERVER_SET 6

bool has_fault, is_etcd_old, is_reopened, is_unproven;
bool has_invalid_block; /* FAULTY_DISK lists the write, but its device lacks it. */
ColumnState saved_state; /* What the server of FAULTY_DISK keeps outside that disk. */
bool is_write_saved, has_served, is_write_served;
hidden byte saved_data_survives, stale_writer_saves_nothing, holder_set;

#define IS_READABLE(r) (HAS_WRITE(r) && !(r == FAULTY_DISK && has_invalid_block))
#define INCARNATION(r) (r == FAULTY_DISK && is_reopened)

inline set_initial_state(target) {
  target.generation = 1;
  target.version = 0;
  target.active_set = INITIAL_ACTIVE_SET;
  target.joining_set = 0
}

/* The writer of generation 1. */

ColumnState writer_state;
byte append_reply_set;

inline send_append(r) {
  d_step {
    !is_write_saved && CONTAINS(WRITE_SET(writer_state) & ~append_reply_set, r) &&
        ADMITS(r, writer_state);
    assign_state(replicas[r].state, writer_state);
    replicas[r].record_set = 1;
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
}

inline adopt_membership() {
  d_step {
    !is_write_saved && etcd.generation == 1 && IS_OLDER(writer_state, etcd);
    assign_state(writer_state, etcd);
    append_reply_set = 0
  }
}

/* The recovery of generation 2. It fences and lists in one request. */

ColumnState recovery_state;
byte recovery_reply_set;
bool is_write_listed;

inline claim_generation() {
  d_step { GENERATION_COUNT == 2 && etcd.generation == 1; etcd.generation = 2 }
}

inline read_record() {
  d_step {
    !has_served && etcd.generation == 2 && IS_OLDER(recovery_state, etcd);
    assign_state(recovery_state, etcd);
    recovery_reply_set = 0;
    is_write_listed = false
  }
}

inline send_fence(r) {
  d_step {
    CONTAINS(WRITE_SET(recovery_state) & ~recovery_reply_set, r) && ADMITS(r, recovery_state);
    assign_state(replicas[r].state, recovery_state);
    recovery_reply_set = recovery_reply_set | BIT(r);
    is_write_listed = is_write_listed || IS_READABLE(r)
  }
}

#ifdef WITHOUT_RECOVERY_AFTER_COPY
#define HAS_RECOVERY_QUORUM \
  (!is_reopened && !has_invalid_block && (recovery_reply_set & recovery_state.active_set) != 0)
#else
#define HAS_RECOVERY_QUORUM HAS_TWO_ELEMENTS(recovery_reply_set & recovery_state.active_set)
#endif

/* Marks the silent members absent. */
inline finish_recovery() {
  d_step {
    HAS_RECOVERY_QUORUM && IS_SAME_MEMBERSHIP(recovery_state, etcd);
    if
    :: !IS_SUBSET(WRITE_SET(etcd), recovery_reply_set) ->
      etcd.active_set = etcd.active_set & recovery_reply_set;
      etcd.joining_set = etcd.joining_set & recovery_reply_set;
      etcd.version++
    :: else
    fi;
    saved_data_survives = !is_write_saved || is_write_listed;
    assert(saved_data_survives);
    has_served = true;
    is_write_served = is_write_listed;
    is_write_listed = false;
    recovery_reply_set = 0;
    clear_state(recovery_state)
  }
}

/* The controller, and the copy to a joining member. */

mtype = { Idle, Proven, Listed, Copied, Compared };
mtype copy_phase = Idle;
ColumnState copy_state;
byte survivor, confirmed_server_set;
bool proven_incarnation, is_write_required;

#define MAY_CHANGE (change_count < CHANGE_COUNT)

inline clear_copy() {
  copy_phase = Idle;
  clear_state(copy_state);
  survivor = 0;
  confirmed_server_set = 0;
  proven_incarnation = false;
  is_write_required = false
}

inline add_joining_member(r) {
  d_step {
    MAY_CHANGE && etcd.joining_set == 0 && !CONTAINS(etcd.active_set, r);
    commit_membership(0, etcd.active_set, BIT(r))
  }
}

#ifdef WITH_JOINER_REMOVAL
#define REMOVABLE_SET WRITE_SET(etcd)
#else
#define REMOVABLE_SET etcd.active_set
#endif

/* By a writer or the controller. history.pml covers this step in an older etcd. */
inline remove_member(r) {
  d_step {
    MAY_CHANGE && !is_etcd_old && CONTAINS(REMOVABLE_SET, r) && MAY_MARK_ABSENT(etcd, r);
    mark_absent(r)
  }
}

#ifdef WITHOUT_SURVIVOR_PROOF
#define IS_PROVEN(r) true
#else
#define IS_PROVEN(r) !(r == FAULTY_DISK && is_unproven)
#endif

inline prove_survivor(r) {
  d_step {
    etcd.joining_set != 0 && CONTAINS(etcd.active_set, r) && IS_PROVEN(r) && ADMITS(r, etcd) &&
        (copy_phase == Idle || !IS_SAME_MEMBERSHIP(copy_state, etcd));
    clear_copy();
    assign_state(copy_state, etcd);
    assign_state(replicas[r].state, etcd);
#ifndef WITHOUT_SAVED_SURVIVOR_STATE
    if
    :: r == FAULTY_DISK -> assign_state(saved_state, etcd)
    :: else
    fi;
#endif
    survivor = r;
    proven_incarnation = INCARNATION(r);
    copy_phase = Proven
  }
}

#ifdef WITHOUT_SURVIVOR_INCARNATION
#define HAS_PROVEN_INCARNATION true
#else
#define HAS_PROVEN_INCARNATION (proven_incarnation == INCARNATION(survivor))
#endif

inline list_survivor() {
  d_step {
    copy_phase == Proven && HAS_PROVEN_INCARNATION && ADMITS(survivor, copy_state);
    is_write_required = HAS_WRITE(survivor);
    proven_incarnation = false;
    copy_phase = Listed
  }
}

#ifdef WITHOUT_SURVIVOR_BLOCK_CHECK
#define HAS_ALL_BLOCKS true
#else
#define HAS_ALL_BLOCKS (!is_write_required || IS_READABLE(survivor))
#endif

inline fetch_blocks(r) {
  d_step {
    copy_phase == Listed && CONTAINS(copy_state.joining_set, r) && HAS_ALL_BLOCKS &&
        ADMITS(r, copy_state);
    assign_state(replicas[r].state, copy_state);
    replicas[r].record_set = replicas[r].record_set | (is_write_required && IS_READABLE(survivor));
    is_write_required = false;
    copy_phase = Copied
  }
}

#if defined(WITH_OLD_ETCD) && defined(WITHOUT_SECOND_SOURCE)
/* The refuted design: a majority of the servers confirm etcd's history. */
#define COUNT_SERVERS(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
#define IS_HISTORY_CONFIRMED (COUNT_SERVERS(confirmed_server_set) > SERVER_COUNT / 2)
#else
#define IS_HISTORY_CONFIRMED true
#endif

inline confirm_history(s) {
  d_step {
    copy_phase == Copied && !IS_HISTORY_CONFIRMED && !(is_etcd_old && CONTAINS(NEWER_SERVER_SET, s));
    confirmed_server_set = confirmed_server_set | BIT(s)
  }
}

/* The joining member also copies from a second active member. */
inline fetch_from_second_source(r) {
  d_step {
    copy_phase == Copied && r != survivor && CONTAINS(copy_state.active_set, r) &&
        ADMITS(r, copy_state);
    assign_state(replicas[r].state, copy_state);
    for (i : 0 .. REPLICA_COUNT - 1) {
      replicas[i].record_set =
          HAS_WRITE(i) || (CONTAINS(copy_state.joining_set, i) && IS_READABLE(r))
    }
    copy_phase = Compared
  }
}

#ifdef WITHOUT_SECOND_SOURCE
#define PROMOTABLE_PHASE Copied
#else
#define PROMOTABLE_PHASE Compared
#endif

#ifdef WITHOUT_SURVIVOR_VERSION
#define HAS_PROVEN_VERSION (etcd.joining_set == copy_state.joining_set)
#else
#define HAS_PROVEN_VERSION IS_SAME_MEMBERSHIP(etcd, copy_state)
#endif

/* In the worst case, all other members leave at once. The survivor is then the only disk of the
 * previous write set that knows the change. */
inline promote_member() {
  d_step {
    MAY_CHANGE && copy_phase == PROMOTABLE_PHASE && HAS_PROVEN_VERSION && IS_HISTORY_CONFIRMED;
    commit_membership(0, BIT(survivor) | etcd.joining_set, 0);
    clear_copy()
  }
}

/* The faults, and the comparison of a reopened disk. */

#ifdef WITH_OLD_ETCD
inline roll_back_etcd() {
  d_step { !has_fault; has_fault = true; is_etcd_old = true; set_initial_state(etcd); clear_copy() }
}
#else
inline reopen_old_image() {
  d_step {
    !is_reopened;
    has_fault = true;
    is_reopened = true;
    is_unproven = true;
    has_invalid_block = false;
    replicas[FAULTY_DISK].record_set = 0;
    assign_state(replicas[FAULTY_DISK].state, saved_state);
    /* The writer counts no acknowledgement from before a restart that a comparison has shown. */
    append_reply_set = append_reply_set & ~BIT(FAULTY_DISK)
  }
}

inline roll_back_open_device() {
  d_step { !has_fault && HAS_WRITE(FAULTY_DISK); has_fault = true; has_invalid_block = true }
}
#endif

#ifdef WITHOUT_RECORDED_COMPARISON
#define IS_MEMBERSHIP_RECORDED true
#else
#define IS_MEMBERSHIP_RECORDED IS_SAME_MEMBERSHIP(replicas[FAULTY_DISK].state, etcd)
#endif
#define NEEDS_COMPARISON \
  (is_unproven && CONTAINS(replicas[FAULTY_DISK].state.active_set, FAULTY_DISK))
#define MAY_COMPARE(r) \
  (!CONTAINS(OTHER_MEMBERS(FAULTY_DISK), r) || ADMITS(r, replicas[FAULTY_DISK].state))
#define IS_OTHER_ACTIVE(r) (r != FAULTY_DISK && CONTAINS(replicas[FAULTY_DISK].state.active_set, r))
#define IS_LISTED_BY(r) (IS_OTHER_ACTIVE(r) && HAS_WRITE(r))

inline compare_with_one_member(r) {
  d_step {
    NEEDS_COMPARISON && IS_OTHER_ACTIVE(r) && MAY_COMPARE(r) && IS_MEMBERSHIP_RECORDED;
    assign_state(replicas[r].state, replicas[FAULTY_DISK].state);
    replicas[FAULTY_DISK].record_set = HAS_WRITE(FAULTY_DISK) || HAS_WRITE(r);
    is_unproven = false
  }
}

/* Needs no etcd, so its membership may be obsolete. */
inline compare_with_all_members() {
  d_step {
    NEEDS_COMPARISON && MAY_COMPARE(1) && MAY_COMPARE(2) && MAY_COMPARE(3);
    for (i : 1 .. REPLICA_COUNT - 1) {
      if
      :: CONTAINS(OTHER_MEMBERS(FAULTY_DISK), i) ->
        assign_state(replicas[i].state, replicas[FAULTY_DISK].state)
      :: else
      fi
    }
    replicas[FAULTY_DISK].record_set =
        HAS_WRITE(FAULTY_DISK) || IS_LISTED_BY(1) || IS_LISTED_BY(2) || IS_LISTED_BY(3);
    is_unproven = false
  }
}

inline learn_state() {
  d_step {
    is_unproven && IS_OLDER(replicas[FAULTY_DISK].state, etcd);
    assign_state(replicas[FAULTY_DISK].state, etcd)
  }
}

inline check_active_members() {
  holder_set = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    holder_set = holder_set | (IS_READABLE(i) << i)
  }
  saved_data_survives = !is_write_saved || (etcd.active_set & holder_set) != 0;
  assert(saved_data_survives)
}

active proctype run_steps() {
  d_step {
    set_initial_state(etcd);
    set_initial_state(writer_state);
    set_initial_state(saved_state);
    for (i : 0 .. REPLICA_COUNT - 1) {
      set_initial_state(replicas[i].state)
    }
    skip
  }
end:
  do
  :: d_step { check_active_members() }
  FOR_ANY_REPLICA(send_append)
  :: adopt_membership()
  :: claim_generation()
  :: read_record()
  FOR_ANY_REPLICA(send_fence)
  :: finish_recovery()
  FOR_ANY_REPLICA(add_joining_member)
  FOR_ANY_REPLICA(remove_member)
  FOR_ANY_REPLICA(prove_survivor)
  :: list_survivor()
  FOR_ANY_REPLICA(fetch_blocks)
#ifndef WITHOUT_SECOND_SOURCE
  FOR_ANY_REPLICA(fetch_from_second_source)
#endif
  :: promote_member()
#ifdef WITH_OLD_ETCD
  :: roll_back_etcd()
  FOR_ANY_REPLICA(confirm_history)
  :: confirm_history(4)
#else
  :: reopen_old_image()
  :: roll_back_open_device()
  FOR_ANY_REPLICA(compare_with_one_member)
  :: compare_with_all_members()
  :: learn_state()
#endif
  od
}
