# N1300: An attach dropped a saved, damaged write that was stored during the last checkpoint

**Found by:** An independent tester (a model).

**Symptom:** A write was saved while a checkpoint ran, and was the last before its host failed. With all three copies damaged, the attach served the previous content instead of failing with `data_loss`.

**Cause:** Recovery ignored damage within the stored blocks that the directory lists, and relied on the watermark E for them. But the directory is built after E is noted, and also covers entries that were stored out of order.

**Fix:** The root has `entry_end_index`, a bound of the entries within those blocks. If the replay ends below it, damage of every copy within them counts as a loss too.
Noting E later would have left the entries that are stored out of order. Waiting for the gap before them could deadlock a checkpoint that frees space, and listing fewer blocks could omit records that the map refers to.

**Cost:** An added field of 8 bytes in the root. Earlier releases ignore it, and their roots keep the bug until the next checkpoint.
An attach also refuses if an older record of an open extent is damaged on all copies, and an entry that was in flight at the last checkpoint never arrived.

**Test:** `CheckpointDamageTest` in `tests/simulation/scenarios/damage_test.cc`.
