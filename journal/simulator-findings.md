# What the simulator found

Seeds belong to the commit that precedes each fix; any change of the code or of the fault generator
changes what a seed does. So each bug has a scenario in `tests/simulation/scenarios` as its
regression test.

No seed has lost saved data, returned a wrong answer or aborted. The five numbered bugs concern
progress or space. The last section lists further findings and their fixes.

## 1. The cleaner spun on the extent that holds the directory

- **Symptom.** 14 of the first 100 seeds used over 10 s of processor time. Seed 30 did so with almost
  no faults. `perf` put 42% of the time under `run_cleaner`.
- **Cause.** Only a checkpoint moves the directory. The cleaner selected its extent, copied nothing,
  yielded and selected it again. A real agent would have used a whole core until the next checkpoint.
- **Fix.** A map extent is not cleanable after a pass, until its live bytes change.
- **Test.** `CleanerTest.DoesNotSpinOnTheExtentThatHoldsTheDirectory`; it fails without the fix.

## 2. Cold extents that were closed early were never cleaned

- **Symptom.** In 6 of 200 seeds (53, 92, 101, 103, 115, 140) an idle volume did not shrink. Seed 115
  kept 35 MB of slots for 433 KB of live data. All six had append queues of 4 requests.
- **Cause.** A cold extent is not cleanable until something in it is overwritten. A refused append or a
  membership change closes it nearly empty.
- **Fix.** `ExtentTable::abandon` closes the extent and makes it cleanable.

## 3. Refused appends filled the disks with empty slots

- **Symptom.** After fix 2, 7 of 1,500 seeds cleaned for ever (489, 514, 549, 754, 864, 891, 1430).
- **Cause.** `Busy` from one member abandons the extent on all of them, and the writer retried at full
  concurrency. The cleaner so made garbage as fast as it removed it.
- **Wrong fix.** Halving the cleaner's concurrency after a pass with abandoned extents passed those
  seeds. But the log and the checkpoints do the same: 2 of the next 6,000 seeds filled every slot of
  every disk and could never free one (2212, 5671), and 2 more never became quiet (3950, 5791).
- **Fix.** After `Busy`, the record writer halves that column's appends in flight, for 10 s. The limit
  on the cleaner was removed.
- **Test** for 2 and 3. `CleanerTest.IdleVolumeShrinksAndStopsCleaningOnOverloadedDisks`.

## 4. One writer could use the whole reserve

- **Symptom.** A sequential writer on three disks of 20 MiB got `NoSpace` on all of them, and the status
  showed `lease_expired` instead of `cluster_full`. No checkpoint could be written, so no slot could be
  freed.
- **Cause.** The reserve counted payload bytes. An extent may be only half full, and the cleaner runs
  hardest just then.
- **Fix.** The reserve is twice the undurable limit plus 12 slots per volume, and only map extents may
  use its last eighth. The two changes were not tested separately.
- **Test.** `FullClusterTest.DiscardFreesSpace`, which found it.
- **Remaining risk.** The reserve is at most a quarter of a disk, and a write below 4 KiB in an entry of
  its own takes a whole block. If the reserve is exhausted, no column accepts appends, the lease
  expires, and reads wait too. A discard needs a slot, so only deleting a detached volume would then
  free space. No seed has reached this state since fixes 3 and 4.

## 5. An idle volume wrote checkpoints for ever

- **Symptom.** Seed 7807 wrote 853 checkpoints in 95 s, nearly all without load.
- **Cause.** The directory filled exactly one extent. Writing it closed the previous directory's extent,
  whose dead bytes made the next checkpoint due.
- **Fix.** A checkpoint closes an extent that held only the old directory, and so deletes it at once.
- **Test.** `CheckpointTest.IdleVolumeStopsWritingCheckpointsWhenDirectoryFillsAnExtent`. Its first two
  versions passed without the fix, because their directory was too large; this one fails without it.

## Not a bug: an old image that predates its column

In seeds 2337, 4196 and 6139 an active member was rolled back to before it had the column, while the
column had two active members. Attach then waits and names the disk. That is the design: only the
operator may leave one active member. The simulated operator now declares such a disk lost.

## Runs

| Commit | Seeds | Failures |
|---|---|---|
| `5cbf217`, with all five fixes | 1 to 36,000 | 0 |
| `230ec25`, with compaction on the servers | 40,001 to 40,600 | 0 |
| `a7a3d22` | 1,000,001 to 1,200,000 | 10 |
| `a7a3d22` with the fixes below | 1,000,001 to 1,200,000 | 0 |
| `d0f5cab` with the fixes below | 2,000,001 to 2,200,000 | 0 |

