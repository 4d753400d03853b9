# N1215: The history of attachments exhausted the disks' space for labels (partly fixed)

**Found by:** an independent tester (a model).

**How it showed:** After 16 attaches of each of 48 volumes on three disks of 128 MiB, creations and changes failed in all projects, with health `ok`.

**Cause:** A label grows from 0.9 to 3.4 KB with that history, and a disk had 1 KiB per possible column, although the 4 KB of each unused column were free.

**Fix:** Labels take that space, and the disk reports a lower maximum of columns, which placement and `firn status` respect. By calculation, such volumes now reach 69% of the column limit instead of 30%.

| Alternative | Why it lost |
|---|---|
| A shorter history in labels | A history below 16 entries counts as complete |
| Compression | Servers and commands of 0.2.0 decode labels |
| A reserve of 4 KiB per label | It would put existing disks beyond their limit |

**Still open:** On a disk that is at its maximum of columns, a label cannot grow. `firn status` then reports `disk_full`.

**Cost:** None in speed or format.

**Test:** `LabelSpaceTest.AttachHistoryLeavesSpaceForTheLabelOfANewVolume`.
