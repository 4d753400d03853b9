# Independent check of the promises

A model that wrote none of the implementation listed the promises, built the history checker and ran it. The review is
model-labelled. [docs/internals/testing-faults.md](../docs/internals/testing-faults.md) maps each promise to its tests.

## Design of the checker

| Question | Choice | Rejected |
|---|---|---|
| How to find the prefix | Replay the requests over the first image while counting the sectors that differ from the recovered image; every position with count 0 is a candidate. | The highest write id in the image: trims and zeroes leave no id. |
| Where a concurrent `volume sync` closes its epoch | A lower and an upper epoch count for each position. | Draining the queue before each sync, which removes the pipelining under test. |
| How to prove lateness (P3, P6) | Compare one request's issue time with another's reply time. While nothing answers, issue a probe every 100 ms. | Comparing reply times, which fails whenever the client is descheduled. |
| How to crash inside a checkpoint or cleaning | Pause all servers, confirm from `volume status` that the activity still runs, then cut power. | Random times alone, which prove nothing about coverage. |

## Do the tests detect bugs?

Four builds with one rule removed. Two passed at first, so the tests were extended.

| Removed | First result | Now |
|---|---|---|
| The sync before an append's reply | Detected: the attach reports missing saved data | |
| The lease check | Detected: P6, a read answered after the successor's attach | |
| The root that recovery commits | Missed: checkpoints every 4 MiB replaced it at once | P2 violation with default checkpoint settings |
| The 2 s age limit | Missed: with all disks stalled, lease expiry stopped the writes first | P3 violation with one stalled disk and no redirects |

## Counts

No history violated P1 to P6.

| | One machine | Eight machines | Eight machines | Six machines |
|---|---|---|---|---|
| Commits | 64e8f3e to dc91eda | be00029 | a7a3d22 | d0f5cab with two fixes, since applied |
| Histories | 202 | 2, one for each flush mode | 2 | 2 |
| Recoveries after an unclean end | 421 | 50 | 54 | 12 |
| Acknowledged writes | 1,337,955 (113 GB) | 307,603 (25 GB) | 421,989 (34 GB) | 82,966 (7 GB) |
| Checked reads | 459,699 | 108,865 | 148,976 | 29,105 |
| Requests to fenced writers, none answered | 385 | 168 | 170 | 167 |
| Largest loss in one crash, bytes | 199,758,336 | 48,228,352 | 38,748,672 | 35,702,784 |
| Largest loss in one crash, seconds | 1.89 | 1.71 | 1.77 | 1.74 |

The single machine had 32 cores and a load average of 40 to 120 from other work. Its history count includes those of failed
tests, which contribute to no other row.

The eight machines were virtual: one for etcd and the controller, five servers with two disks each, and two agents. About
70 faults in 12 minutes covered power cuts of every role, two-way and one-way partitions, pauses, packet loss, two
destroyed servers with repair, and ten power cuts of all machines at once (one with a disk deleted, one with a server
destroyed). These power cuts keep O_DIRECT writes and `/dev/shm`: the restart script deleted the write buffers, and only
`firn dev fault power-loss` tore disk writes.

A second reviewer repeated that schedule on a7a3d22, with 76 faults in 14 minutes and 11 power cuts of all machines.
The agents had 8 cores and ran up to 8 sender threads. Of their 41 starts, 20 used relay replication with cleaning on
the servers, 11 fan-out with cleaning on the servers, and 10 the default modes. Status samples confirmed relayed and
compacted bytes. The run on six machines had three servers and 13 faults, and included the two product fixes that
[simulator-findings.md](simulator-findings.md) describes. Commit 5b3959f applied both.

## Findings

1. **A full cluster acknowledged writes that it could never store.** 764 MiB were acknowledged on disks of 752 MiB,
   because the reserve was capped at a quarter of a disk, below the undurable limit. The lease then expired, which
   stopped reads and discards too. It first appeared in one of three runs. Disks that are slow by 400 ms fill the write
   buffer first, and reproduced it in each run. Commit 804d86f limits acknowledgements to the space that disks grant;
   all five space tests then passed, in one run.
2. **Overload marks healthy members absent** (fb3796a, dc91eda). After a latency spike of 100 ms on all disks, the writer
   marked six of eight disks absent. One real fault then left columns with one reachable active member, and the attach
   waited for an operator. Two fault tests failed this way once each; `test_equally_slow_disks_keep_three_copies`
   provokes the marking directly.
3. **Overload multiplies redirects** (64e8f3e). With 128 equally slow disks and no fault, appended bytes were 1.46 to
   1.59 times the written bytes, and disks received 15 to 59 MiB each.
4. **File locks outlive a killed io_uring process.** `dev fault power-loss` failed twice on the undo log's lock. Fixed in
   d680987.
5. **An abandoned connection delivers reused memory** (a7a3d22). Servers logged five invalid RPC frames, each
   about 2 s after the agent had closed its connections to that server following a partition. Three had part of a disk id
   in place of the magic number. This matches the documented behaviour of `send_by_reference`: TCP retransmits from pages
   that the agent has since reused. Checksums rejected the frames, but the warning wrongly says "check the address".
   Commit 5b3959f addresses this: `src/runtime/uring/socket_stream.cc` closes such sockets with `SO_LINGER` set to zero,
   which discards the queued pages. The fix has not been re-tested on separate machines.

## Tests that were changed after a failure

- The spread over 128 disks failed because of finding 3. It now disables redirects and keeps its 20% limit, so it tests
  placement. The spread with default settings on an idle machine has not been measured.
- The memory bound under 20 overwrites summed heaps and write buffer pages, and grew 67.3 MB against a limit of 67.1 MB.
  Heaps were flat in a separate run of over 40 passes. The test now bounds the heaps, with the same limit, and the buffer.

### Review of 788c3bd (model-labelled; the reviewer did not write it)

Verdict: neither replacement was as strict as the original, and both are now tightened.

