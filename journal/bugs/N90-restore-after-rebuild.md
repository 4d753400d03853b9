# N90: a restore after a rebuild ignored the backup

Found by an independent tester (a model), upgrade part.

**How it showed.** `metadata restore` exited with 0 and restored no quota or default. Without etcd, commands could not
reach a local agent of 0.1.0.

**Cause.** Any volume record counted as proof that the other keys were restored. A command accepted RPC version 1 only
after reading etcd.

**Fix.** A rebuild of an empty etcd leaves the key `rebuild/lacks_backup`, and the next restore adds the missing keys
and removes it. If etcd does not answer, a command accepts version 1 on a host whose agent file was written by 0.1.0.

**Cost.** None.

**Test.** `test_restore_after_a_rebuild_adds_the_keys_of_the_backup` in `tests/regression/test_old_etcd.py`. The second
part needs the executable of 0.1.0, and was checked with the tester's script only.
