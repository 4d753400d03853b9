# The reproducers of known bugs on release 0.2.0

Testers have written 207 reproducers, which are not in the repository. Each starts a cluster of real processes, and reports that the promise held, that the bug showed, or that its setup failed.
A model that wrote neither them nor the product ran all of them twice, so the verdicts are model-labelled. Six or seven ran at once, on 32 cores with a load average of 65 to 200.
A script that depends on a race can miss it.

**On 03cda8a, 195 held and none showed its bug. The other 12 cannot finish their setup, and are obsolete.**

| Section | Scripts | Held on 770a9e0 | Held on 03cda8a | Obsolete |
|---|---|---|---|---|
| Lost data, wrong answers and security | 14 | 14 | 14 | 0 |
| Failures | 8 | 8 | 8 | 0 |
| Space | 5 | 4 | 4 | 1 |
| Neighbours | 4 | 3 | 3 | 1 |
| Platforms | 1 | 1 | 1 | 0 |
| Earlier bugs | 175 | 163 | 165 | 10 |

The column of 770a9e0 includes a repetition of the 11 scripts that mention libvirt. The reviewer had first given the executable another name than `firn`, so the hook did not find it:
six failed their setup, one reported a bug, and two held only because the hook refused everything. With the right name, all 11 held.

## Obsolete scripts

The reviewer traced each failed setup, and ran an adapted copy on 03cda8a where one makes sense.

| Bug | Script | Premise that is gone | Enforced replacement | Adapted copy |
|---|---|---|---|---|
| N522 | `discards_starve_commits.py --restart` | A disk gets one TRIM per slot. They are merged | `AllocationTest.MergesDiscardsAndDoesNotRepeatThemAfterARestart` | Holds with a wait of 20 s instead: at most 6 TRIM commands per disk, and at least 52% of the earlier commit rate |
| N531 | `idle_buffers_keep_shared_memory_full.py` | Bursts leave the tmpfs full | `LightWriterReturnsItsBufferToAFullFileSystem` | Holds if a file takes the remaining space: the write took 64 ms |
| N21 | `api_requests_fill_etcd.py` | 16 volumes of 1 MiB fit a quota of 1 MiB | `test_changes_of_a_project_are_paced_after_a_burst` | Holds with 600 MiB. So do the other two of N21, which otherwise create only one volume |
| N25 | `failed_marker_breaks_order_after_migration.py` | The destination admits the second volume | `test_destination_refuses_a_client_that_it_cannot_record`, `MigratedClientWaitsForEarlyFlushesOfTheSource` | Holds if it accepts the refusal |
| N32 | `vhost_save_during_restart.py` | QEMU answers `stop` while the agent is down | `test_guest_that_is_saved_across_an_outage_is_restored` | Holds if the agent returns during `stop` |
| N38 | `recovered_epoch_lost_by_interrupted_attach.py` | A forced attach always waits 2 s. The lease now counts from the last request | `test_attachments_without_a_client_pass_the_recovered_epoch_on` | Holds if the first agent is paused after its claim |
| K7 | `k7_rbd_diff_of_other_image.py` | A supplied diff can be attached at once | `test_supplied_diffs_are_unusable_until_the_digest_matches`, `test_rbd_import_continues_only_the_same_image` | Holds with `volume verify`, which refuses the other image's diff and a damaged one, and accepts the right one |
| N90 | `new_command_old_agent_without_etcd.py` | Daemons of 447f101 run beside this release (K27) | `test_rolling_upgrade.py`, `Version1Test` | Holds unchanged with 77667fd |
| N75 | `etcd_loss_during_upgrade_locks_out_old_daemons.py`, `downgraded_agent_is_locked_out.py` | The same | The same | Both hold unchanged with 77667fd |
| N75 | `widening_with_downgraded_agent.py` | The same | The same | With 77667fd, it reports that the volume has widened, which that release supports. Without that condition it holds: the old agent reads the right data |
| N22 | `old_etcd_enables_rpc_version_1.py` | The same | `test_retired_host_does_not_keep_rpc_version_1_enabled`, `Version1Test` | None: 77667fd has RPC version 2, so its commands are rightly accepted |

## Scripts that hold, but are unreliable

| Bug | Script | Finding | Enforced test |
|---|---|---|---|
| N36 | `waiting_write_outlives_client.py` | Its setup failed on 770a9e0, where the cluster still had space for some of its writes. A copy that first uses that space holds on both commits | `test_waiting_writes_end_with_a_connection_that_is_at_its_limit` |
| N83 | `repeated_evacuation_skips_failed_volume.py` | Its setup timed out on 770a9e0. It must see a claim that, by inference from N38, now lasts only briefly. It held in all four later runs, three of them with added output | `test_repeated_evacuation_ends_its_own_attachment` |
| K58 | `k58_migration_right_after_start.py --late` | It delays `virsh`, which the hook no longer calls. A copy that delays the binding holds | `test_save_right_after_a_start_names_the_attachment_although_the_hook_connects_late` |

The script of K52 with suddenly slow disks measured a lag of up to 2.4 s, and lost no write. [The guarantees](../docs/guarantees.md) exempt writes that were acknowledged before such a slowdown.

## Shared directory sections beside the previous release

Since b8c5334, the swept directories of snapshots share records, and an agent of 77667fd can meet them during an upgrade. The reviewer added one run for that, on 03cda8a.
A volume with 6,000 map pages had 14 snapshots. The new agent swept it from 237 to 146 MiB, and the old agent then from 146 to 41 MiB.
Eleven attachments of snapshots, on both agents, had the expected content in the first block of every page and in 3% of the other written blocks.
