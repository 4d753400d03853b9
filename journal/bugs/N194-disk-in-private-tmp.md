# N194: A disk file in /var/tmp vanished when its server stopped

**Found by.** An independent tester (a model), review of the fix of N190.

**Symptom.** Health was `ok`. After a restart of the servers, the volume was gone and empty disks were formatted.

**Cause.** The unit has `PrivateTmp`, and systemd deletes those directories at each stop.

**Fix.** The server's unit makes `/tmp` and `/var/tmp` inaccessible, so it cannot create a disk there.

**Cost.** None.

**Test.** `test_server_cannot_create_a_disk_in_a_private_temporary_directory` in `tests/regression/test_packaged_agent.py` checks the installed unit. CI runs no systemd.
