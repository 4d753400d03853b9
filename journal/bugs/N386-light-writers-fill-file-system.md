# N386: The garbage of light writers filled a file system

**Found by:** An independent tester (a model), review of the fix of N363.

**Symptom:** 80 volumes each overwrote 64 KiB on sparse disks in a file system of 1,200 MiB. With 5 MiB of live data, writes waited with `cluster_full`, and no cleaner ran.

**Cause:** The fix of N363 skipped the copy of a volume's only extent, because it frees no slot. In a sparse file it does free blocks.

**Fix:** The copy is skipped only while the extent's garbage is within its column's share of the file system.

**Cost:** On a full file system, those copies can take the last slots again, as before that fix.

**Test:** `LightWriterTest.GarbageOfOpenExtentsDoesNotFillAFileSystem`.
