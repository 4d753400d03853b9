/* Member 0 of a column is removed, a write is saved on members 1 and 2, and etcd returns to the time
 * before the removal. Member 0 is then trusted without a second copy: by `declare-lost`, by a
 * witness, or automatically. Member r is a disk of server r. Run check_model.py to verify it. */

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define COUNT_SERVERS(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4) + \
   CONTAINS(set, 5))
#define FOR_ANY_SERVER(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5)
#define WITNESS 1

bool is_removed, is_write_saved, is_rolled_back, is_marked_restored;
byte informed_set; /* These have saved a revision or token from after the removal. */
byte confirmed_set;
bool saved_data_survives = true;

/* An old image of the witness's host takes one server from the intersection of the two quorums. */
#if defined(WITH_OLD_WITNESS) && !defined(WITHOUT_SPARE_SERVER)
#define IS_REMOVAL_SAVED (COUNT_SERVERS(informed_set) > SERVER_COUNT / 2 + 1)
#elif defined(WITHOUT_REMOVAL_MAJORITY) /* The writer continues with half of the servers. */
#define IS_REMOVAL_SAVED (COUNT_SERVERS(informed_set) >= SERVER_COUNT / 2)
#else
#define IS_REMOVAL_SAVED (COUNT_SERVERS(informed_set) > SERVER_COUNT / 2)
#endif

/* Firn's servers save the removal in the background, so it assumes that they do so before etcd is
 * rolled back. WITH_WRITER_WAIT is the design that needs no assumption, and is not built. */
#if defined(WITH_WRITER_WAIT)
#define MAY_SAVE_WRITE IS_REMOVAL_SAVED
#define MAY_ROLL_BACK true
#elif defined(WITHOUT_INFORMED_SERVERS)
#define MAY_SAVE_WRITE true
#define MAY_ROLL_BACK true
#else
#define MAY_SAVE_WRITE true
#define MAY_ROLL_BACK IS_REMOVAL_SAVED
#endif

#ifdef WITHOUT_SURVIVOR_CONFIRMATION
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED (COUNT_SERVERS(confirmed_set) >= (SERVER_COUNT + 1) / 2)
#endif

/* The witness lists the write, unless it is an old image that member 2 has not completed. */
bool is_witness_old, is_witness_compared = true;
#ifdef WITH_WITNESS_LISTING
#define IS_WITNESSED (is_witness_compared && (is_witness_old || !is_write_saved))
#else
#define IS_WITNESSED true
#endif

inline compare_witness(includes_third_member) {
  d_step {
    !is_witness_compared;
    is_witness_compared = true;
    is_witness_old = !includes_third_member
  }
}

inline save_history(s) {
  d_step { s < SERVER_COUNT && is_removed && !is_rolled_back; informed_set = informed_set | BIT(s) }
}

inline confirm_history(s) {
  d_step {
    s < SERVER_COUNT && is_rolled_back;
    is_marked_restored = is_marked_restored || CONTAINS(informed_set, s);
    confirmed_set = confirmed_set | BIT(s)
  }
}

active proctype run_steps() {
end:
  do
  :: d_step { !is_rolled_back; is_removed = true }
  FOR_ANY_SERVER(save_history)
  :: d_step { is_removed && !is_rolled_back && MAY_SAVE_WRITE; is_write_saved = true }
  :: d_step { is_removed && MAY_ROLL_BACK; is_rolled_back = true }
#ifdef WITH_OLD_WITNESS
  :: d_step { is_rolled_back; informed_set = informed_set & ~BIT(WITNESS) }
#endif
#ifdef WITH_WITNESS_LISTING
  :: d_step { is_rolled_back; is_witness_old = true; is_witness_compared = false }
  :: compare_witness(true)
#ifdef WITHOUT_FULL_WITNESS_COMPARISON
  :: compare_witness(false)
#endif
#endif
  FOR_ANY_SERVER(confirm_history)
  :: d_step {
       is_rolled_back && IS_CONFIRMED && IS_WITNESSED && !is_marked_restored;
       saved_data_survives = !is_write_saved;
       assert(saved_data_survives)
     }
  od
}
