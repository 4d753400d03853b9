# The rate of a rebuild, and its cost for guests

## Problem

One run rebuilt a server at 150 MB/s on 128 separate servers, against 1,100 MB/s on 32: 2.2 GB took 14 s. And a rebuild at 70% of the capacity delayed writes by up to 1.6 s.

## The 14 s did not recur

128 server processes with 512 disks on one machine rebuilt a server in 2.6 s. Loopback has neither the delay nor the uneven speeds of separate machines.

**Question for separate machines:** where do the seconds go on 128 servers, for one server and for a rack? 128 one-core servers are the smallest cluster that showed the loss.

At `0d25320`, the same amount took 4.3 and 5.7 s, of which copies ran for 1.8 and 1.2 s. A rack reached 75% of plain TCP; [the time budget](time-budget.md#a-rebuild-on-128-separate-servers) has the phases.
The earlier run's cause stays unknown. It lasted 10 s longer, which is one request timeout, but no log remains. A rebuild of 2 GB mostly measures the fixed delays.

Wrong guesses: that the controller's scans, or a few overloaded copysets, limit a large cluster. The limit of 256 copies did bind on 110 servers, whose cores were 73% busy. It stays, because it leaves the rest to guests.

The benchmark ran one `disk declare-lost` per disk. 64 at once saturated their host, their surveys timed out, and they refused. It now runs one `disk replace`.

## Changes

**The source with the fewest reads in flight** replaces a fixed source per extent, because machines differ by a factor of two. While all copies ran, a server received about 59 MB/s, against 53. These are single runs, on 94 and 110 servers of the same cluster.

**A window for repair reads.** Each disk had up to 4 MiB in flight, which is 140 ms of a 30 MB/s link. The simulated cluster has 16 such servers at 70% of their capacity, and loses one rack of eight. Log entries stayed open for 1 ms.

| Reads in flight per server | Longest write during the rebuild, ms, by seed | Seconds |
|---|---|---|
| Unlimited | 192, 231 | 3 |
| 2 MiB | 99, 219 | 3 |
| 1 MiB | 18 | 5 |
| Adaptive, up to twice the least latency plus 10 ms | 67, 98 | 4 to over 7 |
| Adaptive, up to the least latency plus 10 ms | 26, 36, 103, 27, 21, 4 | 5 to over 7 |
| The same with smaller steps (chosen), on later code | 27, 42, 22, 35 | |

A fixed 1 MiB would cap a fast link with a long round trip. The first steps, half a read up and a whole one down, oscillated and filled 57% of such a link; a quarter each way fills it.
With entries of 16 ms the target is missed again ([N950](bugs/N950-writes-wait-at-a-racks-loss.md)).

With four racks, the remaining three are at 99% of their capacity, padding included. Writes then waited for 250 to 660 ms, and no repair policy changes that.

## The window on 128 separate servers

**Questions:** does the window keep half of the links' rate, and how long are writes at 70% of the capacity while a rack fails, returns and is rebuilt? The simulator's links have neither TCP's sharing nor a processor cost.

The build was `fcadc52a` with the window's first steps and the gradual catch-up below. [The measurements](fleet-measurements.md#rebuild) have the writes. There was no run without the window, so its gain on real machines is not measured.

Without load, the window cost too much. A read of 1 MiB takes over 10 ms on these machines, so it stayed at its minimum. A rack of 58 GB ran at 35 MB/s per server instead of 59, 90% of its columns were done
after 19 s, and the last after 36 s, while one server was busy and the others idle. **So the window applies only within 1 s of an append.** That version has not run on separate machines.

## The return of a rack

A return delayed writes by 207 to 339 ms in the simulator. By the code, `ColumnBalance` then gives all other columns an excess, so every volume sends everything to the returned servers.
A catch-up at 1.25 times the others' rate (the commit "Experiment: let a returning column catch up gradually") was tried, but N950 hid its effect. It also left one column at 74% of the mean in `test_writes_spread_over_all_disks`, which requires 80%, so it was dropped. [N1121](bugs/N1121-returning-rack-takes-all-writes.md) has the later fix.
