# N79: Overwrites and the deletion of a snapshot raise the charge

**Found by.** An independent tester (a model), api part.

**Symptom.** Overwrites raised a charge from 33 to 67 MiB, and the deletion of a cloned snapshot from 48 to 128 MiB.

**Cause.** The charge used the cleaner's total of retained space. That counts an open extent with all later writes, and
each extent that a clone needs as a whole slot.

**Fix.** The charge has a total of its own: per extent, the retained bytes, and at most what was written to it. Still
open: once a reference scan has run, the garbage in the extents of a clone's base is charged, because the directory
stores such an extent as wholly retained. Telling the two apart needs a new version of that format.

**Cost.** None.

**Test.** `tests/regression/test_tenant_limits.py`: `test_overwrites_do_not_raise_the_charge`,
`test_deletion_of_a_cloned_snapshot_does_not_raise_the_charge` (its case `garbage` is an expected failure)
