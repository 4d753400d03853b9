# N61: Salvage aborted the agent at an unreadable map page

**Found by:** An independent tester (a model), backup part.

**Symptom:** If a page after the first was unreadable, a check failed, and the agent ended with all its volumes.

**Cause:** From the second page on the map has no memory allowance. The empty page that replaces an unreadable one was not pinned, and was
evicted before its use.

**Fix:** It is pinned.

**Cost:** None.

**Test:** `test_salvage_continues_after_unreadable_map_pages` in `tests/regression/test_damaged_volumes.py`.
