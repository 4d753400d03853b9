# N11: `disk replace` discarded an unrecorded volume

Found by an independent tester (a model), upgrade part.

**How it showed.** Replacing the three disks of a volume that an old etcd lacked succeeded at once, and lost it.

**Cause.** The check for remaining copies knew only the columns in the records.

**Fix.** It lists the columns of every disk, and uses the disks' own memberships for each volume whose record is missing
or older. `disk replace` and `disk drain --wait` fail for a working disk with such a column, because the drain would not
move it.

**Cost.** Both commands query all disks instead of the members of the affected columns.

**Test.** `test_disks_of_an_unrecorded_volume_are_not_given_up` in `tests/regression/test_old_etcd.py`.
