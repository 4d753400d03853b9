# Review of the protocol code after commit 3621afa

A model that did not write the code did this review, so its verdicts are model-labelled. It read map paging and
delta checkpoints, snapshots, clones, rollback, flatten, live migration, imports, moves, and the rebuild of the
metadata, and then the NBD, etcd and io_uring code beside their specifications.

## Problem

Each feature was tested under faults, but the runs that lose etcd left out most of them. The stated reason was that
labels follow the records asynchronously. That reason was the bug: the rebuild trusted a label for facts that decide
what the stored bytes mean. All findings that lose data or return wrong data, except 6, need a lost etcd.

## Findings

Scenarios are in `tests/simulation/scenarios/label_lag_test.cc`. Those for 1 to 6 and 8 failed before the fixes.

| | Failure | Found by | Fix |
|---|---|---|---|
| 1 | After a resize that no label had, the write buffer failed its range check and was discarded with its acknowledged writes. The volume shrank | Reading | The root records the size, and a writer exports only a committed size. Recovery refuses a smaller record and keeps the buffer |
| 2 | An interrupted `import --apply` became attachable | Reading | The root records an incomplete import |
| 3 | A finished import that a guest had written became incomplete. Both remedies destroy those writes | Reading | Likewise: a root that is newer than the label decides |
| 4 | A deleted parent was destroyed while its clone's disks were silent | Known | The rebuild reads each parent's catalog, and defers the clones without a record |
| 5 | A deletion that listed the clones in an emptied store destroyed the parent | Reading | The listing must contain the volume itself |
| 6 | A snapshot request that raced with the start of an import captured half of it | Reading | The import's writer refuses snapshots |
| 7 | A repeated `volume create` on the empty store took a live volume's name. The rebuild renamed the real one, which lost its buffer | 2 of 6,000 seeds | No creation while disks have columns and the store is not marked complete |
| 8 | A deleted parent returned under its name, reading as zeros | Reading | The root records the retirement |
| 9 | A delayed write of the rebuild recreated a deleted volume's record | 1 of 2,400 seeds | A record with a tombstone is deleted again |
| 10 | The source of a move was dropped before any member knew the new version. With one more disk wiped, the rebuild required a healthy disk to be declared lost | 1 of 6,000 seeds | Two members install the version first |
| 11 | The end of a rollback could clear the mark of an import that had just begun | Reading; not reproduced | It clears only its own mark |
| 12 | A column with two copies could start its repair ahead of one with a single copy, whose target was still installing its state | A unit test, after other changes moved its timing | Such a column keeps its turn |
| 13 | A volume was placed on a rebuild's placeholder disk record, whose `extent_blocks` is 0, and its writer divided by zero | 1 seed; the cause is inferred from the backtrace | Placement skips placeholders |
| 14 | A creation waited forever for a disk that the new store did not know | 2 seeds | Such a member is replaced |

A missing record is now `Unavailable` while a rebuild is incomplete. Between the loss and the start of the rebuild it
is still `NotFound`.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Size and import state | Write the label synchronously. Then a resize or an import needs a controller and two particular columns | Four fields in the root, which a writer commits before it serves anyway. A resize costs one checkpoint |
| A record that is too small | Grow the volume silently during recovery. Salvage and status would still use the record | Refuse, and print the command |
| Unknown clones | A flag in the record that the controller clears. It needs a second field to name the clone, and a new health problem | Defer the clone, which reuses `--discard`, the exit status and `metadata_incomplete` |

## Wrong guesses

- Finding 7 first looked like a harmless duplicate of an unconfirmed clone, and the simulated operator learned to delete
  renamed volumes. Two later seeds then deleted a clone with data. That operator step is gone.
- The first check for finding 7 used the monitor's last probes. On a new cluster, a creation could precede them, leave
  the store unmarked, and block all later creations. It now asks the disks.
- Two seeds stayed degraded behind an `unknown/ID` disk that was wiped after the rebuild. The simulated operator lacked
  the documented remedy, and now declares such a disk lost.
- One seed failed because the simulated store applied a pending write after it was erased. A lost etcd cannot do that,
  so the model now drops such writes. The path from that write to the stalled repair was not traced.

## Read without a finding

The frozen pages of a checkpoint against loads and evictions; retention against a concurrent census; move lists against
rollback and clone bases; the handover's reuse of a directory; cancelled handovers.

## Specifications

| Area | Result |
|---|---|
| NBD | No mismatch beyond the departures that `docs/internals/frontends.md` lists |
| etcd errors | The gateway of etcd 3.6 has no `error` field, so a full database or a compacted listing read as an invalid response. Both forms are decoded now. Checked against the bodies in etcd's issue 21100, not against a 3.6 server |
| etcd limits | A transaction has one comparison and one operation. Listings are paged at one revision. A new test shows that an 8 MiB watch backlog arrives, and that a value of 1.5 MiB is refused |
| io_uring | A poster aborted on `EAGAIN` or `EINTR`, and never saw a failed `MSG_RING`; it now repeats both. No test produces these |
| Threads | A sender or receive thread that could not start ended the process; the event loop now does the work. Not tested. A new test covers a sender ring that cannot be created |
| Disks | `EDQUOT` counts as no space |

