# N161: Overwrites wait for space beside a failed disk (open)

**Found by:** A developer (a model), with `PersistentFaultSpaceTest` in the simulator. It has not been repeated on real processes.

**Symptom:** In 18 of the seeds 0 to 399, an overwrite waited for over 1 s with `cluster_full`. Sixteen had four servers, 66 to 76% live data
and a disk that fails its writes. Two had five servers, 63 and 65%, and a server without power. The length of the wait was not measured.

**Cause:** Not established. With seed 72, the wait began after the disk had failed, and outlasted the 1.1 s until the writer learned of the new
membership. `Compactor::is_column_suitable` refuses a column with a failed or joining member, so the cleaner may have only one column for its copies.

**Fix:** None tried.

**Test:** `PersistentFaultStallTest.OverwritesContinueDuringARepair`, an expected failure.
