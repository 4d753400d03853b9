# N330: On slow disks, a returning member is marked absent repeatedly (open)

**Found by:** A developer (a model), in a run of CI.

**Symptom:** With 400 ms per operation on all disks, one member was marked absent eight times, and `test_full_volume_recovers_and_is_emptied_by_discard` took about 13 minutes instead of 4.
The cause of the first mark is unknown. A pause of one server for 5 s gave repeated marks in 6 runs of 6. Without it, 18 runs had none.

**Cause:** By reading: `ColumnMonitor::find_failed_disks` takes a disk that is busy with its copy for an outlier.

**Fix:** None tried, for lack of time.

**Cost:** None.

**Test:** None yet.
