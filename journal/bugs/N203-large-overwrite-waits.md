# N203: A large overwrite waits on a full cluster (narrowed)

**Found by:** An independent tester (a model), core part.

**Symptom:** On three full disks of 2 GiB with 24 other volumes, overwrites of 1 MiB completed, but one of 4 MiB waited with `cluster_full`, and so did all later writes of its volume.

**Cause:** `Admission::check_space` requires twice the payload to fit into the volume's grants, which are its share of a reserve that all columns divide.

**Tried:** Two rules for an overwrite that is alone in the log, and is acknowledged only when stored. One or four volumes each sent one write in the simulator, with slots of 128 KiB and 20 or 32 free slots.

| Rule | Largest that completed, one volume | Four volumes | A neighbour's small overwrites after writes of 1 MiB |
|---|---|---|---|
| Unchanged | 128 KiB | under 128 KiB | complete |
| The payload must fit once | 256 KiB | 128 KiB | complete |
| Admit while the disks accept data | 384 KiB | 384 KiB | wait; 4 slots are left |

Neither was kept. The first only doubles the limit, and leaves no room for a redirected copy. The second stops other volumes.

**Fix:** An overwrite that exceeds the grants reserves its size in the write pool of one column, and is acknowledged when stored. Busy neighbours return their shares for it. See [the ledger](../space-ledger.md).

**Not fixed:** On a disk below about 500 MB, the pool is smaller than the largest write. [Admission by net growth](../net-growth.md) does not help: a write is atomic, so its old and its new data must fit at once.
A pool for 32 MiB would take over a third of the smallest disks, and was not built.

**Test:** `LargeOverwriteTest`. `KnownLargeWriteTest.OverwriteCompletesOnFullDisks` is expected to fail.