Every 50th seed ran twice with equal results.

On `a7a3d22`, 122,318 seeds redirected an entry, 111,633 relayed, 85,440 compacted on the servers,
114,076 lost unsaved writes in a recovery, 22,638 resumed an attachment and 2,564 filled the cluster.
Only 1,392 had a stale writer whose guest was still connected when the successor started; that fault
needs more weight.

## The ten failures on `a7a3d22`

The analysis is model-labelled, by a reviewer who wrote none of the code. The fixes are not in
`a7a3d22` or `d0f5cab`; all are in `db7189d`. A second model, which had not written the changes to the
checks, reviewed and accepted them.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1061724, 1069245, 1164780 | An active disk lacks a required block. | Wrong check. Its listing waited for appends on a slow disk, which meanwhile became absent and then joining, and received a newer manifest. Added logging showed a listing admitted in version 7 and executed in version 9. | Ignore the listing if the disk's membership version has advanced by 2 or more. |
| 1021285, 1132962 | `cluster_full` never ends. | Wrong setup. Records of 1 KiB take a block each, so two volumes of 1 MiB stored over 7 MB three times on four disks of 7.5 MB. | Give each disk at least twice the padded size of the volumes. |
| 1186882 | An idle volume exceeds its space bound by 1%. | Wrong check. A record of 4,096 bytes takes two blocks, and the bound assumed one. | Derive the padding factor from the record's block count. |
| 1145605, 1148850, 1193308 | The volume is not attached during the space check. | Wrong check. A forced attach whose connection was reset continued and took the volume later. | Attach again, as the other steps do. |
| 1069471 | An idle volume stores 795 KB for 245 KB of live data. | Product. Compaction pads each victim to whole blocks, and the resulting cold extent is not cleanable. The waste is below 4 KiB per victim, which matters with extents of four blocks. | Pass victims with less than one block of live data to the relocator. |

With the fixes to the checks alone, the first nine seeds pass and 1069471 still fails.

The fourth row also exposed a weakness of the product. `claim_volume` with `force` replaces an
attachment that began after the agent read the record, and that attachment was never asked for a clean
detach. Concurrent forced attaches can so cost a healthy writer its undurable writes, within P3. The
fix returns `Conflict` unless the live attachment is the expected one.

The two product fixes change what a seed does, so passing seeds are no regression tests for them. The
forced attach has a unit test; the compaction of tiny victims has none.

## Mutations on `e8075c3`

Repeated after relaying, compaction and space grants were added. All 16 removals are detected.

| Mutation | First failing seed |
|---|---|
| `absent_keeps_two_active` | 190 |
| `install_before_listing` | 30 |
| `copy_union` | 1538 |
| `copy_root` | 5 |
| `delete_by_state_at_start` | 3 |
| `delete_by_death_number` | 287 |
| `compact_on_every_member` | 92 |
| `delete_outside_tail` | 2 |
| `delete_after_commit` | 35 |
| `fence_before_listing` | 7 |
| `mark_silent_absent` | 1244 |
| `ignore_other_generations` | 13 |
| `rewrite_partial_copies` | 77 |
| `commit_root_before_serving` | 14 |
| `lease_wait` | 53 |
| `append_sync` | 18 |

## With snapshots, migration and map paging

Five of 103,200 seeds failed at 67d760e.

| Seeds | Cause | Outcome |
|---|---|---|
| 1130611, 2012254 | A resize during a migration. The destination kept the old size, so the guest could not reach what it had written beyond it | Such a resize is refused |
| 1090746, 2142006 | The check did not expect a detach that its own client had sent before the guest existed | The check expects it |
| 1150868 | An old disk image held a volume whose tombstone had been collected, and its space kept the small cluster full | Collected ids are archived; see [known-faults.md](known-faults.md) |

One of 100,800 fresh seeds failed at 1548417: in 3121128 a metadata rebuild kept waiting for a member. [known-faults.md](known-faults.md) has the cause.

## After the safety fixes

Eight of the first 6,500 seeds failed once old disk images, rollbacks of etcd and the new space policy ran together. Nearly all
failures were in the 11% of seeds that roll etcd back, so a build that enabled that fault in every seed found the last four.

