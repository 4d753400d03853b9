# Review of changed tests

A changed fault test must be as strict as before, or replace one that was wrong. This review covers the changes to existing
tests from 3621afa to 1548417 that [independent-check.md](independent-check.md) does not, and the three checks that its author
changed. It is model-labelled, and the reviewer wrote none of the changes. A verdict comes from reading unless it names a run.
Each section describes the tests at its own commit. Later sections take precedence.

## Tightened

| Test | Finding | Change |
|---|---|---|
| `StalledColumnIsCleanedThroughAgent` | The equality was wrong, because a victim below one block always goes through the agent. But 62a62c7 then raised the bound from 4 to 16 KiB to fit one schedule. On 1548417, 0 of 11.9 MB go through the agent before the stall, and 1.47 MB after it | The bound is below one block again, and compaction must have run. The test passes |
| `audit_deleted_volumes` | The exemption is right for a rolled-back disk: random runs keep no tombstone, and [repair.md](../docs/internals/repair.md#deleted-volumes) states that such an image keeps its columns. But it also covered the server's other disk | Only the rolled-back disk is exempt. Seeds 1 to 3,000 pass, 418 of them with a rollback |

The first bound still depends on the schedule, since several small victims can exceed it. A counter of fallbacks by cause
would make the check exact. The rolled-back disk is exempt even for volumes that were deleted after the rollback.

## Weaker, and not changed

All three were restored later, as was the exemption for rolled-back disks: see [known-faults.md](known-faults.md#checks).

| Test | Lost strictness | What remains |
|---|---|---|
| `FREQUENT_MAINTENANCE` with `relay` | With `auto`, these tests relayed under load and fanned out otherwise. `auto` no longer relays on loopback, so forcing one mode is right. But the targeted server and disk faults that use these settings now only relay, and no fault test on real processes switches modes by backlog | Fan-out runs in two of the four random fault mixes, in the soak test, and in the fault tests with default settings. The simulator draws all three modes |
| "idle volumes shrink" in random runs | Every seed checked it. About 13% (40% of every third seed) now keep their snapshots for the server loss, and skip it, the check for endless checkpoints and `audit_deleted_volumes` | The other seeds, including 60% of those with snapshots. Garbage beside remaining snapshots has no bound in random runs |
| History checker, `ended_cleanly` | The original was wrong for an attach that reports the epoch of its own first try. The replacement accepts any unknown `recovered_attachment_id` as such a try, so a wrong id skips the checks of the epoch and of a clean end | The prefix, saved data and P3 are still checked. `test_attach_reports_recovered_epoch_although_its_agent_restarts` asserts the id. The recorder cannot see the id of a failed try |

## Accepted

| Test | Reason |
|---|---|
| `VolumeClient::expect_detach`, and `allow_end` in `Migration::detach_destination` | The original reported an end that the client had requested. Only the id in that request may end, and its reads and its prefix are still checked. The permission stays if the request fails, because it may still take effect |
| The simulated operator declares a placeholder disk lost | It is step 5 of the documented procedure, and applies only to an id that no node has |
| The simulated etcd drops late writes when it is erased | A new etcd cannot apply a request that the old one accepted. Late writes are unchanged otherwise |
| Removal of the mutation `rebuild_takes_root_size` | The table lists rules that random runs detect, and they missed this one. With the mutation applied, both `LostResizeTest` rebuild scenarios failed, so the rule is covered |
| `LongIterationsThrottleOnlyTheBusyVolume` | New in bf7f5c6 and unchanged since, on a manual clock. It has no lower bound for the busy volume; `VolumesShareThreadTimeWhateverTheirRequestSize` covers its progress |
| `RecordsTest.NamesAnInvalidField` | A column is now one string, so the error names `.columns` instead of a nested field. One case became four, and another test pins the encoding |
| `PowerLossTest`, `wait_until_unlocked` | An unbounded wait became a failure after 60 s |
| `guest_init.sh` | The verifying loop moved to `guest_blocks.sh` |
| `host_state_test`, `handshake_test`, the session and record fuzzers | They follow new types or add inputs |
| `check_model.py`, the snapshot and migration checks of both history checkers, `metadata_observer.cc` | They add checks. A history without the new operations is checked as before |

## Changes after d96a349

A model that wrote none of these changes read them, so the verdicts are model-labelled. No test was removed, and no timeout or
limit of a fault test was raised. `mutations.py --match-only` passes; nothing else was run.

| Test | Verdict |
|---|---|
| Targeted server and disk faults | Stricter: each runs with relay and with fan-out |
| Unknown `recovered_attachment_id`, in both history checkers | Stricter. It needs a generation in between and epoch 0 |
| `audit_deleted_volumes` | Stricter: rolled-back disks are not exempt. After a loss of etcd the simulated operator discards the archived ids, which a real one knows only from a backup or the rebuild's report |
| Reclamation in random runs | Stricter: every seed checks it. The allowance for snapshots is 0 in the former check, which follows their deletion |
| The simulated rebuild must be complete; moves must converge | Added checks |
| New draws for read workers and the convergence check | As strict, but every seed has a new schedule. So the three formerly failing seeds prove nothing by passing; their unit tests do |
| Soak: a partition ends after 10 s | The original was wrong, because two drivers could block each other. P6 is checked as before. **Weaker** in one point: a forced attach that needed the partition to end would pass. `test_stale_writer_is_fenced` covers that |
| Soak: faults pause for an operation of 45 s | **Weaker** for liveness: an operation need not finish under unending faults, which no promise requires. Its timeout and all checks of data are unchanged, and `fault_pause_count` shows the pauses |
| Soak: `--discard`, and placeholders declared lost | These are steps of the documented procedure. The assertion that the volume was deleted compares names, so it cannot fail for a deferred volume without a name. Discarding a live one would fail only later, in its driver |
| `MovePlanTest::apply_plans` | It holds moved members, as the controller does. The balance checks are as strict. "The plans do not end" now follows from the holds, and no longer tests that each move lowers the sum of squared fills |
| `MemoryAllocatedAheadServesWritesAndIsReleased` | As strict: exact sizes in whole segments, which are now the unit of growth |
| The simulated prefault | It only suspends and takes no memory, so no test has a prefault on a full tmpfs |
| Shards of three executables, and the ThreadSanitizer exclusion | The same tests run, and the same ones are excluded |
| Two mutations, `config_test`, `host_state_test`, `test_targets.py`, `rpc_frames.py`, the record fuzzer | They follow moved code, a message, a type, a new workload and a new decoder |
| The convergence check starts 5 s later | The original was wrong: it requires that no drain is in effect, and the controller could still see one. Its duration and rule are unchanged. The count of seeds that detect `hold_moved_members` predates the delay |
| `test_power_loss_at_limit_loses_bounded_data` with 8 disks | The original was wrong: a limit could be reached while some disks still stored every write, so `lost_write_count > 0` failed with no promise broken. The load now pauses while the stalls are injected. All assertions are unchanged. The failed run stopped at 71 MB; the age limit would explain that, but the reason was not recorded |

## Checks changed after the release check

A model that wrote none of these changes read them, so the verdicts are model-labelled. All three are accepted. The mutations were not rerun.

| Commit | Verdict |
|---|---|
| 5911bd5, the probe's flush | As strict. The original was wrong. A migration probes once, with one flush, and only that attachment may report epoch 1. Every other unknown id still needs epoch 0, and each needs a generation in between. The allowance also holds if the probe fails before its flush; that can hide one spurious epoch, but no write |
| 7cc1dff, larger disks | Every assertion is unchanged. The original was wrong: it required progress on a full cluster. Disks that are sized by their volumes grow by up to 2 MB, so those seeds have slightly less pressure on space. 2,314 of 360,000 seeds reached `cluster_full` (0.64%), against 1,330 of 205,600 before (0.65%). **Incomplete:** it omits the backup volumes ([finding 1](independent-check.md#check-after-the-last-fixes)) |
| 5698485, an undone handover | As strict for data. The original was wrong. The source must be silent until a rebuild records it as the owner, and what the handover saved stays saved. Any acknowledged write of the destination, earlier or later, and any later read is a violation; five unit tests show rejections. The product's own record triggers the reversal, so a needless one passes if the destination acknowledged no write, which loses nothing. 14 of 360,000 seeds reached it, and passed |

That reviewer wrote one further change, for seed 1080245466, and another model read it. A flush of a migration's source is also exempt
once the destination's image has been compared. It is as strict for data: the exemption records a clean end, so every operation
applied before the flush must be in that image.

## Changes after 42f157c

A model that wrote none of these changes read them, so the verdicts are model-labelled. It had proposed the last two. All are accepted. The new tests and the mutations were not run.

| Change | Verdict |
|---|---|
| 45f16b8, 20 extents for the backup volumes | Every assertion is unchanged. The original was wrong: those volumes held 14 extents that it did not count. Seeds without backups get the space too, but 1,794 of 280,000 seeds reached `cluster_full` (0.64%), the same share as before |
| `CleanerBacklogTest`, `saturate_volume` | As strict: four passes at depth 1 make the same draws, requests and waits, with the same limits |
| Two new `CleanerBacklogTest` scenarios | Added checks. They have only upper bounds on time, so they would also pass if their load stopped outrunning the cleaner |
| `WaitingReadTest`, two `AlignedBufferPoolTest` cases, the read counter of the simulated etcd | Added checks. None cancels a read during a shared refresh |
| `agent.idle_space_ratio=2` in benchmarks | No check changes. `t7-idle` keeps the default on its own cluster. The setting applies to every workload of `wide`, also those without a peer |
| 779e66c, a disk that became inactive | The original was wrong. The exemption needs the disk's own state to show it inactive directly after the listing. It hides a real gap only if the disk becomes inactive in that interval. Seed 1090005965 logs the same events up to its former violation, and passes |
| 1b595b0, deleted volumes | As strict for every volume with data. It needs a tombstone, which a deleted parent that is kept for its clones does not have. `audit_deleted_volumes` still requires that such replicas disappear. Seed 1090347852 logs the same events up to its former violation, and passes |

bb25e8a adds no test for either of its fixes.

## Changes after release 0.1.0

A model that wrote none of these changes read the differences of `tests/` from 447f101 to 0f41829, so the verdicts are model-labelled. A verdict comes from reading
unless it gives a measurement. No other reviewer has read the restorations.

### Weakened, and restored

The first two tests were not edited. The product changed under them, and they still passed.

| Test | Lost strictness | Restoration |
|---|---|---|
| The two tests of the P3 limits | They no longer reached 256 MB. With the smaller reserve, disks of 2 GiB stopped a writer at 104 MB, against 256 MB in 0.1.0. With disks of 8 GiB, the volume's headroom stopped it at 47 MB. On a loaded host the age limit could also expire while the stalls were injected, in 0.1.0 too | Disks of 8 GiB, a slack of 1 GiB, and a sync before the stalls. The power loss takes 252 MB again (0.1.0: 253 MB). No assertion changed. None requires the byte limit, because a slow host reaches the age limit first |
| `test_volume_serves_during_server_fault`, and the clones in `test_snapshot_faults.py` | One process wrote to several volumes, so the flushes of the `fast` one waited | A child process connects each recorded socket. The first test asserts that `multi_volume_client` is false |
| Rollbacks of etcd in random runs | The simulated operator restarted the controllers afterwards, which the manual does not require. That hid [a fault](independent-check.md#check-of-the-second-release) | No restart. A replaced store ends each watch once, as etcd does |
| `OldImageAnswersOnlyAfterFetchingWhatItLacks` | One peer no longer ends the catch-up, so the wait was wrong. But nothing checked that the catch-up ends | It must end once the second peer resumes |
| `ReserveLimitTest` | Disks of 8 GiB no longer allow the full limit, by design. 32 GiB left the documented threshold untested | 24 GiB, as in the changelog |

### Weaker, and accepted

| Test | Reason |
|---|---|
| `get_idle_bytes_max`, a fourth open extent | The original was wrong: compaction has a stream of its own. Only a volume that has compacted gets it |
| `check_active_servers` | It exempts a column with a member that the operator has moved. Only seeds with hardware changes move disks, and `check_health_invariant` requires there that the health is not `ok`. It now also checks revisions that a failed watch had skipped |
| Process tests with the default disks of 1 GiB | A stalled volume holds 70 MB of undurable data, against 193 MB before. The tests above cover the limit |
| `write_buffer_fuzzer`, sequence numbers below 2^47 | A higher mark with a valid checksum needs that many writes in one attachment |
| The mutation `stalled_disk_is_missing` | Added and removed within this release. Named scenarios cover the rule; random runs do not |
| `P1_migration_source`, the exemption `outdated_record` | After a rollback of etcd, a destination may open beside a source that was replaced. The exemption needs a generation below the newest, and later reads and writes are still checked. It was removed [later](#changes-after-5078e2d) |

### As strict or stricter

| Test | Reason |
|---|---|
| `CleanerBacklogTest`, `cluster_faults.py`, `test_command_line.py`, `key_rotation.cc`, `audit_disk_space`, `replica_invariant.cc`, `VolumeClient::attach_volume` | Checks that could not fail now can, or exemptions are narrower |
| `evaluate_check` and `should_check` | Each condition is the former one, now counted. An allocated sector of a block status reply was unchecked, and is now counted |
| `DiskDamage` | The next damage follows the health `ok`, and no longer an audit that no operator has. 400 seeds released a server 210 times, against 144 in 0.1.0 |
| `revert_lost_handover` | Only after a snapshot of etcd, the source's first answer decides. An acknowledged write of the destination is still a violation |
| `NeighbourTest`, disks of 8 GiB | They restore the backlog, and the test still asserts that it exceeds 16 MiB |
| `test_stored_formats.py`, version 1000 | It no longer uses the next version. `structure_test` and `records_test` do, for the only two comparisons of stored versions |
| `disk_images.py` | It skips a marker that ends at the last byte of a disk, which is a block's trailer |
| `tls_test`, `handshake_test`, `call_test`, `test_security.py`, `rpc_session_fuzzer` | They follow protocol version 2. The proxy moved to a fixture, and now also checks what the server receives. Wrong addresses, version 1 and a replayed frame are new cases |
| `ComparesWhenAnOldJoiningImageLearnsThatItIsActive` | The original expected that an unconfirmed image reports nothing to catch up, which was the fault |
| `KeepsTheHighestRootAndManifest` | The original expected success for an ignored root, which was the fault. The checks of what is kept are unchanged |
| `RunningWriterIsFencedAndResumesInANewGeneration` | The agent now resumes by itself. The test requires a generation above the rebuilt one, and checks the history as before |
| `ScrubsEveryReplicaOncePerIntervalAcrossRestarts` | It omits only the reads of the superblock by the device check. The bounds are unchanged |
| `FullClusterSnapshotTest` | A full cluster now accepts overwrites, so the setup could abort at its last snapshot. Its loop is bounded, and the later assertions are unchanged |
| `VolumeClient::follow_replaced_metadata` | It follows a migration that a snapshot of etcd continues. The checks of the data are unchanged |
| `audit_replicas` | It ignores only the new problem `no_rebuild_space`, which concerns no present replica |
| `ManifestDeltaTest`, `IdleScenario` | They wait for the later idle checkpoint, or turn off the idle volume's slot of garbage, to reach the same state. No assertion changed |
| `LostResizeTest`, `RefusesAnUnknownVersion`, `RebalancingFillsANewServerAndThenStops`, the space bound of widened volumes, archived tombstones, the generation of a rollback | They follow automatic restoration, superblock version 2 and widening. The checks of data and balance are unchanged |

## Changes after 0f41829

A model that wrote none of these changes read the differences of `tests/` from 0f41829 to 478f36e, the restorations of 4c35dc1, and some earlier changes again.
The verdicts are model-labelled, and come from reading unless they give a measurement. Those on `IdleSpaceTest` and `P1_migration_source` are more critical than the ones above.

### Weaker

| Test | Lost strictness | Proposed restoration |
|---|---|---|
| `test_log_of_all_generations_replaces_a_lost_directory`, extents of 520 blocks | The original fails on 478f36e: salvage reports a further 390,144 bytes as missing. According to f004c8b, a newly attached volume cleans them, and the manual says that cleaned data is lost with the directory. So the original's assumption is outdated. But the assertions now cover about 5 extents instead of 40, and no write that spans extents | Also run with 64 blocks, and require that each byte is right or reported as missing |
| `P1_migration_source`, the exemption `outdated_record` | It does not require a rollback of etcd, and the product's reply decides it. A destination that opens from a stale record for any other reason reports the old generation too, and is exempt. The checks of the data remain | Exempt only after a rollback |
| `IdleSpaceTest` | No assertion changed, but all three scenarios turn off `keeps_idle_garbage_slot`, which is on in production. Random runs still apply `get_idle_bytes_max` with the default | Add a case with the default, and a bound that is one slot higher |
| `WellFilledClusterIsHealthyAndRebuildsAServerWithoutAPause` | Stricter for the rebuild, which starts above 85% fill instead of 78%. Weaker before it: the write rate is lower, and the health is read 200 ms after each burst instead of at once | Also read the health before the wait |

### As strict or stricter

| Test | Reason |
|---|---|
| `test_space_exhaustion.py`, the assertion on `df` | An added check. It is loose: `writable_bytes` may be a sixth of the free bytes while a write waits |
| `ManifestDeltaTest` | The same bound on the delta. It waited 130 s instead of 20 s, because a short log waited two minutes for its checkpoint. The 20 s were restored [later](#changes-after-5078e2d) |
| `audit_replicas` | The health is `ok` exactly if there is no problem, so every other problem still fails it. Random runs cannot detect a false `no_rebuild_space`; `CapacityTest` can |
| `RebalancingFillsANewServerAndThenStops` | Width 4 is what its four usable disks gave before widening existed. No assertion changed |
| `RefusesAnUnknownVersion` | 3 is now the first unknown version of the superblock |
| `LostResizeTest` (14fc593) | It requires the right size without the operator, and checks the data as before |
| The generation of a snapshot rollback (0f41829) | The maximum differs from the record's generation only if etcd was rolled back |
| Archived tombstones (0f41829) | An archived id is a finished deletion, like a tombstone. The check uses the product's decoder |
| `libvirt_host.py` | Each test process gets 32 migration ports. No check changed |
| `ReplacedWriterConfirmsNoDeletionOfASnapshot` | The result was already discarded |
| 4c35dc1: the tests of the P3 limits | Larger disks and slack let them reach the byte limit. The sync before the stalls changes no assertion. None requires that limit, so they could stop reaching it again unnoticed |
| 4c35dc1: the recorder's socket, `ReserveLimitTest`, `OldImageAnswersOnlyAfterFetchingWhatItLacks` | Stricter: an assertion that `fast` flushes do not wait for other volumes, the same bound on smaller disks, and an assertion that the catch-up ends |

### After that review

The first two proposed restorations were made then. The original salvage test and the health check before the wait returned [later](#changes-after-5078e2d). These changes have no independent review:

- The salvage test also runs with 64 blocks, and `P1_migration_source` is exempt only after etcd was replaced.
- `EtcdCluster::send_signal` waits until a member has stopped. At a load average of 110, `LeavesASilentMember` got an answer after its SIGSTOP had been sent; that cause is inferred.
- `test_oversize_files_are_refused` read the test process's own 1.1 GB as the command's peak memory, because `ru_maxrss` is inherited. A small process now starts the command. The limit is unchanged.

## Changes with the fixes of deletions and settings

They were reviewed in the next section. The changes of `WellFilledClusterTest`, `RecordCacheTest` and `check_round_trip` were revised [later](#changes-after-5078e2d).

| Test | Change |
|---|---|
| `CounterTest.RenewsTheGenerationWithoutDisconnectingTheGuest` | It is deterministic, but passed only with its seed: at least 30 of 100 others failed. Its 50 spare extents lasted 7 ms, less than some reads of etcd, and the extents opened meanwhile left room for only two renewals. It has 450 spare extents and three times the writes, with the same assertions, and passes with all 100 |
| `HandshakeTest.RefusesWrongKeyAndWrongClusterByName` | Another cluster's refusal is now `Unavailable` |
| `IdleSpaceTest` | Its two bounds on padding also run with the default `keeps_idle_garbage_slot`, unchanged |
| `tests/formats/archive.py` | Removes the machine id from stored buffer locations. The fixture opened only on a host with the id that wrote it |
| `WellFilledClusterIsHealthyAndRebuildsAServerWithoutAPause` | Not restored. A health check right after each burst failed in one of two builds, with `no_rebuild_space` for 286 KiB. By reading, extents that a checkpoint has freed count as live until the disks receive the manifest |

### At the last merge

| Test | Change |
|---|---|
| `Migration::finish` in the simulator | Seed 3302 began a migration from a dead host between a rollback of etcd and its rebuild. The rebuilt record lists the incoming attachment as ended, from which the checker inferred a handover, and so that every acknowledged write was saved. No daemon had reported that; the lost writes were acknowledged during a partition. It now also excludes a rebuild during the migration, as `adopt_handover` does |
| `WellFilledClusterTest` | **Weaker than the test that it replaces:** a write may wait 200 ms instead of 100, and at 58% live data `no_rebuild_space` is allowed. The old test passed for its one seed, and for 3 or 4 of 24 other draws. The system was changed first, and passes 46 of 48 draws with the new bound |
| `LaneStatisticsTest` | Expects the new factor of the target latency |
| `RecordCacheTest`, a new case | Waits for the simulated watch to fail |
| `check_round_trip` of the fuzzers | Log entries and roots now have added fields, which an input may lack. The other fields must still match byte for byte. This change and that of `Migration::finish` have no independent review |

## Changes after 2fa3a42

A model that wrote none of these changes read the differences of `tests/` from 478f36e to 62c0b8d, so the verdicts are model-labelled. They come from reading unless they name a run.

### Weaker

| Test | Lost strictness | State |
|---|---|---|
| `OffloadedStreamTest`, in place of `ReceiveThreadTest` | Each piece was one repeated byte, so a misplaced or reused block within it matched | Restored with a period of 251 bytes; passes |
| `AssignmentTest` | At most two workers, instead of an exact number | Restored as exactly two; passes |
| `WellFilledClusterTest` | 200 ms per write instead of 100, raised after the new policy had failed the old limit. At 58%, `no_rebuild_space` is allowed | The 100 ms were restored [later](#changes-after-5078e2d). Full health is required at 56% with a delay between rounds, and is otherwise an expected failure (K61) |
| `OverloadPacingTest` with limited disks | These cases are new, but their limits were raised afterwards: 100 ms instead of 50, and a lag of 1.5 s instead of 1 | The original limits returned [later](#changes-after-5078e2d), as an expected failure (K63) |
| `SlowDisksLimitTheBytesInFlight` | The lower bound is 256 KiB instead of 1 MiB. The upper one is stricter | Raised to 500 KiB [later](#changes-after-5078e2d) |
| The guest test of vhost-user-blk | It sleeps for 0.5 s, and no longer confirms that a request waits | Not restored. `test_requests_in_flight_survive_restarts` asserts it |
| Named scenarios | They had two read workers, and the simulated socket imitated the receive thread. They now run without offloading | Two thirds of the random runs offload |
| `Migration::finish` | It infers no handover after a rebuild during the migration, so it then does not require every acknowledged write | Accepted: the rebuilt record proves no handover. The prefix, saved data and P3 are still checked |

### As strict or stricter

| Test | Reason |
|---|---|
| The salvage test with 64 blocks, and `P1_migration_source` | Both are stricter. The exemption was removed [later](#changes-after-5078e2d) |
| `EtcdCluster::send_signal`, `test_oversize_files_are_refused` | The originals raced, or measured the wrong process. No limit changed |
| `CounterTest` | The original's 50 spare extents could end within one read of etcd. It still crosses the limit and allows no reconnection. Three renewals are now required of three times the writes |
| `repeated_flush` in the history recorder | One further possible epoch per restart or repeated flush, only in the test that reconnects. The checks of data are unchanged. Narrowed [later](#changes-after-5078e2d) |
| `RequestGateTest`, `WorkPacerTest`, `LargeReadLimiterTest` | Their mechanisms are deleted. `WorkSchedulerTest` and `NeighbourTest` check shares, a light load, and writes beside reads |
| `SendJobTest`, `CancelledOperationsKeepBuffersUntilCompletion`, `WorkerThreadTest`, `BlockReadTest` on a worker | Sends are synchronous, and workers have neither a main task nor reads |
| `ChecksumTest` for streaming, `BlockTest`, `CompactionTest` | `WritePayloadTest` replaces the first. The others add damage and a wrong nonce |
| `LoneCommitTest`, `LoneAppendTest` | Stricter: they no longer subtract device checks |
| `P5_refusal`, `first_refused_index_`, the outage in random runs, `IdlePaddingTest`, `test_block_device.py`, `test_stored_formats.py` | Narrower exemptions, or added checks |
| `HandshakeTest` | Another cluster is still refused by name, as `Unavailable` |
| `ForcedAttachWaitsForAnOwnerThatKeepsSaving` | This verdict was wrong: its removal hid a bug (K3). It was restored [later](#changes-after-5078e2d) |
| `MemoryPoolTest`, `LaneStatisticsTest`, `SpaceUsageTest`, `DiskClientTest`, `RecordCacheTest`, `archive.py`, renamed mutations | They follow new constants, interfaces and names. `mutations.py --match-only` passed on 76d71dd |

## Changes after 5078e2d

A reviewer who wrote none of these changes read every difference in the files of `tests/`, `spec/`, `.ci/` and `scripts/` that existed at 5078e2d, up to 37a2a31.
The review is model-labelled. A verdict comes from reading unless it names a run. Files that only gained tests or helper functions, or follow a changed signature, are not listed.

### Weaker than at 5078e2d

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `WellFilledClusterTest`, health | `no_rebuild_space` at 56% with a delay between rounds was a failure, and became part of the expected failure K61. The setup may take 400 rounds instead of 80 | The restored workload without a delay shows K61, and both share the check | Not accepted, and restored by the reviewer: at 56% with a delay, any problem fails the test again. None of 24 draws had one. The 400 rounds stay; they bound only the setup, and every round is checked |
| `OverloadPacingTest`, limited disks | The volumes of one agent may differ by 40% instead of 20% before the test fails. The lag has one limit of 1.9 s, without that of 1.5 s after convergence | The original workload and limits are back, as the expected failure K63 | Not accepted for the shares, and restored as the reviewer proposed: more than 20% between the volumes of one agent fails the test again. The six committed draws pass. The lag was a sample of the same maximum, so little is lost there |
| `ABurstOverLinksWithJitterDelaysNoWrite`, now `JitterDelaysOnlyTheStartOfABurst` | A write may take 50 ms in the first 200 ms. The limit of 1 ms applies afterwards | [K34](bugs/K34-unpaced-burst.md): a burst is paced until the disks have shown their rate | A relaxed limit, accepted as the recorded cost of a required fix. The measured wait is 17 ms, so 50 ms is loose. Only a second burst must be free of delays |
| `ReserveLimitTest` | It writes 48 MiB first, with larger socket buffers | K34: the undurable limit starts at 8 MB | A changed workload, accepted: the limits are unchanged, and are reached only after a measured rate. The process tests of P3 still do not assert that they reach 256 MB, which K34 makes less likely |
| `require_complete_replicas` in random runs | The simulated operator ends every maintenance before the audit | N107: an added disk inherits its server's maintenance, which the fault does not end | Accepted; the audit is unchanged. It ends all marks, not only inherited ones, so a mark that wrongly returns is no longer noticed here |

### Restored or stricter

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `WellFilledClusterTest`, writes | 100 ms per write again, and also the workload without a delay | K33 | Restored. Full health in the other cases is an expected failure: in one run, 9 of the 12 cases without a delay showed it |
| `OverloadPacingTest` | 6 seeds, the workload with two agents, convergence in 1.5 s and the original limits | K63 | Restored for a limited link. In one run, 10 of the 12 cases with limited disks showed K63. Those with two agents have no hard limit on time |
| `ForcedAttachWaitsForAnOwnerThatKeepsSaving` | It exists again | K3 | Restored |
| `IsUsedAgainBeforeTheOtherDisksFill` | 8 MiB is an expected failure; 4 MiB stays required | K65 | As strict. The bug is listed as open |
| `WritesNeverStopWhileSpaceIsReclaimable` | The higher fill, and four further cases | N52 | Restored |
| `BusyVolumeGetsTheSpaceOfAnIdleOne` | A ratio of 1.6 instead of 1.45 | It had been lowered | Restored |
| `ManifestDeltaTest` | It waits 20 s instead of 130 s | It had been raised | Restored |
| `RecordCacheTest` | It waits 2 s, and a restoration of the simulated etcd ends its watches | A restart of etcd breaks every stream | Restored |
| `test_log_of_all_generations_replaces_a_lost_directory` | The default extents instead of 520 blocks | It had been adapted | Restored |
| `P1_migration_source` | No exemption `outdated_record` | It is not needed | Restored |
| `P4_read` for block status | Only a migration's destination may report zeros as allocated | It has no block map | Stricter. The exemption lasts beyond the handover, which is longer than needed |
| `SlowDisksLimitTheBytesInFlight` | At least 500 KiB instead of 256 KiB | The bound was needlessly low | Stricter |
| `test_requests_in_flight_survive_restarts` | A further epoch only for a sync that overlaps a restart | Every restart allowed one | Stricter |
| `FullClusterSnapshotTest` | No pass of writes may fit after a refused snapshot | An early `NoSpace` passed | Stricter |
| `check_round_trip` of the fuzzers | Added fields that are present must match | They were not compared | Stricter |
| `RecoversExactlyTheUndurableOperations` | Refused operations in every second round | K16 | Stricter |
| `rpc_message_fuzzer`, `scripts/test.sh` | Three more messages; the regression tests run too | They are new | Stricter |

### Replaced, and as strict

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `ConnectionOrderTest`, two cases | Only reads pass a waiting write, until its connection ends | K12: they required the reordering that is the bug | Accepted. The content is checked before and after |
| `test_project_at_its_quota_stops_only_its_own_growth` | It closes the waiting connection before it overwrites and trims | K12 | Accepted. It also requires that a flush waits, and that new growth still does |
| `test_damaged_backup_leaves_the_base`, `test_ceph_import.py` | A damaged pipe must leave the base, byte for byte | K8: they required an unattachable volume | Stricter |
| `test_backup_restores_after_crashes_during_export_and_apply` | The whole stream is sent, and throttled disks keep the import unfinished | K8: nothing is written before the stream is complete | Accepted. Power is still lost within the import, and the test has the two refusals that the previous one lost |
| `test_salvage.py`, a lost directory | Status 1 and its message instead of status 0 | K18 | Accepted. The checks of ranges and data are unchanged |
| `SocketSenderTest`, `ReusedMemoryTest` | No sends by reference, and no `CopiesIfNoPipeCanBeCreated`. An append's payload must now be unchanged | N7: splicing is removed | Accepted: the removed case tested removed code, and the last is stricter |
| `IdleDiskIsWrittenOncePerHour`, now `IdleDiskIsWrittenOnlyByItsChecks` | 720 blocks per hour, within one, instead of 1 | K20: every check writes | Accepted as the cost of the fix. A new case requires the detection |
| `LoneAppendTest`, `LoneCommitTest` | They omit writes to the block of the device check | K20 | Accepted. The bounds are unchanged, and the previous row bounds that block |
| `KeepsItsBufferWhenTheRecordVanishesWhileItRuns` | The attachment must remain, instead of ending | K39: it required the bug | Accepted. The checks of buffer and content are unchanged |
| `ReplacedAttachmentThatOnlyReadDoesNotResume` | A controller runs before the last attach | N76: the rollback is now noticed | Accepted, with two more assertions |
| `DetachLeavesNoMarker` | Three markers before the detach instead of two | A connection has a marker | Accepted. None may remain |
| `OnlyReplacementsThatWereNeverActiveAreDropped`, now `NoCopyStartsAndTheDeadMemberStays` | No copy may start, and the server dies 6 s later | N54: it required copies that cannot fit | Accepted. The dead member must still stay, and `CopyThatNoLongerFitsGivesItsSpaceBack` covers a dropped replacement. A death within the first 6 s is not covered |
| `VolumeClient::attach_volume` | It undoes a handover whose generation is reused after a replacement of etcd | N93: the checker was wrong | Accepted. An acknowledged write of the destination is still a violation |
| The guests of `guest.py` and `libvirt_host.py` | 8 KiB more memory | N94: QEMU's own defect under emulation | Accepted. No assertion changed |
| The mutation of the checkpoint after a recovery | It matches the new source text | That code changed | Accepted. The mutation was not run |

### The new regression tests

The skips, the suppressed exceptions and most expected failures of `tests/regression` were read as a sample. None of those has a check that cannot fail.
Only `check_promise` satisfies an expected failure, so a failure in its setup fails the test. These are weak:

- `test_recovered_epoch.py` skips one case if the attach completes before etcd is paused, so a loaded host can omit it.
- `test_restored_snapshot_and_old_image_serve_no_old_content` and `test_restored_snapshot_keeps_the_name_of_an_unreachable_volume` accept a refusal for any reason. Their later steps require the right data.
- An expected failure that is not strict, such as K61 and K63, has no bound, so it does not show if its bug gets worse.

## Changes after ae0ce1c

A model that wrote none of these changes read the differences of `tests/` and `.ci/` from ae0ce1c to 7e166f4, so the verdicts are model-labelled.
It ran the originals of the first four rows against the changed program. The other verdicts come from reading.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `test_old_backup_revives_no_stale_writer_or_member` | The second attachment must resume instead of being lost | K9: an attach stores its label, and the original fails | Accepted. The fencing, the old URI, the member and the data are still checked. `test_restore_reports_a_lost_attachment` has since restored the check of an entry in `lost_attachments` |
| `test_provisioned_settings_and_names_survive_the_loss_of_etcd` | A rebuild must keep the quota | K9: it required the bug | Stricter |
| `test_write_from_shrunk_memory_and_later_requests_have_no_effect` | `volume detach --force` | N181: a disconnected process that still runs counts as a client, and the original fails | Accepted as a cost of the fix. A forced detach saves the same writes |
| `test_old_etcd.py`, the cases with a copy of etcd | The servers cannot save etcd's revision | K1: they would detect the copy before the guards under test apply | Accepted. No assertion changed. 15 of the 16 originals that were run still pass. `test_disks_of_an_unrecorded_volume_are_not_given_up` does not: its drain finishes with no column left instead of being refused |
| The expected failures of K1, K9, K15 and N18 | They must pass. The remainders of the first three have new ones | Fixes | Stricter |
| `test_restored_guest_has_the_data_of_a_read_during_its_save[kill]` | The restored guest must not run | N3: the image lacks pages | Accepted. It was an expected failure |
| `test_copied_memory_file_is_refused_after_a_later_save` | Its expected failure is not strict | K6: the result depends on the second of the write | Accepted. A new case requires the refusal in a later second |
| `test_hot_plugged_vhost_user_disk_reconnects_after_an_agent_restart` | A guest verifies data through two restarts | N130 | Stricter for the reconnection. Its check of the connection after a save and a restore has since been restored |
| `draw_options` | Default extents from seed 10^12 | New coverage | Accepted. Lower seeds have the same draws and disk sizes |
| `space_policy_test.cc`, `vhost_user_session_fuzzer`, `tests/support` | A moved function and new parameters | New tests | No check changed |
| `test_frozen_file_system_stops_only_its_own_disk` | It must pass, on a cluster with `--no-faults` | K38: fault injection maps an undo log from the frozen file system | Accepted. The check is unchanged, and it no longer covers a development cluster with fault injection |
| `test_damage_is_still_reported_after_a_restart` | It must pass | N47 | Stricter |

### The setup of `test_restore_keeps_a_lost_disk_that_is_in_use_again`

Its setup relied on K9, a rebuild that forgets lost marks. It now removes the servers' copies of the disk records before each loss of etcd,
which gives the state under an earlier release. Its assertions are unchanged. `Archive.install()` removes those copies too, because they name
the disks that it overwrites with the fixture's, and a rebuild would wait for those.

### The setup of `test_log_of_all_generations_replaces_a_lost_directory`

The reviewer wrote this change, so the table does not cover it. The test failed once with further missing ranges. It requires that
nothing is cleaned, but each log entry of a 1 MiB write takes 33 of an extent's 64 blocks, so the garbage equals the live bytes.
Until its first write, an attachment allows only the free fraction of the disks' file system as garbage per live byte. The second
attach therefore always cleaned, and the test passed only if the second generation overwrote what was lost. With a delay of 1 s
before the writes, the original fails on a file system that is 24% free.

The first generation now fills its extents with flushed writes of 32 KiB, the disks are in `/dev/shm`, and the volume does not
become idle. The test also requires `cleaned_bytes == 0`, and its other assertions are unchanged. It passes with delays of 1 and 6 s.
The writes of the second generation still span extents, and the next test keeps the original workload.

## The libvirt service

`test_service_resumes_a_guest_whose_disks_have_changed_since_its_start` took a higher read count for a resumed guest. The service now
reads itself ([N253](bugs/N253-idle-nbd-guest-cannot-migrate.md)), so the test also waits until the domain runs.

`LibvirtHost.try_virsh` ignores SIGPIPE, which once ended `virsh migrate` after the migration had completed. Every other failure still gives an exit status.

## Changes after f6462ac

An independent reviewer (a model) read the differences of `tests/`, `src/runtime/fault` and `.ci/` from f6462ac to 1a1b821, so the verdicts are
model-labelled. It ran nothing. No limit, timeout, workload or seed of an existing test was relaxed, and `.ci/` is unchanged.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| The jitter fault | The first 4 MiB of delayed bytes do not count as queued | [N193](bugs/N193-jitter-fault-limits-tls.md) | Accepted, with a reservation. Delays and order are unchanged, and a power loss can drop more bytes. But a sender under jitter meets backpressure later, and the 4 MiB are Linux's maximum, which a new connection does not have. No real link confirmed the model |
| `OverwritesContinueDuringARepair`, now `OversizedCopies` | Its seeds 68 and 72 must pass, with four more | N161 | Stricter |
| The expected failures of K21, K38, N75, N129, K9's maintenance mark and K54's rename | They must pass. K9 and K54 have new ones for their remainders | Fixes | Stricter |
| `test_restore_keeps_a_lost_disk_that_is_in_use_again` | The servers' saved disk records are removed before each loss of etcd | K9: its setup needs a rebuild that forgets lost marks | Accepted. No assertion changed, and two new tests keep those records in the second loss |
| `Archive.install()` | It removes the same records | They name disks that the fixture replaces | Accepted. No release stored them |
| `LibvirtHost.try_virsh` | `virsh` ignores SIGPIPE | The signal ended it after a completed migration | Accepted. A failed command still has an exit status. The source of the signal is not recorded |
| `test_service_resumes_a_guest_whose_disks_have_changed_since_its_start` | It also waits until the domain runs | N253: the service's own reads raise the read count | Accepted. It no longer shows that the guest itself reads again |
| `test_restored_guest_has_the_data_of_a_read_during_its_save` | A fourth case, expected to fail | N3 | The three others are unchanged |
| The tests of a copied memory file, a hot-plugged vhost-user-blk disk and an unrecorded volume's disks | More cases and assertions | Coverage | Stricter |
| The simulator's sockets | `stop_receiving()` | N213 | No check changed. Unlike a Unix socket, it does not fail the peer's later sends |
| `VhostUserDriver`, `ApiServer`, `pause_unanswered_detach` | A larger descriptor table, new methods and a split function | New tests | No check changed |

Each new test has a check that can fail. These are weak:

- `test_migration_does_not_release_a_write_that_follows_a_lost_flush`, `test_detach_of_the_source_waits_until_the_other_volume_is_saved` and
  `test_suspended_guest_stays_paused_after_its_migration` require that nothing happens for 4 s, so a loaded host can pass them without their fixes.
- `test_paused_guest_survives_a_migration_during_which_its_agent_returns_and_ends` reaches its case through fixed delays. It also restarts the agent of a
  paused guest, at which QEMU 7.2 can abort (N62).
- `test_migrated_guest_writes_to_no_device_if_a_later_one_has_outdated_pages` fails if the test itself takes over 2 s between the starts of its two devices.
- Three tests in `test_packaged_agent.py` check only the packaged files. They do not run systemd or AppArmor.
- `test_replace_names_the_missing_member_that_it_waits_for` allows 5 s for a message that is printed every 2 s, and
  `test_interrupted_salvage_leaves_a_marked_destination` must pause the servers before a slowed salvage ends. A stalled host can fail either.
- `SmallDetachedVolumesTest` does not require that its loop runs, so it passes if health reports no writable bytes.

## Changes after 1a1b821

An independent reviewer (a model) read the differences of `tests/` from 1a1b821 to d0d683c, so the verdicts are model-labelled. It ran nothing.
No limit, timeout, workload or seed of an existing test was relaxed, but the fixture `version-2` lost cases. `.ci/`, `spec/`, `src/runtime/fault`
and `simulator-exemptions.md` are unchanged.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `test_stored_formats.py` | The file is unchanged, but `only_current_version` now selects `version-3` | [N302](bugs/N302-restart-counted-as-write.md) added that fixture | **Weaker for `version-2`**, which has 4 cases instead of 13. Its content, write buffer and metadata recovery are still checked. The nine refusals of a newer version, with their `df`, `volume list` and `disk drain --cancel`, no longer use it. Selecting `FIXTURE_PATHS[1:]` would restore them. `version-1` keeps its 4 cases |
| The simulated operator | After the faults have stopped, it ends every maintenance each 30 s while requests are pending | [N271](bugs/N271-simulated-maintenance-never-ends.md) | Accepted. A fault holds its mark for at most 8 s, and no check or timeout changed. A request that wrongly waits for a joined maintenance now passes too |
| `P6_answer`, `Guest` | The exemption `agent_clock_jump` and its unit test are removed | K17 | Stricter. Another unit test still checks the counters |
| `P4_read` | `migration_destination` ends with the first acknowledged write | [K68, K81](bugs/K68-K81-wide-exemptions.md) | Stricter |
| `wait_until_acknowledgements_stop` | It polls the status during its 3 s, and rejects four reasons | [K73](bugs/K73-limit-not-asserted.md) | Stricter. Each round can take 0.2 s and one status call longer, within an unchanged stall of 25 s. The new assertion also passes without a sample, and with a backlog as the reason |
| `ReserveLimitTest`, `SmallDetachedVolumesTest` | A recovery is checked, and the loop must run | K73, and the previous review | Stricter |
| `test_idle_clone_knows_a_move_just_before_the_outage` | It must pass | N65 | Stricter |
| `test_attached_snapshot_follows_a_sweep_without_etcd`, `test_older_etcd_keeps_a_lost_disk_that_is_in_use_again` | One more case each | N65, N119 | The earlier cases are unchanged |
| The mutation `lease_wait` | It removes the new call | K17 | Accepted. It still removes the whole wait |
| `FailingReclaimTest`, `RepairPlacementTest`, `FullClusterAttachTest`, `IncompleteTailTest`, `create_snapshots`, `create_volume_with_damaged_blocks` | Their setup is shared | New tests | No check changed |

Each new test has a check that can fail. A loaded host can fail these by chance:

- `test_end_of_a_migration_keeps_the_lost_flush_of_a_closed_client` must start `qemu-io` and complete its write within the rest of a 2 s lease after
  it pauses the servers. Otherwise either case fails with a timeout.
- `test_volume_keeps_its_charge_while_its_agent_is_down` needs the controller's answer within 2 s, twice and without a retry.
- `test_idle_clone_knows_a_move_just_before_the_outage` allows 10 s for a read that can first wait 2 s for etcd. A search allows each disk 2 s, and is repeated only after 30 s.
- `test_guest_survives_a_disconnection_during_the_handshake` expects QEMU's crash only in `resume_guest`. A crash at another time, or a hang, fails it.

These are weak:

- `test_end_of_a_migration_keeps_the_lost_flush_of_a_closed_client` requires no reply for 1.5 s, and `test_late_server_does_not_undo_the_loss_of_a_disk`
  reaches its case through two delays of 2 s. A loaded host can pass them without their fixes.
- The expected failures of N220, N253, N256, N261, N290, N318 and N324 are not strict, so either result of their promise's check passes.

As the reviewer proposed, `only_current_version` now selects `FIXTURE_PATHS[1:]`, so `version-2` has its 13 cases again.

## Changes after d0d683c

An independent reviewer (a model) read the differences of `tests/` and `.ci/` from d0d683c to 54ecf3e, so the verdicts are model-labelled. It ran nothing,
and the CI failure and the probe below are as the change's author reported them. One timeout changed, in a setup. No workload or seed changed.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `test_guest_that_is_saved_across_an_agent_restart_is_restored` | `kill_agent_with_open_request` tries up to five kills and waits 10 s for an open request after each, instead of one kill and 120 s | The setup timed out once in CI. A probe found no open request after 1 of 1,162 kills, and the guest continued after the agent's restart | Accepted. The setup was wrong: after a kill between a completion and its interrupt, only the next agent can send that interrupt. An open request is still required, the guest must continue before each retry, and the later checks are unchanged. Five misses fail the case of N32 too. An interrupt that a live agent loses just before the kill looks the same, and is now retried as well |
| `test_stored_formats.py` | `only_current_version` selects `FIXTURE_PATHS[1:]` | The previous review | Stricter. Its name no longer matches its selection |
| `.ci/run` | `test_attachments_of_volumes_and_snapshots` also runs under the sanitizers | [K78](bugs/K78-gaps-of-ci.md) | Stricter |

The three new simulation tests and `test_service_queues_no_resume_behind_a_migration` each have a check that can fail. The expected failure of N257 is strict.

These are weak:

- The expected failure of N300, `test_guest_with_an_unsaved_flush_of_a_closed_volume_is_not_restorable`, is not strict, so only its setup can fail.
- `WaitsForTheSalvageOfARenamedVolume` also passes if no reclaim ever starts, and `SingleDiskOfAFourthServerReceivesNoMoreColumnsThanOtherDisks` if no column moves.

`wait_for_lines` counts further lines, so a retry in `kill_agent_with_open_request` waits for `pass_count + 1` of them instead of one. That is stricter.

The retry now waits for one line, as the reviewer proposed.

## Changes after 3e4a602

An independent reviewer (a model) read the differences of `tests/`, `.ci/` and `scripts/` from 3e4a602 to 573beef, so the verdicts are model-labelled. It ran nothing.
One test's timing changed. No limit, workload or seed changed.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `test_guest_with_an_unsaved_flush_of_a_closed_volume_is_not_restorable` | No expected failure. Before the detach, it waits until both agents have noticed the closes | [N300](bugs/N300-restore-with-unsaved-writes.md) is partly fixed | Accepted. Its check is unchanged, and could not fail the test before. The wait excludes a real defect: a detach before the other volume's agent has noticed the close. That remains the expected failure of `test_guest_that_has_closed_the_volume_of_a_dead_agent_is_not_restorable`. A paused or slow agent has the same effect, and no test |
| `test_exit_of_the_source_does_not_release_a_write_that_follows_a_lost_flush`, `test_end_of_a_migration_keeps_the_lost_flush_of_a_closed_client` | No expected failure | N220 is fixed | Stricter |
| `test_recovery_combines_the_valid_blocks_of_damaged_replicas` | No expected failure, `assert` replaces `check_promise`, and a second case salvages the volume | N261 is fixed | Stricter. The first case keeps its steps and checks |
| The simulator's `Socket` | It numbers closes, at the first end of stream, reset or `stop_receiving` | N336 added `get_close_number` | As strict. These are the events of `has_peer_closed`, and no delay or random number changed. Its order is exact, unlike that of Linux, so only a process test shows N375 |
| `scenario_test` | 24 processes instead of 12 | Idle cores under AddressSanitizer | As strict. The same tests run, in simulated time |
| `rpc_message_fuzzer` | Two more request types | New messages | Stricter |

Each new test has a check that can fail, apart from the first item below. These are weak:

- The new expected failures of N300, N339 and N375 are not strict, so only their setup can fail.
- `check_detach_forbids_restore` ignored the exit status of the detach, so a failed detach passed. It now requires success, as the reviewer proposed.
- `test_write_does_not_use_the_room_of_a_running_flatten` passes without its fix if the flatten ends before the write, and
  `test_source_answers_flushes_after_a_handover_during_a_forwarded_read` if the read does.
- `test_new_volume_does_not_get_the_settings_of_a_deleted_one` is skipped if the deletion takes over 1.8 s.

## Changes after 573beef

An independent reviewer (a model) read the differences of `tests/` from 573beef to 0c585ee, so the verdicts are model-labelled. It ran no test.
`.ci/`, `spec/` and `scripts/` are unchanged. No test's limit, timing, workload or seed was edited.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `test_guest_that_has_closed_the_volume_of_a_dead_agent_is_not_restorable`, `test_attach_for_a_migration_is_repeatable_after_the_handover` | No expected failure | N300 is fixed, and N355 partly | Stricter |
| `check_detach_forbids_restore` | The detach must succeed | The previous review | Stricter |
| `run_agent` | It passes a valid ready descriptor | The agent closed one of its own descriptors | As strict. The fixture was wrong |
| `has_local_port` | It reads `/proc/net/tcp` by line | The previous review | As strict |
| `SalvageKeepsTheWholeLogTail`, `run_libvirt`, `EtcdGate` | A shared body, and options that are off by default | New tests | No check changed |
| The simulator's `Network` | A host can have a receive rate | [N420](bugs/N420-slow-link-of-three-servers.md) | As strict. Without one, no delay or random number changes |
| `OverloadPacingTest` | Nothing, but two fixes were written so that it keeps its random draws | Earlier versions of the fixes of [N417](bugs/N417-mixed-extent-sizes.md) and [N427](bugs/N427-rebuild-not-continued-by-new-leader.md) shifted the draws. One workload each then had a longest write of 220 and 119 ms, against the limit of 100 ms | **Not accepted as evidence for that limit.** The test is as strict as before, and both entries disclose the failures. But keeping the draws that pass has the effect of choosing a seed, and the delay was not fixed. The limit holds for the six committed draws with limited disks, not for all that the test can generate. The README's K63 covers both figures. The choice also left larger extents accepted in N417 |

Each new test has a check that can fail, and each new expected failure checks its bug's symptom outside its setup. That of N417 checks the placement, not the wasted space.
A loaded host can fail these by chance:

- `test_resuming_volume_with_a_lost_column_can_be_detached` sets `agent.recovery_timeout` to 1 s, which also limits the two attaches of its setup. `test_error_names_the_lost_column_and_the_salvage` allows 3 s.
- `test_barrier_that_an_earlier_release_has_left_delays_no_flush` needs its reply within 1.5 s, and within the rest of a 2 s lease after it pauses the servers.
- `test_enter_keeps_waiting_after_its_second_check_fails` runs a command while it holds an etcd response. If that request times out first, the flag is not reverted.
- `test_write_does_not_use_the_room_of_a_snapshot_during_a_flatten` needs its snapshot before the flatten has committed a pass. Otherwise the charge stays below the awaited value.

These are weak:

- The expected failures of N384, N400, N413, N416, N420 and N442 are not strict, so either result of their promise's check passes.
- `test_evacuation_refuses_an_agent_that_answers_a_challenge_meanwhile` and `test_forced_detach_with_an_unsaved_flush_is_not_restorable` are skipped on a slow host.
- `test_salvage_waits_for_a_combination_that_a_restart_has_interrupted` and `test_agent_that_stops_during_a_resume_leaves_a_barrier` reach their cases through fixed delays.
- `test_disconnect_behind_a_waiting_flush_closes_the_volume` also passes if `qemu-io` fails, and `test_forced_detach_with_continuous_saved_flushes_is_restorable` needs one success in five.

The same reviewer then read the differences up to 5c7be21.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `test_hot_plugged_readonly_volume_migrates` | It passed, and is now a strict expected failure | That part of the fix of [N419](bugs/N419-readonly-plugged-volume.md) caused N460, N461 and N463, and was undone | **Weaker**, and accepted: the regressions were worse, the checks remain, and the README lists the bug. Any failure of the migration satisfies the mark |
| `IsRepeatedAfterARollbackThatPrecedesItsLabel` | No expected failure, a shared setup, and a further write and recovery | N273 is fixed | Stricter |
| `StopOfTheDestinationKeepsTheEarlyFlushMarker` | A shared setup, whose source refuses a handover as busy | New tests | As strict. Its check is unchanged |

Each further new test has a check that can fail. The expected failures of N470 and N472 are strict. That of N470 checks a marker beside a mock source, not the order of the data.

After that review, the `agent.recovery_timeout` of `test_resuming_volume_with_a_lost_column_can_be_detached` was raised to 3 s, for the reason that the reviewer gave. The test had not failed, and its check is unchanged.

## Changes after 77667fd

An independent model that wrote none of these changes read the differences of `tests/`, `spec/`, `.ci/`, `scripts/` and `.clang-tidy` from 77667fd to dcf10eb,
so the verdicts are model-labelled. It ran the reproducers below and the relay tests. `spec/` only gained checks and search depth, and every mutation of the simulator still applies.

### Limits, timing, workloads and seeds

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `AgentSendsOneCopyAndMembersShareTheForwarding` | 72 single records follow its burst before the measurement | With [credits](credits.md), the burst alone gave shares of 0.74 and 0.58, against 0.67 ± 0.05 | **Weaker.** The workload was changed to pass, and the cause was not traced. The reviewer restored the burst as `MembersShareTheForwardingOfTheFirstBurst`, whose shares are the expected failure N710 |
| `OverloadPacingTest` | Nothing, but the credits' constants were chosen with its draws in view | K63 | **Not accepted as evidence for its limits**, as before. Its author saw 3 to 4 of 24 other draws fail, and 4 before the change |
| The new seeds on slow disks, `SimilarPeersTest` | They were narrowed after failures: disks of at least 5 MB/s, 13 s of idle time before a latency of 150 ms or more is used, and no relay | Lags of 2.1 to 6 s, and a member that was marked absent | **They show the 2 s bound only within that range.** The README lists the rest as N700 |
| `test_power_loss_at_limit_loses_bounded_data` with eight stalled disks | One write of 512 bytes precedes the load, and no periodic sync starts during the stalls' setup | A large first write gets no credit, so nothing was acknowledged and lost | Accepted. The setup no longer produced the loss that it requires, and the checks are unchanged. The credit now stops the writes before the byte limit, which only the case of one stalled disk asserts |
| `SeparatesMembersAfterDisksMovedToOneServer` | Its setup waits 8 s longer | N4: a disk that has moved to another host opens after `kTakeoverDelay` | Accepted. The wait grew by exactly that constant, and no check changed |
| `test_restored_guest_has_the_data_of_a_read_during_its_save` | The expected failure of N3 is enforced, but its agent returns after 5 s | On a kept connection, a save waits for the agent | Accepted. The guest must run with correct data. Without a holder, both earlier cases are unchanged |
| `test_requests_in_flight_survive_restarts` | It runs with and without a holder, and counts disconnections | Kept connections | Stricter. An open flush may close a second epoch, as it could after a reconnection. The new parameter changes the test's name, and so its seed |
| `test_snapshots_of_a_small_tenant_do_not_keep_the_disks_full`, `test_quota_limits_the_volumes_and_labels_of_a_project`, `test_volume_keeps_its_charge_while_its_agent_is_down` | Larger quotas | Their volumes' sizes must fit | Accepted. The checks are unchanged or exact |
| `LiveBytesTest`, `alert_cases.yml` | They add live and open bytes | Those were one figure | As strict. The sums and limits are unchanged |
| The simulator's seeds | One more draw: half of them run the servers' history check. Even seeds also run a guest with several volumes | New mechanisms | Accepted. The draw shifts every schedule, so `simulate_space_bound` and `simulate_joined_maintenance` may no longer reach their cases. Neither checks that it does |
| The simulated operator | It follows the reason of a deferral: it declares a damaged server's disk lost, or discards an unconfirmed creation | N426 | Accepted. It gives up nothing that a check requires |
| The simulator's cluster | It knows a server's open disks while that server waits for others | Those disks already serve | As strict |
| Process tests | Twelve files keep a real disk. The others run on tmpfs, with more workers | The duration of CI | Accepted, with a cost: tmpfs syncs at once, so those tests meet fewer slow writes |
| `.ci/run` | Concurrent stages, and unity builds for the sanitizers and clang-tidy | The duration of CI | Accepted. A first version dropped `bugprone-suspicious-include`, which was restored. Both clang-tidy presets contain every source. The fuzzers' 15 s now share the cores with another stage |

### Deleted mechanisms

| Removed tests | Their promise | Replacement | Verdict |
|---|---|---|---|
| `QuotaSharesTest`, `ChargeLimitTest`, `test_quota_room.py`, `test_quota_operations.py`, 11 tests of `test_tenant_limits.py`, `RollbackWithoutRoomInTheQuotaSucceedsOnlyIfItAddsNoData` | A quota holds under races, and without a controller or an agent. Nothing waits below it | `test_provisioned_quota.py`, `ProjectQuotaTest`, `RandomProjectQuotaTest` | Accepted. The promise is now about provisioned size, and is checked exactly. The two tests of N79 are enforced, but hold trivially |
| Counts of marker files in `EarlierSourceTest` and `DetachLeavesNoMarker` | An earlier release's source keeps the order. Nothing leaks | Refusals of a second volume in `fast` mode, `DetachFreesTheSlot` | Accepted |
| Checks in `CrossVolumeTest` and `test_closed_volume_gaps.py` that a flush waits | No write survives without an earlier flush | The dependent write must wait, or the guest must not be restorable | Accepted. They check the promise instead of the mechanism |
| `test_fast_flush_does_not_wait_for_the_disks`, `test_disconnection_ends_the_wait`, `test_forced_detach_with_continuous_saved_flushes_is_restorable` | A forwarded flush is early. A reconnection ends a loss. A forced detach can be restorable | The first two now require the opposite, and the third detaches after the client has left | Accepted. The design withdraws all three for safety. So `test_forced_detach_with_an_unsaved_flush_is_not_restorable` now passes with a saved flush too |
| The case `upgrade` of `test_idle_client_keeps_its_connection_slot`, `test_barrier_that_an_earlier_release_has_left_delays_no_flush` | An earlier release's markers keep their meaning | `MarkerConversionTest` | Accepted. A lone `writer` marker had lost its test, and got one at the reviewer's request |
| `RpcVersionTrackerTest`, four tests of `Version1Test`, three of `test_old_etcd.py`, `WaitsUntilEveryAgentIsUpgraded` | Daemons of 0.1.0 can join during an upgrade, and only then | `Version1Test`, `RpcVersionKeyTest`, `test_rpc_version.py` | Accepted. K27 withdraws the first half, and the second is still checked |

### Expected failures

Those of K1, K27, K52, K61, N18, N222, N318, N324, N355, N362, N384, N420, N426, N434 and N438 are enforced, with checks that are at least as strict. These changed more:

| Bug | What changed | Verdict |
|---|---|---|
| K6 | Enforced. A valid copy of a memory file must keep its modification time to be restored | Accepted. The fix refuses what it cannot prove |
| K7 | The attach is refused, not the import | Accepted. Damaged data still reaches no client |
| K9 | The test required a detach to succeed without any server. Now two servers save it, or it is refused | Accepted. Both outcomes have a test |
| K13 | The two processes declare their guest | Accepted. Undeclared processes remain a documented limit |
| N257, N413 | Tests with real libvirt replace a mock, and a demand that the second QEMU never starts | Accepted. They check that the guest runs on one host, and that the volume stays |
| N364 | The old attachment refuses the new guest, which is restorable on a new one | Accepted |
| N32, N62, N256, N253 | **Still expected failures** without a holder, or for N253 after a crash of the agent | The enforced tests cover only kept connections |

Tests that restart an agent and do not call `kill_holders` now keep their vhost-user connections, so fewer of them exercise QEMU's reconnection.
Those that need a closed connection now call it, and keep their checks.
`FlushInAdmissionQueueIsOrderedIfSecondVolumeArrives` passes without a waiting write if the flush is already saved.

### Reproducers

The 189 reproducers of the losses, wrong answers and earlier bugs ran once, on tmpfs, with the build that introduced the credits (0f90153). 180 held, and none showed its bug.
That of K52 with 100 volumes has little margin: its longest pause was 4.7 s against a limit of 5 s, and 7.0 s in a run of an unfinished version on a loaded host.
The lag stayed below 1.5 s in both. The other nine cannot finish their setup any more, and are obsolete by design:

| Bug | Premise that is gone | Replacement | The reviewer's variant |
|---|---|---|---|
| N22, N75 (three), N90 (one of two) | Daemons of 0.1.0 run beside this release (K27) | `test_rpc_version.py`, `Version1Test`, `test_rolling_upgrade.py` | That of N90 holds with daemons of 77667fd |
| N21 (one of three) | 16 volumes of 1 MiB fit a quota of 1 MiB | `test_changes_of_a_project_are_paced_after_a_burst` | It holds with a quota of 1 GiB. The other two now create one volume, and also hold with 600 MiB |
| N25 (one of two) | The destination admits a second volume while the source cannot save its flushes | `test_destination_refuses_a_client_that_it_cannot_record`, `MigratedClientWaitsForEarlyFlushesOfTheSource` | It holds if it accepts the refusal |
| N32 | QEMU answers `stop` while the agent is down | `test_guest_that_is_saved_across_an_outage_is_restored` | It holds if the agent returns during `stop` |
| K7 | A supplied rbd diff can be attached at once | `test_supplied_diffs_are_unusable_until_the_digest_matches`, `test_rbd_import_continues_only_the_same_image` | None. The refused attach is the fix |

### Changes after dcf10eb

An independent model that wrote none of these changes read them and the code that they test. It ran nothing.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| The simulator's `check_space` | A volume with snapshots may use one more extent per column | Seed 2928 used 14 slots against a bound of 13.8 | Accepted: the bound was wrong. A sweep appends to the `ColdTier::Old` stream, which has its own open extent in each column and which the bound omitted. The allowance also applies if no sweep has run, because the status does not report sweeps. The bound without snapshots, which found N374, is unchanged |
| `test_holder_disconnects_after_the_outage_timeout` | It waits for the holder's log line | The logger is asynchronous | As strict. The count must still be 1, and `count_log_lines` has no other caller |
| `simulate_resumed_source` | New | N720 | Accepted. It does not check that seed 308 still reaches its case |
| `DeclaredGuestMigrationTest`, `cancellation.pml` with `GROUP` | New. No existing test or scenario changed | N692 | Accepted, but **the model is stronger than the code**. It keeps the dependency until the second process exits. After the first process has exited, the code keeps it only while another is a member of one of the group's slots |

## Changes after 4d778ca

The reviewer is a model that wrote none of these changes. It read them and ran some tests under other values of `FIRN_SCENARIO_SEED`. It ran no mutation and no Spin model.

### Weakened, and restored

| Test | Finding | Change |
|---|---|---|
| `SmallDetachedVolumesTest.WritesContinueWhileHealthShowsWritableBytes` | Its volumes grew from 2 to 6 MiB, because the small ones now reach the limit of columns first. On 99f2255, one of 20 seeds also stalled with 20 MB writable | It runs both sizes. With the space ledger, that seed passes |
| Tests that wrote zeros as their data | Their text was unchanged, but since N523 they tested zeroings. So two tests of unreadable ranges no longer overwrote with data | Nonzero payloads in six files |
| `test_full_volume_recovers_and_is_emptied_by_discard` | To save ten minutes, its disks are slow only near the end. At 400 ms they get no credit, so no acknowledged write was unsaved when they filled | A case with 20 ms, and a check that the slow phase writes. It does not measure the unsaved bytes |
| `test_sweep_stays_within_the_memory_limit` (N290) | Once enforced, it would pass if no sweep began within 5 s | It waits for the checkpoint after the scan |

### Limits, timing and workloads

| Test | What changed | Verdict |
|---|---|---|
| `RollbacksThatFreeNothingTakeNoSpace` | The bound is the start of the reserve instead of one more slot, and it waits 12 s instead of 10 | Accepted, slightly weaker. It first checks that the disk is within 256 KiB of its reserve. At 10 s, 10 of 20 seeds failed, because accounts that had not expired lowered the bound. At 12 s, 40 of 40 pass |
| The controller's `RandomFaultTest` | A move may run for 1 s more, and `disk_unreliable` may remain | Accepted. Three members must still be active at 60 s, and any other problem fails. The 1 s fits one schedule |
| `CorruptEntriesAreReportedAndRewritten` | Its setup waits 20 ms for the last entry | As strict. 20 of 20 seeds pass |
| `RepeatsOnlyAnIdenticalCreation` | Unchanged, but `kMarkAttemptCount` rose from 3 to 8 after it failed | Accepted. Any schedule gains from it |
| `RenewedSweepTest` | New. It failed with generations of 20 extents, and has 40 | Accepted. [N272](bugs/N272-sweep-outlasts-simulated-generation.md) records that limit. The test does not check that a renewal happens |
| `AHungDiskIsDroppedAfterFourSeconds` | Unchanged | 4 of 20 seeds failed on 99f2255, and none of 40 with the fixes of N840 to N843 |
| `OverloadPacingTest` | Two agents have limits too. Lag, shares and utilization have tighter ones | Stricter. 50 ms and 95% remain an expected failure |
| The seeds on slow disks, `SimultaneousCleanersOnAFullClusterFinish` | Disks from 1 MB/s and 3 s of notice; larger victims on slower disks | Stricter, and both found bugs. The second's setup may take 10 s instead of 1 |
| Fillers, `MoveTest`, `RequestTest`, `CatchUpTest`, `DrainMeterTest`, two tests of open extents | Sizes follow the chunks, the pools and the pacer's target | As strict. Those of open extents asserted the waste, and now bound it |
| `pause_processes`, two tests that select an agent | They wait until a process has stopped, and reach the same race by another request | As strict |

### Changed behaviour

| Test | What changed | Verdict |
|---|---|---|
| Seven lease tests of `DiskHostTest`, `disk_host.pml` | A disk passes to another host only after a release | Stricter: a paused, unreachable or crashed host keeps its disk, and the model has three hosts and no timing assumption. After a release by mistake, no lease stops the old host; a test requires it to fail the disk within 7 s |
| `EarlierSourceTest` | The source is 77667fd instead of 5078e2d, and a write waits instead of being refused | Accepted. It checks the order itself, in more cases |
| `LaterGuestIsIndependent*`, `cancellation.pml` | The later guest is independent only after a detach | Accepted: it waits in more cases, which a new test requires. The model now matches the code |
| `CreatesAsSoonAsASecondServerIsBack`, the test of N452 | Two domains suffice. The detach needs `--discard-writes` | Accepted. Both refusals are tested |
| `SurvivorTest`, `test_double_faults.py`, `survivor.pml` | A copy from one member waits for a second member or `declare-lost` | Accepted: its automatic promotion lost a write (N860), and the model had assumed that case away. **No test salvages that copy after the loss of its source**, which [repair.md](../docs/internals/repair.md#one-working-member) promises |
| The simulated operator | It releases moved disks, and cancels automatic drains | Accepted. The final audit then needs no such drain to finish; `UnreliableDiskTest` covers that |

The expected failures of K35, K36, K43, K65, N197, N203, N363 and N402 are enforced with their workloads and limits.
No random fault keeps two members of a column down for good, so only scenarios cover a single survivor.

**The operator deletes an unfinished clone (b8c3373, [N844](bugs/N844-unfinished-clone-blocks-a-discard.md)): accepted** by a model that did not write the change, and ran nothing.
It hides no loss: a clone confirmed before the rollback is exempt, a later one is not `creating`, and one that a guest attaches during the deletion stays in the audit. Liveness now allows one more manual step, an ordinary deletion, within the same 4 min.
The refusal is right, since a `creating` record may be outdated; `check_deletion_allowed` refuses the deletion until the disks confirm that the clone is unused.
Open: the error also advises deleting a `ready` clone, without a warning of data loss; `operations.md` lacks the step; no directed test or counter covers it.

## Changes after 0d25320

This covers 0d25320 to 6148835, and the earlier 1bb4947, 221fa88, 55b9c2b, 67e4051 and 4d778ca. The reviewer is a model that wrote none of them.
It read them, checked that each mutation of the table still matches the source, and ran no test, mutation or model. Each new test asserts its subject.

### Weaker

| Test | Finding | State |
|---|---|---|
| All random seeds | Their text was unchanged, but `entry_delay` has another meaning since fcadc52. An entry stayed open for at most 11 ms instead of 50, and no seed had the default of 16 ms | Restored: seeds also draw 16 and 50 ms |
| `ACopyJobChangesNoMemoryAfterTheProcessorHasEnded` | Deleted with the copy job. `ReadWorkersTest` revokes an output itself, so no test required that the cancellation of a read does so | Restored by `ACancelledReadChangesNoMemory`, which fails without the revocation in its author's run |
| `test_standby_that_a_slow_transfer_has_filled_is_promoted` | It gained the assertion that fails without the fix, but lost the 8 s in which the writes in flight take the last space | Restored: it has both |

### Accepted

| Test | What changed | Verdict |
|---|---|---|
| `stream_offload_test.cc`, `DetachedStreamOutlivesItsNetwork` | Deleted with the migration of streams | Ported. `SendJobTest` has the order of bytes, the lifetime of buffers and the choice of thread. `test_kept_connections.py` has the suspension within a request and under load. Receiving ahead and the assignment to workers no longer exist |
| The simulator's sockets and workers | Send jobs and read workers replace moved streams | As strict: the same delays, in two thirds of the seeds each, through the production `SendQueue` |
| The fault `disable_two_members` | New, so seeds draw differently | Stricter. Random runs now cover a single survivor |
| `OneOfTwoActiveMembersIsCopied` | It kills the second server instead of stalling its disk | Accepted: that disk is now a witness, which `WitnessTest` covers. The fixture moved unchanged |
| `RebuildCompletesIfTheActiveMembersDiffer`, `RenewedSweepTest`, the copy's test in `SpaceLedgerTest`, `test_rolling_upgrade.py` | An expected failure is enforced; more cases; an exact bound | Stricter |
| `FullClusterCheckpointTest` | Its setup also fills the last chunks | The test was wrong: in 9 of 70 draws the disks were not full. The assertions are unchanged |
| `IncompleteTailTest`, `HealthEvaluationTest` | The former `entry_delay`; disks with a capacity | As strict. Both keep the state that the assertions assume |
| `guest/order.pml` | Each cut is fixed at its hold, which can expire or end in a crash | Stricter: more behaviours, the same property, and two more mutations |
| `test_api.py`, `alert_cases.yml`, the fuzzers, the mutation of a snapshot's drain | New operations, messages and signatures | As strict. A reader's `getMirror` expects 404, because the volume has no mirror |
| `test_demotion_without_other_site_can_be_undone`, `mirror_roles.pml` | Undoing a demotion asks the other site ([N991](bugs/N991-promotion-trusts-old-role.md)) | Accepted. The test also requires the refusal without `--force` |
| `mirror_transfer.pml` | One mutation replaces the two of the recorded progress ([N990](bugs/N990-mirror-resumes-at-stale-position.md)) | Stricter: the progress is never cleared, and the properties are the same |
| `test_monitoring.py`, the seeds on slow disks | Alerts use `firn_problem_subject`; disks of 45 MB/s too | As strict. The new series is exempt from the query of a healthy cluster, and has its own assertion |
| `FleetOverloadTest`, `RebuildLoadTest` | New | The first enforces the age limit and a utilization of 80%. The second enforces 50 ms only with an `entry_delay` of 1 ms, which is not the default. Their other goals are expected failures that may also pass |
| `ClockJumpOfTheSuccessorDoesNotShortenIt`, `UnrecordedWriterCausesALeaseWait`, `test_recovered_epoch.py`, the mutation `lease_wait` | The lease wait counts from the earlier writer's last request | As strict: the same lower bounds, from that request. `LeaseWaitTest` adds jumps of the servers' clocks and their restarts |
| `.ci/run`, the migration ports, the text fuzzer's sources | Stages overlap differently; signals are reset by `env` | As strict. A run still passes only if every stage has passed |

### Reproducers whose setup no longer applies

These scripts are not in the repository. Their testers ran adapted copies, and the reviewer read the differences.

| Bug | Verdict |
|---|---|
| N21, N25, N32, K7 | Accepted. A larger quota, a refusal at the second connection, a restart on a timer and a refused attach keep each promise |
| N22, N75 | Obsolete: they need 0.1.0, which cannot communicate with this release. Other scripts for 0.1.0 ran against 77667fd, and show nothing about it |
| N531 | The copy no longer fills the tmpfs, and ran before idle buffers kept 32 MiB. Only `LightWriterReturnsItsBufferToAFullFileSystem` covers the promise |
| N522 with a restart | Accepted for the number of TRIM commands. The commit rate fell to a fifth in one of three runs on a busy machine, which was not traced |

`AHungDiskIsDroppedAfterFourSeconds` is unchanged, but exceeds its limit in 7 of 120 draws. In the traced one, it counted from the stall, and the product from the first unanswered request.

## Changes after 6148835

This covers 6148835 to ccb164b, in which only e1c9240 changes a test, and nothing changes `spec/` or `.ci/`. The reviewer is a model that did not write the change.

`test_replace_names_the_missing_member_that_it_waits_for`: **accepted, at least as strict.** It keeps its assertions and also requires that the command still runs after 5 s. An absent member blocks the move without a race.

The test's new comment, that a move does not wait for an active member, is wrong in general: `MoveScheduler::is_movable` also requires every member to be `Healthy`.
In one run of each version both passed, and the old one still waited after 5 s, with three active members and no move. This test no longer covers that case.

The CI failure was not reproduced. Its probable cause, from reading: `disk list` reports `missing` before the controller's next probe (every 0.5 s) fails, and a move can start in that interval.
That is no product defect: the move copies from a working member, and the result equals a failure of the member just after the replacement.

After that review, its author restored the original scenario of that test. It differs from 0d25320 only by a wait until the controller has seen the failure, and by the added assertion. That last edit has no review of its own.

## Changes after ccb164b

This covers ccb164b to 282f823. The reviewer is a model that wrote none of the changes, so the verdicts are model-labelled. It read them, checked that each mutation still matches the source,
and ran [the reproducers](check-of-bug-scripts.md). It ran no test of the repository, mutation or model. Each new test asserts its subject.

Every commit since 77667fd that changes `tests/`, `spec/` or `.ci/` now lies in a reviewed range. The reviewer compared the ranges with the history, and did not read the earlier ones again.

### Weaker, and accepted

| Test | What changed | Verdict |
|---|---|---|
| `DetachedGarbageTest.IsCleanedAfterItsAttachmentWasLost` | It writes until a checkpoint has followed the trims, after a fresh draw failed without one | The workload was changed to pass. The failing case is the expected failure `LogTailGarbageTest`, and [N1020](bugs/N1020-log-tail-garbage.md) is a known issue. It costs space, and no data |
| `is_cleaned_on_servers`, in two tests of `CleaningModeTest` | The agent may move under 16 KiB instead of under one block | The old bound was wrong: it applied the limit of one victim to their sum, and a fresh draw had three. The new one misses a fragment of 4 to 16 KiB. It equals the lower bound of `CorruptMemberFallsBackToAgent` |
| Ten mutations | A named test must detect each, instead of one of the first seeds | The table now shows that a test enforces these rules, and no longer that random runs reach them. Each test must pass without its mutation, and a filter that matches nothing counts as not detected |
| `test_another_domain_starts_with_a_volume_that_was_unplugged_and_detached` | Its wait tolerates a failed `domblklist` | libvirt 11 blocks that call. The timeout and the final assertions are unchanged |

### As strict or stricter

| Test | What changed | Verdict |
|---|---|---|
| `test_replace_names_the_missing_member_that_it_waits_for` (8638fd1) | The edit that had no review | Stricter than at 0d25320: the same scenario, a wait for its precondition, and one more assertion |
| `AHungDiskIsDroppedAfterFourSeconds` | The stall begins while no write is pending | The test was wrong: the timeout counts from the first unanswered request. The limit of 4.5 s is unchanged. A stall during a write is no longer among its cases |
| `FullClusterCheckpointTest` | Its setup queues 32 more writes, and asserts that a disk is full | Stricter |
| `PreemptedCleaningTest.SalvageIsNotFenced` | It checks the generation at the salvage's end, and expects one more claim later | That claim is the fix of K54. It also verifies the content |
| `test_flatten_waits_until_the_directories_fit` | Its snapshots differ in every section | Shared sections would fit, and remove its precondition. The assertions are unchanged |
| `IdlePaddingTest` | 1.4 times the live bytes instead of 1.5 | Stricter |
| The expected failures of K15, K44, K54, N115, N416, N417 and N419 | Enforced, with their workloads and timeouts | Stricter. The remainder of K44 has a new expected failure |
| The expected failures of N62, N113, N253 and N256 | Enforced with QEMU 10 and libvirt 11 | Unchanged with QEMU 7.2 and libvirt 9. With QEMU 10, the tests of a silent device require a working one |
| The tests of the libvirt hook and service | They intercept or mock the binding instead of `virsh` | The same delays, failures and assertions. In `test_migration_fails_while_a_resume_is_pending`, the resume now ends with the killed service, so none arrives late; the block must still hold |
| `test_memory_file_from_a_pipe_is_refused` | The pipe stays open. libvirt 11 refuses before the hook | As strict with libvirt 9 |
| `test_libvirt_guest_stays_on_its_source_if_the_migration_lost_pages`, `guest_mapping.sh` | A delayed service; two more steps | Stricter |
| `mirror_transfer.pml` | A delayed deletion, and two more mutations. One that had the name of another is renamed | Stricter: that mutation had never run |
| `test_stored_formats.py`, `generate.py` | A sixth fixture, with mirrors and larger disks | Stricter. The earlier fixtures are unchanged |
| `.ci/run` | A stage with the backports, and a check of links | Stricter. Without root privileges, that stage passes without running |
| `mutation_table.py`, `checkpoint_cost_test.cc`, `ForkedMembershipTest`, `libvirt_host.py` | Moved code, a shared setup, reserved ports | As strict |

Two new tests show nothing in CI on some hosts: those of large sectors and of I/O wait are skipped before Linux 6.15. `FullRebuildTest` runs only on request.
The new `VictimsOfASaturatedDiskDoNotDelayThoseOfOtherColumns` failed with the seeds 950011 and 950020 in another model's run. Nobody traced that.

### The product's changes

The reviewer also read the changes of `src/` and `packaging/` from 839fc6e to 282f823 for lost data and wrong answers, and found none.
It compared the three splits (the record writer, the rebuild, the repairer and its scheduler) with their originals statement by statement, with a script.

## Cancelling a late drain in `check_widened` (86bf8a7)

A model's review, from the code and the log of seed 11029266. It ran no test.

**Accepted: the failure was a fault of the checker.** It expected a volume to span all disks while the controller had drained one as unreliable, and a draining disk accepts no new columns.
The assertion and the timeout are unchanged. The check is slightly less strict: it cancels automatic drains at every attempt, so an unjustified drain during this wait no longer fails it. The wait for complete replicas already does the same.

**Open: a probable minor race in the product, which this change hides.** The log has two drains of the same disk, at 9.98 s and 10.53 s, with no new outage between them.
`UnreliableDiskDrainer` promises a whole new window after a cancelled drain, but clears the outages only if a sample sees `draining`. A drain that is cancelled before that sample is therefore repeated.
The log does not show the cancellation, so the second message could also be a no-op caused by a stale cached record. No data is at risk. A test that cancels within one `probe_interval` would decide it.

## Changes from a6a2dc52 to 29d2f0ef

By an independent reviewer (a model), who wrote none of the changes and built nothing. A verdict comes from reading unless it names a run. Runs used the executable of 368bfc38.

### Not accepted

| Test | Finding | What would restore it |
|---|---|---|
| `test_refused_status_does_not_hide_a_restored_snapshot` | It now makes the state files unwritable just before the last start. Since the second fix of [N502](bugs/N502-refused-etcd-status.md), that alone refuses the attach: a control with a copy of etcd and no refusal of `Status` was also refused. No test now requires a majority for `RestoreState::Unknown` | A case in which the members confirm and no majority does. Removing the files instead does not give one on three servers: that run served old content, like a copy, because no running server had a history left |
| `ShowsTheFullCreditOfDisksWithAModerateLatency` | Not as a test of the same behaviour. The burst fell from 1,536 to 448 KiB, which fits the initial 512 KiB of [N1102](bugs/N1102-burst-after-idle-slowdown.md). The old size is obsolete, and the new assertion on one disk's grant is exact. But a writer that ignores the rest of that grant would pass | Repaired: a second burst of 48 writes follows once the first is stored, with the same latency limit |

### Weaker, and accepted

| Test or promise | What changed | Verdict |
|---|---|---|
| `BoundsUndurableBytesAndResumesUnaided`, `BoundsUndurableAgeWhileAllDisksStall`, `KillLosesNoAcknowledgedWrite`, `ForcedAttachWaitsForAnOwnerThatKeepsSaving` | They call `raise_credit()` first | The workload changed, because an idle volume no longer has the credit that their preconditions need. Their bounds are unchanged. They no longer show that a stall from idle is hidden, which is the recorded cost of N1102 |
| `DiskLossTest.CountsNoSilentMember` | With two of three servers down, it expects a refusal instead of success | The old answer was unsafe (N1101), and the cost is in the changelog. The final success now has a responding server1, so it no longer shows that two silent members can be declared lost |
| The two tests of a deleted project's token on an older etcd | The kept token reads its project instead of the volumes, and needs a majority | Costs of N1160 and N18. The deleted token's assertions are unchanged, and a new test adds a server that missed the deletion |
| `test_etcd_with_authentication_works_with_a_user_that_has_only_the_prefix` | `disk list` replaces the first `volume list` | Both read etcd with the credentials. But the old line held for users: a new cluster now refuses `volume list` until a server has started (N1160) |
| `audit_replicas` | It accepts `disk_read_errors` | Only if every named disk has had at least three injected read failures. Their age is not checked, so a report that never expires would pass this audit |
| `guest_mapping.sh` | The copy precedes the pause, and a lost device must fail reads instead of disappearing | The old order could deadlock the script, and `sync` still spans the kill. The old assertion required the bug N1152. A new wait requires that `unmap` removes every device |
| `docs/guarantees.md`, the age limit | "Suddenly slow down" became "slow down abruptly under load, or begin to take over 250 ms per operation" | Narrower for idle disks. The 250 ms clause does not say "suddenly", so it can be read to exempt a gradual slowdown, which P3 covers. It describes the open remainder of N1102, and is no fix |
| `docs/limits.md` | A new limit of 16,384 columns per disk. The row about a fenced writer and two lost disks is gone, with its advice to wipe them | The remainder of N1100 is still open, and is listed only among the known issues |

### Tightened

Both tests pass.

| Test | Change |
|---|---|
| `test_project_at_its_quota_stops_only_its_own_growth` | The detach before a move is right (N1151), but the content was no longer read through the attachment that wrote it. It now is, as well as after the move |
| `test_older_etcd_refuses_the_token_of_a_deleted_project_before_a_rebuild` | The kept token's list of volumes had lost its assertion. It must be 503 |

### As strict or stricter

| Test | Verdict |
|---|---|
| The slow-disk seeds | Stricter: only disks above 250 ms get the notice, instead of those from 150 ms or below 5 MB/s, and 30% of the seeds have no further idle time. Tiny writes and zeros are new, and take 44% of the seeds from the earlier load. The remainder is an expected failure. A seed now draws another run |
| `check_loss_bounds`, P3 | Stricter: zeros and trims count |
| `volume list` in `test_metadata_recovery.py`, `ResolvesAnUnknownOutcomeByReading` | The empty list was the bug N1160. The command refuses only an empty list, so the refusal still shows that nothing was restored |
| `test_copy_that_no_revision_exposes_and_old_image_serve_no_old_content` | It removes the saved revisions instead of making them unwritable, which would now refuse by itself |
| `test_activation_migrates_from_a_running_guest` | It replays Proxmox's lock and variable (N1179), and keeps its assertions |
| The expected failures of N3 and N113 | Every earlier enforced case remains. N113 is enforced for up to one attach |
| `mirror_roles.pml`, `check_model.py` | Two more assertions, more models and mutations. No check was removed. Two demoting sites no longer set writes aside, as `ConcurrentDemotionsSetNoWritesAside` requires of the code |
| The other fixtures, simulator settings and unit tests | New options with the earlier defaults, or new signatures. `.ci/` is unchanged |

### Testers' scripts with obsolete premises

The first three start a migration with a bare activation, which N1179 now refuses, so they prove nothing. The tests are in `tests/regression/test_proxmox_lifecycle.py`.

| Script | Replacement | Difference |
|---|---|---|
| `migration_back_uses_outdated_attachment.py` (N1180) | `test_vm_migrates_back_after_a_failed_deactivation` | It omits the deactivation instead of restarting the source's agent, so a restart is not covered. It does not accept a refusal |
| `activation_on_destination_hangs.py` (N1203) | `test_vm_restarts_after_the_source_of_its_migration_has_died` | It adds a third node, and does not accept a refusal. No client has connected to the destination before |
| `proxmox_failed_migration.py` (N1204) | `test_failed_migration_ends_when_its_qemu_has_exited` | An NBD client that stays for 2 s replaces QEMU |
| `proxmox_second_connection.py` (N1206) | `test_cloud_init_and_tpm_state_are_opened_twice` | Only the script's TPM half is obsolete: no VM configuration names its disk as `tpmstate0` |

### Repairs after this review

The next section reviews the changes of tests. It does not cover the documentation.

| Test | Change |
|---|---|
| `test_refused_status_does_not_hide_a_restored_snapshot` | Six servers, of which only the two responding members run, without their saved history. They confirm, and no majority does. Its control, a copy of etcd without the refusal of `Status`, is now a second case and is served. Both pass; no build without the guard was run. The earlier case remains as `test_unwritable_state_files_do_not_hide_a_restored_snapshot` |
| `test_service_queues_no_resume_behind_a_migration` | It replaces `open_domain_for_monitor()`, which the resume uses since N301. No race: only the case without a migration sends a resume. The assertion is unchanged |
| The guests of `test_mapping.py` | They repeat a command that reports a change which a loss of etcd could revert, as its message asks. On a saturated host, a server missed the confirmation's 3 s. Any other failure is final |
| `docs/guarantees.md`, `docs/limits.md` | The 250 ms clause says "suddenly", and the advice to wipe lost disks is back |

## Changes from 29d2f0ef to ab1c9893

By a second independent reviewer (a model), who wrote none of the changes. The verdicts come from reading; nothing was built or run. No change is refused, and no test was removed.

### The two changes that were not accepted

| Test | Verdict |
|---|---|
| `test_refused_status_does_not_hide_a_restored_snapshot` | Repaired. Two of six servers confirm, and the control must be served, so the refusal needs the majority rule. The control also uses a copy instead of a snapshot, and any failure of the attach counts as a refusal. The earlier case is only renamed |
| `ShowsTheFullCreditOfDisksWithAModerateLatency` | Repaired. The second burst has the original 1,536 KiB and the same limit of 5 ms. It follows a sync, so it is no burst from idle, which is the recorded cost of N1102 |

### Weaker, and accepted

| Test | What changed | Verdict |
|---|---|---|
| `guest_cluster.sh`, `guest_mapping_faults.sh`, `guest_systemd_steps.sh`, `test_mapping.py` | They repeat a command that reports a change which a loss of etcd could revert | The original was wrong: that error is an intended answer on a slow host, and asks for the repetition. Other failures are final, and no timeout was raised. But only the existing timeouts bound the repetitions, so these guests no longer detect a confirmation that fails intermittently without cause |

### As strict or stricter

| Test | Verdict |
|---|---|
| `test_rebuild_does_not_restore_a_volume_from_its_lost_disks` | As strict. The empty list was the bug N1160. It now requires the refusal, and that etcd has no volume record |
| `test_projects.py`, `test_project_isolation.py`, `test_initial_settings.py` | Stricter: added assertions |
| `test_service_queues_no_resume_behind_a_migration` | As strict: the mock follows the function that the resume calls, and the assertion is unchanged |
| `drain_meter_test.cc`, `vhost_user_session_fuzzer.cc`, `inputs.h` | As strict: new parameters, and a sum that also compiles without added fields |
| `archive.py` | As strict: one command releases the same disks |
| `QemuConfig.pm`, `.ci/run` | A new function of the mock with the same path, and an added check of coroutines |

## Changes after ab1c9893

By an independent reviewer (a model), who wrote none of the changes. The last commit covered is "Name the standby when an attach meets a mirror's transfer".
The verdicts come from reading; nothing was built, and only `OldServersTest` was run. `.ci/` is unchanged, and no model check, mutation or simulator exemption was weakened.

### Weaker

| Test | What changed | What restores it |
|---|---|---|
| `DrainMeterTest.DoesNotMeasureAStallWithoutABacklog` | Workload. It stalled after one entry of 200 kB, and required no limit. It now stalls after 2 s at 1 GB/s. The original case would fail: a writer with under 16 MB of recent entries is paced after 10 ms of a stall. No cost entry says so | The original case, or that cost in the journal and a scenario in which a light writer's burst meets a stall of all disks. `FaultPauseTest` bounds latency only while other columns work |
| `OldServersTest.*ExposesTheStore`, `*ToAnotherAgent` | Timing. The old servers started at the rollback, and now start 20 s later. The attach follows their start at once, and any failure of it passes | Start them at the rollback, and assert `is_restored()` before the attach. Add an expected failure for an attach on another agent that precedes the comparison |
| `OldServersTest.RunningAgentExposesTheStoreToItsOwnAttach`, the former expected failure of K1 | Timing. It no longer waits 20 s for the servers, which tests the earlier window, but a server that is not ready would pass it too. Its log shows the agent's detection | Assert `is_restored()` after the refusal |
| `Node.activate_for_migration` of the Proxmox tests | It registers the VM on the destination. Proxmox does that only after a success, and the plugin now reads that node. So `test_vm_restarts_on_the_source_after_the_destination_has_died` and the other failed migrations run with the wrong node, unless they rewrite the configuration. No assertion changed | Keep the VM's node there, and move it in the tests of a successful migration |

### As strict or stricter

| Test | Verdict |
|---|---|
| `DiskSchedulerTest.ManySmallVolumesDoNotStarveQueue` | Accepted, with the same load. A repair may take its new tenth of the device instead of twice a volume's bytes, and a new test requires that tenth. Each volume needs half of an equal share, instead of half of the repair's bytes |
| The other `DrainMeterTest` cases | Ported to the new law. A rate is kept for 1 s instead of 0.5 s, and a short backlog has a limit of over ten times its rate instead of none. Pacing now starts before the first stored entry. The scenarios of those promises, `OverloadPacingTest` and `JitterDelaysOnlyTheStartOfABurst`, are unchanged |
| `FleetOverloadTest` | Stricter, with the same draws: a lag of 1 s instead of 2 s, 90% instead of 80% of the capacity, and shares within 40%. "Grant a disk's credit to the threads that write" only adds tests |
| The expected failures of N58, N950, N1114, N1182, N1183, N1184, N1363 and N1374 | Enforced, with the same limits, workloads and seeds |
| The expected failures of N1370 and N1371 | Enforced, with more assertions. N1370 sets the file's time instead of sleeping, and its remainder is a new expected failure. N1371 puts the VM on the source, as Proxmox does |
| `replace_etcd` | As strict. For an undetectable copy only, it pauses agents and controllers and forges their tokens. Otherwise the tokens would expose the copy, and the disks' checks would go untested. `read_after_rollback_of_etcd_and_one_disk` kills those processes, so the servers' checks stay isolated too |
| `formats/generate.py` | As strict. A deleted member no longer represents a failed creation (N1114), so the record names a volume that never had the snapshot. The assertion and the older fixtures are unchanged |
| `PVE/Cluster.pm`, `INotify.pm`, `LXC.pm` | As strict, except as above: guests now have a type and a node |
| `test_transfer_does_not_resume_on_rolled_back_content` | The original was wrong: a first record may state offset 0. It waits for a later one, and keeps the bounds |
| `HealthReportsAServerThatCannotReachTheMetadataStore` | As strict: its servers run the history monitor, as real ones do. A test on real processes is added |
| The simulator's fill pool | More coverage. Seeds with send jobs draw other runs, so a pinned one may no longer reach its bug |
| `history.pml`, `removal.pml`, `check_model.py`, `mutation_table.py` | Only added variants and mutations |
| `recovery_fuzzer.cc`, `test_mapping.py`, `libvirt_host.py`, `virtio_guest.h`, `make_survivor_stale` | New handlers, scenarios and options with the earlier defaults |
| The tests of the wake-up thread and of the writer's wait | Added and reverted together with their mechanisms |

### Promises and lists of bugs

`docs/guarantees.md` is unchanged. Every bug that left the lists has a fix and an enforced test, except as follows.

| Bug | Finding |
|---|---|
| K1 | Fixed in part. An attach on another agent can still serve old content for some seconds after the running agent has reached etcd. `docs/limits.md` omits those seconds, the README omits the bug, and no expected failure shows it |
| N57 | Its pause of about a second left the list because it did not show at 13 MB/s on disks of 20 MB/s. A saturating guest was not measured, and no commit claims a fix |
| N690 | Removed without a fix or a test. Accepted: it needs an agent that is two releases old |
| N376 | Fixed for a waiting guest. A steady guest on three servers still waits 750 ms, which no list states |
| N950 | Still listed, but it no longer has the expected failure that `docs/known-issues.md` claims for it |
| N1102 | "Slightly over 2 s" became "over 2 s", after 2.5 s was measured both before and after the new pacing |

### Repairs

| Finding | Repair |
|---|---|
| `OldServersTest.*ExposesTheStore`, `*ToAnotherAgent` | The old servers start at the rollback again, and `is_restored()` is asserted before the attach. The controller's test polls it, because its rebuild ends that state within 0.1 s |
| `OldServersTest.RunningAgentExposesTheStoreToItsOwnAttach` | It asserts `is_restored()` after the refusal |
| `Node.activate_for_migration` | The VM stays on the source. Tests move it after a successful migration, or when its source has died. No assertion changed |
| K1 | The README and `docs/limits.md` state the remaining seconds. `AttachOnAnotherAgentWaitsForTheCheckOfARunningAgent` is its expected failure |
| N57, N376, N950 | The first two are listed again, and all three are among the ids without an expected failure |

A developer (a model) who wrote none of these repairs read them, and accepts them. So too `block_compression`, which closes its stderr ([N1475](bugs)): no assertion or timeout changed.
The original case of `DrainMeterTest.DoesNotMeasureAStallWithoutABacklog` is not restored, because a light writer is now paced during a stall. `StallRecoveryTest` bounds that cost ([N1441](bugs/N1441-pacing-outlasts-a-stall.md)).

`test_writes_spread_over_all_disks[equally_slow_disks-randwrite]` failed once on an overloaded machine, with a least share of 76%, and is unchanged. Its load lasts 2 s. Six further runs had 91 to 95%, three of them before these changes.
Stopping one server for 0.8 s gives 44 to 77% with either version, so a stalled process is the likely cause.

It then failed again, so its two cases on slow disks are now expected failures ([N1385](bugs/N1385-uneven-spread-on-slow-disks.md)). That weakens the test. An independent reviewer (a model) found it unjustified without a fix of the system,
and asked for a fix and a looser enforced bound. The next section judges the result.

## Changes after b6990dc1

The changes from b6990dc1 to 5c48546b were reviewed by an independent reviewer (a model), who wrote none of them, so the verdicts are model-labelled.
It built nothing. A verdict comes from reading unless it names a run. Runs had a load average of about 90 on 32 cores.

### Weaker

| Test | What changed | Verdict |
|---|---|---|
| `test_writes_spread_over_all_disks[equally_slow_disks-*]` | The two expected failures of N1385 now enforce shares of 50 to 170%, and `HighLatencyTest` enforces 75% | Accepted for an open bug, but still weaker than the original 80 to 120%. The fix is partial, and the failure under load was never reproduced. The new bound has little margin: experiments gave 44% and 163% |
| `test_largest_write_of_a_guest_with_two_disks_delays_no_neighbour` | The median read had to take under 3 ms. Now the fastest of 15 must take under a fifth of the write's time | The fixed time depended on the machine, but the replacement is not as strict: 14 reads may wait for the whole write. It failed in 6 of 6 runs without the fix, and passed in 4 of 4 with it. Requiring several fast reads would restore most of it. The rest of N1188 has no expected failure |
| `KnownJitterTest` | A tenth of the rate is enforced, and the expected failure for a fifth is no longer strict | Accepted: 3 of 14 draws miss a fifth. It uses relay, so the collapse with fan-out has no expected failure |
| `NewLeaderCreatesAVolumeWhileTwoServersAreDown` (K15) | Enforced, but it runs 10 s longer before the fault, and creates the volume a minute after the change of the leader instead of at once | Both timings changed. The fix needs a history token that follows the disks' records, so the refusal remains without one. The minute serves only the new check of `creation_blocked`, which could follow the creation |
| `PrimaryWithLongIntervalReportsADisabledStandby` | If a round falls within its 70 s, it tries once more with another interval | Accepted. The original was wrong, because the scheduled round has a random phase. A recurring round still fails it, but a single unscheduled one would pass |
| `t11-fleet-overload` | 8 volumes at depth 64 instead of 16 at depth 32 | A smaller workload with as many requests in flight. Accepted only because N1105 stays listed and T11 is reported as not measured. It is no fix, and has not been run |

### As strict or stricter

| Test | Verdict |
|---|---|
| `ConnectionOrderTest.ATrimFreesSpaceOnceTheWaitingWriteHasLostItsConnection` | Obsolete, because it required the wait that was [K12](bugs/K12-passed-write.md). `ATrimThatFreesMoreFollowsTheWaitingWrite` requires the trim to complete, and to take effect after the write |
| `ConnectionOrderTest.OnlyReadsPassAWaitingWrite` | As strict. Its trim of 8 MiB became two of the same 48 KiB, which free less than the write adds. Its assertions are unchanged, and cover the loss of the connection |
| `test_creation_waits_only_for_servers_that_the_controller_has_never_seen` | As strict, with four servers instead of six, where the refusal [remains](bugs/K15-creation-takes-a-name.md). `SilentDomainTest` covers seven, and the tests that keep a hidden volume's name are unchanged |
| `ObsoleteMemberTest.ReplacedWriterIsNotRevivedBy*` | As strict. They declare the members powered off to pass the new [refusal](bugs/N1100-replaced-writer-on-restarted-members.md), which new tests require. The expected failure stays strict |
| `SourceThatBlocksARepairIsReported` (N334) | Stricter. It finds the source among the problem's disks instead of in its message, and also requires the code, the volume and the end of the problem |
| `AgeLimitTest`, N1102 | Stricter. The case of 700 ms is enforced unchanged, and a strict expected failure has 2 s. No test covers the latencies between them, where writes are still lost ([N1650](bugs/N1650-burst-needs-four-operations.md)) |
| `MixedDiskSpeedTest` | Stricter: enforced, with 1.6 s instead of 2 s, and a second load |
| `test_mirror_progress.py`, `MirrorProgressTest` | Stricter: the former `test_known_mirrors.py` and `KnownMirrorTest`, enforced. The scenarios gain a seed, a limit of 30 s for the promotion, and a copy after the salvage |
| `MirrorReportTest::write_volumes` | The original was wrong: with some draws, its guest only trimmed empty blocks. It now writes until the content has changed |
| The expected failure of N115 | Enforced as `DistinctSnapshotsTest`, with the same load and limit, and checks of the content. The remainder has no test |
| The expected failure of N1141 | Enforced as `SmallVolumesTest`, with the same load and limit, and three more loads. One of 30 draws failed it, and that remainder has no expected failure |
| The expected failures of K12, N1020, N1104, N1109, N1112, N1185, N1186, N1212, N1214, N1215, N1481 and N1483 | Enforced, with the same limits, workloads and seeds |
| `guest_mapping_faults.sh` | As strict. Only the new scenario uses the second agent, but both emulated guests run it |
| `restart.pml` | Stricter. Members are declared lost one at a time, which includes the earlier behaviours. `check_model.py` only gains checks |
| `DeferredScrubTest`, `WideningTest` | Stricter: a variant with a restart, and a check of the report |
| `SimulatedSite`, `sim/network.cc`, `sim/disk.cc`, `etcd_gate.py`, `vhost_user.py`, `run_mirror.py`, `formats/generate.py` | Moved code and new options, with the earlier defaults. The older fixtures are unchanged |

`test_rename_keeps_the_name_of_a_volume_on_a_running_server` was an expected failure of N1635, and is now enforced, as the reviewer asked.

At the reviewer's request, the neighbour's test now requires five fast reads, K15's scenario creates its volume at once again, and the test of the zero block requires `cluster_full`.
The two tests of the quota accept a null `last_error`, and the signal has 1.4 s.

### New tests that depend on speed

Every new test asserts something. These use real time:

| Test | Dependence | Runs |
|---|---|---|
| `test_freed_memory_above_the_limit_is_released_at_once` | The memory must fall within 3 s | 5 of 5 passed |
| `test_signal_before_the_claim_leaves_the_volume_detached` | The command must notice its signal within 0.7 s, or the transfer can succeed | 4 of 4 passed |
| `test_mirror_progress.py` | Its timeout of 15 s bounded expected failures, and now bounds copies and commands that must finish | Three of its tests passed once |
| `test_mirror_beyond_the_quota_leaves_no_volume`, `*_the_volume_count_*` | They search `last_error`, which is null until the site has refused. A slow controller then causes a `TypeError` instead of a wait | Not run |
| `test_disabling_beside_a_paused_agent_leaves_no_hidden_snapshot` | Sleeps of 8 and 3 s order its events, and the space must be free within 40 s | Not run |
| `test_vhost_user_guest_moves_its_zero_block_on_a_full_cluster` | It takes a wait of 5 s for full disks, so a slow machine can pass it without them | Not run |

### After that review

`test_luks_volume_keeps_plaintext_off_the_disks` failed once in CI, within `qemu-img create`. Its message was not kept, but the same command failed 5 of 120 times without Firn: "Unable to get accurate CPU usage".
The test now derives its key with the slower RIPEMD-160, which did not fail in 200 starts. Its assertions are unchanged. This change has no independent review.
