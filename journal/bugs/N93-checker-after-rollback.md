# N93: the simulator reported two attachments with one generation

**Found by** an independent tester (a model), with seed 77000303 of 5078e2d.

**Cause.** The checker was wrong. A handover gave generation 2 to a destination that died before it fenced a disk or served a write. etcd was rolled
back, the source was lost, and the next attach took generation 2 again. The checker undid a handover only if the source served again.

**Fix.** After a replacement of the store, it also undoes the handover when a new attachment has the destination's generation. That still
reports a violation if the destination has acknowledged a write, or does so later.

**Test.** `MigrationTest.RollbackOfTheStoreFreesTheGenerationOfAnUnusedHandover`.
