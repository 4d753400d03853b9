# Journal

One file per design decision: the problem, the options with their figures, and what failed. An entry describes the code of its time.
[Architecture](../docs/architecture.md) describes the present one.

- [001: Prior designs](001-prior-designs.md)
- [Where the checksums go](002-extent-blocks.md)
- [Departures from the first design of the log and recovery](003-log-and-recovery.md)
- [Pacing acknowledgements at the drain rate](admission-pacing.md)
- [Agent identity and the end of an attachment](agent-identity.md)
- [The baseline](baseline.md)
- [The start of a burst, full-size maps, and cleaning under jitter](bursts-and-large-maps.md)
- [How full a cluster is](capacity.md)
- [Live, open and pending bytes](space-reports.md)
- [Probing links for the health and the stop check](link-probes.md)
- [When a restarted replica counts as a copy](catch-up-evidence.md)
- [The cost of lone commits and of checkpoints](checkpoint-cost.md)
- [When writes outrun the cleaner](cleaner-backpressure.md)
- [What cleaning costs the servers](cleaning-cost.md)
- [Halving the duration of CI](ci-duration.md)
- [Cleaning: who copies, which extents, and at what pace](cleaning.md)
- [How many copysets](copyset-count.md)
- [Counters and manifests at ten years and 8 TiB](counters-and-manifests.md)
- [Design review](design-review.md)
- [What a destructive command may rely on](destructive-commands.md)
- [Which host may open a disk](disk-host.md)
- [The development cluster: ports, readiness and shutdown](development-cluster.md)
- [Dead, hung, moved and cloned disks](device-health.md)
- [Disk metadata: one mirrored journal](disk-metadata.md)
- [Sharing a disk between volumes](disk-scheduling.md)
- [etcd client: the JSON gateway through libcurl](etcd-client.md)
- [Many volumes on overloaded servers](fleet-congestion.md)
- [The control plane at 3,000 volumes and 2,000 disks](fleet-control-plane.md)
- [Faults, overload and scaling on separate machines](fleet-overload.md)
- [One window and one progress record per disk and server](flow-control.md)
- [Credits: acknowledge early only what the disks can store in time](credits.md)
- [Frame authentication and spliced memory](frame-authentication.md)
- [Fuzzing past checksums](fuzzing.md)
- [The write path, from the baseline to the sender threads](hot-path.md)
- [Import, export and incremental backup](import-and-backup.md)
- [Independent check of the promises](independent-check.md)
- [An independent check of guest order and kept connections](check-of-guest-order-and-kept-connections.md)
- [An independent check of quotas, Ceph imports and operations](check-of-quotas-and-operations.md)
- [An independent check of credits](check-of-credits.md)
- [Three failing seeds, false warnings and weakened checks](known-faults.md)
- [libvirt operations that move a guest's memory](libvirt-operations.md)
- [Live migration](live-migration.md)
- [The load generator](load-generator.md)
- [Map pages on demand, and one memory limit](map-paging.md)
- [Recovering the metadata without reviving the past](metadata-rebuild.md)
- [One writer per generation, whatever etcd says](metadata-rollback.md)
- [The servers confirm etcd's history](store-history.md)
- [Handing an NBD export from one connection to the next](nbd-connection-handover.md)
- [Rate limits and fairness at the agent](neighbours.md)
- [The operator trial](operator-trial.md)
- [Packaging and services](packaging.md)
- [Placement: copysets that cover every disk and survive growth](placement.md)
- [Power loss in development clusters](power-loss-injection.md)
- [Projects, quotas and the management API](projects-and-api.md)
- [A quota on provisioned size](provisioned-quota.md)
- [Review of the protocol code after commit 3621afa](protocol-review.md)
- [Reads, and the servers' share of a write](read-path.md)
- [Read workers, and a scan beside writes](read-workers.md)
- [Real guests](real-guests.md)
- [Moving columns without eroding the copysets](rebalancing.md)
- [A receive thread, and what sat at p99.9](receive-thread.md)
- [Three limits on redirects, measured apart](redirect-limits.md)
- [Fan-out against relay replication](relay-replication.md)
- [What the measurements of the release found](release-measurements.md)
- [Repair control: who may leave a column with few copies](repair-control.md)
- [What a request costs](request-cost.md)
- [Garbage under snapshots and in detached volumes](retained-garbage.md)
- [Fields that a release adds](rolling-upgrade.md)
- [RPC transport: receive buffers and failure detection](rpc-transport.md)
- [Salvage without a readable directory](salvage-without-a-directory.md)
- [What a write costs the servers, and what a disk delivers](server-cost.md)
- [A server's memory grew under overwrites](server-memory-growth.md)
- [One guest, several volumes](several-volumes.md)
- [Write order across a guest's volumes, with early flushes](guest-order.md)
- [The simulator's checker and faults](simulator-design.md)
- [Exemptions of the simulator's checks](simulator-exemptions.md)
- [What the simulator found](simulator-findings.md)
- [Snapshots and clones](snapshots.md)
- [Admission within the space that disks grant](space-grants.md)
- [Sharing spare space: a price instead of two ratios](space-policy.md)
- [One hand-off for a saturated loop](stream-offload.md)
- [Review of changed tests](test-changes.md)
- [TLS between hosts, and key rotation](tls-and-key-rotation.md)
- [Who uses the space, and when the last surviving write was made](usage-and-write-times.md)
- [A vhost-user-blk front end](vhost-user.md)
- [Connections that survive an agent restart](kept-connections.md)
- [Growing a volume](volume-resize.md)
- [Widening volumes and growing disks](widening.md)
- [One scheduler per thread, and one memory budget](work-scheduler.md)
- [What the correctness fixes cost in speed](cost-of-fixes.md)
- [3e4a602 against 5078e2d: peak rate, a stalled disk, jitter and recovery](cost-of-the-fixes.md)

## Bugs

One file per bug: who found it, its cause, the fix or what was tried, the cost and the test. The README lists the [open ones](../README.md#known-issues).
What remains of K34 is listed there as K63, of K53 as K9 and K36, and of N357 under K43. What remains of K78 concerns only CI.

- [N1: A clone of a running volume made that volume unreadable](bug-N1-retained-bytes.md)
- [N2: a migration's destination confirmed a flush that saved nothing](bug-N2-flush-on-destination.md)
- [N3: An agent restart during a migration left outdated pages in the guest (partly fixed)](bug-N3-lost-dirty-log.md)
- [N4: A second path to a disk rolled its journal back](bug-N4-second-path-to-a-disk.md)
- [N5: an import that a repetition had replaced overwrote later writes](bug-N5-superseded-import.md)
- [N6: Settings applied out of order](bug-N6-settings-out-of-order.md)
- [N7: A saved write got the data of a later write](bug-N7-spliced-pages.md)
- [N8: the controller created a live volume again](bug-N8-creating-record-on-old-etcd.md)
- [N9: an incremental import overwrote a changed volume](bug-N9-import-on-old-etcd.md)
- [N10: a rebuild on an old etcd completed with three servers silent](bug-N10-rebuild-ignores-silent-servers.md)
- [N11: `disk replace` discarded an unrecorded volume](bug-N11-replace-discards-unrecorded-volume.md)
- [N12: A second domain took a hot-plugged volume](bug-N12-second-domain.md)
- [N13: `import --replace` destroys a volume that took the name](bug-N13-import-replaces-unconfirmed-volume.md)
- [N14: A snapshot command follows its volume to a new name](bug-N14-snapshot-command-follows-rename.md)
- [N15: A repeated rollback undoes a later one](bug-N15-repeated-rollback.md)
- [N16: `declare-lost` trusted a copy that was never compared](bug-N16-declare-lost-trusts-old-image.md)
- [N17: A token reaches a volume that has moved to another project](bug-N17-token-reaches-moved-volume.md)
- [N18: A restored backup gives a later project's volumes to an ended token](bug-N18-restore-revives-token.md)
- [N19: A project is deleted while a volume joins it](bug-N19-project-deleted-with-volume.md)
- [N20: An escaped NUL truncates the path of a request](bug-N20-nul-in-path.md)
- [N21: One project exhausts etcd, extent slots or label space](bug-N21-uncharged-consumption.md)
- [N22: an etcd from before the upgrade enabled RPC version 1 again](bug-N22-old-etcd-enables-rpc-version-1.md)
- [N23: An export kept the mode of an old partial file](bug-N23-partial-file-mode.md)
- [N24: a write survived although the flush before it was lost on another volume](bug-N24-write-after-lost-flush.md)
- [N25: a marker that could not be created or listed counted as absent](bug-N25-unreadable-markers.md)
- [N26: after an agent restart, an idle NBD guest no longer counted as a client](bug-N26-idle-guest-after-restart.md)
- [N27: the API's `replaces` did not fence an attachment on the same agent](bug-N27-replaces-on-same-agent.md)
- [N28: Attach, export and salvage deliver another volume](bug-N28-command-reads-other-volume.md)
- [N29: The hook ignored a hot-plugged volume with a dot in its name](bug-N29-dotted-name.md)
- [N30: Outdated memory was restored beside a rollback, or without the agent's status](bug-N30-unchecked-restore.md)
- [N31: The agent overwrote firmware memory behind the used ring](bug-N31-event-field.md)
- [N32: A guest that was saved across an agent restart could not be restored (partly fixed)](bug-N32-save-across-restart.md)
- [N33: A snapshot after a resize has the old size](bug-N33-snapshot-has-old-size.md)
- [N34: A rollback reports a refusal after it has replaced the content](bug-N34-refused-rollback-took-effect.md)
- [N35: Writes before `DISC` were dropped](bug-N35-writes-before-disconnect.md)
- [N36: Waiting writes outlived their connection](bug-N36-waiting-writes.md)
- [N37: `agent evacuate` took the volumes of an agent that was starting](bug-N37-evacuation-of-starting-agent.md)
- [N38: a failed attach or an export erased the recovered epoch](bug-N38-recovered-epoch-forgotten.md)
- [N39: `volume wait` denied an epoch that `sync` had reported, and failed at a second restart](bug-N39-wait-denies-saved-epoch.md)
- [N40: attach, detach and status trusted an old record](bug-N40-commands-trust-an-old-record.md)
- [N41: a deleted volume took its successor's name](bug-N41-deleted-volume-keeps-name.md)
- [N42: A backup to a block device or to /dev/stdout could not be restored](bug-N42-unrestorable-backups.md)
- [N43: A restore with `--replace` restored nothing](bug-N43-replace-restores-nothing.md)
- [N44: `import -` ignored the position of a redirected file](bug-N44-stdin-position.md)
- [N45: Salvage ignored a last copy that had restarted or was absent](bug-N45-salvage-ignores-last-member.md)
- [N46: `ok-to-stop` approved a stop that halted a volume](bug-N46-unsafe-stop-approved.md)
- [N47: The reports of damage were wrong](bug-N47-damage-reports.md)
- [N48: The API answers 404 for a volume that exists](bug-N48-api-denies-existing-volume.md)
- [N49: with one etcd member off, a second agent took a running one's name, and a clean stop left volumes `lost`](bug-N49-dead-etcd-member.md)
- [N50: a renamed agent answered for its old name](bug-N50-renamed-agent.md)
- [N51: A scrub failed beside a move, and `drain_blocked` was wrong](bug-N51-scrub-and-drain-reports.md)
- [N52: writes stopped for good beside garbage](bug-N52-cleaner-stops-writes.md)
- [N53: one corrupt or joining member blocked recovery on full disks](bug-N53-recovery-on-full-disks.md)
- [N54: a repair filled its target and stopped writes](bug-N54-repair-fills-its-target.md)
- [N55: on a full cluster, a waiting write did not continue after disks were added](bug-N55-full-cluster-ignores-added-disks.md)
- [N56: a drain was accepted without the space](bug-N56-drain-without-space.md)
- [N57: One hung disk closed the window of its whole server](bug-N57-hung-disk-closes-server-window.md)
- [N58: Two disks that hung together stopped the writes](bug-N58-two-hung-disks.md)
- [N59: One hung block device made all disks of its thread missing](bug-N59-kernel-workers.md)
- [N60: a renewal stopped the guest after a hung disk, or while etcd was full](bug-N60-renewal-stops-guest.md)
- [N61: Salvage aborted the agent at an unreadable map page](bug-N61-salvage-aborts-agent.md)
- [N62: An agent restart while the device was stopped hung the disk (partly fixed)](bug-N62-stopped-device.md)
- [N63: A vhost-user front end could stop its agent thread](bug-N63-blocked-thread.md)
- [N64: A UEFI guest with a large boot image did not boot](bug-N64-large-request.md)
- [N65: attached volumes, snapshots and clones waited for etcd](bug-N65-reads-wait-for-etcd.md)
- [N66: With the first name server down, etcd was unreachable](bug-N66-slow-name-lookup.md)
- [N67: A stalled reader of the log stopped the volumes](bug-N67-blocked-log.md)
- [N68: A server did not start, or ignored an added disk](bug-N68-server-start.md)
- [N69: an agent did not restart while its socket directory's file system was full](bug-N69-full-socket-directory.md)
- [N70: A guest with changed disks stayed paused after an agent restart](bug-N70-paused-guest.md)
- [N71: The hook crashed when etcd was slow](bug-N71-slow-etcd.md)
- [N72: attaches took the reserve, and a server never rejoined a full cluster](bug-N72-attach-and-rejoin-when-full.md)
- [N320: refused snapshots took every slot of a full cluster](bug-N320-refused-snapshots-take-slots.md)
- [N321: flushes of idle volumes took the reserve of a full cluster](bug-N321-flushes-take-the-reserve.md)
- [N322: a server that was cut off during a detach kept the freed extents](bug-N322-missed-manifest.md)
- [N323: a drain or a replacement left one server in every column](bug-N323-server-in-every-column.md)
- [K43: more volumes than reserve slots exhaust the reserve (open)](bug-K43-more-volumes-than-reserve-slots.md)
- [N73: a large write starved beside a busy neighbour](bug-N73-large-write-starves.md)
- [N74: A project waits below its quota after a host failure](bug-N74-stale-charge-after-host-failure.md)
- [N75: agents of 0.1.0 were locked out during an upgrade](bug-N75-lockout-of-0.1.0.md)
- [N76: an agent on an old or empty etcd gave up its attachments](bug-N76-agent-on-old-etcd.md)
- [N77: a disk that was newer than etcd blocked the restoration](bug-N77-added-disk-stays-unregistered.md)
- [N78: Waiting requests or idle connections shut out other API clients](bug-N78-api-connections-exhausted.md)
- [N79: Overwrites and the deletion of a snapshot raise the charge](bug-N79-charge-rises-without-data.md)
- [N80: Three dead agents stop every snapshot command](bug-N80-dead-agents-stop-snapshot-commands.md)
- [N81: A snapshot is both deleted and attached](bug-N81-attached-snapshot-deleted.md)
- [N82: A save after an offline migration moved the volume](bug-N82-offline-migration.md)
- [N83: a repeated evacuation exited with 0 and left a volume attached without a socket](bug-N83-repeated-evacuation.md)
- [N84: A resumed controller removed a healthy disk](bug-N84-paused-leader-replaces-disk.md)
- [N85: repairs and moves broke the rules of placement](bug-N85-placement-of-replacements.md)
- [N86: The scheduled scrub skipped a briefly silent disk for a cycle](bug-N86-scrub-skips-silent-disk.md)
- [N87: An image from before a growth did not open on the grown device](bug-N87-old-image-on-grown-device.md)
- [N88: space was not returned](bug-N88-space-not-returned.md)
- [N89: flushes and reads waited for requests that they do not depend on](bug-N89-needless-waits.md)
- [N90: a restore after a rebuild ignored the backup](bug-N90-restore-after-rebuild.md)
- [N91: An export stayed attached after SIGHUP, and an import lost its agent](bug-N91-transfer-hangup-and-address.md)
- [N92: An empty token file blocks revocation; labels carry terminal controls](bug-N92-token-file-and-label-controls.md)
- [N93: the simulator reported two attachments with one generation](bug-N93-checker-after-rollback.md)
- [N94: QEMU corrupted migrations of the test guests](bug-N94-emulated-migration.md)
- [N101: discarding a deleted parent destroyed its clones](bug-N101-discard-destroys-clones.md)
- [N102: A short outage during a salvage turned intact data into zeros](bug-N102-salvage-gives-up-on-outage.md)
- [N103: The scrub of a clone omitted what it inherits](bug-N103-scrub-omits-inherited-data.md)
- [N104: a periodic backup replaced the last good one after a loss of etcd](bug-N104-backup-replaced-during-rebuild.md)
- [N105: Many damaged ranges of one volume hid the damage of others](bug-N105-damage-list-hides-volumes.md)
- [N106: the salvage of a deleted parent copied nothing and reported no loss](bug-N106-salvage-of-deleted-parent.md)
- [N107: A disk that was added during maintenance was not in maintenance](bug-N107-added-disk-ignores-maintenance.md)
- [N108: Two concurrent `disk add` commands with one name both succeeded](bug-N108-concurrent-disk-add.md)
- [N109: a migration into a process that already wrote to a volume lost the order of two volumes](bug-N109-migration-into-shared-process.md)
- [N110: A failed migration stayed pending, and the next stop moved the volume](bug-N110-failed-migration.md)
- [N111: one crash of the agent made the libvirt hook refuse a saved guest](bug-N111-restore-refused-after-agent-crash.md)
- [N112: A failed detach blocked the migration back](bug-N112-stale-owner.md)
- [N113: A saved vhost-user-blk guest misses a resize (open)](bug-N113-resize-of-saved-guest.md)
- [N114: A flatten filled the disks and stopped every volume on them](bug-N114-flatten-exhausts-reserve.md)
- [N115: With many snapshots, a deletion freed nothing (partly fixed)](bug-N115-sweep-never-fits.md)
- [N160: Without a controller, each agent restart granted the quota again](bug-N160-quota-after-agent-restarts.md)
- [N161: A repair that did not fit stopped overwrites](bug-N161-stall-beside-a-failed-disk.md)
- [N200: A snapshot was refused although space had been freed](bug-N200-snapshot-refused-for-space.md)
- [N201: The retries of a failing sweep fenced a salvage](bug-N201-sweep-fences-salvage.md)
- [N260: An interrupted salvage left an unmarked partial copy](bug-N260-unmarked-partial-salvage.md)
- [N261: A read failed although each block had a valid copy](bug-N261-different-bad-blocks.md)
- [N262: `disk replace` gave no reason for its wait](bug-N262-replace-waits-without-reason.md)
- [N270: On an old etcd, the guest of an ended attachment could begin a migration](bug-N270-ended-attachment-migrates-on-old-etcd.md)
- [N271: The simulated operator left a server in maintenance](bug-N271-simulated-maintenance-never-ends.md)
- [N272: A sweep outlasted every simulated generation (no product bug)](bug-N272-sweep-outlasts-simulated-generation.md)
- [N273: Replicas of an undone widening block every later one](bug-N273-orphan-columns-block-widening.md)
- [K54: A detached volume kept its garbage after a rename (partly fixed)](bug-K54-garbage-after-rename.md)
- [N202: Small detached volumes kept garbage that counted as free](bug-N202-small-detached-garbage.md)
- [N203: A large overwrite waits on a full cluster (open)](bug-N203-large-overwrite-waits.md)
- [K44: An unreadable snapshot kept the space of all others (partly fixed)](bug-K44-unreadable-snapshot-keeps-space.md)
- [K36: Scattered overwrites wait on a full cluster (open)](bug-K36-scattered-overwrites-wait.md)
- [N116: Small snapshots of a detached volume keep the disks full](bug-N116-small-snapshots-keep-disks-full.md)
- [N119: a restore after a rebuild declared disks lost that were in use](bug-N119-restore-loses-used-disk.md)
- [N120: a backup could not replace the file from which etcd was restored](bug-N120-backup-refused-after-restore.md)
- [N121: A salvage reported obsolete content as complete](bug-N121-salvage-forgets-missing-quorum.md)
- [N122: `disk add` refused the name of a retired disk](bug-N122-name-of-retired-disk.md)
- [N123: A repeated `disk replace` returned before the copies existed](bug-N123-repeated-replace-returns-early.md)
- [N124: The documented upgrade left the old API running](bug-N124-upgrade-omits-api.md)
- [N125: an equal replacement never received all columns on a full cluster](bug-N125-equal-replacement-not-filled.md)
- [N126: SIGHUP ended a daemon for good](bug-N126-sighup-ends-daemons.md)
- [N127: `firn status` reported an error while a volume was deleted](bug-N127-status-during-deletion.md)
- [N128: `firn scrub` failed while volumes came and went](bug-N128-scrub-during-deletions.md)
- [N129: A clone skipped the quota beside a deletion](bug-N129-clone-skips-quota.md)
- [N140: a repeated clone failed after a rename of its source](bug-N140-repeated-clone-after-rename.md)
- [N130: A hot-plugged vhost-user-blk disk did not reconnect](bug-N130-hot-plugged-reconnection.md)
- [N141: A rebuild restored defaults that had been reset](bug-N141-reset-defaults-return.md)
- [N142: A second rebuild took an obsolete quota](bug-N142-obsolete-quota-wins.md)
- [N225: A loss of etcd revived ended maintenance and drains](bug-N225-ended-marks-return.md)
- [N226: A repeated rbd diff was refused](bug-N226-repeated-rbd-diff.md)
- [N227: A maintenance could not end beside an unrecorded volume](bug-N227-maintenance-exit-refused.md)
- [N228: The check for a restored etcd asked only one member](bug-N228-raft-position-failover.md)
- [N229: A rebuild failed beside another one](bug-N229-rebuild-write-conflict.md)
- [N180: A detach succeeded although its attachment had lost writes](bug-N180-detach-reports-lost-writes-as-saved.md)
- [N181: A disconnection by the agent released a write that depended on a lost flush](bug-N181-agent-disconnection-releases-write.md)
- [N182: On the destination of a migration, a read returned a later write](bug-N182-write-passes-forwarded-read.md)
- [N183: The destination of a migration acknowledged a flush beyond the age limit](bug-N183-forwarded-flush-ignores-age-limit.md)
- [N184: Writes waited indefinitely for a flush that was saved](bug-N184-saved-flush-counts-as-lost.md)
- [N185: NBD replies were truncated 5 s after DISC](bug-N185-replies-truncated-after-disconnect.md)
- [N186: A forced attach on an old etcd was refused with the advice to force it](bug-N186-forced-attach-on-old-etcd.md)
- [N187: A read returned the overlapping write that was sent after it](bug-N187-read-returns-later-write.md)
- [N188: Health stayed `error` after an unreadable range was overwritten](bug-N188-stale-unreadable-range.md)
- [N189: `disk drain` reported a disk of an unrecorded volume as drained](bug-N189-drained-disk-with-unrecorded-volume.md)
- [N190: The packaged agent took every guest for an ended process](bug-N190-packaged-agent-sees-no-client.md)
- [N191: A guest that was saved or migrated with a silent device lost its disk](bug-N191-queue-base-of-unknown-queue.md)
- [N192: `disk replace` on a server in maintenance never returned](bug-N192-replacement-in-maintenance.md)
- [N210: A detach reported `was_lost=false` for an attachment that a forced attach had fenced](bug-N210-detach-denies-earlier-loss.md)
- [N211: A detach reported a possible loss after a clean end](bug-N211-clean-end-reported-as-lost.md)
- [N212: A framing violation released a write that depended on a lost flush](bug-N212-framing-violation-releases-write.md)
- [N213: `resize --reconnect` dropped the writes before DISC](bug-N213-resize-cancels-requests-before-disconnect.md)
- [N214: A client that was still reading its replies after DISC was disconnected](bug-N214-slow-reader-replaced.md)
- [N215: A forced attach fenced an owner that was restarting](bug-N215-forced-attach-fences-restarting-owner.md)
- [N216: An unexpected exception ended a thread of `firn-libvirt-resume`](bug-N216-service-thread-ends.md)
- [N217: A chain of more than 256 descriptors stopped a vhost-user-blk device](bug-N217-long-descriptor-chain.md)
- [N218: One disabled vhost-user queue stopped all others](bug-N218-disabled-queue.md)
- [N219: A write survived without the lost flush of a volume that its process had closed](bug-N219-lost-flush-of-closed-volume.md)
- [N220: A migration released a write that depended on the flush of a closed volume](bug-N220-migration-ignores-closed-volume.md)
- [N221: A migration failed for outdated pages after another disk had moved](bug-N221-outdated-block-after-handover.md)
- [N193: With TLS, injected jitter limited each connection to 10 MB/s](bug-N193-jitter-fault-limits-tls.md)
- [N194: A disk file in /var/tmp vanished when its server stopped](bug-N194-disk-in-private-tmp.md)
- [N195: AppArmor denied the libvirt hook, so no domain started](bug-N195-apparmor-denies-hook.md)
- [N196: With a restrictive umask, root wrote files that the daemons could not read](bug-N196-umask-of-root.md)
- [N197: A write behind its own read holds back other connections (open)](bug-N197-write-behind-unread-replies.md)
- [N257: The service ran one guest on both hosts](bug-N257-guest-runs-on-both-hosts.md)
- [N230: A late server's copy of the disk records undoes later marks](bug-N230-obsolete-disk-records.md)
- [N250: A paused guest was lost in a migration with outdated pages](bug-N250-paused-guest-lost-in-migration.md)
- [N251: A hot-plugged volume stayed on the source of a migration](bug-N251-hot-plugged-volume-stays-on-source.md)
- [N252: A guest that an I/O error had paused stayed paused after a migration](bug-N252-io-error-pause-after-migration.md)
- [N253: The first migration of an idle NBD guest failed after an agent restart (partly fixed)](bug-N253-idle-nbd-guest-cannot-migrate.md)
- [N254: A guest whose only disk is an NBD snapshot was never resumed](bug-N254-snapshot-guest-not-resumed.md)
- [N255: The service tried to reconnect the disks of a starting domain](bug-N255-reconnection-of-starting-domain.md)
- [N256: QEMU crashed after a failed vhost-user handshake (partly fixed)](bug-N256-failed-handshake.md)
- [N300: A save and restore broke the order of two volumes](bug-N300-restore-with-unsaved-writes.md)
- [N301: One blocked QEMU stopped the resume service for every guest](bug-N301-blocked-monitor.md)
- [N302: An agent restart counted as a write, and a saved guest was refused](bug-N302-restart-counted-as-write.md)
- [N303: After a hot plug or unplug, a domain could not start with an unused volume](bug-N303-start-after-hot-plug.md)
- [N304: A guest stayed paused after a failed save](bug-N304-failed-save.md)
- [N222: A write waited for a saved flush of a lost attachment](bug-N222-saved-flush-of-lost-attachment.md)
- [N223: The API turned a failed detach into a success](bug-N223-api-repeats-failed-detach.md)
- [N240: Long scrubs were repeated, and extended the scrub interval](bug-N240-long-scrubs.md)
- [N241: A recovery that made progress timed out, and a slow salvage dropped the log tail](bug-N241-slow-recovery.md)
- [N242: Requests to hung disks stopped the other disks of their connection](bug-N242-requests-to-hung-disks.md)
- [N243: A failed thread creation threw from the etcd client](bug-N243-failed-thread-creation.md)
- [N310: A rebuild restored a volume from disks that had been declared lost](bug-N310-rebuild-from-lost-disks.md)
- [N311: A restore revived an ended maintenance or drain](bug-N311-restore-revives-marks.md)
- [N312: A rebuild ended a migration without reporting it](bug-N312-rebuild-ends-migration.md)
- [N313: A rebuild dropped the quota of a project from before the upgrade](bug-N313-rebuild-drops-old-project.md)
- [N314: A flatten after a rollback passed the quota](bug-N314-flatten-after-rollback.md)
- [N315: A volume kept a quota limit after it had left its project](bug-N315-limit-after-leaving-project.md)
- [N316: A project's charge dropped while an agent was down](bug-N316-charge-of-silent-agent.md)
- [N338: Writes used the room that a flatten had reserved](bug-N338-writes-use-reserved-room.md)
- [N339: Writes before a cancelled discard nearly doubled a quota](bug-N339-cancelled-discard-overdraft.md)
- [N353: At the quota, sufficient trims did not release the waiting writes](bug-N353-trims-do-not-release-writes.md)
- [N354: A repeated clone failed after its parent's settings had changed](bug-N354-repeated-creation-refused.md)
- [N355: A repeated attach with `migrate_from` failed after the handover](bug-N355-repeated-migration-attach.md)
- [N317: After an agent restart, a snapshot was detached from an idle client](bug-N317-idle-snapshot-client.md)
- [N318: The end of a migration blocked writes to another volume](bug-N318-ended-migration-blocks-writes.md)
- [N364: A probe erased the last client's dependency on an unsaved flush](bug-N364-probe-erases-flush-dependency.md)
- [N365: An orderly reboot made a saved guest restorable although its flush was lost](bug-N365-reboot-with-unsaved-flush.md)
- [N366: A migration that was cancelled while the source's agent restarted blocked writes](bug-N366-cancelled-migration-with-restarting-source.md)
- [N367: A volume that was closed behind a waiting request counted as open](bug-N367-disconnect-behind-waiting-request.md)
- [N382: Two more disconnections behind a waiting request count as open](bug-N382-disconnect-behind-waiting-flush.md)
- [N383: A restart of the destination's agent after a cancelled migration blocks writes](bug-N383-destination-restart-after-cancellation.md)
- [N384: Closing every connection after a migration's source failed does not end the wait](bug-N384-disconnection-after-source-failure.md)
- [N385: An exited reader of a migration's destination makes another volume count as unsaved](bug-N385-exited-reader-of-destination.md)
- [N324: A few fast disks beside slow ones lower the write rate](bug-N324-fast-disks-beside-slow-ones.md)
- [K78: No sanitizer ran vhost-user-blk (partly fixed)](bug-K78-gaps-of-ci.md)
- [N330: On slow disks, a healthy member was marked absent repeatedly](bug-N330-slow-member-absent-repeatedly.md)
- [N336: A write of a closed connection overwrote a later, confirmed one](bug-N336-order-of-closes.md)
- [N331: After a rename during a salvage, space was freed late](bug-N331-renamed-salvage-has-no-end.md)
- [N345: A reclaim fenced a salvage that had just begun](bug-N345-reclaim-claims-during-salvage.md)
- [N346: A flatten failed on full disks instead of waiting](bug-N346-flatten-refused-when-full.md)
- [N347: A large write waited beside the garbage of small detached volumes](bug-N347-large-write-beside-small-volumes.md)
- [N348: A former member kept a column of a deleted volume](bug-N348-former-member-keeps-column.md)
- [N359: A rolled-back import was `importing` again after a rebuild](bug-N359-rollback-without-label.md)
- [N360: `firn scrub` ran for minutes after a server lost power](bug-N360-scrub-waits-for-dead-server.md)
- [N357: Detaches without writes used up the reserve (partly fixed)](bug-N357-detach-takes-reserve-slot.md)
- [N362: The unwritten part of open extents counts as live data](bug-N362-open-extents-count-as-live.md)
- [N363: Many lightly writing volumes took every slot of an empty cluster (partly fixed)](bug-N363-light-writers-take-every-slot.md)
- [N358: Resizes used up the reserve](bug-N358-resize-takes-reserve-slot.md)
- [N337: A migration's source refused flushes](bug-N337-source-refuses-flushes.md)
- [N356: A crash at one handover blocked the guest's other volume](bug-N356-crash-at-handover-keeps-marker.md)
- [N374: A sweep kept an empty slot in every column](bug-N374-sweep-keeps-empty-extents.md)
- [N375: Ending the receiving direction counts as an early close (open)](bug-N375-receive-shutdown-counts-as-close.md)
- [N376: After a stall of all disks, a hung one delayed a write for 4 s](bug-N376-hung-disk-after-general-stall.md)
- [N380: A discarded clone kept its parent's space](bug-N380-archived-clone-keeps-space.md)
- [N381: A cancelled destination hid a lost flush](bug-N381-cancelled-destination-counts-as-open.md)
- [N386: The garbage of light writers filled a file system](bug-N386-light-writers-fill-file-system.md)
- [K1: an old etcd, an old image and a silent member served old content](bug-K1-old-etcd-and-old-image.md)
- [K2: A saved write had two copies while health was ok](bug-K2-append-lost-by-an-old-image.md)
- [K3: a forced attach dropped the flushed writes of a live owner](bug-K3-forced-attach-waits.md)
- [K4: deleting a rolled-back `creating` record destroyed a clone's data](bug-K4-deleting-a-creating-record.md)
- [K5: A write of a closed NBD connection overwrote a newer one](bug-K5-closed-connection.md)
- [K6: A copied, edited or piped memory file was restored](bug-K6-copied-memory-file.md)
- [K7: An rbd diff that is damaged, or of another image, applied](bug-K7-rbd-diff-unverifiable.md)
- [K8: A damaged incremental backup from a pipe destroyed its base](bug-K8-damaged-pipe-destroys-base.md)
- [K9: a rebuild lost a confirmed resize](bug-K9-rebuild-loses-confirmed-changes.md)
- [K10: settings that were confirmed on an old etcd reverted](bug-K10-settings-revert.md)
- [K11: `agent evacuate` dropped flushed writes after only the agent's process had died](bug-K11-evacuation-after-agent-crash.md)
- [K12: Requests of another connection passed a write that waited for space](bug-K12-passed-write.md)
- [K13: a guest that reaches two `fast` volumes through two processes](bug-K13-guest-with-two-processes.md)
- [K14: a clone's read of intact data failed on an old etcd](bug-K14-clone-reports-data-loss.md)
- [K15: a creation took the name of an unreachable volume (partly fixed)](bug-K15-creation-takes-a-name.md)
- [K16: Zeros from a shrunk memory file replaced saved data](bug-K16-shrunk-memory.md)
- [K18: Salvage returned obsolete data with status 0](bug-K18-salvage-without-directory-status.md)
- [K20: An idle device that failed writes counted as healthy for an hour](bug-K20-idle-device-fails-writes.md)
- [K21: A file system counted once per sparse disk file](bug-K21-shared-file-system.md)
- [K22: `recovered_write_time` was earlier than a write that survived](bug-K22-recovered-write-time.md)
- [K25: Volume data crossed the network unprotected by default](bug-K25-tls-off-by-default.md)
- [K27: a retired host keeps RPC version 1 enabled](bug-K27-retired-host-keeps-rpc-version-1.md)
- [K32: At a quota, a guest's trims wait behind its own write](bug-K32-trim-behind-write-at-quota.md)
- [K33: writes stopped after a server died on a well-filled cluster](bug-K33-stall-after-a-server-died.md)
- [K34: the first burst was not paced (partly fixed)](bug-K34-unpaced-burst.md)
- [K35: Stalled clients delay a neighbour's large write (open)](bug-K35-stalled-clients.md)
- [K38: A hung file system blocked its server thread](bug-K38-hung-file-system.md)
- [K52: Slow disks left writes unsaved for over 2 s](bug-K52-lag-on-slow-disks.md)
- [K39: an empty etcd disconnected a guest](bug-K39-empty-etcd-fences-writer.md)
- [K40: Unread replies took ten times their limit](bug-K40-unread-replies.md)
- [N290: The page lists of a sweep exceed the memory limit (open)](bug-N290-sweep-page-lists.md)
- [K45: A client could not reconnect while its old writes waited](bug-K45-reconnection-refused.md)
- [K49: Attaches, clones, rollbacks and flattens exceed a quota](bug-K49-quota-exceeded.md)
- [K53: The manual contradicted itself in 19 places (partly fixed)](bug-K53-manual-contradictions.md)
- [K58: A migration or save right after a start lacked the metadata](bug-K58-late-metadata.md)
- [K65: a slow disk stays underused while the others fill (open)](bug-K65-slow-disk-underused.md)
- [K17: A forward jump of the successor's clock shortened its lease wait](bug-K17-clock-jump.md)
- [K73: The tests of the undurable limit did not assert that they reach it](bug-K73-limit-not-asserted.md)
- [K77, K79: Six fixes had no test](bug-K77-K79-fixes-without-tests.md)
- [K68, K81: Wide exemptions of the simulator and the soak test](bug-K68-K81-wide-exemptions.md)
- [K69: The migration test passed without dirty logging](bug-K69-dirty-log-test.md)
- [N332: An evacuation without `--force` took the volumes of a running agent](bug-N332-evacuation-of-running-agent.md)
- [N333: `ok-to-stop` permitted a stop that halted a volume](bug-N333-stop-with-pending-comparison.md)
- [N334: A repair never left a target that could not reach a source](bug-N334-repair-keeps-failing-target.md)
- [N335: One server that could not reach etcd stopped creations, repairs and drains](bug-N335-server-without-etcd.md)
- [N370: A new volume got the settings of a deleted one](bug-N370-settings-of-deleted-volume.md)
- [N371: A reservation that was never admitted stopped a project's growth](bug-N371-unadmitted-reservation.md)
- [K61: Garbage of a busy volume counted as live data](bug-K61-live-data-overstated.md)
- [N400: A flatten kept its reservation after the deletion of its snapshot](bug-N400-deleted-snapshot-keeps-reservation.md)
- [N401: Rollbacks took every slot of full disks](bug-N401-rollbacks-take-reserve.md)
- [N402: Idle volumes keep garbage on a full file system (open)](bug-N402-idle-garbage-fills-file-system.md)
- [N372: `agent evacuate --to` took the volumes of a running agent](bug-N372-evacuation-witnesses.md)
- [N415: `maintenance enter --wait` approved a stop that halted a volume](bug-N415-approved-stop-halts-volume.md)
- [N416: A rebuild never restored a volume that had lost a column (partly fixed)](bug-N416-rebuild-with-lost-column.md)
- [N390: An evacuation took the volumes of an agent that was starting at another address](bug-N390-evacuation-during-address-change.md)
- [N391: `ok-to-stop` counted a member that the volume's agent could not reach](bug-N391-stop-with-unreachable-member.md)
- [N392: `disk replace` waits while the leader is cut off from a server (no bug)](bug-N392-replace-with-isolated-leader.md)
- [N430: With a slow etcd, a handover waited without end](bug-N430-handover-outlasts-barrier.md)
- [N431: A restart of a destination broke the order of volumes that migrated from 5078e2d](bug-N431-destination-stop-with-earlier-source.md)
- [N432: A forced detach made a volume restorable despite an unsaved flush](bug-N432-forced-detach-without-barrier.md)
- [N433: An agent that was stopped during a resume left no barrier](bug-N433-stop-during-resume-without-barrier.md)
- [N434: A stopped agent's barrier outlasts the use of its volume](bug-N434-barrier-of-stopped-agent.md)
- [N435: A barrier survived a downgrade, and delayed flushes after the next upgrade](bug-N435-barrier-after-downgrade.md)
- [N436: An evacuation took an answered challenge for a dead agent](bug-N436-evacuation-after-answered-challenge.md)
- [N437: A repeated creation gave up before the first one](bug-N437-repeated-creation-timeout.md)
- [N438: `ok-to-stop` ignores the links of a migration's destination](bug-N438-stop-with-unreachable-member-of-destination.md)
- [N377: A drain alternated between two failing targets](bug-N377-drain-alternates-targets.md)
- [N373: A salvage failed after a rename of its source](bug-N373-renamed-salvage-is-fenced.md)
- [N387: A move ended with two active members on one server](bug-N387-move-into-shared-domain.md)
- [N388: Beside a joining member, a recovery dropped a damaged log entry silently](bug-N388-joining-member-hides-damage.md)
- [N410: A project's token read another project's rate limits](bug-N410-foreign-rate-limits.md)
- [N411: Health was `ok` while a read or flush waited for an expired lease](bug-N411-unreported-lease-outage.md)
- [N412: Each autostart blocked libvirtd for 40 s](bug-N412-slow-autostart.md)
- [N389: An unreadable record hid the loss of the last log entry of its extent](bug-N389-early-damage-hides-last-entry.md)
- [N421: A recovery reported a loss although a joining member had the entry](bug-N421-false-loss-beside-joining-member.md)
- [N422: A salvage dropped a readable log while its copies were being combined](bug-N422-salvage-outruns-repair.md)
- [N417: One disk with small extents filled the cluster (narrowed)](bug-N417-mixed-extent-sizes.md)
- [N418: An unconfirmed flush of a `durable` volume blocked the guest's other volume](bug-N418-unconfirmed-durable-flush.md)
- [N420: With three servers, one slow link stops writes repeatedly](bug-N420-slow-link-of-three-servers.md)
- [N426: A rebuild waits for a working disk that a creation never reached](bug-N426-rebuild-after-interrupted-creation.md)
- [N427: A new leader does not continue an incomplete rebuild](bug-N427-rebuild-not-continued-by-new-leader.md)
- [N413: A refused start after an offline migration took the volume from the running guest](bug-N413-start-after-offline-migration.md)
- [N414: The first start after an offline migration of a running domain failed](bug-N414-cold-move-fails-once.md)
- [N419: The libvirt hook ignored a hot-plugged NBD volume with `<readonly/>` (partly fixed)](bug-N419-readonly-plugged-volume.md)
- [N460: The stop of a read-only user took the disk from a migrated writer](bug-N460-readonly-stop-cancels-migration.md)
- [N461: Two domains could not share a volume with `<readonly/>`](bug-N461-shared-readonly-volume.md)
- [N462: A directory named `*.xml` failed every incoming live migration](bug-N462-directory-among-definitions.md)
- [N463: A domain with a snapshot's export could not start while etcd was down](bug-N463-snapshot-start-needs-etcd.md)
- [N424: An export or attach did not name a lost column](bug-N424-unnamed-lost-column.md)
- [N425: A salvage waited silently at a quota, and a step of the rebuild was missing](bug-N425-silent-salvage-at-quota.md)
- [N428: A member that caught up from damaged copies hid the loss of the last write](bug-N428-catch-up-hides-damage.md)
- [N429: A salvage stopped waiting for repairs that a restart had interrupted](bug-N429-restart-ends-salvage-wait.md)
- [N440: A snapshot during a flatten let a project exceed its quota](bug-N440-snapshot-during-flatten.md)
- [N441: A refused rollback passed the quota when it was repeated](bug-N441-repeated-rollback-passes-quota.md)
- [N442: The flatten of a clone without snapshots raises the charge](bug-N442-flatten-raises-charge.md)
- [N443: On full disks, the detach of an unchanged volume took 10 s](bug-N443-idle-detach-waits-for-timeout.md)
- [N450: Concurrent `maintenance enter` commands approved two of three servers](bug-N450-concurrent-maintenance-enter.md)
- [N451: `firn scrub` exited with 0 for a column without members](bug-N451-scrub-of-memberless-column.md)
- [N452: A resuming volume with a lost column cannot be detached (open)](bug-N452-resuming-volume-with-lost-column.md)
- [N470: A destination trusts one sync of a source of 5078e2d before the switchover](bug-N470-barrier-with-earlier-source.md)
- [N471: A cancelled migration paused its source until etcd returned](bug-N471-cancellation-during-barrier.md)
- [N472: Two memberships with one version kept a rebuild from completing (partly fixed)](bug-N472-forked-membership-blocks-rebuild.md)
- [N503: A disk that failed 1% of its reads counted as healthy](bug-N503-disk-with-read-errors.md)
- [N504: `writable_bytes` was 0 with one of three servers down](bug-N504-no-writable-bytes-with-two-servers.md)
- [N473: A catch-up without a valid source no longer reported the damage](bug-N473-catch-up-reports-no-damage.md)
- [N474: A new leader repeated a rebuild that the operator had completed](bug-N474-stale-controller-rebuild-key.md)
- [N475: A former leader dropped the replicas of the next widening](bug-N475-stale-drop-of-new-replicas.md)
- [N502: An etcd that refuses `Status` counted as not restored](bug-N502-refused-etcd-status.md)
- [N501: Under libvirt 11.3, a refused restore deleted the saved memory](bug-N501-refused-restore-deletes-image.md)
- [N505: A failed attach suggested declaring the last copy lost](bug-N505-last-copy-named-as-silent.md)
- [N720: A source accepted writes again after its handover](bug-N720-source-resumes-after-handover.md)
- [N692: A guest of several processes after a cancelled migration](bug-N692-group-after-cancellation.md)
