# K52: Slow disks left writes unsaved for over 2 s

**Found by:** Already recorded by the developers (models). [K34](K34-unpaced-burst.md) has the first part of the fix.

**Symptom:** Under sustained load on disks of 6 MB/s, the durability lag reached 2.6 s, and with 400 ms per operation 15 s. With 100 volumes bursting, lost flushes were 7.3 s old.

**Cause:** The undurable limit of a volume never fell below 8 MB, and nothing bounded the sum over volumes and agents.

**Fix:** [Credits](../credits.md).

**What failed before:** Lowering the limit after a lag of 1 s left the first 8 MB of a burst, and failed `OverloadPacingTest`. A shorter device queue lowered the lag from 2.6 to 1.8 s
in the simulator, but starved disks with a high latency.

**What remains:** Writes that were acknowledged just before their disks stalled or suddenly slowed down.

**Test:** `SlowBurstTest`, `AgeLimitTest`, `LateAcknowledgementTest`, and every twentieth seed of the simulator.
