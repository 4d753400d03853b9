# N43: A restore with `--replace` restored nothing

**Found by:** An independent tester (a model), backup part.

**Symptom:** Over a damaged volume it exited with 0 and wrote nothing. It also ignored `--flush-mode`.

**Cause:** The shortcut for a backup that the volume already holds trusted the record in etcd.

**Fix:** A full backup with `--replace` is always written. The shortcut refuses a `--flush-mode` that the volume does not have.

**Cost:** A repeated `--replace` takes another snapshot and writes again.

**Test:** `test_replacing_restore_rewrites_a_damaged_volume` in `tests/regression/test_transfer_files.py`.
