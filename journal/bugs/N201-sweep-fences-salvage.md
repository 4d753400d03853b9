# N201: The retries of a failing sweep fenced a salvage

**Found by:** A developer (a model), by reading `space_reclaimer.cc`. Reproduced in the simulator.

**Symptom:** With two disks of a detached volume down and a snapshot deletion pending, the controller claimed four generations in the three minutes
after the claim of a salvage. Each of them fences the salvage.

**Cause:** Only `DataLoss` from the recovery ended the retries. Unavailable disks and errors of the sweep itself did not.

**Fix:** A salvage records its generation in the volume's record, a heartbeat every minute, and its end. Until then the controller makes no attempt,
unless the heartbeat has stopped for `transfer_timeout`. An attach or a snapshot command ends the suspension.
A rename keeps it, but for one `transfer_timeout` only, because the heartbeat uses the old name.

Two earlier versions inferred a salvage from the controller's own latest claim. Independent testers (models) showed that a healthy sweep, the cleaning after a rename,
and the deletion of a clone during the salvage still fenced it. So did a change of the leading controller, and a salvage of over an hour.

**Cost:** Two optional fields in the record. If the agent dies during a salvage, that space is freed up to an hour later. The salvage of an agent of an earlier release is not protected.

**Test:** `FailingReclaimTest`, `RunningReclaimTest` and `LateReclaimTest`.
