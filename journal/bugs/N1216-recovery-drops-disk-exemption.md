# N1216: a restore or rebuild dropped `disk exempt`

**Found by:** an independent tester (a model).

**How it showed.** After either recovery the disk was no longer exempt, although the backup and the servers' copy had the mark.

**Cause.** Two places merged the marks of disks, and both knew only the older ones.

**Fix.** Both call `add_disk_marks()`, which also keeps the exemption and the reason of an automatic drain.

**Cost.** None.

**Test.** `test_recovery_keeps_the_exemption_of_a_disk` in `tests/regression/test_missing_records.py`.
