# Cleaning: who copies, which extents, and at what pace

## Problem

The first cleaner chose the emptiest extents and copied them through the agent, with one read request
per fragment. Under Zipf writes at 1.25 times the live data, the agent's link carried 12 bytes per byte
written, and the agent used twice the CPU that it does with the cleaner below. A pass ran at full speed and then
stopped. Selection, the directory and the manifests each held the thread for a whole table scan.

## Measurements

Real processes, 16 servers of 3 disks on tmpfs (16 columns), a 4 GiB volume, 16 to 64 KiB writes at depth
32 with a flush every 8. The volume was filled and overwritten three times; the fourth overwrite was
measured. Bytes are per byte written by the client, and CPU is in seconds per GB written. Link bytes are
the agent's TCP counters in both directions; disk bytes are summed over the replicas.

Each row is one run on a machine with a load average of 50 to 95 on 32 cores. Where a run was repeated, byte counts agreed within
2%. CPU does not: the two uniform server rows do the same work and differ by 30%. Rates and p99.9 were
not compared. "First" is the cleaner before this change.

| Zipf 0.99, 1.25x space | Amplification | Link | Disk read | Disk written | Agent CPU | Server CPU |
|---|---|---|---|---|---|---|
| First | 3.21 | 12.0 | 2.53 | 9.67 | 5.6 | 11.5 |
| Agent, greedy | 3.33 | 12.5 | 2.63 | 9.99 | 7.7 | 14.6 |
| Agent, cost-benefit | 2.86 | 10.5 | 2.07 | 8.51 | 6.8 | 12.0 |
| Server, greedy | 3.05 | 3.1 | 7.09 | 9.15 | 2.6 | 8.5 |
| **Server, cost-benefit** | **2.64** | 3.1 | 5.78 | 7.93 | 2.5 | 7.8 |

| Uniform, 2x space | Amplification | Link | Disk read | Disk written | Agent CPU | Server CPU |
|---|---|---|---|---|---|---|
| First | 1.33 | 4.3 | 0.37 | 3.99 | 3.0 | 6.0 |
| Agent, greedy | 1.33 | 4.3 | 0.38 | 4.00 | 3.0 | 5.1 |
| Agent, cost-benefit | 1.32 | 4.3 | 0.36 | 3.97 | 2.7 | 4.5 |
| Server, greedy | 1.32 | 3.1 | 1.40 | 3.96 | 1.6 | 3.4 |
| **Server, cost-benefit** | **1.32** | 3.1 | 1.39 | 3.96 | 2.1 | 4.6 |

Stored bytes averaged 1.26 to 1.27 and 1.97 to 1.99 times the live data. When idle, the Zipf volume
shrank to 1.185 times. With 4 KiB writes (6 disks, 2 GiB), the first cleaner against the new defaults gave
2.99 against 2.24 for Zipf, with 8.3 against 3.0 s of agent CPU, and 1.39 against 1.37 for uniform writes.

Compaction takes cleaning off the agent's link, and off its thread except for the map update: it was
about 1% of the samples of all processes in the Zipf run. The price is three to four times the disk
reads, because every member reads. It also fills extents exactly, where records of 256 KiB leave a
remainder; that is the likely reason for its lower amplification. The new agent mode is no better than
the first cleaner, and in this one run worse.

## The Zipf target of 2.0 is missed

An offline model over the real `BlockMap` (8 GiB, 43 columns) tried these policies, at 1.25x space:

| Rank by (u is the utilization) | One cold tier | Two tiers |
|---|---|---|
| Greedy | 3.03 | 2.99 |
| (1-u) age / (1+u), age of the data, as in Sprite LFS | 5.13 | 4.85 |
| The same, age of the extent | 3.01 | 2.98 |
| (1-u) age / u | 2.94 | 2.91 |
| (1-u) sqrt(age) / u | 2.84 | **2.81** |
| The same with three tiers | | 2.77 |
| The same with tiers chosen from the true write rate of each fragment | | 2.71 |
| The same with two tiers and passes of 1/256 instead of 1/64 | 2.79 | 2.73 |

