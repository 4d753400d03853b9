# N424: An export or attach did not name a lost column

**Found by:** A developer (a model).

**Symptom:** After `disk declare-lost --allow-data-loss`, `volume export` stayed at 0% for over 120 s. An attach failed with "disks that do not respond: none", or advised to declare disks lost that were lost already.

**Cause:** A recovery's timeout listed only the silent members of the write sets. The error is transient, so the export repeated the attach.

**Fix:** At its timeout, a recovery names a column whose active members are all lost, and the salvage. The export of a detached volume, or of its snapshot, checks that first and fails at once.

**Cost:** An export lists the disk records. An attach still fails only after `recovery_timeout`, and as `unavailable`: a resume shares that code, and treats a loss of data as final.

**Test:** `regression/test_lost_column.py::test_error_names_the_lost_column_and_the_salvage`.
