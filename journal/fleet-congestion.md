# Many volumes on overloaded servers

All figures are from one-core virtual servers whose network tunnel takes most of the core, and whose speeds differ
by a factor of two. Unless a range is given, each is one run.

## Probe and repair storms

When 3,000 volumes read their data back, some connections timed out, agents marked 2,161 replicas absent, and etcd
logged 10,000 slow reads. By the code, the state sustains itself: an idle volume's deadline is 20 ms, so every column of a
congested agent is slow; each volume then probes all 129 disks, which keeps them slow; and it reads etcd once a second.

Wide volumes now probe one slow column per scan, renew the lease through slow columns, back off, and mark nothing absent
while a whole column is only slow. The first version required half of the columns to be slow. Two runs then marked 0 and 155
replicas, but a worse collapse broke connections in more than half of the columns and marked about 3,800. Now one slow column
suffices, for 30 s at most. That version has not met such a collapse on real machines.

## Throughput

The first series gave 28.0, 24.9, 22.5, 19.4 and 16.7 MB/s per server on 8 to 128 servers, on different machines. To
exclude the hardware, the same 64 machines then ran as eight clusters and as one.

| Variant | 8 x 8 servers, MB/s each | 1 x 64 |
|---|---|---|
| Unchanged | 25.7, 24.8 | 17.2, 16.1 |
| Avoid a column for 16 times its latency above the median; window down to 8 MB (commit c9daf1d) | 20.7 | 16.8, 18.2 |
| Avoid it for 8 times its latency above 1.5 medians; no window | | 15.6 |
| Window down to 32 MB alone | | 16.4 |
| Both of those | | 16.5 |
| Fewest appends in flight; window down to 10 MB | | 19.3 |
| The same, 32 MB (chosen) | | 21.6 |
| The same, 77 MB | | 21.2 |

The 8-server clusters kept 96% of their cores busy, and the large one 79%. In a small cluster, the limit of 16 MiB per disk
makes fast disks take more. In a large one no agent reaches that limit, so all disks get equal shares.

Avoiding slow columns was the wrong guess. A column is as slow as the slowest of three servers, so most columns hold a
saturated one and the median is itself slow. Preferring short queues needs no estimate, but it needs the window: entries
that are sent at once cannot follow the replies.

On 128 machines the chosen variant gives 20.1 to 21.1 MB/s per server against 26.7 to 27.0, or 75 to 79%. Cores are
81% busy against 89%, and store about 26 MB per busy second against 30. Neither cause is established. Candidates are the
pipeline that empties each time the 2 s age limit stops admission, redirected copies, and the tunnel's cost with more peers.

## Longer entries

At 500 writes/s each write is its own entry, so keeping entries open for a quarter of the median latency looked like a way
to relieve the servers. The median lag went from 520 to 500 ms, and Firn's share of a server's core stayed at 16%. It was removed.