The textbook formula was the first guess, and is much worse than greedy: data here is overwritten
without memory, so its old age keeps promoting extents that are still nearly full. Favouring or
penalizing log extents by a factor of 2 gave 2.81 and 2.89. Under uniform writes at 2x space, every
ranking by the age of the extent gave 1.32.

Separation gains little because little of this volume is cold. The benchmark scatters ranks over 4 KiB
blocks and a write covers 4 to 16 of them, so 1% of the volume takes half of the writes, and the rest
is nearly uniform. A bound confirms it. Split the volume into 100 classes by true write rate, separate
them when they are *written*, clean each in FIFO order, and divide the spare space optimally:

| Space available to data | 1.25 | 1.20 | 1.17 |
|---|---|---|---|
| Amplification | 1.80 | 2.04 | 2.26 |

Block trailers, padding and unfilled slots leave about 1.2 of 1.25. A log in write order also mixes hot
and cold data, whose first copy cost 0.48 in the model. So no cleaner reaches 2.0 on this workload. The model reaches 1.9
at 1.5x space, and 1.45 at the default 2x.

With checkpoints that store deltas, three successive overwrites of the real volume gave 2.37, 2.40 and 2.44
(`agent.space_slack_bytes=0`). Stored bytes were 1.27 to 1.35 times the live data when those runs ended, so a part
of the difference from 2.64 is more space.

## Choices

- **`auto` and `cost-benefit` are the defaults.** Compaction needs an open extent in every column, which
  holds a whole slot: 344 MiB per tier for 43 columns. So it starts at 8 extents of live data per column,
  and the second tier at 16. Smaller volumes copy through the agent into 4 extents.
- **Balance.** Compaction leaves data in its column. In the model, the fullest column had 1.03 times the
  mean, so nothing corrects it. Full columns and those with two copies are cleaned through the agent,
  which moves their data elsewhere.
- **One request is one append.** The server gathers the ranges and calls the ordinary append path, which
  checks the state after the reads. Compactions have their own extents, since a log or fallback append
  could overtake them. They do not count towards a disk's slowness, and time out after 250 ms or more.
- **Reads span gaps of up to 32 KiB.** One run per value, all at the same time (6 disks, 2 GiB):

| Gap | Uniform: disk read, server CPU | Zipf: disk read, server CPU |
|---|---|---|
| 0 | 1.07, 3.9 | 5.17, 7.1 |
| 32 KiB | 1.44, 3.8 | 5.97, 6.6 |
| 128 KiB | 2.73, 4.2 | 7.08, 7.9 |

## Slices and pacing

Work is charged at estimated costs, so that the simulator suspends at the same points on every run. A
fixed slice would starve the work on a saturated thread, where one loop iteration takes far longer than
25 µs; slices therefore grow with the time that the thread was away, up to 200 µs, or 1 ms when the work
is behind. Victims are copied one by one as writes arrive, instead of a whole pass at once.

Thread CPU time for a synthetic 500 GiB map (26 million fragments, 125,000 extents, 43 columns), on the
same loaded machine and without socket calls:

| Step | Total, ms | Median slice, µs | p99 slice, µs |
|---|---|---|---|
| Selection | 4 to 11 | 18 to 38 | 51 to 233 |
| Map scan | 94 to 105 | 29 to 31 | 69 to 75 |
| Remap, per 10,000 fragments | 18 | 30 | 73 |
| Build and encode the directory | 6 to 43 | 12 to 149 | 36 to 250 |
| Manifests | 25 to 38 | 23 to 30 | 200 to 270 |

The first estimate for a remap, 400 ns, was five times too low for a map of this size. The directory's
high figures are probably page faults on fresh memory, as its work was the same in all runs. A manifest
is still copied and encoded in one slice, so a large volume with few columns has longer ones.

Slicing the scan for deletable extents broke the rule that a root deletes only what was dead at S. Each
extent now records when it died. Without that comparison, simulator seed 42 lost a map page.

