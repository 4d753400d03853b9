/* Hosts with a path to one device. Each may start, stop, pause or crash at any step, and neither
 * etcd nor the network stops one. A step that writes may be delayed without limit. Run
 * check_model.py to verify it. */

#define HOST_COUNT 3
#define RELEASED HOST_COUNT

byte claim = RELEASED;
byte contender;
bool journal_is_current[HOST_COUNT]; /* No other host has written since this one read it. */
bool only_current_journal_is_written = true;

inline write_journal() {
  only_current_journal_is_written = journal_is_current[host];
  assert(only_current_journal_is_written);
  journal_is_current[(host + 1) % HOST_COUNT] = false;
  journal_is_current[(host + 2) % HOST_COUNT] = false
}

/* The lock of a device on its host outlasts the writes of a crashed process. */
#define MAY_CRASH if :: skip :: goto start fi

active [HOST_COUNT] proctype server() {
  byte host = _pid;
start:
  if
#ifdef WITHOUT_CLAIM_WAIT
  :: claim != host && claim != RELEASED -> contender = host; claim = host
#endif
  :: claim == host ->
#ifndef WITHOUT_RESTART_CONTENDER_CHECK
    if :: contender == host :: else -> goto start fi
#else
    skip
#endif
  :: claim == RELEASED ->
    contender = host;
    MAY_CRASH;
#ifndef WITHOUT_SECOND_CLAIM_READ
    if :: claim == RELEASED :: else -> goto start fi;
#endif
    claim = host;
    MAY_CRASH;
#ifndef WITHOUT_CONTENDER_CHECK
    if :: contender == host :: else -> goto start fi
#endif
  :: else -> goto start
  fi;
  journal_is_current[host] = true;
  do
  :: d_step { write_journal() }
  :: goto start
  :: /* A clean stop. */
    contender = host;
    MAY_CRASH;
    claim = RELEASED;
#ifdef WITHOUT_WRITE_DRAIN
    d_step { write_journal() };
#endif
    goto start
  od
}
