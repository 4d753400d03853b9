# N290: The page lists of a sweep exceed the memory limit

**Found by:** Already recorded by the developers (models), as a sibling of [K40](K40-unread-replies.md).

**Symptom:** With `agent.memory_limit=8M` and 40 snapshots that each changed 8,192 map pages, a deletion raised the agent's peak memory by 9 MB. It grows with both numbers.

**Cause:** `MapHistory` holds the chunk list of every version of every page. It charges them to the budget, so that others shrink, but cannot shrink itself.

**Fix:** `MapHistory` holds one range of pages, and drops its last pages whenever it exceeds a third of its share. A scan loads the next range when it gets there.
`translate_snapshots()` needed all pages to write a directory. It now stores each range's rows at once, and finally an index that joins them with the directory's head and tail, which every release can read.
With 48 snapshots the peak rose by 4.1 to 4.7 MB, instead of 27 MB. A range that took its whole share gave 8.0 MB, because the directories and pages in flight come on top.

**Cost:** Only when the lists do not fit: every range reads all directories, a pass rewrites all of them, and each range pads one block per snapshot.

**Test:** `test_sweep_stays_within_the_memory_limit` in `tests/regression/test_many_snapshots.py`, and `SweepRangeTest`.
