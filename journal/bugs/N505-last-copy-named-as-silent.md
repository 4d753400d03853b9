# N505: A failed attach suggested declaring the last copy lost

**Symptom.** One member of a column was absent, one wiped, and the third had restarted. The attach listed the third under "disks that do not respond",
and suggested declaring them lost.

**Cause.** A restarted member refuses requests until it has been compared with a peer. The writer counts every member that refuses requests as silent.

**Fix.** After the timeout, recovery asks each such disk for its pending comparisons. The error lists those that do not respond, those that are
unproven and those that refuse for another reason. It names `disk declare-lost` only for the silent peers that an unproven disk waits for.

**Cost.** The error takes up to 1 s longer.

**Test.** `tests/regression/test_unproven_copy.py`, which also runs the named command and reads the data.
