# K18: Salvage returned obsolete data with status 0

**Found by:** Already recorded by the developers (models).

**Symptom:** Without a readable directory the copy held data that had been zeroed, outside `missing_ranges`.

**Cause:** The log that is still on the disks is no prefix of the history. Not even its last entries are provably current, because a
rollback leaves no entry.

**Fix:** No range can be proved, and copying nothing would lose what is readable. The command still makes the copy and reports its ranges,
but exits with 1 and an error that declares every range doubtful.

**Cost:** A script that accepts such a copy must handle status 1.

**Test:** `salvage_without_directory` in `tests/integration/test_salvage.py`.
