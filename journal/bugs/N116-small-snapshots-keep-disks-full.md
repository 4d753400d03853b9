# N116: Small snapshots of a detached volume keep the disks full

**Found by.** An independent tester (a model), review part.

**Symptom.** About 50 cycles of attach, a 4 KiB write, detach and snapshot filled disks of 512 MiB. Another project's
write then waited for good.

**Cause.** Each cycle leaves nearly empty extents that a snapshot retains. The controller decides from a volume's record
whether to measure its garbage, and the record counts written blocks, not slots. So it never looked at this volume.

**Fix.** A detached volume with snapshots is measured once its disks are half full. The neighbour's write then completed
after 5 to 6 s.

**Cost.** One measurement per detach of such a volume above that fill. Fast cycles can still fill small disks until the
cleaning has run.

**Test.** `tests/regression/test_tenant_limits.py::test_snapshots_of_a_small_tenant_do_not_keep_the_disks_full`. Without
the fix it fails on a real disk; in memory the sweep usually keeps up.