| Symptom | Cause | Outcome |
|---|---|---|
| An active disk lacks a block | An old image and an absent member shared a membership with a joining third disk, and compared with each other. That counted as final, although the third had been promoted and was the image's only partner since | The joining members must answer too. The proof in [catch-up-evidence.md](catch-up-evidence.md) had overlooked promotions |
| A deleted snapshot is listed | The controller reused a replaced writer, whose catalog lacked the snapshot, so it had nothing to commit | A change is answered only after a write set has accepted a request sent after it began |
| None; found by reading | An attachment that had only read has an empty buffer, which matched its successor's log | The buffer records that its attachment has committed a root. Asking the record whether it knows the root's attachment would trust etcd again |
| Space beside snapshots exceeds its bound | The parent of a restored clone lacked `has_had_clones` | The rebuild marks it |
| The health stays `metadata_incomplete` | By elimination, the delayed mark of a failed rebuild. A scenario reproduces that | A complete rebuild always rewrites the key |
| A confirmed resize is undone | It had changed the outdated record, which a label outranked | The rebuild keeps the larger size |
| An attach reports corruption | A root had a larger size than the record | That marks the record as outdated |

The other failures were faults of the checker, which took the content of etcd for the truth:

- A snapshot named the source of a finished migration as the owner. The source now counts as resumed when a rebuild says so or when it serves.
- A snapshot continued a migration whose destination the checker had forgotten.
- The rollback of a volume was filed under the old record's generation, and so looked like lost writes.
- An old record lets the guest of an ended attachment open a migration. That has a counted exemption; what the destination serves is still checked.
- The operator did not delete a duplicate from a repeated creation, did not look for a deleted volume among the archived ids, and used a released server.

## The last two failures before the second release

| Seed | Cause | Fix |
|---|---|---|
| 882 | A product fault. While a server's rack label changed, its two disk records had different labels, and a new volume got both disks in one column | All disks of a server take one label |
| 4530 | The simulated etcd ended only one of two watches that a process had on a prefix, so the controller kept a drain that a rollback had removed | Every open watch ends, as with a real etcd |

On 9f82506, seeds 1 to 5,200 pass. These mutations of the new rules are detected: `generation_has_one_writer` at seed 122, `renew_before_overflow` at 132 (as a hang),
`delta_needs_base` at 1, `full_image_stays_incomplete` at 82, and `compare_under_current_membership` at 37.

## After the work scheduler and flow control

Three of the seeds 1 to 5,200 failed on ae2931e. All were product faults.

| Seed | Cause | Fix |
|---|---|---|
| 450 | The scheduler compared the address of a work queue with that of a destroyed one, so a run depended on the allocator | A new request queue clears the recorded addresses |
| 698 | A disk acknowledged an append, returned as an old image, and caught up before the delayed append reached the other two. The writer counted three copies | A replica repeats its catch-up when a manifest requires blocks that it lacks. Until that manifest, the record has two copies |
| 2973 | After a rollback of etcd, a parent's record named three disks that had all dropped the column, and a read of its clone failed with `DataLoss` | A follower waits while the record is marked as outdated. Before the mark is set, such a read can still fail |

## Mutations on `75d5f41`

Seeds detected 41 of the 47 removals, all but one by seed 360. The search for the other six ended early, so a full run of
`mutations.py` may report some of them. Named tests fail without each of those rules.

| Mutation | Seeds without a failure | Test |
|---|---|---|
| `compare_under_current_membership` | 9 minutes on two cores | `CatchUpTest.ComparisonUnderAnObsoleteMembershipIsRepeated` |
| `check_record_before_creation` | Not searched | `StaleCreationTest` |
| `rewrite_partial_copies` | 500 | `IncompleteTailTest.CorruptEntriesAreReportedAndRewritten` |
| `mark_silent_absent` | 600 | `WideIncompleteTailTest`, new |
| `handover_pause_until_outcome` | 500 | `MigrationTest.SourceStaysPausedWhileTheOutcomeOfTheTransferIsUnknown`, new |
| `compare_through_moves` | A few minutes on two cores | `SnapshotTest.ChangedRangesAreExactForASnapshotDuringASweepPass`, new |

## Mutations of release 0.2.0

All 52 removals are detected: 42 by a seed up to 258, and ten by a named test. They ran in three parts, on commits from `82d2d62` to `352bbe4`, and so before the margin for overwrites.

Four were not detected by 500 seeds, although earlier releases needed fewer than 100 for two of them. `full_image_stays_incomplete`, `handover_pause` and `new_process_waits` fail existing scenarios.
No test that was tried failed without `compact_on_every_member`, so `CompactionThatOneMemberDeclinesDoesNotCount` is new. Why the seeds no longer reach these rules was not traced.

## Seeds of release 0.2.0

One of the first 30,000 fresh seeds failed on `03cda8af`, through a fault of the checker. In 11029266, the controller drained an unreliable disk 0.15 s after the run had last cancelled such drains,
and the run still expected a volume to widen onto that disk. The check of the widening now cancels them too.
