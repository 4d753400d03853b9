# Durable commits and reads at depth 1

## Problem

A `durable` commit of 16 KiB took 380 µs and a read 230 µs, as with Vitastor. The targets are 200 and 100 µs.

## Method

Eight servers with TLS, through vhost-user-blk, on 18 cores of a 32-vCPU Zen 5 VM whose other cores were compiling. Runs of 1.5 s, two per cluster, with the executables alternating.
One executable varied by 25% between clusters. The steps come from the kernel's tracepoints for wake-ups and system calls, which slow each step.

## Where the time goes

An idle virtual processor halts. Waking it costs the waker about 13 µs, and the woken thread starts after 25 to 45 µs.

| Step of a commit, before servers polled | µs | Wake-ups in series | System calls in series |
|---|---|---|---|
| The client gets the previous reply and writes | 40 | client | 3 |
| The write is acknowledged, and the flush arrives | 40 | client | 3 |
| Three sends, of which the interrupts to the servers are half | 55 | | 3 |
| The last server wakes, decrypts and submits | 50 | server | 2 |
| A kernel worker writes to tmpfs | 45 | worker | 1 |
| The reply, while the agent polls | 25 | | 2 |

It has one device operation per member. With [migrating streams](stream-offload.md), the I/O threads added two more wake-ups.

## Each change by itself

| Change | Commits/s without | With | Servers' cores | Kept |
|---|---|---|---|---|
| A volume of one column instead of eight | 2,990, 3,490 | 3,200, 3,420 | 1.4 → 1.1 | Only as the precondition of the next row |
| Serial commits stay on one column, and its servers poll for the next request | 3,020 to 3,910 | 3,830 to 4,990; once 5,580 | 1.3 → 3.0 | yes |
| The same with a gap of 200 µs instead of 300 | | 3,250 to 5,580 | 1.8 to 2.9 | no |
| A run of 32 commits ignores its column's share; the rate beside a disk that is 8 ms slower | 71% and 80% of the normal rate | 91% to 100% | | no: a slow disk then got too few writes before the others filled |
| The run's column may exceed its share by 512 KiB more than another; the same measure | The same | 87% to 90%, in a noisier series | | yes |

With compilers on the same cores, the final code made 3,480 to 4,580 commits/s against 2,690 and 2,750 for commit 0d25320. **The target of 5,000 was reached only in the quietest runs.**

- **The threshold has two stable states.** A server sees gaps of 200 to 260 µs while the others sleep, and about 130 once all poll. With 200 µs it mostly stayed in the first.
- **Avoiding a slow disk ended the runs.** Every other column then exceeded its share, so each commit went to the least loaded one.
- A server's time per commit rises from about 400 to 650 µs. Only a client that waits for each small request and sends the next at once causes that; `server.disk_poll_duration = 0s` ends it.

On the VM's disk (ext4, no FUA, shared with the compilers), commits made 1,550 to 2,120/s against 1,670 and 2,040 before: no measurable gain, with the gap of 200 µs. The device's write and cache flush take over 300 µs there.
With disks of 512 MiB, the slow disk soon had a quarter more free space than the others and was used again, before and after these changes: 700 to 780 commits/s.

## Reads

The agent stopped polling whenever a read took over 200 µs, and then needed two more wake-ups. It now polls for a lone read that directly follows another. That gave 4,700 to 7,000 reads/s, against 4,400 to 7,500
for commit 0d25320 in the same hours, so the gain is below the noise; on Full, one pair of runs had 5,600 and 6,400.

What remains is 55 µs of work and three wake-ups: the server, its kernel worker for tmpfs, and the client. **The target of 9,800 reads/s is missed.**

| Option | Verdict |
|---|---|
| Every server polls | Random reads reach each server about once per millisecond, so that takes a core per server for 35 µs. Not built |
| Blocking reads of tmpfs on the event loop | Saves about 45 µs, but nothing on a device ([read path](read-path.md)). Not built |
