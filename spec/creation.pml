/* Delayed requests to create one replica of a new volume. Run check_model.py to verify it. */

#define CREATING 0
#define READY 1
#define DELETING 2
#define REQUEST_COUNT 2

byte lifecycle = CREATING;
bool has_replica;
byte incarnation;
byte drop_count; /* Also stands for the disk's clock: a later drop has a later time. */
bool is_obsolete; /* The replica was dropped, or was lost after the volume became ready. */

#ifdef WITHOUT_INCARNATION
#define HAS_SAME_INCARNATION true
#else
#define HAS_SAME_INCARNATION (stamped_incarnation == incarnation)
#endif
#ifdef WITHOUT_DROP_TIME
#define HAS_NO_LATER_DROP true
#else
#define HAS_NO_LATER_DROP (stamped_drop_count == drop_count)
#endif

inline take_timestamp() {
  d_step { stamped_incarnation = incarnation; stamped_drop_count = drop_count }
}

inline create_replica() {
  bool replica_is_not_recreated = !is_obsolete;
  assert(replica_is_not_recreated);
  has_replica = true
}

active [REQUEST_COUNT] proctype send_creation() {
  byte stamped_incarnation, stamped_drop_count, handling_incarnation, checked_drop_count;
#ifdef WITHOUT_TIMESTAMP_BEFORE_READ
end_read:
  lifecycle == CREATING;
  take_timestamp();
#else
  take_timestamp();
end_read:
  lifecycle == CREATING;
#endif
  atomic {
    handling_incarnation = incarnation;
    if
    :: HAS_SAME_INCARNATION && HAS_NO_LATER_DROP -> create_replica(); goto finished
    :: true -> checked_drop_count = drop_count /* The timestamp may also be missing or too old. */
    fi
  }
end_own_read:
  lifecycle == CREATING;
  atomic {
    if
    :: handling_incarnation != incarnation /* A restart ends the request. */
#ifndef WITHOUT_DROP_COUNT
    :: handling_incarnation == incarnation && checked_drop_count != drop_count ->
      checked_drop_count = drop_count;
      goto end_own_read
#endif
    :: else -> create_replica()
    fi
  }
finished:
  skip
}

active proctype change_volume() {
end:
  do
  :: d_step { lifecycle == CREATING && has_replica -> lifecycle = READY }
  :: d_step { lifecycle != DELETING -> lifecycle = DELETING }
  :: d_step {
      lifecycle == DELETING && drop_count == 0 ->
      drop_count++;
      has_replica = false;
      is_obsolete = true
    }
  :: d_step {
      incarnation < 2 ->
      incarnation++;
      has_replica = false;
      is_obsolete = is_obsolete || lifecycle == READY
    }
  od
}
