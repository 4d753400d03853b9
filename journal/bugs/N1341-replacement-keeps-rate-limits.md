# N1341: a full restore with `--replace` kept the volume's rate limits

**Found by:** an independent tester (a model).

**How it showed.** A backup with a limit of 900 IOPS, restored over a volume with 100, left 100.

**Cause.** Every import into an existing volume followed the rule for incremental backups.

**Fix.** The limits of a full backup replace the volume's. A backup without limits still removes none.

**Cost.** None.

**Test.** `test_replacement_takes_the_limits_of_a_full_backup` in `tests/regression/test_import_outcomes.py`.
