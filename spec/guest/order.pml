/* The steps of a write and a flush on the volumes of one guest. The host can crash in every state,
 * so each store asserts that the dependencies of the stored write are stored.
 * Sequence numbers count writes and trims only. */
#include "invariants.pml"

#ifndef VOLUME_COUNT
#define VOLUME_COUNT 2
#endif
#ifndef REQUEST_COUNT
#define REQUEST_COUNT 4
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 1
#endif
#ifndef DURABLE_MASK
#define DURABLE_MASK 0 /* Bit v: volume v is in durable mode. */
#endif
#ifndef MUTABLE_PAYLOAD
#define MUTABLE_PAYLOAD 1 /* The guest can change a payload until the agent copies it. */
#endif
#ifndef GROUP_SNAPSHOT
#define GROUP_SNAPSHOT 0
#endif
#ifndef FULL_DISKS
#define FULL_DISKS 0 /* Volume 0 can run out of space for good. */
#endif
#ifndef WITHOUT_RELEASE_AFTER_ALL_HOLDS
#define WITHOUT_RELEASE_AFTER_ALL_HOLDS 0
#endif
#ifndef WITHOUT_UNBROKEN_HOLD
#define WITHOUT_UNBROKEN_HOLD 0
#endif
#ifndef WITHOUT_WAIT
#define WITHOUT_WAIT 0
#endif
#ifndef WITHOUT_COPY_BEFORE_SAMPLE
#define WITHOUT_COPY_BEFORE_SAMPLE 0
#endif
#ifndef WITHOUT_PUBLISH_BEFORE_REPLY
#define WITHOUT_PUBLISH_BEFORE_REPLY 0
#endif
#ifndef WITHOUT_FUA_PUBLISH
#define WITHOUT_FUA_PUBLISH 0
#endif
#ifndef WITHOUT_TRIM_WAIT
#define WITHOUT_TRIM_WAIT 0
#endif
#ifndef WITHOUT_DURABLE_VOLUME_WAIT
#define WITHOUT_DURABLE_VOLUME_WAIT 0
#endif
#ifndef WITHOUT_SLOT_AFTER_RESTART
#define WITHOUT_SLOT_AFTER_RESTART 0
#endif
#ifndef WITHOUT_SLOT_AFTER_LOSS
#define WITHOUT_SLOT_AFTER_LOSS 0
#endif
#ifndef WITHOUT_ADMISSION_BEFORE_PUBLISH
#define WITHOUT_ADMISSION_BEFORE_PUBLISH 0
#endif
#ifndef WITHOUT_WITHHELD_FLUSHES
#define WITHOUT_WITHHELD_FLUSHES 0
#endif
#ifndef WITHOUT_SPACE_BEFORE_PUBLISH
#define WITHOUT_SPACE_BEFORE_PUBLISH 0
#endif

mtype = { WRITE, TRIM, FUA, FLUSH };
#define FREE 0
#define SUBMITTED 1 /* In the socket or the virtqueue. */
#define ARRIVED 2
#define COPIED 3
#define SAMPLED 4
#define BUFFERED 5
#define PUBLISHED 6

typedef Vector { byte values[VOLUME_COUNT] };
typedef Request { mtype kind; byte stage; byte sequence; Vector dependency; Vector target };
typedef Volume {
  Request queue[2];
  Vector log[REQUEST_COUNT + 1 + 2 * FAULT_COUNT]; /* The dependencies of each buffered write. */
  byte buffered; byte stored;
  byte record_flushed; byte record_durable; /* Shared memory. */
  byte late_publication;
  bool is_full; byte reserved; /* With `is_full`, later writes are never stored. */
  bool is_down; bool is_lost; bool is_held; bool has_cut; bool has_snapshot; byte cut
};
Volume volumes[VOLUME_COUNT];
Vector seen_flushed; /* The guest's knowledge. */
byte request_count, fault_count;
hidden byte i, j, k;
hidden Request temporary;

