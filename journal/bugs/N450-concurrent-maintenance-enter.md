# N450: Concurrent `maintenance enter` commands approved two of three servers

**Found by:** An independent tester (a model), review of the fixes of N415 and N416.

**Symptom:** `enter server0 --wait` ran twice, beside `enter server1 --wait`. In 9 of 82 rounds both servers were approved, and only server1 was in maintenance.
An error in the second check also left the flag set.

**Cause:** A command whose second check failed cleared the flags of its servers unconditionally, although another command had been approved on them.
Since [N415](N415-approved-stop-halts-volume.md) the command for server1 repeats its check, which then passed.

**Fix:** Every `enter`, also with `--force`, writes the disk records even if the flag is set. A failed one reverts only a flag that was unset before, by compare-and-swap on the revision that it wrote.
So no command can clear a flag after an approved one has written it. An error in the second check or in a write reverts the flags too.

**Cost:** A refused command leaves its flag if the record was written meanwhile, such as by a second command for that server that is refused too. Other stops then wait for `maintenance exit`.
The tester's script, which always names one server twice, left a flag in 30 of 171 rounds, and approved two servers in none.
The error says so, and `firn status` reports `server_in_maintenance`. A killed command leaves its flag, as before. The commands of earlier releases still clear flags unconditionally.

**Test:** `test_refused_enter_keeps_the_flag_of_an_approved_one` and `test_enter_clears_its_flag_after_an_error_in_its_second_check`.
