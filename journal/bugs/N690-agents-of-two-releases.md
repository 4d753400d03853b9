# N690: Agents of two releases on one host did not order a guest's volumes (only in 0.2.0)

**Found by:** An independent tester (a model).

**Symptom:** A guest had volumes on two agents of a host, of which only one was upgraded from commit 77667fd. Both acknowledged flushes early, and neither waited for the other.

**Cause:** Commit 77667fd does not use the guest table.

**Fix:** For the attachments that the guest has open at the upgrade, flushes are durable, and each write asks the other agent to save. `MarkerConversionTest` has both directions.

**The remainder cannot occur any more.** A volume that the guest opened afterwards was not ordered. That needs a running agent of 77667fd, which only 0.2.0 [supports beside it](../../docs/compatibility.md).
A later release runs beside 0.2.0 at the earliest, and both use the guest table. So the case has no test, and is no known issue of this release.
