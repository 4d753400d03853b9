# N1524: On an older etcd, the API and `volume deactivate` confirmed a detach that had not happened

**Found by:** an independent tester (a model).

**How it showed:** During the recovery from an etcd snapshot, a forced DELETE of a newer attachment returned `detached: true`. After the rebuild, its client wrote again.

**Cause:** Both returned early if the record lacked the attachment, before the check that `volume detach` makes.

**Fix:** The API always calls the function of `volume detach`, and a deactivation has the disks confirm the record.

**Cost:** A detach of an attachment that has already ended asks the disks.

**Test:** `test_attachment_that_an_older_etcd_lacks_is_not_reported_as_ended`.
