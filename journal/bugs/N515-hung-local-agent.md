# N515: A hung local agent failed unrelated exports

**Found by:** An independent tester (a model).

**Symptom:** The export of a snapshot failed although another agent responded.

**Cause:** `select_agent` chose the local agent if it was registered.

**Fix:** It must answer, unless no other does.

**Test:** `test_export_passes_over_a_hung_local_agent`.
