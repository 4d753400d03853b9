# N1623: With one full file system, a guest waits 10 s several times (open)

**Found by:** an independent tester (a model), who tried to break the fix of N1112.

**How it showed:** On three servers, guests that overwrite and trim had three or four consecutive waits of 10 s, in five of six runs. Then they continued on two copies.

**Cause:** The controller catches the excluded member up within a second, because the few missing writes still fit. The next write then waits anew.

**Fix, not tried:** No catch-up while the disk reports a full file system, unless the column would otherwise have one copy.

**Test:** None yet.
