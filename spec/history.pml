/* A recovery of one column after etcd and one member have returned to an earlier time, while any
 * member may be silent. Member r is a disk of server r. Run check_model.py to verify it. */

#define MEMBER_COUNT 3
#define ALL_MEMBERS 7
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define HAS_TWO_ELEMENTS(set) (((set) & ((set) - 1)) != 0)
#define FOR_ANY_MEMBER(step) :: step(0) :: step(1) :: step(2)
/* The members are symmetric, so these two represent every pair. */
#define STALE_MEMBER 0
#define OLD_IMAGE_MEMBER 1
/* WITH_CLIENT: every server's state directory returns to the earlier time too, and a running agent
 * or controller has the token of this index. It keeps no revision. */
#define CLIENT 2
#define UNRELATED_WRITE_COUNT 3
#define RENEWAL_COUNT 3

typedef Store {
  byte revision;
  byte version; /* Of the membership: 1 once STALE_MEMBER is absent. */
  byte tokens[MEMBER_COUNT];
  bool has_new_id;
  bool is_restored;
  bool is_outdated
}

inline assign_store(target, source) {
  target.revision = source.revision;
  target.version = source.version;
  target.tokens[0] = source.tokens[0];
  target.tokens[1] = source.tokens[1];
  target.tokens[2] = source.tokens[2]
}

Store etcd, copy;
bool has_copy, is_rolled_back;
byte unrelated_write_count, renewal_count;

/* A member with version 1 also has the write that was saved under it. */
byte disk_versions[MEMBER_COUNT];
byte image_version;
bool is_write_saved;

/* The state directories, for the first id of the store. */
byte saved_revisions[MEMBER_COUNT], saved_tokens[MEMBER_COUNT];
byte pending_tokens[MEMBER_COUNT]; /* Written to etcd, and not saved yet. */
byte newer_server_set;             /* These have saved a token that the copy lacks. */

#ifdef WITHOUT_HISTORY_TOKEN
#define LACKS_TOKEN(r) false
#else
#define LACKS_TOKEN(r) (etcd.tokens[r] < saved_tokens[r])
#endif
#define IS_BEHIND_SERVER(r) \
  (!etcd.has_new_id && (etcd.revision < saved_revisions[r] || LACKS_TOKEN(r)))

inline compare_history(r) {
  if
  :: IS_BEHIND_SERVER(r) ->
    assert(is_rolled_back);
    etcd.is_restored = true;
    etcd.has_new_id = true
  :: else -> saved_revisions[r] = etcd.revision
  fi
}

inline check_history(r) {
  d_step { compare_history(r) }
}

inline check_client_token() {
  d_step {
    compare_history(CLIENT);
    saved_revisions[CLIENT] = 0
  }
}

inline write_token(r) {
  d_step {
    renewal_count < RENEWAL_COUNT && pending_tokens[r] == 0 && !IS_BEHIND_SERVER(r);
    renewal_count++;
    etcd.revision++;
    etcd.tokens[r]++;
    pending_tokens[r] = etcd.tokens[r]
  }
}

inline save_token(r) {
  d_step {
    pending_tokens[r] != 0;
    saved_tokens[r] = pending_tokens[r];
    pending_tokens[r] = 0;
    if
    :: has_copy && saved_tokens[r] > copy.tokens[r] -> newer_server_set = newer_server_set | BIT(r)
    :: else
    fi
  }
}

inline restart_server(r) {
  d_step { pending_tokens[r] != 0; pending_tokens[r] = 0 }
}

inline install_version(r) {
  d_step { r != STALE_MEMBER && etcd.version == 1 && !is_rolled_back; disk_versions[r] = 1 }
}

/* The documented limit: without a newer server, the state equals one after a loss of power. */
#ifdef WITHOUT_NEWER_SERVER
#define HAS_NEWER_SERVER true
#elif defined(WITH_CLIENT)
#define HAS_NEWER_SERVER CONTAINS(newer_server_set, CLIENT)
#else
#define HAS_NEWER_SERVER CONTAINS(newer_server_set, OLD_IMAGE_MEMBER)
#endif

