# N53: one corrupt or joining member blocked recovery on full disks

Found by an independent tester (a model), history part.

**How it showed.** At 87% live data, the attach after an agent crash timed out, and took the reserve of every disk.

**Cause.** Recovery rewrote each log extent from the first record that any member lacked. A joining or corrupt member lacks nearly the whole tail, whose second copy did not fit.

**Fix.** If the rewrite would exceed half of the column's headroom, recovery marks the member that lacks the records absent, provided that two complete members report no damage. The member then
rejoins with the usual copy. If several members are corrupt, recovery asks them to repair the extents in place, and lists them again. An entry still counts as replicated only if every
remaining member lists it.

**Rejected.** Ignoring joining members. One whose copy has just ended would be promoted without the records that it missed afterwards; the new version voids that copy.
A first version gave up the repairs after one second without progress, before a throttled repair had finished any extent.

**Cost.** The column has two copies until the member has rejoined, and its corrupt blocks stay until a read or a scrub. Repairs that make no progress delay recovery by a quarter of `recovery_timeout`. A tail that neither step reduces is rewritten as before, and can take the reserve.

**Test.** `LongTailTest`.
