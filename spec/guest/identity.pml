/* Which volumes belong to one guest, and how a slot leaves its records after a close or a loss.
 * Records 0 and 1 are processes, and record 2 is the guest id. With GROUP, both processes serve the
 * guest at once. Otherwise the guest continues in process 1 after process 0 has exited. */
#include "invariants.pml"

#ifndef GROUP
#define GROUP 0
#endif
#ifndef LOSS
#define LOSS 0 /* The attachment of volume 1 can end uncleanly. */
#endif
#ifndef MUTABLE_PAYLOAD
#define MUTABLE_PAYLOAD 0 /* The guest can change a payload for volume 0 until it is copied. */
#endif
#ifndef WITHOUT_GROUP_RECORD
#define WITHOUT_GROUP_RECORD 0
#endif
#ifndef WITHOUT_CLOSED_MEMBER
#define WITHOUT_CLOSED_MEMBER 0
#endif
#ifndef WITHOUT_RELATED_AT_CLOSE
#define WITHOUT_RELATED_AT_CLOSE 0
#endif
#ifndef WITHOUT_RECORD_AFTER_EXIT
#define WITHOUT_RECORD_AFTER_EXIT 0
#endif
#ifndef WITHOUT_PUBLISH_BEFORE_END_CHECK
#define WITHOUT_PUBLISH_BEFORE_END_CHECK 0
#endif
#ifndef WITHOUT_SAVED_EPOCH
#define WITHOUT_SAVED_EPOCH 0
#endif
#ifndef WITHOUT_UNSAMPLED_FLAG
#define WITHOUT_UNSAMPLED_FLAG 0
#endif
#define REQUEST_COUNT 4

mtype = { ABSENT, OPEN, CLOSED, RELEASED };
typedef Member { mtype state = ABSENT; byte final; byte sample[3] };
typedef Record { Member members[3] };
Record records[3];
byte buffered[3], stored[3], seen_flushed[3];
byte flushed[3], durable[3]; /* The slots. */
bool is_fenced, is_ended;    /* Of volume 1: its disks refuse it; its slot says so. */
bool has_unsampled_flag;
byte unsampled_stage; /* 1: flag set. 2: no peer was found, so the payload is copied later. */
byte location;        /* 0: process 0. 1: paused. 2: process 0 has exited. 3: process 1. */
bool is_open_at_pause[3];
byte request_count, flush_stage, flush_volume, flush_epoch;
bool is_flush_early;
hidden byte i;

#define M(r, w) records[r].members[w]
#define IS_MEMBER(r, w) (M(r, w).state == OPEN || M(r, w).state == CLOSED)
#define OWED(r, w) (!IS_MEMBER(r, w) -> 0 : \
                    (M(r, w).state == CLOSED && M(r, w).final < flushed[w] -> M(r, w).final : flushed[w]))
#define IS_PEER_SAVED(r, w) (w == v || OWED(r, w) <= durable[w])
#define IS_RECORD_SAVED(r) (!IS_MEMBER(r, v) || (IS_PEER_SAVED(r, 0) && IS_PEER_SAVED(r, 1) && IS_PEER_SAVED(r, 2)))
#define ARE_PEERS_SAVED (IS_RECORD_SAVED(0) && IS_RECORD_SAVED(1) && IS_RECORD_SAVED(2))
#define HAS_PEER_IN(r) (IS_MEMBER(r, 0) && (IS_MEMBER(r, 1) || IS_MEMBER(r, 2)))
#define HAS_PEER (HAS_PEER_IN(0) || HAS_PEER_IN(1) || HAS_PEER_IN(2))
#define SHARES_WITH_VOLUME_0(r) (IS_MEMBER(r, 0) && IS_MEMBER(r, v))
#define MUST_SAVE ((v == 1 && is_ended) || (v != 0 && has_unsampled_flag && \
                   (SHARES_WITH_VOLUME_0(0) || SHARES_WITH_VOLUME_0(1) || SHARES_WITH_VOLUME_0(2))))
#define IS_RUNNING (GROUP || location == 3 * p)
#define MAY_ISSUE (request_count < REQUEST_COUNT && IS_RUNNING && M(p, v).state == OPEN)
#define IS_IDLE (!(flush_stage && flush_volume == v) && !(v == 0 && unsampled_stage))
#define IS_SAMPLE_SAVED(w) (M(p, v).sample[w] <= durable[w])
#define HAS_REOPENED(w) (is_open_at_pause[w] && M(1, w).state == OPEN)

inline admit_write() {
  for (i : 0 .. 2) { CHECK(dependency_is_saved, i == v || seen_flushed[i] <= stored[i]) }
  buffered[v]++
}

