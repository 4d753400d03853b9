# 3e4a602 against 5078e2d: peak rate, a stalled disk, jitter and recovery

This extends [an earlier comparison](cost-of-fixes.md) to the standard workloads. Nothing was tuned.

## Findings

- **With relay, the cost is that of TLS.** From default to default, the median peak fell from 43,000 to 34,700 writes/s. At 30,000 writes/s, the p99.9 rose from 30 to 92 ms,
  the p99 durability lag from 8 to 95 ms, and the cores from 7.6 to 13.3. With equal TLS settings, the two commits' rates overlap.
  The earlier comparison, on 16 disks with a volume of 2 GiB, reached only 25,400 with TLS and relay. It was not repeated.
- **With TLS and fan-out, a volume misses 30,000 writes/s**, at 20,700 to 23,500. The latencies of seconds in those rows are the client's queue.
- **Fan-out regressed without TLS too.** 1 MiB writes lost 9% of their rate, their p99 lag rose from 10 to 200 ms, and they now reach the undurable limit.
  At 30,000 writes/s, the lag rose from 7 to 31 ms. The [copy into sockets](bugs/N7-spliced-pages.md) is the probable cause; it was not measured alone.
- A stalled disk grew the agent by at most 5.4 MB. Jitter cost at most 15% of a rate.
- A failover takes 5.1 s, against 2.8 s at bb25e8a. Of the difference, 2 s are the [wait for a restarting owner](bugs/N215-forced-attach-fences-restarting-owner.md).

## Method

Each of three series had its own 32-vCPU AMD EPYC VM without other work, on a shared host. Within a series the commits and settings alternate three times, each on a new cluster:

```bash
bench/run_targets.py --peers none --repeats 1 --duration 8 --peer-volume-gib 1 --set cluster.tls=BOOLEAN --targets WORKLOADS
```

