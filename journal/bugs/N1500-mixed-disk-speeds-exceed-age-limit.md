# N1500: On disks of very different speeds, a power loss took flushed writes of 3 s

**Status:** open. Release 0.2.0 has it too.

**Found by:** an independent tester (a model).

**How it showed:** Three disks wrote a constant 1 MB/s and five 40 MB/s, and 32 wide volumes began a burst. A light volume that lay only on the slow disks lost flushed writes that were 2.5 to 3.1 s old, in 4 of 5 runs.
With all disks slow it lost none. The wide volumes reported lags of up to 8.3 s, but lost no old write in five power losses.

**Cause, from reading:** Credit is not bound to the column that an entry uses, as in N701. Wide volumes take credit from fast columns, and send credited entries to the slow disks too, far beyond their grants there.
The disk serves credited appends oldest first, so the entry of a volume that kept to its grant waits behind them.

**An attempt, not merged:** Column selection skipped a slow member whose credit the entry would exceed. The tester's script then had a lag of 0.5 s, and all scenarios and 600 fresh seeds passed.
Disks of 3 and 60 MB/s still reached 2.08 s. The change has had no process tests, sanitizers or benchmarks.
