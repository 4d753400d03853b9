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

## One rule for dropping a copy

Three attempts had left three overload conditions and a fourth for wide volumes. They answered two questions: has this member
failed, and is a copy worth giving up? A slow member has now failed if it is silent for three times as long as any other
server's requests wait. Silence, unlike the age of the oldest request, stays short on a server that works through a long
queue. A column without a failed member is only congested, and is awaited for 1 s, or 30 s on a wide volume. One timeout
for both was rejected: two stalled servers of four would stop a narrow volume for 30 s. `MembershipTest` covers six onset
intervals, full queues, a stalled server of three, and two stalls.

## The stall during a rack's power loss

The guess was an entry that waits for the 5 s connection timeout. Traces of slow records on the fleet showed otherwise:
appends to healthy columns took 1 to 2 s, on all agents at once. The same happened without any fault, when the load started.

| Per server | Steady | During a stall |
|---|---|---|
| Core, with the tunnel | 45 to 50% | 78 to 90% |
| Received bytes, relative | 1 | 1.9 |
| TCP segments per second | 5,000 | 12,000 to 14,000 |

A volume that writes twice a second needs seconds to raise its deadline from 20 ms, and never uses up its burst of 64 MB. So
any disturbance made 3,000 volumes redirect, which kept the servers saturated. The volumes of a thread now share a median, and
under congestion a budget of 4 MiB plus 5% (`5db6b5b`). The two were not measured apart on the fleet. In the simulator, 96
writes of 24 quiet volumes on slow disks cause 36 redirects, and 227 without either.

| Build, one run each | Longest write at the loss and takeover | At the return |
|---|---|---|
| Earlier machines | 4.3 s | 3.4 s |
| Before the change (3 hypervisors' reports) | 1.6 s | 2.4 s |
| `5db6b5b` (admission waits above 200 ms) | none | 0.25 s |
| `df21f31` | 59 ms | 0.51 s |

Reads feed the median too. Before, reading all volumes back broke thousands of connections; the last run broke too few to
mark a member absent. Idle cleaning still runs at full speed on a congested cluster.

## What the large cluster loses

Plain TCP with the same relay pattern and ideal balancing reaches 88 to 92% of linear with 98% busy cores, so the tunnel alone
costs a tenth. Firn's counters then showed 1.34 to 1.39 bytes appended per byte written on 128 servers, with 30,000 redirects
in 20 s, against 1.09 and 3,200 on 8.

One cause was a bug. The budget allowed a redirect whenever it was above zero, and every first copy raised it above zero, so
the limit of 5% did not hold. It must now cover the record (`052027f`).

| 128 servers, 20 s, one run each | GB/s | Redirects |
|---|---|---|
| Shared budget under overload, and a longer wait for relayed payloads (`cd12d3b`) | 2.39 | 29,000 |
| The same; the member with the shortest recent wait relays | 2.44 | 31,000 |
| The same as the first; window down to 16 MB | 2.10 | 30,000 |
| Budget covers the record (31 of 32 hypervisors) | 2.69 | 18,000 |
| The same; the member with the shortest recent wait relays (31 of 32) | 2.64 | 22,000 |

In the first and fourth run some hypervisors started 12 s late, so differences of a few percent mean nothing. The longer wait for
payloads was not measured by itself. The relay choice and the smaller window were temporary one-line changes, and were dropped.

The final code reaches 71%, less than the earlier 75 to 79%, on other machines: the large cluster went from 2.6 to 2.7 GB/s
and the small ones from 3.4 to 3.9. Two last experiments, of 30 s and from 15 of the hypervisors, locate the remaining redirects:

| Variant | GB/s | Appended per written | p99 lag |
|---|---|---|---|
| `df21f31`, three runs | 1.26 to 1.28 | 1.19 to 1.20 | 12 s |
| No redirect outside the budget before 5 s | 1.30 | 1.14 | |
| No redirect before 5 s | 1.41 | 1.03 | 9.3 s |

So under general overload redirects cost a tenth of the throughput and do not shorten the lag. Without them the ratio would be
about 77%. The next design to try is to redirect an overloaded volume's record only if a member has stalled. It needs progress per
server, because one agent sends too little to each of 512 disks to see it there. The idle 6 to 9% of the servers' cores is not
explained; the stop of admission at the 2 s age limit is still the suspect.

## Longer entries

At 500 writes/s each write is its own entry, so keeping entries open for a quarter of the median latency looked like a way
to relieve the servers. The median lag went from 520 to 500 ms, and Firn's share of a server's core stayed at 16%. It was removed.
