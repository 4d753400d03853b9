# Mirrors on full disks, and beside a dead site

**Problem.** A mirror's hidden data stopped guests at both sites, and a transfer that did not fit was repeated for good ([N1191](bugs/N1191-hidden-snapshots-stop-other-guests.md), [N1193](bugs/N1193-unsendable-snapshot-is-retried.md)).
Each mirror watched only its own volumes, and retried by itself ([N1197](bugs/N1197-dead-site-saturates-controller.md)).

**Decision.** One monitor in the leading controller finds the writes that wait for space on disks that mirrors use. It releases the largest holders first, half of the freeable space every 5 s:
a primary's snapshots, or a standby's uncommitted transfer. The standby then answers `no_space`, which makes the primary replace its snapshot. [The manual](../docs/internals/mirroring.md#full-disks) has the thresholds.

The models in `spec/` are unchanged. A discarded transfer is a writer of `mirror_transfer.pml` that stops after its rollback, and its deletions are those of the replaced promoter. A forced attach is the lost write buffer there.
The zeroing of a standby without a copy is not modelled, because no first copy is. It follows a claim and names its attachment, like the zeroing of a full copy.

| Rejected option | Why |
|---|---|
| Release every mirror on the full disks | Each release costs a full copy, also for an idle mirror that frees nothing |
| Rank by `mirror_snapshot_bytes` alone | It includes the data that the volume shares with the snapshot. It remains the estimate for a clone, so an idle clone can be released needlessly |
| Query all attached volumes every second | Thousands of requests on clusters that have space. The disks are probed first |
| Query volumes only when a disk reports unmet demand | By reading, a small write can wait for the margin of overwrites before that |
| Replace the snapshot after any repeated failure | A flapping link or a restarting agent would discard hours of a first copy |
| Wait for the standby's lock before discarding | The chunks hold it for 60 s while they wait for space. A new claim fences them instead |
| End an isolated agent's attachment in etcd alone | Until the disks are fenced, it could still take or delete a snapshot. A forced attach fences them |
| Back off each mirror of a dead site | 600 mirrors would still reload their catalogs, and resume late |

## Measurements

**600 mirrors beside a dead site.** `SixHundredMirrorsCostAlmostNothing` in the simulator, one seed: one mirror to a healthy site, whose guest writes twice a second, and 600 to an address where nothing listens.
The counts are of one minute at the primary's site. The simulator does not charge this work to a processor, so they show the load better than the lag does.

| | Requests to etcd | Bytes that the mirrors' host sent | Highest lag of the healthy mirror |
|---|---|---|---|
| Without the 600 mirrors | 347 | 41 KB | 4.6 s |
| With them, before the fix | 248,037 | 18,680 KB | 4.7 s |
| With them, now | 347 | 41 KB | 4.8 s |

Those 600 volumes are empty, so they caused no disk reads before the fix either. `UnreachableSiteCausesNoRepeatedReadsOfIdleVolumes` bounds the reads of volumes with snapshots.

**A fragmented volume of 500 GB.** `bench/run_mirror.py --volumes 1 --volume-mib 476837 --fragment-count 1000000 --sizes 4K --rate 1000 --seconds 30 --disk-mib 800`:
a million random sectors are written, and then 1,000 random writes/s of 4 KiB, each with a flush. The interval is 5 s, the round trip 50 ms, and the disks are on tmpfs. The machine had 32 cores and a load of 80 to 140.

| Run | First copy | Highest lag | The primary's controller | Forced promotion |
|---|---|---|---|---|
| 1 | 21.8 s | 7.9 s | 0.20 cores | 0.3 s |
| 2 | 17.8 s | 7.1 s | 0.16 cores | 0.2 s |
| 3 | 19.3 s | 6.9 s | 0.14 cores | 0.3 s |

The volume is sparse. A full, aged one has about 26 million fragments, and was not measured, because its data does not fit on this machine.