active proctype run_environment() {
  do
#ifdef WITH_CLIENT
  :: write_token(CLIENT)
  :: save_token(CLIENT)
  :: d_step { pending_tokens[CLIENT] != 0; pending_tokens[CLIENT] = 0 } /* An unknown outcome. */
  :: check_client_token()
#else
  /* Any other server can only add a detection. */
  :: check_history(OLD_IMAGE_MEMBER)
  :: write_token(OLD_IMAGE_MEMBER)
  :: save_token(OLD_IMAGE_MEMBER)
  :: restart_server(OLD_IMAGE_MEMBER)
#endif
  FOR_ANY_MEMBER(install_version)
  :: d_step {
       unrelated_write_count < UNRELATED_WRITE_COUNT;
       unrelated_write_count++;
       etcd.revision++
     }
  :: d_step {
       !has_copy;
       has_copy = true;
       assign_store(copy, etcd);
       image_version = disk_versions[OLD_IMAGE_MEMBER]
     }
  :: d_step { etcd.version == 0 && !is_rolled_back; etcd.version = 1; etcd.revision++ }
  :: d_step { disk_versions[1] == 1 && disk_versions[2] == 1; is_write_saved = true }
  :: d_step {
       has_copy && !is_rolled_back && HAS_NEWER_SERVER;
       is_rolled_back = true;
       assign_store(etcd, copy);
       disk_versions[OLD_IMAGE_MEMBER] = image_version
     }
  /* The rebuild. It marks the record if a member is silent or newer, and so in every case here. */
  :: d_step { etcd.is_restored; etcd.is_outdated = true; etcd.is_restored = false }
  od
}

byte record_version, answer_set, confirmed_set, recovered_version;
#define ACTIVE_SET (record_version == 0 -> ALL_MEMBERS : ALL_MEMBERS & ~BIT(STALE_MEMBER))
bool recovery_has_saved_write = true;

/* A member with a newer version rejects the fence. */
inline fence_member(r) {
  d_step {
    CONTAINS(ACTIVE_SET & ~answer_set, r) && disk_versions[r] <= record_version;
    answer_set = answer_set | BIT(r);
    recovered_version = recovered_version | disk_versions[r]
  }
}

inline confirm_history(r) {
  d_step {
    CONTAINS(answer_set & ~confirmed_set, r);
#ifndef WITH_CLIENT
    compare_history(r);
#endif
    confirmed_set = confirmed_set | BIT(r)
  }
}

#if defined(WITHOUT_HISTORY_CONFIRMATION)
#define IS_CONFIRMED true
#elif defined(WITHOUT_CONFIRMATION_BY_EACH_MEMBER)
#define IS_CONFIRMED (confirmed_set != 0)
#else
#define IS_CONFIRMED (confirmed_set == answer_set)
#endif

active proctype run_recovery() {
end_read:
  d_step { is_rolled_back && !etcd.is_outdated; record_version = etcd.version }
end_fence:
  do
  FOR_ANY_MEMBER(fence_member)
  :: HAS_TWO_ELEMENTS(answer_set) -> break
  od;
  if
  :: answer_set != ACTIVE_SET ->
    do
    FOR_ANY_MEMBER(confirm_history)
    :: IS_CONFIRMED -> break
    od;
    /* The recovery runs in the client. In any other process it can precede the client's check. */
#if defined(WITH_CLIENT) && !defined(WITHOUT_CLIENT_CHECK)
    check_client_token();
#endif
#ifndef WITHOUT_RESTORED_CHECK
end_restored:
    !etcd.is_restored;
#endif
#ifndef WITHOUT_SECOND_RECORD_READ
end_outdated:
    !etcd.is_outdated;
#endif
    skip
  :: else
  fi;
  recovery_has_saved_write = !is_write_saved || recovered_version == 1;
  assert(recovery_has_saved_write)
}