- **Spread: rejected as a replacement.** The original was not wrong. The requirement holds for default settings, and the
  failure exposed finding 3, which the new setting hides. The case with default settings is restored with the same limit
  and workload. The case without redirects stays, because it separates the two causes. All four cases passed once on
  tmpfs at a load average near 70. A failure of the default case is a reason to fix the redirect deadline.
- **Memory: the split is accepted, the new bound was not.** The original was wrong to count the write buffer's high-water
  mark as a leak, and the heap check keeps its limit. But the bound of 256 MiB on the buffer accepted a leak of over
  128 MiB, where the original caught 64 MiB. A pass writes 128 MiB and ends with a sync, so the bound is now 144 MiB.
  A buffer leak that stays below it, and file-backed pages, remain unchecked.

### Review of 804d86f, 7e81d4e and e7eea2f (model-labelled; the reviewer did not write them)

- **`FullDiskKeepsAReserveAndCanBeEmptied`: accepted, with one assertion to add.** The reserve is still exactly five
  slots; the last is now for checkpoints, and the test checks that. But the original showed that a disk without a free
  slot refuses an append, and the new one only reads `first_allowed_use`. A further map append should expect `NoSpace`.
  A copy of the test with that assertion passed.
- **The NBD refusal test: accepted**, by reading. The original protected one property: no write of a closed connection
  starts after its successor is admitted. The replacement asserts the exact list of admitted writes, which is stricter,
  and a new test covers refusal while the predecessor is open. The removed `disconnect_count` assertions tested a
  callback that no longer exists. No test reaches the read-ahead limit of 16 MiB.
- **`entry_bytes_max` in `space_test.cc`: accepted.** Commit 44e1a83 split one limit into two, so setting both restores
  the original workload. No assertion changed. Both tests also passed without the setting, so it hides no failure.

### Review of d0f5cab and 83a394a (model-labelled; the reviewer did not write them, and ran no test)

- **`damage_two_copies`: accepted.** The original was wrong. Its intact copies were on disks 0, 1, 2, 0, 1, 2, which
  `ExtentReader::select_member` can follow in lockstep, so a correct reader could meet no damage and request no repair.
  No constant step of the rotation follows the new order 0, 0, 1, 1, 2, 2. Both callers keep their assertions, and the
  required share of damaged copies is the same (16 of 24, before 8 of 12). The scrub test must repair twice as many
  copies. The read test still requires only one repair.
- **`test_writes_spread_over_all_disks` on `/dev/shm`: valid as a test of placement, but not as strict.** The workload,
  the 20% limit and all four cases are unchanged. The reason is sound: the writer must skip stalled columns, and 128 disk
  files on one overloaded device stall uncontrollably. The author reports that it failed there before
  `src/volume/column_balance.h` was added too, so the move hides no regression of that change. But tmpfs also removes the
  disk latency that exposed finding 3, and the four cases passed on tmpfs before the balance existed, so they are no
  regression test for it. The spread on slow disks is now unchecked. To restore it, add a case on tmpfs with default
  settings and the same `firn dev fault slow` delay on every disk.

## Second check: snapshots, migration, paging, backup and administration

