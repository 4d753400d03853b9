# N1340: `disk replace` reported three copies while a member was down

**Found by:** an independent tester (a model).

**How it showed.** The command succeeded although the server of another member of the moved column had just been killed.

**Cause.** It read only the membership, which shows a stopped member after a delay.

**Fix.** When the membership is complete, `disk replace` and `disk drain --wait` query the disks, and wait while an active member of those columns does not respond or has failed.

**Cost.** One query of every disk at the end, repeated every 2 s while a member is silent.

**Test.** `test_replacement_waits_for_a_member_that_has_just_stopped` in `tests/regression/test_disk_replacement.py`.
