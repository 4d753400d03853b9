# N1231: A site's token could fill etcd

**Found by:** An independent tester (a model).

**Symptom:** Queries with an alternating interval rewrote a mirror's record 500 times a second, until no volume could be attached.

**Cause:** Nothing limited the rate of the writes that a site's requests cause.

**Fix:** Each site has a budget of 192 KiB a second, with a burst of a minute. An update of a mirror is charged its size, and each volume that is created or opened 24 KiB, which is an estimate. Requests wait while the budget is overdrawn.

**Cost:** By arithmetic, the budget limits a site to about 280 rounds a second. After a restart of the controller, standbys beyond the first 480 volumes reopen at 8 a second.

**Tests:** `QueriesWriteToTheMetadataStoreAtALimitedRate` in `tests/simulation/scenarios/mirror_test.cc`.
