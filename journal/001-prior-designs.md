# 001: Prior designs

**Problem.** Firn acknowledges flushes before they are durable, and must still recover an exact prefix with a
stale writer alive and one bad disk. Before relying on the design, we compared it with systems that solve parts
of this, and looked for their published failures in ours. This comparison was made by a model.

## Sources

Only stored copies were available, and most of them only as an excerpt.

| System | Opened | Not opened |
|---|---|---|
| Blizzard (Mickens et al., NSDI 2014) | [Abstract](https://usenix.org/conference/nsdi14/technical-sessions/presentation/mickens) and the first lines of the introduction | The rest of the paper, including its recovery algorithm |
| LSVD (Hajkazemi et al., EuroSys 2022) | [Abstract](https://research.redhat.com/blog/publication/beating-the-i-o-bottleneck-a-case-for-log-structured-virtual-disks/); most of `docs/internals/architecture.md` and `docs/design-notes.md` in `CCI-MOC/lsvd-rbd`, which mark themselves as outdated | The paper |
| BookKeeper | The README of `Vanlightly/bookkeeper-tlaplus`; the beginnings of the [protocol page](https://bookkeeper.apache.org/docs/development/protocol/), of the wiki's fencing page, and of `apache/bookkeeper` issues 1067, 2612, 2614 and 2908 and pull requests 2616 and 2706 | The recovery section of the protocol page; the TLA+ source |
| CORFU (Balakrishnan et al., TOCS 2013) | The beginnings of two summaries: [The Morning Paper](https://blog.acolyer.org/2017/05/02/corfu-a-distributed-shared-log/) and [paper notes](https://hh360.user.srcf.net/blog/2015/09/paper-notes-on-corfu-a-distributed-shared-log-tocs13) | The paper |
| Alibaba EBS (Zhang et al., FAST 2024) | [Abstract](https://www.usenix.org/conference/fast24/presentation/zhang-weidong) | The paper |

## What each contributes

**Blizzard** stripes a virtual disk over many remote disks, and separates the two meanings of a flush: order and
durability. Writes then commit out of order while a crash stays consistent. Firn takes both ideas. We could not
compare recovery details, so Firn's prefix guarantee rests on its own model and tests, not on this paper.

**LSVD** keeps a virtual disk as an ordered log of objects with an extent map and checkpoints. Its authors' notes
name three problems that Firn also has:

| Problem in the notes | Firn |
|---|---|
| A map that is updated in completion order can differ from the map that replay builds in log order. | The map changes only at the durable watermark, in sequence order. |
| About 24 bytes per extent, or 1.5 GB for a fragmented 1 TB volume. | 8 bytes per fragment, through an extent table. |
| A checkpoint of the whole map rewrites unchanged entries. | Only dirty pages are written. |

**BookKeeper** has one writer per ledger, membership in a compare-and-swap store, and recovery that fences and
then finds the end of the log. It is the closest relative, and its defects made the best checklist:

| Defect | Firn |
|---|---|
| Only the first recovery round fenced. A node that missed it answered "no such entry" in the second round, and then accepted that entry from the old writer (2614). | Our split into `Fence` and `ListTail` has the same shape, so both install the generation. Also, an entry needs every member, so one fenced member blocks it. |
| A corrupt log file was reported as a missing entry, and recovery truncated the ledger (2908). | A listing has a `corrupt` flag. Recovery must refuse if every answer has it. |
| A wiped node returned under its old identity and gave false negative answers (2612). The proposal is a state in which it answers "unknown" (2706). | An empty disk has a new identity, and a missing column is "unknown column". An old image is undetectable, so every decision uses two active members. |
| Recovery waited for all nodes, so one that hung blocked it (1067). | Two answers suffice, and the silent member is marked absent. |

**CORFU** has write-once addresses that are never reused, and seals storage nodes with an epoch number. Firn's
extent ids and its (generation, version) pair play those roles. CORFU has many writers, so it fills holes and
continues. Firn has one writer and promises a prefix, so it cuts at the first hole, and a root of the new
generation retires everything after it.

**Alibaba EBS**: the abstract says that its third design set out to reduce network traffic amplification. Firn
sends three copies and cleans through the agent, so we expect the same cost. We have no figure from the paper.

## Result

The architecture stays. The comparison found no hole in the protocol, but these cases were unspecified:

1. A disk must sync when it opens. After SIGKILL, unsynced blocks are readable; recovery would keep them in place,
   and a later power loss would change a served prefix.
2. A corrupt listing is no evidence that an entry is missing.
3. Keeping an entry in place needs the listings of joining members too. The model confirms it
   (`without_joining_listing`).
4. A second request with the same new state must wait until the first has installed it.
5. An active member whose image is older than the column answers "unknown column" for good, unless the controller
   sends it through joining.
6. Clearing the lease wait must be conditional on the generation.

## The model

`spec/` checks the protocol in Spin. What we tried:

| Attempt | Result |
|---|---|
| 4 disks, the controller, one recovery, 2 or 3 membership changes | Unfinished after 45 s and 70 s. Dropped. |
| The same with 3 disks and 3 changes | 3.2 million states. Kept. |
| 4 disks without a recovery | 1.2 million states. Kept. |
| Finding the `without_root_copy` counterexample in an unrestricted search | Out of memory at 22.6 million states. With checkpoint, changes and attach in that order, the check takes 5 s. |

So the model is 13 small scenarios and not one large one; together they have 18.8 million states. The first full
run took 110 s with 6 jobs on a shared machine, of which 92 s were that failed search.

**Wrong guess.** We expected that a joining member must copy the generation and version for safety. Removing that
breaks nothing in 4.8 million states, because every request carries both. The other 15 rules that we removed each
break an invariant.

**What the model missed.** Reading the code found a case outside it. A manifest marked an extent as sealed, a copy
skipped the blocks after the seal, and recovery could keep the losing copy of a redirected entry in exactly those
blocks. The model has no extents or stored manifests, so it cannot see this. Manifests no longer seal extents.
