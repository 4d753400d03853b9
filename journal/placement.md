# Placement: copysets that cover every disk and survive growth

## Problem

Four requirements pull in different directions. The set of disk triples must be bounded, because each
distinct triple is a way to lose data. It must change little when disks are added, or the bound erodes
with every expansion. A volume of width 128 on 128 disks must use every disk, with one used twice. And
load must follow capacity.

## Options

| Option | Bounded | Stable | Exact cover |
|---|---|---|---|
| Least loaded disks, any triple | no: up to 129,000 triples for 3,000 volumes | - | yes |
| Shuffle, then cut into triples | yes | no: one new disk shifts every later triple | yes |
| Each disk with its two successors on a hash ring | yes | yes | not once failure domains force skips |
| Match bottom-up in the trie of disk hashes | yes | O(log n) triples per layer | yes, after a regrouping step |

The first three were rejected on paper and not built. The last is `copysets.cc`, with 16 layers.
Fewer layers mean fewer triples, but also fewer repair sources: a disk has about two partners per layer.

Counts for 200 servers of 10 equal disks:

| | |
|---|---|
| Triples in the set | 10,672 |
| Triples used by 3,000 volumes of width 128 | 10,651 |
| Columns per disk | 193 to 194 |
| New triples after adding one disk | 57 |
| New triples after adding a server of 10 | 438 |

A triple is only as large as its smallest disk, so a disk takes part in a number of layers that is
proportional to its capacity. With 2 TiB and 8 TiB disks the fullest disk stays within 15% of the mean.

Using exactly 128 disks of a larger cluster would need one triple per volume from outside the set,
3,000 more in all. The width is rounded up to 129 disks instead.

A replacement cannot come from the set, because a pair is normally in one triple. It is one
of four disks chosen by a rendezvous hash of the surviving pair, so a failure adds at most four triples per pair.

## Small clusters

Up to 24 disks there are at most 2,024 triples, so the bound is moot and availability matters more.
One column per disk, each disk in three, gives even load and leaves whole columns when one of four servers fails.

Wrong guess: a greedy construction with 64 random restarts would also survive any two disk failures.
On six single-disk servers the test found a blocking pair. Taking the least used disks first always
yields pairs of complementary triples. Exchanging members between columns keeps the load and finds a
solution for every tested shape.

## Moving columns

See [rebalancing](rebalancing.md) and [the number of copysets](copyset-count.md).