## Remaining

- A rebuild without a backup cannot know a volume that is no clone and whose disks are all silent.
- The check of finding 7 passes if the only disks that respond are empty ones.
- The runs that lose etcd have no filler volume, and their operator knows which volumes were deleted.
- A creation that passed that check just before the loss can still write its record to the new store.
- Random runs rarely let a label lag behind a resize: 700 seeds that may lose etcd did not detect a rebuild that ignores
  the root's size. Only the scenarios cover that rule. Findings 10, 13 and 14 have no scenario, and a replayed seed
  proves little, because each fix also changes its random draws.

## Second reading: the changes after d96a349

Another model, which wrote none of the code, read these changes, so this part is model-labelled too. Every verdict comes
from reading; no cluster was run. It found nothing that loses data, returns wrong data or hangs.

| Finding | State |
|---|---|
| Listings use gRPC and all other requests the gateway, so one URL must serve both. `--listen-client-http-urls`, which etcd recommends for production (its issue 15402), separates them. Formerly the HTTP port would have sufficed | Stated in `docs/install.md`. The settings that `cluster init` writes use one port |
| A writer now reads its record after a read that met one bad copy. If an emptied etcd answers at that moment, the writer is fenced although the read succeeded. Formerly that took an outage or a read that no member answered | Not changed. The buffer is kept, and the procedure stops the agents first |
| On a nearly full tmpfs, four parallel prefaults can take the rest of the space and release it again, every 0.5 ms of a burst. Another volume's allocation can fail meanwhile, and its write then waits | Not changed, not reproduced |
| Reads without a stored part recorded a latency of 0, which shortened the hedge delay until nearly every read was hedged | Fixed in 71837d3, with a test |
| Entries that wait for a paused server count towards the 32 MB in flight above which redirects need the thread's budget of 4 MiB. The rest then waits 8 deadlines. At T2's 1.15 GB/s, one deadline of 20 ms holds 23 MB, so this needs a higher rate or a longer deadline | Not changed, not measured |

| Read without a finding | Why it holds |
|---|---|
| Prefault against writes, release and reopen | Populating changes no byte. Only a segment whose flag is clear is punched out. The operation owns the mapping, and the lock is released explicitly |
| Read workers | Outputs are revoked under a mutex before their buffer is freed, also on cancellation. The only `Buffer` that crosses threads is a fresh copy. Workers are joined before their reads are released |
| Reference counts from deltas | Each part of a version is either among its changes or in the previous version |
| The archive of deleted volumes | An id is archived before its tombstone is removed, and the auditor reads them in the opposite order |
| Compaction into framed blocks | Each source block is verified before the copy, and the size limit counts data bytes |
| Larger append limits | The added records list only synced blocks |
| Spacing of checkpoints | The tail bound, the space bound and low space precede it |

### Specifications

The NBD front end has not changed since the first reading.

| Area | Result |
|---|---|
| nbd-tester-client `-o` | No mismatch. The client uses `NBD_OPT_EXPORT_NAME`, so it sees no block sizes, and reads 1,048,590 bytes at offset 1. Alignment 1 is only a SHOULD for such clients; a stricter server must return a clean error, as Firn does. The client then waits for data, which a simple reply with an error must not carry |
| Its huge trace | No mismatch. 66 of the 251 requests exceed 32 MiB, up to 49,865,728 bytes. A server need not accept more than 32 MiB from a client that has not negotiated sizes |
| etcd listings | The field numbers and the `hasleader` key match etcd's definitions. A reply without `grpc-status`, a short or compressed message, and a second message are errors. Status 11 is a compaction. Later pages name the first page's revision, and ignore their own header. Tested against 3.4 only |
| `IORING_OP_MADVISE` | It exists since Linux 5.6 and `MADV_POPULATE_WRITE` since 5.14, so the minimum stays 6.1. It always runs on a kernel worker. Its 32-bit length covers a 1 MiB segment. Ignoring its result is right: a full tmpfs gives an error and no `SIGBUS`, and `fallocate` follows |
| Sockets | Only the threshold for the send threads changed. Short sends and receives, `EINTR` and `EAGAIN` are repeated |

### The remaining points above

The first is narrower: silent disks of two servers now keep a rebuild incomplete, and a volume that appears later is
reported as `volume_unrecorded`. The other four stand. So do the untested paths: a failed `MSG_RING`, a thread that cannot
start, and an etcd 3.6 server.
