# Probing links for the health and the stop check

**Problem:** `firn status` and `ok-to-stop` saw the cluster from the command's host. A stop is safe only if the agents reach the remaining members, and those have compared with each other.
Each earlier fix added one passive sample, and each left a remainder: [N333](bugs/N333-stop-with-pending-comparison.md), [N391](bugs/N391-stop-with-unreachable-member.md),
[N415](bugs/N415-approved-stop-halts-volume.md), [N438](bugs/N438-stop-with-unreachable-member-of-destination.md). An agent that did not answer had no unreachable members, so it counted as connected.

| Option | Verdict |
|---|---|
| More fields in the volume's status | Rejected. A destination has no volume yet, and an idle volume contacts one column per second, so its view can be 43 s old |
| Agents probe all disks in the background | Rejected. The load is constant, and the answer is still a sample |
| Agents probe on request | Chosen |

**Design:** `list_volume_users` names the agents that need each volume's columns: its owner, its destination, the readers of its snapshots, and those of its clones.
`ProbeDiskLinks` goes to the thread that has the volume, and sends one `GetVersion` per server address, on the volume's own connections. A link is working, broken or unknown, and the stop check counts only working ones.
It then reads the volume records again and probes what they add, because a broken link delays the check by 2 s. The writer's own view still vetoes a member, since the writer acts on it.

Three cases are not unknown. An owner with `stopped_epoch` serves nothing. A snapshot's reader has no such record, so a refused connection stands for it.
An owner of an earlier release counts with its passive sample; otherwise no rolling upgrade could start.

**Costs:** `firn status`, `firn top` and the exporter send one more request per disk, and one per agent thread with volumes, which contacts each of its servers. They take 2 s longer while a link is broken, and 3 s while a destination is silent.
The stop check lists the volumes twice. A dead hypervisor blocks maintenance until it is evacuated, or `--force` is given. The cost at fleet scale was not measured.

**Limits:** No check foresees a later fault, attach or migration. The controller's links are not probed: it marks a member that it cannot reach as missing after 4 s, and serves no guest.
