# N192: `disk replace` on a server in maintenance never returned

**Found by.** An independent tester (a model), operator part.

**Symptom.** With three failure domains, the command gave up a dead disk and then waited without a reason. For a working disk it asked for a further one.

**Cause.** Since N107 the new disk joins the maintenance, and takes no column. The check before a drain still counted it as a target.

**Fix.** The check leaves disks in maintenance out, and names the remedy. `--with` is refused before it adds a disk that the replacement would wait for.
A second tester (a model) found that a disk that was already lost skipped the check, and that two messages named a wrong remedy.

**Cost.** A drain that needs a server in maintenance is refused instead of waiting for it.

**Test.** `test_replacement_that_needs_a_disk_in_maintenance_is_refused` and `test_replacement_of_a_lost_disk_in_maintenance_is_refused` in `tests/regression/test_maintenance.py`.
