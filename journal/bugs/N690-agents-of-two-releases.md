# N690: Agents of two releases on one host did not order a guest's volumes (partly fixed)

**Found by:** An independent tester (a model).

**Symptom:** A guest had volumes on two agents of a host, of which only one was upgraded from commit 77667fd. Both acknowledged flushes early, and neither waited for the other.

**Cause:** Commit 77667fd does not use the guest table.

**Fix:** For the attachments that the guest has open at the upgrade, flushes are durable, and each write asks the other agent to save. `MarkerConversionTest` has both directions.

**Not fixed:** A volume that the guest opens afterwards is not ordered. That needs a running agent of 77667fd, which only 0.2.0 [supports beside it](../../docs/compatibility.md), so no change of a later release
can help. The upgrade steps of 0.2.0 exclude the case. It has no test, because the tests have no agent of that commit.
