/* A design that is not built: a restarted agent resumes without etcd, in a generation that its last
 * claim has reserved. Run check_model.py to verify it. */

#define GENERATION_MAX 6

byte recorded_generation = 1; /* In etcd, which also has the reservation of the next one. */
byte reserved_generation = 2; /* In the owner's write buffer. 0 once it is used. */
byte used_set = 2;            /* The generations that have had a writer. */
bool is_owner_running = true, is_migrating, is_handed_over;

inline start_writer(generation) {
  bool generation_has_one_writer = (used_set & (1 << (generation))) == 0;
  assert(generation_has_one_writer);
  used_set = used_set | (1 << (generation))
}

active proctype run_steps() {
end:
  do
  :: d_step { is_owner_running; is_owner_running = false }
  :: d_step { is_owner_running && !is_migrating; is_migrating = true
#ifndef WITHOUT_REVOCATION_BY_MIGRATION
       ; reserved_generation = 0
#endif
     }
  /* The destination serves without a lease wait, and perhaps before it has fenced every column. */
  :: d_step { is_migrating && !is_handed_over; is_handed_over = true; is_owner_running = false }
  :: d_step {
       !is_owner_running && reserved_generation != 0;
       bool source_has_stopped_answering = !is_handed_over;
       assert(source_has_stopped_answering);
       start_writer(reserved_generation);
       is_owner_running = true;
#ifndef WITHOUT_SINGLE_USE
       reserved_generation = 0
#endif
     }
  /* The claim of another agent. One of release 0.2.0 ignores the reservation. */
  :: d_step {
       recorded_generation < GENERATION_MAX - 1;
#ifdef WITHOUT_RESERVATION_IN_ALL_AGENTS
       recorded_generation++;
#else
       recorded_generation = recorded_generation + 2;
#endif
       start_writer(recorded_generation)
     }
  od
}
