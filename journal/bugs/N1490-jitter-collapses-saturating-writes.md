# N1490: Jitter above 20 ms collapses the write rate

**Status:** open; no fix has been tried. Release 0.2.0 has it too.

**Found by:** an independent tester (a model).

**How it showed:** On six disks with relay, a saturating guest had 31,000 writes/s. With up to 20 ms of jitter on every link it had 7,500, with 25 ms 1,200, and with 30 ms 500 to 900 after a stop of 2 to 3 s. Wider stripes were not tried.

**Cause, from reading:** `get_target_latency` allows 50 ms plus four device latencies, without the network's round trip. A relayed append crosses four links, so it exceeds that target without any queue, and the windows only shrink.

**A possible fix:** Add the latency of requests that wait for no disk. That must not count a queue on the agent's own link, or the windows no longer bound it.

**Test:** `KnownJitterTest.DoesNotCutTheWriteRateFivefold`, an expected failure: 480 writes/s instead of 9,200.
