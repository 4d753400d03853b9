# N54: a repair filled its target and stopped writes

Found by an independent tester (a model), storage part. The history part found the partial copies.

**How it showed.** After one disk failed at 54 to 78% live data, all overwrites or all new writes stopped.

**Cause.** The controller chose the best replacement even if the column did not fit. The full disk was then in every write set, and without a successor it kept its partial copy.

**Fix.** `CopySpace` adds up the live bytes of all columns whose write sets include a disk. A new member must stay within 90% of its usable bytes. A joining member that exceeds its limit
by 3% leaves, and its partial copy is dropped. While any column is incomplete, the sizes come from listings of the disks; for the first seconds they are the volume's mean.
A column with one copy is repaired regardless.

**What failed.** A limit of 95%. The reported garbage includes 3 to 5% of padding that no cleaner frees, so such copies did not fit. The first version also caused [N125](N125-equal-replacement-not-filled.md).

**Cost.** A column that fits nowhere stays degraded. During repairs the controller lists every disk each 5 s. A partial copy stays if the leader changes during it.

**Test.** `FailedDiskTest`, `OversizedColumnTest.NoCopyStartsAndTheDeadMemberStays` and `RepairSpaceTest.CopyThatNoLongerFitsGivesItsSpaceBack`.
