# N106: the salvage of a deleted parent copied nothing and reported no loss

**Found by** an independent tester (a model), operator part.

**How it showed.** `firn status` named `.deleted-ID` as damaged. Its salvage exited with 0 and listed no missing range, although the clones had lost data.

**Cause.** That record has an empty map, and only keeps extents for the clones. Attach, export, salvage and resize accepted it.

**Fix.** They refuse it, and the message points to the clones.

**Cost.** None.

**Test.** `tests/regression/test_retired_volume.py`.
