# N107: A disk that was added during maintenance was not in maintenance

**Found by:** An independent tester (a model), operator part.

**Symptom:** It took columns, and was declared lost while its server was stopped.

**Cause:** The flag is per disk, and a new record never had it.

**Fix:** A disk without a record takes the flag from the other disks of its server.

**Cost:** None.

**Test:** `test_added_disk_joins_the_maintenance_of_its_server` in `tests/regression/test_maintenance.py`.
