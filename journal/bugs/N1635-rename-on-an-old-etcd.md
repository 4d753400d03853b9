# N1635: On an old etcd, a rename took the name of a volume whose server was running

**Found by:** an independent tester (a model), who tried to break the fix of K15.

**How it showed:** etcd started from an old copy, with two of a new volume's three servers down. In one attempt of three, an immediate `volume rename` to that name succeeded, and an attach by name later served the other volume.

**Cause:** A rename only checked that enough servers respond, and relied on their having detected the old etcd.

**Fix:** It lists the labels of the running disks, and refuses a name whose volume etcd does not know, as a creation does.

**Cost:** A rename reads all labels: one request per disk, and six labels per volume. That is not timed on a large cluster.

**Test:** `test_rename_does_not_take_a_name_that_only_the_disks_know` and `test_rename_keeps_the_name_of_a_volume_on_a_running_server`.
