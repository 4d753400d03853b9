# N334: A repair never left a target that could not reach a source

**Found by:** An independent tester (a model), operator part.

**Symptom:** With the link between two of six servers down, `disk replace` of a third never ended, and `firn status` said that no action was needed.

**Cause:** A copy needs two sources. The controller gave up a target that answered its probes only for lack of space.

**Fix:** After three failures over at least 30 s, during which all members were healthy, the target becomes absent and a disk on another server joins in the same change.
Without such a disk, or without two complete sources, the target is retried as before. Once its retries are 30 s apart, `firn status` reports `repair_failing` with the last error and the disks.
So it does for a last member that gets no proof or no witness. No other source can be tried: a copy needs both.

**Cost:** If a source is at fault, the copy starts again on other disks, until the column has six members. The last target is then retried without limit.

**Test:** `PartialPartitionTest.RepairReplacesATargetThatCannotReachASource` and `BlockedOperationTest.SourceThatBlocksARepairIsReported`.
