# N931: an acknowledged write stays unsaved for as long as an overload lasts

**How it showed.** In a new simulated scenario, 26 volumes of one thread saturated six disks. One had a durability lag of 10.3 s, and a host failure would have lost its writes of that age, against P3.
With the former entry delay of 1 ms, two of six draws had lags of 5.5 and 10.1 s.

**Cause.** Above 21 MB/s, the credit of a disk exceeds the 16 MiB that a thread may have in flight there. Old credited entries pass the windows but not that capacity, and an entry needs it on three disks at once.
Volumes with other columns took each part as it became free, and their stored entries returned credit for more. The random runs on slow disks draw at most 20 MB/s, and so never reached the capacity.

**Fix.** While an entry that may pass the windows has waited for 100 ms, the thread's volumes get no further credit, as already for a starved entry without credit. The competing backlog then only shrinks. That run's lag is now 1.1 s.

**Tests.** `AgeLimitTest.HoldsWhenCreditedEntriesExhaustTheCapacityForAppendsInFlight`, which had 3.9 s, and `FleetOverloadTest`.
