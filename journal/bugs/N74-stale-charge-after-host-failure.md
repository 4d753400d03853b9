# N74: A project waits below its quota after a host failure

**Found by.** An independent tester (a model), api part.

**Symptom.** Writes waited for good although a snapshot had been deleted. A detached volume showed a charge of 0.

**Cause.** The controller kept its last sample until the next attach, and the record had the charge of the last clean
detach.

**Fix.** After an unclean end the controller measures a project's volume with its own writer, and uses the sample only
until then.

**Cost.** One recovery of such a volume per unclean end, and per change of the leading controller until it is attached
again.

**Test.** `tests/regression/test_tenant_limits.py::test_charge_follows_a_volume_whose_host_has_failed`
