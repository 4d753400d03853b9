/* A writer whose column has left two lost members, and whose third member's host returns to an old
 * image. No disk then rejects the writer. Run check_model.py to verify it. */

#define ALL_MEMBERS 7
#define SURVIVOR 0
#define LOST_MEMBERS 6
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define FOR_ANY_MEMBER(step) :: step(0) :: step(1) :: step(2)

bool is_replaced;          /* etcd has a later generation or membership. */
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

/* The assumption: a member that is declared lost is down or cut off, for the writer too. */
#ifdef WITHOUT_SILENT_LOST_MEMBERS
#define MAY_DECLARE_LOST true
#else
#define MAY_DECLARE_LOST ((disconnected_set & LOST_MEMBERS) == LOST_MEMBERS)
#endif

active proctype run_steps() {
end:
  do
  FOR_ANY_MEMBER(disconnect_member)
  FOR_ANY_MEMBER(connect_member)
  FOR_ANY_MEMBER(restart_member)
  FOR_ANY_MEMBER(receive_reply)
  :: d_step { !is_replaced && MAY_DECLARE_LOST; is_replaced = true; survivor_rejects = true }
  :: d_step { survivor_rejects; survivor_rejects = false; restart_member(SURVIVOR) }
  /* The writer reads its record. */
  :: d_step { !is_replaced; restarted_set = 0 }
  :: d_step {
       reply_set == ALL_MEMBERS && !NEEDS_RECORD;
       stale_writer_saves_nothing = !is_round_stale;
       assert(stale_writer_saves_nothing);
       reply_set = 0;
       restarted_set = 0
     }
  /* A round that succeeds covers only the failures from before its start. */
  :: d_step {
       reply_set == 0 && disconnected_set == 0 && new_incarnation_set == 0 && !is_replaced &&
           !NEEDS_RECORD;
       restarted_set = 0;
       unreachable_set = 0
     }
  od
}
