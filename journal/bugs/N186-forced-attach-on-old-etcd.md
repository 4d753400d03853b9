# N186: A forced attach on an old etcd was refused with the advice to force it

**Found by.** CI, in which `test_old_etcd_without_a_rebuild_admits_no_second_writer` failed now and then.

**Symptom.** `volume attach --force` answered "volume is attached to agent agent0; detach it, or attach with --force".

**Cause.** The command names the attachment that it may replace, so that a delayed request fences no later one. It took that from a record
which nobody had marked as outdated yet. The controller then restored the attachment, and the agent took it for a later one.

**Fix.** The command compares the record with the disks first, and waits for its restoration if they know more.
The API and an evacuation name the attachment by their caller's choice, so a conflict is their right answer.

**Cost.** A forced attach reads the roots once more, and waits up to 2 s for a silent disk that is not yet marked absent.

**Test.** `tests/regression/test_forced_attach_on_old_etcd.py`, which fails in every run without the fix.
