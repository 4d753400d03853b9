# Faults, overload and scaling on separate machines

A model that wrote none of the code ran these checks while the flow control changed, so each figure names its commit. Unless a range is given,
it is one run. Servers have one core, of which the network tunnel takes most and the host withholds about a quarter; Firn uses 14%.
Hypervisors have eight cores. [The report](fleet-measurements.md) has the methods.

## Histories

Each run has the faults of [the report](fleet-measurements.md#faults-under-load) and 16 recorded volumes. None violated P1 to P6.

| Commit | Writes | Reads | Unclean recoveries | Requests to a fenced writer | Largest loss | Longest write: no fault, worst fault |
|---|---|---|---|---|---|---|
| `ae2931e` | 419,169 | 148,666 | 34 | 87 | 4.5 MB, 1.8 s | 0.29 s, 2.2 s |
| `c31308f` | 384,653 | 136,583 | 34 | 89 | 4.5 MB, 0.5 s | 0.28 s, 1.9 s |
| `009b79d`, one power cut instead of two | 375,977 | 133,235 | 18 | 95 | 4.2 MB, 1.7 s | 0.31 s, 1.9 s |

The long writes coincide with `log_backlog`: pacing slows a volume below its offered rate, and the open loop counts the client's queue. At 70% of the
capacity the servers' cores are already 86 to 94% busy. The controller also moved 440 to 530 columns per run to rebalance, starting before any disk was lost.
Why it does so on equal disks, and what that costs, was not traced. No agent logged a cleaner timeout or damage in the first two runs.

## A cycle that avoided pacing

32 servers and 32 volumes at depth 32 for 60 s, on the same machines.

| Code | MB/s | 100 ms windows without a write | Longest write: median volume, worst | Lag p99 | Quiet read p99 |
|---|---|---|---|---|---|
| `447f101` | 835 | 94% | 6.0 s, 10 s | 6.1 s | 2,139 ms |
| `ae2931e` | 873 | 50% | 2.3 s, 5.7 s | 4.0 s | 99 ms |
| `c31308f`, `undurable_bytes_max=60MB` | 822 | 16% | 0.40 s, 5.7 s | 4.4 s | 91 ms |
| `76d71dd` | 715 | 2.4% | 0.16 s, 4.5 s | 2.8 s | 102 ms |

At `ae2931e`, half of the volumes took 69 MB within 100 ms and then nothing until all of it was stored, with an empty `backpressure_reason`. It had two causes.

- Beyond the reserved space, a write waited for the whole backlog, outside admission. The lower limit in the third row tested that; `76d71dd` fixed it.
- An empty log had no drain rate, so the next burst was unpaced. If it exceeded 2 s of the volume's share, the age limit stopped writes until the log was empty again.
  Larger reserves made this worse: at `76d71dd`, clusters of 8 servers had 47 to 56% empty windows and writes of 14 s. `f5cd2a7` keeps the rate, and at `009b79d` no window is empty after the first 10 s.

The first guess, an overflow in the pacer's debt, was wrong: no write was waiting in admission.

Two further sets of 32 servers then ran both releases, in opposite orders. [The report](fleet-measurements.md#overload) has the figures of `009b79d`. `447f101` stored 725 and 747 MB/s, with 95% empty windows,
longest writes of 7.4 and 8.2 s, a lag p99 of 4.4 and 5.9 s, and shares within 15% of the mean. The quiet read p99 was 1.1 and 2.3 s, and 63 to 90 ms beside one saturated volume.

## What remains

- **The first burst is unpaced.** When 128 idle volumes started together at `76d71dd`, they took 12 GB, and nothing became durable for 5 to 7 s. At `009b79d`, such a start
  still delays one write by up to 9 s. From a running load, the longest write is 0.24 s.
- **Pacing costs throughput here.** On 128 servers at `76d71dd`, the rate fell from 3.3 to 2.2 GB/s within 30 s as volumes left the cycle, and the servers' cores from 98 to 88% busy.
  On clusters of 8, `009b79d` stores 809 MB/s and `447f101` 940 after the first 5 s, or 803 and 892 with them. Smaller entries, which cost the tunnel more per byte, are the suspect; that was not isolated.
- **Shares appear to follow agent threads.** Rates cluster at 38, 22 and 14 MB/s, as expected for one, two and three busy volumes on a thread.

## Scaling

The same 128 servers ran as 16, 4 and 1 clusters, each time directly after plain TCP. Rates in GB/s include the start and the final sync. Commit `76d71dd`.

| Servers per cluster | Seconds | Firn | Plain TCP | Share |
|---|---|---|---|---|
| 8 | 30, 50 | 3.06, 3.24 | 4.13, 4.40 | 74%, 74% |
| 32 | 50 | 3.07 | 4.29 | 71% |
| 128 | 50, 30 | 2.42, 2.63 | 3.23, 4.18 | 75%, 63% |

Plain TCP's 3.23 was its first contact between most of these machines, so the 75% is probably too favourable. At `df21f31`, 8 and 128 servers stored 3.87 and 2.74 GB/s beside
4.4 to 4.5 and 4.0 for plain TCP, on other machines, and redirects added 16% on 128 servers. They now add at most 3%.

The rebuild on 128 servers took 14 s for 2.2 GB, against 3 s on 32. It ran once and was not traced.

## Failures of the method

Four overload runs were lost because the driver restarted the servers too early. A run of `009b79d` on 128 servers gave no result before the machines were released; the cause was not established. The overload is a closed loop, which offers more than twice the capacity: an open loop would
measure the client's queue. The last runs shared one etcd, whose leader was killed during two of them.
