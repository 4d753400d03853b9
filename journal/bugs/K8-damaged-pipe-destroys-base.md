# K8: A damaged incremental backup from a pipe destroyed its base

**Found by:** Already recorded by the developers (models).

**Symptom:** The volume stayed `importing`, and could not be attached without an intact copy of that stream.

**Cause:** A pipe was applied as it arrived. Only a file was verified first.

**Fix:** A pipe is first copied to an unnamed file in `TMPDIR` or `/var/tmp`, and verified like any file. That is skipped where nothing can
be lost: for a new or already incomplete volume, and with `--replace`, which takes a snapshot. A snapshot with an automatic rollback was
rejected, because a killed command would still leave the base unusable.

**Cost:** Temporary space of the size of the incremental backup, and no overlap of the transfer with the import.

**Test:** `test_truncated_incremental_backup_from_a_pipe_keeps_the_base` in `tests/regression/test_transfer_files.py`.
