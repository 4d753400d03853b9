# Journal

One file per design decision: the problem, the options with their figures, and what failed. An entry describes the code of its time.
[Architecture](../docs/internals/architecture.md) describes the present one.

- [001: Prior designs](001-prior-designs.md)
- [Where the checksums go](002-extent-blocks.md)
- [Departures from the first design of the log and recovery](003-log-and-recovery.md)
- [Pacing acknowledgements at the drain rate](admission-pacing.md)
- [Agent identity and the end of an attachment](agent-identity.md)
- [The baseline](baseline.md)
- [The lifetime of a mapped device](mapped-device-lifetime.md)
- [Where the time goes](time-budget.md)
- [The Proxmox VE plugin, and a block device of the host](proxmox.md)
- [A snapshot of several volumes](snapshot-groups.md)
- [The start of a burst, full-size maps, and cleaning under jitter](bursts-and-large-maps.md)
- [When a missing record proves a deletion](missing-records.md)
- [How full a cluster is](capacity.md)
- [Live, open and pending bytes](space-reports.md)
- [One set of space accounts, and a copy that leaves writers their margin](space-accounts.md)
- [Probing links for the health and the stop check](link-probes.md)
- [When a restarted replica counts as a copy](catch-up-evidence.md)
- [Read errors are no evidence](read-errors-are-no-evidence.md)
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
- [Bounding the load on etcd](etcd-load.md)
- [A late transaction must not create a deleted key](late-transactions.md)
- [The control plane at 3,000 volumes and 2,000 disks](fleet-control-plane.md)
- [Faults, overload and scaling on separate machines](fleet-overload.md)
- [Telling a queue from a failure](disk-progress.md)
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
- [An independent check of chunks and of copies from one member](check-of-chunks-and-single-copies.md)
- [An independent check of job threads, witnesses and mirrors](check-of-job-threads-witnesses-and-mirrors.md)
- [An independent check of release 0.2.0](check-of-release-0.2.0.md)
- [The reproducers of known bugs on release 0.2.0](check-of-bug-scripts.md)
- [Three failing seeds, false warnings and weakened checks](known-faults.md)
- [libvirt operations that move a guest's memory](libvirt-operations.md)
- [Live migration](live-migration.md)
- [The handover guard](handover-guard.md)
- [The load generator](load-generator.md)
- [Map pages on demand, and one memory limit](map-paging.md)
- [The memory of imports and exports](transfer-memory.md)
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
- [Reads beside the volume's thread](read-threads.md)
- [Durable commits and reads at depth 1](commit-latency.md)
- [Real guests](real-guests.md)
- [QEMU 10 and libvirt 11](current-versions.md)
- [Mirroring by snapshot differences](mirroring.md)
- [The lag of a mirror](mirror-lag.md)
- [Mirrors on full disks, and beside a dead site](mirrors-on-full-disks.md)
- [Moving columns without eroding the copysets](rebalancing.md)
- [A receive thread, and what sat at p99.9](receive-thread.md)
- [Three limits on redirects, measured apart](redirect-limits.md)
- [Fan-out against relay replication](relay-replication.md)
- [What the measurements of the release found](release-measurements.md)
- [Repair control: who may leave a column with few copies](repair-control.md)
- [When a copy slows guests' writes](rebuild-pacing.md)
- [What limited the cleaner during a rebuild](cleaner-concurrency.md)
- [Figures of earlier commits](earlier-figures.md)
- [Measurements of a fleet](fleet-measurements.md)
- [The rate of a rebuild, and its cost for guests](rebuild-rate.md)
- [A shorter lease wait](lease-wait.md)
- [Reaching an owner through its disks](drain-notice.md)
- [What a request costs](request-cost.md)
- [Garbage under snapshots and in detached volumes](retained-garbage.md)
- [Fields that a release adds](rolling-upgrade.md)
- [RPC transport: receive buffers and failure detection](rpc-transport.md)
- [Salvage without a readable directory](salvage-without-a-directory.md)
- [Extents in chunks](chunks.md)
- [What a write costs the servers, and what a disk delivers](server-cost.md)
- [The servers' CPU time per write](server-data-path.md)
- [One pass for framing, and one for gathering](server-checksum-passes.md)
- [Job threads for a loaded server loop](server-job-threads.md)
- [A server's memory grew under overwrites](server-memory-growth.md)
- [One guest, several volumes](several-volumes.md)
- [Write order across a guest's volumes, with early flushes](guest-order.md)
- [The simulator's checker and faults](simulator-design.md)
- [Exemptions of the simulator's checks](simulator-exemptions.md)
- [What the simulator found](simulator-findings.md)
- [Snapshots and clones](snapshots.md)
- [Admission within the space that disks grant](space-grants.md)
- [A ledger per disk: only writers hold space, and jobs reserve theirs](space-ledger.md)
- [Many slow writers take turns to clean](small-volume-cleaning.md)
- [Admission by net growth](net-growth.md)
- [The controller stops new data at 92% live data (reverted)](growth-limit.md)
- [Sharing spare space: a price instead of two ratios](space-policy.md)
- [One hand-off for a saturated loop](stream-offload.md)
- [One thread acknowledges, and others carry the bytes](thread-roles.md)
- [Other threads copy a write before its admission](staged-writes.md)
- [A thread for wake-ups, and the profile of the volume's thread](wakeup-thread.md)
- [Review of changed tests](test-changes.md)
- [TLS between hosts, and key rotation](tls-and-key-rotation.md)
- [A record layer of AES-128-OCB](record-layer.md)
- [Who uses the space, and when the last surviving write was made](usage-and-write-times.md)
- [A vhost-user-blk front end](vhost-user.md)
- [Connections that survive an agent restart](kept-connections.md)
- [Double faults](double-faults.md)
- [Promoting a copy from one member](witness.md)
- [Members that have left a column](obsolete-members.md)
- [Growing a volume](volume-resize.md)
- [Widening volumes and growing disks](widening.md)
- [One scheduler per thread, and one memory budget](work-scheduler.md)
- [Many moderate volumes](density.md)
- [Even delays under overload](overload.md)
- [Credit for the threads that write, and one pace per share](fair-pacing.md)
- [Bursts and the main job on separate machines](fleet-bursts.md)
- [Zero blocks in writes](zero-blocks.md)
- [What the correctness fixes cost in speed](cost-of-fixes.md)
- [3e4a602 against 5078e2d: peak rate, a stalled disk, jitter and recovery](cost-of-the-fixes.md)

## Bugs

[bugs/](bugs) has one file per bug: who found it, its cause, the fix or what was tried, the cost and the test. The README lists the [open ones](../README.md#known-issues).
What remains of K34 is listed there as K63 and of K53 as K9. What remains of K78 concerns only CI.
