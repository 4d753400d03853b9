# N114: A flatten filled the disks and stopped every volume on them

**Found by:** An independent tester (a model), core part.

**Symptom:** The flatten of a thin clone with 220 snapshots, on disks at 76%, took the last slot. Other volumes stopped saving, and no
snapshot could be deleted.

**Cause:** A flatten pass had no estimate of its writes. Its copies stop at a full disk, but it then rewrites the directory of every
snapshot, which may use the whole reserve.

**Fix:** A pass takes only as many extents as fit outside the reserve together with the maps and directories. Otherwise the flatten waits,
as on full disks.

**Cost:** A flatten needs free space for the directories of all snapshots.

**Test:** `test_flatten_waits_until_the_directories_fit` in `tests/regression/test_many_snapshots.py`.
