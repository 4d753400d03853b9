/* Which of two sites is the primary of a mirror (src/mirror).
 *
 * A controller copies the record, and then acts on that copy in separate steps. It may stop after
 * any step, which also covers a lost request or reply, or continue after a successor has started.
 * One controller is interleaved with everything, and the other runs each round without interruption.
 * A transfer is one step here; mirror_transfer.pml shows that it is atomic.
 */
#ifndef COMMAND_COUNT
#define COMMAND_COUNT 3
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef SNAPSHOT_COUNT
#define SNAPSHOT_COUNT 3
#endif
#define OTHER(site) (1 - (site))
#define HAS(site, snapshot) (catalog[site] & (1 << (snapshot)))

mtype = {primary, demoting, standby, promoting};

/* The records. */
mtype role[2];
byte revision[2];
byte recorded[2];
byte common[2]; /* 1 + the snapshot to which a promotion returns after a divergence, or 0. */
bool is_forced[2];
bool is_demoted[2]; /* The mark of a volume that still has its own content. */

/* The disks. A content is the set of its writes. Snapshot 0 is the empty volume. */
byte content[2];
byte diverged[2];
byte catalog[2] = 1;
byte newest[2];
byte sequence[SNAPSHOT_COUNT + 1];
byte data[SNAPSHOT_COUNT + 1];
byte final_revision[SNAPSHOT_COUNT + 1]; /* 2 * revision + site of its demotion, or 0. */
byte snapshot_count, write_count, command_count;
bool was_forced;
byte transferred = 1; /* A bit for each content that both sites have had. */

#define ALL_WRITES ((1 << write_count) - 1)
#define SAFE_CONTENT(site) ((role[site] == primary || is_demoted[site] -> content[site] : data[newest[site]]) | diverged[site])
#define IS_UNCHANGED (role[site] == own_role && revision[site] == own_revision)
#define IS_FINAL(snapshot) (own_role == demoting && final_revision[snapshot] == 2 * own_revision + site)

inline check_invariants() {
  bool one_site_is_primary = was_forced || role[0] != primary || role[1] != primary;
  bool switch_loses_nothing = was_forced || ((role[0] != primary || content[0] == ALL_WRITES) &&
                                             (role[1] != primary || content[1] == ALL_WRITES));
  bool every_write_remains = (SAFE_CONTENT(0) | SAFE_CONTENT(1)) == ALL_WRITES;
  bool one_site_keeps_its_writes = common[0] == 0 || common[1] == 0;
  assert(one_site_is_primary);
  assert(switch_loses_nothing);
  assert(every_write_remains);
  assert(one_site_keeps_its_writes);
  one_site_is_primary = 0; switch_loses_nothing = 0; every_write_remains = 0;
  one_site_keeps_its_writes = 0
}

inline add_snapshot(site, snapshot) {
  catalog[site] = catalog[site] | (1 << snapshot);
  if
  :: sequence[snapshot] >= sequence[newest[site]] -> newest[site] = snapshot
  :: else
  fi
}

/* A marked volume accepts only the snapshots of its current demotion. */
inline take_snapshot(other_sequence) {
  snapshot_count < SNAPSHOT_COUNT &&
      (own_role == primary -> role[site] == primary : IS_UNCHANGED) ->
  snapshot_count++;
  target = snapshot_count;
  sequence[target] = 1 + (sequence[own_newest] > other_sequence -> sequence[own_newest] : other_sequence);
  data[target] = content[site];
  final_revision[target] = (own_role == demoting -> 2 * own_revision + site : 0);
  add_snapshot(site, target)
}

inline finish_demotion(has_diverged) {
  if
  :: IS_UNCHANGED ->
     common[site] = (has_diverged -> 1 + recorded[site] : 0);
     role[site] = standby; is_demoted[site] = false; recorded[site] = target
  :: else
  fi
}

inline return_to_copy() {
#ifndef WITHOUT_COMMON_SNAPSHOT
  newest[site] = (common[site] -> common[site] - 1 : newest[site]);
#endif
  for (target : 1 .. SNAPSHOT_COUNT) {
    if
    :: sequence[target] > sequence[newest[site]] -> catalog[site] = catalog[site] & ~(1 << target)
    :: else
    fi
  }
  bool promotion_yields_a_copy = (transferred & (1 << data[newest[site]])) != 0;
  assert(promotion_yields_a_copy);
  promotion_yields_a_copy = 0;
  content[site] = data[newest[site]]; recorded[site] = newest[site]; common[site] = 0
}

