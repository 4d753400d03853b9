# Review of changed tests

A changed fault test must be as strict as before, or replace one that was wrong. This review covers the changes to existing
tests from 3621afa to 1548417 that [independent-check.md](independent-check.md) does not, and the three checks that its author
changed. It is model-labelled, and the reviewer wrote none of the changes. A verdict comes from reading unless it names a run.

## Tightened

| Test | Finding | Change |
|---|---|---|
| `StalledColumnIsCleanedThroughAgent` | The equality was wrong, because a victim below one block always goes through the agent. But 62a62c7 then raised the bound from 4 to 16 KiB to fit one schedule. On 1548417, 0 of 11.9 MB go through the agent before the stall, and 1.47 MB after it | The bound is below one block again, and compaction must have run. The test passes |
| `audit_deleted_volumes` | The exemption is right for a rolled-back disk: random runs keep no tombstone, and [repair.md](../docs/repair.md#deleted-volumes) states that such an image keeps its columns. But it also covered the server's other disk | Only the rolled-back disk is exempt. Seeds 1 to 3,000 pass, 418 of them with a rollback |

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
