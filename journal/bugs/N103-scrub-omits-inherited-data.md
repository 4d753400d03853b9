# N103: The scrub of a clone omitted what it inherits

**Found by:** An independent tester (a model), operator part.

**Symptom:** `firn scrub CLONE` exited with 0 although inherited blocks had no valid copy.

**Cause:** Only the columns of the named volume were selected.

**Fix:** Its ancestors are selected too. Damage is reported under the name of the ancestor.

**Cost:** The scrub also covers blocks of the ancestors that the clone does not use.

**Test:** `test_scrub_of_a_clone_covers_what_it_inherits` in `tests/regression/test_damaged_volumes.py`.
