# N290: The page lists of a sweep exceed the memory limit (open)

**Found by:** Already recorded by the developers (models), as a sibling of [K40](K40-unread-replies.md).

**Symptom:** With `agent.memory_limit=8M` and 40 snapshots that each changed 8,192 map pages, a deletion raised the agent's peak memory by 9 MB. It grows with both numbers.

**Cause:** `MapHistory` holds the chunk list of every version of every page. It charges them to the budget, so that others shrink, but cannot shrink itself.

**Fix:** None. Two designs were examined, and neither was built. The reference scan could load one range of pages at a time, at the price of reading all directories for each.
That leaves the same peak in `translate_snapshots()`, which needs all pages to write a directory. Refusing a sweep that does not fit would keep the space of deleted snapshots for ever.

**Test:** `test_sweep_stays_within_the_memory_limit` in `tests/regression/test_many_snapshots.py`, an expected failure.
