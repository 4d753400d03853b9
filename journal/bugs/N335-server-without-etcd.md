# N335: One server that could not reach etcd stopped creations, repairs and drains

**Found by:** An independent tester (a model), operator part.

**Symptom:** Every `volume create` of the default width failed after 30 s, and `disk replace` did not end.

**Cause:** A disk reads the volume's record before it creates a replica. It still answered probes, so nothing chose another disk.

**Fix:** A creation replaces the members on the server of a healthy disk that fails repeatedly, for at least 4 s. A repair uses the rule of
[N334](N334-repair-keeps-failing-target.md), and so does a move whose target has not created the replica.

**Cost:** Placement still offers the server, so each creation first waits for two timeouts, and each copy for 30 s or more. With three failure domains there may be no other disk, and the operation waits as before.

**Later:** The health stayed `ok`, although that server could take no repair. A disk's status now says that its server's watch of etcd has failed for 10 s, and `firn status` reports `etcd_unreachable`.
That worked only in the simulator: see [N1482](N1482-etcd-outage-of-a-server-is-hidden.md).

**Test:** The four tests `PartialPartitionTest.*CannotReachTheMetadataStore`.