inline run_round() {
  atomic {
    if :: site = 0 :: site = 1 fi;
    if :: role[site] == standby -> goto finish :: else fi;
    own_role = role[site]; own_revision = revision[site]; own_newest = newest[site];
#ifdef WITHOUT_ROLE_BEFORE_QUERY
    if :: own_role == promoting && !is_demoted[site] -> role[site] = standby :: else fi
#endif
  }
  if
  :: own_role == promoting && is_forced[site] -> goto release
  :: own_role != promoting || !is_forced[site] ->
     atomic { other_role = role[OTHER(site)]; other_newest = newest[OTHER(site)];
              other_recorded = recorded[OTHER(site)] }
  fi;
  if
  :: goto finish
  :: own_role == promoting ->
     if
#ifdef WITHOUT_OTHER_ROLE_CHECK
     :: HAS(site, other_recorded) -> goto release
#else
     :: other_role == standby && HAS(site, other_recorded) -> goto release
#endif
     :: atomic { IS_UNCHANGED -> role[site] = (is_demoted[site] -> demoting : standby); goto finish }
     :: goto finish
     fi
  :: own_role == demoting && other_role == primary ->
     if
     :: atomic {
          take_snapshot(0);
#ifndef WITHOUT_DIVERGED_SNAPSHOT
          diverged[site] = diverged[site] | content[site]
#endif
        }
        if :: atomic { finish_demotion(true); check_invariants(); goto finish } :: goto finish fi
     :: goto finish
     fi
  :: own_role != promoting && other_role == standby
  fi;
  if
  :: atomic { IS_FINAL(other_recorded) -> target = other_recorded; goto sent }
  :: atomic { sequence[own_newest] > sequence[other_newest] -> target = own_newest }
  :: atomic { take_snapshot(sequence[other_newest]) }
  :: goto finish
  fi;
  atomic { other_role = 0; other_newest = 0; other_recorded = 0; own_newest = 0 }
  if
  :: atomic {
#ifndef WITHOUT_STANDBY_CHECK
       role[OTHER(site)] == standby &&
#endif
       sequence[target] > sequence[newest[OTHER(site)]] ->
       content[OTHER(site)] = data[target];
       add_snapshot(OTHER(site), target);
       recorded[OTHER(site)] = target;
       common[OTHER(site)] = 0;
       transferred = transferred | (1 << data[target]);
       if :: IS_UNCHANGED -> recorded[site] = target :: else fi;
       check_invariants()
     }
  :: goto finish
  fi;
sent:
  if
#ifdef WITHOUT_SNAPSHOT_AFTER_MARK
  :: atomic { own_role == demoting -> finish_demotion(false); check_invariants(); goto finish }
#else
  :: atomic { IS_FINAL(target) -> finish_demotion(false); check_invariants(); goto finish }
#endif
  :: goto finish
  fi;
release:
  if
  :: atomic {
#if defined(WITHOUT_ROLE_BEFORE_QUERY)
       revision[site] == own_revision ->
#elif defined(WITHOUT_REVISION_CHECK)
       role[site] == promoting ->
#else
       IS_UNCHANGED ->
#endif
       if
       :: is_demoted[site]
       :: else -> return_to_copy()
       fi;
       role[site] = primary; is_demoted[site] = false;
       check_invariants();
       goto finish
     }
  :: goto finish
  fi;
finish:
  atomic { site = 0; own_role = 0; other_role = 0; own_revision = 0; own_newest = 0;
           other_newest = 0; other_recorded = 0; target = 0 }
}

#define DECLARE_LOCALS bit site; mtype own_role, other_role; \
                       byte own_revision, own_newest, other_newest, other_recorded, target

proctype controller() {
  DECLARE_LOCALS;
  do :: run_round() od
}

proctype uninterrupted_controller() {
  DECLARE_LOCALS;
  do :: atomic { run_round() } od
}

inline issue_command(new_role) {
  command_count++; revision[site]++; role[site] = new_role; is_forced[site] = false
}

init {
  bit site;
  atomic {
    role[0] = primary; role[1] = standby;
    run controller(); run uninterrupted_controller()
  }
  do
  :: atomic {
       if :: site = 0 :: site = 1 fi;
       if
       :: role[site] == primary && write_count < WRITE_COUNT ->
          content[site] = content[site] | (1 << write_count); write_count++
       :: role[site] == primary && command_count < COMMAND_COUNT ->
          issue_command(demoting); is_demoted[site] = true
       :: role[site] != primary && command_count < COMMAND_COUNT -> issue_command(promoting)
#ifdef WITH_FORCE
       :: role[site] != primary && command_count < COMMAND_COUNT ->
          issue_command(promoting); is_forced[site] = true; was_forced = true
#endif
       :: skip
       fi;
       site = 0
     }
  od
}
