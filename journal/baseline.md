# The baseline

The tag `baseline` is commit `2d391b48efe4`: the first version that served a striped volume and passed
the black-box prefix checks, before any tuning.

## Figures

A quiet 32-vCPU AMD Zen 3 VM; `firn dev up --no-faults` with six servers of one tmpfs disk; a 2 GiB volume,
filled and then overwritten with 6 GiB; 5 s per workload, ending with `firn volume sync`. The two commits
alternated, with the same `firn bench`. Each cell lists the three runs.

| | Workload | `baseline` | `a7a3d22` |
|---|---|---|---|
| T1 | `--rate 30000 --flush-interval 8`: writes/s | 14,650, 12,080, 11,724 | 29,826, 29,866, 29,844 |
| T1 | p99.9 of write plus flush, ms | 5,215, 7,382, 7,774 | 14.8, 5.2, 4.7 |
| T3 | `--depth 1 --flush-interval 1`: commits/s | 3,445, 3,449, 3,438 | 6,921, 8,039, 6,737 |
| T4 | `--flush-interval 8`: writes/s | 14,114, 15,261, 14,555 | 36,540, 38,058, 40,073 |
| T4 | cores, agent and servers | 3.2, 3.5, 3.2 | 8.5, 8.1, 8.5 |
| T4 | longest write plus flush, ms | 16, 13, 13 | 115, 7, 15 |

The rate rose 2.6 times, but **the rate per core hardly moved**: 4,400 to 4,600 for the baseline, 4,300 to
4,700 after. Sequential writes had reached 5,600 per core (`hot-path.md`) before relaying and compaction
on the servers were added; both spend server CPU to save the agent's link and thread. Their separate
shares of this were not measured.

The [release's comparison](earlier-figures.md#against-the-untuned-version) used the same method with runs of 10 s, `--verify`,
and `--read-percent 100 --sizes 16K` for reads. The rate per core rose by at most a tenth: polling and more threads bought the speed.

## A cliff that only the wide stripe showed

The first run on 128 disks gave 8,000 to 15,000 writes/s with a write amplification of 3.6. The volume
was cleaning to 1.2 times its live data, which it then did as soon as *any* disk was low on space. The
likely disk is the one that serves two columns, for which the benchmark left no extra room. The volume
now cleans harder only when half of its columns are low, and the benchmark's disks are larger.

## What to try next

1. Receive payloads directly into the write buffer, or replace the socket with shared memory. The volume's
   thread is the limit, and 19 of its 28 µs per write are the receive and the second copy.
2. Compare `agent.replication` `auto` and `fan-out` on a quiet machine. `auto` relays on loopback too,
   where it can save nothing. One noisy pair of runs on 128 disks showed the same rate for both.
3. Make the fault injection wrapper cheaper. It reads each block before writing it, which alone puts
   30,000 writes/s out of reach, so the stall and jitter figures at that rate measure the wrapper.
4. Reads: every fragment wakes a server thread and a kernel worker. Batch the fragments of one disk.
