# A shorter lease wait

## Problem

A failover took 5.1 s: 2 s for an owner that refuses connections and may restart, then the fence, and then 2.25 s for the owner's lease. The two waits ran in series, although a dead owner renews nothing during the first.

## Options

| Option | Verdict |
|---|---|
| Fence before asking the owner | Discards the writes of an owner that restarts ([N215](bugs/N215-forced-attach-fences-restarting-owner.md)) |
| Take a refused connection as proof of death | A firewall refuses too |
| The successor reads a request counter from every disk before and after its wait for the owner | Needs no server clock, but another round, and gains nothing from an earlier death |
| Each fenced member reports how long it has accepted no request of a lower generation | Chosen. One field in the fence's reply; an earlier release reports 0 |

The wait also counts from the last reply to the fence now, and so overlaps the 0.5 s that recovery grants a silent member.

## What the silence must include

A writer can renew its lease through members that have left since, so a disk's silence starts again with each membership. It also does when the disk opens. `spec/lease.pml` has a counterexample without either rule.
Its first version allowed one restart, and found none for the second rule: the other member's answer covered it.

A server's clock may jump like the successor's, so both use `ElapsedTimeCounter`. That costs each server thread ten timer wake-ups per second.

A restart of any member, or any change of a membership, within the last 2.25 s brings back that part of the wait.

## Result

A failover with the longest tail took 4.2 s on a quiet Zen 3 VM, in one run. It **misses the target of 3 s**, and the lease is no longer a part: 2 s are the wait for an owner that refuses connections, 0.5 s the grace period of the
dead server, and 1.7 s the recovery, as in a restart. A silent host costs 1 s instead of 2. With a tail of 1 GiB, a loaded Zen 5 VM took 3.2 s. The next step is to read the checkpoint and the tail during the wait for the owner.

## Reading before the fence: not built

Recovery loads the checkpoint while the servers list the tail. For that, they read and verify every block of it, up to 8 GiB each time that it is replicated.

| What could be done during the wait for the owner | Why it was not |
|---|---|
| Load the directory, and keep it if the fence returns the same root | Safe, but it already overlaps the listing |
| List the tail, and after the fence only what was appended since | The listing is what proves that a saved record is valid on a quorum of the fenced membership. Until the fence, an owner that restarts can append, redirect, delete and change members, and a disk can restart as an old image. Each server would have to cache its listing and invalidate it, which needs a new request and a model |
| Start the silent member's grace period | 0.5 s. It marks members absent on evidence from before the fence, and misses the target by itself |

The waits of 2 and 0.5 s leave 0.5 s for the whole recovery. The run with an eighth of the tail took 3.2 s, so hiding the listing alone would hardly reach 3 s either. The target needs both of the last two rows.
These are the figures above; no further run was made. The benchmark's dead host refuses connections. One that has really lost power is silent, and costs 1 s less.
