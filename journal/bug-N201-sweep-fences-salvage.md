# N201: The retries of a failing sweep fenced a salvage

**Found by:** A developer (a model), by reading `space_reclaimer.cc`. Reproduced in the simulator.

**Symptom:** With two disks of a detached volume down and a snapshot deletion pending, the controller claimed four generations in the three minutes
after the claim of a salvage. Each of them fences the salvage.

**Cause:** Only `DataLoss` from the recovery ended the retries. Unavailable disks and errors of the sweep itself did not.

**Fix:** Before each attempt, the controller compares the record with its own latest claim. A later generation that no attachment, rename or rebuild
explains suspends the retries for `transfer_timeout`, which is an hour. An attach or a snapshot command ends the suspension.
The first version compared only after a failure. An independent tester (a model) showed that a healthy sweep, or the cleaning after a rename, fenced the salvage too.

**Cost:** That space is freed up to an hour later. A longer salvage, or one during a change of the leading controller, can still be fenced, and must be repeated.

**Test:** `PausesAfterTheClaimOfASalvage` of `FailingReclaimTest` and `RunningReclaimTest`.

**Open:** `FailingReclaimTest.StaysPausedAfterAChangeOfTheLeader` is expected to fail. A new leader cannot tell a salvage's claim from that of its
predecessor. That needs a field in the volume's record, which was not tried.
