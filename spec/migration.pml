/* The handover of a live migration (src/agent/attachment_manager_migration.cc).
 *
 * The destination serves without a lease wait, so the source itself must have stopped answering.
 * Recovery is one step here, which returns the saved writes: firn.pml checks that. */

#define WRITE_COUNT 2
#define REVISION_MAX 8

mtype = { Source, Destination, Other };
mtype = { Serving, Draining, Recording, Crashed, BufferLost, Ended };

/* The volume's record in etcd. */
mtype owner = Source;
bit has_incoming;
byte revision = 1;

mtype source_phase = Serving;
byte acknowledged_count, saved_count;
/* The revisions on which transfers in flight are conditional. They outlive their sender. */
short transfer_revision_set;
bit is_destination_serving;

hidden byte source_has_stopped_answering, destination_has_acknowledged_writes;

#ifdef WITHOUT_HANDOVER_PAUSE
#define IS_ANSWERING (source_phase == Serving || source_phase == Draining || source_phase == Recording)
#else
#define IS_ANSWERING (source_phase == Serving)
#endif
#ifdef WITHOUT_HANDOVER_DRAIN
#define IS_DRAINED true
#else
#define IS_DRAINED (saved_count == acknowledged_count)
#endif
#define MAY_UPDATE (revision < REVISION_MAX)

active proctype run_migration() {
end:
  do
  /* The source answers a read or acknowledges a write. */
  :: atomic {
    IS_ANSWERING;
    source_has_stopped_answering = !is_destination_serving;
    assert(source_has_stopped_answering);
    if
    :: acknowledged_count < WRITE_COUNT -> acknowledged_count++
    :: true
    fi
  }
  :: d_step {
    (source_phase == Serving || source_phase == Draining) && saved_count < acknowledged_count;
    saved_count++
  }

  /* A destination opens, or the migration is cancelled. */
  :: d_step { MAY_UPDATE && owner == Source; has_incoming = !has_incoming; revision++ }

  /* A request for a handover may be late or repeated, and the drain may time out. */
  :: d_step { source_phase == Serving; source_phase = Draining }
  :: d_step { source_phase == Draining; source_phase = Serving }
  :: d_step { source_phase == Draining && IS_DRAINED; source_phase = Recording }
  /* The source reads the record until it shows an outcome. */
  :: d_step {
    source_phase == Recording;
    if
    :: owner != Source -> source_phase = Ended
    :: owner == Source && !has_incoming -> source_phase = Serving
    :: else -> transfer_revision_set = transfer_revision_set | (1 << revision)
    fi
  }
#ifdef WITHOUT_PAUSE_UNTIL_OUTCOME
  :: d_step { source_phase == Recording; source_phase = Serving }
#endif
  :: d_step {
    (transfer_revision_set >> revision) & 1;
    owner = Destination;
    has_incoming = false;
    revision++
  }

  :: d_step { source_phase != BufferLost && source_phase != Ended; source_phase = Crashed }
  :: d_step {
    MAY_UPDATE && source_phase == Crashed && owner == Source;
#ifndef WITHOUT_RESUME_UPDATE
    revision++;
#endif
    source_phase = Serving
  }

  /* The source's host fails, and the volume is attached again. */
  :: d_step { source_phase == Crashed; source_phase = BufferLost }
  :: d_step {
    MAY_UPDATE && source_phase == BufferLost && owner == Source;
    owner = Other;
#ifndef WITHOUT_INCOMING_END
    has_incoming = false;
#endif
    revision++
  }
  /* A clean end of any owner passes the volume to the incoming attachment. */
  :: d_step { owner == Other && has_incoming; owner = Destination; has_incoming = false }

  :: d_step {
    owner == Destination;
    is_destination_serving = true;
    destination_has_acknowledged_writes = saved_count == acknowledged_count;
    assert(destination_has_acknowledged_writes)
  }
  od
}