No status sample of any closed-loop run showed `cleaner_backlog`. The highest rate that the machine gave
was 67,000 writes/s of 4 KiB; 100,000 is untested.

## A second search for a Zipf policy

A new model, with one record per 4 KiB block, has the benchmark's generator, 8 GiB, 43 columns, open extents, and space held at
exactly 1.25x. It gives 2.52 for the present cleaner, and 1.29 for uniform writes at 2x. The figures are for the fourth overwrite.

| Policy | Amplification |
|---|---|
| Present: cost over the root of the age, two cold tiers | 2.52 |
| Two tiers chosen by a write counter per 32 KiB | 2.50 (2.44 in the tenth overwrite) |
| Four such tiers | 2.51 |
| Two tiers chosen by the true write rate | 2.40 |
| Four such tiers, and victims ranked by their true rate of decay | 2.41 |
| Recently overwritten blocks go to separate log extents | 2.36 |
| Separate log extents, tiers and ranking, all from the true rates | 2.10 |
| Present, at 1.35x, 1.4x and 1.45x space | 2.15, 1.98, 1.85 |

With log extents only 89% full, the present policy gave 2.57. Against that, exponents of 0.3 and 0.7 for the age gave 2.65 and 2.59, one and three
tiers 2.63 and 2.56, and a ranking by each extent's observed decay 2.67 and 2.74.

Nothing reaches 2.0, even with rates that no cleaner can know, so the policy is unchanged. Separate log extents are the only
usable gain above 5%. They need entries whose writes are not consecutive, and thus another recovery rule; they were not built.

The real cluster (48 disks, 4 GiB, `agent.space_slack_bytes=0`, three or four successive overwrites) agrees:

| `agent.busy_space_ratio` | Writes/s | Mean stored bytes per live byte | Amplification | Of it, cleaning |
|---|---|---|---|---|
| 1.25, on a loaded machine | 7,300 to 7,700 | 1.26 | 2.63 to 2.66 | 1.60 to 1.62 |
| 1.25 | 40,200 to 43,400 | 1.37 to 1.38 | 2.43 to 2.44 | 1.39 to 1.41 |
| 1.4 | 32,200 to 42,500 | 1.49 to 1.52 | 1.99 to 2.11 | 0.89 to 0.99 |
| 2, uniform (6 disks, 3 GiB, loaded machine) | 8,500 to 10,200 | 1.94 to 1.95 | 1.31 to 1.33 | 0.30 to 0.31 |

Headers, trailers and checkpoints are 0.03 at a ratio of 1.25. **At full speed the volume holds more than its ratio**, so 2.4 is the figure
for about 1.37x; at a true 1.25x it is 2.64.

At commit `69668e6`, whose passes grow when the cleaner lags, three overwrites at full speed gave 2.36, 2.46 and 2.45 for Zipf with 1.35x
stored, and 1.32, 1.32 and 1.34 for uniform writes (48 disks, 3 GiB).

## Full has no better policy either

Full at a third of its size, 15,000 writes/s, 6 s per load: 1.40 for uniform writes, and 1.51 and 1.52 for Zipf, with 1.77 to 1.79 times the live data stored. The reserve is then 5.7% of a disk instead of 3.9%, and more at a quarter of the size, so a scaled-down cluster overstates the amplification. At its full size on a quiet machine, one run of 12 s gave 1.46 for Zipf and 1.24 for uniform writes.

Zipf costs more than uniform writes, because half of each log extent dies at once, and the other half must be copied to free it. Take that half as uniform, keep log extents for a time t in units of its turnover, and clean the copies in FIFO order.
At 1.9 times the space, the amplification is 1.65 for t = 0, 1.52 for 0.3, 1.51 for 0.4 and 1.53 for 0.5. The optimum is flat, and the cleaner is at it. Only separate log extents for hot writes would do better, about 1.15 in this model, and they need [another log format](cleaning-cost.md#the-three-designs).
