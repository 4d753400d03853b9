# How many copysets

## Problem

The 16 layers were a guess. More layers give a lost disk more partners and a faster rebuild, but each triple is one
more way to lose data.

## Measurement

`bench/measure_rebuild.py`: real processes on one loaded machine, 64 columns and about 135 MiB per disk, copies
throttled to 1 MiB/s per disk. The figure is copied bytes over time and throttle, so the number of disks that work in
parallel. Three lost disks per cluster. The rebalancer ran meanwhile, which slows the later ones.

Wrong guess: that 16 pairs with four candidates each would give dozens. The least loaded candidate took all columns
of its pair, and the rebuild time did not fall with the cluster size. A repair now prefers the candidate with the
fewest columns to receive. That adds up to three triples per pair, so it stops at twice the canonical number.

| Disks | Layers | Before | After |
|---|---|---|---|
| 32 | 16 | 10.7, 9.2, 7.7 | 12.3, 11.1, 11.4 |
| 64 | 16 | 8.0, 11.1, 7.4 | 17.5, 12.7, 7.7; repeated: 15.1, 19.6, 7.7 |
| 128 | 16 | 10.1, 10.1, 10.1 | 17.4, 25.4, 20.5 |
| 128 | 8 | | 11.1, 13.7, 21.4 |
| 128 | 4 | | 8.4, 6.7, 11.9 |
| 128 | 2 | | 3.8, 4.5, 8.2 |

A source serves four copies at a time, so 16 layers allow at most 64, whatever the size of the cluster.

## Choice

`bench/choose_copyset_count.py` turns the medians into probabilities for 2,000 disks. With its default assumptions,
going from 8 to 16 layers shortens the rebuild from 27 to 18 minutes, lowers the yearly loss from independent
failures from 2.1e-8 to 1.6e-8, and doubles the loss per correlated event from 5.3e-6 to 1.1e-5.

If such events happen more than once in a thousand years, the probability of any loss favours fewer layers. But a
loss then damages twice as many volumes, so the expected number of damaged volumes is equal for correlated events,
and 2.6 times lower with 16 layers for independent failures. A triple is also 6% of a disk and not 12%, which lets
the rebalancer move whole triples inside its band. 16 stays.

More than 16 was not measured. The grace period of 10 minutes is already a third of the exposure, and a rebuild of
one failed disk would then be a negligible risk beside correlated events.
