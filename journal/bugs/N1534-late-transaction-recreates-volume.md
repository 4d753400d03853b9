# N1534: A late etcd transaction brought a deleted clone back

**Found by:** An independent tester (a model).

**Symptom:** A proxy delayed the transaction of `volume clone` by 4 s. The repetition succeeded, and the clone was deleted. It then existed again, under another id. A renamed volume and a deleted project returned likewise.

**Cause:** The transaction only required an absent key, which is true again after a deletion.

**Fix:** A deletion writes a [deletion mark](../late-transactions.md), and a creation requires that its mark has not changed since it was sent.

**Cost:** Up to 256 small keys. A creation repeats its transaction if a key with the same mark was just deleted. An etcd that is out of space now also refuses a transaction that only deletes.

**Test:** `test_late_transactions.py`, `EtcdStoreTest.CreatesKeyOnlyAfterObservingItsDeletion` and `EtcdStoreTest.DeletionOfKeyWithSameMarkCausesNoError`.
