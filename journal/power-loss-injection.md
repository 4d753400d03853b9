# Power loss in development clusters

## Problem

`dev fault kill` must lose no completed write, and `dev fault power-loss` must drop, reorder and
tear unsynced ones. The victim may be paused or already dead, so it cannot take part. The host's own
page cache and disk never lose anything, so without help the two faults are the same.

## Options

The costs are counted from the design. None was timed.

| Option | Extra work per write | Kill | Drawback |
|---|---|---|---|
| Hold unsynced writes in process memory, leak some early | one copy | loses them | Kill equals power loss. It cannot produce "restart, read unsynced data, then lose power". |
| Redo log in a mapped file | one copy | keeps them | Reads need an overlay, and the disk file is not the disk's content, which surprises tools that corrupt or copy it. |
| Undo log in a mapped file | one read; one copy unless the old block is zero | keeps them | The read adds latency where the range is not a hole. |

## Choice

The undo log. Reads, writes and syncs go to the real file in their real order. A write first records
the old content, and a sync removes the records of the writes that completed before it began. After
the process has ended, `apply_power_loss` reverts random sectors, newest write first. Records survive
a kill and a restart, so those writes stay unsynced until the next sync.

A missing record only means that a write survives, which is always a legal outcome. That settles the
hard cases: a full log (16,384 blocks), a kill in the middle of an update, an unreadable old block.

Two concurrent writes of one block would both record the oldest content, and reverting the second
would undo the first after its sync. The wrapper serializes overlapping writes.

## What went wrong

A test that closed a disk and at once applied a power loss failed with `Conflict`. All operations
had completed, but io_uring had not yet freed a request, which kept the file, and so its `flock`,
alive until the thread next entered the ring. The disk now unlocks explicitly when its last operation
has completed. A killed process cannot do that, so opening a locked disk retries for 0.5 s. That the
lock outlasts writes in flight is also what makes it safe to revert right after a kill.

## On a saturated device

With eight test clusters on one virtual disk, `dev fault power-loss` on a server exceeded the tests' 120 s
timeout: it reverted up to 16,384 blocks one after another, each with a read and a write. It now reverts
128 at a time. `dev fault corrupt` was serial too, and now uses 32 threads. Moving all clusters to
`/dev/shm` made the suite pass, but a model-labelled review rejected that: it shortens the time for which
writes are in flight. The suite is back on the file system, with three clusters at a time instead of eight.

## At 30,000 writes/s

The wrapper read the old content into a fresh buffer, compared each block with zeros and copied it to the
log on the event loop, and turned every durable write into a write and a sync: two more passes over the
data and two more hand-offs to a kernel worker than without it.

Now the disk reads directly into the mapped log, which allocates runs of blocks, lowest first. A durable
write stays one operation and removes its own records when it returns. That is stricter than before, when its sync
also saved the other writes. It still syncs if it overlaps an unsynced write, whose reversion would undo it.
Jittered sends keep their zero-copy path.

Dropping the read altogether was rejected. A write that is issued late or in random pieces can be torn by a
kill, but cannot be read after a restart and lost afterwards.

Server CPU per write of 38 kB on 128 tmpfs disks, in µs, alternating on a loaded machine: 290, 321 and 274 before
against 288, 262 and 273 after; then 207, 217 and 213 after against 192, 188 and 175 without the wrapper. In the second
series the write rate was the same with and without it.
