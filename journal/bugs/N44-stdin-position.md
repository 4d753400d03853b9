# N44: `import -` ignored the position of a redirected file

**Found by:** An independent tester (a model), backup part.

**Symptom:** The volume got the bytes that the caller had already consumed, so all data was shifted.

**Cause:** A seekable stdin was read with absolute offsets.

**Fix:** Offsets, the size and the search for holes are relative to the initial position.

**Cost:** None.

**Test:** `test_import_starts_at_the_position_of_stdin` in `tests/regression/test_transfer_files.py`.
