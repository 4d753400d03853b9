# N427: A new leader does not continue an incomplete rebuild

**Found by:** A developer (a model), with simulator seed 4100016410 of 3bc7c36. Seed 530 of a later commit showed it too.

**Symptom:** Health stayed at `metadata_incomplete`, although every volume had a current record and every disk responded or was declared lost. No data is at risk.

**Cause:** `RecordRestorer` starts a rebuild for an outdated record or a detected restoration, and only its own loop remembers that the rebuild is incomplete. In the seed, the operator's rebuild completed. The controller's next attempt found silent disks on two servers and marked the store as incomplete again. The controller then lost power. After its restart it found no outdated record, and started no rebuild.

**Fix:** A controller stores `rebuild/controller` before each attempt, and deletes it after a complete one. A new leader that finds the key continues the rebuild. `rebuild/state` cannot serve: `firn metadata restore` sets it too, and a controller's rebuild lacks the backup, so it could complete without the volumes that only the backup names. A restore skips the new key.

**Cost:** One etcd read per leadership, and up to three requests per attempt. A new leader continues the rebuild only after one `reconcile_interval`. Controllers of earlier releases ignore the key.

**Also tried:** Reading the key at the start of a leadership instead of one `reconcile_interval` later. That changed the workloads that `OverloadPacingTest` draws, and one (73 MB/s, writes of 16 KiB at depth 9) had a longest write of 119 ms, against the test's limit of 100 ms. That is K63, which stays open. The later read keeps the test's workloads; it does not remove that delay.

**Test:** `InterruptedRebuildTest.RestartedControllerCompletesTheRebuild`, which was an expected failure before the fix.
