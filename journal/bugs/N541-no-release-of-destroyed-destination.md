# N541: A destroyed incoming domain kept its volumes under libvirt 11.3

**Found by:** An independent tester (a model).

**Symptom:** After the service had destroyed the destination of a migration, each later migration to that host failed with "in use by domain".

**Cause:** If the domain is destroyed while its migration finishes, libvirt 11.3 removes it without the `stopped` and `release` hooks, and leaves its status file. A destroy during the copy calls both hooks.

**Fix:** The service releases the owners that the status file names by their migration token, if that file's process has ended and libvirt does not know the domain. The file alone proves nothing:
it says `running`, as does that of a crashed guest whose hooks are about to run. A hook cannot ask libvirt, so the `migrate` hook waits up to 20 s for the service. A status file whose process has ended no longer counts as an active domain.

**Cost:** The release needs the service.

**Test:** `test_libvirt_guest_stays_on_its_source_if_the_migration_lost_pages` in `tests/regression/test_vhost_user_live_save.py`. With libvirt 11 it fails without the release, and without the wait.
