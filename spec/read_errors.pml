/* One block on a column whose disks may fail any read. Run check_model.py to verify it.
 *
 * The block was either never written, or saved and then damaged on any members but one. Disks open,
 * members catch up, and disk 3 replaces any of the others. No disk opens while another fetches.
 * A block that is damaged before its disk has recorded it looks like an old image, of which there is
 * at most one. */

#define DISK_COUNT 4
#define TARGET 3

mtype = { Unlisted, Unverified, Stored };
mtype marks[DISK_COUNT] = Unlisted;
bool is_valid[DISK_COUNT], is_active[DISK_COUNT];
bool is_saved, is_required, is_joining = true, has_read_error;
byte source, listing_count;
hidden byte valid_copy_survives, damage_implies_write;

#define HAS_COPY(r) (is_active[r] && is_valid[r])

inline resolve_block(r) {
  if
  :: marks[r] == Unverified -> marks[r] = (is_valid[r] -> Stored : Unlisted)
  :: else
  fi
}

inline open_disk(r) {
  is_active[r] && marks[r] == Unlisted;
#ifdef WITHOUT_UNVERIFIED_BLOCKS
  marks[r] = Stored
#else
  marks[r] = Unverified
#endif
}

/* Reads from all other active members, and then lists them. */
inline fetch_block(r) {
  has_read_error = false;
  listing_count = 0;
  for (source : 0 .. DISK_COUNT - 1) {
    if
    :: source != r && is_active[source] ->
      if
      :: has_read_error = true
      :: resolve_block(source); is_valid[r] = is_valid[r] || is_valid[source]
      fi;
      listing_count = listing_count + (marks[source] != Unlisted)
    :: else
    fi
  }
}

#ifdef WITHOUT_PLACEHOLDER_EVIDENCE
#define AWAITS_LISTED_BLOCK false
#else
#define AWAITS_LISTED_BLOCK (has_read_error && !is_required && listing_count >= 2)
#endif
#ifdef WITHOUT_REMOVAL_EVIDENCE
#define AWAITS_REQUIRED_BLOCK false
#else
#define AWAITS_REQUIRED_BLOCK (has_read_error && is_required)
#endif

inline store_block(r) {
  if
  :: is_valid[r] || (listing_count >= 2 && !AWAITS_LISTED_BLOCK) -> marks[r] = Stored
  :: else
  fi
}

inline step_member(r) {
  if
  :: open_disk(r)
  :: is_active[r] && marks[r] != Stored -> fetch_block(r); store_block(r)
  :: is_joining && r != TARGET ->
    fetch_block(TARGET);
    if
    :: is_valid[TARGET] || !(AWAITS_LISTED_BLOCK || AWAITS_REQUIRED_BLOCK) ->
      store_block(TARGET);
      is_active[TARGET] = true;
      is_active[r] = false;
      is_joining = false
    :: else
    fi
  fi
}

inline check_invariants() {
  valid_copy_survives = !is_saved || HAS_COPY(0) || HAS_COPY(1) || HAS_COPY(2) || HAS_COPY(3);
  assert(valid_copy_survives);
  damage_implies_write = is_saved || (marks[0] != Stored && marks[1] != Stored &&
                                      marks[2] != Stored && marks[3] != Stored);
  assert(damage_implies_write)
}

init {
  atomic {
    if
    :: skip
    :: is_saved = true
    :: is_saved = true; is_required = true
    fi;
    for (source : 0 .. TARGET - 1) {
      is_active[source] = true;
      if
      :: is_saved -> marks[source] = Stored
      :: is_saved && !is_required -> marks[source] = Unverified
      :: else
      fi;
      if
      :: is_valid[source] = is_saved
      :: source == 2 || (source == 1 && marks[source] == Stored)
      fi
    }
  }
end:
  do
  :: atomic { step_member(0); check_invariants() }
  :: atomic { step_member(1); check_invariants() }
  :: atomic { step_member(2); check_invariants() }
  :: atomic { step_member(3); check_invariants() }
  od
}
