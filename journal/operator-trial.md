# The operator trial

## Method

A model that had read only the README and the docs deployed the package on five hosts, which were network and mount
namespaces of one machine. It booted a guest, grew its disk, replaced disks, upgraded between two builds, and used
snapshots, backups, key rotation, the exporter, evacuation and a metadata restore. It made the mistakes that someone
who knows Ceph makes. The documented path worked, and the guest saw no error. The obstacles were beside that path.

## Obstacles

| Obstacle | Change |
|---|---|
| One missing device kept the whole server from starting, so a dead disk and a reboot took its other disks down. The storage layer tolerated it, but an earlier check in the daemon did not. | The server starts without it. A first start with a mistyped path still fails. |
| `health: ok` with one of three etcd members dead, and with no servers at all | `metadata_member_down`, its alert, and `too_few_servers` |
| After a forgotten `listen`, status advised declaring the disks lost | `loopback_address`, and a warning at start |
| `check-config` accepted another host's address, a missing disk and keys that root had copied | Warnings for each |
| No list of hosts. A dead agent stayed registered, slowed `versions` and blocked `key retire`. | `server list`, `agent list`, `agent forget` |
| Retiring a server took one command per disk, each waiting for its copies | `disk replace DISK... --server` |
| Import, export, diff and salvage failed on a host without an agent, although documented to work anywhere | They use any agent that responds. |
| A salvage right after a snapshot deletion was fenced by the controller's sweep | It waits up to 30 s for the sweep. |
| `firn bench URI` overwrote a volume without asking | It asks on a terminal. |
| Every build had the package version 0.1.0 | The build time is the Debian revision. |
| `--size 10240` made a volume of 10 KiB, where `rbd` makes 10 GiB | A note with the command that corrects it |
| `ls`, `rm`, `snap` and a bare `firn` gave no hint | The error lists the subcommands, and the docs map `rbd` to them. |
| 18 s of silence without a controller; errors without a remedy; JSON arrays in tables | Messages |
| No procedure for a dead etcd member, or for swapping a disk in its slot. Wiping the members one by one fails. | Documented and tried |

## Choices

**Waiting for devices.** Refusing to start had one merit: systemd retried until a slow controller had found its disks.
So the server still waits, but only in the first minute after boot. Retrying in the background would also format any
empty device that later appears under the name, which should be the operator's decision.

**Warnings in `check-config`, not errors.** A file is often checked on another host than the one that will use it.

**Deployment problems are derived in the command layer.** They need the configured endpoints, which the simulator's
health check does not have. A dead etcd member makes `status` take 2 s.

**No aliases for `rbd`'s verbs.** They would double the names in every help text and script.

**A size without a unit stays bytes.** Scripts pass the `size_bytes` of other commands.

## Repetition on separate machines

Six virtual machines with two cores each, TLS everywhere, loop devices as disks, and the package. They had neither
systemd nor udev nor libvirt, so the daemons were started by hand as `firn`. An emulated guest and a QEMU client wrote
and verified through an online grow, a dead disk and its swap, a rolling upgrade from `02b25a8` to `298bd12`, and a key
rotation. A full and an incremental backup restored equal to their snapshot. Then a hypervisor and a host with a server,
an etcd member and the leading controller were destroyed. Evacuation took 6 s and retiring the server 2.4 s. The guest
verified 1,140 rounds without an error, and a scrub found no damage.

Two failures on the way:

- An upgrade across `ff18651` left the agent unable to resume (`truncated or invalid encoding`). That commit added fields
  to the root without a new format version, which is allowed only before the first release.
- `tests/package/run.sh` timed out at a load average of 44, because no request of the emulated machines to etcd
  completed within its 2 s. It passed on a later build with a higher scheduling priority.
