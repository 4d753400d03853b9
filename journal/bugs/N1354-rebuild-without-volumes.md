# N1354: after a loss of etcd, a cluster without volumes refused every listing

**Found by:** an independent tester (a model).

**How it showed.** The rebuild reported `complete`, but `volume list` and `project list` advised that rebuild until the next creation. The fix of N1160 had caused this.

**Cause.** A rebuild that found only empty disks wrote no `rebuild/state`, because the servers with volumes might not have registered yet.

**Fix.** It writes the mark if two servers respond and the servers have supplied the disk records of the lost etcd. Those name every disk, and two silent servers keep the rebuild incomplete.

**Cost.** None. If no server has saved the disk records, the refusal still lasts until the next creation.

**Test.** `test_rebuild_of_a_cluster_without_volumes_permits_listings` in `tests/regression/test_recovery_answers.py`.
