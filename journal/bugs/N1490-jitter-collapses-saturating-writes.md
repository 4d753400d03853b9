# N1490: Jitter above 20 ms collapses the write rate

**Status:** much reduced for relay replication, which `auto` selects under a backlog. With `fan-out` it remains. Release 0.2.0 has the bug.

**Found by:** an independent tester (a model).

**How it showed:** On six disks with relay, a saturating guest had 31,000 writes/s. With up to 20 ms of jitter on every link it had 7,500, with 25 ms 1,200, and with 30 ms 500 to 900 after a stop of 2 to 3 s. Wider stripes were not tried.

**Cause:** `get_target_latency` allows 50 ms plus four device latencies, without the network's round trip. A relayed append crosses four links, so it exceeds that target without any queue, and the windows only shrink.

**Fix:** A relay reply states its send time on the server's clock. Its delay beyond the least one of the last 10 to 20 s is jitter, and four times the thread's median of that, at most 240 ms, adds to the target.
Appends travel the other way, so a queue on the agent's link does not count.

**Not chosen:** The round trip of probes includes that queue, so the target would follow it upwards. The least latency of appends includes the queues of other agents at a disk.

**Cost:** 12 bytes per relay reply, as an added field. Agents measure no jitter towards servers of 0.2.0.

**What remains:** Plain appends carry no send time, and fan-out collapsed at 30 to 60 ms. The field would serve both in `ReplicaStatus`. A constant round trip above 50 ms is not measured either.

**Test:** `KnownJitterTest.DoesNotCutTheWriteRateFivefold`: 1,355 to 2,200 writes/s instead of 550, of 9,200. The simulated socket buffers allow 2,240. A tenth is enforced.
Three of 14 draws missed a fifth, so that stays an expected failure that may pass. A larger multiple of the jitter was not tried. With the tester's script the rate fell by a factor of 3.6 instead of 155, on a loaded machine.
