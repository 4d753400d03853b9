# N472: Two memberships with one version kept a rebuild from completing

**Found by:** A developer (a model), with simulator seed 3687 of 0c585ee. It was not shown on real processes.

**Symptom:** After two rollbacks of etcd, every rebuild deferred a volume with "column 17 changed during the rebuild". The volume stayed unavailable.

**Cause:** The store that was rolled back assigned a version again, with another joining member. The rebuild sent one of the two memberships to all disks, and a disk rejects other members in its own version.

**Fix:** The rebuild merges the memberships of one version, and fences each disk under its own. Only a member that is active in both has every write of both. The others of either write set must respond, and join again.

**One common member:** The rebuild defers the volume, because that member may be an old image, and neither of the others has the writes of both histories to compare it with.
`--accept-fork ID` is the operator's statement that it is none. The other members then copy from it. Recording the column as lost instead would have made a salvage omit intact data.

While the controller runs the rebuild, `firn status` reports each deferred volume as `volume_deferred`, with the reason that names its remedy. That also covers [N426](N426-rebuild-after-interrupted-creation.md) and [N416](N416-rebuild-with-lost-column.md).

**Cost:** One more request per such disk.

**Test:** `ForkedMembershipTest`, and `without_fork_intersection` of `spec/witness.pml`.
