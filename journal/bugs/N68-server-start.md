# N68: A server did not start, or ignored an added disk

**Found by:** An independent tester (a model), storage and reports part.

**Symptom:** A server exited if only disks of `disk add` were left, or if one thread's only disk was overwritten. An added disk that
appeared a moment after boot was never opened.

**Cause:** The start counted and awaited only `server.disks`. Each thread decided from its own disks whether the server had run before.

**Fix:** Added disks are awaited and counted like configured ones. The threads share whether any of them found a formatted disk.

**Cost:** None.

**Test:** `test_server_starts_with_only_an_added_disk`, `test_server_waits_for_an_added_disk_during_boot` and
`test_overwritten_disk_does_not_stop_the_other_threads` in `tests/regression/test_disk_opening.py`.
