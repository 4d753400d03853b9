# N330: On slow disks, a healthy member was marked absent repeatedly

**Found by:** A developer (a model), in a run of CI.

**Symptom:** With 400 ms per operation on all disks, one member was marked absent eight times, and `test_full_volume_recovers_and_is_emptied_by_discard` took about 13 minutes instead of 4.
A pause of one server for 5 s gave repeated marks in 6 runs of 6.

**Cause:** `ColumnMonitor::find_failed_disks` compared a silence with the other servers' waits of the last second. On such disks a stall begins only after 1 s,
and the others may be idle by then. Logs showed silences of 1.1 s against waits of 0. A joining member falls behind, because it shares its disk with its copy.

The first mark needed no fault: an append takes one to five operations, depending on the phase of its disk's journal. The simulator showed it for 7 seeds of 20, within 7 s of the onset.

**Fix:** A member that is joining, or whose requests have waited for 1 s, has failed only after a silence of twelve times the last append latency of the fastest disk that answers, at most 4 s.
With processes and the pause, four runs of 200 s had no further mark. Without the fix, two runs of three had.

**What failed:** The least latency of four round trips as the measure. It is still unknown or outdated at the onset.

**Cost:** With 400 ms per operation, a paused server is dropped after 2.4 to 4.2 s instead of about 2 to 3 s (simulated). The same can follow a stall of all disks.
Nothing changes while some disk syncs an append within 10 ms, or for an active member that is dropped within 1 s.
A disk that is silent for 4 s still counts as hung, so disks that are slower yet can lose a copy in this way.

**Test:** `SlowClusterTest`.
