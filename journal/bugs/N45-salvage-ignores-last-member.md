# N45: Salvage ignored a last copy that had restarted or was absent

**Found by:** An independent tester (a model), leads part.

**Symptom:** It reported `data_loss` although one disk had all or nearly all of the data.

**Cause:** A restarted disk refuses a fence and a listing until it has compared the column with another member. Absent members were not
asked.

**Fix:** A salvage asks restarted disks to answer anyway, and asks absent members if no other has answered for 5 s. Neither makes a quorum,
so the report has `log_truncated`.

**Cost:** None.

**Test:** The two tests of a last member in `tests/regression/test_damaged_volumes.py`.
