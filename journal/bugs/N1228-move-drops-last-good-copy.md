# N1228: A drain dropped the last good copy of blocks

**Found by:** An independent tester (a model).

**Symptom:** Two members had bad copies of 202 blocks, and the third failed half of its reads for a while. The controller drained it, and 22 to 27 blocks were lost.

**Cause:** A copy took a source's I/O error for its final answer, and completed with placeholders for those blocks. Its promotion removed the source.

**Fix:** A copy fails while a member that its promotion may remove cannot read a saved block that no other member supplies. That covers drains, rebalancing, and the absent members of a repair.
A repeated copy also fetches the blocks that its target has recorded as damaged. [Read errors are no evidence](../read-errors-are-no-evidence.md) has the options.

A copy no longer waits for a silent member because of blocks that no writer uses: those of an earlier generation that the manifest does not require.

**Cost:** If such a block stays unreadable, the move or repair waits until the volume frees its extent, or the operator declares the disk lost. The controller's log names the disk.

**Test:** `ReadErrorTest.MoveWaitsForTheOnlyValidCopy`, the two tests after it, and `CopyIgnoresASilentMemberForBlocksThatNoWriterUses`, in `tests/unit/storage/read_error_test.cc`.
