# N970: Rolling snapshots stopped the writes of small volumes for good

**Found by:** `bench/run_mirror.py --volumes 20 --rate 600 --volume-mib 16 --disk-mib 480`, whose live data is 46% of the usable space.

**Symptom:** Ten seconds after their mirrors were enabled, all volumes waited with `cluster_full`, and never continued. No data was lost.

**Cause:** A volume of 16 MiB on six columns has nearly all of its data in open extents. The cleaner closes and empties those, but not while a snapshot retains them. The sweeper took only closed
extents, and only if a pass freed a whole slot of 8 MiB. On full disks, an overwrite of retained data is growth, and no new snapshot could release the old one.

**Fix:** While space is scarce, a reference scan closes each retained extent that is a quarter garbage. A pass of a small volume must free only an eighth of its data. And a mirror
[releases its snapshots](../mirroring.md#a-full-primary) when a write has waited for space for a second.

**Tests:** `OpenExtentSweepTest`, and `test_guest_continues_when_pinned_snapshot_fills_disks` in `tests/integration/test_mirror.py`.