#define V volumes[v]
#define R volumes[v].queue[q]
#define IS_DURABLE ((DURABLE_MASK >> v) & 1)
#define LACKS_SPACE(sequence) (V.is_full && (sequence) > V.reserved)
#define IS_LATE (IS_DURABLE || LACKS_SPACE(R.sequence))
#define IS_UP (!V.is_down && !V.is_lost)
#define IS_FLUSH (R.kind == FLUSH || R.kind == FUA)
#define LAST (VOLUME_COUNT - 1)
#define IS_SAVED(w) (w == v || R.target.values[w] <= volumes[w].record_durable)
#define IS_EXEMPT (WITHOUT_WAIT || (WITHOUT_TRIM_WAIT && R.kind == TRIM) || \
                   (WITHOUT_DURABLE_VOLUME_WAIT && IS_DURABLE))
#define FOLLOWS(s) (q == 0 || V.queue[0].stage >= s)
#define ALL(field) (volumes[0].field && volumes[1].field && volumes[LAST].field)

inline copy_vector(to, from) { for (i : 0 .. LAST) { to.values[i] = from.values[i] }; skip }
inline clear_vector(to) { for (i : 0 .. LAST) { to.values[i] = 0 }; skip }
inline sample_record() { for (i : 0 .. LAST) { R.target.values[i] = volumes[i].record_flushed }; skip }
inline copy_request(to, from) {
  to.kind = from.kind; to.stage = from.stage; to.sequence = from.sequence;
  copy_vector(to.dependency, from.dependency); copy_vector(to.target, from.target)
}
inline clear_request(to) {
  to.kind = 0; to.stage = FREE; to.sequence = 0; clear_vector(to.dependency); clear_vector(to.target)
}
inline raise_value(variable, value) { if :: variable < value -> variable = value :: else fi }
inline submit_request(request_kind) {
  request_count++; R.kind = request_kind; R.stage = SUBMITTED;
  if :: request_kind != FLUSH -> copy_vector(R.dependency, seen_flushed) :: else fi
}
#define MAY_SUBMIT (request_count < REQUEST_COUNT && R.stage == FREE && FOLLOWS(SUBMITTED))

proctype run_request_slot(byte v, q) {
end:
  do
  :: d_step { MAY_SUBMIT -> submit_request(WRITE) }
  :: d_step { MAY_SUBMIT && WITHOUT_TRIM_WAIT -> submit_request(TRIM) } /* Otherwise a WRITE. */
  :: d_step { MAY_SUBMIT -> submit_request(FUA) }
  :: d_step { MAY_SUBMIT -> submit_request(FLUSH) }
  :: d_step { MUTABLE_PAYLOAD && (R.kind == WRITE || R.kind == FUA) && R.stage < COPIED ->
       copy_vector(R.dependency, seen_flushed) }
  :: d_step { q == 1 && R.stage == SUBMITTED && V.queue[0].stage == SUBMITTED && fault_count == 0 ->
       /* Requests on different virtqueues arrive in either order. */
       copy_request(temporary, R); copy_request(R, V.queue[0]); copy_request(V.queue[0], temporary) }
  :: d_step { IS_UP && R.stage == SUBMITTED && FOLLOWS(ARRIVED) ->
       R.stage = (R.kind == FLUSH -> SAMPLED : ARRIVED);
       if :: WITHOUT_COPY_BEFORE_SAMPLE && R.kind != FLUSH -> sample_record() :: else fi;
       if :: WITHOUT_ADMISSION_BEFORE_PUBLISH && R.kind == FUA -> raise_value(V.record_flushed, V.buffered + 1)
          :: else fi }
  :: d_step { IS_UP && R.stage == ARRIVED -> R.stage = (WITHOUT_COPY_BEFORE_SAMPLE -> SAMPLED : COPIED) }
  :: d_step { IS_UP && R.stage == COPIED -> sample_record(); R.stage = SAMPLED }
  :: d_step { IS_UP && R.stage == SAMPLED && FOLLOWS(BUFFERED) &&
              (IS_EXEMPT || (IS_SAVED(0) && IS_SAVED(1) && IS_SAVED(LAST))) ->
       if :: R.kind != FLUSH -> V.buffered++; copy_vector(V.log[V.buffered], R.dependency) :: else fi;
       clear_vector(R.target); R.sequence = (IS_FLUSH -> V.buffered : 0);
       R.stage = (IS_FLUSH && !IS_DURABLE && (!IS_LATE || WITHOUT_SPACE_BEFORE_PUBLISH) -> BUFFERED : PUBLISHED) }
  :: d_step { IS_UP && R.stage == BUFFERED ->
       if :: WITHOUT_PUBLISH_BEFORE_REPLY -> V.late_publication = R.sequence
          :: WITHOUT_FUA_PUBLISH && R.kind == FUA
          :: else -> raise_value(V.record_flushed, R.sequence) fi;
       R.stage = PUBLISHED }
  :: d_step { IS_UP && R.stage == PUBLISHED && (!IS_LATE || V.stored >= R.sequence) &&
              (!IS_FLUSH || !V.is_held || (WITHOUT_WITHHELD_FLUSHES && V.stored >= R.sequence)) ->
       raise_value(seen_flushed.values[v], R.sequence);
       if :: q == 0 -> copy_request(R, V.queue[1]) :: else fi;
       clear_request(V.queue[1]) }
  od
}

