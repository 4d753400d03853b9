# N140: a repeated clone failed after a rename of its source

A lead of an independent tester (a model), confirmed by a developer (a model).

**How it showed.** The repetition of a successful `volume clone` failed with `already_exists`.

**Cause.** The controller compared the names in the clone's origin as well as the ids.

**Fix.** It compares only the ids of the volume and the snapshot, at no cost.

**Test.** `test_clone_is_repeatable_after_a_rename_of_its_source` in `tests/regression/test_name_reuse.py`.
