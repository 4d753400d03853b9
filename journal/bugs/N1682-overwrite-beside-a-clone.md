# N1682: On a full cluster, a volume with a clone cannot overwrite its newer data (open)

**Found by:** an independent tester (a model), who tried to break the fix of N1186.

**How it showed:** 26 of 32 guests waited with overwrites of data that they had written after a snapshot and its clone.

**Cause,** from reading: Later writes continue in the open extents that the clone pins, and no sweep frees those.

**Fix, not tried:** Close the open extents when a clone is created.

**Test:** None yet.