Another model, which wrote none of these features, repeated the check on one machine. The review is model-labelled. Each
feature had been tested alone, so the new [soak test](../docs/internals/testing-faults.md#the-soak-test) combines them. The check on
separate machines was not repeated.

### Further promises

| Source | Promise | Checked by |
|---|---|---|
| snapshots.md | A snapshot is a saved prefix with every earlier acknowledged write, and never changes | Soak: history and later reads |
| | Rollback is atomic; a clone equals its snapshot, outlives its parents, and survives a flatten | Soak: the next session's image |
| | An interrupted command has happened or not, and can be repeated; deletions free all space | Soak: killed commands; `used_bytes` is 0 at the end |
| migration.md | The destination continues with all that the source acknowledged; only the owner writes | Soak: history |
| backup.md | Full and incremental backups restore the snapshot, also after a resize or rollback | Soak; `test_map_paging.py` |
| | A changed base is refused; an incomplete import cannot be attached | Existing tests only. The soak passes `--assume-base` |
| commands.md | `recovered_epoch` follows every unclean end; rate limits delay and never fail a request | Soak: history |
| architecture.md | Reads are right under any `agent.memory_limit` | Soak at 1M, 16M and 1G; fio on 500 GB with 184,320 fragments at 1M |
| | The receive thread loses nothing | fio with verification through 24 disconnects, detaches, SIGTERMs, limits, resizes, snapshots and migrations; single run |
| operations.md | Drain, rebalance, scrub and replacement keep all data; a rebuild restores every volume and resumes attachments | Soak |
| | A rebuild corrects an old etcd snapshot | `test_rebuild_corrects_an_old_copy_of_etcd` |
| security.md | Key rotation and a mix of TLS settings interrupt nothing | Soak |

The recorder holds 8 bytes per sector, so it could not cover many 16 MiB map pages. It now maps its sectors to 128 windows
of 256 KiB, each across a page boundary of a 4 GiB volume. Such maps are 60 KB, which the smallest `agent.memory_limit` of
16M never evicted, so the minimum is now 1M.

### Runs

| | Long | Dense faults | Dense faults | No restarts | Final |
|---|---|---|---|---|---|
| Commit | 87dff12 | 87dff12 | 811d278 before a rebase | 811d278 with fix 4 | f0d7c6e |
| Minutes | 60 | 15 | 13 | 23 | 14 |
| Faults and cluster operations | 473 | 280 | 194 | 323 | 219 |
| Recoveries after an unclean end | 135 | 72 | 97 | 24 | 71 |
| Migrations | 488 | 86 | 77 | 163 | 101 |
| Checked snapshots | 676 | 144 | 120 | 242 | 135 |
| Killed commands | 747 | 168 | 145 | 286 | 122 |
| Acknowledged writes | 2,324,608 | 496,623 | 385,244 | 884,261 | 476,510 |
| Checked reads | 821,687 | 174,948 | 135,451 | 313,209 | 167,399 |
| Undurable writes lost within P3 | 85 | 11 | 1,057 | 1,084 | 1,017 |
| Requests to fenced writers, none answered | 0 | 0 | 18 | 126 | 19 |
| Failures | 10 | 4 | 0 | 0 | 0 |

Two earlier starts ended within 5 minutes through errors in the script. The first two runs rarely lost a write and probed no
stale writer, so the script now provokes both. The failures:

- Second run: finding 1, twice the history checker's error below, and the final check of free space, which a failed volume fails.
- Long run: once that error of the checker, and nine timeouts of the script, which slowed the faults from minute 28 on and
  stopped the load for the last 3 minutes. A `metadata restore` had brought back lost disks as `missing`, as documented. The
  script then declared such an old id lost instead of the wiped disk's (eight timeouts), and did not follow the procedure for
  deferred volumes (one). Both steps were changed afterwards and tried once. The run's final check of free space was not reached.

**Since fixed ([known-faults.md](known-faults.md)):** a restore from a backup that was 47 minutes and many disk replacements old deferred the volumes that had been deleted
since, and named two working disks as ones to start or declare lost. The right remedy is `--discard`. The live volumes were
restored.

Heaps stayed below 92 MB in agents, 67 MB in servers and 17 MB in the controller, with at most 102 descriptors and 3.3 GB of disk
files. None grew over time, also without restarts. The uncompacted etcd of the development cluster grew to about 100 MB.

On f0d7c6e the 29 tests of agent, migration, snapshot and random faults passed with a new seed. The simulator ran about 22,000
fresh seeds on three commits, 7,000 of them on f0d7c6e. One of those failed: in seed 73001863, after two losses of etcd
and four wipes, a column keeps an absent member beyond the check's 90 s, because the
simulated operator does not declare that wiped disk lost. The grace period of that run is 600 s. That reading
was wrong; [known-faults.md](known-faults.md) has the cause.

### Findings

No read returned wrong data, and no saved write was lost.

1. **An attach hid a loss** (soak). The agent was killed during the lease wait and resumed from its own root. The attach then
   returned without `recovered_epoch`, as after a clean end, although three acknowledged writes were gone. Recording the epoch in
   etcd before the lease wait would only have narrowed the window, so roots now carry it.
2. **A rebuild kept records from an old etcd snapshot** (reading, then a test). It compared only generations and versions. A
   `durable` volume silently returned to `fast` and to its old size, and a deleted parent returned as an empty volume. It
   now compares the labels too.
3. **Writes stalled for good with `cleaner_backlog`** (one of 700 seeds). A page image spanned extents, so each rewrite made an
   extent of the new image cleanable, which caused the next rewrite. The first guess, ignoring dead map extents in the
   backpressure, would have left the endless checkpoints. Two scenarios failed to provoke the cycle; enabling the fix in the
   middle of the failing seed ended it. It needs records smaller than a page image, which default extents do not give. Seed
   71004930 of 9d832b2 failed its replica audit with the same record size, probably for this reason; that was not confirmed.
4. **Snapshot readers and clones kept reading from former members** (soak logs), and reported damage 16,000 times in 26 minutes.
   A failed copy now makes them refresh the membership first. A run without corruption still logged 4,600 such
   warnings in 23 minutes, probably from readers of extents that a sweep has moved. That guess was wrong too.
5. **A disk image older than every tombstone kept the cluster degraded** (two seeds): it waited for peers that had dropped the
   column. It now stops comparing. The column's space stayed in use until collected ids were archived.
6. **Skipped columns catch up only partly; not changed.** With 8 of 128 disks stalled during half of 1 GiB, the emptiest disk had
   67% of the mean, against 60% without `ColumnBalance`. The balance only avoids columns above their share. Preferring those
   below it would send consecutive entries to a disk that has just stalled, to recover at most 16 MiB.

`outdated_label_count` comes from the controller's cache, so it can be 0 for half a second after etcd restarts although
labels are outdated.

Three checks were wrong. Their changes still need another reviewer.

| Check | Error | Change |
|---|---|---|
| History checker | Took an attach for one after a clean end if it reported the epoch of its own failed first try | Only a result without `recovered_epoch` counts as clean |
| `audit_deleted_volumes` | With `kept_tombstone_count` 0, required a rolled-back disk to drop a volume that has no tombstone | Skips the disks of a rolled-back server. A tombstone that is left still fails |
| Simulated migration | Detached the destination, then reported its end as a violation of P6 | Expects that end |

### Review of the test changes from 3621afa to f0d7c6e (model-labelled; the reviewer wrote none of them)

| Test | Verdict |
|---|---|
| `StalledColumnIsCleanedThroughAgent` | Accepted. The equality was wrong for victims below one block, and the second check is stricter |
| `AutoCompactsOnlyLargeVolumesOnServers` | Tightened: it could pass without any compaction |
| `CorruptMemberFallsBackToAgent` | Unchanged, but one small victim would satisfy it. Now requires 16 KiB |
| `CheckpointStoresMapAsOfItsStart` | Rightly replaced. The exact live bytes of the image were no longer checked; restored |
| `RejectsFragmentsBeyondPageOrExtent` | Rightly replaced: chunks are now change lists, which may overlap. The fuzzer checks the merged result |
| `ContinualStallsStayWithinTheRedirectBudget` | Accepted, although one of its four runs exceeds the old limit of 1.42. With the budget they give 1.37 to 1.43 (mean 1.39), and without it 1.33 to 1.54 (mean 1.45), so only the mean separates the two |
| `FREQUENT_MAINTENANCE` with `relay` | Left the fault mix without fan-out. Two of its four cases now use it |
| `test_deleting_snapshots_frees_their_space`, `test_resize_that_no_label_has_is_restored`, `NamesAnInvalidField` | Accepted: a lower bound with smaller extents, a stronger promise, and more cases |
| RPC fuzzer | Accepted: unknown fields make the round trip of the input inexact by design |
| Simulator: flushes of a migration's source, suspended guests, losses of metadata | Accepted. Such a flush must prove a clean end, and the other exceptions cover only the new faults |
| `mutation_table.py` | Accepted by reading; the mutations were not run |
| Spread over 128 disks | Added seeded stalls of 0.1 to 0.5 s on random disks, with the same 20% limit. It passes without `ColumnBalance` too; the equally slow case then fails |

## Release check

A third model, which wrote none of the product, repeated the whole check. The review is model-labelled.

### All promises

P1 to P6 are in [guarantees.md](../docs/guarantees.md#promises), and [Further promises](#further-promises) still apply. The design,
the README and the manual also promise the following. "Machines" is the recorded load on separate machines, and a file name is a
suite of process tests. Speed and scale figures belong to the benchmarks.

| Source | Promise | Checked by |
|---|---|---|
| README, guarantees.md | A crash or upgrade of the agent alone loses nothing, and keeps the URI | Machines, soak, simulator |
| | In `durable` mode an answered flush or FUA write is saved; in both modes a finished `volume sync` is | Machines, soak, simulator |
| | With four or more servers, new writes keep three copies while one is down; with three, they continue on two | Machines (service only); `test_server_faults.py` |
| | With damage beyond P2, a read fails and an attach refuses; neither guesses | `test_disk_faults.py`, scenarios |
| Design, architecture.md | Attached volumes run without etcd and the controller | Machines, soak |
| | A stalled disk or server blocks no other, and overload drops no copy | Soak; `test_server_faults.py` |
| | A full cluster holds writes back before it acknowledges them, and can be attached to and emptied | Simulator; `test_space_exhaustion.py` |
| | Space stays within twice the live data, shrinks when idle, and is freed by deletion | Soak, simulator; `test_space_reuse.py` |
| | Hedged reads, and reads on other threads, return verified and current data | Machines with `large-reads`, soak |
| | Memory and descriptors are bounded | Soak without restarts |
| nbd.md | The export of a lost attachment is refused for good | Simulator; `test_agent_faults.py` |
| | A write of a closed connection never takes effect after one of its successor | Machines and soak: the image at each reconnect |
| | A rejected request changes nothing; connections share one history | `test_nbd_export.py` |
| repair.md | A returning, empty or old disk catches up before it counts; every column returns to three copies | Machines, soak, simulator |
| | Scrub repairs damaged copies; a disk that was down drops deleted volumes | Soak, simulator |
| | Another controller takes over; a controller that is cut off replaces nothing | Simulator, unit tests |
| configuration.md | An agent keeps a buffer that etcd does not account for; two agents cannot share a name | Scenarios; `test_metadata_recovery.py` |
| operations.md | Drain, maintenance and rolling upgrades interrupt no I/O; destructive commands refuse the last copy | `test_disk_administration.py`, `test_rolling_upgrade.py`, `test_operator_mistakes.py` |
| snapshots.md | Changed ranges and space figures are exact | Simulator; `test_snapshots.py` |
| backup.md | A damaged or truncated stream is refused | `test_backup.py`, `test_import_export.py` |
| security.md | A peer without the key calls nothing; no volume reads another's data | `test_security.py` |
| compatibility.md | Version 1 opens, and a newer version is refused without damage | `test_stored_formats.py` |
| guests.md | Evacuation recovers all volumes of a dead agent | `test_evacuation.py` |
| guests.md, install.md | QEMU, libvirt and systemd behave as described | Not in this check; CI runs QEMU and libvirt |

### Runs

All ran on virtual machines with 8 cores, except the servers, the controller and the 2-core tests. "c98e2b9+" is that commit with
one later change, which grows the write buffer at most 8 MiB beyond its undurable bytes (`volume_memory.cc`, blob 2479f67).

| | Soak | Dense soak | Soak without restarts | Dense soak | Eight machines | Eight machines |
|---|---|---|---|---|---|---|
| Commit | 215409e | 215409e | 215409e | c98e2b9+ | 215409e, then c98e2b9 | c98e2b9+ |
| Minutes | 60 | 60 | 60 | 20 | 25 | 18 |
| Faults and cluster operations | 565 | 817 | 577 | 271 | 98 | 37 |
| Recoveries after an unclean end | 265 | 378 | 77 | 114 | 132 | 84 |
| Acknowledged writes | 2,227,337 | 1,974,963 | 2,400,801 | 737,411 | 800,142 | 628,067 |
| Checked reads | 783,289 | 696,086 | 846,742 | 260,442 | 600,067 | 492,200 |
| Requests to fenced writers, none answered | 237 | 146 | 289 | 31 | 678 | 364 |
| Largest loss, MB and seconds | 9.3, 1.89 | 9.9, 1.89 | 1.0, 1.90 | 5.5, 1.89 | 8.4, 1.56 | 10.8, 0.47 |
| Largest heap of an agent and a server, MB | 110, 133 | 107, 116 | 138, 117 | 97, 96 | | |
| Most descriptors | 129 | 128 | 121 | 293 | | |
| Disk files, GB | 3.0 | 3.3 | 2.8 | 2.7 | | |
| Failures | 0 | 0 | 0 | Finding 7 | Finding 1 | 0 |

Without restarts, the agents' largest heap in each 10 minutes was 83, 92, 103, 91, 90 and 138 MB, and 62 MB in the last sample.
The 293 descriptors were an agent's in the first 10 minutes, and were not investigated; the maximum after that was 127.

The eight machines recorded six volumes at once: `mixed` and `large-reads` in both flush modes, `bursts` in `fast` and `commits` in
`durable`. Two more volumes ran `firn bench --verify`, which checked 54 GB. Each start of an agent drew its thread count, replication
and cleaning. Sender, receive and read threads existed in most samples. The faults were power cuts of every role and 12 of all
machines, kills, partitions, pauses, lossy and reordering links, a slow disk, a deleted disk, two destroyed servers, and a working server
that was declared lost. The disks were small, so `reserve_limit` applied and no loss came near 256 MB.

Soaks of 10 minutes under ThreadSanitizer (215409e) and 15 minutes under AddressSanitizer and UBSan (c98e2b9) gave no failure or report.

On 215409e, the unit tests and scenarios passed on 2 cores. Of 234 process tests on 8 cores, 225 passed. Five lacked Prometheus or a
build tree, two had an outdated copy of the recorder, one waited for an old log text (fixed by 2a2d15e), and one is finding 3. The last
four passed on 2 cores on c98e2b9+, as 86 others had on 215409e. Tests that need root or a guest, and `test_migration.py`, were not run.

| Simulator | Fresh seeds | Failed |
|---|---|---|
| 215409e | 105,600 | 8: findings 2 and 4, and the three wrong checks below |
| c98e2b9 | 4,000 | 0 |
| c98e2b9+ | 100,000 | 3: findings 4 and 5 |

### Findings

No read returned wrong data, and no saved write was lost. [known-faults.md](known-faults.md#findings-of-the-release-check) has the fixes
of findings 4 to 7, which are later than the runs above.

1. **An attach reached the wrong thread** (machines; fixed in 36b0a68). A command read the agent's record just before a restart with
   another `agent.threads`. That thread served the volume, but status and sync reported that it was not attached. Threads now
   refuse the volumes of others, and the command retries.
2. **A sweep missed its wake-up** (seeds 910200282 and 910232337; fixed in c98e2b9). A retained extent that filled after its snapshot
   added garbage without a notification.
3. **The write buffer grew to twice its undurable bytes**, so `test_twenty_overwrites_keep_space_and_memory_bounded` measured 148 MiB
   against 144. It passes with the change that c98e2b9+ has.
4. **A sweep gives up after one pass that frees nothing; fixed in 43bbb15.** The garbage stays until it has grown further, a snapshot
   is deleted or the volume is attached again. In seed 910260897, an append queue of four refused 29 copies, and each refusal abandons an extent;
   that seed now passes only because its timing changed. In 930503025 and 930552021, the memory share limited passes to three extents,
   probably less than their rewritten maps occupy.
5. **A clone was created between the loss of etcd and the rebuild; fixed in 2cff02d** (seed 930444567). It took the name of an earlier
   clone, which the rebuild kept as `NAME-ID`, and which the simulated operator therefore never deleted. A rebuild
   that had seen only one wiped disk had marked the store complete.
6. **Recovery logs false "no valid copy" warnings; fixed in 479c6c9.** All 252 on the machines fell in recoveries after an unclean end, which
   read entries that only some members had received.
7. **A `volume sync` that retries can close two epochs; fixed in 9946942, except across a restart of the agent.** One took 5.2 s during a pause, beyond the RPC timeout. The checker
   allows one epoch per command, and reported a violation of P2 for an `acknowledged_epoch` that was one too high. With a second epoch for that
   command, the session's samples and reads pass; the rest of that history was not checked. The failed volume stays, so the soak's
   final check of free space failed too.

| Wrong check | Seeds | State |
|---|---|---|
| An attachment without a guest had to recover epoch 0, but the flush of a migration's probe closes one | 910283897, 910343458, 910390047 | 5911bd5 allows one epoch for probed attachments. [Reviewed](test-changes.md#checks-changed-after-the-release-check) |
| P6 counts a destination as started at the handover's transaction. etcd was lost 1 ms later, before the destination had served, and the rebuild resumed the source | 910190691 | 5698485 then applies P6 to the destination instead. [Reviewed](test-changes.md#checks-changed-after-the-release-check) |
| The disks were too small for 1 KiB records: a write needed 1,967,040 bytes, 1,957,888 were offered, and it waited with `cluster_full` | 910333730 | 7cc1dff adds the space that the largest write needs. [Reviewed](test-changes.md#checks-changed-after-the-release-check) |

## Check after the last fixes

A fourth model, which wrote none of the product, repeated the runs against [the same promises](#all-promises). The analysis is
model-labelled. It began on 11c996a. 81daf12, which shortens one retry interval of checkpoints, followed meanwhile, so the
simulator, the verified benchmarks and shorter soaks ran on that commit too. The eight machines did not.

### Soaks and machines

All ran on virtual machines with 8 cores, except the five servers and the controller host, which had 2. A dense soak has a mean of 1 s
between faults instead of 4 s.

| | Soak | Dense soak | Dense, no restarts | Soak | Dense soak | Eight machines |
|---|---|---|---|---|---|---|
| Commit | 11c996a | 11c996a | 11c996a | 81daf12 | 81daf12 | 11c996a |
| Minutes | 60 | 60 | 33 | 20 | 20 | 24 |
| Faults and cluster operations | 554 | 1,018 | 568 | 184 | 348 | 76 |
| Recoveries after an unclean end | 279 | 388 | 30 | 78 | 108 | 130 |
| Acknowledged writes | 2,185,639 | 1,841,580 | 1,149,664 | 790,072 | 675,085 | 4,681,725 |
| Checked reads | 768,093 | 650,244 | 405,066 | 278,848 | 237,210 | 2,177,581 |
| Requests to fenced writers, none answered | 225 | 95 | 114 | 24 | 32 | 2,486 |
| Largest loss, MB and seconds | 11.5, 1.89 | 11.0, 1.88 | 1.0, 1.87 | 4.3, 1.89 | 4.3, 1.88 | 12.1, 1.86 |
| Largest heap of an agent and a server, MB | 120, 99 | 115, 133 | 126, 122 | 83, 107 | 98, 106 | |
| Most descriptors between faults (see finding 3) | 131 | 125 | 130 | 130 | 119 | |
| Disk files, GB | 2.8 | 2.8 | 3.0 | 2.5 | 2.6 | |
| "No valid copy" warnings with a corrupted disk | 1,242 | 2,417 | | 800 | 448 | |
| The same at other times | 0 | 2 | 0 | 0 | 0 | 0 |
| Failures | 0 | 0 | 0 | 0 | 0 | 0 |

Without restarts, the agents' largest heap in each 10 minutes was 100, 126, 107 and 91 MB. The two warnings at other times named
a disk that had just been wiped. The rest were classified by their time alone.

The eight machines recorded eight volumes at once: `mixed`, `large-reads` and a load of mostly 512-byte requests on one map page in
both flush modes, `bursts` in `fast` and `commits` in `durable`. On two more volumes, 165 runs of `firn bench --verify` with 512-byte
requests finished without a mismatch; faults interrupted 38 others. The faults were power cuts of every role, kills, pauses, partitions, lossy
links, a slow disk, a deleted disk and a destroyed server. Three power cuts hit all machines, one role after the other within 1.3 s. Seven times,
one agent took over the four volumes of the other, which was paused or cut off. Every column ended with three copies.
The disks were small, so `reserve_limit` applied and no loss came near 256 MB. These power cuts keep completed `O_DIRECT` writes, so
the loss of those before a sync is tested only by the soaks and the simulator.

Not repeated: sanitizers, unit tests, scenarios, process tests and guests.

### Dense map pages and several connections

These ran on a development cluster on 8 cores. No sector mismatched, and no "no valid copy" warning was logged.

| `firn bench --verify` | 11c996a | 81daf12 |
|---|---|---|
| Mostly 512-byte requests on 2 to 32 MiB, 40 runs: millions of writes and discards | 12.5, 1.8 | 16.3, 2.4 |
| `--connections 4` without a rate limit, 14 runs: GB written and checked | 232, 39 | 262, 45 |

The benchmark does not check discarded ranges. So each of 20 cycles per commit also applied 3,000 writes and trims to the volume and
to a copy, and compared the whole volume after a SIGKILL of the agent, in a snapshot, and after further load, a sync and a power loss.
Half of the cycles had `agent.memory_limit=1M`. The runs with four connections include two volumes on one thread, and a neighbour
whose client was killed 30 times. On 11c996a the receive threads used over 100 CPU seconds per cluster, so they were in use.

### Simulator

| Commit | Fresh seeds | Failed |
|---|---|---|
| 11c996a | 240,000, from 1080000000 | 1: finding 1 |
| 81daf12 | 120,000, from 1080240000 | 1: finding 2 |

### Findings

No read returned wrong data, and no saved write was lost. Reading the product's changes from c98e2b9 to 81daf12 found no fault.
[test-changes.md](test-changes.md#checks-changed-after-the-release-check) reviews the three changed checks. 81daf12 fixes none of the following.

1. **The simulated disks have no space for the backup volumes** (seed 1080227869; a wrong check). A disk had 62 slots, 15 of them
   reserve. The two guest volumes held 35 extents with almost no garbage, and the two backup volumes 14, which
   `draw_options` does not count. So the disks were full, and a snapshot was rightly refused 349 times in 6 minutes. The violation
   names only the last error, which came from the controller that did not lead. On 81daf12 the seed passes, with other timing and the same disks.
2. **A flush of a migration's source counts as a lost operation after a clock jump** (seed 1080245466, on both commits; a wrong check,
   reported as P2). All 80 operations before a forced handover were recovered. The source then confirmed two flushes, as documented. The checker
   exempts those only from the successor's start, which it had postponed by a lease period for the jump. The seed passes on 11c996a if
   `record_acknowledgement` also exempts them once `recovered_count_` is set. That change is applied and [reviewed](test-changes.md#checks-changed-after-the-release-check).
3. **An agent opens hundreds of connections to etcd at once.** This probably explains the earlier 293 descriptors. Frequent samples showed
   up to 653 descriptors; in a listing of 462, at least 327 were connections to etcd. One count fell from 479 to 72 within a
   second, and nothing leaks. The probable cause, from reading alone: `ExtentReader::execute_read` refreshes the memberships
   once for each waiting read, and the HTTP client does not limit its connections.

## Check after the changes to memory and backpressure

A fifth model, which wrote none of the product, checked 36c7780 against [the same promises](#all-promises). The analysis is model-labelled.
bb25e8a, which fixes findings 1 and 2, then got a short soak and further seeds, but no run on separate machines.

| | Soak | Dense, no restarts | Soak | Eight machines |
|---|---|---|---|---|
| Commit | 36c7780 | 36c7780 | bb25e8a | 36c7780 |
| Minutes | 60 | 60 | 13 | 29 |
| Faults and cluster operations | 557 | 1,109 | 122 | 61 |
| Recoveries after an unclean end | 258 | 54 | 78 | 112 |
| Acknowledged writes | 2,325,546 | 2,191,691 | 486,094 | 6,296,970 |
| Checked reads | 820,007 | 776,919 | 170,981 | 1,473,837 |
| Requests to fenced writers, none answered | 154 | 366 | 26 | 5,342 |
| Largest loss, MB and seconds | 7.5, 1.88 | 1.0, 1.89 | 7.8, 1.87 | 33.6, 1.83 |
| Largest heap of an agent and a server, MB | 121, 83 | 119, 93 | 94, 81 | 194, 122 |
| Most descriptors, sampled every 50 ms | 132 | 137 | 132 | 338 |
| Disk files, GB | 3.8 | 3.0 | 2.0 | |
| Failures | 0 | 0 | 0 | 0 |

Each soak had a virtual machine with 8 cores. Without restarts, the servers' median heap in each 10 minutes was 55, 58, 60, 60, 60 and 61 MB.

The eight machines were five servers with 2 cores, two agents with 6, and one core for etcd and the controller. Round trips from the agents took
20 to 40 ms. They recorded `mixed`, `large-reads` and small overwrites in both flush modes, on seven volumes of 32 MiB and one of 128 MiB, with
`agent.space_slack_bytes=2M`. Of 7,022 status samples, 3,060 showed `cleaner_backlog`. The faults were power cuts, kills, pauses, partitions, slow
disks, lossy links, a deleted disk and a destroyed server. Two power cuts hit all machines, the agents up to 6 s after the others. There were eight forced takeovers, and
16 partitions or pauses that separated an agent from etcd and at least three servers at once. No read failed, and the cluster ended healthy.

The bursts of connections to etcd did not recur. Every count above 140 descriptors followed a pause of the agent for 25 s. In four repetitions, over 360
inbound connections were in its listen queue, and it had at most 5 to etcd.

| Simulator | Fresh seeds | Failed |
|---|---|---|
| 36c7780 | 280,000, between 1090000000 and 1090360000; 21,822 reached `cleaner_backlog` | 5: findings 1 and 3 to 6 |
| bb25e8a | 103,000, between 1090400000 and 1090700000 | 0 |

Not repeated: sanitizers, unit tests, scenarios, mutations, process tests and guests.

### Findings

No read returned wrong data, and no saved write was lost. Reading the product's changes from 42f157c to bb25e8a found only finding 2.
[test-changes.md](test-changes.md#changes-after-42f157c) reviews the tests.

1. **Writes waited without end for `cleaner_backlog`; fixed in bb25e8a** (seed 1090335066). Records of 1 KiB, which only the simulator can configure,
   kept a volume above its space bound with no victim. An append queue of four made every checkpoint abandon an extent, and those dead bytes counted as
   progress. The rule predates 42f157c. With the fix, the seed again stays above the bound without victims, and its writes proceed.
2. **Deleting a snapshot could throttle writes; fixed in bb25e8a.** The released bytes stopped being exempt at the bound, where no undurable bytes are
   allowed. Neither the fault nor the fix was measured.
3. **An idle volume keeps the padding of its cleaner's records** (seed 1090074047, which still fails; now a [documented limit](../docs/limits.md)).
   Thirteen closed cold extents of 16 KiB held 2 to 4 KiB each, and were not cleanable because nothing in them was overwritten. The space exceeded the check's limit by 1.4%.
4. **A disk became absent while its listing waited** (seed 1090005965; a wrong check, corrected in 779e66c). A scrub installed the newer membership and then its
   manifest, and the checker judged the listing by the older membership.
5. **An outdated repair created an empty replica of a deleted volume** (seed 1090347852; a wrong check, corrected in 1b595b0). A later request made it
   active, but it was still catching up and refused that request.
6. **The space check allows three open extents per column, and the writer has six streams** (seed 1090260948, which still fails; a wrong check).
   All 15 extents of a volume with four columns were open.

## Check of the second release

A model that wrote none of the changes since 0.1.0 ran it, so it is model-labelled. It covers ee4a1c8, 5ffdd37 and development builds of the changes
up to ba188e2. One machine with 32 cores, at a load average of 40 to 100. [test-changes.md](test-changes.md#changes-after-release-010) reviews the tests.

| Promise | Driver | Result |
|---|---|---|
| P1 to P6 with snapshots, clones, backups and migration | The soak test, for 120 and 100 s | No violation |
| A rolling upgrade gives no guest an error, and old data stays whole | The manual's procedure from 0.1.0, seven times, with a fault after each daemon. The soak's three volumes and two QEMU clients ran, and old snapshots and clones were read at each step | No violation |
| A restored disk counts only once it has the data | Two disks in turn, as soon as `degraded_column_count` was 0, each with a power loss of the agent and of another server. 8 old and 10 full images, both flush modes | No violation |
| An old etcd admits no second writer, and its records are restored | 15 rollbacks under load, with and without a rebuild or all servers, both flush modes | No violation after the fix of finding 2 |
| No write survives without the flushes that its guest had seen on another volume | One process writes to two or three `fast` volumes on two agents, opens and closes them, and stores the flushed counters in each write | 42 crashes, of which 20 lost flushed writes; no violation. 0.1.0 failed at the second crash |
| A well-filled cluster survives a server's death, and a full one still attaches, reads, overwrites, trims and deletes | 12 servers of 1 GiB with extents of 2 MiB, under two verified loads | Passed with live data at 52% and 62% of a third of the capacity: rebuilt in 4 and 17 s, longest pause of writes 0.6 s. Finding 1 at 67% |

The histories of the passing runs had 399,764 acknowledged writes (10.7 GB), 141,858 checked reads, 120 unclean recoveries, 55 migrations and 109 snapshots.
The largest loss was 4 MB and 1.70 s. Only 10 requests reached a stale writer, so P6 rests mostly on `test_stale_writer_is_fenced`, which passed.
The 19 reproducers of the safety faults of 0.1.0 showed no fault on ee4a1c8; the one for the extent counter needed a new debugger hook.
Not repeated: separate machines, libvirt guests, sanitizers and mutations.

### Findings

No read returned wrong data, and no saved write was lost.

1. **A rebuild near the limit does not complete; not fixed when this check ended.** A replacement that runs out of space becomes `absent`, and keeps its partial
   copy until three members are active. On ee4a1c8 nine columns collected four such members each, which filled the space that the cleaner freed. With the
   repair that waits for space, three columns alternated between two targets instead, and had two copies after 120 s. `firn df` had shown 57 to 66 MB of
   `rebuild_headroom_bytes` before the death, and no warning. A column was 8% of a disk. In one run, writes that added data paused
   for 16 s, and the rebuild completed after a restart of all processes.
   The rebuild [completes since](capacity.md#columns-that-are-large-relative-to-a-disk), but such pauses remain.
2. **A controller that ran through a rollback of etcd never restored the records; fixed.** Its cache resumed the watch at a revision that the old store had
   reached again, and missed the mark. The volume could not be attached. A cache now lists again after any failure of its watch. So the loss of an etcd member costs
   each of its watchers one listing, which was not measured on a fleet.

## Check of the second release after its last fixes

Another model, which wrote none of the product, repeated [that check](#check-of-the-second-release) on 478f36e and added two drivers. The analysis is model-labelled.
One machine with 32 cores, at a load average near 100. [test-changes.md](test-changes.md#changes-after-0f41829) reviews the tests.

| Driver | Acknowledged writes | Checked reads | Unclean recoveries | Result |
|---|---|---|---|---|
| Soak, 100 s | 49,852 | 17,100 | 12 | No violation |
| Rolling upgrade from 0.1.0, twice | 59,056 | 20,990 | 19 | No violation |
| Old etcd, both flush modes | 14,075 | 4,974 | 13 | No violation |
| Old and full disk images, both flush modes | 9,749 | 3,548 | 10 | No violation |
| One process on several volumes | 1,190 | | 12 | No violation; 7 crashes lost flushed writes |
| A server's death in a well-filled cluster, twice | 15,915 | 5,780 | 2 | No violation, but **both runs failed** the limit on pauses: finding 1 |
| New: widening from 3 to 27 disks in eight steps, each with a kill or power loss of the agent, four times | 105,100 | 37,262 | 16 | No violation; see finding 2 |
| New: a full cluster, where one connection adds data and a second overwrites, trims and reads, both flush modes | 7,374, and 372 trims | 85,651 blocks | 8 | No violation. The slowest request of the second connection took 46 ms |

The largest recorded loss was 0.75 MB and 1.90 s. The last driver has its own checker: each image must be a prefix of both connections that keeps the order
of acknowledgements between them. Its second connection has one request in flight and never overlaps a waiting write. Only 5 requests reached a stale writer.
The 19 reproducers of the safety faults of 0.1.0 showed no fault. Not repeated: separate machines, libvirt guests, the simulator, sanitizers and mutations.

### Findings

No read returned wrong data, and no saved write was lost.

1. **Near the space limit, a busy volume's garbage blocks another volume's writes until it is idle; [fixed since](space-policy.md#a-neighbours-garbage).** The rebuilds finished in 13 and 15 s, and left 89% live data.
   The recorded volume then acknowledged no write for 12.4 s, against a limit of 10 s. A second run, which sampled the state, paused for 15.5 s with `cluster_full`.
   The waiting volume had 1 MiB of garbage. Its neighbour kept 122 to 146 MiB, and still 122 MiB for 5 s after its load had ended, which is `agent.idle_delay`. It then cleaned down to 22 MiB,
   and the writes resumed. In most samples no disk was `full`. In the first run the waiting write had 32 MiB; in the second, `firn df` showed 20 MB as writable.
   So the end of the neighbour's load ended the pause, and a longer load would probably extend it. From reading: the garbage allowance follows free space, and nothing tells a volume that another one waits.
   Before the death, `rebuild_headroom_bytes` was 67 and 57 MB, without a warning. After it, `status` reported `no_rebuild_space` and `disk_full`.
2. **The widening driver expected 27 columns on 27 disks; a wrong check.** Above 24 disks, fewer columns cover them, here 26. Its first two runs timed out in their last step, so they lack
   the final recovery; their histories pass. The corrected driver compares `whole_column_count` with `column_count`, and passed with the same seeds.

## Check after vhost-user-blk, I/O threads, flow control and quotas

A model that wrote none of the product checked five successive commits, so the analysis is model-labelled. One machine with 32 cores, at a load average of 50 to 110.
[test-changes.md](test-changes.md#changes-after-2fa3a42) reviews the tests. Each driver ran on 009b79d, in at least one of its variants.

| Promise | Driver |
|---|---|
| P1 to P6 while I/O threads run | The random fault mix beside `bench --verify` on one agent thread: both front ends, both flush modes, with and without TLS. The `firn-io` threads used CPU time in the 0.7 s before 148 of 149 faults |
| The same under overload | That mix on disks of 30 MB/s, beside three saturating volumes, with `agent.memory_limit=64M` |
| The same with snapshots, clones, backups and migration | The soak test, for 200, 200 and 130 s. On ae2931e also 23 targeted fault tests, with vhost-user-blk for their recorded volumes |
| No write survives without the flushes that its guest had seen on another volume | One process on two `fast` volumes, with every pair of front ends. 64 crashes, of which 18 lost flushed writes |
| A restored disk counts only once it has the data | Two old images in turn, each with a power loss of the agent and of another server |
| An old etcd admits no second writer, and loses no snapshot or name | Rollbacks under load, with and without a rebuild; one after a parent's name had passed to another volume |
| A quota stops only its project's growth | A recorded volume waits at its quota through faults of every role. The largest excess was 2.7 MB |
| A rolling upgrade gives no guest an error | From 447f101, with a power loss after each daemon. An old agent recovers the log of a new one |
| A well-filled cluster survives a server's death | 12 servers of 1 GiB with extents of 2 MiB, which end at 88 to 90% live data |
| `--replace` can be undone, and rbd diffs apply exactly | A parent and its clones of 20 GiB, with interrupted imports; four diffs with unordered ranges |

| Commit | Acknowledged writes | Checked reads | Unclean recoveries | Longest pause in the well-filled cluster, per run |
|---|---|---|---|---|
| ae2931e | 489,512 | 191,327 | 127 | 3.9, 1.1, 1.0, 0.7 s |
| c31308f | 137,370 | 63,122 | 51 | Not run |
| 76d71dd | 347,365 | 140,242 | 75 | 0.3, 0.4 s |
| f5cd2a7 | 205,016 | 88,171 | 43 | 0.4, 0.6 s |
| 009b79d | 307,637 | 125,385 | 55 | 0.4, 0.4 s |

The largest loss was 255 MB, and the longest 1.90 s. 184 requests reached a stale writer, which answered none. The 19 reproducers of the safety faults of 0.1.0 showed no fault
on ae2931e; the one for the extent counter needed a new debugger hook, and ran on c31308f. The vhost-user client had one queue.
Not repeated: separate machines, QEMU with vhost-user-blk, libvirt, full disk images under load, the simulator, sanitizers and mutations.

### Findings

No read returned wrong data, and no saved write was lost. Reading vhost-user-blk, the offload, framing, `--replace`, rename, gathering and the discard found no fault.

1. **One stalled NBD client stopped the large requests of every volume of its agent; bounded since c31308f.** A write at a quota, a partly sent payload or an unread reply
   kept the shared overdraft for good. With `agent.memory_limit` at 16M or 64M, a neighbour's request of 1 MiB had not completed after 6 s in all six cases. With three stalled
   requests of 32 MiB, it now passes at once, but **one of 8 MiB still waits 18 to 19 s**. With the default limit nothing waited.
2. **A neighbour's garbage delayed growth; improved in 009b79d.** The longest 32 MiB write of a volume on three disks, at 54% live data, took 6.1 s on c31308f and 0.8 s on 009b79d, in one run each.
   The earlier pauses of 12 to 15 s did not recur even before that change, but the driver is a reconstruction, so the last column above does not prove their cause fixed.
3. **The first two runs of the well-filled cluster were sized wrongly,** and ended at 97 to 98% live data. Writes then waited until the load ended, for 37 s, as documented for a full cluster. Their histories pass.
