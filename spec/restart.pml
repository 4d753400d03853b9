/* A writer whose column has left two lost members, and whose third member's host returns to an old
 * image. No disk then rejects the writer. Run check_model.py to verify it. */

#define ALL_MEMBERS 7
#define SURVIVOR 0
#define LOST_MEMBERS 6
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define FOR_ANY_MEMBER(step) :: step(0) :: step(1) :: step(2)

byte declared_set;         /* Declared lost, so etcd has a later membership. */
bool is_replaced;          /* A successor has served. */
bool survivor_rejects;     /* The survivor, or its state directory, has that state. */
byte new_incarnation_set;  /* These have restarted since their last reply to the writer. */
byte disconnected_set;     /* The writer cannot reach these. */

/* The writer. */
byte reply_set, restarted_set, unreachable_set;
bool is_round_stale; /* The round began after the replacement. */
bool stale_writer_saves_nothing = true;

inline disconnect_member(r) {
  d_step { disconnected_set = disconnected_set | BIT(r); unreachable_set = unreachable_set | BIT(r) }
}

inline connect_member(r) {
  d_step { disconnected_set = disconnected_set & ~BIT(r) }
}

/* A restart within a round fails that round: see check_incarnations(). */
inline restart_member(r) {
  d_step { new_incarnation_set = new_incarnation_set | BIT(r); reply_set = 0 }
}

inline receive_reply(r) {
  d_step {
    !CONTAINS(disconnected_set | reply_set, r) && !(r == SURVIVOR && survivor_rejects);
    is_round_stale = (reply_set == 0 -> is_replaced : is_round_stale);
    reply_set = reply_set | BIT(r);
    restarted_set = restarted_set | (new_incarnation_set & BIT(r));
    new_incarnation_set = new_incarnation_set & ~BIT(r)
  }
}

#if defined(WITHOUT_RECORD_READ)
#define NEEDS_RECORD false
#elif defined(WITHOUT_UNREACHABLE_MEMBERS)
#define NEEDS_RECORD (restarted_set == ALL_MEMBERS)
#elif defined(WITH_READ_AFTER_ANY_RESTART)
#define NEEDS_RECORD (restarted_set != 0)
#else
#define NEEDS_RECORD (restarted_set != 0 && (restarted_set | unreachable_set) == ALL_MEMBERS)
#endif

/* `disk declare-lost` needs evidence, or the operator's statement, that the writer does not reach the
 * member. The survivor then has a later membership. A restarted one would not be trusted again. */
#ifdef WITHOUT_SILENT_LOST_MEMBERS
#define MAY_DECLARE_LOST(r) true
#else
#define MAY_DECLARE_LOST(r) CONTAINS(disconnected_set, r)
#endif

inline declare_lost(r) {
  d_step {
    r != SURVIVOR && !CONTAINS(declared_set, r) && MAY_DECLARE_LOST(r) &&
        (declared_set == 0 || survivor_rejects);
    declared_set = declared_set | BIT(r);
    survivor_rejects = true
  }
}

active proctype run_steps() {
end:
  do
  FOR_ANY_MEMBER(disconnect_member)
  FOR_ANY_MEMBER(connect_member)
  FOR_ANY_MEMBER(restart_member)
  FOR_ANY_MEMBER(receive_reply)
  FOR_ANY_MEMBER(declare_lost)
  :: d_step { declared_set == LOST_MEMBERS && survivor_rejects; is_replaced = true }
  :: d_step { survivor_rejects; survivor_rejects = false; restart_member(SURVIVOR) }
  /* The writer reads its record. */
  :: d_step { declared_set == 0; restarted_set = 0 }
  :: d_step {
       reply_set == ALL_MEMBERS && !NEEDS_RECORD;
       stale_writer_saves_nothing = !is_round_stale;
       assert(stale_writer_saves_nothing);
       reply_set = 0;
       restarted_set = 0
     }
  /* A round that succeeds covers only the failures from before its start. */
  :: d_step {
       reply_set == 0 && disconnected_set == 0 && new_incarnation_set == 0 && declared_set == 0 &&
           !NEEDS_RECORD;
       restarted_set = 0;
       unreachable_set = 0
     }
  od
}