proctype run_volume(byte v) {
end:
  do
  :: d_step { IS_UP && V.stored < V.buffered && !LACKS_SPACE(V.stored + 1) -> V.stored++;
       for (i : 0 .. LAST) { CHECK(dependency_is_saved, i == v || V.log[V.stored].values[i] <= volumes[i].stored) }
       if :: !GROUP_SNAPSHOT -> clear_vector(V.log[V.stored]) :: else fi }
  :: d_step { IS_UP && V.record_durable < V.stored -> V.record_durable = V.stored }
  :: d_step { IS_UP && V.late_publication > V.record_flushed -> V.record_flushed = V.late_publication }
  :: d_step { IS_UP && fault_count < FAULT_COUNT -> /* Agent crash: pending requests are replayed. */
       fault_count++; V.is_down = true; V.is_held = false;
       for (j : 0 .. 1) {
         if :: V.queue[j].stage != FREE ->
                 V.queue[j].stage = SUBMITTED; V.queue[j].sequence = 0; clear_vector(V.queue[j].target)
            :: else fi }; skip }
  :: d_step { V.is_down && !V.is_lost -> V.is_down = false;
       if :: WITHOUT_SLOT_AFTER_RESTART -> V.record_flushed = 0 :: else fi }
  :: d_step { !V.is_lost && fault_count < FAULT_COUNT -> /* Forced attach or lost write buffer. */
       fault_count++; V.is_lost = true;
       if :: WITHOUT_SLOT_AFTER_LOSS -> V.record_flushed = 0 :: else fi }
  :: d_step { FULL_DISKS && v == 0 && !V.is_full -> V.is_full = true; V.reserved = V.buffered }
  :: d_step { GROUP_SNAPSHOT && IS_UP && !V.has_cut -> V.is_held = true; V.cut = V.buffered; V.has_cut = true }
  :: d_step { V.is_held -> V.is_held = false } /* The hold expires. */
  :: d_step { (ALL(has_cut) || WITHOUT_RELEASE_AFTER_ALL_HOLDS) && !V.has_snapshot &&
              (V.is_held || (WITHOUT_UNBROKEN_HOLD && V.has_cut)) -> V.is_held = false; V.has_snapshot = true;
       if :: ALL(has_snapshot) ->
               for (i : 0 .. LAST) { for (j : 1 .. volumes[i].cut) { for (k : 0 .. LAST) {
                 CHECK(snapshots_are_consistent, k == i || volumes[i].log[j].values[k] <= volumes[k].cut) } } }
          :: else fi; skip }
  od
}

init {
  byte v;
  atomic { for (v : 0 .. LAST) { run run_volume(v); run run_request_slot(v, 0); run run_request_slot(v, 1) } }
}

/* Deadlock: no step is enabled, no volume is lost, and a volume with space has a request. */
active proctype check_deadlock() {
end:
  timeout ->
  d_step { CHECK(requests_complete,
                 volumes[0].is_lost || volumes[1].is_lost || volumes[LAST].is_lost ||
                 ((volumes[0].is_full || volumes[0].queue[0].stage == FREE) &&
                  volumes[1].queue[0].stage == FREE && volumes[LAST].queue[0].stage == FREE)) }
}
