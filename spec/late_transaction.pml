/* Delayed transactions that create one key of etcd. Run check_model.py to verify it. */

#define ATTEMPT_COUNT 3

byte revision;
byte mark_revision; /* Of the key's deletion mark, which other keys share. */
bool has_key;
bool was_deleted;

/* The client repeats its request only until it has seen the key, and deletes the key afterwards. */
active [ATTEMPT_COUNT] proctype create_key() {
  byte observed_revision;
end_send:
  atomic { !was_deleted -> observed_revision = revision }
  atomic {
    if
#ifdef WITHOUT_DELETION_MARK
    :: !has_key ->
#else
    :: !has_key && mark_revision <= observed_revision ->
#endif
      bool deleted_key_stays_absent = !was_deleted;
      assert(deleted_key_stays_absent);
      revision++;
      has_key = true
    :: else
    fi
  }
}

active proctype delete_key() {
end:
  atomic { has_key -> revision++; mark_revision = revision; has_key = false; was_deleted = true }
}

active proctype delete_other_key() {
  atomic { revision++; mark_revision = revision }
}
