# N23: An export kept the mode of an old partial file

**Found by:** An independent tester (a model), backup part.

**Symptom:** With an existing `FILE.partial` of mode 0644, everyone could read the export.

**Cause:** The file was opened with `O_CREAT` and truncated.

**Fix:** An old file is locked and removed, and a new one is created exclusively. A change of the mode would not exclude an earlier reader
or another owner.

**Cost:** None.

**Test:** `test_export_does_not_reuse_an_old_partial_file` in `tests/regression/test_transfer_files.py`.
