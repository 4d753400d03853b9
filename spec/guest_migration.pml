// One guest under libvirt: the service that resumes it, migrations of both kinds, and a start of
// its definition on the destination. Each atomic step that uses the record is one etcd transaction.

mtype = { None, Provisional, Confirmed, Owner }

// The volume's record.
mtype incoming = None
bool is_blocked

bool is_resume_queued  // libvirt executes it whenever the source has no migration job.
bool has_migration_job
bool is_source_running
bool is_destination_running  // With the memory of the source.
bool is_second_guest_running // Booted from the definition of an offline migration.

active proctype resume_service() {
end:
  do
  :: atomic {
#ifndef WITHOUT_INCOMING_CHECK
       incoming == None ->
#endif
       is_blocked = true
     }
     if
     :: is_resume_queued = true
     :: skip  // The service or virsh ends first.
     fi
#ifndef WITHOUT_WAIT_FOR_RESUME
     !is_resume_queued
#endif
     is_blocked = false
  od
}

active proctype source_libvirt() {
end:
  do
  :: atomic {
       is_resume_queued && !has_migration_job -> is_resume_queued = false; is_source_running = true
     }
  :: is_source_running = false  // An I/O error.
  od
}

active proctype migration() {
end:
  do
  :: atomic { !is_destination_running && !is_second_guest_running -> has_migration_job = true }
     if
     :: atomic {
#ifndef WITHOUT_MIGRATION_BLOCK
          !is_blocked &&
#endif
          (incoming == None || incoming == Provisional) -> incoming = Provisional
        }
        if
        :: atomic { incoming == Provisional -> incoming = Confirmed }  // The `started` hook.
           // The client may disconnect afterwards, so nothing ends the source's QEMU.
           atomic { is_source_running = false; is_destination_running = true }
        :: is_second_guest_running = true
        :: skip
        fi
     :: skip
     fi
     has_migration_job = false
  // The hook cancels an attachment whose QEMU has ended or never started.
  :: atomic {
       incoming != Owner ->
       is_destination_running = false; is_second_guest_running = false; incoming = None
     }
  od
}

active proctype destination_write() {
end:
  atomic {
#ifdef WITHOUT_CONFIRMATION
    incoming != None &&
#else
    incoming == Confirmed &&
#endif
    (is_destination_running || is_second_guest_running) -> incoming = Owner
  }
}

active proctype invariants() {
  bool guest_runs_on_one_host, only_migrated_guest_takes_volume
  atomic {
    guest_runs_on_one_host = !(is_source_running && is_destination_running)
    only_migrated_guest_takes_volume = incoming != Owner || is_destination_running
    assert(guest_runs_on_one_host)
    assert(only_migrated_guest_takes_volume)
  }
}
