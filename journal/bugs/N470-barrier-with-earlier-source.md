# N470: A destination trusts one sync of a source of 5078e2d before the switchover

**Found by:** An independent tester (a model), review of the fixes of N430 to N435.

**Symptom:** `log` migrates from an agent of 5078e2d. Before the switchover, the destination's process closes and reopens `data`, or the agent of `data` restarts, or that process writes to a third volume.
The guest then flushes `log` early on the source, switches over, and writes to `data`. After the source's host fails, only that write exists.

**Cause:** A `barrier` or `writer` marker of another volume makes the incoming attachment ask the source to save its flushes, and then remove its `early_flush` marker. An earlier release only syncs once, and acknowledges later flushes early.
The first two triggers are a regression of the barrier of [N300](N300-restore-with-unsaved-writes.md), and a gap in the fix of [N431](N431-destination-stop-with-earlier-source.md). The third also exists in 5078e2d.

**Fix:** For the first two triggers: that sync releases the marker only if the client has a `writer` marker of another volume.

The third remains, because the destination cannot tell that write from the guest's first one after the switchover. Two fixes were rejected without a trial.
If no sync released the marker, that first write would wait until the guest writes to `log` or its source is detached, which may never happen. If the write started a handover, it would take `log` from a guest that still runs on the source.

**Cost:** With such a source, a barrier lasts until the process writes to another volume, or the migration ends. Meanwhile the barrier's volume counts as unsaved and cannot be handed over, and the destination repeats its request every 20 ms.

**Test:** `EarlierSourceTest.BarrierKeepsTheEarlyFlushMarkerUntilAWrite`. `EarlierSourceTest.WriteToAnotherVolumeKeepsTheEarlyFlushMarkerUntilTheHandover` is an expected failure for the third trigger.

## Final fix

The [redesign](../guest-order.md) replaced the markers and their tests. The destination refuses the second volume unless the source can be sealed, or the volume is `durable`.

**Test:** `EarlierSourceTest.SecondVolumeIsRefusedInFastMode`.
