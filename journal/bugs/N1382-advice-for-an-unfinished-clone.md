# N1382: A rebuild gave no usable advice for an unfinished clone

**Found by:** The simulator (seed 4341).

**Symptom:** etcd was rolled back twice while a clone was being created. The rebuild deferred that clone, and advised `--discard` only if it was deleted,
and otherwise starting missing servers. Neither applied, so the simulated operator, who follows the advice, never finished the rebuild.

**Cause:** Disks without any column of a volume look the same after a deletion and before a creation has finished. The message named only the first case.

**Fix:** It names both, as the manual does. The rebuild still needs the operator's `--discard`.

**Cost:** None.

**Test:** `simulate_unfinished_clone`, which fails without the fix.
