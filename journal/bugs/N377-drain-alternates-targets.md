# N377: A drain alternated between two failing targets

**Found by:** An independent tester (a model), review of the fix of N335.

**Symptom:** With two empty servers that could not reach etcd, a drain did not end, although working targets existed.

**Cause:** A move removes an abandoned target from the membership, so placement chose it again when the next one failed.

**Fix:** The leader remembers the abandoned targets of a column while a member is joining, and prefers disks of other servers.

**Cost:** Each column still tries each failing server once, and again after a change of the leader.

**Test:** `PartialPartitionTest.DrainLeavesTwoEmptyTargetsThatCannotReachTheMetadataStore`.
