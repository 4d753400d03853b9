# K15: a creation took the name of an unreachable volume

Already recorded by the developers (models).

**How it showed.** On an old etcd, with all disks of a later volume down, a new and empty volume got its name.

**Cause.** Nothing showed that etcd was old.

**Fix.** A [restored snapshot is detected](K1-old-etcd-and-old-image.md), and creations are refused until a rebuild
is complete. So is a copy of etcd's data directory, if a running server has saved a later revision.

Nothing exposes a copy that no running server recognizes, for example one that is less than 5 s older than the outage. So a creation is refused whenever such a copy could hide a volume:

| Refuse while | Result |
|---|---|
| Any two servers are silent | Stops creations in every rack outage. |
| Two disks were not audited since the controller's start or a rollback | Stops them after a failover beside a failed disk and a server in maintenance, which is routine. |
| Such disks are on stopped servers of two failure domains | Chosen. A running server with a column of the volume would report the rollback, and a volume spans two domains. |

**Cost.** After a restoration, creations wait for the disks of all servers but one. After a change of the leader while servers of two failure domains are down, they wait until
those of all domains but one respond or have their disks declared lost.

**Test.** The three tests `*_keeps_the_name_of_an_unreachable_volume` and `test_creation_waits_only_for_servers_that_the_controller_has_never_seen` in `tests/regression/test_old_etcd.py`,
and `RackLossTest.ControllerThatHasNeverSeenTheRackCreatesVolumes`.

**Renames.** `volume rename` does not involve the controller, so it probes one disk of each server itself, and is refused while servers of two failure domains are silent.
That costs one listing of the disks, and renames during such an outage. The test is `test_rename_does_not_take_the_name_of_an_unreachable_volume`.

**Two silent domains.** That refusal stopped creations after any change of the leader beside two dead servers. `spec/hidden_volume.pml` has the first, third and last design:

| Design | Result |
|---|---|
| Accept a majority of servers that confirm etcd's history | Refuted: `without_silent_domain_limit`. A creation waits only for its own disks, so no other server need know it. |
| The leader stores in etcd which silent servers it has audited | Not built. The old copy has those marks too, so half of the servers would have to save the withdrawal of each. It also gives no evidence after a loss of power. |
| Tolerate two silent domains in a cluster that has five now | Refuted: `without_earlier_domains`. It may have had fewer when the volume was created, and operators add servers in such an outage. |
| **A cluster of five or more domains creates volumes only on three. Two silent ones are tolerated if five have records from before their last history token** | Chosen. It stores nothing, and renames use the same function. |

A cluster of five or more domains of which only two work no longer creates volumes. The refusal remains for three silent domains, and for two of four, because those can hold a whole volume. `firn status` reports it as `creation_blocked`.
A disk whose record has changed during the outage is no evidence. The argument assumes that the lost history has not reduced the cluster to four domains, and that no controller of 0.2.0 created the volume.
The tests are `SilentDomainTest` and `GrownClusterTest`.
