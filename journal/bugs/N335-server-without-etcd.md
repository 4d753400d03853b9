# N335: One server that could not reach etcd stopped creations, repairs and drains

**Found by:** An independent tester (a model), operator part.

**Symptom:** Every `volume create` of the default width failed after 30 s, and `disk replace` did not end.

**Cause:** A disk reads the volume's record before it creates a replica. It still answered probes, so nothing chose another disk.

**Fix:** A creation replaces the members on the server of a healthy disk that fails repeatedly, for at least 4 s. A repair uses the rule of
[N334](N334-repair-keeps-failing-target.md), and so does a move whose target has not created the replica.

**Cost:** Placement still offers the server, so each creation first waits for two timeouts, and each copy for 30 s or more. With three failure domains there may be no other disk, and the operation waits as before.

`firn status` does not name the server; the controller's log does. That breaks no promise: the problem table has no such condition, and the server's disks keep serving their
columns, so `ok` is right. Whatever waits is reported as `volume_creating` or `column_repairing`, or by the waiting command. A new problem code would be a feature.

**Test:** The three tests `PartialPartitionTest.*CannotReachTheMetadataStore`.
