# N1225: A rack's rebuild was quadratic in the controller and in `disk replace`

**Found by:** an independent tester (a model), on 230 machines and then on one.

**Cause:** Declaring each disk lost listed all volumes, and each event rescanned every degraded column.

**Fix:** One check covers all disks. An event rescans only its volume. The periodic pass runs in slices of 1,000 columns, the caches over all volumes last longer in a large cluster,
and a replacement checks the space of only the disks that it may choose. The first of these alone did not suffice: see [the runs](../etcd-load.md#runs-on-separate-machines).

**Cost:** With 3,000 volumes, plans use a topology that is up to 4 s old, and a problem that no event names is found up to 2 s later during a large rebuild.

**Tests:** `RepairTest.DeclaringManyDisksLostListsTheRecordsOnlyAFewTimes` bounds the listings, and was not run without the fix. `RebuildsThousandsOfColumns` covers the slices, but no test bounds the scans' CPU time.
