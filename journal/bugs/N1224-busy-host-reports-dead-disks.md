# N1224: `firn status` on a busy host reported every disk as dead

**Found by:** an independent tester (a model), on 230 machines and then on one.

**Cause:** The command's own handshakes used up the wall-clock timeout of its 2,000 probes. The exporter and `disk replace` took the same view.

**Fix:** A probe's timeout is 40 short waits of the event loop, so time in which the thread computes or lacks a core does not count. A request that fails after such a delay is repeated.
The reports, the check of a disk's loss, the list of daemons and the agents' link probes use it. Bounding the concurrency lost: silent servers would then add their timeouts up.

**Cost:** On a starved host the command takes longer than its timeout.

**Test:** `RepairTest.HealthReportOfAStarvedCommandNamesNoFault`.
