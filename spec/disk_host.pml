/* Two hosts with a path to one device. Each may start, pause or crash at any step, and neither
 * etcd nor the network stops one. Run check_model.py to verify it. */

/* In ticks. The timing assumption: the clocks advance at one rate, and a write reaches the device
 * within WRITE_LATENCY_MAX of the check of its lease. */
#ifdef WITHOUT_TAKEOVER_DELAY
#define TAKEOVER_DELAY 0
#else
#define TAKEOVER_DELAY 3
#endif
#define LEASE_DURATION 2
#define WRITE_LATENCY_MAX 1

#define OTHER (1 - host)
#define OWN_NAME (2 * host)
#ifdef WITHOUT_TAKEOVER_FLAG
#define CLAIM OWN_NAME
#else
#define CLAIM (OWN_NAME + 1) /* With is_taking_over. */
#endif
#define NAMES_HOST(copy) (superblocks[copy] / 2 == host)
#define HAS_COPY(value) (superblocks[0] == (value) || superblocks[1] == (value))
#ifdef WITHOUT_FIRST_COPY_RULE
#define GRANTS_LEASE (NAMES_HOST(0) || NAMES_HOST(1))
#else
#define GRANTS_LEASE NAMES_HOST(0)
#endif
#ifdef WITHOUT_WRITE_LEASE
#define HAS_LEASE true
#else
#define HAS_LEASE (lease_ticks[host] > 0)
#endif
#ifdef WITHOUT_WRITE_LATENCY_BOUND
#define IS_WRITE_DUE(host) false
#else
#define IS_WRITE_DUE(host) (is_writing[host] && write_ticks[host] == 0)
#endif
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

byte superblocks[2]; /* Host 0 has last opened the disk. */
byte lease_ticks[2], delay_ticks[2], write_ticks[2]; /* Each counts down. */
bool is_writing[2];
bool journal_is_current[2]; /* The other host has not written since this one read the journal. */
bool only_current_journal_is_written = true;

inline submit_write() {
  d_step { HAS_LEASE -> is_writing[host] = true; write_ticks[host] = WRITE_LATENCY_MAX }
}

inline complete_write() {
  is_writing[host] = false;
  write_ticks[host] = 0
}

inline write_journal() {
  only_current_journal_is_written = journal_is_current[host];
  assert(only_current_journal_is_written);
  journal_is_current[OTHER] = false
}

active [2] proctype server() {
  byte host = _pid;
start:
  atomic { lease_ticks[host] = 0; delay_ticks[host] = 0 };
  if
  :: superblocks[0] == OWN_NAME
  :: else ->
    superblocks[0] = CLAIM;
    if :: superblocks[1] = CLAIM :: goto start fi;
    delay_ticks[host] = TAKEOVER_DELAY;
    if :: delay_ticks[host] == 0 :: goto start fi;
    if :: HAS_COPY(CLAIM) :: else -> goto start fi
  fi;
  if :: d_step { GRANTS_LEASE -> lease_ticks[host] = LEASE_DURATION } :: skip fi;
  journal_is_current[host] = true;
  /* The opening stores the superblock. The model permits that at any time, in any order. */
  do
  :: d_step { GRANTS_LEASE -> lease_ticks[host] = LEASE_DURATION }
  :: submit_write(); d_step { superblocks[0] = OWN_NAME; complete_write() }
  :: submit_write(); d_step { superblocks[1] = OWN_NAME; complete_write() }
  :: submit_write(); d_step { write_journal(); complete_write() }
  :: goto start
  od
}

active proctype clock() {
  do
  :: d_step {
      !IS_WRITE_DUE(0) && !IS_WRITE_DUE(1) ->
      DECREMENT(lease_ticks[0]); DECREMENT(delay_ticks[0]); DECREMENT(write_ticks[0]);
      DECREMENT(lease_ticks[1]); DECREMENT(delay_ticks[1]); DECREMENT(write_ticks[1])
    }
  od
}
