# N85: repairs and moves broke the rules of placement

Found by an independent tester (a model), storage part. The other parts found the second and third.

**How it showed.** After a repair one server was in every column of a volume. A move replaced a member in maintenance instead of its source. `disk replace` waited for good beside a disk with smaller extents.

**Cause.** Only creation and moves checked for a common server. A promotion removed the least healthy member. The check of a drain ignored the extent size.

**Fix.** A repair avoids servers that all whole columns have, if another disk has the space. A missing member in maintenance counts as working when a move ends. `drain` and `replace` refuse, and name the required `extent_blocks`.

**Cost.** A move that ends during maintenance leaves two working copies until the server returns. An automatic repair that finds only smaller extents still reports just `column_degraded`.

**Test.** `RepairPlacementTest`, `MoveRemovesItsSourceInsteadOfAMissingMemberInMaintenance` and `DrainNeedsSuitableSpaceOutsideTheDomainsOfThePartners`.
