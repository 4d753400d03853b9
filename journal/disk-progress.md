# Telling a queue from a failure

## Problem

Writers, repairs and the controller each judged a disk by the age of their own request. Under overload from many agents, that age says nothing about the disk
([N1183](bugs/N1183-general-overload-drops-copies.md)). The same uncertainty made a writer wait 4 s for disks that really hung ([N58](bugs/N58-two-hung-disks.md), N376).

## What a disk reports

A heartbeat's reply has two durations: since the device last completed an operation while it had any, and since its queue was last empty. The probes that a writer already sends during an outage carry them.
A path that is broken for one requester returns no report, so its disk is dropped as before.

| Option | Verdict |
|---|---|
| Keep every disk that completes operations | Not built. One very slow disk would hold a narrow volume at its rate |
| Compare the disks' service rates | Not built. An idle peer shows no capacity, and a sudden slowdown needs two samples |
| Keep a disk that works on a queue, if another failure domain had a queue within 4 s | Chosen. A sole slow disk is treated as before |

## Hangs

Two devices that report a hang, or answer no heartbeat, do not excuse each other. The first threshold was 300 ms. It failed two tests of promises: stalls of 800 ms that reach the servers in turn drop no copy, and a writer first waits for a congested column.
No report can tell such a stall from a hang, so the threshold is 850 ms. Until then a volume without a whole column runs on its credit, and then waits.
With a whole column left, no write of `FaultPauseTest` takes 1 ms while a disk stalls, a server pauses or a server loses power.

## Recoveries and repairs

Weights in the fair queue shrink with the number of volumes, so both have a reserved fraction instead: half of the device for recoveries, or a quarter while credited appends are overdue, and a tenth for repairs.
Strict priority for recoveries was rejected on paper, because acknowledged writes of other volumes would pass the age limit.

A listing of headers alone was not built. Replay uses the verification of every block to choose between a cut, a rewrite and `data_loss`.

## The return of a rack

`RebuildLoadTest`, longest write in ms over six seeds. The last column is `test_writes_spread_over_all_disks` on equally slow disks, with real processes.
The last three rows ran after a change of the credits, which may account for a part of their first column.

| Selection of a log entry's column | Loss and rebuild | Return | Even spread |
|---|---|---|---|
| By excess over its share | 101 | 174 | Yes |
| Without the balance | Not run | 7 | Not run |
| By the wait at its servers, and then by excess | 36 | 15 | No: a column got 7% of the mean |
| The same, only if it had an entry in the last round | 51 | 2 | No: 66% |
| By excess, without the bytes missed in an outage | 61 | 0 | Not affected |
| The same, and by the wait within 1.5 MiB of the share | 21, and once 60 in the other test | 18 | Yes |

The fifth was chosen. The sixth also misses the 50 ms of [N950](bugs/N950-writes-wait-at-a-racks-loss.md), and makes a loaded thread visit more columns per entry. It is the commit "Experiment: prefer columns whose servers have short queues".