Cells list every run, in order. Times are in ms, memory figures are maxima, and [steal](../docs/internals/bench.md#figures) is in cores. TLS is off unless stated. Every data check passed.

## Without faults

One series. `t3-fast` fans out, and the others relay.

| Setting | Workload | Writes/s | p99.9 | Longest write | p99 lag | Undurable, MB | Agent, MB | Cores | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 5078e2d | `t1-wide-uniform` | 29870, 29906, 29903 | 21.8, 30.1, 32 | 21.9, 30.2, 31.8 | 9.8, 7.6, 7.5 | 9, 9, 8 | 250, 177, 171 | 7.3, 7.9, 7.6 | 0, 0, 0 |
| 5078e2d | `t4-wide-saturated` | 43825, 41460, 43006 | 5.2, 3.5, 3.6 | 10, 4.1, 4.3 | 16, 8.8, 9.8 | 45, 17, 16 | 252, 200, 199 | 12.5, 11.7, 12.4 | 0, 0, 0 |
| 5078e2d | `t3-fast` | 6597, 6822, 6579 | 0.8, 0.8, 0.9 | 2.4, 3.4, 3 | 5.3, 5.3, 5 | 1, 1, 1 | 164, 164, 164 | 3.2, 3.2, 3.1 | 0, 0, 0 |
| 3e4a602 | `t1-wide-uniform` | 29891, 29884, 29869 | 24.4, 40.4, 32 | 24.5, 40.6, 32.2 | 7.4, 8.2, 8.3 | 7, 8, 9 | 173, 196, 172 | 7.6, 8.4, 8.4 | 0, 0, 0 |
| 3e4a602 | `t4-wide-saturated` | 40486, 43006, 41264 | 3.6, 3.8, 4 | 3.6, 4.9, 5 | 12, 32, 23 | 21, 29, 19 | 203, 202, 198 | 12.4, 13.2, 13.3 | 0, 0, 0 |
| 3e4a602 | `t3-fast` | 6379, 6636, 6504 | 0.9, 0.9, 0.8 | 4.4, 4.5, 3.3 | 5.2, 4.8, 5.4 | 1, 1, 0 | 164, 196, 170 | 3.3, 3.2, 3.1 | 0, 0, 0 |
| 5078e2d, TLS | `t1-wide-uniform` | 29878, 29838, 29864 | 79.7, 54.5, 82.8 | 80.8, 55.7, 82.5 | 120, 140, 110 | 144, 171, 150 | 339, 353, 342 | 13.1, 12.6, 12.8 | 0, 0, 0 |
| 5078e2d, TLS | `t4-wide-saturated` | 33976, 36039, 34347 | 13.2, 11.8, 13.9 | 49.6, 20.2, 14.1 | 210, 150, 190 | 205, 256, 199 | 354, 348, 358 | 18.3, 18.1, 17.7 | 0, 0.1, 0 |
| 3e4a602, TLS | `t1-wide-uniform` | 29863, 29864, 29864 | 92.3, 36.7, 103.8 | 92.9, 36.4, 104.5 | 95, 40, 120 | 125, 78, 125 | 341, 351, 356 | 13.8, 12.4, 13.3 | 0.1, 0, 0 |
| 3e4a602, TLS | `t4-wide-saturated` | 34701, 35650, 34206 | 10.5, 10.2, 11.1 | 11, 12.6, 44.8 | 160, 150, 190 | 183, 227, 256 | 355, 357, 362 | 18, 18.2, 17.6 | 0.2, 0.1, 0.5 |
| 3e4a602, TLS | `t3-fast` | 5959, 5702, 7174 | 1.1, 1.2, 1 | 3.3, 6, 3.2 | 5.5, 5.6, 5 | 1, 2, 1 | 200, 211, 203 | 4.1, 3.8, 4.3 | 0, 0, 0 |
| 3e4a602, TLS, `agent.send_threads=6` | `t1-wide-uniform` | 29898, 29891, 29872 | 50.9, 46.1, 80.7 | 51.2, 46.4, 81.2 | 22, 25, 74 | 23, 26, 98 | 248, 218, 208 | 12.8, 12.3, 13.5 | 0, 0, 0 |
| 3e4a602, TLS, `agent.send_threads=6` | `t4-wide-saturated` | 35395, 35643, 34545 | 6.6, 5.4, 6.6 | 7.5, 6.2, 7.5 | 28, 34, 26 | 33, 58, 32 | 254, 234, 214 | 18.1, 17.4, 17.9 | 0.1, 0, 0.1 |

## With the fault wrapper

The agent fans out unless stated. The first three settings are one series, `--rate 15000` belongs to the series above, and relay ran alone.

| Setting | Workload | Writes/s | p99.9 | Longest write | p99 lag | Undurable, MB | Agent, MB | Cores | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 5078e2d | `t2-wrapper-baseline` | 29872, 29895, 29883 | 31.5, 30.7, 43 | 32, 30.5, 43.2 | 9.1, 6.9, 7 | 9, 8, 9 | 193, 194, 194 | 9.7, 8.7, 8.7 | 0.2, 0, 0 |
| 5078e2d | `t2-disk-stall` | 29817, 29910, 29864 | 41.9, 40.9, 30.4 | 42.6, 40.6, 30.5 | 12, 8, 8.6 | 12, 26, 8 | 199, 199, 199 | 9.6, 8.7, 8.8 | 0, 0, 0 |
| 5078e2d | `t5-peak` | 29670, 29580, 29629 | 13.9, 10.9, 3.4 | 13.9, 12.7, 3.1 | 46, 45, 45 | 52, 50, 50 | 199, 198, 200 | 10, 9.4, 9.3 | 0.1, 0, 0 |
| 5078e2d | `t5-write-1m-baseline` | 1528, 1411, 1613 | 95.4, 83.9, 95.4 | 55.2, 44.4, 57.9 | 9.9, 9.6, 8.7 | 16, 13, 16 | 234, 241, 230 | 13.7, 12.8, 13.7 | 0.4, 0, 0 |
| 5078e2d | `t5-write-1m` | 1461, 1473, 1609 | 90.2, 83.9, 63.4 | 56.9, 45.3, 42.8 | 58, 61, 55 | 82, 113, 127 | 243, 247, 239 | 12.8, 13.1, 12.9 | 0, 0, 0.1 |
| 3e4a602 | `t2-wrapper-baseline` | 29869, 29900, 29870 | 49.3, 69, 41.4 | 49.4, 67.9, 41.6 | 66, 31, 12 | 89, 42, 34 | 329, 308, 329 | 10, 11.1, 9.8 | 0, 0, 0 |
| 3e4a602 | `t2-disk-stall` | 29880, 29891, 29887 | 38.3, 80.7, 33 | 37.6, 80.5, 33.2 | 13, 140, 17 | 13, 109, 27 | 333, 329, 336 | 9.8, 11.9, 9.9 | 0, 0, 0 |
| 3e4a602 | `t5-peak` | 29609, 29663, 29595 | 30.9, 57.1, 27 | 33.7, 58.7, 27.3 | 72, 190, 49 | 83, 204, 57 | 334, 335, 334 | 10.5, 11.4, 10.6 | 0, 0, 0.1 |
| 3e4a602 | `t5-write-1m-baseline` | 1408, 1375, 1389 | 94.4, 122.7, 123.7 | 55.3, 101.1, 99.3 | 140, 220, 200 | 233, 256, 256 | 373, 369, 368 | 13.4, 12.8, 12.7 | 0.3, 0, 0.2 |
| 3e4a602 | `t5-write-1m` | 1398, 1355, 1224 | 96.5, 89.1, 94.4 | 54.3, 66.5, 53.2 | 160, 200, 220 | 248, 256, 256 | 371, 384, 382 | 13.4, 11.7, 9.4 | 0.5, 0, 0 |
| 3e4a602, TLS | `t2-wrapper-baseline` | 20697, 22134, 23452 | 3533, 2779.8, 2179.2 | 3532.3, 2778.6, 2178.3 | 350, 460, 240 | 228, 256, 180 | 369, 374, 364 | 10.5, 10.5, 10.9 | 0, 0, 0 |
| 3e4a602, TLS | `t2-disk-stall` | 21319, 21143, 22846 | 3151.3, 3252.2, 2440 | 3150.2, 3251.3, 2438.8 | 320, 850, 270 | 256, 256, 254 | 373, 372, 364 | 10.6, 10, 10.8 | 0, 0, 0 |
| 3e4a602, TLS | `t5-peak` | 23916, 23244, 24303 | 1895.8, 2178.9, 1744.8 | 1897.9, 2177.9, 1756.9 | 280, 260, 270 | 238, 247, 250 | 519, 535, 521 | 11, 10.7, 10.7 | 0, 0, 0 |
| 3e4a602, TLS | `t5-write-1m-baseline` | 776, 854, 888 | 192.9, 192.9, 180.4 | 124, 124.7, 149.2 | 290, 240, 260 | 231, 189, 219 | 406, 414, 421 | 10, 10.8, 11 | 0, 0, 0 |
| 3e4a602, TLS | `t5-write-1m` | 814, 822, 858 | 180.4, 161.5, 142.6 | 124.2, 79.3, 94.8 | 270, 260, 280 | 256, 248, 239 | 529, 554, 536 | 10.5, 9.9, 10.3 | 0, 0, 0 |
| 3e4a602, TLS, `--rate 15000` | `t2-wrapper-baseline` | 14947, 14946, 14943 | 6.2, 18.9, 24.6 | 5.8, 18.5, 23.9 | 19, 17, 83 | 8, 9, 44 | 375, 350, 373 | 7.5, 7.4, 7.5 | 0, 0, 0 |
| 3e4a602, TLS, `--rate 15000` | `t2-disk-stall` | 14932, 14943, 14944 | 31.5, 21, 32.8 | 30.9, 21.7, 32.4 | 75, 17, 89 | 47, 13, 51 | 354, 333, 352 | 7.3, 7.3, 7.6 | 0, 0, 0 |
| 3e4a602, TLS, `--rate 15000` | `t5-peak` | 14839, 14838, 14808 | 20.4, 13.8, 24.6 | 20.7, 13.2, 24.4 | 47, 45, 47 | 39, 28, 38 | 409, 396, 407 | 7.5, 7.4, 7.6 | 0, 0, 0 |
| 3e4a602, TLS, relay | `t2-wrapper-baseline` | 29841, 29874, 29872 | 37.2, 102.8, 159.4 | 38, 102.8, 160 | 82, 96, 170 | 98, 155, 184 | 337, 337, 352 | 15.7, 15.7, 17.1 | 0, 0.1, 1.1 |
| 3e4a602, TLS, relay | `t2-disk-stall` | 29848, 29863, 29875 | 138, 161.5, 74.4 | 136.9, 161, 74.7 | 120, 160, 91 | 112, 152, 134 | 345, 354, 351 | 16.1, 16.8, 15.9 | 0, 0.8, 0.3 |
| 3e4a602, TLS, relay | `t5-peak` | 29588, 29569, 29491 | 70.3, 115.3, 127.9 | 70.7, 116.1, 128.3 | 130, 160, 110 | 133, 221, 133 | 393, 438, 409 | 17.5, 16.8, 17.4 | 0.1, 0, 0.4 |
| 3e4a602, TLS, relay | `t5-write-1m-baseline` | 1194, 1176, 1240 | 146.8, 126.9, 117.4 | 90.2, 81.5, 79.1 | 160, 170, 160 | 184, 220, 245 | 386, 387, 382 | 19.5, 19.1, 19.8 | 0.3, 0.1, 0.2 |
| 3e4a602, TLS, relay | `t5-write-1m` | 1010, 1158, 1210 | 157.3, 107, 120.6 | 106, 65.9, 85.7 | 250, 210, 180 | 256, 236, 256 | 463, 474, 441 | 16.3, 18.3, 18.8 | 2.3, 0, 0.4 |

During the 2 s of `t2-disk-stall`:

| Setting | Writes/s | p99.9 of the worst window | Longest write | Agent's growth, MB |
|---|---|---|---|---|
| 5078e2d | 30000, 30000, 30000 | 2.6, 1.9, 1.7 | 1.8, 1.4, 1 | 0.3, 0, 0 |
| 3e4a602 | 30000, 29444, 30000 | 2.6, 49.3, 2.9 | 1.7, 48.3, 1.9 | 0, 0, 0 |
| 3e4a602, TLS | 22314, 16714, 21178 | 1967.3, 2428.4, 1678.7 | 1966.2, 2427.4, 1677.5 | 5.4, 2.5, 0.3 |
| 3e4a602, TLS, `--rate 15000` | 14998, 15000, 15000 | 4.7, 5.3, 4.1 | 3.1, 3.5, 2.5 | 1.3, 0.8, 0.3 |
| 3e4a602, TLS, relay | 29998, 30297, 29999 | 6, 29.1, 5 | 5.1, 28.2, 4.4 | 0, 0.8, 0 |

## Recovery

`bench/run_recovery.py --runs 1 --set cluster.tls=true` at 3e4a602, three times: a synthetic map of 500 GB, and a real tail of 8 GiB.

| Event | First I/O, s | Map read, s | Map, MB | Agent, MB |
|---|---|---|---|---|
| Failover | 5.08, 5.08, 5.08 | 7.68, 7.99, 8.53 | 237, 238, 238 | 374, 370, 371 |
| Restart | 1.64, 1.65, 1.66 | 4.62, 4.88, 5.44 | 237, 238, 237 | 504, 469, 512 |