proctype run_connection(byte p, v) {
end:
  do
  :: d_step { M(p, v).state == ABSENT && (GROUP -> p == v % 2 : (p == 0 -> location == 0 : location >= 2)) &&
              (GROUP || p == 0 || ARE_PEERS_SAVED) ->
       M(p, v).state = OPEN;
       if :: GROUP && !WITHOUT_GROUP_RECORD -> M(2, v).state = OPEN :: else fi }
  :: d_step { M(p, v).state == OPEN && IS_IDLE && (GROUP || p == 0) ->
       M(p, v).state = (WITHOUT_CLOSED_MEMBER -> RELEASED : CLOSED); M(p, v).final = flushed[v];
       for (i : 0 .. 2) { M(p, v).sample[i] = (WITHOUT_RELATED_AT_CLOSE && i != v -> 0 : OWED(p, i)) }; skip }
  :: d_step { M(p, v).state == CLOSED &&
              ((IS_SAMPLE_SAVED(0) && IS_SAMPLE_SAVED(1) && IS_SAMPLE_SAVED(2)) ||
               (WITHOUT_RECORD_AFTER_EXIT && location >= 2)) ->
       M(p, v).state = RELEASED; M(p, v).final = 0; for (i : 0 .. 2) { M(p, v).sample[i] = 0 }; skip }
  :: d_step { MAY_ISSUE && IS_IDLE && ARE_PEERS_SAVED -> request_count++; admit_write() }
  :: d_step { MAY_ISSUE && IS_IDLE && MUTABLE_PAYLOAD && v == 0 ->
       request_count++; has_unsampled_flag = !WITHOUT_UNSAMPLED_FLAG; unsampled_stage = 1 }
  :: d_step { MAY_ISSUE && flush_stage == 0 ->
       request_count++; flush_volume = v; flush_epoch = buffered[v]; flush_stage = 1;
       if :: WITHOUT_PUBLISH_BEFORE_END_CHECK -> is_flush_early = !MUST_SAVE :: else -> flushed[v] = flush_epoch fi }
  od
}

proctype run_volume(byte v) {
end:
  do
  :: d_step { stored[v] < buffered[v] && !(v == 1 && is_fenced) -> stored[v]++; durable[v] = stored[v] }
  :: d_step { flush_stage == 1 && flush_volume == v -> flush_stage = 2;
       if :: WITHOUT_PUBLISH_BEFORE_END_CHECK -> flushed[v] = flush_epoch :: else -> is_flush_early = !MUST_SAVE fi }
  :: d_step { flush_stage == 2 && flush_volume == v && (is_flush_early || stored[v] >= flush_epoch) ->
       seen_flushed[v] = flush_epoch; flush_stage = 0; flush_volume = 0; flush_epoch = 0; is_flush_early = false }
  :: d_step { v == 0 && unsampled_stage == 1 && !HAS_PEER -> unsampled_stage = 2 }
  :: d_step { v == 0 && (unsampled_stage == 2 || (unsampled_stage == 1 && HAS_PEER && ARE_PEERS_SAVED)) ->
       admit_write(); unsampled_stage = 0; has_unsampled_flag = false }
  /* A loss. The fenced writer still answers until its lease expires. The last store may be unreported. */
  :: d_step { LOSS && v == 1 && !is_fenced -> is_fenced = true }
  :: d_step { LOSS && v == 1 && !is_fenced && stored[v] < buffered[v] -> is_fenced = true; stored[v]++ }
  :: d_step { v == 1 && is_fenced && !is_ended -> is_ended = true;
       if :: !WITHOUT_SAVED_EPOCH -> durable[v] = stored[v] :: else fi }
  :: d_step { v == 1 && is_ended && flushed[v] <= durable[v] && (IS_MEMBER(0, v) || IS_MEMBER(2, v)) ->
       M(0, v).state = RELEASED; M(2, v).state = RELEASED;
       if :: GROUP -> M(1, v).state = RELEASED :: else fi }
  od
}

active proctype move_guest() {
end:
  do
  :: d_step { !GROUP && location == 0 && flush_stage == 0 && unsampled_stage == 0 -> location = 1;
       for (i : 0 .. 2) { is_open_at_pause[i] = M(0, i).state == OPEN && !(i == 1 && LOSS) }; skip }
  :: d_step { location == 1 && M(0, 0).state != OPEN && M(0, 1).state != OPEN && M(0, 2).state != OPEN ->
       location = 2 }
  :: d_step { location == 2 && (HAS_REOPENED(0) || HAS_REOPENED(1) || HAS_REOPENED(2)) -> location = 3 }
  od
}

/* A slot blocks for good only if a published flush is really lost. */
active proctype check_resolution() {
end:
  timeout -> d_step { CHECK(requests_complete, flushed[1] > stored[1] || flushed[1] <= durable[1]) }
}

init {
  byte v;
  atomic { for (v : 0 .. 2) { run run_volume(v); run run_connection(0, v); run run_connection(1, v) } }
}
