# N362: The unwritten part of open extents counts as live data

**Found by:** An independent tester (a model), core part.

**Symptom:** On 8 disks of 2 GiB, 80 volumes wrote 10 MB in total. `live_percent` reached 94, with `disk_full` and `no_rebuild_space`.

**Cause:** A volume reports garbage only for closed extents, and the controller counts all other used slots as live. Each volume had an open log extent in every column.

**What was done:** Since [N363](N363-light-writers-take-every-slot.md), light writers on oversubscribed disks open few extents, and this case reaches 34% without a problem.
Counting the unwritten part as garbage was rejected: cleaning cannot free a volume's last two slots, so `df` and repair would count on space that never becomes free.
Subtracting it from both the live and the usable bytes was rejected too, without a trial. `live_percent` would stay near 0 until light writers have taken the last slot, so `FirnClusterFilling` would no longer warn of N363.
Since [K61](K61-live-data-overstated.md), open map and cold extents beyond three count as garbage, which does not help a light writer.

**Fix:** The reports have a [third category](../space-reports.md), `open_bytes`. It is not live data, but the alerts, `disk_full` and `writable_bytes` count it as occupied, so they still warn of N363.

**Test:** `LightWriterTest.UnwrittenBlocksOfOpenExtentsAreNotLiveData` and `UnwrittenBlocksOfDetachedVolumesAreNotLiveData`.
